# REC5-5: a server with an empty disk answered `/latency` with no windows

**Found by** a model-written checker's record of a fault run, once (seed 9611, at 66a36a4d).

**How it showed.** Five seconds after its start, with every relay down and the servers' links slowed, it answered two reads with 200 and nothing, for seconds that it had shown before its disk was lost.
It copied the history 5 s later, and every count was right in the end.

**Cause,** by reading. `Hub::caught_up` returns after 5 s even if no peer has been compared with. The read then asks the peers, and goes without those that are slow.

**Fix.** While it copies, a server answers `/latency` only with the windows of a peer that has the history, and refuses `report` and `/incidents`. A peer that is copying gives no windows.

**Test.** `sockets::only_a_server_that_has_had_the_history_does_without_its_peers_word`, on real sockets in one process.
