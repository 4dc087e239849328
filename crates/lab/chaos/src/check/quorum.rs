//! A server without a majority refuses within 5 s, and a cluster with one comes back.

use std::collections::{BTreeMap, BTreeSet};

use super::{CLOCK_SLACK, Finding, facts::Facts, spread};
use crate::history::{Condition, Exchange, Method, Time};

const REFUSAL_SECONDS: f64 = 5.0;
const DOCUMENTED_STATUSES: [u16; 5] = [200, 404, 409, 503, 504];
/// The faults that begin with the leader's death.
const FAILOVERS: [&str; 2] = ["leader-kill", "leader-vanish"];

pub fn check_refusals(facts: &Facts, finding: &mut Finding) {
    let (mut asked, mut slowest) = (0, 0.0f64);
    let mut keys = BTreeSet::new();
    for &(at, exchange) in &facts.exchanges {
        let Exchange { sent, server, request, outcome } = exchange;
        let (status, took) = (outcome.status(), at - sent);
        let is_repeat = request.key.as_ref().is_some_and(|key| !keys.insert(key));
        let mut fail = |what: &str| {
            let (method, path) = (request.method, &request.path);
            let said = format!("{method:?} {path} at {server} gave {outcome:?} after {took:.2} s");
            finding.fail(*sent, format!("{what}: {said}"));
        };
        if status.is_some_and(|status| !DOCUMENTED_STATUSES.contains(&status)) {
            fail("a status that does not fit the request");
        }
        let is_stopped = facts.spells_of(server).any(|spell| {
            spell.condition != Condition::CutOff
                && spell.during.start - CLOCK_SLACK < at
                && *sent < spell.during.end + CLOCK_SLACK
        });
        if is_stopped || request.path == "/v1/health" {
            continue;
        }
        if status == Some(503) {
            slowest = slowest.max(took);
        }
        let is_due = |end: Time| at.min(sent + REFUSAL_SECONDS) < end - CLOCK_SLACK;
        let is_cut_off = facts
            .spells_of(server)
            .any(|spell| spell.during.start + CLOCK_SLACK < *sent && is_due(spell.during.end));
        asked += usize::from(is_cut_off);
        // Any server may know how an earlier attempt with the same key came out.
        let is_proper = status == Some(503) || (is_repeat && outcome.is_final());
        if is_cut_off && !is_proper {
            fail("not refused on the minority side");
        } else if (is_cut_off || status == Some(503)) && took > REFUSAL_SECONDS {
            fail("refused too late");
        }
    }
    finding.evidence =
        format!("{asked} requests on a minority side; the slowest 503 took {slowest:.2} s");
}

pub fn check_recovery(facts: &Facts, finding: &mut Finding) {
    for (at, what) in &facts.stuck {
        finding.fail(*at, format!("gave up waiting for {what}"));
    }
    if facts.settled.is_infinite() {
        finding.fail(facts.began, "the recording has no end".to_owned());
    }
    let mut failovers: BTreeMap<&str, Vec<f64>> = BTreeMap::new();
    for &(death, name) in facts.faults.iter().filter(|(_, name)| FAILOVERS.contains(name)) {
        failovers.entry(name).or_default().push(next_admission(facts, death) - death);
    }
    finding.evidence = format!("{} faults", facts.faults.len());
    for (name, seconds) in failovers {
        let (trials, spread) = (seconds.len(), spread(seconds));
        finding.evidence += &format!("; admission after {name} ({trials}x): {spread}");
    }
}

/// When the first promise was acknowledged that was submitted after the leader was known to be dead.
fn next_admission(facts: &Facts, fault: Time) -> Time {
    let is_death = |condition, start| condition == Condition::Down && start >= fault;
    let dead = facts.spells.iter().find(|spell| is_death(spell.condition, spell.during.start));
    let dead = dead.map_or(fault, |spell| spell.during.start);
    let admitted = facts.exchanges.iter().filter(|(_, exchange)| {
        exchange.request.method == Method::Put && exchange.outcome.success().is_some()
    });
    let jobs = admitted.filter_map(|(_, put)| facts.jobs.get(put.request.body["name"].as_str()?));
    let mut later = jobs.filter(|job| job.is_guaranteed() && job.submit.during.start > dead);
    later.next().map_or(Time::INFINITY, |job| job.submit.during.end)
}
