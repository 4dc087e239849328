//! Plans a request ahead of its turn, and checks in its turn that the plan still holds.
//!
//! Choosing hosts is most of an admission's cost, and can be done on any copy of the ledger. Only
//! the check must be in order with everything else that grants room.

use std::collections::BTreeMap;

use tailbound_ledger::{
    Cause, Change, Command, Host, HostId, Job, JobChange, Ledger, RequestKey, Steady, Transaction,
};
use tailbound_model::{JobKey, MAX_MEASUREMENT_AGE, Mono, Resources, TaskId};

use crate::{Planner, Request, Survey, placement::Urgency};

/// A job with more replicas than this takes over 10 ms to plan.
const MANY_REPLICAS: u32 = 256;

/// A plan with no more changes than this is made again in about a millisecond.
const FEW_CHANGES: usize = 32;

/// How much work it is to plan a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// It chooses no hosts.
    Trivial,
    /// It chooses a few.
    Small,
    /// It changes a large service.
    Large,
}

impl Request {
    /// What planning it would take.
    pub fn effort(&self, ledger: &Ledger) -> Effort {
        let present = self.job().and_then(|name| ledger.job_named(name.as_str()));
        let (spec, asked) = match (self, present) {
            (Self::Submit { spec }, Some(job)) if !job.stopped && job.file().spec == *spec => {
                return Effort::Trivial;
            }
            // What is prepared is checked against the job as it was, which has yet to be revived.
            (Self::Submit { spec }, None) if ledger.has_only_record(spec.name.as_str()) => {
                return Effort::Trivial;
            }
            // Its plan rests on other jobs, which are not checked again.
            (Self::Submit { spec }, _) if !spec.after.is_empty() => return Effort::Trivial,
            _ if self.job().is_some_and(|name| ledger.waiting_version(name).is_some()) => {
                return Effort::Trivial;
            }
            (Self::Submit { spec }, _) => (&**spec, spec.shape.count()),
            (Self::Scale { replicas, .. }, Some(job)) => (job.spec(), *replicas),
            (Self::Restart { .. } | Self::Rollback { .. }, Some(job)) => (job.spec(), 0),
            _ => return Effort::Trivial,
        };
        match asked.max(present.map_or(0, |job| job.current.replicas)) {
            _ if !spec.template.class.is_committed() => Effort::Trivial,
            ..=MANY_REPLICAS => Effort::Small,
            _ => Effort::Large,
        }
    }
}

/// A request's command, with what it rests on.
#[derive(Debug)]
pub struct Prepared {
    command: Command,
    measured: Mono,
    name: JobKey,
    before: Option<Job>,
    /// Absent if the command declares no version.
    version: Option<NewVersion>,
}

#[derive(Debug)]
struct NewVersion {
    /// As declared, before any of its grants.
    job: Job,
    urgency: Urgency,
    claims: BTreeMap<HostId, Claim>,
}

/// What a plan needs of one host.
#[derive(Debug)]
struct Claim {
    books: Books,
    /// The replicas that take more room than they or their predecessors hold.
    growing: u32,
}

/// Changes whenever a host's committed tasks, its agent or its standing do.
#[derive(Debug, PartialEq)]
struct Books {
    free: Resources,
    rearranged: Steady,
    registered_index: u64,
    open: bool,
}

impl Books {
    fn of(host: &Host) -> Self {
        let Host { rearranged, registered_index, .. } = *host;
        Self { free: host.free(), rearranged, registered_index, open: host.is_open() }
    }
}

impl Planner {
    /// As [`Planner::admit`], for [`Prepared::adopt`] to finish. `None` if that would save nothing.
    pub fn prepare(
        &mut self,
        survey: Survey,
        request: &Request,
        if_version: Option<u32>,
        key: Option<RequestKey>,
    ) -> Option<Prepared> {
        let name =
            request.job().filter(|_| request.effort(survey.ledger) != Effort::Trivial)?.clone();
        let command = self.admit(survey, request, if_version, key);
        let before = survey.ledger.job_named(name.as_str()).cloned();
        let version = NewVersion::of(survey.ledger, &command.changes);
        Some(Prepared { command, measured: survey.now, name, before, version })
    }
}

impl NewVersion {
    fn of(ledger: &Ledger, changes: &[Change]) -> Option<Self> {
        let Change::Job(JobChange::Declare(declaration)) = changes.first()? else { return None };
        let mut transaction = Transaction::new(ledger);
        for change in changes {
            let (Change::Job(JobChange::Declare(_)) | Change::Job(JobChange::Size { .. })) = change
            else {
                break;
            };
            transaction.push(change.clone()).ok()?;
        }
        let declared = transaction.ledger();
        let job = declared.job_named(declaration.spec.name.as_str())?.clone();
        let outgoing = declared
            .tasks_of(&job)
            .filter(|(task, host)| task.is_ready(host) && !job.is_current(task));
        let asked = if matches!(declaration.cause, Cause::Submit | Cause::Scale) {
            Urgency::New
        } else {
            Urgency::Owed
        };
        let urgency = asked.taking_over(&job, outgoing.map(|(task, _)| task));

        let mut claims = BTreeMap::new();
        for change in changes {
            let (host, holder) = match change {
                Change::Job(JobChange::Grant(grant)) => (ledger.host(grant.host), grant.inherits),
                Change::Job(JobChange::Resize { task, .. }) => {
                    (ledger.host(task.host), Some(task.task))
                }
                _ => continue,
            };
            let held = holder.and_then(|task| host.tasks.get(&task));
            let claim =
                claims.entry(host.id).or_insert(Claim { books: Books::of(host), growing: 0 });
            claim.growing += u32::from(held.is_none_or(|task| !job.size().fits(task.charge)));
        }
        Some(Self { job, urgency, claims })
    }

    /// The age of the measurements on which the host, as it is now, can meet its claim.
    fn check_again(&self, survey: &Survey, host: &Host) -> Option<u32> {
        let (job, growing) = (&self.job, self.claims[&host.id].growing);
        if growing == 0 {
            survey.suits(host, job).ok()?;
            return survey.fresh(host).map(|(_, age)| age);
        }
        let fit = survey.fit(host, job, job.size(), self.urgency).ok()?;
        (fit.replicas >= growing).then_some(fit.measurement_age_ms)
    }
}

impl Prepared {
    /// The command as of `survey`, or `None` if the request must be planned again.
    ///
    /// The job must be as it was. Ages grow by the time that has passed. A host that has changed, or
    /// whose age is now over the limit, is checked again for a large plan. A small one is given up,
    /// since planning it again is cheap and may find a better host.
    pub fn adopt(self, survey: Survey) -> Option<Command> {
        let Self { mut command, measured, name, before, version } = self;
        if survey.ledger.job_named(name.as_str()) != before.as_ref() {
            return None;
        }
        let Some(mut version) = version else { return Some(command) };
        let id = before.map_or(survey.ledger.next_job_id(), |job| job.id);
        version.job.id = id;
        let waited = survey.now.since(measured).as_nanos().div_ceil(1_000_000);
        let is_large = command.changes.len() > FEW_CHANGES;
        let age_now = |host: HostId, age: u32, holder: Option<TaskId>| {
            let (host, age) = (survey.ledger.host(host), u128::from(age) + waited);
            survey.port_room(host, &version.job, holder).ok()?;
            let unchanged = Books::of(host) == version.claims[&host.id].books;
            if unchanged && age <= MAX_MEASUREMENT_AGE.as_millis() {
                return Some(age as u32);
            }
            is_large.then(|| version.check_again(&survey, host)).flatten()
        };
        for change in &mut command.changes {
            match change {
                Change::Job(JobChange::Size { job, .. }) => *job = id,
                Change::Job(JobChange::Grant(grant)) => {
                    let age = age_now(grant.host, grant.measurement_age_ms, grant.inherits)?;
                    (grant.job, grant.measurement_age_ms) = (id, age);
                }
                Change::Job(JobChange::Resize { task, measurement_age_ms: age, .. }) => {
                    *age = age_now(task.host, *age, Some(task.task))?;
                }
                _ => {}
            }
        }
        Some(command)
    }
}
