//! Turns a client's request into a command, or into a refusal with numbers.

use std::sync::Arc;

use tailbound_ledger::{
    AccessChange, Cause, Change, Command, Declaration, HostId, Job, NoRoom, Refusal, RequestKey,
    Standing, Transaction, VolumeOrder,
};
use tailbound_model::{HostName, JobName, JobSpec, Millicores, Resources, Shape};

use crate::{
    Planner, Survey,
    capacity::{Start, is_same_program},
    placement::{Opening, Urgency, grant_openings, staff_version},
};

/// A client's write.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum Request {
    /// Makes the job be as `spec` says.
    Submit { spec: Arc<JobSpec> },
    /// As `Submit` for a batch job, and always starts a run.
    Run { spec: Arc<JobSpec> },
    /// Changes the number of replicas.
    Scale { job: JobName, replicas: u32 },
    /// Replaces every task, in a rolling deploy.
    Restart { job: JobName },
    /// Returns to the last version whose rollout completed.
    Rollback { job: JobName },
    /// Stops the job.
    Stop { job: JobName },
    /// Empties a host, starting replacements first.
    Drain { host: HostName },
    /// Opens a drained host again.
    Undrain { host: HostName },
    /// Writes off a host and everything on it.
    Forget { host: HostName },
    /// Removes, abandons or moves a job's volumes.
    Volumes { job: JobName, order: VolumeOrder },
    /// Lets volumes be used and made again after a restore.
    ResumeVolumes { force: bool },
    /// Changes tokens or secrets.
    Access(AccessChange),
    /// Records a refusal that rests on something outside the ledger, so that a repeat gets it too.
    Refused(Refusal),
}

impl Request {
    pub(crate) fn job(&self) -> Option<&JobName> {
        match self {
            Self::Submit { spec } | Self::Run { spec } => Some(&spec.name),
            Self::Scale { job, .. } | Self::Restart { job } => Some(job),
            Self::Rollback { job } | Self::Stop { job } => Some(job),
            Self::Drain { .. }
            | Self::Undrain { .. }
            | Self::Forget { .. }
            | Self::Volumes { .. }
            | Self::ResumeVolumes { .. }
            | Self::Access(_)
            | Self::Refused(_) => None,
        }
    }
}

impl Planner {
    /// The command that carries out `request`, or records its refusal. With `if_version`, the job
    /// must be at that version; 0 stands for a job that is absent or stopped.
    pub fn admit(
        &mut self,
        survey: Survey,
        request: &Request,
        if_version: Option<u32>,
        key: Option<RequestKey>,
    ) -> Command {
        let revived =
            request.job().and_then(|name| Some((name, survey.ledger.revived(name.as_str())?)));
        if let Some((name, ledger)) = revived {
            let mut command = self.admit(survey.of(&ledger), request, if_version, key);
            if !matches!(command.changes[..], [Change::Refuse { .. } | Change::RefuseRoom { .. }]) {
                command.changes.insert(0, Change::Revive(name.clone()));
            }
            return command;
        }
        let job = request.job().and_then(|name| survey.ledger.job_named(name.as_str()));
        let actual = job.filter(|job| !job.stopped).map_or(0, |job| job.current.version);
        let planned = match if_version {
            Some(expected) if expected != actual => {
                Err(Refusal::VersionMismatch { expected, actual })
            }
            _ => self.plan(&survey, request, job),
        };
        let refuse = |refusal| match (request.job().cloned(), refusal) {
            (Some(job), Refusal::NoRoom(no_room)) => {
                vec![Change::RefuseRoom { job, no_room, unseen: survey.ledger.version().index }]
            }
            (job, refusal) => vec![Change::Refuse { job, refusal }],
        };
        Command { key, by: None, changes: planned.unwrap_or_else(refuse) }
    }

    fn plan(
        &mut self,
        survey: &Survey,
        request: &Request,
        job: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        let active = job.filter(|job| !job.stopped);
        let named = |name: &JobName| {
            job.ok_or_else(|| Refusal::UnknownJob(name.clone()))?;
            active.ok_or_else(|| {
                Refusal::Invalid(format!("{name} is stopped; apply its file to start it again"))
            })
        };
        let host = |name: &HostName| -> Result<HostId, Refusal> {
            let host = survey.ledger.host_named(name.as_str());
            Ok(host.ok_or_else(|| Refusal::UnknownHost(name.clone()))?.id)
        };
        let change = match request {
            Request::Submit { spec } => {
                return self.submit(survey, spec.clone(), job.filter(|job| job.is_kept_by(spec)));
            }
            Request::Run { spec }
                if !spec.shape.is_batch() || has_schedule(spec) && active.is_none() =>
            {
                return Err(Refusal::Invalid(
                    "tasks: only a batch job can be run, and one with a schedule must be applied first"
                        .into(),
                ));
            }
            Request::Run { spec } => {
                let mut changes = self.submit(survey, spec.clone(), active)?;
                let again = active.filter(|job| job.spec() == &**spec || has_schedule(spec));
                changes.retain(|change| !matches!(change, Change::Confirm(_)));
                changes.extend(again.map(|job| Change::Run { job: job.id, scheduled: false }));
                return Ok(changes);
            }
            Request::Scale { job, replicas } => {
                return self.scale(survey, named(job)?, *replicas);
            }
            Request::Restart { job } => {
                return self.new_version(survey, named(job)?.current.spec.clone(), Cause::Restart);
            }
            Request::Rollback { job } => return self.roll_back(survey, named(job)?),
            Request::Stop { job: name } => {
                Change::StopJob(job.ok_or_else(|| Refusal::UnknownJob(name.clone()))?.id)
            }
            Request::Drain { host: name } => {
                Change::SetDraining { host: host(name)?, draining: true }
            }
            Request::Undrain { host: name } => {
                Change::SetDraining { host: host(name)?, draining: false }
            }
            Request::Forget { host: name } => Change::Forget(host(name)?),
            Request::Volumes { job, order } => Change::Volumes(job.clone(), order.clone()),
            Request::ResumeVolumes { force } => Change::ResumeVolumes { force: *force },
            Request::Access(change) => Change::Access(change.clone()),
            Request::Refused(refusal) => return Err(refusal.clone()),
        };
        Ok(vec![change])
    }

    fn submit(
        &mut self,
        survey: &Survey,
        spec: Arc<JobSpec>,
        active: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        if let Some(job) = active.filter(|job| job.current.spec == spec) {
            return Ok(vec![Change::Confirm(job.id)]);
        }
        self.new_version(survey, spec, Cause::Submit)
    }

    fn scale(&mut self, survey: &Survey, job: &Job, count: u32) -> Result<Vec<Change>, Refusal> {
        let Shape::Service { replicas, max_replicas } = job.spec().shape else {
            let name = job.name();
            let text = format!("{name} is a batch job; change `tasks` in its file and apply that");
            return Err(Refusal::Invalid(text));
        };
        let given = (max_replicas > replicas).then_some(max_replicas);
        let given = given.or(survey.ledger.course(job).ceiling);
        let shape = Shape::Service { replicas: count, max_replicas: given.unwrap_or(0).max(count) };
        let spec = Arc::new(JobSpec { shape, ..job.spec().clone() });
        let mut changes = self.submit(survey, spec, Some(job))?;
        let hidden = given.filter(|most| *most <= count);
        changes
            .extend(hidden.map(|max_replicas| Change::KeepCeiling { job: job.id, max_replicas }));
        Ok(changes)
    }

    pub(crate) fn roll_back(&mut self, survey: &Survey, job: &Job) -> Result<Vec<Change>, Refusal> {
        let stable = job.stable.as_ref().filter(|stable| {
            stable.spec != job.current.spec || stable.revision != job.current.revision
        });
        let stable = stable.ok_or_else(|| {
            Refusal::Invalid(format!("{} has no earlier good version to return to", job.name()))
        })?;
        self.new_version(survey, stable.spec.clone(), Cause::Rollback)
    }

    fn new_version(
        &mut self,
        survey: &Survey,
        spec: Arc<JobSpec>,
        cause: Cause,
    ) -> Result<Vec<Change>, Refusal> {
        let before = survey.ledger.job_named(spec.name.as_str());
        let start = survey.start(before, &spec, cause, true)?;
        let replicas = start.replicas;
        self.begin(survey, (&spec, cause), start).or_else(|no_room| {
            let fewer = survey.start(before, &spec, cause, false).ok();
            let Some(fewer) = fewer.filter(|fewer| fewer.replicas < replicas) else {
                return Err(Refusal::NoRoom(Box::new(no_room)));
            };
            // Another program of another size may not need the replicas that were added to this one.
            let is_unlike = |job: &Job| {
                job.spec().cpu != spec.cpu && !is_same_program(&job.spec().template, &spec.template)
            };
            let no_room = match cause == Cause::Rollback || before.is_some_and(is_unlike) {
                true => match self.begin(survey, (&spec, cause), fewer) {
                    Ok(changes) => return Ok(changes),
                    Err(no_room) => no_room,
                },
                false => {
                    let kept = format!("It keeps the {replicas} replicas that it has grown to, unless you lower `max_replicas`.");
                    NoRoom { advice: format!("{} {kept}", no_room.advice), ..no_room }
                }
            };
            Err(Refusal::NoRoom(Box::new(no_room)))
        })
    }

    /// Staffs a version at the first of its sizes that fits.
    fn begin(
        &mut self,
        survey: &Survey,
        (spec, cause): (&Arc<JobSpec>, Cause),
        Start { profile, replicas, sizes, evidence, advice }: Start,
    ) -> Result<Vec<Change>, NoRoom> {
        let before = survey.ledger.job_named(spec.name.as_str());
        let parent = before.map_or(0, |job| job.current.version);
        let mut planned = sizes.into_iter().map(|cpu| {
            let (spec, profile) = (spec.clone(), profile.clone());
            self.staff(survey, before, Declaration { spec, parent, cpu, replicas, profile, cause })
        });
        let first = planned.next().expect("a version has a size");
        first.or_else(|no_room| planned.find_map(Result::ok).ok_or(no_room)).map_err(|no_room| {
            // A smaller `cpu` would be overruled in the same way, so that advice is left out.
            let advice = match evidence {
                Some(evidence) => format!("{evidence} {}", advice.unwrap_or(no_room.advice)),
                None => no_room.advice,
            };
            NoRoom { advice, ..no_room }
        })
    }

    /// Declares a version, and grants its replicas their room.
    fn staff(
        &mut self,
        survey: &Survey,
        before: Option<&Job>,
        declaration: Declaration,
    ) -> Result<Vec<Change>, NoRoom> {
        let Declaration { spec, parent, cause, .. } = declaration.clone();
        let declare = Change::Declare(declaration);
        if !spec.template.class.is_committed() {
            return Ok(vec![declare]);
        }
        let mut transaction = Transaction::new(survey.ledger);
        let declared = transaction.push(declare.clone()).ok();
        let job = declared.and(transaction.ledger().job_named(spec.name.as_str()));
        let Some(mut job) = job.filter(|job| job.current.version > parent).cloned() else {
            // The ledger refuses the declaration itself, and will say why.
            return Ok(vec![declare]);
        };
        let urgency = if cause == Cause::Submit { Urgency::New } else { Urgency::Owed };
        if before.is_some_and(|before| may_keep_other_sizes(before, &job, cause)) {
            let moves = resize_kept(survey, &mut transaction, &job);
            grant_openings(survey, &mut self.rng, &mut transaction, (&job, urgency), &moves)?;
            // Those grants fill their places.
            job = transaction.ledger().job(job.id).cloned().unwrap_or(job);
        }
        if let Err(no_room) = staff_version(survey, &mut self.rng, &mut transaction, &job, urgency)
        {
            // Replicas that grew for a higher rate must not keep the lower one from starting.
            let rate = |job: &Job| job.spec().template.promise.as_ref().map(|it| it.rate);
            if rate(&job).is_none() || before.and_then(rate) <= rate(&job) {
                return Err(no_room);
            }
            shrink_outgoing(survey, &mut transaction, &job);
            staff_version(survey, &mut self.rng, &mut transaction, &job, urgency)?;
        }
        Ok(transaction.finish(None).changes)
    }
}

fn has_schedule(spec: &JobSpec) -> bool {
    matches!(spec.shape, Shape::Batch { schedule: Some(_), .. })
}

/// Whether the tasks that a new version keeps may have been given another `cpu` than it has. They are of
/// the version before, or of the last good one. Those of a promise that are rolled back to keep the
/// sizes that they were measured to need.
fn may_keep_other_sizes(before: &Job, job: &Job, cause: Cause) -> bool {
    let were_measured = cause == Cause::Rollback && job.spec().template.promise.is_some();
    before.current.cpu != job.current.cpu
        || before.current.revision != job.current.revision && !were_measured
}

/// Gives the tasks that a new version keeps its CPU, and returns those that must move to get it.
fn resize_kept(survey: &Survey, transaction: &mut Transaction, job: &Job) -> Vec<Opening> {
    let declared = transaction.ledger().clone();
    let reason = format!("version {} reserves {}", job.current.version, job.current.cpu);
    let kept = declared.tasks_of(job).filter(|(task, host)| {
        job.is_current(task) && declared.missing_label(host, job.spec()).is_none()
    });
    let (present, lost): (Vec<_>, Vec<_>) =
        kept.partition(|(_, host)| host.standing == Standing::Present);
    let is_replaced = |index| present.iter().any(|(task, _)| task.index == index);
    let kept = present.iter().chain(lost.iter().filter(|(task, _)| !is_replaced(task.index)));
    let kept = kept.map(|(task, _)| *task).filter(|task| task.size.cpu != job.current.cpu);
    kept.filter_map(|task| {
        let obstacle = resize(survey, transaction, job, task, job.current.cpu, &reason).err()?;
        Some(Opening::moving(task, format!("{reason}; {obstacle}")))
    })
    .collect()
}

/// Cuts the replicas that a new version replaces to its size.
fn shrink_outgoing(survey: &Survey, transaction: &mut Transaction, job: &Job) {
    let (declared, cpu) = (transaction.ledger().clone(), job.current.cpu);
    let reason = format!("version {} promises less, and reserves {cpu}", job.current.version);
    for (task, _) in declared.tasks_of(job).filter(|(task, _)| task.size.cpu > cpu) {
        // One that cannot change keeps its room.
        let _ = resize(survey, transaction, job, task, cpu, &reason);
    }
}

/// Changes one replica's reservation in place, or says why its host cannot give that much.
pub(crate) fn resize(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
    task: &tailbound_ledger::Task,
    cpu: Millicores,
    reason: &str,
) -> Result<(), String> {
    let survey = survey.of(transaction.ledger());
    let host = survey.ledger.host(task.host);
    let name = host.name().clone();
    let cannot = |obstacle: String| format!("{name} cannot give {cpu}: {obstacle}");
    let extra = Resources { cpu: cpu - task.size.cpu, ..Resources::default() };
    let measurement_age_ms = if extra.cpu.0 == 0 {
        // A shrink needs no measurement, but is a growth if an earlier one in its entry is not applied.
        survey.fresh(host).map_or(u32::MAX, |(_, age)| age)
    } else {
        let fit = survey.fit(host, job, extra, Urgency::Owed);
        fit.map_err(|miss| cannot(miss.describe(&survey, extra)))?.measurement_age_ms
    };
    let reason = reason.to_owned();
    transaction
        .push(Change::Resize { task: task.reference(), cpu, measurement_age_ms, reason })
        .map_err(|_| cannot("the task is being replaced".into()))
}
