//! What hosts and servers tell each other. The `feed` crate wraps these payloads for delivery.
//!
//! A host introduces itself with a [`Hello`], and is then told its whole desired state as an
//! [`Assignment`]. It answers with [`Report`]s, which are committed to the log, and with a
//! [`Digest`] every second, which is not.

mod absence;
mod assignment;
mod callee;
mod callers;
mod digest;
mod exec;
mod load_test;
mod protection;
mod report;
mod router_key;
mod routes;
mod seal;
pub mod shared_tasks;
mod timing;
mod totals;
mod user;
mod volume;

pub use absence::{Absence, Absences};
pub use assignment::{Amendment, Assignment, Desired, Prior, Reliance, TaskAssignment};
pub use callee::{Callee, Endpoint};
pub use callers::{CallCounts, CallReport, CallStats, Caller, CallerId, MAX_NAMED_CALLERS, Reach};
pub use digest::{
    BatchUse, Delivery, Digest, Resident, Supervised, Tail, Throttle, USEFUL_LIFE, Unwatched, Work,
};
pub use exec::{ExecInput, ExecProgress, ExecQuery, ExecStep, Terminal};
pub use load_test::{SharedLimit, TestEnd, TestOrder, TestResult};
pub use protection::{BudgetState, ErrorBudget, Ground, Restraint, Shield};
pub use report::{
    Alive, CpuTime, Ending, Harm, Hello, NO_USERS, Notice, NoticeKind, Phase, Report,
    SECRETS_WITHOUT_ROOT, Strays, TaskStatus,
};
pub use router_key::RouterKey;
pub use routes::RouteTable;
pub use seal::{Evidence, FolderId, Holds, Listing, Seal, Trace};
pub use timing::{Calls, Caveat, Doubt, Remark};
pub use totals::Totals;
pub use user::UserNumber;
pub use volume::{
    Checksum, Checksums, Holdings, ReadOrder, Removal, Source, VolumeDisk, VolumeId, VolumeUse,
};
