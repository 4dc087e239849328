//! Names the likely cause of an incident, from the events around its start and its own counts.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_ledger::{Cause, Event, EventKind, EventRef, Job, Ledger, Topic};
use tailbound_model::{JobKey, grouped};

/// A version may begin an incident for this many seconds after its rollout, and surely can for the next.
const AFTERMATH: i64 = 30;
const DRAINING: i64 = 5;
/// A host is called lost or sick, and a version is failed, up to this many seconds after the trouble.
const VERDICT_DELAY: i64 = 45;
/// Events are read from this many seconds before the first incident.
const LOOK_BACK: u64 = 3600;
/// With more jobs than this, it is quicker to read every event of the period.
const MAX_TOPICS: usize = 64;
/// The most further findings that follow the cause.
const MAX_OTHERS: usize = 2;

/// One incident. Times are Unix seconds.
#[derive(Clone, Copy, Debug)]
pub struct Trouble<'a> {
    /// The service.
    pub job: &'a JobKey,
    /// Its first bad second.
    pub start: u64,
    /// The second after its last.
    pub end: u64,
    /// Requests a second, in the bad ones.
    pub rate: f64,
    /// Whether more of them were late than failed.
    pub is_mostly_late: bool,
}

/// The kinds of cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Blame {
    /// A version of the job.
    Deploy,
    /// A version of a job that it waits for, or that job's stop.
    DependencyDeploy,
    /// Traffic above the promised rate.
    Surge,
    /// A lost or sick host.
    LostHost,
    /// Best-effort work.
    Batch,
    /// None of those.
    NoneFound,
    /// The events of that time are gone.
    Unknown,
}

/// How strongly a finding speaks, strongest first. The last two are only mentioned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    FailedVersion,
    LostHost,
    ChangeAtTheStart,
    Surge,
    ShownHarm,
    RecentChange,
    SuspectedHarm,
    LaterChange,
    EarlierChange,
}

type Finding = (Weight, Blame, String);

/// The events that may explain some incidents.
pub struct Causes<'a> {
    ledger: &'a Ledger,
    /// Each job's, oldest first.
    of_jobs: BTreeMap<JobKey, Vec<Event>>,
    of_hosts: Vec<Event>,
    /// The log entries in which a host showed harm.
    harms: BTreeSet<u64>,
    /// The second before which events have been dropped.
    kept_from: u64,
}

impl Trouble<'_> {
    /// The seconds from its start to `event`.
    fn until(&self, event: &Event) -> i64 {
        (event.time.0 / 1000) as i64 - self.start as i64
    }

    fn length(&self) -> i64 {
        (self.end - self.start) as i64
    }

    fn when(&self, event: &Event) -> String {
        match self.until(event) {
            0 => "as it began".into(),
            it @ 1.. => format!("{it} s after it began"),
            it @ -119.. => format!("{} s before it began", -it),
            it => format!("{} min before it began", -it / 60),
        }
    }
}

/// The job, and those that it waits for or names. A stopped one is among them.
fn related<'a>(ledger: &'a Ledger, name: &JobKey) -> Vec<&'a Job> {
    let Some(job) = ledger.job_named(name.as_str()) else { return Vec::new() };
    let named = job.spec().template.calling.calls.iter().chain(&job.spec().depends_on);
    let named = named.filter_map(|it| ledger.job_named(name.resolve(it).as_str()));
    let stopped = named.filter(|it| it.stopped && it.id != job.id);
    [job].into_iter().chain(ledger.dependencies(job)).chain(stopped).collect()
}

impl<'a> Causes<'a> {
    /// Reads the events for all of `troubles`, in one pass.
    pub fn of(ledger: &'a Ledger, troubles: &[Trouble]) -> Self {
        use EventKind::*;
        let own = BTreeSet::from_iter(troubles.iter().map(|it| it.job));
        let jobs = own.iter().flat_map(|it| related(ledger, it)).map(|it| it.name().as_str());
        let names = BTreeSet::from_iter(jobs.chain(own.iter().map(|it| it.as_str())));
        let first = troubles.iter().map(|it| it.start).min().unwrap_or(u64::MAX / 1000);
        let from = first.saturating_sub(LOOK_BACK) * 1000;
        let kinds = [HostLost, HostSick, Harm].map(Topic::Kind);
        let topics = match names.len() {
            1..=MAX_TOPICS => names.iter().map(|it| Topic::Job(it)).chain(kinds).collect(),
            _ => vec![Topic::Since(from)],
        };
        let is_wanted = |it: &EventRef| match it.kind {
            _ if it.time.0 < from => false,
            HostLost | HostSick | Harm => true,
            Submitted | RolledOut | RolloutFailed | JobStopped | Reserved | Released
            | Protected | NotBatch | Acquitted => it.job.is_some_and(|job| names.contains(job)),
            _ => false,
        };
        let oldest =
            (ledger.kept_events().start > 1).then(|| ledger.events_from(0, |_| true).next());
        let kept_from = oldest.flatten().map_or(0, |it| it.time.0 / 1000);
        let (of_jobs, of_hosts, harms) = Default::default();
        let mut causes = Self { ledger, of_jobs, of_hosts, harms, kept_from };
        for event in ledger.events_about(&topics, 0, is_wanted) {
            match (event.kind, event.job.clone()) {
                _ if event.is_of_unstarted_version() => {}
                (Harm, _) => drop(causes.harms.insert(event.index)),
                (_, Some(job)) => causes.of_jobs.entry(job).or_default().push(event),
                (_, None) => causes.of_hosts.push(event),
            }
        }
        causes
    }

    /// The likely cause of one of them, and the evidence.
    pub fn explain(&self, trouble: &Trouble) -> (Blame, String) {
        let jobs = related(self.ledger, trouble.job);
        if jobs.is_empty() || trouble.start < self.kept_from {
            return (Blame::Unknown, "the events of that time are no longer kept".into());
        }
        let mut findings = Vec::from_iter(surge(jobs[0], trouble));
        for job in jobs {
            let events = self.of_jobs.get(job.name()).map_or(&[][..], Vec::as_slice);
            findings.extend(self.changes(job, events, trouble));
            findings.extend(self.lost_host(job, events, trouble));
            findings.extend(self.batch_work(job, events, trouble));
        }
        findings.sort_by_key(|it| it.0);
        let found = findings.first().filter(|it| it.0 < Weight::LaterChange).map(|it| it.1);
        findings.retain(|it| found.is_none() || it.0 < Weight::EarlierChange);
        let nothing = "no deploy, surge, lost host or batch work explains its start".to_owned();
        let texts = found.is_none().then_some(nothing).into_iter();
        let texts = texts.chain(findings.into_iter().map(|it| it.2)).take(1 + MAX_OTHERS);
        (found.unwrap_or(Blame::NoneFound), Vec::from_iter(texts).join("; also, "))
    }

    /// The most telling of the job's deploys and stops.
    fn changes(&self, job: &Job, events: &[Event], trouble: &Trouble) -> Option<Finding> {
        use EventKind::*;
        let is_own = job.name() == trouble.job;
        let blame = if is_own { Blame::Deploy } else { Blame::DependencyDeploy };
        let name = self.ledger.mention(job.name());
        let name = if is_own { name.into_owned() } else { format!("{name}, which it waits for,") };
        let is_scale =
            |it: &Event| job.notes.iter().any(|n| n.time == it.time && n.cause == Cause::Scale);
        let changes = events.iter().enumerate().rev().filter(|(_, it)| {
            (it.kind == Submitted && !is_scale(it) || it.kind == JobStopped && !is_own)
                && trouble.until(it) < trouble.length()
        });
        let findings = changes.map(|(at, change)| {
            let later = events[at + 1..].iter().filter(|it| it.kind != Submitted || !is_scale(it));
            let own = later.clone().take_while(|it| it.kind != Submitted);
            let is_during =
                |it: &Event| (0..=trouble.length() + VERDICT_DELAY).contains(&trouble.until(it));
            let failure = own.clone().find(|it| it.kind == RolloutFailed && is_during(it));
            // A stop lasts until the job gets a version again.
            let end =
                later.clone().find(|it| matches!(it.kind, RolledOut | RolloutFailed | Submitted));
            let since_end = end.map_or(0, |it| -trouble.until(it));
            let acquittal = own.clone().find(|it| it.kind == Acquitted && is_during(it));
            let weight = match (trouble.until(change), since_end) {
                (1.., _) => Weight::LaterChange,
                _ if failure.is_some() => Weight::FailedVersion,
                _ if acquittal.is_some() => Weight::LaterChange,
                (_, ..=DRAINING) => Weight::ChangeAtTheStart,
                (_, ..=AFTERMATH) => Weight::RecentChange,
                _ => Weight::EarlierChange,
            };
            let what =
                change.reason.as_ref().map_or("was stopped".into(), |it| format!("got {it},"));
            let fate = failure.map(|it| format!(", and that failed {}", trouble.when(it)));
            let fate = fate.or(acquittal.map(|_| ", but the trouble went on without it".into()));
            (
                weight,
                blame,
                format!("{name} {what} {}{}", trouble.when(change), fate.unwrap_or_default()),
            )
        });
        findings.min_by_key(|it| it.0)
    }

    fn lost_host(&self, job: &Job, events: &[Event], trouble: &Trouble) -> Option<Finding> {
        let came_later = |task| {
            let is_its = |it: &&Event| it.kind == EventKind::Reserved && it.task == task;
            events.iter().find(is_its).is_some_and(|it| trouble.until(it) > 0)
        };
        let had_a_replica = |loss: &&Event| {
            let live =
                self.ledger.tasks_of(job).filter(|(_, it)| Some(it.name()) == loss.host.as_ref());
            let gone = events.iter().filter(|it| {
                it.kind == EventKind::Released && it.host == loss.host && trouble.until(it) >= 0
            });
            live.map(|(it, _)| Some(it.id)).chain(gone.map(|it| it.task)).any(|it| !came_later(it))
        };
        let mut near = self
            .of_hosts
            .iter()
            .filter(|it| (-DRAINING..=VERDICT_DELAY).contains(&trouble.until(it)));
        let loss = near.find(had_a_replica)?;
        let state = if loss.kind == EventKind::HostLost { "lost" } else { "sick" };
        let (host, name, when) =
            (loss.host.as_ref()?, self.ledger.mention(job.name()), trouble.when(loss));
        let text = format!("{host}, which ran a replica of {name}, was declared {state} {when}");
        Some((Weight::LostHost, Blame::LostHost, text))
    }

    /// A host cuts batch work at any breach, so a cut counts only if that host did not then acquit it.
    fn batch_work(&self, job: &Job, events: &[Event], trouble: &Trouble) -> Option<Finding> {
        let during = events
            .iter()
            .filter(|it| (-DRAINING..=trouble.length() + DRAINING).contains(&trouble.until(it)));
        let is_acquitted = |cut: &Event| {
            during.clone().any(|it| it.kind == EventKind::NotBatch && it.host == cut.host)
        };
        let cuts =
            during.clone().filter(|it| it.kind == EventKind::Protected && trouble.is_mostly_late);
        let weighed = cuts.filter_map(|cut| match self.harms.contains(&cut.index) {
            true => Some((Weight::ShownHarm, cut)),
            false => (!is_acquitted(cut)).then_some((Weight::SuspectedHarm, cut)),
        });
        let (weight, cut) = weighed.min_by_key(|it| it.0)?;
        let (host, name, when) =
            (cut.host.as_ref()?, self.ledger.mention(job.name()), trouble.when(cut));
        // The figures of another team's service are not this one's to see.
        let reason = cut.reason.as_ref().filter(|_| job.name().team() == trouble.job.team());
        let reason = reason.map(|it| format!(" ({it})")).unwrap_or_default();
        Some((
            weight,
            Blame::Batch,
            format!("{host} held batch work back for {name} {when}{reason}"),
        ))
    }
}

/// The promise of that time is known only if no version has changed it since.
fn surge(job: &Job, trouble: &Trouble) -> Option<Finding> {
    let mut later = job.notes.iter().filter(|it| it.time.0 / 1000 > trouble.start);
    let is_known = !later.any(|it| it.changes.contains("promise"));
    let promised = job.spec().template.promise.as_ref().filter(|_| is_known)?.rate;
    crate::assess::is_over_rate(trouble.rate, promised as f64).then(|| {
        let [rate, promised] = [trouble.rate.round() as u64, promised].map(grouped);
        (
            Weight::Surge,
            Blame::Surge,
            format!("{rate} requests a second arrived, and {promised} were promised"),
        )
    })
}
