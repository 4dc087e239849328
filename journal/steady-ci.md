# A steady test run

## The problem

About half of all full runs failed. A model sorted 51 intermittent failures: 21 were rare bugs of the product, 12 races in tests, 6 tests disturbing each other, 6 wall-clock bounds, and 6 untraced.
So isolation alone could remove about a quarter. The rest needs each failure traced, and a way to see one coming.

## What changed

| Change | Why |
|---|---|
| Phases | The recovery run and the first quarter, which both failed, used to start beside Clippy, straight after the build |
| A sandbox for each test | Tests shared `/var/lib`, `/tmp`, `/run`, podman's store, process ids, and one disk that `syncfs` flushes for everyone |
| One witness for a cluster | 24 witnesses each listed every process ten times a second, and took over a quarter of the recovery run's CPUs |
| A hand-over that the clocks test causes | It killed the leader until server-2 won, and the same server won again 96% of the time |
| A list of thin margins | That test had passed 55 s of its 90 in 8 of 28 runs, and nobody could see it |

For the clocks test, stopping the leader with SIGTERM until luck chose server-2 passed 89 of 89 runs, but still rests on luck. The test now pauses the third server for one write, so server-2 has the longest log.
It passed 30 of 30 runs beside other tests, in 3.7 to 6.0 s.

## What cannot be separated

The plan was to give every test all of the sandbox. Three things turned up:

- In a PID namespace, `/proc/locks` leaves out a lock whose taker has exited, as `flock FD` in a shell does. Four tests of the guard failed on that. An agent in a container has the same blind spot.
- A PID namespace hides the kernel's threads, whose waits the agent reads. The fault runs keep the machine's processes, so that they judge what they judged before.
- A new `cpu` cgroup of v1 has no real-time budget, and the budgets of siblings cannot add up to more than their parent's. The benchmarks' tests, whose clients run at real-time priority, stay in the runner's.

A tmpfs was not used for the disk, since the agent treats a tmpfs `/tmp` differently, and charges it as memory. Tests of slow disks keep the machine's.

## The first thin margins

Two tests in `hosts/stalls.rs` wait 47 and 49 s of their 90 for a replica to leave a host whose agent is stuck. That time is made of the product's own timers: a stuck agent goes on reporting for 30 to 35 s, and its host is given up some seconds later.

The longest fault runs use 536 and 664 s of their 900, nearly all of it in outages of fixed length. One waits 26 s of 60 for its bulky writes, mostly in pauses after it has tried the server that is down.

## Failures traced since

**An agent that did not stop** (also [LCI-3](bugs/LCI-3.md)). On four crowded CPUs, an agent logged its SIGTERM 42 s late, and had not exited after 60 s. Its measurements stayed fresh, and it went on starting tasks, so it was not stuck on a kernel lock, which was the earlier guess.
Its loop shares one thread with signals and timers. While the next assignment or keeper's message is always ready, Tokio lets that loop run 128 rounds before anything else. The loop now yields in each round.
With 60 tasks, a stream of new jobs and six busy loops on its CPU, the old agent stopped in 0.1, 0.1 and 1.9 s, and the new one in 0.1 s each time. So the cause fits, but the long delay was not reproduced, and the fix has no test.

**A second with a coverage of 0.995.** A fault run's `history` check failed, since one request of 198 was unknown. In that second the witness took no sample for a second, and requests took up to 370 ms. Three other test runs had just started on the same machine.
The product was right to doubt a request whose bounds lay on both sides of its target; which wait it doubted was not traced. The check is unchanged, so a stall of the whole machine can still fail it.

**A power-cut test** read the history of a lone server whose relay was dead. Such a server now [waits for its witnesses](witnesses.md), so the test revokes the relay first. **Three tests of process controls** need bash, which the emulated machine lacked.

**A dashboard that no browser opens.** A browser test failed with `ERR_UNSAFE_PORT`, since `dev` had drawn port 10080 for a server. Browsers refuse about eighty ports, of which only that one lay in `dev`'s range. A user would have met it once in 6,000 servers. The range now starts above it.

**Fault runs on a machine with a load of over 100.** Four runs of the first quarter and one short run failed while compilers shared their CPUs. In the short run, other programs had 98% of the one CPU on which a batch task waited to start.
The quarters broke the checks of failed requests, figures and history, or had no samples of a hog, and their recorders stalled for up to 1.4 s. Starvation is inferred for those. The same quarter passed on CPUs of its own.

**A 429 after a long split.** When the five-minute split healed, the returning server released about 150 reads that had waited for the leader, and some waited over 2 s for a reader thread.
With the old history, each read took its lock on such a thread, which was the likely cause. We expected [the new history](agreed-history.md) to end that, and it was worse: 42 reads got 429.
Each slept on its thread for up to 0.5 s, for files that the server was still copying. That wait now counts from when the server fell behind, so all readers share it.

**The recovery run is short of CPU on a slow machine** ([LCI-2](bugs/LCI-2.md)). Its promises then do not hold again within 120 s, and the overloaded services start threads until the machine has no process ids left.
We suspected a regression, and there was none. Side by side on a fast machine, 064f6d78, which passed, and 95cca7e7, which failed, each kept 5.2 to 6.0 of their eight CPUs busy. A machine that ran the deterministic tests 1.75 times more slowly failed it, and so did one with 30 to 70% of stolen time.

| Tried | Result |
|---|---|
| The witness keeps cgroup files open, and each host has its own table of sockets | 0.4 CPUs less. Kept |
| Optimisation level 2 | 0.6 CPUs less, for a longer build. Not kept |
| Idle-priority loops that keep the CPUs awake | As much time was stolen |
| 16 CPUs | Rejected by a second model: it could hide a doubling of the product's CPU time |
| 16 CPUs, and at most 8 busy on average | Rejected by another: the limit no longer held at every moment |
| More CPUs in proportion to a yardstick's wall time | Rejected by a third: one stray process doubled the allowance |
| The same, on that reader's conditions | Kept |

The run now gets the computing power of eight reference CPUs. The yardstick is compiled, and its least CPU time counts. A machine must be 1.25 times slower to give any more CPUs, it gives 16 at most, and the run fails if the yardstick is clearly faster afterwards.
On more and slower CPUs there is less contention than on eight, and servers have more reader threads. For that last reason a fourth reader rejected the same rule for the other fault runs, which keep their eight CPUs. No slow machine has tried this, and stolen time can still fail the run.

**A test of shared memory** failed once, while 30 GB of other tmpfs files were being freed. The agent reads the whole machine's shared memory, so that is the likely cause.

**Two more fault runs failed on that slow machine,** side by side. The second quarter gave up on its bulky writes, since [admission collapsed](overtaken-refusals.md). The short run had one second at a coverage of 0.996 after `depot-power-loss`, which is not traced.
That looks like the second at 0.995 above, but this build also calls three more kinds of request unknown, so rule those out first.

**The first and third quarters** failed on the slow machine too, and their output was cut off. Both then passed on four CPUs of which a real-time program took 35%, so they are not traced. A run now ends with the first lines of each failure.
The short run failed on four CPUs, which were 85 to 100% busy: an idle-priority task on a host's one CPU did not start within 60 s. So these runs need over three CPUs, and a slow machine leaves them little room on eight.
The second quarter failed its `throttling` check once, beside four other runs and with up to half of its CPUs' time stolen. The witness took no sample for 1.3 s, so the hog's speed was unknown.

**A restart into a full disk.** In the third quarter, the client's periodic restart of the store came in the same instant as the full disk, so that version failed. Its next restart was refused with 400, since a rollback was due, and the client repeated that for good.
The refusal is there so that a failed program is not deployed again. After a failed restart, the rollback and another restart deploy the same file, so that restart is now accepted. The version still fails for its host's disk.

**Two stalls in the same full run.** The last quarter had one second at a coverage of 0.958: nine requests were unknown, others took up to 232 ms, and the witness's samples were late too.
A test of the floor failed under QEMU while over half of the machine's time was stolen, and its agent's log shows that it stood still. Both checks are unchanged.
