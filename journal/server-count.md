# Fixing the number of servers at founding

**Problem.** A founder's disk from before the others joined served alone when it was put back or copied, and acknowledged writes that the cluster never had
([K1](bugs/CORE-1.md), [CORE-4](bugs/CORE-4.md)). Every witness outside the disk had been rejected. The install guide founded every cluster with such a disk.

**Decision.** `--servers N` goes into the first entry, and restores keep it. With fewer than a majority of N as voters, the preflight answers 503 and `leading_term` is
`None`, so no lane runs and nothing is published (`server/src/formation.rs`). Raft itself runs, since it must seat the joiners.

| Choice | Why |
|---|---|
| A majority of N, not all of N | That is what a cluster of N needs to serve anyway, and a dead server can be removed before its successor joins |
| The count is in the ledger, not in the server's record | Backups and joiners get it with no further code |
| A server's enrolment is proposed directly while forming | The admission lane also keeps time and gives hosts up, which a forming server must not do |
| Join tokens of every role are issued while forming | They are no write. Relays and agents wait until the cluster has formed |
| `cluster expect` is refused while forming | On an old disk it would be an acknowledged write. `--recover --servers 1` is the way out, and begins a new epoch |
| `--init-only` without a count still works, and warns | The design required the count. That would break every released install script, and a default of 3 would hang those for one machine |
| Joining does not raise the count by itself | It would not protect the early disk, and the released recovery procedure would stop serving alone unasked. `doctor` suggests the count |

**Tests.** `tailbound/tests/server/formation.rs`. Three older tests that recover one of three servers and expect it to serve now pass `--servers 1`.

**Cannot be fixed.** A server that truly served alone cannot know that it later grew or was copied. `consensus/src/lineage.rs` stays for those.
