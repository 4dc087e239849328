# What the fixes after c88506b cost in speed

Each write now has more hashing and its audit line on the admission thread. A task's status, and each bundle of measurements, take a few more look-ups.

Release builds of c88506b and of a build with nearly all of those fixes ran in turn, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

```sh
tailbound-lab lab scale burst --seed 5
tailbound-lab lab scale api --seconds 10 --snapshots 0 --samples 0 --seed 5
```

Times are in ms, as p50; p99.

| Run | Admission when light | At 500 a second | During the burst | CPU seconds of both commands |
|---|---|---|---|--:|
| c88506b, 1 | 4.6; 8.4 | 5.6; 15.1 | 6.6; 154 | 332 |
| Fixed, 1 | 4.7; 9.0 | 5.7; 12.7 | 7.7; 253 | 353 |
| c88506b, 2 | 4.0; 9.6 | 5.5; 14.2 | 6.2; 199 | 320 |
| Fixed, 2 | 4.0; 9.2 | 5.7; 13.9 | 7.1; 217 | 344 |
| c88506b, 3 | 7.7; 18.4 | 20.9; 70.4 | 6.6; 203 | 415 |
| Fixed, 3 | 4.5; 10.2 | 6.1; 17.2 | 20.5; 425 | 380 |

The machine's host was busy during the third pair. In the other two, ordinary admission is level, admission during a burst is about 1 ms slower with a longer
tail, and the whole cluster uses 6 to 8% more CPU. The burst's own rate was cut from the output by mistake. The hub's handling of bundles, an agent's costs and
the containers' filter on system calls were not timed apart.

## The fixes of request timing, placement and security

Release builds from before and after nearly all of them ran in turn, three times each, on the same kind of machine:

```sh
cargo bench -p tailbound --bench requests -- 100000 1000
tailbound-lab lab scale burst --seed 5
```

| Run | Agent's cores at 100,000 requests a second | With the load's extra | Tasks placed a second | Admission during the burst | CPU seconds of both |
|---|--:|--:|--:|---|--:|
| Before, 1 | 0.116 | 0.50 | 60,192 | 7.1; 195 | 129 |
| After, 1 | 0.155 | 0.62 | 63,112 | 8.8; 199 | 129 |
| Before, 2 | 0.126 | 0.50 | 57,593 | 7.7; 237 | 134 |
| After, 2 | 0.145 | 0.51 | 55,579 | 7.7; 222 | 141 |
| Before, 3 | 0.112 | 0.34 | 61,880 | 8.6; 187 | 122 |
| After, 3 | 0.143 | 0.35 | 51,768 | 9.2; 242 | 144 |

Every request was counted in every run. The agent uses about a quarter more CPU for small requests. The burst's median rate is 8% lower, but the
ranges overlap, and the machine's host was busy during the last run. Starts of real tasks, and the masking of secrets in logs, were not timed.

### Large replies

The same builds, with the parsers' last fixes, timed nginx on loopback for 8 s at each fixed rate. These are the agent's cores in the three runs. The machine's host was busy during the third.

| Replies a second | Before | After |
|---|---|---|
| 3,000 of 20 kB | 0.012, 0.012, 0.016 | 0.018, 0.018, 0.022 |
| 200 of 1 MB | 0.011, 0.010, 0.015 | 0.019, 0.016, 0.021 |
| 3,000 of 20 kB, chunked | 0.014, 0.014, 0.016 | 0.034, 0.030, 0.041 |
| 200 of 1 MB, chunked | 0.014, 0.012, 0.015 | 0.087, 0.071, 0.126 |

With the last load the agent took 119 to 176 MiB, against 59. About 57 of the first 24,000 chunked replies were unknown in each run, until their packets were copied whole.
A neighbouring task kept a coverage of 1 throughout.

## The fixes of replies' waits, NAT, history and finished tasks

Builds from before and after them ran the same two commands in turn, three times each.

| Run | Agent's cores at 100,000 requests a second | With the load's extra | Tasks placed a second | Admission during the burst | CPU seconds of both |
|---|--:|--:|--:|---|--:|
| Before, 1 | 0.146 | 0.40 | 54,881 | 7.7; 208 | 139 |
| After, 1 | 0.167 | 0.42 | 59,830 | 6.5; 195 | 131 |
| Before, 2 | 0.134 | 0.57 | 62,358 | 8.3; 164 | 125 |
| After, 2 | 0.171 | 0.62 | 56,106 | 7.9; 208 | 138 |
| Before, 3 | 0.152 | 0.50 | 52,001 | 8.1; 253 | 145 |
| After, 3 | 0.179 | 0.45 | 54,033 | 8.1; 203 | 142 |

Every request was counted in every run. The agent uses another sixth more CPU for small requests, which makes about half more than c88506b. The burst is level.
Large replies, forwarding through the disk, and the write before a `/latency` query were not timed.

## The fixes of several targets, long polls and gRPC resets

48c308e2 and 66a36a4d ran the first of those commands in turn, three times each. The agent used 0.140, 0.172 and 0.180 cores before, and 0.185, 0.151 and 0.178 after, which is level within the noise.
With the load's extra it was 0.41, 0.41 and 0.63, against 0.71, 0.28 and 0.53. Every request was counted. Handing each task's output to the reaper, at its launch, was not timed.

## The router's fixes after 0.5.0

`tailbound-proxies cost --services go --rounds 1 --seconds 8` ran 39a60e16 and edb7fd8e in turn, which differ by the fixes of VOS-2, RFI-3 and FCL-15.
It carried 29,159, 24,233 and 25,363 requests for a second of CPU before, and 21,616, 27,162 and 27,229 after. The noise is larger than any difference.
