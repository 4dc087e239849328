//! Judges a promise for a service that another program runs, and protects it from batch work.
//!
//! ```text
//!   service --> Lone (the guard's tap, meter and controller) --> tally --> Report
//!   census ---> Lent (the processes and cgroups) <-- limits --+
//!                 +--> Undo (a record of each change) <-- warden, a process of its own
//! ```
//!
//! The control thread, and all that it starts, live in the service's network namespace. The caller's
//! thread stays where it is, and so does a command that it runs.

mod census;
mod control;
mod metrics;
mod namespace;
mod report;
mod service;
mod session;
mod tally;
mod warden;

pub use metrics::render_metrics;
pub use report::{Batch, Period, Report, Route, Subject, Tail, Verdict};
pub use service::Choice;
pub use session::{Config, Mistake, Watch, ignores_hangups};
pub use tailbound_isolation::Undo;
pub use warden::stand_guard;
