# FRE-4: a host's late message lists its endpoints again

**Found by** a model tester, with the promise checker on seed 254534. It was traced from the record, the logs and the code, and was not repeated on a cluster.

**How it shows.** A host came back from a cut of 22 s, and its agent was killed 2.7 s later. The servers withdrew its endpoint in time. About 3.3 s after the kill they listed it again, while the age of its measurements went on rising.

**Cause.** Any message of a host is a sign of life. `Hearing::handle_host` dates it by its relay's echo, which allows for delay above the relay, but not below it.
The message most likely came from the connection that the host had abandoned in the cut. The kernel still retransmits on that, after about 6.6, 13.3 and 27 s, and the endpoint returned 27 s after the first lost digest. No packets were recorded.

**Wrong guesses.** Callers' reports: no router calls that job. A relay's wrong clock: hearing uses only monotonic clocks.

**State.** Open. Each such delivery lists a dead host for 2.2 s. Digests and `Holding` carry the host's own echo, and could be dated by that. Reports carry none, so it would be half a fix, and it would also withdraw live hosts behind slow links. It was not tried.

**Test.** `what_a_host_sent_long_ago_is_no_sign_of_life`, in `crates/core/feed/src/hub/tracker.rs`, is expected to fail.
