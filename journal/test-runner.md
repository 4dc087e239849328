# Running the tests side by side

## The problem

`.ci/run` took 39 minutes on 32 cores, and two of the last five runs refused a change. It ran six `cargo test` commands with five feature sets, one test program
after another, and then one virtual machine for 11 minutes. Within a program, 32 tests shared every CPU and every port. Most recorded flakes
([FLK-2](bugs/FLK-2.md) to [FLK-6](bugs/FLK-6.md)) came from that sharing. The known bugs' scripts could not fail the run.

## Options

| Option | Verdict |
|---|---|
| Fixed CPUs for each lane | Not built. The lanes differ in cost by 40 times, so most CPUs would idle, and each machine size needs its own split |
| nextest, with a wrapper that claims CPUs | Not built. nextest counts threads but names no CPUs, and cannot queue lints, virtual machines or scripts. Beside those, a test's wait for CPUs would count towards its timeout |
| One queue for every kind of job | Chosen: `tests/runner`. The widest jobs start first, on the first CPUs that are free |
| KVM | `/dev/kvm` existed and opened, but the host's CPU showed neither `vmx` nor `svm`. A guest printed nothing in 40 s, where emulation boots it in 4 s. So the device proves nothing, and the script always emulates |

## What it costs

Each lane was run once, on 11 CPUs of which seven were also busy with builds. The strict known bugs were run twice.

| Lane | Jobs | CPU seconds held | Longest job |
|---|--:|--:|--:|
| `lint`, with Clippy's cache warm | 8 | 316 | 30 s |
| `core` | 1,217 | 1,113 | 34 s |
| `cluster` | 210 | 4,917 | 54 s |
| `peers` | 69 | 2,274 | 117 s |
| `cgroup-v2` | 8 | 2,549 | 153 s |
| `known-bugs` | 8 | 1,264 | 79 s |
| `faults` | 5 | 2,237 for the one that was timed | 280 s |

If the other fault runs are like it, that is about 23,000 CPU seconds, or 12 minutes on 32 cores, after the install and the build.

The fault runs are half of it. They keep the eight CPUs that they had. Six would still keep their hogs apart, and would let all five start at once: that is the next thing to try.
Cluster tests mostly wait, so sharing CPUs in pairs would save about 80 s more. That is done only on small machines, since a steady run is worth more.

Sharding gains only by running side by side: the eight machines took 637 s in all, against 660 s for the one.

## What nearly went wrong

- The benchmark's test looked in `/sys/class/net` for a link that must be gone. In a new network namespace that folder still shows the machine's links, so the check could never have failed. It reads `/proc/self/net/dev` now.
- A test program passes when its filter matches nothing. So each job must report the exact number of tests that it was given, and a pattern for cgroup v2 that matches no test is an error.
- A Python script that crashes exits with 1, as one does that has seen its bug. A strict case must also print its verdict.
- The tests that run `pip` lost their network. Their wheels are fetched beforehand.

## Sleeps

No test failed in those runs, so there was no flake to trace. The sleeps in `hosts` and `server` were read in excerpts. Most pace a loop, or are the pause under test.
Three give something time to happen, and would weaken their test rather than fail it if that were late: `hosts/failures.rs` (300 ms for a launch), `hosts/silence.rs` (4 s of load) and `server/failover.rs` (300 ms of planning).
