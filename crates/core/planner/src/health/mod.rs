//! Keeps each host's health record: whether it flaps, loses packets or has turned slow.
//!
//! `signs` notes, as measurements arrive, which hosts are worth a look. `diagnosis` compares one of those
//! with other hosts. This module turns what keeps being found into records in the ledger:
//!
//! ```text
//! well --(batch work frozen in vain)--> sick --(calm)--> probation --(a replica holds)--> well
//! ```

mod diagnosis;
mod signs;

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{
    Change, Freeze, Health, Host, HostChange, HostId, Sickness, Standing, Symptom,
};
use tailbound_model::{HostName, Millicores, Mono};

use crate::Survey;
pub(crate) use diagnosis::most;
use diagnosis::{Finding, diagnose, has_recovered};
pub(crate) use signs::{Outages, Suspects};

/// At most one host in this many is sick at once, and at least one may be. More is a fault of something else.
const SICK_DIVISOR: u32 = 20;
/// A symptom counts once it has been found at this many more reviews than not. Reviews come twice a second.
const PERSISTENT: i8 = 5;
/// Figures about the network cover several seconds, so one burst must not be enough.
const PERSISTENT_ON_NETWORK: i8 = 16;
/// After a freeze is ordered, queues and measurements get this long to clear. It ends after the next time.
const FREEZE_SETTLING: Duration = Duration::from_secs(6);
const FREEZE_LENGTH: Duration = Duration::from_secs(10);
/// A freeze that the host did not carry out is tried again after this long.
const FREEZE_RETRY: Duration = Duration::from_secs(60);
/// Best-effort work that uses less CPU than this is not running.
const STOPPED: Millicores = Millicores(20);
/// A sick host is tried again after this long without a symptom, doubled for each relapse up to an hour.
const CALM: Duration = Duration::from_secs(60);
const MAX_RELAPSES: u8 = 6;
/// The most suspects, and the most hosts that are being followed, that one review looks at. The rest have the next turns.
const REVIEWED: usize = 256;

/// What this leader has lately found of one host.
#[derive(Clone, Copy, Debug)]
struct Chart {
    /// Rises with each review that finds a symptom, and falls with each that does not.
    score: i8,
    last_symptom: Mono,
    reviewed: Mono,
}

/// Reviews hosts' health for one term as leader.
#[derive(Clone, Debug, Default)]
pub(crate) struct HealthReview {
    charts: BTreeMap<HostId, Chart>,
    last_suspect: Option<HostName>,
}

/// How many more hosts may be marked sick, and how many more have their batch work frozen.
struct Allowance {
    sick: usize,
    frozen: usize,
}

fn take(left: &mut usize) -> bool {
    left.checked_sub(1).map(|rest| *left = rest).is_some()
}

impl HealthReview {
    /// Looks at the hosts that show a sign of trouble or have a record, and at no others.
    pub(crate) fn review(&mut self, survey: &Survey) -> Vec<Change> {
        let Survey { ledger, fleet, now } = *survey;
        let mut hosts =
            Vec::from_iter(ledger.ailing_hosts().filter(|it| it.standing == Standing::Present));
        let most = (ledger.host_slots() / SICK_DIVISOR).max(1) as usize;
        let left =
            |has: fn(&Host) -> bool| most.saturating_sub(hosts.iter().filter(|it| has(it)).count());
        let mut allowance = Allowance {
            sick: left(|host| host.sickness().is_some()),
            frozen: left(|host| matches!(host.freeze(), Some(Freeze::Ordered(_)))),
        };
        // A host that has shown a symptom does not wait for its turn among all suspects.
        hosts
            .extend(self.charts.keys().map(|id| ledger.host(*id)).filter(|it| it.health.is_none()));
        hosts.sort_by_key(|host| self.charts.get(&host.id).map(|chart| chart.reviewed));
        hosts.truncate(REVIEWED);
        for name in fleet.suspects.after(self.last_suspect.take().as_ref()).take(REVIEWED) {
            hosts.extend(ledger.host_named(name.as_str()).filter(|it| {
                it.health.is_none() && it.is_open() && !self.charts.contains_key(&it.id)
            }));
            self.last_suspect = Some(name.clone());
        }
        let mut changes = Vec::new();
        for host in hosts {
            // A new leader carries on with a test that is under way, and begins a calm spell again.
            let score = if host.freeze().is_some() { PERSISTENT } else { 0 };
            let chart = self.charts.entry(host.id).or_insert(Chart {
                score,
                last_symptom: now,
                reviewed: now,
            });
            let before = host.health.as_deref().cloned().unwrap_or_default();
            let health = chart.review(survey, host, &before, &mut allowance);
            changes.extend(
                (health != before)
                    .then_some(Change::Host(HostChange::SetHealth { host: host.id, health })),
            );
        }
        self.charts.retain(|id, chart| chart.score > 0 || ledger.host(*id).health.is_some());
        changes
    }
}

impl Chart {
    fn review(
        &mut self,
        survey: &Survey,
        host: &Host,
        before: &Health,
        allowance: &mut Allowance,
    ) -> Health {
        let (finding, now) = (diagnose(survey, host), survey.ledger.stamp().steady);
        self.reviewed = survey.now;
        self.score =
            (self.score + if finding.is_some() { 1 } else { -1 }).clamp(0, PERSISTENT_ON_NETWORK);
        // Silence is no sign of health.
        if finding.is_some() || survey.fresh(host).is_none() {
            self.last_symptom = survey.now;
        }
        let mut health = Health { freeze: self.follow_freeze(survey, host), ..before.clone() };
        let is_due = |it: &Finding| match it.symptom {
            Symptom::Flapping => true,
            Symptom::Slow => self.score >= PERSISTENT,
            Symptom::PacketLoss | Symptom::Unreachable => self.score >= PERSISTENT_ON_NETWORK,
        };
        if let Some(Finding { symptom, reason, blames_host }) = finding.filter(is_due)
            && host.sickness().is_none()
        {
            let is_cleared =
                matches!(health.freeze, Some(Freeze::InVain(_))) || !has_batch(survey, host);
            if symptom != Symptom::Flapping && !is_cleared {
                if health.freeze.is_none() && take(&mut allowance.frozen) {
                    health.freeze = Some(Freeze::Ordered(now));
                }
            } else if blames_host && take(&mut allowance.sick) {
                let relapses =
                    before.sickness.as_ref().map_or(0, |it| (it.relapses + 1).min(MAX_RELAPSES));
                health.sickness =
                    Some(Sickness { symptom, reason, since: now, relapses, on_probation: false });
            }
        } else if let Some(sickness) = &mut health.sickness {
            let calm = survey.now.since(self.last_symptom);
            sickness.on_probation |= calm >= CALM * (1 << sickness.relapses.min(MAX_RELAPSES));
            if sickness.on_probation && calm >= CALM && has_recovered(survey, host, sickness) {
                health.sickness = None;
            }
        }
        health
    }

    /// The next state of the host's freeze. Its result stands for as long as the trouble does.
    fn follow_freeze(&mut self, survey: &Survey, host: &Host) -> Option<Freeze> {
        let (freeze, now) = (host.freeze()?, survey.ledger.stamp().steady);
        match freeze {
            Freeze::Ordered(at) if survey.since(at) < FREEZE_SETTLING => {
                self.score = PERSISTENT;
                Some(freeze)
            }
            Freeze::Ordered(at) if survey.since(at) < FREEZE_LENGTH => Some(freeze),
            Freeze::Ordered(_) if self.score <= PERSISTENT || self.last_symptom < survey.now => {
                self.score = 0;
                None
            }
            Freeze::Ordered(_) if is_batch_stopped(survey, host) => Some(Freeze::InVain(now)),
            Freeze::Ordered(_) => Some(Freeze::Unconfirmed(now)),
            Freeze::InVain(_) => (self.score > 0).then_some(freeze),
            Freeze::Unconfirmed(at) => (survey.since(at) < FREEZE_RETRY).then_some(freeze),
        }
    }
}

fn is_batch_stopped(survey: &Survey, host: &Host) -> bool {
    survey.fresh(host).is_some_and(|(view, _)| {
        let is_idle = |it: &tailbound_wire::BatchUse| {
            it.cpu < STOPPED && it.disk_bytes + it.network_bytes == 0
        };
        view.digest.batch.iter().all(|it| it.allowed == 0.0 || is_idle(it))
    })
}

fn has_batch(survey: &Survey, host: &Host) -> bool {
    host.tasks.values().any(|task| !task.class.is_committed()) || !is_batch_stopped(survey, host)
}

/// Whether best-effort work is known not to cause the host's present trouble.
pub(crate) fn is_batch_cleared(survey: &Survey, host: &Host) -> bool {
    matches!(host.freeze(), Some(Freeze::InVain(_))) || !has_batch(survey, host)
}
