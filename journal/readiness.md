# What is ready, and what is listed

## The problem

Seven recorded bugs (REC5-2, RDI-2, RL5-3, RL5-4, CL5-4, OP5-2, OPS-6) and STR-11 remained after several rounds of local fixes. Each had a script. They had three causes.

1. The ledger kept a dead agent's word on a replica until the new agent spoke of it.
2. A server worked out a set of withdrawn tasks every 100 ms, and joined it to whichever ledger a request had. For up to 100 ms the two disagreed. That gave an empty list (STR-11), and,
   by reading, the part of RDI-2 that its record could not explain.
3. Whether a host ran unknown tasks travelled in its report on volumes, and "not said yet" looked like "no".

## Options

| Option | Verdict |
|---|---|
| Distrust all that an earlier agent said | Withdraws healthy replicas at every restart of an agent |
| Note which agent last spoke of each task | The earlier fix. Every reader had to remember to ask, `status` did not, and it caused RL5-3 |
| **The hello names the live replicas** | Chosen. One entry registers the agent and moves the others to `Starting`, so no reader needs a rule |
| Look for silent hosts more often | Only narrows cause 2 |
| **List from one ledger at the time of the answer** | Chosen. `Survey::endpoints` takes a ledger and the hosts that the server misses. Its extra cost was not measured |
| Commit whether a lost host's silence was its own | Not built. CL5-4's hosts died together, so their silence was unclear, and the flag would not have been set |
| **Remember which lost replicas a job has done without** | Chosen for CL5-4. It is each server's memory, so one that restarts while every relay is down may list them again |

A dead agent's hello can arrive late (COR-3), and now takes readiness away. The living agent would have nothing new to report. So each registration is a **roll call**: the assignment names it, and the host
reports everything again. The same answer counts the host's processes outside its assignment. A host that loses tasks with its silence gets a roll call too, and is drained only on an answer of zero.

## What failed

The first version sent `Starting` for every task of an agent's first assignment. That says nothing that the hello has not, and it broke 24 tests of the lifecycle. Only a later roll call sends it.

## What cannot be known

A silent host that serves looks like a dead one. A job's last replica stays listed until its host is marked lost, and then the list is empty.
