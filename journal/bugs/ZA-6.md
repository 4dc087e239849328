# ZA-6: an unverified move took another replica's folder that 0.6.0 had sealed

**Found by** a model tester, at 743731aa.

**How it showed.** Replica 1's folder was copied under replica 0's name, and moved with `--unverified`. Replica 0 served replica 1's keys.

**Cause.** `take_copy` ignores a foreign seal that has no name.

**Fix.** A move refuses a foreign seal, with or without a name.
