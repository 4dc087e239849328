//! Decisions of the measurement hierarchy: ages, merging and exactly-once delivery.
//!
//! ```text
//! HostFeed --Up--> Router, Merger --> (more relays) --> Tracker, Breaches (in every replica)
//!          <-Down-                <--               <--
//! ```
//!
//! Any message may be lost, delayed or repeated. Relays hold nothing that matters: each end keeps
//! what it sent until the other end confirms it. `handle_*` methods take input, and `poll` methods
//! yield what is due; the caller owns the connections and the clocks.

mod attachment;
mod backoff;
mod bundle;
mod clock;
mod diff;
mod host;
mod hub;
mod load;
mod message;
mod question;
mod ranges;
mod relay;
mod relay_clocks;

pub use attachment::{Attachment, HOST_PATIENCE, Quality, RELAY_PATIENCE};
pub use backoff::Backoff;
pub use bundle::{
    ALL_BATCH, Attempts, Bundle, Cell, Contributor, JobWindow, Vouch, called, callee_of,
};
pub use clock::{FleetClock, FleetTime};
pub use diff::AssignmentDiff;
pub use host::{
    Allowance, HOST_RETENTION, HostEvent, HostFeed, Lease, MAX_STARTS, Outbox, Receipt, Spill,
    Unsent, Way,
};
pub use hub::{
    Account, Breaches, Excerpt, Hearsay, Measured, Named, Names, Peak, Recent, Request,
    SILENT_AFTER, Service, Spell, Stored, Sum, Tier, Tracker, TrackerEvent, Verdicts, Window,
    Worst,
};
pub use load::{Load, Probe};
pub use message::{
    AccountQuery, BEACON_INTERVAL, Beacon, Channel, Down, Echo, FloorOrder, FromHost, LinkId,
    LogChunk, LogQuery, Member, Opening, Piece, Position, Progress, TimeAnswer, Timing, ToHost, Up,
    WindowQuery,
};
pub use question::{Answer, Question, RouteReport, TaskUse};
pub use ranges::{Ranges, overlap};
pub use relay::{
    Backlog, Child, Envelope, LIMIT_INTERVAL, Lag, MERGE_INTERVAL, Merger, PROBE_INTERVAL, Pace,
    Router, Topic,
};
pub use relay_clocks::RelayClocks;
pub use tailbound_routing::RouterReport;
