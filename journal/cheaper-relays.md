# What a host costs the hierarchy

**Problem.** 50,000 simulated hosts filled 32 CPUs. Each relay decoded every digest and encoded it again for each parent, with a codec that had
[become six times as slow](numbered-fields.md#what-it-costs).

| Change | Gain by itself |
|---|---|
| The codec writes and reads CBOR's numbers itself, inlined | A digest is encoded in 2.1 µs and decoded in 2.0, against 11.0 and 4.5 in an earlier series. Encoding by position took 1.4 in this series and 1.7 in that. The bytes are the same, and still a fifth more than by position |
| Relays pass digests and reports on unread, and encode the rest once for all parents and hosts | Not measured alone |
| A server signs each host's key once, and not each assignment | Not measured alone |
| Histograms are merged without being checked again, and a bundle holds 32,768 cells | Not measured alone |
| Called addresses are looked up in an index | Not measured: hollow hosts list no addresses |

Together, on a quiet 32-CPU AMD EPYC VM: `lab scale soak --hosts 20000 --relays 8 --no-faults --seconds 20`, with no calls.
These are two readings of one run each, in µs for each host-second. Both runs were ended before their final checks.

| | b94932b8 | dbe037b0 |
|---|--:|--:|
| Lower relays | 280-289 | 241-249 |
| Top relays | 98-100 | 44-49 |
| A follower | 67-69 | 69-72 |
| The leader | 133 | 129-137 |
| Hollow hosts | 250-262 | 195-204 |

The servers gained nothing. With 20 callees for each host, lower relays took 390 µs and top relays 65, in one early reading.
50,000 hosts with no calls had not reached steady load after 140 s.

## The floors, estimated

A lower relay makes one read and four pulses' writes for each host-second. At a guessed 10 µs each with TLS on this VM's loopback, and 1 µs to decode and merge
each of 35 sketches, that is about 85 µs. A top relay or a server needs about 5: a digest's copy or decoding, one contributor, and its share of the merged cells.
So lower relays are at four to five times their floor, and the others at over ten.

## Next

1. Late deltas under the history's one lock, which [slow recovery](overload.md).
2. Lower relays: pulses, and three receipts for each host-second that every level decodes. In a profile at 8,000 hosts, `memmove` and `memcmp` took a fifth of the relays' time.
3. The servers' feed threads, in the same profile: `Histogram::merge` 13%, and `Dedup` 7%.
4. The leader still builds a host's whole assignment for each change, and looks at every host each second to tell the history what to expect.
