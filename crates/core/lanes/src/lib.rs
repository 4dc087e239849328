//! What goes into each of the leader's log entries, and who is told what once it has committed.
//!
//! The leader plans in two lanes: [`AdmissionLane`] for whatever grants committed room, and
//! [`BatchLane`] for churn. The server and the simulator drive them in the same way:
//!
//! 1. `begin` a lane for each term, once everything from earlier terms has been applied.
//! 2. `prepare` each client's [`Write`] as it arrives, beside the lanes.
//! 3. `plan` a [`Turn`] from what has arrived, and send its `replies`.
//! 4. Propose its draft, if it has one. What arrives meanwhile shares the next turn.
//! 5. Once the entry has been applied, `settle` its outcomes and send those replies too.
//!
//! A lane never plans while its last entry may still commit, and proposes only in the term in which
//! it planned: the ledger does not check all that a plan rests on. The two lanes' entries may clash.
//! The ledger then answers with a conflict, and that command is planned again.
//! Hosts' reports rest on no plan, so under load they travel in further entries beside the batch lane's.

mod admission;
mod batch;
mod reconciler;

pub use admission::{AdmissionLane, Answer, Write};
pub use batch::{Asker, BatchLane, Reply};
pub use reconciler::Reconciler;
use tailbound_ledger::{Draft, Ledger};
use tailbound_model::{Mono, UnixMillis};
use tailbound_planner::{Fleet, Tenure};

/// What the leader knows. A turn can take long, so a lane asks again before each decision, and the
/// age that a grant records is that of its own moment.
pub trait Outlook {
    /// What this server has applied.
    fn ledger(&self) -> Ledger;
    /// The hosts' latest measurements.
    fn fleet(&self) -> Fleet;
    /// The time on the clock that dates those measurements.
    fn now(&self) -> Mono;
    /// The wall clock, which only labels events and starts schedules.
    fn wall(&self) -> UnixMillis;
}

/// What a lane made of the requests that it took.
#[must_use]
pub struct Turn<Waiter, Reply> {
    /// The entry to propose, if there is anything to commit.
    pub draft: Option<Draft>,
    /// Who waits for each of its first commands.
    pub waiting: Vec<Waiter>,
    /// For what needs no entry, such as repeats, which the ledger has answered already.
    pub replies: Vec<Reply>,
}

fn begin_draft(tenure: Tenure, outlook: &impl Outlook) -> Draft {
    tenure.draft(outlook.ledger(), outlook.now(), outlook.wall())
}
