//! Decisions of the measurement hierarchy: ages, merging and exactly-once delivery.
//!
//! ```text
//! HostFeed --Up--> Router, Merger --> (more relays) --> Tracker, History (in every replica)
//!          <-Down-                <--               <--
//! ```
//!
//! Any message may be lost, delayed or repeated. Relays hold nothing that matters: each end keeps
//! what it sent until the other end confirms it. `handle_*` methods take input, and `poll` methods
//! yield what is due; the caller owns the connections and the clocks.

mod attachment;
mod bundle;
mod clock;
mod diff;
mod host;
mod hub;
mod message;
mod relay;

pub use attachment::{Attachment, HOST_PATIENCE, Quality, RELAY_PATIENCE};
pub use bundle::{ALL_BATCH, Attempts, Bundle, Cell, Contributor, JobWindow, Vouch};
pub use clock::{FleetClock, FleetTime};
pub use diff::AssignmentDiff;
pub use host::{HostEvent, HostFeed, Lease, Spill, Unsent};
pub use hub::{
    Account, Checkpoint, Excerpt, Header, Hearsay, History, HistoryCounts, HistoryPiece, Measured,
    Named, Reading, Recent, Request, Service, Shelf, Slice, Snapshot, Spell, Stored, Tier, Tracker,
    TrackerEvent, Verdicts, Window, Worst,
};
pub use message::{
    BEACON_INTERVAL, Beacon, Channel, Down, Echo, FloorOrder, FromHost, LinkId, LogChunk, LogQuery,
    Member, Opening, Piece, Position, Progress, TimeAnswer, ToHost, Up, WindowQuery,
};
pub use relay::{Child, MERGE_INTERVAL, Merger, Pace, Router};
