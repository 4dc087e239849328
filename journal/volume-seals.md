# A host's disk does not vouch for itself

BOP-22, BOP-13, VSE-3, XOP-2, BOP-3, VOL-6, RVO-1, RHS-5, GHO-7, LOP-9, MVO-2 to MVO-6 and LCO-1 to LCO-4.

## The problem

Release 0.5 judged a volume by notes that lay beside it, by marker files in the host's other folders, and by the time at which the keeper or a reboot had ended the task.
All of these are copied, lost or rolled back with the data. Model testers had emptied, trimmed and rolled-back volumes served as `ready`, and each local fix added a rule with a clock in it.

## The decision

A *seal* (`wire/src/seal.rs`) lies in the replica's folder. The host syncs it and then reports it, so the folder's seal is never behind the ledger's unless the disk has gone back.
DRBD's generations work in the same way. One pure function, `find_doubt` in `lifecycle/src/seals.rs`, compares the latest seal with what the host sees. One command, `volume accept`, overrides it for one start.

- After a stop, the seal has a listing: a sum over names, sizes and times. Equal files pass in any folder, so a faithful copy to another disk needs no command.
- While a task runs, the agent looks at the volume's top folder each second. The seal says which folder that is, and whether it has files.
- The agent remembers its own last seal, so a replica restarts and is checked while the servers are away.
- Seals are ordered first by the last acceptance. So a disk that the operator gave up cannot come back with a higher generation.

It replaces the notes and marks, the marker files, the keeper's `vacated` file and every comparison with a clock. `notes.rs` only reads what earlier releases left.

## Options that were rejected

| Option | Why not |
|---|---|
| A checksum of the contents at each stop | It reads all the data twice for each deploy. Moves keep theirs |
| A listing after every exit | A crashed process with a million files would stay down for two walks. Above 10,000 entries only an ordered stop lists |
| Wait for the ledger to confirm a seal before a launch | A replica could not restart while the servers are away |
| Send each new seal back in the assignment | Each renewal would rewrite an assignment and a task's record. Only the next agent needs it |
| Put seals into the host's list of folders | That list names every folder, and would go to the log each minute |
| Let a new agent seal a task that it finds ended | It does that before it has heard the ledger, so a disk that had gone back by one generation would catch up |
| After a crash, wait if any file of the last look has gone | A program that deletes its pid file as the machine goes down would need an operator after a plain reboot |
| Changes later than the boot are a stranger's | That was release 0.5's rule. A system container's restart and coarse times made it wrong (LCO-1, LCO-2) |
| The firmware's id in the ledger | The copy of a key brings along the note of where the key was, which is as good, and works after a restore too. `origin.rs` stays, and now covers hosts without volumes |

`brand.rs` stays too. It finds daemons on a host without cgroups, which is another question.

## What no system can tell

- **A file lost after a crash.** Take a program that deletes a file just before the power fails, and a stranger who deletes it just after. They leave the same disk and the same reports.
  The first must start. Only for the last file is the default reversed, since a database never deletes that, and a spool shows itself by having been drained in the last minute.
- **A snapshot from after the last reported seal.** It holds every token that the disk itself would. The renewal bounds that to a minute on a connected host.
- **A whole-disk clone with the same firmware id.** It holds every token that the rebooted host would. Its volumes are still judged by their seals.
- **A removal that a restore comes too late for** ([RVO-4](bugs/RVO-4.md)). The replica then waits, since its folder is missing.

## Trials

With real processes, a model upgraded a running and two stopped replicas from release 0.5.0, agent first, and then restored a backup from before the upgrade.
Only the replica whose file it had deleted waited. A replica restarted with its server down. A snapshot from 63 s before a crash, within one run of the process, was refused.

## Cost

- A command after any change to a stopped replica's files.
- A walk and a sync at each stop, and a walk at each start. Each start and end also syncs a small file.
  With a million empty files on tmpfs, on three busy CPUs, a stop took 4.5 and 5.0 s, and a start 8.1 and 7.2 s. With no file they took 0.04 and 4.0 s.
  A restart after a crash took 0.8 and 0.5 s, against 0.4 s. A disk with a cold cache was not measured.
- One report a minute from each host with running volumes: 833 a second if all of 50,000 hosts have some. It changes no assignment. This was not run at that size.

## Later: a volume that its program empties as it ends

Such a replica waited for an operator if no agent had watched, which release 0.5 did not. The keeper writes the exit to a file, so an agent now compares that file's time with the empty folder's.
It amends the seal without raising its generation, so a disk that has gone back still cannot catch up. An end by SIGKILL does not count, since the program cannot have been cleaning up.
Having the keeper look at the volume would need no clock, but a hung volume disk would then stop every task's output. Sealing "anything" at each SIGTERM would miss a stranger's deletion afterwards.
