# PRO-18: batch work used up the agent's open files

**Found by** a model tester at c88506b.

**How it showed.** With a limit of 4,096 files, a batch task of 4,200 processes made a healthy service fail its checks and restart.

**Cause.** The agent kept `/proc/PID/io` open for every process.

**Fix.** It keeps such a file only if its descriptor is in the lowest quarter of the limit, and opens the others at each reading.

**Test.** `crowds::they_leave_the_agent_most_of_its_open_files`. It fails on the earlier program.

**Cost.** Three system calls in place of one for each process beyond that quarter.
