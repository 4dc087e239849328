# FLT-1: readers of logs made a healthy host stale

**Found by** a model tester, at c88506b.

**How it showed.** Four clients that read a job's logs kept its host's measurements over 3 s old, and its endpoints were withdrawn.

**Cause.** Output shares the host's one connection with its digests, and the relay reads that at 2 MB a second. Nothing bounded how much a server asked for.

**Fix.** A server has at most four queries out to a host. The rest wait at the server, and after 4 s are answered as `busy`, which `logs` asks again.

**Test.** `readers_of_logs_wait_at_the_server_and_not_in_front_of_a_hosts_measurements`. The finder's script shows the bug before, and not after. It fails without the fix.

**Cost and limits.** Each server's queries can still hold a digest up for an eighth of a second.

**Wrong guesses.** A turn that ended when its reader hung up would have let impatient readers flood the host all the same, so it lasts until the answer.
