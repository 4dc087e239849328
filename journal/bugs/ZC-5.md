# ZC-5: three servers on old disks served, though two machines remembered a later write

**Found by** `witnesses::servers_whose_machines_remember_writes_that_no_relay_saw_do_not_serve_old_disks`, in a full CI run at 21049a2a. No relay had seen the write, so 0.6.0, which has no such memory, would not have noticed at all.

**How it showed.** Two servers logged that their disks were old, and the third did not. 0.1 s later the cluster took a write.

**Cause,** from the logs and the code.

1. The third server became trusted about 0.1 s before it was killed. It wrote its machine's memory only at the next entry or look, up to 50 ms later, so the memory very likely lacked the write.
2. After the restart the relay's old mark was enough for it. A trusted peer then makes the others set their own machines' word aside.

**Fix** of the first. A server writes the memory before it acts as trusted.

**Open.** The second. A server that was down during the last writes can still overrule two machines that remember them. A server should hear its peers' memories before it goes by relays, but the memory of a fork that a peer has left must not stop the cluster.
