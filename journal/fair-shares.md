# Fair shares, backfilling and usage

The queue shared room by job, so one team's flood kept others waiting, and more jobs or a higher `priority` won more.

## Who is next

| Option | Verdict |
|---|---|
| Least held for its weight | With 4 slots and weights 1:2:3 it settles at 1, 1 and 2 tasks |
| Least decayed use, as in Slurm | After an hour alone, a team would get nothing for many minutes |
| Least held, times a handicap from decayed use that is bounded to 1.5 | Chosen. The first two were judged on paper |

The first build gave that 4-slot cell 137%, 98% and 89% of the shares. The smallest team often held nothing, and so kept getting the first-task privilege of starting on
busy CPU. The privilege now needs a handicap of at most 1, and all three are within 10%.

Ordering the line was not enough, since four other paths went by job or by priority:

- Retries of resting jobs went in turn. When memory is what runs out, all room goes through them, so the neediest team is now woken first.
- Each job's first task could share busy CPU. Beyond its share, a team may now do that only on hosts that it has to itself.
- A patrol reviews 256 jobs, so a flood of jobs put off a newcomer's review. Teams below their shares are reviewed out of turn.
- A service displaced the lowest priority on its host. Age now picks the team, and priority only the task within it.

## Taking room back

A team evicts only while the victim keeps at least as much for its weight, both with and without the handicaps. By weight alone, a team with a heavy past would evict what
the line had just given to others. With the handicap alone, room would be taken too far, and taken back as the past faded.

## Large tasks

A large task claimed the host with the most spare memory, barred everyone from it, and never gathered CPU. It now reserves the host that should clear first, with
backfilling. In the first build a wide task still starved: at the moment enough CPU was idle, a small task that was ahead in the line "fitted beside" it and took a core.

## Usage

Digests name only the largest jobs and can be lost, and the latency history has one cell for all batch work. So hosts report each launch's whole CPU time, and the ledger
adds what is new. Sending differences would have needed state on the host's disk to survive an agent's restart. The cost is one more report a minute from each host that
runs best-effort work.

## What many teams cost

The aim is that 1,000 teams cost under 10% of the placement rate. Twelve alternating pairs of this command did not settle it:

```sh
tailbound lab scale burst --hosts 1000 --relays 2 --service-tasks 1000 --tasks 80000 --teams N
```

They ran on a debug build, with all nodes on 4 CPUs of a busy machine. The figures are tasks placed a second.

| Teams | Median | Mean | Range |
|---|---|---|---|
| 1 | 34,700 | 34,600 | 27,300 to 40,400 |
| 1,000 | 29,700 | 33,100 | 22,000 to 56,300 |

A release build on a quiet machine later [missed the aim](burst.md#with-teams-and-routers), with 15%.

## Recent use

Recent use counts too, with a half-life of ten minutes. A team that has lately had more than the other waiting teams is treated as if its weight were up to a third lower,
and one that has had less as if it were up to half higher.
