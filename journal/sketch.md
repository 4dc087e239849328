# The latency sketch

## The problem

A host's spans cannot be shipped, and its percentiles cannot be averaged. On 4,000 heavy-tailed
host windows, the mean of the hosts' p99s was 13% off the true p99, and for p99.9 it was 102% off.
Windows need a form that merges over hosts and over time, is small enough to keep millions of, and
keeps the far tail.

## Options

Each was built from 4,000 windows, encoded, decoded, merged and compared with an exact sort, on five
seeds, on one core of an AMD EPYC VM. "Heavy" is lognormal around 4 ms with a Pareto tail on 3% of
requests; "bimodal" is 2 ms with 1.2% at 80 ms. Costs are for windows of 700 spans, and errors are
the worst of 15 runs. The exponential rows are a prototype that kept bucket counts only.

| Sketch | Insert, ns | Decode and merge, µs | Bytes | Heavy p99 / p99.9 error | Bimodal p99 / p99.9 error |
|---|--:|--:|--:|--:|--:|
| **Base-2 exponential, scale 5** | 4.0 | 0.19 | 164 | 0.9% / 0.9% | 1.0% / 1.0% |
| The same, scale 6 | 4.0 | 0.35 | 289 | 0.4% / 0.5% | 0.4% / 0.5% |
| The same, scale 3 | 3.9 | 0.13 | 53 | 2.8% / 4.0% | 3.6% / 3.0% |
| h2 (`histogram` 1.6.5) | 1.1 | 0.19 | 164 | 1.0% / 0.9% | 0.8% / 0.8% |
| `hdrhistogram` 7.6.0, 2 digits | 4.0 | 4.3 | 456 | 0.5% / 0.5% | 0.4% / 0.4% |
| DDSketch (`datasketches` 0.8.0), 1% | 15.9 | 1.4 | 293 | 1.0% / 0.9% | 1.0% / 0.9% |
| Circllhist (`openhistogram` 0.1.1) | 59 | 4.1, without decoding | 412 | 0.2% / 0.4% | 0.1% / 0.6% |
| t-digest, k = 200 | 37 | 7.4 | 2,720 | 0.3% / 0.6% | 2.4% / 0.2% |
| REQ, k = 12 | 17 | 4.9 | 1,404 | 3.1% / 4.8% | 6.9% / 1.2% |
| KLL, k = 200 | 11 | 10.3 | 1,544 | 58% / 72% | 89% / 32% |

KLL and REQ bound the error in rank, which says little about milliseconds where a tail is steep.
`openhistogram` could not decode its own output once a bin reached 256, and `exponential-histogram`
0.2.1 has no merge.

## The choice

Fixed buckets, because their merge is integer addition: any order and any grouping of relays gives
the same bytes, so tests can demand equality. h2 inserts faster, but the exponential buckets are the
ones that OpenTelemetry and Prometheus use, so `/metrics` exports them without a second rounding. A
finer scale would buy nothing. The exact p99 of a 700-span window from an unchanging host wanders
between 0.72 and 1.43 times the true one (5th to 95th percentile), which is 30 times the sketch's
error.

**Verdicts do not use the histogram.** A service at 24.9 ms against a 25 ms target shares a bucket
with one at 25.1 ms. So a summary also counts, for each target, the requests over it and the
requests over it or failed. p99 is over target exactly when more than 1% of requests are.

**A tally remembers how many requests it judged.** A deploy can change the promise, and then one
window holds requests that ran under different targets. Adding their counts would judge old requests
by the new target, and estimating from buckets would lose exactness without saying so. Each target
keeps its own tally, and one that covers only part of the summary shows it.

**One packed form, in memory and on the wire.** A histogram is a list of varint counts with runs of
empty buckets skipped. Each histogram has one valid packing, and decoding checks that, and that the
counts, sum and maximum agree with each other. A dense `Recorder` exists only while spans or many
summaries are being added.

**The range is wide.** Only a zero duration underflows, and overflow starts at 36 hours. Empty
buckets cost nothing when packed, so a narrower range would save only a recorder's worst case, 12 kB.

## What it costs as built

`cargo bench -p tailbound-sketch`, median of three runs on one core of a 4-core AMD EPYC VM, with
one target. Memory leaves out the allocator's overhead.

| Spans in a window | Record, ns | Wire, bytes | Memory, bytes | Decode and check, ns | Merge in place, ns | Merge into a recorder, ns |
|--:|--:|--:|--:|--:|--:|--:|
| 100 | 24 | 132 | 221 | 960 | 1,660 | 440 |
| 700 | 16 | 173 | 260 | 960 | 1,910 | 470 |
| 10,000 | 15 | 284 | 370 | 1,450 | 2,680 | 700 |

On that data the merged p99 was within 0.13% of an exact sort, and p99.9 within 0.66%.

The prototype's figures were too good to keep: the real summary records four times slower and
decodes and merges seven times slower. It also keeps the sum, the maximum and the tallies, finds a
bucket by binary search in place of a table, and validates what it decodes. None of that was worth
undoing: 60,000 windows a second take 9% of a core to decode and merge, and a host's 10,000 spans a
second take 0.02% to record. Merging in place repacks the whole histogram, so loops use a recorder.
