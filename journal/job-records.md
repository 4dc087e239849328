# Remembering ended jobs

## The problem

Ten minutes after a batch job ended, `status` said that there was no such job, and `apply` ran it again. A deploy loop repeated a
migration, and a night's failure could not be read in the morning. The dashboard took any job that only had events for a refused one.

## Options

| Option | Bytes a job | Verdict |
|---|--:|---|
| Keep the job for a week | About 1,700 in memory | 425 MB at the bound, and every walk over the jobs gets longer |
| A hash of the specification, and counts | Under 100, estimated | Cannot show the specification, and the hash changes with each new field |
| **The job itself, encoded, with a few tasks** | Under 600 in memory and 320 on disk, with its key and event | Chosen |

The figures are the limits that `crates/core/ledger/tests/kept.rs` holds, for jobs of five tasks.

A record needs no code of its own to be read or changed. Whoever names it first *revives* it into the table of jobs, readers in
their own copy of the ledger. `status`, `why`, `logs`, `plan`, `apply`, `run`, `stop` and `If-Match` then behave as they do a
minute after the job's end. Reviving starts the week again, so a file that keeps being applied never runs twice.

The record is written when the job ends, not when it expires: its tasks expire first. Failed indexes are a bitmap that is filled as
the job runs, since a long job's early failures are forgotten before its end. A million tasks take 125 kB at most.

Large specifications could take 16 GB at the bound, so records also have a limit in bytes.
