//! A replica's end of the feed: the [`Desk`] serves the urgent lane, and [`History`] the bulk lane.

mod admission;
mod breach;
mod desk;
mod history;
mod refill;
mod rosters;
mod slice;
mod store;

pub use desk::{Desk, DeskEvent, Measured, Request};
pub use history::{History, HistoryCounts};
pub use refill::{HistoryPiece, Snapshot};
pub use slice::Worst;
pub use store::{Excerpt, Window};
