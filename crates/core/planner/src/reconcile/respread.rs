//! Spreads a service's replicas again when a host that they had to leave comes back, or another joins.

use std::{collections::BTreeMap, time::Duration};

use tailbound_ledger::{Host, Transaction};
use tailbound_model::Class;

use super::roster::Roster;
use crate::{
    Planner, Survey,
    placement::{Opening, eligible_hosts, grant_on, zone_of},
};

/// A host must have been open for this long, so that one which comes and goes attracts nothing.
const OPEN_FOR: Duration = Duration::from_secs(30);
/// The search walks over all hosts, so each job has its turn in one second of this many.
const TURN_SECONDS: u64 = 10;

impl Planner {
    /// Moves the job's most crowded replica to an emptier zone or host, replacement first.
    ///
    /// One that is where its submission put it stays there. Only a host that opened after the
    /// replica was placed will do, so this never undoes a move that was made for a reason.
    pub(super) fn respread(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) {
        let job = roster.job;
        // A move would cost it its working folder, or a gap in its service.
        if job.class() == Class::Reserved || job.spec().stops_first() {
            return;
        }
        let second = survey.ledger.stamp().steady.0 / 1000;
        if !(second + job.id.0).is_multiple_of(TURN_SECONDS) || !roster.is_whole() {
            return;
        }
        let zone_of = |host: &Host| zone_of(job, host);
        let (mut in_zone, mut on_host) = (BTreeMap::new(), BTreeMap::new());
        for replica in roster.filled() {
            *in_zone.entry(zone_of(replica.host)).or_insert(0_u32) += 1;
            *on_host.entry(replica.host.id).or_insert(0_u32) += 1;
        }
        let crowding = |host: &Host| {
            let (zone, host) = (in_zone.get(&zone_of(host)), on_host.get(&host.id));
            (zone.copied().unwrap_or(0), host.copied().unwrap_or(0))
        };
        let later = roster.filled().filter(|it| {
            it.task.assigned_index > job.declared_index || survey.ledger.track(it.task).unasked
        });
        let crowded = later.max_by_key(|it| (crowding(it.host), it.task.assigned));
        let Some(mover) = crowded else { return };
        let (zone_mates, host_mates) = (crowding(mover.host).0 - 1, crowding(mover.host).1 - 1);
        if host_mates == 0 && (zone_mates == 0 || job.spec().spread.is_none()) {
            return;
        }
        let is_emptier = |host: &Host| {
            let (in_zone, on_host) = crowding(host);
            let itself = u32::from(zone_of(host) == zone_of(mover.host));
            (in_zone - itself, on_host) < (zone_mates, host_mates)
        };
        let opened = eligible_hosts(survey.ledger, &job.spec().require, &mut self.rng)
            .filter(|host| host.opened > mover.task.assigned)
            .filter(|host| survey.since(host.opened) >= OPEN_FOR && is_emptier(host));
        for host in opened {
            let reason = format!(
                "spreads the replicas: {} has {}, and {}, which opened {} s ago, has {}",
                mover.host.name(),
                host_mates + 1,
                host.name(),
                survey.since(host.opened).as_secs(),
                crowding(host).1
            );
            if grant_on(survey, transaction, job, &Opening::moving(mover.task, reason), host) {
                return;
            }
        }
    }
}
