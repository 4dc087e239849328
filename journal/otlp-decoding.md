# Decoding OTLP: a hand scan, kept for its memory more than its speed

**Problem.** A busy host takes 200,000 spans a second, and needs six fields of each. The aim was 2 million spans per
CPU-second through the real receiver. The senders are other people's programs, and one of them must not be able to
hurt the rest.

## Options

An earlier experiment, on decoders alone, gave 1.2 million spans a second for the full `opentelemetry-proto` types, 5.2
for prost types trimmed to the needed fields, and 16 for a hand scan. It recommended trimmed prost: fast enough, and no
parser to maintain. Both of the last two were then built into the receiver and run through
`cargo bench -p tailbound-ingest`, three times each on an idle machine. The two were run alternately.

| | Trimmed prost (`b167dee`) | Hand scan (`f46e91a`) |
|---|---|---|
| HTTP, million spans per CPU-second | 2.47-2.52 | 2.45-2.82 |
| gRPC | 2.24-2.36 | 2.37-2.60 |
| gzip | 1.52-1.56 | 1.55-1.66 |
| 200,000 spans a second over HTTP, share of a core | 12.2-12.8% | 11.4-12.7% |
| Peak memory beside a flood | **1,342-1,382 MiB** | 73-85 MiB |
| Another task's worst export beside that flood | 0.44-**3.7 s** | 0.17-0.23 s |

The flood is a legal export: 20 MiB of empty spans, two bytes each, gzipped. prost builds all ten million before the
first can be looked at. The scan hands them over one at a time.

**Chosen: the scan.** On speed alone prost would have stayed, since both meet the aim. But a size limit does not bound
a generated decoder's memory, and an agent that is killed for memory protects nobody. Cutting an export down to a share
of its traces needs a field walker anyway, to keep fields that we do not know. JSON is streamed through serde visitors
for the same reason.

## Wrong guesses

- *The scan would be three times as fast, as it was alone.* It was 8% faster. A profile put 44% of the receiver's time
  in two small functions that the compiler had not inlined despite `#[inline]`. Forcing it (`56d63e4`) gave the figures
  in [the measurements of 0.1.0](measurements-of-0.1.0.md#the-span-receiver): a third more over HTTP, and no gain beyond noise over gRPC. gRPC was
  not profiled.
- *Decoding is the cost.* For a quiet service it is not: with 8 spans a batch both decoders give 0.4 million a second
  over HTTP and 0.2 over gRPC.

## Trusting a hand-written parser

Property tests compare both decoders with the full ones on random exports, and on exports with up to three random
edits: whenever both accept, the spans must be equal, and nothing may panic. One run of 3 million cases for each of the
three properties found nothing. The scan knowingly differs in two ways: it refuses proto2's groups, and it does not look
inside fields that it skips.

## Decided on paper

| Question | Choice | Passed over |
|---|---|---|
| Recognising a retry | A 64-bit hash of the inflated body, 8% of the receiver's time in a profile | Remembering span IDs also catches regrouped batches, but costs a table entry per span, and SDKs resend a batch whole |
| Fairness | One export at a time per task, and a quarter of the thread's CPU time | A limit on spans a second misses gzip bombs and JSON padding. Wall time would charge a task for a pause of the agent |
| gRPC | The five-byte prefix and the trailers, written directly on hyper | tonic would inflate and decode before the task's turn. It is the client in the tests |
| An unknown token just after a start | 503 until the agent has adopted its tasks | 401 is never retried, so each restart would lose spans |
| An oversized HTTP/1 body | Answer 413, then read and discard the rest | Closing makes a client that is still sending see a reset, and retry |
