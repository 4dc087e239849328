//! The replicated state machine: jobs, hosts, tasks and what each host has committed.
//!
//! The planner proposes and the ledger decides. [`Ledger::apply`] checks every grant against its
//! host's budget and measurement age when the entry is applied, in log order, on every replica, so
//! no failover can hand out the same room twice.
//!
//! A [`Ledger`] is built on persistent collections. A clone costs a few reference counts, which is
//! how readers, snapshots, a [`Draft`] and all-or-none commands each get a view of their own.

mod access;
mod apply;
mod assignment;
mod audit;
mod bouts;
mod canary;
mod cell_use;
mod change;
mod copy;
mod credentials;
mod deferred;
mod draft;
#[cfg(test)]
mod encoded;
mod events;
mod every_host;
mod exec;
mod failed_applies;
mod health;
mod hearing;
mod history;
mod host;
mod import;
mod job;
mod keys;
mod labels;
mod latency;
mod lessons;
mod mentions;
mod outcome;
mod packed;
mod pipeline;
mod programs;
mod progress;
mod proxies;
mod queue;
mod quota;
mod records;
mod recovery;
mod replacement;
mod routes;
mod runs;
mod scaling;
mod specs;
mod state;
mod supposed;
mod task;
mod teams;
mod ties;
mod time;
mod touched;
mod trial;
mod upgrade;
mod usage;
mod users;
mod versions;
mod volumes;
mod waiting;
mod way_back;
mod words;

pub use access::{Access, AccessChange, Revocation, Role, Token};
pub use bouts::Bouts;
pub use canary::{CanaryEvidence, CanaryStage, Comparison, Served};
pub use cell_use::CellUse;
pub use change::{
    BatchChange, Cause, Change, ClusterChange, Command, Declaration, Entry, Foreseen, Grant,
    HostChange, JobChange, RolloutChange, TaskRef, VolumeChange,
};
pub use copy::{Volume, VolumeRole};
pub(crate) use deferred::Deferred;
pub use draft::{Draft, Transaction};
pub use events::{Event, EventKind, EventRef, KEPT_EVENTS, Topic};
pub use failed_applies::Attempt;
pub use health::{Freeze, Health, Sickness, Symptom};
pub use hearing::{Hearing, Inquiry, Spell, Witness};
pub use history::{FINISHED_RETENTION, Finished, Listed};
pub use host::{Host, HostId, Missed, StandIns, Standing};
pub use job::{FailedVersion, Job, JobState, KnownHarm, Release, Rollout};
pub use keys::RequestKey;
pub use labels::NEWER_AGENT;
pub use lessons::{Exposure, Footprint, Forecast, Lengths, Lesson, PerResource, RESOURCES, Tally};
pub use mentions::ANOTHER_TEAMS_JOB;
pub use outcome::{
    Conflict, Displaced, Exclusion, NoRoom, Obstacle, Outcome, Placement, Receipt, Refusal,
};
pub use pipeline::{BatchRun, LastRuns, RunTerms, Tie};
pub use programs::{Programs, Relative};
pub use progress::{Bar, Course, Habits, Track};
pub use queue::Queued;
pub use records::{MAX_RECORDS, RECORD_RETENTION, Record, Run};
pub use recovery::RecoveryStep;
pub use replacement::{Outgoing, Reason, Replacement, Stage, Step};
pub use runs::PastRun;
pub use scaling::Scaling;
pub use state::{Ledger, TaskCounts};
pub use supposed::Supposed;
pub use task::{Afterwards, Intent, Task, Trial};
pub use teams::{Limits, Origin, Setting, Team, TeamChange, Teams};
pub use ties::{Fanout, Ties};
pub use time::{Stamp, Steady};
pub use trial::{Lives, Proof, Score, Scores, Watch};
pub use usage::{Meter, Usage};
pub use versions::VersionNote;
pub use volumes::VolumeOrder;
pub use waiting::{DeferralChange, Pending, Turn, WaitState, Waited, Waiting};
pub use words::Words;
