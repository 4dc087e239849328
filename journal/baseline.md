# The baseline

Commit 6a8d3c5 (`6a8d3c5d04f1ea43feb3ccba8d6f2756bd3c087c`) is the first version in which a promise was
admitted, placed, measured and protected on a real cluster. Later gains are timed against it, and against [release 0.1.0](measurements-of-0.1.0.md), which
is a6806c9. Git tags do not travel with this repository, so both go by their commits.

It was built in the final shape from the start, with TLS, the restart gate, persistent maps and two lanes already in
place, so it is a strong baseline and gains over it are small where the first design held. Its data folders are not a
released format.

Three of its tests failed on a loaded machine, and were mended afterwards: the floor let a CPU-bound job keep 61% of
its progress, a server with a damaged snapshot would not start, and a test's canned answer lacked a field.
