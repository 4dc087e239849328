//! Carries each called job's endpoints from the leader, through the relays, to the hosts that call it.
//!
//! Every node has a [`Directory`]. It tells its parent which jobs it [`Wants`] and what it holds of
//! each, and the parent sends an [`Update`] whenever it has something newer. A relay wants what any
//! node below it does, so the leader sends each change once for each top relay. A node that cannot
//! apply a change says again what it holds, and gets the whole listing.

mod directory;
mod listing;

pub use directory::{Directory, Wants};
pub use listing::{Contents, Edition, Stamp, Update};
