# Overload must not feed itself

**Problem.** With 20,000 simulated hosts on ten CPUs, one relay's death began a storm of connections that did not end.
`lab scale overload starve` reproduces the like: servers and relays run for 10 ms in every 100.

Five loops made a slow cell slower:

- A host with no pulse dialled every relay, and again 250 ms later. Relays shook hands with callers that had left.
- A sketch that waited 1.5 s in a queue was resent, unmerged, to each server.
- Queues delivered every old digest before the newest.
- The leader sent a whole assignment again while the first was still queued.
- Each refusal visited every stale host.

## Steps

One run each, on a busy 32-CPU AMD EPYC VM: 8,000 hosts with 40,000 tasks and no calls, starved for 40 s. The product had four CPUs,
of which it normally used 3.3 to 3.7, and the rig two.

| Design | All hosts fresh after | Connections opened | Windows exact after |
|---|--:|--:|--:|
| b94932b8 | 43.3 s | 251,640 | Over 60 s |
| Backoff, a handshake budget, a limit on sketches, only the newest digest | 10.1 s | 118,801 | Over 60 s |
| Also threads of their own for a relay's links upward, slower pulses, and [cheaper forwarding](cheaper-relays.md) | 7.4 s | 82,169 | 59.8 s |
| Also the history off the hub's threads, and more patience with parents while busy | 6.5 s | 85,725 | Over 60 s |

On a quiet 32-CPU VM the last design ran 20,000 hosts with 300,000 tasks and 20 callees each, starved for 60 s, with 11 CPUs for the rig.
All hosts were fresh and a service was admitted after 9.1 s. **The windows were not exact after 60 s, so the run failed.**
A second run, of 83d3a0ce, was fresh after 8.9 s and still not exact after 170 s. Neither reached its check that no task was stopped.

The windows may never become exact. Two limits in the code could cause that, and neither has been ruled out. A server keeps only 200,000 late
cells of single seconds between checkpoints (`MAX_LATE`), and counts the rest by the minute. A hollow host keeps only 1 MiB of deltas.
[What was found later](bugs/late-sketches.md).

## Wrong guesses

- **That putting off sketches would keep digests flowing.** Ages rose by a second each second in every row. First the relays' links upward waited
  behind their hosts, so relays took their parents for dead. Then the top relays heard no server, and did again once the history's lock no longer held
  the hub's threads. Digests now reach the top relays throughout, but the starved servers still fall behind.
- **That spare CPU decides how fast windows fill in.** The large run used 15 of its 21 CPUs while it recovered. A late delta holds the history's
  one lock for 14.5 µs, and a prompt one for 1.3 (35 tasks a host, in bundles of 5,000 hosts and 9,000 cells). That may be a limit too; the run was not profiled.
- **That the late delta's cost lies in excusing each task by itself.** Adding the excuses up for each bundle took 15 to 19 µs on a noisy machine, and was dropped.

## Options that were not built

- Using receipts as a congestion window needs no new message, but cannot tell a lost delta from a slow one.
- A plain "busy" flag would have every host send its backlog at the moment that it clears.
- Slowing digests would make the hosts of one busy relay look dead, and withdraw their endpoints.

A delta that is over a target is never put off. Leaving out only hosts that are within their targets cannot make a service look better, so
every service-wide breach is still found. The price is a needless floor now and then, while the limit lasts.

## What the nodes do

| What happens | What the nodes do |
|---|---|
| A relay or the leader falls behind | The relay halves the sketches that its hosts may send, each second. Hosts keep the rest. Digests and task states still go, and so does any second in which a service was over a target |
| It catches up | The limit rises again, and the missed windows fill in, newest first. Relays gather each old second for a second, so that it merges |
| The backlog makes any server fall behind | The relay slows the backlog first, and puts off new seconds only if the leader stays behind |
| Digests queue for a slow server | The relay sends only each host's newest |
| A relay is still out of CPU | It takes 50 new connections a second, and tells its hosts to wait up to 6 s for a sign of life. They move only to a relay that is not busy |
| Many hosts connect at once | A relay takes 4,000 a second, and lets their backlogs in gradually |
| No relay answers in time | A host doubles the pause between its attempts, up to 5 to 7 s |

Above the hosts there are two connections, so that nothing urgent waits behind sketches.

| Channel | Up | Down |
|---|---|---|
| Urgent | Task states, and a digest of each host's last second | Assignments, endpoints for routers, beacons, receipts and orders for the floor |
| Bulk | Sketches, merged per service and second; the CPU time of batch attempts; task output | Nothing |

An assignment of over 32 KiB goes in pieces, each once the host has the one before, so it arrives over a narrow link too.
A server asks a host for four pieces of output at a time, and other readers wait, so that reading logs delays no measurement.

A relay merges sketches for 100 ms before it sends them on. A relay that carries 1,000 hosts or more waits until most of them have reported, for up to 400 ms.
