# Checks that had been loosened

A review of c88506b listed checks that were loosened or removed after failing runs. This is what became of the eight that could hide a known bug.

| Id | Check | Now |
|---|---|---|
| X1 | `history` excused a fall of a shown count before an agent's crash | Restored, with the fix of [K3](bugs/K3.md) |
| X2 | Clock steps reached only a minority of the servers | Restored, in the promise checker. See below |
| X3 | `guaranteed tasks` allowed `cpu.idle` on a reserved job | Restored for a job's group. It is still allowed on a task that hogs: [K24](bugs/K24.md) |
| X4 | `reports` waited until the servers agreed | The wait is deleted |
| X5 | `deploys` covered only start-first | A second job is deployed stop-first. The kernel must never show two of its replicas down, or one too many |
| X6 | Controller tests were removed or loosened | Mostly back. Seven old limits still fail, and are in `tests/host/open.rs` as expected failures: [K20](bugs/K20.md). See below for four more |
| X7 | Four tests of coverage were removed | Three are restored. That of silence now checks the flow, and not the tail |
| X8 | The soak's memory checks start later | Not restored. [An hour at 50,000 hosts](an-hour-at-fifty-thousand.md) fails even the present check |

**X2.** The schedule that was narrowed ran on separate machines, and is not in the repository. A fault that steps all servers' clocks was tried in `lab chaos`.
`latency counts` and `history` failed for the 30 s of the step, since they look for each request under its true second. With every clock wrong, no node knows that second,
and [the manual](../docs/history.md#wrong-clocks) says that such requests are misdated. A fair check has to find them under the wrong dates.
The [promise checker](../tests/checker) has one. Every run steps a majority of the clocks by 20 s, and all of them by 12 s each way. `misdated` adds up the true seconds and their wrong dates, and the total must be
what was sent. A short second must still show a coverage below 1. Its first full run found a second cause of [K12](bugs/K12.md).

**X6.** A model that had not written the changes read them, and found four checks still looser than in 0.1.0, with no expected failure. Stray misses below 100 requests a second may be at risk for 20 s.
`one_incident_is_no_habit` runs without stray misses. A newcomer during a trial must be under a twentieth of its speed, and not frozen. The writer at a trickle need not end with nothing.

**Faults in CI.** It ran 8 of the 53. `tests/faults.rs` now runs all but `host-busy`, which shows [K22](bugs/K22.md) now and then and so is among the tests of open bugs.

## A second reading of the checks that changed after 273a428

A model that had written none of these changes read them.

| Check | As strict as before? | Now |
|---|---|---|
| formation.rs: no entry for 3 s after a recovery | No. Any number of entries could come before the quiet 3 s | At most one may |
| Format 1's state, compared by the names of its fields | No. A value or a table's entry could change unseen | Values are compared from format 1 to format 3, and from every format to today's |
| `a_delta_that_an_earlier_release_left_is_resent`, deleted | No. CI read no old delta | The agent's `the_deltas_that_earlier_releases_left_are_read` has the frames of 0.2 and 0.3 |
| RFG-4's and CON-9's scripts, deleted | They demanded the impossible, but only made-up packets showed the safe default | `peers/unknown.rs` shows it with real gRPC. It has a slow reader in place of CON-9's distant client |
| kept.rs: 48 to 54 bytes a task, and 320 to 335 a job | No. Numbered fields cost those bytes: their author measured 52 and 327 | Left. The old bounds cannot be met, and the new ones leave under 4% |
| `lab chaos`'s `reports`: `kept` may be null | No. The verdict is still compared exactly, but it rests on the report's own count of unreachable seconds, which only the empty seconds bound | Left. The manual lets an absent agent look like a dead host, so a tighter bound would fail a documented limit |

The promise checker changed in twenty ways when it moved into the repository.

| Changes | As strict as before? |
|---|---|
| 1, 2, 4: secrets must be delivered, a revocation must survive a restore, and volumes must be on the disks that fail | Stricter |
| 3: an agent with an emptied folder counts as away until it has enrolled | Looser by that time, which `enrolment` bounds. Left |
| 5, 6: an empty list needs every replica's host gone; `turns` uses the job's own count | Stricter where one host had excused all. The old ones also failed right behaviour |
| 7, 8, 9: events' times, lone uncovered seconds and logs | Stricter |
| 10: steps of fleet time | Stricter on the whole, since no default run had them. Its skipped seconds hid two of the three that [CK-5](bugs/K12.md) spoilt |
| 11, 12, 14, 15, 17: founding, moves, 429, sources and a lone silence | New |
| 13: `history_refusals` | New, but any refusal was excused for 60 s after a start, which is most of a run. A start no longer excuses "has not written" |
| 16: coverage by spans returns later after an agent's absence | Looser, as the manual is. Left |
| 18, 19: forgeries, names and flags | The same. A skipped forgery's check fails as thin |
| 20: a 503 may take 7 s after a start | Looser than guarantee 1. It is 5 s again, and the server keeps to that |
| 20: the first seconds of a step's wrong dates may be uncovered | Looser than the manual was. A host cannot vouch for a second that it lived in part, so the manual now says so |

That model then made five changes of its own. Each excuses more than it did.

| Check | Also excuses | Why the old one was wrong |
|---|---|---|
| `endpoints` | A host that has returned, while no write has been acknowledged since (CK-3) | Its replicas may have died, so they wait for its report to be committed. All servers' disks were full |
| `endpoints` | A host whose measurements are over 3 s old, during slow relays or within 4 s of them (CK-4) | The servers had no measurement of it for 10 s. The check knew only of silences that the run had caused at the host |
| `port_counts`, `coverage_returns` | A second that no server ran long enough to write before its host's task folder was deleted | It allowed for one crash of all servers, and not for two within 5 s. It now excuses only that host's requests |
| `counts`, `misdated` | The seconds of an agent's absence that overlaps a step. They join the total, which must still be exact | Spans that waited were dated on arrival, by the wrong clock. 3,260 were missing, and 3,260 were 12 s later |
| `port_coverage` | A second that both lost its own requests to a step and got another second's | A host that was cut off stayed 12 s behind for 22 s, and could not know. The manual now has that limit |

`monotone`, `reports` and `floor_ends` each failed once, and were left as they were. [The product changed](bugs/CK-12.md).

Another model, which had written none of them, read those five changes and three more.

| Change | As strict as before? |
|---|---|
| `endpoints`, CK-3 | No, and rightly. The excuse ends with the first acknowledged write, and an empty list still fails |
| `endpoints`, CK-4 | No. It trusts the servers' own age of the host, but only around a fault that the run caused. CK-7's 13 s would still fail. Left |
| `port_counts`, `coverage_returns` | Looser for crashes in a row, where every copy really was destroyed. `port_counts` is stricter about the other hosts |
| `counts`, `misdated` | No. Spans can move between those seconds unseen, and their quantiles go unchecked. The total still shows a loss or a double count, beyond the 4 s that each crash may lose. Left |
| `port_coverage` | No, and looser than the manual. It excuses every second in which a host may have stayed wrong, and any relay's fault counts as that. The record has no host's clock, so it was left. `misdated` still checks the total |
| access.rs lists `POST /v1/gateway-routes` as open | The list is still exact, but that test sends nothing to an open route. A unit test refuses strangers' signatures. The promise checker now demands 403 for an admin's token with no signature |
| The mock in `a_connection_that_was_not_needed_is_closed` | Yes. It still withholds both confirmations until both were asked for, and then passes on the router's real answers. The assertion and its time limit are the same |
| `lab chaos`'s `guaranteed tasks`, for sick hosts | No. Failing a sound host that is blamed is new and good. But two cuts of any length in 180 s pass for flapping, where the manual needs 45 s or a third cut. And for 180 s any end of a guaranteed process on that host is excused, with no stop order or replacement. The promise checker demands all of those |

That reader changed the promise checker too.

| Check | Change |
|---|---|
| `guaranteed` | Also excuses the stop of a stand-in, and of a replica that was first replaced on a host that is rightly sick. The manual promises both |
| `minority` | A server that is cut off may answer 403 to the new request for the gateways' routes. It needs no quorum to see that a signature is missing |
| `sick_hosts`, `quota` | New |
| The client of `x-store` | Skips a rollback when no good version came before. One run in seven began with a rollback, and failed on the right answer, 400 |
| The drills | Begin with `undrain` of each sick host, which would refuse their jobs |

A further model, which had written none of them, read those and the tests that had changed since.

| Change | As strict as before? | Now |
|---|---|---|
| `guaranteed`, for stand-ins | No. A replica that was placed during another's silence could be stopped at any time, even with the original dead or still silent | The silence must be over, and the original's process must run |
| `guaranteed`, for sick hosts | No. The successor need not have started, and could be placed during probation | It must be placed while the host is sick, and run. No recorded run has needed either excuse |
| `minority`: 403 | Yes. It covers any `POST` of the rules' client, but that client demands its own status of each other one | Left |
| The skipped rollback | Yes. It changes the workload and no verdict. Two later runs had 2 and 1 rollbacks | Left |
| `undrain` before the drills | Yes. It comes after the judged time, and must clear the mark | Left |
| needs.rs `grown_with` | Yes. It sets a scene, and still ends with exactly two ready replicas | Left |
| reading.rs `every_field_is_read` | Yes. It now has a bare name as well as `default/` | Left |
| hearing's silent third | It counted the blamed hosts | It names them |
| splits.rs `resends_yield…` | Yes for resends, with the same exact count. A cut-off host's backlog under slow receipts is no longer tested | Left |

That reader also tightened the two checks that the last one had found too wide.

| Check | Excused | Now excuses |
|---|---|---|
| `port_coverage` | Any count, in up to 57 seconds of a run | Only the share of a host that was itself deaf, or behind slow relays, when a step ended. That share must be at least what the host served in the second that took this date. Five records pass, two of which need the excuse |
| `lab chaos`'s `guaranteed tasks` | Any end of a process, and any replacement, for 180 s after two cuts | One successor for each replica, placed while the host is sick. The old process may end only after a logged order and the successor's start. The new check `sick hosts` has the manual's times for flapping |

A count that falls as in [CK-12](bugs/CK-12.md) is still a violation. It is a known bug, and no guarantee excuses it.

**Surges and sick hosts in the fault run.** The full workload pins its services, fills two hosts and stages breaches on the other two, so nothing there can grow or move.
Its safety checks therefore run beside the recovery benchmark's events, with fewer clients. The first `replicas` check was wrong: it judged a stop when the process ended, 6 s after the order,
by which time a flapping host was down again. It now judges the order.
One build with four planted bugs broke `routing`, `quotas` and `sick hosts`, but not `replicas`: a successor that starts in the same instant is seen before the order is. It must now have run for a second.

That run found that a host's own router hid its packet loss: it counted as a client that lost nothing. Replicas left a lossy host after 37, 72, 23 and 16 s.
With such clients left out they took 14 to 27 s in nine runs, with a median of 16 s.

## The last reading

A model that had written none of them read the changes in the last two tables, and every test that has lost a line since. It agrees with the first of those tables. Tests that only follow a renamed type are not listed.

| Change | As strict as before? |
|---|---|
| The promise checker's `guaranteed` and `port_coverage` | Stricter. Each excuses a part of what it did |
| `lab chaos`'s `guaranteed tasks`, `sick hosts` and `replicas` | Stricter. `sick hosts` is still wider than the manual: a cut of 1 s counts, and a host that the run once made slow or lossy may be blamed at any later time |
| [LAN-2](bugs/LAN-2.md): three models of a host take `Desired::Recalled` for a stop | Yes. Their standbys never start early, so that is the real host's answer too, and no assertion changed. They cannot show LAN-2 itself. The lifecycle's test does. The eviction beside it [logged nothing](promise-checker-runs.md#what-broke) |
| Those models start a standby only once the ledger gives it room | Yes for what they checked before. They leave out the race between a host and the ledger |
| `a_canary_keeps_no_replica_on_a_sick_host` wants 6 ready replicas, not 5 | Stricter. It had expected the loss of one |
| The canaries' random test bounds a canary's index by the stage's count | Yes. That is what `is_held` meant before places could be lent |
| The same test's seeds | No. Seeds 100 to 149 had made way for 50 around a bug. They are back, and pass |
| `a_host_whose_service_loses_windows…` went with its mechanism | Its two successors are stricter about keeping off that host. That a task goes there in the end is now checked only for a job with no other host |
| Three tests of separate CPUs, and the assertion on which hosts get allowances | They went with their features. The budgets' limits are the same |
| The gateway's expiry metric is no longer wanted from a server | Yes. A gateway must export it, and the alerts must name it. Prometheus no longer scrapes it in the test |
| The histogram's packings, the schema's fields, examples validated in place, and the feed's test fleet with `Backlog` | Yes, or stricter |
| The model in `it_is_halved_whatever_else…` | Stricter. It has the same limit and seeds, more kinds of delay, and judges every moment after 7.5 s |
| `no_request_fails_while_workers_replace_each_other` resends after a GOAWAY | No, and rightly: RFC 9113 asks that of a client. Only the router's GOAWAY with no error is excused, and such a request must not have been served |
| `a_retry_goes_to_a_replica_that_has_not_failed…` waits 2 s | Yes. The wait sets the scene, and the assertion is the same |
| `lab chaos` ends a vanished server's cut at its restart, and lists `/proc` before it examines any process | Yes. The server did not listen in the time that is left out |
| `lab chaos`'s witness drops a scan that took over 2 s | No. What only that scan saw is lost, and dropped scans are not counted. Such a scan showed no one moment |
| `lab chaos`'s `guaranteed tasks` allows stand-ins | No, and rightly, since the manual promises them. It allows one for each replica and cut, which may end only by order and after the cut. It is wider than the manual, which also wants failed calls or a missed target |
| `hosts_that_share_a_machine_share_its_ration` went with the label | Its scene lives on as one large host. Its bounds for a usual program, 5 to 8 tasks, went too. Those for light and heavy ones are the same |
| `tasks_follow_each_other_without_the_server…` sets its scene again until the host has a standby | Yes for what a standby must do. It no longer demands one at the fifteenth task. A job that never gets any still fails it |
| `a_dependency_is_learned_from_connections_that_last_for_one_request` closes with a reset | No. The assertion is the same, but the workload is easier: an ordinary client leaves sockets in `TIME_WAIT`, and those slow the learning |

That reader replaced three of the promise checker's checks, after [runs that they had failed](promise-checker-runs.md). Each has a new forgery just outside its excuse. Another model read them, and agreed.

| Check | Also excuses | The manual's words |
|---|---|---|
| `turns` | A replica that is back in the next list, if its process ran through a silence that had ended before the stop | "An unreachable host pauses a rollout until the host returns" |
| `coverage_returns` | The wrong dates of an agent's restart or long pause that began while fleet time was stepped | Its tasks are missing "from the last second that it reported" |
| `port_coverage` | A task's requests in its first two seconds, if its host fell silent before it could report them. That was 9 of 9,340 requests in one run, and none in the next | "A task that starts just as its host falls silent is missed only from its third second or so" |
