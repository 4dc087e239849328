# The router beside HAProxy, in stalls, cuts and bursts

These figures are from before routers [refused surges and shared their loads](surges.md).

```sh
cargo build --release -p tailbound -p tailbound-proxies
compare="target/release/tailbound-proxies --seed 21 --rounds 1"   # then seeds 22 and 23
taskset -c 0-15 $compare stalls --seconds 6 --services node,grpc
taskset -c 0-15 $compare cut --seconds 6 --services go --callers 16,200
taskset -c 0-15 $compare overload --seconds 6 --services go --callers 16 --idempotent true,false,false,true
$compare cost --seconds 4 --proxies haproxy,nginx,target/release/tailbound
```

Eight replicas of a real service have a CPU each, and every caller has its own proxy. Traffic is open-loop, with uneven keys, over loopback. A request is late if it fails or takes over 25 ms,
and a second is bad if over 1% are late. Cost is measured in a closed loop, with requests that take no work.
The router took turns with HAProxy 2.6 (`leastconn`) and nginx 1.22 on a 32-core AMD EPYC virtual machine. Two cases ran at once, on 16 CPUs each, and `cost` ran alone. The table gives all three rounds.

| Case and aim | Setup | Router | HAProxy | Aim met? |
|---|---|--:|--:|---|
| **Stalls, idempotent:** % late, when each replica stops for 50 to 200 ms about every 4 s. At most a fifth of HAProxy's | Node.js, 1 caller | 0, 0, 0 | 0.077, 0.073, 0.059 | Yes |
| | Node.js, 16 | **0.791**, 0.003, 0 | 0.359, 0.345, 0.244 | **Not in round 1** |
| | Node.js, 200 | **7.21**, 0.016, 0 | 3.61, 2.26, 1.71 | **Not in round 1** |
| | gRPC, 1 | 0, 0, 0 | 0.124, 0.150, 0.110 | Yes |
| | gRPC, 16 | **2.72**, 0.090, 0.008 | 3.24, 1.23, 0.856 | **Not in round 1** |
| | gRPC, 200 | **11.5**, 0.390, 0.079 | 17.4, 2.11, 1.79 | **Not in round 1** |
| Under 5% more requests | All of those | At most 3.9% | 0 | Yes |
| **Stalls, not idempotent:** % late. No more than HAProxy's with 1 caller, and at most half with more | Node.js, 1 | 0.046, 0.027, 0.024 | 0.077, 0.067, 0.054 | Yes |
| | Node.js, 16 | 0.123, 0.151, 0.087 | 1.19, 0.345, 0.244 | Yes |
| | Node.js, 200 | 0.169, 0.248, 0.148 | 2.63, 2.18, 1.66 | Yes |
| | gRPC, 1 | 0.069, 0.080, 0.063 | 0.124, 0.160, 0.110 | Yes |
| | gRPC, 16 | **3.08**, 0.280, 0.220 | 3.50, 1.26, 0.840 | **Not in round 1** |
| | gRPC, 200 | **9.68**, 0.620, 0.432 | 3.33, 2.31, 2.00 | **Not in round 1** |
| **A host is cut off:** failed idempotent requests. None | Go, 16 and 200 | 0, 0, 0 | 0, 0, 0 | Yes |
| Other failed requests. Only those already sent | Go, 16 | 5, 5, 4 | 16, 16, 16 | Only counted |
| | Go, 200 | 5, 8, 5 | 200, 200, 200 | Only counted |
| Bad seconds. At most one | Go, 16, idempotent | 0, 0, 0 | 3, 3, 3 | Yes |
| | Go, 16, not idempotent | 0, 1, 0 | 3, 3, 3 | Yes |
| | Go, 200, either kind | 0, 0, 0 | 4, 4, 4 | Yes |
| **Overload,** in bursts of 1.3 times capacity: thousands of timely answers, as the mean of two runs. With hedging, at least 0.95 of those without | Go, 16, idempotent | 13.4, 10.6, 11.1 | 14.5, 11.4, 11.8 | Yes: 0.96, 1.06, 1.04. One of the six pairs had **0.89** |
| | Go, 16, not idempotent | 13.9, 10.1, 10.7 | 14.6, 11.3, 11.3 | |
| **The router's worker is killed:** ms until an answer. Under 1 s | HTTP/1.1 and gRPC | 8 to 27 | | Yes |
| **Agents or servers are killed, or the router is upgraded.** No request fails | | | | Not measured here. [Tests](../crates/tailbound/tests/hosts/calls.rs) check it |
| **Cost:** thousands of requests for a second of CPU. At least HAProxy's | HTTP/1.1 | 29.0, 20.5, **19.5** | 28.5, 20.2, 23.6 (nginx 30.6, 16.6, 20.2) | **Not in round 3** |
| | gRPC | 32.6, **19.2**, 29.3 | 28.4, 20.1, 24.1 (nginx 14.6, 10.9, 11.5) | **Not in round 2** |
| µs added at p99. Under 200 | HTTP/1.1 | 174, **216**, **244** | 158, 208, 206 (nginx 134, 193, 185) | **Only in round 1** |
| | gRPC | 266, 476, 313 | 257, 1,067, 295 (nginx 131, 316, 234) | **No** |
| MiB resident when idle, on one CPU. Under 30 | Both | 26 to 27 | 15 (nginx 14) | Yes |

In the first round of stalls, the virtual machine's host withheld 388 s of CPU time, against 83 s and 1 s in the others. That slows both proxies, and not at the same moments.
In overload the router gives 5 to 11% fewer timely answers than HAProxy, with or without hedges. Stalls were not measured for Go over HTTP/1.1.
A page that the router's two processes share counts once. [The journal](router-cost.md) works out the least that a proxy could cost.
