//! A state machine replicated by Raft, behind a restart gate.
//!
//! [`Consensus`] is the whole interface; openraft and redb stay inside. A replica runs on threads
//! of its own, so that a busy server cannot delay its heartbeats:
//!
//! - `lifecycle` opens the data folder and runs a `session` on it, again after a storage failure.
//! - `rejoin` takes each session through the restart gate before Raft starts.
//! - `lineage` tells a forked or restored history from this server's own.
//! - `upkeep` and `membership` then schedule snapshots and seat or unseat servers.
//! - `reads` turns concurrent reads into one quorum check.
//! - `peers` carries all of it between servers, and `disk` stores it.

mod disk;
mod handle;
mod history;
mod lifecycle;
mod lineage;
mod machine;
mod member;
mod membership;
mod outcome;
mod peers;
mod raft_types;
mod reads;
mod rejoin;
mod removals;
mod replica;
mod session;
mod status;
mod upkeep;

pub use disk::forks_kept_in;
pub use handle::{Config, Consensus, Word};
pub use history::{OldServers, Restore, Source, inspect, read_backup, restore};
pub use machine::{Applied, StateMachine};
pub use member::{Leader, Member, Seat, Seeds};
pub use outcome::{BackupError, Committed, Hold, ProposeError, Refusal, StartError, StorageError};
pub use status::{Behind, Status};
