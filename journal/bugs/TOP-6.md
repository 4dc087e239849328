# TOP-6: `doctor` says to erase a live server's disk

**Found by** a model tester, at c6735949.

**How it showed.** A dead s3 was removed, and a new machine joined as s3. `doctor` still advised starting s3 or erasing its disk, and did not say that it meant the former machine.

**Cause.** `access.unerased` goes by name, and the text does not allow for a member of that name.

**Open.** No fix has been tried yet.

**Test.** `top-6-doctor-says-erase-a-live-server.py` in `tests/known-bugs/moves` is expected to fail.
