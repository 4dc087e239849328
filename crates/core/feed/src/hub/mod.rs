//! A replica's end of the feed: the [`Tracker`] serves the urgent channel, and [`Breaches`] the bulk channel.
//! The rest is what the latency history holds, and what it answers with.

mod breach;
mod hearing;
mod names;
mod namesakes;
mod stored;
mod tier;
mod tracker;
mod window;

pub use breach::Breaches;
pub use hearing::{Hearsay, SILENT_AFTER};
pub use names::{Named, Names, Service};
pub use stored::{Peak, Spell, Stored, Sum, Verdicts, Worst};
pub use tier::Tier;
pub use tracker::{Measured, Request, Tracker, TrackerEvent};
pub use window::{Account, Excerpt, Recent, Window};
