# REJ-1: after heavy deploys, a restarted server took over a minute to come back

**Found by** a model tester's script for [CORE-11](CORE-11.md), which could not judge. It redeploys services of up to 5,000 replicas without a pause, and restarts the leader twelve times.

**How it showed.** On four busy CPUs, with a release build, the first restarts took 2, 5, 6 and 17 s, and the eighth 49 s. For most of that time the server's API was not open.

**Cause.** A server replays its log from the last snapshot, and a snapshot was due only after 40 MiB of log. These entries are about 5 KiB each, but took about 10 ms each to apply.
At 21 MiB there was still no snapshot, so every restart repeated all the work since the cluster's founding, and then had to catch up with what had been written meanwhile.

**Fix.** A snapshot is also due after 3 s of applying, or 1 s for each 4 MiB of the last snapshot if that is more. The time of a replay counts too.

**Test.** `a_short_log_that_is_slow_to_apply_is_snapshotted_unasked` in the consensus crate, which fails without the fix. The unchanged script now says "right", in 48 s for all twelve restarts, with a development build.

**Cost.** More snapshots under such load: at most 4 MiB written for each second of applying. A follower that is over 2,048 entries behind is then sent a snapshot sooner. It was not measured with 4,000 hosts.

**Left.** Why these entries are so slow to apply was not looked into.

**Guessed wrongly.** The restart gate and the copying of the log were suspected. Each took under a second.
