# Opening the data of 0.1.0

## The problem

Snapshots, backups and log entries are encoded by position, so any new field makes them unreadable. And a data folder is
not a state: it is a snapshot and up to 40 MiB of entries, which mean whatever the state machine makes of them. Nearly
every rule of that machine was about to change.

## Options

| Option | Verdict |
|---|---|
| Translate each old entry, and apply it by today's rules | Rejected unbuilt. Each server's snapshot ends at another entry, so each would apply another stretch by the new rules. One changed rule, such as the order of a queue, gives servers different states and hosts tasks that the ledger numbers otherwise. Nothing would report it |
| Convert the folder once, when it is opened | Rejected unbuilt. A server does not know whether the end of its log is committed. Converting it loses a write or makes one up |
| Have operators back up and restore | Loses what comes after the backup, and is not "opens whole" |
| **Replay old entries with a frozen copy of the old machine, and convert at the first new entry** | Chosen. That entry has the same index on every server. It costs a crate of about 2,800 lines that nobody may edit |

New commands begin with the byte 2. Old ones began with a wall clock as a varint, whose first byte is at least 128, so the
two cannot be confused, and an old entry that a new leader replicates stays old.

The conversion goes through CBOR, by field name. A hand-written one would have been another 500 lines, to be edited with
every new field; now a field needs only a default. Events and idempotency keys are stored as bytes within bytes, so they are
unpacked and written again. A reader's view of the old state is converted on demand, since a replay publishes after every batch.

## What went wrong

The stored folder opened at once, and its test still failed. An idempotency key holds a hash of the job's JSON, which had gained
fields, so a retry across the upgrade was refused as "a different request". A job that format 1 could express is now hashed in that form.

## How it is checked

The first archive from 0.1.0 has a snapshot of the empty state and about 70 entries. A second has a full snapshot, from a recovery,
and more entries after it. Each is opened, recovered and restored. The planner of 0.1.0 was also
run on random requests and faults, and its 6,326 entries were kept with its final states (`crates/core/ledger/tests/format_1.rs`).
They hold all 20 kinds of change. The frozen machine reaches those states byte for byte, also with a snapshot every 100
entries, and every field that still exists is equal after the conversion.
