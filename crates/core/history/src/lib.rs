//! A latency history that is cheaper to recover than to keep. `journal/agreed-history.md` has the reasons.
//!
//! ```text
//! Outbox --> relays --> Inbox (every server) --> Sealer (the leader) --> Draft --> a majority's disks
//!    ^                                                                                    |
//!    +------------------ Receipt <-- Manifest (every server) <-- Raft <-- Change <--------+
//! ```
//!
//! The history is a set of immutable, checksummed files, and the [`Manifest`] in the replicated state names them.
//! Only the leader makes files. It proposes a [`Change`] once a majority has synced that change's files, and tells
//! hosts once the change is committed. Every other server does one thing, whether it is up to date, late or
//! empty: it copies the files that the manifest names, and deletes the rest.

mod block;
mod books;
mod calls;
mod debts;
mod doubts;
mod draft;
mod earlier;
mod file;
mod gaps;
mod ideal;
mod import;
mod inbox;
mod late;
mod manifest;
mod pages;

mod query;

mod rollup;
mod sealer;
mod start;
mod steps;
mod totals;
mod upkeep;
mod waiting;

pub use debts::Life;
pub use draft::Draft;
pub use earlier::Period;
pub use file::{File, Files, Lane, Unreadable};
pub use ideal::Ideal;
pub use import::{Counted, Exported, Import};
pub use inbox::Inbox;
pub use late::LateImport;
pub use manifest::{Change, Manifest, Stale};

pub use sealer::{Outcome, Sealer};
use tailbound_feed::{HOST_RETENTION, Ranges, Receipt, overlap};
pub use totals::Totals;
pub use upkeep::{Chore, Means, Shortage};

/// For how many seconds the leader remembers what a host may still send.
const MEMORY: u64 = HOST_RETENTION + 3600;
