//! The part of a program's trial in which the promises of its callers are heard.
//!
//! The planner counts their requests and judges. The ledger keeps who is heard, and which replicas
//! routers may use meanwhile.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tailbound_model::{JobId, TaskId};
use tailbound_wire::Totals;

use crate::{Conflict, Event, EventKind, Job, Ledger, Rollout, Steady};

/// The callers that have yet to show that they work with a service's new program.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hearing {
    /// The version that brought the program.
    pub first: u32,
    /// Nearest first.
    pub witnesses: Vec<Witness>,
    /// Present while one of them is in trouble. The old replicas stay until it ends.
    pub inquiry: Option<Inquiry>,
}

/// A promised job that called the service, directly or through others, before its deploy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Witness {
    /// The caller.
    pub job: JobId,
    /// What it ran then. Another revision is no witness.
    pub revision: u32,
    /// Its requests until then.
    pub baseline: Totals,
    /// How often its trouble has been looked into.
    pub inquiries: u8,
    /// That is not done again before this.
    pub rests_until: Steady,
}

/// Finds out whether a witness's trouble comes and goes with the new program's traffic.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The caller in trouble.
    pub witness: JobId,
    /// When it was opened.
    pub opened: Steady,
    /// Absent while the traffic cannot be moved.
    pub spell: Option<Spell>,
}

/// A time in which routers use only some replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spell {
    /// Counts from 0. The even ones include replicas of the new program.
    pub number: u8,
    /// When it began.
    pub since: Steady,
    /// Those replicas, in rising order. If one of them is missing, routers use all that there are.
    pub serving: Vec<TaskId>,
}

impl Job {
    /// The hearing of its present program, if that goes on.
    pub fn hearing(&self) -> Option<&Hearing> {
        let is_open = !self.stopped && self.rollout != Rollout::Failed;
        self.hearing.as_deref().filter(|it| is_open && it.first == self.current.watch().first)
    }

    /// See [`Hearing::inquiry`].
    pub fn inquiry(&self) -> Option<&Inquiry> {
        self.hearing()?.inquiry.as_ref()
    }
}

impl Ledger {
    pub(crate) fn note_hearing(
        &mut self,
        (id, version): (JobId, u32),
        hearing: Option<&Arc<Hearing>>,
        acquittal: Option<&str>,
    ) -> Result<(), Conflict> {
        if self.active_job(id)?.current.version != version {
            return Err(Conflict::Job);
        }
        self.job_mut(id).hearing = hearing.cloned();
        if acquittal.is_some() {
            let event = Event::new(EventKind::Acquitted).job(self.jobs[&id].name());
            self.record(event.because(acquittal));
        }
        Ok(())
    }
}
