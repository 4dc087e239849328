//! A replica's end of the feed: the [`Tracker`] serves the urgent channel, and [`Breaches`] and [`History`] the bulk channel.

mod breach;
mod checkpoint;
mod corrections;
mod debts;
mod dedup;
mod expected;
mod hearing;
mod history;
mod names;
mod namesakes;
mod reading;
mod refill;
mod rosters;
mod slice;
mod store;
mod stored;
mod totals;
mod tracker;

pub use breach::Breaches;
pub use checkpoint::{Checkpoint, Header};
pub use dedup::Counted;
pub use hearing::{Hearsay, SILENT_AFTER};
pub use history::{History, HistoryCounts};
pub use names::{Named, Names, Service};
pub use reading::{Account, Exported, Reading, Shelf, Window};
pub use refill::{HistoryPiece, Joiner, Snapshot};
pub use slice::{Slice, Tier};
pub use store::{Excerpt, Recent};
pub use stored::{Spell, Stored, Sum, Verdicts, Worst};
pub use tracker::{Measured, Request, Tracker, TrackerEvent};
