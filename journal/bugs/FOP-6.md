# FOP-6: the steps for going back to 0.3.0 led to a flag that it refuses

**Found by** a model tester.

**How it showed.** The last step said to restore the backup. The manual's only restore command has `--keep-authority`, which 0.3.0 does not know.

**Cause.** The flag was added to the restore steps, and the steps for going back did not mention it.

**Fix.** That step in `docs/upgrading.md` now says to leave the flag out.

**Test.** None, since only the manual changed. The program of 0.3.0 was seen to refuse the flag.

**Cost.** None.
