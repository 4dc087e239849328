# A migration before its service, and a replica on every host

A trial user applied a folder. The migration ran before PostgreSQL listened, and the service then rolled out on an empty database.

## Where a service's version waits

| Option | Why not |
|---|---|
| In the client | The order is lost with the client, and the API has none |
| Declared, with its grants held back | The old replicas are then outdated, so one that is lost during an hour's migration is not replaced |
| As a canary of no replicas | A first version has no baseline, and a change of class or volumes allows no canary |
| **As a request that the ledger keeps, and the planner submits later** | Chosen. No rule of rollouts changed, and the running version is tended as ever |

The cost is that a waiting version has no number and holds no room. It is planned once when it arrives, so that a hopeless one is refused at once.

`calls` does not order a batch job by itself. Released files may call a job that does not exist, and a nightly job would then hang where it used to fail.

Reading the code found one race. A folder that was applied again replaced the waiting `web`, and the waiting `front` took that for a failure although it had just been applied again too.

## One replica on each host

A fixed port already keeps replicas on separate hosts and replaces them in place, so `every_host` acts as one, and the ledger sets the count to that of the hosts.

Places are numbered without gaps. Simply lowering the count would have stopped the highest place on an innocent host, so the ledger renumbers instead.
We expected hosts not to care. They take a task whose index has changed for another task, so they are told 0 for all. That is also why such a job has no volumes, which belong to an index.

## Time zones

`jiff` replaced `chrono`, since the command line used it already. Its zones are built into the program: with each machine's own, two leaders could disagree on when a run is due.
