# Numbered fields and rolling upgrades

Everything was encoded by position with postcard. One new job field broke the disk and wire formats, and both upgrades so far stopped every
server. The ledger had 16 branches for old rules, and ten side tables for state that its types could not gain.

## The encoding

| Option | Result |
|---|---|
| `prost`, `bilrost` or minicbor's derive | Not tried. About 250 types would need an attribute on each field, and `imbl`'s and openraft's types have only serde |
| CBOR with names (`ciborium`) | Not measured. Names would be most of a digest. It carries old values over to today's types, once |
| Packed CBOR (`serde_cbor_2`), with `serde_ignored` to find unknown fields | Built first, and failed the ledger's tests twice: `Duration` does not accept numbered fields, and `serde_ignored` refuses maps with compound keys. It also lacks `u128`, and confuses `Some(None)` with `None` |
| A serde format of our own, on minicbor's encoder and decoder | Chosen. It leaves zeros out, as Protocol Buffers do, so a new field changes no byte until it is set |

A field's number is its place. That is easy to break, so `codec/tests/released.rs` compares the sources with a list of the last release's types.

An ended task's record grew from under 48 bytes to 52, and a job's share of the snapshot from under 320 to 327. Both tests' limits were raised.

## Old data

The migration crate holds frozen ledgers of formats 1 and 3, without their queries. The planner tests of 273a428 were run with a recorder: 430 logs
with 70,176 entries, and a hash of the released state after each. The frozen copy reproduces every hash.

Values are handed over by field name, so types can be reordered freely. A debug build fails if a field is dropped without a conversion.
History pages are converted when they are read, since rewriting them at the start needs time and room. The first try lost every slice in
memory: their checksums were compared after the conversion. The stored history's test caught it.

## A field that one server lacks

Skipping it would split the replicas, so log entries and snapshots are decoded strictly, and a server stops at what it does not know. To keep that from
happening, the leader looks through each command for the names in `cluster_version::ADDED`. A client's request is refused. A newer agent's hello or
report is trimmed, since a machine that runs a server and an agent upgrades both at once. A method on each command was rejected, as it would
miss a field that is nested in a job.

The version waits for the servers alone. If it waited for hosts too, one dead host would hold back every feature. An old agent is left out at placement instead.

Relays still decode digests. Forwarding them as bytes would change the feed's types, and upgrading relays before hosts gives the same result.

## Trials

The upgrade from 273a428 kept every task's process, counted 100 of 100 spans in each second, and answered 1,115 of 1,115 requests.

A cluster in which every second node ran the made-up next release went through 10 of the 53 faults (seed 2, three servers, four CPUs of a busy machine).
Eighteen of 19 checks passed. `reports` failed, and failed in the same way with one build: a report said `null` where the checker expects `true`.

The one-at-a-time upgrade has not run to its end. Its only run upgraded two servers, a relay and an agent, and then submitted a job before that agent had been measured. So no real cluster has raised its version yet. The test now waits for that.

## What it costs

On a quiet 32-CPU AMD EPYC VM, the middle of three runs of `cargo test --release -p tailbound-migration --lib -- --ignored --nocapture`:

| | Bytes, by position | By number | Encode, µs | | Decode, µs | |
|---|--:|--:|--:|--:|--:|--:|
| A log entry | 61 | 92 | 0.40 | 1.45 | 0.62 | 1.27 |
| A digest of 15 replicas | 777 | 961 | 1.7 | 11.0 | 1.5 | 4.5 |

`lab scale burst` on 4,000 simulated hosts placed 60,200 to 64,500 tasks a second, against 59,000 to 61,800 at 273a428 in a separate series. The leader used 2.4 to 2.6 cores, against 2.3 to 2.4.
Encoding is six times as slow, and every relay encodes each digest again, so that is the first thing to mend for a larger cell.
