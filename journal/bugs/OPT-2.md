# OPT-2, OPT-3: an earlier backup brought a replaced authority back

**Found by** a model tester.

**How it showed.** After `--new-authority`, a backup from before it was restored into the server's own folder. The stolen authority and a revoked admin token worked again, and every relay and host was locked out.

**Cause.** A backup with another authority than the folder's was taken for one of another cluster, and replaced the folder's without a word.

**Fix.** The restore is refused if the authorities differ and the folder's certificate is of a later epoch than the backup. Only a new epoch replaces an authority, so a folder that was merely
initialised still takes any backup. With `--new-authority` the restore goes ahead, and voids every token.

**Test.** `a_backup_does_not_bring_a_replaced_authority_back` in `server/repairs.rs`, which fails without the fix.

**Cost.** A folder that was restored or rehearsed in refuses an earlier backup of another cluster, and says to use an empty folder. Such a folder reads each backup twice.

**Left.** An empty folder cannot know that an authority was replaced. It now refuses a restore that has neither `--keep-authority` nor `--new-authority`.

**OPT-3,** by the same tester: the manual's restore command does not read the server's settings, so in an empty folder it took the machine's name and not `TAILBOUND_NAME`. The manual now says to give `--name`.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
