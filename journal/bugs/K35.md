# K35: stored events or keys that did not decode made a server panic

**Found by** a model that read the code. [CORE-11](CORE-11.md) has its other parts.

**How it showed.** It has not been seen in use. It takes a snapshot with a right checksum and wrong contents.

**Cause.** Blocks of events and shards of idempotency keys are decoded only when they are needed, and a failure was taken to be impossible. Expiry reads keys on every server, so all would have stopped.

**Fix.** Such events are skipped, and a search of `/v1/events` that reaches them gets a 500 with their numbers. A key whose record cannot be read is refused, so that its write is not applied twice. Refusing the whole snapshot would have cost the cluster for the sake of some old events.

**Test.** `a_block_that_does_not_decode_is_named_and_the_others_are_read` in the ledger's `events/log.rs`, and `a_key_whose_record_does_not_decode_is_refused_until_that_has_expired` in `keys.rs`.

**Cost.** None.

**`why` and `/v1/fleet`** skipped such events with no note. `why` now names them in a finding, and the fleet in `skipped_events`, which `top` and the dashboard show. The test is `events_that_cannot_be_read_are_named` in the server's `routes/why/mod.rs`.

**Left.** Ended jobs' records and blocks of finished tasks are still trusted.

**Later.** A record that does not decode is as if it had expired, and a damaged block gives lost tasks.
