//! The whole cluster in one summary, for `top`, the dashboard and the metrics.

use rayon::prelude::*;
use tailbound_api::{Fleet, Harvest, HostCounts, Note, PromiseStatus};
use tailbound_hierarchy::Excerpt;
use tailbound_ledger::{EventKind, Job, Standing};
use tailbound_model::{PromiseState, Resources, Target};
use tailbound_planner::{Assessment, Survey};
use tailbound_wire::Throttle;

use crate::{
    figures::{self, Hearsay},
    http::{Scope, one_by_one},
    replica::Replica,
    views::{self, millis},
};

const MAX_REFUSALS: usize = 10;

/// Refusals are looked for among this many of the newest events.
const SEARCHED_EVENTS: u64 = 20_000;

/// From the state that most needs an operator to the one that least does.
pub const WORST_FIRST: [PromiseState; 6] = [
    PromiseState::Broken,
    PromiseState::AtRisk,
    PromiseState::OverRate,
    PromiseState::Unmeasured,
    PromiseState::Probation,
    PromiseState::Holding,
];

/// The refusals are those in `scope`, so that other teams' cannot crowd them out.
pub fn summarise(replica: &Replica, survey: &Survey, scope: &Scope) -> Fleet {
    let ledger = survey.ledger;
    let (mut hosts, mut harvest) = (HostCounts::default(), Harvest::default());
    let (mut budget, mut committed) = (Resources::default(), Resources::default());
    let mut hearsay = Hearsay::default();
    let all_hosts: Vec<_> = ledger.hosts_after("").collect();
    for host in &all_hosts {
        budget += host.budget;
        committed += host.committed;
        hosts.total += 1;
        hosts.lost += u32::from(host.standing == Standing::Lost);
        hosts.draining += u32::from(host.draining);
        let Some(digest) = views::fresh_digest(survey, host) else {
            hosts.stale += 1;
            continue;
        };
        hearsay.add(digest, None);
        hosts.throttled += u32::from(digest.throttle != Throttle::None);
        harvest.committed_cpu += digest.committed_cpu.cores();
        harvest.best_effort_cpu += digest.best_effort_cpu.cores();
        harvest.leftover_cpu +=
            (host.hello.capacity.cpu - digest.committed_cpu - digest.other_cpu).cores();
    }
    let (now, recent) = (replica.hub.now(), figures::recent(replica, None));
    let services: Vec<_> = views::services(ledger).collect();
    let share = all_hosts.len().div_ceil(rayon::current_num_threads()).max(1);
    let censuses: Vec<_> = all_hosts.par_chunks(share).map(|hosts| survey.census(hosts)).collect();
    let promises = one_by_one(services).filter_map(|job| {
        promise(job, survey.assess_from(&censuses, job), &recent, hearsay.notes(job))
    });
    let mut promises: Vec<_> = promises.collect();
    let severity = |promise: &PromiseStatus| WORST_FIRST.iter().position(|it| *it == promise.state);
    let closeness = |promise: &PromiseStatus| promise.tail_ms.unwrap_or(0.0) / promise.target_ms;
    promises
        .sort_by(|a, b| severity(a).cmp(&severity(b)).then(closeness(b).total_cmp(&closeness(a))));
    let searched = ledger.kept_events().end.saturating_sub(SEARCHED_EVENTS);
    let refusals = ledger.events_from(searched, |event| {
        event.kind == EventKind::Refused && event.owner().is_none_or(|team| scope.shows(team))
    });
    let refusals = refusals.rev().take(MAX_REFUSALS).map(views::event).collect();
    Fleet {
        time: now.seconds(),
        leader: replica.leader_name().unwrap_or_default(),
        hosts,
        tasks: views::counts(ledger.counts()),
        budget: budget.into(),
        committed: committed.into(),
        harvest,
        promises,
        throttled: hearsay.throttled(ledger),
        refusals,
        skipped_events: views::skipped_events(ledger, searched),
    }
}

fn promise(
    job: &Job,
    assessment: Assessment,
    recent: &Excerpt,
    notes: Vec<Note>,
) -> Option<PromiseStatus> {
    let promise = job.spec().template.promise.as_ref()?;
    let measured = figures::measured(job, recent);
    let tail_ms = |target: &Target| {
        let mut tails = measured.as_ref()?.tails.iter();
        tails.find(|tail| tail.quantile == target.quantile.share()).map(|tail| tail.measured_ms)
    };
    let closeness = |target: &Target| tail_ms(target).unwrap_or(0.0) / millis(target.latency);
    let tightest = promise.targets.iter().max_by(|a, b| closeness(a).total_cmp(&closeness(b)))?;
    Some(PromiseStatus {
        job: job.name().clone(),
        promise: promise.to_string(),
        state: assessment.state?,
        reason: assessment.reason,
        quantile: tightest.quantile.share(),
        target_ms: millis(tightest.latency),
        tail_ms: tail_ms(tightest),
        rate: measured.as_ref().map_or(0.0, |it| it.count as f64 / it.seconds as f64),
        unheard: measured.is_none() && figures::is_unheard(job, recent),
        measured,
        notes,
        promised_rate: promise.rate,
        ready: assessment.ready,
        wanted: job.current.replicas,
    })
}
