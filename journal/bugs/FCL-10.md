# FCL-10: an empty `--key` made `run FOLDER` run nothing

**Found by** a model tester, in 0.5.0.

**How it showed.** `run FOLDER --key "$KEY"` with `KEY` unset said "Queued" and exited with 0 the second time, but started no run.

**Cause.** The servers refuse an empty key. For several jobs, the command adds each job's name to the key, which made it valid.

**Fix.** `parse_key`, which every write shares, refuses an empty or blank key.

**Test.** `an_empty_key_is_refused_for_a_folder_too` in `tailbound/tests/hosts/pipelines.rs`.

**Cost.** None.
