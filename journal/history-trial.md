# A trial of the agreed history and the upgrade to it

A model that did not write [the history](agreed-history.md) made this trial, on real processes. It tried release builds of 082facc4 and of 39a60e16 (0.5.0), and then its own fixes.

**Method.** Each run had three servers, two relays, a gateway, and two or three hosts, on one machine whose load was 40 to 200 on 32 CPUs. A client sent 10 to 30 requests in the middle of each second, so it knew each second's count.
A window was wrong if it had more than that, or fewer at a coverage of 1. Every server was also asked twice a second, to see whether a count ever fell. Each scenario ran once, unless the table says otherwise.

## What held

| Scenario | Result |
|---|---|
| The manual's rolling upgrade, with promises, a routed call, a volume, a secret, a team and batch work. Three runs, of which two took one server back on the way | No request failed. No task restarted in the two runs that got to that check. Counts were exact until the agents restarted. That cost 15 of 1,578, 5 of 6,778 and 21 of 6,383 requests, in seconds that lacked coverage |
| A restore of 0.5's backup on the new release, twice | The history stayed whole |
| The way back to 0.5, twice, and then forward again, once | The copy of `history.redb` was whole. Later seconds were lost, and had no coverage |
| `kill -9` of all servers 12 times around the import, five runs | No count was wrong, but see find 3 |
| The last old server died and was removed | Counts that only it had shown fell, with their coverage, and were back in about a minute |
| A cut or a corrupt `history.redb` on the fullest server | It was set aside. All 1,515 and 1,537 requests were counted |
| `kill -9` of leaders, of relays, and of all servers for up to 45 s, twice | 4,017 of 4,017, and 4,073 of 4,073 |
| Pauses of a leader for 75 s, of two servers for 40 s, and of each relay | 5,328 of 5,328 |
| An empty or old folder or disk, on a follower and on the leader; two empty folders | Exact after each |
| Every file flipped, cut or deleted, on one server and on two | Exact after each |
| A third of the files cut on every server | Nothing was too high, and what was short lacked coverage |
| One, two and three full disks, with a crash while all were full | 4,899 of 4,899. Errors named the disk, and writes to the API went on |
| `--history-size 1MiB` for 12 minutes | 14,500 of 14,500, in at most 876 KiB |
| `--recover` from a follower | 1,277 of 1,277 |
| A restore after a clean stop, and after a crash | The first lost nothing. The second lost 2 s, as the manual allows |
| Random kills, pauses, lost folders and damaged files for 7 minutes, twice, with the fixes | 6,568 of 6,568, and 6,785 of 6,785 |
| A surge through the gateway, from 100 to 700 requests a second, and two replicas killed | `report` had the client's 20,806 requests, 16 failures and 18,194 refusals. Nothing was refused within the promised rate. The client found 3,933 late and the gateway 3,366 |
| A service that calls another twice for each request | `status`, its JSON and the dashboard agreed on 400 calls a second against a promise of 200 |

## What broke

| | Find | Cause | Now |
|--:|---|---|---|
| 1 | Replacing each server with a fresh machine of 0.6 lost the whole old history, while every server was `up` | A new server of 0.5 copied the history. One of 0.6 has only the import, which needs some member's file | `cluster remove` refuses to remove a running server with the only copy. Upgrading it first kept 1,168 of 1,168 requests, and carrying its file to a new server 539 of 539 |
| 2 | The only server with a `history.redb` died just after its upgrade. The history began empty, and that server deleted its file when it returned | The import waits 20 s for a minority, and any sealed history counted as imported | The file is deleted only if the history goes on from an import |
| 3 | After an import from a file that was behind, callers had 1,339 of 1,599 requests at a coverage of 100% | The imported books lacked what each router last called, so a gateway owed nothing | They have it. A like run had 1,465 of 1,705 at 84% |
| 4 | A file that gave `EIO` made its server answer "still copying" for good, with nothing in its log. As leader it rolled nothing up | The file stayed held, so it was never copied | A failed read is logged, and a peer's copy takes the file's place |

For find 1, copying the old history to a server that joins would be the whole fix, but that protocol is deleted. So folders that are emptied in turn under the same names still lose it.
For find 2, waiting for the absent server would stall a new cluster that has a server down, since nothing in the log tells the two apart. For find 4, deleting the file would turn a passing error on a lone server into a loss.

## The second round

The fixes were merged with the later changes to coverage and to the leader's counting, and a debug build of that ran twelve scenarios again: the upgrade and the way back, the crashes around the import, both removals,
kills, pauses, disks, damage, full disks, `EIO`, and two runs of random faults. No window was wrong and no request failed. The random runs counted 6,455 of 6,455 and 6,441 of 6,441.

## Left as found

- `/latency` leaves out a second whose files every server has lost, and `report` begins after such seconds if they were its first. So it can omit lost failures.
- `cluster members` shows a server with a full history disk as `up`, though `doctor` fails. A folder that is deleted under a running server is called "full or stalled" until a restart.
- Hosts and gateways of 0.5 resend about one second's measurements a second. A gateway that restarts meanwhile loses the rest.
- The command of 0.5 prints a new server's `unknown` as `no requests` or `unmeasured`.
- The surge's incident said that 275 requests a second arrived, which leaves out the refused ones. An event said 1,886, which was not traced.
- 12 s after the surge, a replica at 7% of its target was moved because its host had "turned slow". That was seen once, and not traced.

## Void runs

Two random runs shared a folder by mistake. One surge, and eleven runs of a later build, were stopped because other work left them six CPUs, at a load of up to 530.
In one of those the script damaged each server's files without waiting for the last to be `up`, and the lost seconds lacked coverage.
The script of one upgrade crashed in its final checks, and two upgrades flagged one request that the client had sent and not recorded.

Power cuts and wrong clocks were not tried.
