//! Grants, refusals, stops and reads fit one order that respects real time.
//!
//! There are two kinds of object: each job, which is live or not, and each host's free CPU. Room is
//! freed later than a stop, by the cluster itself, so releases enter the history from the log.
//!
//! After a failover, dozens of requests overlap, and a free search for their order does not end. So
//! a step on a host that names a log position must take its turn by it. That only makes the check
//! stricter: an order that is found is a true linearization, whatever the positions claim.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use porcupine_rs::{CheckResult, Model, Operation};

use super::{
    Finding,
    facts::{Facts, Job, Verdict, Write, list, millicores, text},
};
use crate::history::{Method, Outcome, Time};

const SEARCH_LIMIT: Duration = Duration::from_secs(60);

/// CPU is in millicores.
#[derive(Clone, Copy, Debug)]
enum Action {
    Submit,
    Stop {
        found: bool,
    },
    SawJob {
        live: bool,
    },
    Grant(i64),
    NoRoom(i64),
    SawFree(i64),
    /// The cluster released, resized or replaced a task, or set the budget.
    Freed(i64),
}

/// A log index, and an event's sequence within it. Reads come after every event of their index.
type Position = (u64, u64);

struct Step {
    during: Range<Time>,
    position: Option<Position>,
    action: Action,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
struct Object {
    live: bool,
    free: i64,
    turn: usize,
}

impl Model for Object {
    type State = Self;
    type Op = (Action, Option<usize>);
    type Metadata = ();

    fn init() -> Self {
        Self::default()
    }

    fn step(state: &Self, &(action, turn): &Self::Op) -> (bool, Self) {
        let mut next = Self { turn: state.turn + usize::from(turn.is_some()), ..*state };
        let fits = match action {
            Action::Submit => !std::mem::replace(&mut next.live, true),
            Action::Stop { found } => std::mem::take(&mut next.live) == found,
            Action::SawJob { live } => live == state.live,
            Action::NoRoom(cpu) => cpu > state.free,
            Action::SawFree(cpu) => cpu == state.free,
            Action::Grant(cpu) => {
                next.free -= cpu;
                next.free >= 0
            }
            Action::Freed(cpu) => {
                next.free += cpu;
                next.free >= 0
            }
        };
        (fits && turn.is_none_or(|turn| turn == state.turn), next)
    }
}

/// By the name of the job or host.
type Histories<'a> = BTreeMap<&'a str, Vec<Step>>;

pub fn check(facts: &Facts, finding: &mut Finding) {
    for sighting in facts.sightings() {
        let ago = sighting.during.start - facts.log.committed(sighting.index + 1).end;
        if ago > 0.0 {
            let said = format!("index {}, {ago:.3} s after a later one was seen", sighting.index);
            finding.fail(sighting.during.end, format!("an answer is at {said}"));
        }
    }
    let mut histories = Histories::new();
    add_jobs(facts, &mut histories);
    add_hosts(facts, &mut histories);
    let count = |wanted: fn(Action) -> bool| {
        histories.values().flatten().filter(|step| wanted(step.action)).count()
    };
    finding.evidence = format!(
        "{} operations: {} grants, {} refusals for want of room, {} reads",
        count(|_| true),
        count(|action| matches!(action, Action::Grant(_))),
        count(|action| matches!(action, Action::NoRoom(_))),
        count(|action| matches!(action, Action::SawJob { .. } | Action::SawFree(_))),
    );
    // Intervals are narrowed by log positions, and mean nothing if those are out of order.
    if finding.violations.is_empty() {
        histories.into_iter().for_each(|(name, steps)| search(name, steps, finding));
    }
}

fn search(name: &str, mut steps: Vec<Step>, finding: &mut Finding) {
    // Stable, so reads of one index stay in the order in which they ended.
    steps.sort_by_key(|step| (step.position.is_none(), step.position));
    let operation = |(turn, step): (usize, &Step)| Operation::<Object> {
        client_id: None,
        call_time: (step.during.start * 1e6) as i64,
        return_time: (step.during.end * 1e6) as i64,
        op: (step.action, step.position.map(|_| turn)),
        metadata: None,
    };
    let operations: Vec<_> = steps.iter().enumerate().map(operation).collect();
    let (result, found) = porcupine_rs::check_operations_info_timeout(&operations, SEARCH_LIMIT);
    if result == CheckResult::Ok {
        return;
    }
    let mut is_placed = vec![false; steps.len()];
    let longest = found.partial_linearizations.iter().flatten().max_by_key(|order| order.len());
    longest.into_iter().flatten().for_each(|number| is_placed[*number] = true);
    let left = steps.iter().zip(is_placed).filter(|(_, is_placed)| !is_placed);
    let first = left.map(|(step, _)| step).min_by(|a, b| a.during.end.total_cmp(&b.during.end));
    let (at, action) = first.map_or((0.0, None), |step| (step.during.end, Some(step.action)));
    finding.fail(at, format!("no order was found for {name}; the best one stops at {action:?}"));
}

/// A committed job that is tied to one host, and whose submission has a known outcome.
fn modelled<'a, 'b>(facts: &'b Facts<'a>, name: &str) -> Option<(&'a str, &'b Job<'a>)> {
    let job = facts.jobs.get(name).filter(|job| job.is_committed())?;
    (!matches!(job.submit.verdict, Verdict::Unknown)).then_some((job.host()?, job))
}

/// The part of a write's time in which its log position can have been committed.
fn narrowed(facts: &Facts, write: &Write) -> Range<Time> {
    let Range { start, end } = write.during;
    let committed = write.index().map_or(start..end, |index| facts.log.committed(index));
    start.max(committed.start)..end.min(committed.end)
}

fn add_jobs<'a>(facts: &Facts<'a>, histories: &mut Histories<'a>) {
    let mut add = |name, during, action| {
        histories.entry(name).or_default().push(Step { during, position: None, action });
    };
    for &name in facts.jobs.keys() {
        let Some((_, job)) = modelled(facts, name) else { continue };
        if job.submit.index().is_some() {
            add(name, narrowed(facts, &job.submit), Action::Submit);
        }
        match job.stop.as_ref().map(|stop| (narrowed(facts, stop), stop.verdict)) {
            Some((during, Verdict::Accepted(_))) => add(name, during, Action::Stop { found: true }),
            Some((during, Verdict::Refused(_))) => add(name, during, Action::Stop { found: false }),
            Some((during, Verdict::Unknown)) => {
                add(name, during.start..Time::INFINITY, Action::Stop { found: true });
            }
            Some((_, Verdict::TurnedAway)) | None => {}
        }
    }
    for (at, read) in facts.exchanges.iter().filter(|(_, it)| it.request.method == Method::Get) {
        let name = read.request.path.strip_prefix("/v1/jobs/").unwrap_or_default();
        let live = match &read.outcome {
            _ if modelled(facts, name).is_none() => continue,
            Outcome::Answered { status: 200, body } => !text(&body["state"]).starts_with("stop"),
            Outcome::Answered { status: 404, .. } => false,
            _ => continue,
        };
        add(name, read.sent..*at, Action::SawJob { live });
    }
}

fn add_hosts<'a>(facts: &Facts<'a>, histories: &mut Histories<'a>) {
    let mut add = |host, during, position, action| {
        histories.entry(host).or_default().push(Step { during, position, action });
    };
    let mut granted_at = BTreeMap::new();
    for booking in facts.log.bookings() {
        let (name, index) = (text(&booking.event["job"]), booking.index);
        let position = (index, booking.event["sequence"].as_u64().unwrap_or(0));
        let is_grant = booking.event["kind"] == "reserved"
            && modelled(facts, name).is_some_and(|(_, job)| job.submit.index() == Some(index));
        if is_grant {
            granted_at.insert(name, position);
        } else {
            let action = Action::Freed(booking.freed);
            add(booking.host, facts.log.committed(index), Some(position), action);
        }
    }
    for &name in facts.jobs.keys() {
        let Some((host, job)) = modelled(facts, name) else { continue };
        let during = narrowed(facts, &job.submit);
        let cpu = millicores(&job.spec["cpu"]) * job.replicas() as i64;
        if let Some(index) = job.submit.index() {
            let position = granted_at.get(name).copied().unwrap_or((index, 0));
            add(host, during, Some(position), Action::Grant(cpu));
        } else if let Verdict::Refused(answer) = job.submit.verdict
            && list(&answer["error"]["reasons"]).iter().any(|reason| reason["code"] == "cpu")
        {
            add(host, during, None, Action::NoRoom(cpu));
        }
    }
    for (during, _, answer) in facts.answers("/v1/hosts") {
        let position = answer["index"].as_u64().map(|index| (index, u64::MAX));
        for host in list(&answer["hosts"]) {
            let free = millicores(&host["budget"]["cpu"]) - millicores(&host["committed"]["cpu"]);
            add(text(&host["name"]), during.clone(), position, Action::SawFree(free));
        }
    }
}
