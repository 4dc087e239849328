//! What a host reports of each window, and when it may call one complete.
//!
//! Records go up as soon as their window closes, and coverage only once none can be missing. Where
//! they come from a port, that is known at once. Where they come from spans, `arrivals` and
//! `exporter` infer it from how the task's exports have gone.

mod arrivals;
mod breaches;
mod deltas;
mod exporter;
mod reporter;

pub use deltas::{Basis, Open, Sender, open_windows};
pub use exporter::Flow;
pub use reporter::Reporter;
