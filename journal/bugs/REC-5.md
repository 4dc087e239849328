# REC-5: a crash in a partition lost over 3 s

**Found by** a model tester.

**How it showed.** An agent that was killed 2.1 to 2.6 s after a cut lost requests that were up to 3.75 s old.

**Cause.** A second was closed after 1.25 s, and saved once it was 2 s late, at a poll of 0.5 s.

**Fix.** It is saved when 1.2 s late, at a poll of 0.2 s.

**Test.** `a_second_that_no_server_confirms_is_on_the_disk_within_three_of_its_start`, which failed with the old 2 s, and the tester's script.

**Cost.** A host whose receipts take over 1.2 s writes and syncs a small file each second.
