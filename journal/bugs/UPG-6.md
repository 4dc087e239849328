# UPG-6: a host that came back smaller kept its budget

**Found by** a model tester, at c88506b.

**How it showed.** A host with three cores committed restarted with one. It showed "3 of 3", nothing moved or warned, and a restart of the job was granted there again.

**Cause.** The budget never falls below what is committed, and only the budget was shown. An heir took over room with no look at the capacity.

**Fix.** The books are as they were, since room is freed only when its task has gone. `hosts`, `doctor`, the dashboard and the API show what the host has. The newest replicas
move until the rest fit, or their jobs are blocked. Their room passes only to a smaller version, or with volumes. Sizes go by the real capacity.

**Tests.** `hot_hosts::a_host_that_comes_back_smaller_loses_what_it_has_no_room_for`, which failed without the fix.
The tester's case passes.

**Cost.** A reserved replica that moves for this loses its working folder.
