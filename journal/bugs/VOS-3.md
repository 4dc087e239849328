# VOS-3: the gateway cut off the end of an answer that was read slowly

**Found by** a model tester, in 0.4.0 and after the fix of [TCL-7](TCL-7.md).

**How it showed.** Clients that read about 4.1 MB at 8 kB/s were reset after 87 s. So were clients that read a large answer at 2 kB/s or less.

**Cause.** Once an answer's last bytes were in the gateway's own buffer, the connection counted as idle, whatever the client read.

**Fix.** After an answer, each 4 KiB that the client takes starts the idle limit anew.

**Test.** `a_client_is_not_idle_while_it_reads_the_end_of_an_answer`.

**Cost.** An idle connection may last 2 s longer.

**Not covered.** The slowest readers are still reset, and no server can both spare them and cut off a stopped client within a minute. On Linux 7.3, clients that read 0, 0.5 and 1 kB/s all acknowledged nothing and offered a window of 0 from the 30th second of a trial to its end at 70 s. One that read 2 kB/s opened its window only after 60 s. To wait until the slowest allowed reader has emptied a 128 kB buffer would let each stopped client hold a replica's connection for half an hour. `docs/gateway.md` states the limit.

**Still open.** The [known issues](../../docs/known-issues.md) list what is left.
