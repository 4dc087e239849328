//! Turns a client's request into a command, or into a refusal with numbers.

use std::sync::Arc;

use tailbound_ledger::{
    AccessChange, Attempt, BatchChange, Cause, Change, Command, Declaration, HostChange, HostId,
    Job, JobChange, Ledger, NoRoom, Refusal, Release, RequestKey, RunTerms, Standing, TeamChange,
    Transaction, VolumeChange, VolumeOrder,
};
use tailbound_model::{HostName, JobKey, JobSpec, Millicores, Resources, Shape, TaskId, TeamName};

use crate::{
    Planner, Survey,
    capacity::{Start, is_same_program},
    placement::{Opening, Urgency, grant_openings, staff_version},
    reconcile::is_to_be_undone,
    rollback,
};

/// A client's write.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "each variant's text explains its fields")]
pub enum Request {
    /// Makes the job be as `spec` says.
    Submit { spec: Arc<JobSpec> },
    /// As `Submit` for a batch job, and always starts a run.
    Run { spec: Arc<JobSpec>, terms: RunTerms },
    /// Sets the number of replicas, whatever it has grown to.
    Scale { job: JobKey, replicas: u32 },
    /// Replaces every task, in a rolling deploy.
    Restart { job: JobKey },
    /// Returns to the good version `to`, or else to the last one of another program.
    Rollback { job: JobKey, to: Option<u32> },
    /// Stops the job.
    Stop { job: JobKey },
    /// Empties a host, starting replacements first.
    Drain { host: HostName },
    /// Opens a drained host again.
    Undrain { host: HostName },
    /// Writes off a host and everything on it.
    Forget { host: HostName },
    /// Removes, abandons or moves a job's volumes.
    Volumes { job: JobKey, order: VolumeOrder },
    /// Lets volumes be used and made again after a restore.
    ResumeVolumes { force: bool },
    /// Changes tokens or secrets.
    Access(AccessChange),
    /// Records a refusal that rests on something outside the ledger, so that a repeat gets it too.
    Refused(Refusal),
    /// Makes, changes or removes a team.
    Team(TeamChange),
    /// Lets a canary replace the old version.
    Promote { job: JobKey },
    /// Chooses a task in which to run `command`, and records that.
    Exec { job: JobKey, task: Option<TaskId>, command: String },
    /// Records that a client's `apply` of these jobs failed. Its token is confined to `team`, if to any.
    FailedApply { team: Option<TeamName>, attempts: Vec<Attempt> },
}

impl Request {
    pub(crate) fn job(&self) -> Option<&JobKey> {
        match self {
            Self::Submit { spec } | Self::Run { spec, .. } => Some(&spec.name),
            Self::Scale { job, .. } | Self::Restart { job } | Self::Promote { job } => Some(job),
            Self::Rollback { job, .. } | Self::Exec { job, .. } | Self::Stop { job } => Some(job),
            Self::Drain { .. }
            | Self::Undrain { .. }
            | Self::Forget { .. }
            | Self::Volumes { .. }
            | Self::ResumeVolumes { .. }
            | Self::Access(_)
            | Self::Team(_)
            | Self::FailedApply { .. }
            | Self::Refused(_) => None,
        }
    }

    /// The one team whose things it changes. Any other request is about the whole cell.
    pub fn owner<'a>(&'a self, ledger: &'a Ledger) -> Option<&'a str> {
        match self {
            Self::Volumes { job, .. } => Some(job.team()),
            Self::FailedApply { team, .. } => team.as_ref().map(TeamName::as_str),
            Self::Access(change) => ledger.access().owner(change),
            _ => self.job().map(JobKey::team),
        }
    }
}

impl Planner {
    /// The command that carries out `request`, or records its refusal. With `if_version`, the job
    /// must be at that version, or have it waiting; 0 stands for a job that is absent or stopped.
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
            if !command.is_refusal() {
                command.changes.insert(0, Change::Job(JobChange::Revive(name.clone())));
            }
            return command;
        }
        let job = request.job().and_then(|name| survey.ledger.job_named(name.as_str()));
        let actual = request.job().map_or(0, |name| survey.ledger.version_to_match(name));
        let planned = match if_version {
            Some(expected) if expected != actual => {
                Err(Refusal::VersionMismatch { expected, actual })
            }
            _ => self.plan_in_turn(&survey, request, job),
        };
        let unseen = survey.ledger.version().index;
        let of_file =
            matches!(request, Request::Submit { .. }) && survey.ledger.cluster_version() >= 4;
        let refuse = |refusal| match (request.job().cloned(), refusal) {
            (Some(job), Refusal::NoRoom(no_room)) => {
                vec![Change::Job(JobChange::RefuseRoom { job, no_room, unseen, of_file })]
            }
            (Some(job), Refusal::OverQuota(reason)) if survey.ledger.cluster_version() >= 3 => {
                vec![Change::Job(JobChange::RefuseQuota { job, reason, unseen, of_file })]
            }
            (job, refusal) => {
                // A job's events tell of its file's refusals, and not of mistaken commands or lost races.
                let is_of_file = matches!(request, Request::Submit { .. } | Request::Run { .. })
                    && !matches!(
                        refusal,
                        Refusal::VersionMismatch { .. } | Refusal::UnknownTeam(_)
                    );
                let job = job.filter(|_| is_of_file || refusal.is_for_room());
                vec![Change::Job(JobChange::Refuse { job, refusal, of_file })]
            }
        };
        Command { key, by: None, changes: planned.unwrap_or_else(refuse) }
    }

    pub(crate) fn plan(
        &mut self,
        survey: &Survey,
        request: &Request,
        job: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        let active = job.filter(|job| !job.stopped);
        let named = |name: &JobKey| {
            job.ok_or_else(|| Refusal::UnknownJob(name.clone()))?;
            active.ok_or_else(|| {
                Refusal::Invalid(match job.and_then(Job::waiting) {
                    Some(waiting) => format!(
                        "{name} has no replicas, and its version {}; to change that version, apply its file",
                        survey.ledger.explain_waiting(waiting)
                    ),
                    None => format!("{name} is stopped; apply its file to start it again"),
                })
            })
        };
        let host = |name: &HostName| -> Result<HostId, Refusal> {
            let host = survey.ledger.host_named(name.as_str());
            Ok(host.ok_or_else(|| Refusal::UnknownHost(name.clone()))?.id)
        };
        let change = match request {
            Request::Submit { spec } => {
                let kept = job.filter(|job| job.is_kept_by(spec));
                let mut changes = self.submit(survey, spec.clone(), kept)?;
                // A new version that has a schedule starts no run by itself.
                let changed = kept.filter(|job| has_schedule(spec) && job.file().spec != *spec);
                let resumed = changed.filter(|job| survey.ledger.deserves_another_run(job, spec));
                changes.extend(resumed.map(|job| another_run(job, RunTerms::default())));
                return Ok(changes);
            }
            Request::Run { spec, terms } => return self.run(survey, spec, terms, active),
            Request::Scale { job, replicas } => {
                return self.scale(survey, named(job)?, *replicas);
            }
            Request::Restart { job } if has_a_failed_file(survey, named(job)?) => {
                return self.roll_back_and_restart(survey, named(job)?);
            }
            Request::Restart { job } if named(job)?.canary.is_some() => {
                return Err(Refusal::Invalid(format!(
                    "{job} has a canary, so its old replicas would not restart; first run \
                     `tailbound promote {job}` or `tailbound rollback {job}`"
                )));
            }
            Request::Restart { job } => {
                return self.new_version(survey, named(job)?.file().spec.clone(), Cause::Restart);
            }
            Request::Rollback { job, to } => return self.roll_back(survey, named(job)?, *to),
            Request::Promote { job } => return self.promote_on_request(survey, named(job)?),
            Request::Stop { job: name } => Change::Job(JobChange::StopJob(
                job.ok_or_else(|| Refusal::UnknownJob(name.clone()))?.id,
            )),
            Request::Exec { job: name, task, command } => {
                let job = job.ok_or_else(|| Refusal::UnknownJob(name.clone()))?.id;
                Change::Job(JobChange::Exec { job, task: *task, command: command.clone() })
            }
            Request::Drain { host: name } => {
                Change::Host(HostChange::SetDraining { host: host(name)?, draining: true })
            }
            Request::Undrain { host: name } => {
                Change::Host(HostChange::SetDraining { host: host(name)?, draining: false })
            }
            Request::Forget { host: name } => Change::Host(HostChange::Forget(host(name)?)),
            Request::Volumes { job, order } => {
                Change::Volume(VolumeChange::Order(job.clone(), order.clone()))
            }
            Request::ResumeVolumes { force } => {
                Change::Volume(VolumeChange::Resume { force: *force })
            }
            Request::Access(change) => {
                survey.ledger.check_ways_back(change)?;
                Change::Access(change.clone())
            }
            Request::Team(change) => Change::Team(change.clone()),
            Request::FailedApply { attempts, .. } => {
                Change::Job(JobChange::NoteFailedApply(attempts.clone()))
            }
            Request::Refused(refusal) => return Err(refusal.clone()),
        };
        Ok(vec![change])
    }

    fn run(
        &mut self,
        survey: &Survey,
        spec: &Arc<JobSpec>,
        terms: &RunTerms,
        active: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        if !spec.shape.is_batch() || has_schedule(spec) && active.is_none() {
            return Err(Refusal::Invalid(
                "tasks: only a batch job can be run, and one with a schedule must be applied first"
                    .into(),
            ));
        }
        let is_unchanged = active.is_some_and(|job| job.file().spec == *spec);
        let mut changes =
            if is_unchanged { Vec::new() } else { self.deploy(survey, spec.clone(), active)? };
        if let Some(Change::Job(JobChange::Declare(declaration))) = changes.first_mut() {
            declaration.terms = terms.clone();
        }
        let again = active.filter(|_| is_unchanged || has_schedule(spec));
        changes.extend(again.map(|job| another_run(job, terms.clone())));
        Ok(changes)
    }

    fn submit(
        &mut self,
        survey: &Survey,
        mut spec: Arc<JobSpec>,
        active: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        if spec.keeps_max && survey.ledger.cluster_version() < 3 {
            Arc::make_mut(&mut spec).keeps_max = false;
        }
        // A rollback leaves the routes as they were if another job has one of its own.
        let is_routed = survey.ledger.routes_of(&spec.name) == &spec.expose[..];
        if let Some(job) = active.filter(|job| job.has_only_run(&spec)) {
            let changes = tailbound_jobfile::summarise_diff(&job.file().spec, &spec).into();
            let adopt = Change::Batch(BatchChange::Adopt { job: job.id, changes });
            let mut transaction = Transaction::new(survey.ledger);
            transaction.push(adopt.clone()).expect("the job has such a run");
            let ledger = transaction.ledger();
            let again = ledger.job(job.id).filter(|it| ledger.deserves_another_run(it, &spec));
            let again = again.map(|job| another_run(job, RunTerms::default()));
            return Ok([adopt].into_iter().chain(again).collect());
        }
        if let Some(job) = active.filter(|job| job.file().spec == spec && is_routed) {
            if survey.ledger.deserves_another_run(job, &spec) {
                return Ok(vec![another_run(job, RunTerms::default())]);
            }
            return Ok(vec![Change::Job(JobChange::Confirm(job.id))]);
        }
        self.deploy(survey, spec, active)
    }

    /// Makes `spec` a new version of `job`.
    pub(crate) fn deploy(
        &mut self,
        survey: &Survey,
        spec: Arc<JobSpec>,
        job: Option<&Job>,
    ) -> Result<Vec<Change>, Refusal> {
        let active = job.filter(|job| !job.stopped);
        if let Some(job) = active {
            survey.check_verifiable(job, &spec)?;
            crate::canary::check_possible(job, &spec)?;
            survey.check_chain(job, &spec)?;
        }
        let changes = self.new_version(survey, spec, Cause::Submit)?;
        if let Some((job, declare)) = active.zip(changes.first()) {
            crate::canary::check_baseline(survey, job, declare)?;
            crate::canary::check_no_downgrade(survey, job, declare)?;
        }
        Ok(changes)
    }

    fn scale(&mut self, survey: &Survey, job: &Job, count: u32) -> Result<Vec<Change>, Refusal> {
        if job.spec().shape.is_batch() {
            let name = job.name();
            let text = format!("{name} is a batch job; change `tasks` in its file and apply that");
            return Err(Refusal::Invalid(text));
        }
        if job.spec().template.every_host {
            let text = format!("{} has `every_host`; choose its hosts with `require`", job.name());
            return Err(Refusal::Invalid(text));
        }
        // The failed program must not be deployed again.
        if let Some(good) = job.stable().filter(|_| is_to_be_undone(survey, job)) {
            let (spec, ceiling) = scaled(job, good, count);
            return Ok(self
                .new_version(survey, spec, Cause::Rollback)?
                .into_iter()
                .chain(ceiling)
                .collect());
        }
        let (spec, ceiling) = scaled(job, &job.current, count);
        let is_last_word =
            job.waiting().is_none_or(|it| it.count.unwrap_or(it.spec.shape.count()) == count);
        if spec == job.current.spec && count == job.current.replicas && is_last_word {
            return Ok(vec![Change::Job(JobChange::Confirm(job.id))]);
        }
        survey.check_count(job, &spec)?;
        Ok(self.new_version(survey, spec, Cause::Scale)?.into_iter().chain(ceiling).collect())
    }

    fn roll_back(
        &mut self,
        survey: &Survey,
        job: &Job,
        to: Option<u32>,
    ) -> Result<Vec<Change>, Refusal> {
        let target = rollback::target(job, to).map_err(Refusal::Invalid)?;
        let present = job.file();
        let is_running =
            target.is_same_program(&present.spec) && !present.runs_otherwise_than(target);
        let mut changes = match is_running {
            // A file that only changed the count has nothing else to undo.
            true if target.spec != present.spec && !present.scaled => {
                self.new_version(survey, target.spec.clone(), Cause::Rollback)
            }
            true => Ok(vec![Change::Job(JobChange::Confirm(job.id))]),
            false => self.return_to(survey, job, target, count_kept(job, target)),
        }?;
        changes.extend(rollback::guard(survey.ledger, job, target).filter(|_| to.is_none()));
        Ok(changes)
    }

    /// Begins the rollback that a failed version is owed, so that a restart does the same just before it as
    /// just after.
    fn roll_back_and_restart(
        &mut self,
        survey: &Survey,
        job: &Job,
    ) -> Result<Vec<Change>, Refusal> {
        let good = job.stable().expect("a version that is to be undone has a way back");
        let mut transaction = Transaction::new(survey.ledger);
        for change in self.return_to(survey, job, good, count_kept(job, good))? {
            transaction.refusal_of(&change).map_or(Ok(()), Err)?;
            transaction.push(change).map_err(|conflict| {
                Refusal::Invalid(format!("{} cannot be rolled back yet: {conflict}", job.name()))
            })?;
        }
        let back =
            transaction.ledger().job(job.id).map_or(&good.spec, |it| &it.current.spec).clone();
        let restart = self.new_version(&survey.of(transaction.ledger()), back, Cause::Restart)?;
        transaction.push_last(restart);
        Ok(transaction.finish(None).changes)
    }

    /// Puts the program of `target` back on `count` replicas, or on its own number if those do not fit.
    pub(crate) fn return_to(
        &mut self,
        survey: &Survey,
        job: &Job,
        target: &Release,
        count: u32,
    ) -> Result<Vec<Change>, Refusal> {
        if count != target.spec.shape.count() {
            let (spec, ceiling) = scaled(job, target, count);
            if let Ok(changes) = self.new_version(survey, spec, Cause::Rollback)
                && Transaction::new(survey.ledger).refusal_of(&changes[0]).is_none()
            {
                return Ok(changes.into_iter().chain(ceiling).collect());
            }
        }
        self.new_version(survey, target.spec.clone(), Cause::Rollback)
    }

    fn new_version(
        &mut self,
        survey: &Survey,
        spec: Arc<JobSpec>,
        cause: Cause,
    ) -> Result<Vec<Change>, Refusal> {
        let before = survey.ledger.job_named(spec.name.as_str());
        // Places that were kept for a canary are no growth.
        let lowered = before.and_then(|job| survey.without_kept_places(job));
        let before = lowered.as_ref().or(before);
        let start = |keeps_growth| {
            within_quota(survey, (&spec, cause), survey.start(before, &spec, cause, keeps_growth)?)
        };
        let (start, fewer) = (start(true)?, || start(false).ok());
        let replicas = start.replicas;
        self.begin(survey, (&spec, cause), start).or_else(|no_room| {
            let Some(fewer) = fewer().filter(|fewer| fewer.replicas < replicas) else {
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
        let earlier = before.filter(|job| job.has_started()).map(|job| &job.file().spec);
        let changes = earlier.map(|it| tailbound_jobfile::summarise_diff(it, spec));
        let changes: Arc<str> = changes.unwrap_or_default().into();
        let is_checked = cause != Cause::Submit && survey.ledger.cluster_version() >= 2;
        let unroutable = is_checked.then(|| survey.unusable_certificate(spec)).flatten();
        let mut planned = sizes.into_iter().map(|cpu| {
            let (spec, profile, changes) = (spec.clone(), profile.clone(), changes.clone());
            self.staff(
                survey,
                before,
                Declaration {
                    spec,
                    parent,
                    cpu,
                    terms: RunTerms::default(),
                    replicas,
                    profile,
                    cause,
                    changes,
                    unroutable: unroutable.clone(),
                    has_waited: false,
                },
            )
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
        let declare = Change::Job(JobChange::Declare(declaration.clone()));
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
        let urgency = if matches!(cause, Cause::Submit | Cause::Scale) {
            Urgency::New
        } else {
            Urgency::Owed
        };
        if job.canary.is_some() && cause == Cause::Submit {
            // A version whose other replicas would not fit is refused now, and not after its hold.
            let spec = Arc::new(JobSpec { canary: None, ..JobSpec::clone(&spec) });
            self.staff(survey, before, Declaration { spec, ..declaration.clone() })?;
        }
        let kept = survey.ledger.count_until_promotion(transaction.ledger(), &job, cause);
        if let Some(replicas) = kept {
            return self.staff(survey, before, Declaration { replicas, ..declaration });
        }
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
            if job.canary.is_some() || rate(&job).is_none() || before.and_then(rate) <= rate(&job) {
                return Err(no_room);
            }
            shrink_outgoing(survey, &mut transaction, &job);
            staff_version(survey, &mut self.rng, &mut transaction, &job, urgency)?;
        }
        Ok(transaction.finish(None).changes)
    }
}

impl Survey<'_> {
    /// Why a route that the job would gain with `spec` cannot be served now, if one cannot.
    pub(crate) fn unusable_certificate(&self, spec: &JobSpec) -> Option<String> {
        let (check, now) = (self.fleet.certificate_check?, self.ledger.stamp().wall);
        self.ledger.unusable_certificate(spec, |secret, host| check(secret, host, now))
    }
}

/// Whether a restart would deploy again what is about to be rolled back. After a failed restart, both
/// would deploy the same.
fn has_a_failed_file(survey: &Survey, job: &Job) -> bool {
    is_to_be_undone(survey, job) && job.stable().is_none_or(|good| good.spec != job.current.spec)
}

/// Leaves out the sizes that the team's quota does not allow. The ledger checks the outcome again.
fn within_quota(
    survey: &Survey,
    (spec, cause): (&JobSpec, Cause),
    mut start: Start,
) -> Result<Start, Refusal> {
    let before = survey.ledger.job_named(spec.name.as_str());
    if !spec.template.class.is_committed()
        || before.is_some_and(|job| job.is_rescued_by(spec, cause))
    {
        return Ok(start);
    }
    let mut refusal = String::new();
    start.sizes.retain(|&cpu| {
        let claim = || Resources { cpu, ..spec.size() } * start.replicas;
        survey.ledger.check_claim(&spec.name, claim).map_err(|text| refusal = text).is_ok()
    });
    match &start.evidence {
        _ if !start.sizes.is_empty() => Ok(start),
        Some(evidence) => Err(Refusal::OverQuota(format!("{refusal}. {evidence}"))),
        None => Err(Refusal::OverQuota(refusal)),
    }
}

/// The count that a rollback to `target` leaves. It is the job's own, unless a file lowered that for a
/// canary that was never promoted, for larger replicas or for a lower rate.
pub(crate) fn count_kept(job: &Job, target: &Release) -> u32 {
    let [now, then] = [job.spec(), &target.spec];
    let rate = |spec: &JobSpec| spec.template.promise.as_ref().map(|it| it.rate);
    let is_too_few = job.canary.is_some() || now.cpu > then.cpu || rate(now) < rate(then);
    match now.shape {
        Shape::Batch { .. } => then.shape.count(),
        // The hosts decide the count of such a file, and the one in it means nothing.
        _ if now.template.every_host || then.template.every_host => then.shape.count(),
        _ if is_too_few && !job.current.scaled => now.shape.count().max(then.shape.count()),
        _ => now.shape.count(),
    }
}

/// The spec of `release` with `count` replicas, and the change that remembers its `max_replicas` if that hides it.
fn scaled(job: &Job, release: &Release, count: u32) -> (Arc<JobSpec>, Option<Change>) {
    with_count(job, &release.spec, release.ceiling, count)
}

/// The same for a `spec` whose `max_replicas` may be hidden already, and is then `ceiling`.
pub(crate) fn with_count(
    job: &Job,
    spec: &JobSpec,
    ceiling: Option<u32>,
    count: u32,
) -> (Arc<JobSpec>, Option<Change>) {
    let given = match spec.shape {
        Shape::Service { replicas, max_replicas } if max_replicas > replicas || spec.keeps_max => {
            Some(max_replicas)
        }
        _ => ceiling,
    };
    let shape = Shape::Service { replicas: count, max_replicas: given.unwrap_or(0).max(count) };
    let hidden = given.filter(|most| *most <= count);
    let ceiling = hidden
        .map(|max_replicas| Change::Job(JobChange::KeepCeiling { job: job.id, max_replicas }));
    let keeps_max = spec.keeps_max && given == Some(count);
    (Arc::new(JobSpec { shape, keeps_max, ..spec.clone() }), ceiling)
}

fn another_run(job: &Job, terms: RunTerms) -> Change {
    Change::Batch(BatchChange::Run { job: job.id, scheduled: false, terms })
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
        job.is_current(task) && !job.is_held(task.index) && !declared.is_misplaced(job, task, host)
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
        survey.ledger.check_resize(task, cpu)?;
        let fit = survey.fit(host, job, extra, Urgency::Owed);
        fit.map_err(|miss| cannot(miss.describe(&survey, extra)))?.measurement_age_ms
    };
    let reason = reason.to_owned();
    transaction
        .push(Change::Job(JobChange::Resize {
            task: task.reference(),
            cpu,
            measurement_age_ms,
            reason,
        }))
        .map_err(|_| cannot("the task is being replaced".into()))
}
