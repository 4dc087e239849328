//! A replica's end of the feed: the [`Desk`] serves the urgent lane, and [`History`] the bulk lane.

mod admission;
mod breach;
mod checkpoint;
mod debts;
mod desk;
mod expected;
mod hearing;
mod history;
mod names;
mod reading;
mod refill;
mod rosters;
mod slice;
mod store;
mod stored;

pub use checkpoint::{Checkpoint, Header};
pub use desk::{Desk, DeskEvent, Measured, Request};
pub use history::{History, HistoryCounts};
pub use names::{Named, Service};
pub use reading::{Account, Reading, Shelf, Window};
pub use refill::{HistoryPiece, Snapshot};
pub use slice::{Slice, Tier};
pub use store::{Excerpt, Recent};
pub use stored::{Spell, Stored, Verdicts, Worst};
