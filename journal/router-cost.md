# What the router costs

## The floor

An HTTP/1.1 request takes two reads and two writes. On a VM's loopback, a write also runs the receiver's TCP stack and wakes its CPU. By `perf`, the kernel took 71% of HAProxy's time and 69% of the router's,
so a proxy with no cost of its own would be 1.4 times as fast as HAProxy. HTTP/2 can go below that, by putting many requests in one write.

## gRPC

Requests for a second of CPU, from `tailbound-proxies cost --services grpc --seconds 4` on 6 CPUs of a busy machine. HAProxy had 41,000 to 47,000.

| Step | Requests | Writes for each |
|---|--:|--:|
| At first | 18,000 to 26,000 | 2.7 |
| Let other tasks run before a connection writes, and send a small body with its head | 19,000 to 26,000 | 1.5 |
| Also queue a body's first 16 KiB without waiting for the window, and box the futures that dial | 48,000 to 49,000 | not counted |

I expected the first step to be the gain. `strace` then showed about 40 connections to four replicas. A new stream has no window until its head is written, and an upload that waits for the window marks
its connection as blocked. So every call in a burst opened a connection of its own, and none was ever closed.

## HTTP/1.1

The router had 0.55 to 0.68 of HAProxy's requests for a second of CPU. I expected allocations and hyper's channels to be the cause. `perf` gave these microseconds for each request:

| | HAProxy | Router |
|---|--:|--:|
| Waking the reader of a write | 5.6 | 9.0 |
| The rest of the kernel | 13.3 | 16.6 |
| Its own code | 5.7 | 8.9 |

So the floor was 19 µs, and two thirds of the gap was in the kernel. My reading is that Tokio's work-stealing runtime runs a woken task at once, so writes were spread out and each found its reader asleep.
A single-threaded runtime queues the task, which puts a batch of writes together. The benchmark also hid a cost, by giving the router one CPU: with more, requests crossed threads.

Medians of four rounds of `tailbound-proxies cost --services go --seconds 4`, in thousands. The machine was busy, and rounds differed by up to a factor of two.

| Option | First run (HAProxy 30.3) | Second run (HAProxy 30.7) |
|---|--:|--:|
| As it was | 25.5 | 23.2 |
| No `FuturesUnordered`, and a queue for connections | 23.1 | 26.4 |
| That, with `send` in place of `writev` | 25.7 | |
| Those, and each write waits its turn by waking itself | 27.2 | |
| Those, and each write waits by `yield_now` | 31.2 | |
| A runtime for each thread | | 30.3 |
| **A runtime for each thread, with `send`** | 31.8 | 31.5 |
| On two CPUs: work stealing | | 22.2 |
| On two CPUs: a runtime for each thread | | 30.5 |

Only the batching stands clear of the noise. `yield_now` did as well on one CPU, but would leave requests crossing threads. The price of the choice is that one HTTP/2 connection of a caller gets one thread.
In those rows `send` copied every message. The router copies only those of up to 2 KiB. LTO was not tried: it can act only on the quarter that is the router's own code.

On the benchmark's own machine, taking turns, the router went from 21.8, 14.2 and 18.0 to 29.0, 20.5 and 19.5, and its added p99 from 219, 610 and 277 µs to 174, 216 and 244.
HAProxy added 158 to 208 µs there, so the aim of 200 µs is at that machine's floor.

## Memory

The 41 MiB at first were a miscount: the two processes share the program's pages. Counted by page frame, the same build had 29 to 30 MiB, and this one has 26 to 27.
