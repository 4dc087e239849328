//! Decides what has come of a version, a run or a stop. Clients only report this.

mod runs;
mod versions;

use std::collections::BTreeSet;

use tailbound_ledger::{BatchRun, Host, HostId, Job, Ledger, Rollout, Standing, WaitState};
use tailbound_model::{TaskState, grouped};

use crate::Survey;
pub use versions::CanaryStanding;

/// What a client waits for. None of these comes to mean other work when more is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// A service's rollout of this version, or a batch job's version that has no numbered run.
    Version(u32),
    /// This run alone.
    Run(u32),
    /// This run, and those that overlap with it or with each other.
    Overlapping(u32),
    /// The end of all the job's tasks, after a stop.
    Stop,
}

/// How that stands, with a sentence for the user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is not decided yet.
    Going(String),
    /// It succeeded.
    Done(String),
    /// It failed, or was ended before it could succeed.
    Failed(String),
    /// The evidence is no longer kept, or is on a lost host.
    Unknown(String),
}

impl Awaited {
    /// The latest work of one of the job's versions. Another version's run is no part of it.
    pub fn of_version(job: &Job, version: u32) -> Self {
        let runs = job.runs();
        let mut spells = runs.chunk_by(|_, next| next.overlaps);
        let spell = spells.rfind(|runs| runs.iter().any(|run| run.is_of(version)));
        let spell = spell.unwrap_or_default();
        match Vec::from_iter(spell.iter().filter(|run| run.is_of(version)))[..] {
            [] => Self::Version(version),
            [only] if spell.len() > 1 => Self::Run(only.id),
            [.., last] => Self::Overlapping(last.id),
        }
    }

    /// The runs that overlap with run `id`, under the last of them, which is listed for longest.
    pub fn overlapping(job: &Job, id: u32) -> Self {
        let joins = |id, run: &BatchRun| if run.overlaps && run.id - 1 == id { run.id } else { id };
        Self::Overlapping(job.runs().iter().fold(id, joins))
    }

    /// The job's latest work. After an automatic rollback, that is the version that it undid, unless it has failed too.
    pub fn latest(job: &Job) -> Self {
        let is_wanted = |state: &_| !matches!(state, WaitState::Withdrawn(_)) || !job.has_started();
        if let Some(unstarted) = job.unstarted().filter(|it| is_wanted(&it.state)) {
            return Self::Version(unstarted.version);
        }
        if let Some(run) =
            job.runs().last().filter(|it| it.is_apart && it.version == job.current.version)
        {
            return Self::Overlapping(run.id);
        }
        let undone = job
            .undone_version()
            .filter(|_| !job.spec().shape.is_batch() && job.rollout != Rollout::Failed);
        match Self::of_version(job, undone.unwrap_or(job.current.version)) {
            Self::Run(id) => Self::Overlapping(id),
            other => other,
        }
    }
}

impl<'a> Survey<'a> {
    /// What has come of `awaited`. `progress` gives the job's present counts in words.
    pub fn outcome(&self, job: &'a Job, awaited: Awaited, progress: &str) -> Fate {
        if let Awaited::Version(number) = awaited
            && let Some(waited) = job.waited(number)
        {
            let subject = format!("{} version {}", job.name(), waited.version);
            match &waited.state {
                WaitState::Waiting(it) => {
                    return Fate::Going(format!("{subject} {}", self.ledger.explain_waiting(it)));
                }
                WaitState::Dropped(reason) | WaitState::Withdrawn(reason) => {
                    return Fate::Failed(format!("{subject} was not started: {reason}"));
                }
                WaitState::Started if waited.version != number => {
                    return self.outcome(job, Awaited::Version(waited.version), progress);
                }
                WaitState::Started => {}
            }
        }
        match awaited {
            Awaited::Version(version) if version != job.current.version => {
                versions::earlier(self, job, version, progress)
            }
            Awaited::Version(_) if job.spec().shape.is_batch() => {
                runs::without_a_run(job, progress)
            }
            Awaited::Version(_) => versions::present(self, job, progress),
            Awaited::Run(id) => runs::alone(self.ledger, job, id, progress),
            Awaited::Overlapping(id) => runs::overlapping(self.ledger, job, id, progress),
            Awaited::Stop => self.outcome_of_stop(job),
        }
    }

    fn outcome_of_stop(&self, job: &Job) -> Fate {
        let (name, version) = (job.name(), job.latest_version());
        if !job.stopped || job.waiting().is_some() {
            return Fate::Failed(format!("{name} was submitted again, as version {version}"));
        }
        if !job.is_idle() {
            return Fate::Going(format!("{} still running", grouped(job.live.len() as u64)));
        }
        let doubt = self.hosts_of_lost_tasks(job).into_iter().find_map(|host| {
            let host = self.ledger.host(host);
            let (unknown, at) = (self.ledger.unknown_work(host)?, host.name());
            let doubt = format!("a task of {name} may still run on {at}");
            match host.standing {
                Standing::Present if self.has_only_others_strays(host, job) => None,
                Standing::Present => Some(Fate::Going(format!("{doubt}: {unknown}"))),
                Standing::Lost => Some(Fate::Unknown(format!(
                    "{doubt}, which is silent; if it is gone for good, run `tailbound host forget {at}`"
                ))),
                Standing::Forgotten => None,
            }
        });
        doubt.unwrap_or_else(|| Fate::Done(format!("{name} has stopped")))
    }

    /// Whether the host has named the jobs of the strays that it last counted, and `job` is not among them.
    fn has_only_others_strays(&self, host: &Host, job: &Job) -> bool {
        let named = self.digest(host).and_then(|it| it.supervised.strays.as_ref());
        named.zip(host.strays).is_some_and(|((under, jobs), counted)| {
            *under >= counted.under && !jobs.contains(job.name())
        })
    }

    /// Best-effort tasks are written off with a silent host, and may run on there. Before cluster version 2
    /// they were only listed, for an hour. So any host on which a best-effort service has run counts too.
    fn hosts_of_lost_tasks(&self, job: &Job) -> BTreeSet<HostId> {
        let lost = self.ledger.finished_of(job).filter(|task| task.state == TaskState::Lost);
        let mut hosts = BTreeSet::new();
        if !job.class().is_committed() && !job.spec().shape.is_batch() {
            hosts.extend(&job.run.hosts);
            // One that has reported an end within the hour has no older loss to answer for.
            for task in self.ledger.finished_of(job) {
                hosts.remove(&task.host);
            }
        }
        hosts.extend(lost.map(|task| task.host));
        let noted = self.ledger.hosts_after("").filter(|host| host.written_off.contains(&job.id));
        hosts.extend(noted.map(|host| host.id));
        hosts
    }
}

/// What keeps one of the present version's tasks from being ready.
fn trouble<'a>(ledger: &'a Ledger, job: &'a Job) -> Option<&'a str> {
    let mut waiting = ledger.tasks_of(job).filter(|(task, host)| {
        task.revision == job.current.revision
            && host.standing == Standing::Present
            && !task.was_ready()
    });
    waiting.find_map(|(task, _)| task.trouble())
}

fn because(reason: Option<&str>) -> String {
    reason.map(|reason| format!(": {reason}")).unwrap_or_default()
}
