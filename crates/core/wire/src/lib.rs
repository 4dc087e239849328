//! What hosts and servers tell each other. The `feed` crate wraps these payloads for delivery.
//!
//! A host introduces itself with a [`Hello`], and is then told its whole desired state as an
//! [`Assignment`]. It answers with [`Report`]s, which are committed to the log, and with a
//! [`Digest`] every second, which is not.

mod absence;
mod assignment;
mod digest;
mod load_test;
mod protection;
mod report;
pub mod shared_tasks;
mod timing;
mod user;
mod volume;

pub use absence::{Absence, Absences};
pub use assignment::{Assignment, Desired, Prior, Reliance, TaskAssignment};
pub use digest::{BatchUse, Digest, Resident, Tail, Throttle, Unwatched, Work};
pub use load_test::{TestEnd, TestOrder, TestResult};
pub use protection::{BudgetState, ErrorBudget, Ground, Restraint};
pub use report::{Ending, Harm, Hello, Notice, NoticeKind, Phase, Report, TaskStatus};
pub use timing::{Calls, Caveat, Doubt, Remark};
pub use user::UserNumber;
pub use volume::{Contents, Count, Holdings, Inventory, Source, VolumeId, VolumeUse};
