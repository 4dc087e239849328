//! What the hosts' digests say, and what has been learned from them.

mod breach;
mod by_host;
mod calls;
mod fleet;
mod survey;
mod usage;
mod witnesses;

pub(crate) use breach::{Breach, KEPT_WINDOWS, Outcomes};
pub use fleet::Fleet;
pub(crate) use fleet::HostView;
pub use survey::Survey;
pub(crate) use survey::{CROWDED, Replica};
pub(crate) use usage::Usage;
