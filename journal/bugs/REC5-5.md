# REC5-5: a server with an empty disk answered `/latency` with no windows

**Found by** a model-written checker's record of a fault run, once (seed 9611, at 66a36a4d). It is open.

**How it showed.** Five seconds after its start, with every relay down and the servers' links slowed, it answered two reads with 200 and nothing, for seconds that it had shown before its disk was lost.
It copied the history 5 s later, and every count was right in the end.

**Cause,** by reading. `Hub::caught_up` returns after 5 s even if no peer has been compared with. The read then asks the peers, and goes without those that are slow.

**Fix.** Only weighed. The read should be refused while `is_copying_history` holds and no peer has answered. That changes what every restarted server answers, and was not tried.

**Test.** None.
