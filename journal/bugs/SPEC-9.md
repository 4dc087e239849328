# SPEC-9, ADM-6: a crash in a restore, or a second restore, could delete the only copy

**Found by** a model's review of the code. A model tester then showed it by killing `--recover` at each rename (ADM-6).

**Cause.** A restore swaps folders with two renames, and nothing finished the swap after a crash. The next restore deleted `replaced/`. It also stored
a new key beside the old certificate.

**Fix.** The new contents get their record last. Whoever next locks the folder puts them in place if `state/` is missing. Kept folders are numbered,
and the server deletes none. Any of them can be given to `--restore`. An exchanging rename was not used, since not every file system has it.
The old certificate is now deleted first, and a server that has none takes its name from its log.

**Test.** `no_crash_and_no_further_restore_deletes_what_a_restore_replaced`, which fails if the swap is not finished. The script passes.
A server whose data and certificate have different authorities refuses to start: `a_change_of_authority_that_was_cut_short_must_be_repeated`.

**Cost.** Kept folders take room until an operator deletes them.
