//! Each host's grants, refusals, stops and reads fit one order that respects real time.
//!
//! The model is a host's free CPU and its set of live jobs. Room is freed later than a stop, by the
//! cluster itself, so releases enter the history from the log. A write's interval is narrowed to
//! when its log position can have been committed, which keeps the search small and can only make
//! the check stricter.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use porcupine_rs::{CheckResult, Model, Operation};

use super::{
    Finding,
    facts::{Facts, Job, Verdict, Write, list, millicores, text},
};
use crate::history::{Method, Outcome, Time};

const SEARCH_LIMIT: Duration = Duration::from_secs(60);

/// Jobs are numbered, and CPU is in millicores.
#[derive(Clone, Debug)]
enum Step {
    Grant {
        job: usize,
        cpu: i64,
    },
    NoRoom {
        cpu: i64,
    },
    Stop {
        job: usize,
        found: bool,
    },
    SawJob {
        job: usize,
        live: bool,
    },
    SawFree(i64),
    /// The cluster released, resized or replaced a task, or set the budget.
    Freed(i64),
}

#[derive(Clone, Debug, Default, Hash, PartialEq, Eq)]
struct Host {
    free: i64,
    live: BTreeSet<usize>,
}

impl Model for Host {
    type State = Self;
    type Op = Step;
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, step: &Step) -> (bool, Self) {
        let mut next = state.clone();
        let fits = match *step {
            Step::Grant { job, cpu } => {
                next.free -= cpu;
                next.live.insert(job)
            }
            Step::NoRoom { cpu } => cpu > state.free,
            Step::Stop { job, found } => next.live.remove(&job) == found,
            Step::SawJob { job, live } => state.live.contains(&job) == live,
            Step::SawFree(cpu) => cpu == state.free,
            Step::Freed(cpu) => {
                next.free += cpu;
                true
            }
        };
        (fits && next.free >= 0, next)
    }
}

type Histories<'a> = BTreeMap<&'a str, Vec<(Range<Time>, Step)>>;

pub fn check(facts: &Facts, finding: &mut Finding) {
    for sighting in facts.sightings() {
        let since = facts.log.committed(sighting.index + 1).end;
        if since < sighting.during.start {
            let (index, ago) = (sighting.index, sighting.during.start - since);
            let said =
                format!("an answer is at index {index}, {ago:.3} s after a later one was seen");
            finding.fail(sighting.during.end, said);
        }
    }
    let mut histories = Histories::new();
    add_jobs(facts, &mut histories);
    add_books(facts, &mut histories);
    let count = |wanted: fn(&Step) -> bool| {
        histories.values().flatten().filter(|(_, step)| wanted(step)).count()
    };
    finding.evidence = format!(
        "{} operations: {} grants, {} refusals for want of room, {} reads",
        count(|_| true),
        count(|step| matches!(step, Step::Grant { .. })),
        count(|step| matches!(step, Step::NoRoom { .. })),
        count(|step| matches!(step, Step::SawJob { .. } | Step::SawFree(_))),
    );
    // The intervals were narrowed by log positions, and mean nothing if those are out of order.
    if finding.violations.is_empty() {
        histories.iter().for_each(|(host, history)| search(host, history, finding));
    }
}

fn search(host: &str, history: &[(Range<Time>, Step)], finding: &mut Finding) {
    let operation = |(during, step): &(Range<Time>, Step)| Operation::<Host> {
        client_id: None,
        call_time: (during.start * 1e6) as i64,
        return_time: (during.end * 1e6) as i64,
        op: step.clone(),
        metadata: None,
    };
    let operations: Vec<_> = history.iter().map(operation).collect();
    let (result, found) = porcupine_rs::check_operations_info_timeout(&operations, SEARCH_LIMIT);
    if result == CheckResult::Ok {
        return;
    }
    let orders = found.partial_linearizations.iter().flatten();
    let longest: BTreeSet<_> =
        orders.max_by_key(|order| order.len()).into_iter().flatten().collect();
    let left = history.iter().enumerate().filter(|(number, _)| !longest.contains(number));
    let first = left.map(|(_, left)| left).min_by(|a, b| a.0.end.total_cmp(&b.0.end));
    let (at, step) = first.map_or((0.0, None), |(during, step)| (during.end, Some(step)));
    finding.fail(at, format!("the search for an order on {host} ended {result:?}, at {step:?}"));
}

/// The committed jobs that are tied to one host, with their numbers.
fn modelled<'a, 'b>(facts: &'b Facts<'a>) -> BTreeMap<&'a str, (usize, &'a str, &'b Job<'a>)> {
    let jobs = facts.jobs.iter().enumerate().filter(|(_, (_, job))| {
        job.is_committed() && !matches!(job.submit.verdict, Verdict::Unknown)
    });
    jobs.filter_map(|(number, (name, job))| Some((*name, (number, job.host()?, job)))).collect()
}

fn add_jobs<'a>(facts: &Facts<'a>, histories: &mut Histories<'a>) {
    let narrowed = |write: &Write| {
        let Range { start, end } = write.during;
        let committed = write.index().map_or(start..end, |index| facts.log.committed(index));
        start.max(committed.start)..end.min(committed.end)
    };
    let jobs = modelled(facts);
    for &(job, host, known) in jobs.values() {
        let cpu = millicores(&known.spec["cpu"]) * known.replicas() as i64;
        let history = histories.entry(host).or_default();
        match known.submit.verdict {
            Verdict::Accepted(_) => {
                history.push((narrowed(&known.submit), Step::Grant { job, cpu }))
            }
            Verdict::Refused(answer)
                if list(&answer["error"]["reasons"]).iter().any(|it| it["code"] == "cpu") =>
            {
                history.push((narrowed(&known.submit), Step::NoRoom { cpu }));
            }
            _ => {}
        }
        if let Some(stop) = known.stop.as_ref().filter(|stop| stop.during.end < facts.settled) {
            let found = matches!(stop.verdict, Verdict::Accepted(_));
            history.push((narrowed(stop), Step::Stop { job, found }));
        }
    }
    for (at, read) in facts.exchanges.iter().filter(|(_, it)| it.request.method == Method::Get) {
        let name = read.request.path.strip_prefix("/v1/jobs/").unwrap_or_default();
        let Some(&(job, host, _)) = jobs.get(name) else { continue };
        let live = match &read.outcome {
            Outcome::Answered { status: 200, body } => !text(&body["state"]).starts_with("stop"),
            Outcome::Answered { status: 404, .. } => false,
            _ => continue,
        };
        histories.entry(host).or_default().push((read.sent..*at, Step::SawJob { job, live }));
    }
}

fn add_books<'a>(facts: &Facts<'a>, histories: &mut Histories<'a>) {
    let jobs = modelled(facts);
    for booking in facts.log.bookings() {
        let job = jobs.get(text(&booking.event["job"]));
        let is_grant = booking.event["kind"] == "reserved"
            && job.is_some_and(|(_, _, job)| job.submit.index() == Some(booking.index));
        if !is_grant {
            let step = (facts.log.committed(booking.index), Step::Freed(booking.freed));
            histories.entry(booking.host).or_default().push(step);
        }
    }
    for (during, _, answer) in facts.answers("/v1/hosts") {
        for host in list(&answer["hosts"]) {
            let free = millicores(&host["budget"]["cpu"]) - millicores(&host["committed"]["cpu"]);
            let step = (during.clone(), Step::SawFree(free));
            histories.entry(text(&host["name"])).or_default().push(step);
        }
    }
}
