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
