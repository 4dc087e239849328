# A 503 after more than 5 s

The fault run saw `/latency` answer 503 after 5.10 s, on a server that had just restarted. The read waited for the server's first 5 s, then for its peers, and then for its disk. Each wait had a limit of its own,
and nothing bounded their sum. The independent checker had seen the same at 5.46 s, and its limit had been raised to 7 s, which was wrong.

The wait for the start now ends at the request's deadline, and a read that is already refused does not wait for the disk. A refusal that is late all the same is a 504, as a write's is.
Test: `a_reader_of_a_starting_server_is_answered_at_its_own_deadline`.

In the checker's run, all servers also refused for 25 s because a write of the history took over 2 s (CK-2), on a machine at a load of 86. With the same faults on CPUs of its own, 604 writes took 2.7 ms at the median and 42 ms at most.
So the cause was probably the machine. That is not proven.
