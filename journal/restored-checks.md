# Checks that had been loosened

A review of c88506b listed checks that were loosened or removed after failing runs. This is what became of the eight that could hide a known bug.

| Id | Check | Now |
|---|---|---|
| X1 | `history` excused a fall of a shown count before an agent's crash | Restored, with the fix of [K3](bugs/K3.md) |
| X2 | Clock steps reached only a minority of the servers | Not restored. See below |
| X3 | `guaranteed tasks` allowed `cpu.idle` on a reserved job | Restored for a job's group. It is still allowed on a task that hogs: [K24](bugs/K24.md) |
| X4 | `reports` waited until the servers agreed | The wait is deleted |
| X5 | `deploys` covered only start-first | A second job is deployed stop-first. The kernel must never show two of its replicas down, or one too many |
| X6 | Controller tests were removed or loosened | Mostly back. Seven old limits still fail, and are in `tests/host/open.rs` as expected failures: [K20](bugs/K20.md). See below for four more |
| X7 | Four tests of coverage were removed | Three are restored. That of silence now checks the flow, and not the tail |
| X8 | The soak's memory checks start later | Not restored. A soak takes an hour at full scale |

**X2.** The schedule that was narrowed ran on separate machines, and is not in the repository. A fault that steps all servers' clocks was tried in `lab chaos`.
`latency counts` and `history` failed for the 30 s of the step, since they look for each request under its true second. With every clock wrong, no node knows that second,
and [the manual](../docs/history.md#wrong-clocks) says that such requests are misdated. A fair check has to find them under the wrong dates, and that was not written.
The fault was left out. [K12](bugs/K12.md) has tests of its own.

**X6.** A model that had not written the changes read them, and found four checks still looser than in 0.1.0, with no expected failure. Stray misses below 100 requests a second may be at risk for 20 s.
`one_incident_is_no_habit` runs without stray misses. A newcomer during a trial must be under a twentieth of its speed, and not frozen. The writer at a trickle need not end with nothing.

**Faults in CI.** It ran 8 of the 53. `tests/faults.rs` now runs all but `host-busy`, which shows [K22](bugs/K22.md) now and then and so is among the tests of open bugs.
