# K34b: a replica with an image cannot restart on a full disk

**Found by** a model's review of the journal at 273a428.

**Cause.** Each start gets a fresh copy of the image, and podman cannot write its database or the new layer. The agent retries until there is room.

**State.** Open, and not attempted. It is the remainder of [K34](K34.md). Reusing the last copy would break the promise of a fresh one. Room that the agent set aside and gave back could go to whatever filled the disk.

**Test.** `k34b-image-cannot-restart-on-a-full-disk.py` in `tests/known-bugs/moves`, expected to fail.
