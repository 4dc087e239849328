# Routes and tasks' use: kept on hosts, read on demand

**The problem.** A model tester sent 5% of a service's requests to one slow route. The promise broke, and no command, event or metric named the route. Nothing showed a task's memory either.

| Option | Cost at rest | Verdict |
|---|---|---|
| A sketch for each route, sent up each second | Up to 64 times the sketches, at every relay and in the history | Not built: sketches already limit a cell's size |
| The worst route's name in each digest | Small | Not built: it gives no table, and no rate or p99 |
| **Hosts keep 15 minutes, and servers ask** | None beyond the host | Built, on the sealed path that logs use |

The price is that routes end with their replica. Which replica or version misses most comes from the digests, which every server has, so `why` asks only 16 hosts, and none while no request misses.

**Bounding the names.** Ids are recognised by their look, but users' names are not. Keeping the first 64 routes would let a scanner fill the table before the slow route comes. So the table is bounded
after each merge: a segment with over 32 values becomes `*`, except for values with a twentieth of the requests or the misses. The same function runs on the host and on the server.
A request carries only a hash of its route, and the reading threads take a lock only to announce a new name.

**Measured** on a shared machine. Naming a route takes 15 ns when a span gives it, and 49 to 53 ns from a 28-byte path (release build, three runs of ten million). Each request is also recorded a second time. The agent's whole cost was not compared.

These are five runs of each command for 3,003 replicas on 3,000 hollow hosts, with eight routes each. The test build ran all nodes on 4 CPUs. A real host adds its 0.3 s sample to `top`.

| Command | Milliseconds |
|---|---|
| `routes` | 74 to 104 |
| `top JOB` | 555 to 721 |
| `history` | 14 to 16 |
| `why`, with no misses | 33 to 65 |
| `status`, during a canary | 34 to 45 |
