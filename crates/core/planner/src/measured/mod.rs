//! What the hosts' digests say, and what has been learned from them.

mod breach;
mod calls;
mod fleet;
mod survey;
mod usage;

pub(crate) use breach::{Breach, Outcomes};
pub use fleet::Fleet;
pub(crate) use fleet::HostView;
pub(crate) use survey::Replica;
pub use survey::Survey;
pub(crate) use usage::Usage;
