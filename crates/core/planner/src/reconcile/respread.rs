//! Spreads a service's replicas again once a deploy, a drain or a lost zone has crowded them.

use std::{collections::BTreeMap, time::Duration};

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_ledger::{Host, Job, Transaction};
use tailbound_model::Class;

use super::roster::Roster;
use crate::{
    Planner, Survey,
    measured::Replica,
    placement::{Opening, eligible_hosts, grant_on},
};

/// A host must have been open for this long, so that one which comes and goes attracts nothing.
const OPEN_FOR: Duration = Duration::from_secs(30);
/// A replica that was moved for a reason goes to no host that it could have chosen, for this long.
const MOVE_MEMORY: Duration = Duration::from_secs(900);
/// The most hosts that one visit looks at.
const SAMPLE: usize = 128;

impl Planner {
    /// Moves the job's most crowded replica to the emptiest zone or host, replacement first.
    ///
    /// One that is where the job's first submission put it stays there, unless all share that host.
    pub(super) fn respread<'a>(
        &mut self,
        survey: &Survey<'a>,
        transaction: &mut Transaction,
        roster: &Roster<'a>,
    ) {
        let job = roster.job;
        // A move would cost it its working folder, or a gap in its service.
        if job.class() == Class::Reserved || job.spec().stops_first() || !roster.is_whole() {
            return;
        }
        let zone_of = |host: &'a Host| host.hello.labels.get(job.spec().spread.as_ref()?);
        let (mut in_zone, mut on_host) = (BTreeMap::new(), BTreeMap::new());
        for replica in roster.filled() {
            *in_zone.entry(zone_of(replica.host)).or_insert(0_u32) += 1;
            *on_host.entry(replica.host.id).or_insert(0_u32) += 1;
        }
        let crowding = |host: &'a Host| {
            let (zone, host) = (in_zone.get(&zone_of(host)), on_host.get(&host.id));
            (zone.copied().unwrap_or(0), host.copied().unwrap_or(0))
        };
        let movable = roster.filled().filter(|it| {
            on_host.len() == 1 || it.task.revision > 1 || survey.ledger.track(it.task).unasked
        });
        let crowded = movable.max_by_key(|it| (crowding(it.host), it.task.assigned));
        let Some(mover) = crowded else { return };
        let (zone_mates, host_mates) = (crowding(mover.host).0 - 1, crowding(mover.host).1 - 1);
        if host_mates == 0 && (zone_mates == 0 || job.spec().spread.is_none()) {
            return;
        }
        let mates_on = |host: &'a Host| {
            let (in_zone, on_host) = crowding(host);
            (in_zone - u32::from(zone_of(host) == zone_of(mover.host)), on_host)
        };
        let moves = roster
            .filled()
            .filter(|it| it.host.id == mover.host.id && survey.ledger.track(it.task).is_move);
        let moved =
            moves.map(|it| it.task.assigned).max().filter(|at| survey.since(*at) < MOVE_MEMORY);
        let sample = eligible_hosts(survey.ledger, &job.spec().require, &mut self.rng).take(SAMPLE);
        // Another zone is worth more than a host for writers.
        let is_gathered = survey.should_gather(job);
        let is_for_writers =
            |host| is_gathered && mates_on(host).0 >= zone_mates && survey.bears_writers(host);
        let mut emptier = Vec::from_iter(sample.filter(|host| {
            mates_on(host) < (zone_mates, host_mates)
                && Some(host.opened) > moved
                && !is_for_writers(host)
        }));
        emptier.sort_by_key(|host| (mates_on(host), host.opened));
        for host in emptier {
            let reason = format!(
                "spreads the replicas: {} has {}, and {} has {}",
                mover.host.name(),
                host_mates + 1,
                host.name(),
                crowding(host).1
            );
            let mut trial = transaction.clone();
            if grant_on(survey, &mut trial, job, &Opening::moving(mover.task, reason), host) {
                // The best host is worth the wait, or a zone's first host to return would get them all.
                if survey.since(host.opened) >= OPEN_FOR {
                    *transaction = trial;
                }
                return;
            }
        }
    }
}

impl<'a> Survey<'a> {
    /// Says so if several `replicas` all share one host, though the job may run on another.
    pub(crate) fn piled_up(&self, job: &'a Job, replicas: &[Replica]) -> Option<String> {
        let [first, _, ..] = replicas else { return None };
        let is_piled = replicas.iter().all(|it| it.host.id == first.host.id)
            && job.current.replicas > 1
            && eligible_hosts(self.ledger, &job.spec().require, &mut SmallRng::seed_from_u64(0))
                .take(SAMPLE)
                .any(|host| host.id != first.host.id && self.suits(host, job).is_ok());
        is_piled.then(|| {
            format!(
                "all {} replicas are on {}, so its loss would stop the service",
                replicas.len(),
                first.host.name()
            )
        })
    }
}
