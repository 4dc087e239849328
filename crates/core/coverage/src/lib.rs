//! What a host reports of each window, and when it may call one complete.

mod deltas;
mod exporter;

pub use deltas::Deltas;
pub use exporter::{Flow, Sender};
