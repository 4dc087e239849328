//! Sorts a history into what the checks ask about.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result};
use serde_json::Value;
use tailbound_workloads::numbered;

use super::log::{Log, Sighting};
use crate::history::{
    Condition, Entry, Exchange, HALF_FAILING, HALF_KILLED, Method, Outcome, Process, Record,
    SHORT_LIVED, Stage, Time,
};

/// An exchange, and when it ended.
pub type Timed<'a> = (Time, &'a Exchange);

/// A time in which a node was in some condition.
pub struct Spell<'a> {
    pub node: &'a str,
    pub condition: Condition,
    pub during: Range<Time>,
}

/// What a client knows of one write, after all its attempts.
#[derive(Clone, Copy, Debug)]
pub enum Verdict<'a> {
    Accepted(&'a Value),
    /// With the body of the 409 or 404.
    Refused(&'a Value),
    /// Every attempt got a 503, or was never sent.
    TurnedAway,
    Unknown,
}

pub struct Write<'a> {
    /// From the first attempt that may have been applied, to the last answer.
    pub during: Range<Time>,
    pub verdict: Verdict<'a>,
}

impl<'a> Write<'a> {
    fn of(attempts: &[Timed<'a>]) -> Self {
        let (at, last) = attempts[attempts.len() - 1];
        let doubtful = attempts.iter().find(|(_, attempt)| attempt.outcome.is_unknown());
        let verdict = match &last.outcome {
            Outcome::Answered { status: 200, body } => Verdict::Accepted(body),
            Outcome::Answered { status: 404 | 409, body } => Verdict::Refused(body),
            _ if doubtful.is_some() => Verdict::Unknown,
            _ => Verdict::TurnedAway,
        };
        Self { during: doubtful.map_or(last, |(_, first)| first).sent..at, verdict }
    }

    /// Its place in the log, if it was accepted.
    pub fn index(&self) -> Option<u64> {
        let Verdict::Accepted(answer) = self.verdict else { return None };
        answer["index"].as_u64()
    }
}

pub struct Job<'a> {
    pub spec: &'a Value,
    pub submit: Write<'a>,
    pub stop: Option<Write<'a>>,
}

impl<'a> Job<'a> {
    pub fn is_guaranteed(&self) -> bool {
        self.spec["promise"].is_string()
    }

    pub fn is_committed(&self) -> bool {
        self.is_guaranteed() || self.spec["class"] == "reserved"
    }

    /// Whether its replicas end by themselves.
    pub fn is_short_lived(&self) -> bool {
        list(&self.spec["command"]) == SHORT_LIVED
    }

    pub fn is_half_failing(&self) -> bool {
        [HALF_FAILING, HALF_KILLED].iter().any(|command| list(&self.spec["command"]) == command)
    }

    pub fn replicas(&self) -> usize {
        self.spec["replicas"].as_u64().unwrap_or(1) as usize
    }

    /// The one host that may run it.
    pub fn host(&self) -> Option<&'a str> {
        self.spec["require"]["host"].as_str()
    }

    pub fn placements(&self) -> &'a [Value] {
        match self.submit.verdict {
            Verdict::Accepted(answer) => list(&answer["placements"]),
            _ => &[],
        }
    }
}

#[derive(Default)]
pub struct Facts<'a> {
    pub stage: Stage,
    pub began: Time,
    /// Infinite if the run did not get that far.
    pub settled: Time,
    /// The services' requests that were served, and those that failed.
    pub load: (u64, u64),
    pub exchanges: Vec<Timed<'a>>,
    /// Without the store and the listed job, which are rightly replaced and have their own checks.
    pub jobs: BTreeMap<&'a str, Job<'a>>,
    /// Each write to the shared job, with what it asked for. That job is not among the others.
    pub deploys: Vec<(&'a Value, Write<'a>)>,
    /// The same of the job that stops first.
    pub turns: Vec<(&'a Value, Write<'a>)>,
    pub log: Log<'a>,
    pub faults: Vec<(Time, &'a str)>,
    pub spells: Vec<Spell<'a>>,
    pub breaches: Vec<(&'a str, Range<Time>)>,
    /// The same breaches, by job.
    pub slowed: BTreeMap<&'a str, Vec<Range<Time>>>,
    pub samples: BTreeMap<&'a str, Vec<(Time, &'a [Process])>>,
    pub stuck: Vec<(Time, &'a str)>,
    /// The sums that the store acknowledged.
    pub sums: Vec<(Time, u64)>,
    pub routed: Vec<(Time, &'a numbered::Sighting)>,
    /// The hosts that were slow or lossy, and since when.
    pub impaired: Vec<(Time, &'a str)>,
    /// The services that may grow and move, with the replicas that each must keep.
    pub elastic: BTreeMap<&'a str, usize>,
    pub full_disks: Vec<Range<Time>>,
    /// By host, the running total of what its paced job sent.
    pub received: BTreeMap<&'a str, Vec<(Time, u64)>>,
    /// By job and second, its client's requests and those that missed the target.
    pub felt: BTreeMap<&'a str, BTreeMap<u64, [u64; 2]>>,
}

impl<'a> Facts<'a> {
    pub fn gather(records: &'a [Record]) -> Result<Self> {
        let mut facts = Self { settled: Time::INFINITY, ..Self::default() };
        let mut began = None;
        for Record { at, entry } in records {
            let at = *at;
            match entry {
                Entry::Began(stage) => (began, facts.stage) = (Some(at), stage.clone()),
                Entry::Exchange(exchange) => facts.exchanges.push((at, exchange)),
                Entry::Breach { host, job, until } => {
                    facts.breaches.push((host, at..*until));
                    facts.slowed.entry(job).or_default().push(at..*until);
                }
                Entry::Sample { host, tasks } if at < facts.settled => {
                    facts.samples.entry(host).or_default().push((at, tasks));
                }
                Entry::Sample { .. } | Entry::Unserved { .. } => {}
                Entry::Fault { name } => facts.faults.push((at, name)),
                Entry::Condition { node, condition, active } => {
                    facts.note(node, *condition, *active, at);
                }
                Entry::Stuck { waiting_for } => facts.stuck.push((at, waiting_for)),
                Entry::Impaired { host } => facts.impaired.push((at, host)),
                Entry::Elastic { job, replicas } => _ = facts.elastic.insert(job, *replicas),
                Entry::Routed { sighting } => facts.routed.push((at, sighting)),
                Entry::Stored { sum } => facts.sums.push((at, *sum)),
                Entry::FullDisk { since } => facts.full_disks.push(*since..at),
                Entry::Received { host, bytes } => {
                    facts.received.entry(host).or_default().push((at, *bytes));
                }
                Entry::Felt { job, from, seconds } => {
                    facts.felt.insert(job, (*from..).zip(seconds.iter().copied()).collect());
                }
                Entry::Settled { requests_served, requests_failed } => {
                    (facts.settled, facts.load) = (at, (*requests_served, *requests_failed));
                }
            }
        }
        facts.began = began.context("no file holds the start of a recording")?;
        // What is submitted after the end is a finished job, applied again.
        let is_first =
            |(_, it): &Timed| it.request.method != Method::Put || it.sent < facts.settled;
        facts.jobs = jobs(&Vec::from_iter(facts.exchanges.iter().copied().filter(is_first)));
        let Stage { shared_job, turning_job, store, listed_job, .. } = &facts.stage;
        for job in [shared_job, turning_job, store, listed_job] {
            facts.jobs.remove(job.as_str());
        }
        facts.deploys = deploys(&facts.exchanges, &facts.stage.shared_job);
        facts.turns = deploys(&facts.exchanges, &facts.stage.turning_job);
        facts.log = Log::new(facts.answers("/v1/events"), facts.sightings());
        Ok(facts)
    }

    fn note(&mut self, node: &'a str, condition: Condition, active: bool, at: Time) {
        let is_open = |spell: &&mut Spell| {
            spell.node == node && spell.condition == condition && spell.during.end.is_infinite()
        };
        match self.spells.iter_mut().find(is_open) {
            Some(spell) if !active => spell.during.end = at,
            None if active => {
                self.spells.push(Spell { node, condition, during: at..Time::INFINITY })
            }
            _ => {}
        }
    }

    pub fn spells_of(&self, node: &str) -> impl Iterator<Item = &Spell<'a>> {
        self.spells.iter().filter(move |spell| spell.node == node)
    }

    /// The successful reads whose path, without its query, ends so. Callers' windows have a check of their own.
    pub fn answers(&self, ending: &str) -> Vec<(Range<Time>, &'a Exchange, &'a Value)> {
        let read = |&(at, exchange): &Timed<'a>| {
            let path = exchange.request.path.split('?').next()?;
            let is_wanted = exchange.request.method == Method::Get
                && path.ends_with(ending)
                && !exchange.request.is_of_callers();
            Some((exchange.sent..at, exchange, exchange.outcome.success().filter(|_| is_wanted)?))
        };
        self.exchanges.iter().filter_map(read).collect()
    }

    /// Every answer that names a log position.
    pub fn sightings(&self) -> Vec<Sighting> {
        let writes = self.jobs.values().flat_map(|job| [Some(&job.submit), job.stop.as_ref()]);
        let writes = writes.flatten().chain(self.deploys.iter().map(|(_, write)| write));
        let writes = writes.map(|write| (write.index(), write.during.clone()));
        let reads = [self.answers("/v1/hosts"), self.answers("/v1/cluster")].concat();
        let reads = reads.into_iter().map(|(during, _, body)| (body["index"].as_u64(), during));
        let all = writes.chain(reads);
        all.filter_map(|(index, during)| Some(Sighting { index: index?, during })).collect()
    }
}

fn jobs<'a>(exchanges: &[Timed<'a>]) -> BTreeMap<&'a str, Job<'a>> {
    let mut attempts: BTreeMap<(&str, Method), Vec<Timed>> = BTreeMap::new();
    for &(at, exchange) in exchanges {
        if let Some(job) = exchange.request.path.strip_prefix("/v1/jobs/") {
            attempts.entry((job, exchange.request.method)).or_default().push((at, exchange));
        }
    }
    let submits = attempts.iter().filter(|((_, method), _)| *method == Method::Put);
    let job = |(&(name, _), puts): (&(&'a str, Method), &Vec<Timed<'a>>)| {
        let stop = attempts.get(&(name, Method::Delete)).map(|deletes| Write::of(deletes));
        (name, Job { spec: &puts[0].1.request.body, submit: Write::of(puts), stop })
    };
    submits.map(job).collect()
}

fn deploys<'a>(exchanges: &[Timed<'a>], job: &str) -> Vec<(&'a Value, Write<'a>)> {
    let mut attempts: BTreeMap<&Option<String>, Vec<Timed>> = BTreeMap::new();
    for &(at, put) in exchanges.iter().filter(|(_, it)| it.request.body["name"] == job) {
        attempts.entry(&put.request.key).or_default().push((at, put));
    }
    attempts.values().map(|puts| (&puts[0].1.request.body, Write::of(puts))).collect()
}

/// A JSON array's items, or none.
pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// A JSON string, or the empty one.
pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

pub fn millicores(cores: &Value) -> i64 {
    (cores.as_f64().unwrap_or(0.0) * 1e3).round() as i64
}
