//! The one function that turns suspicions and findings into caps, and their sharing among jobs.

use std::collections::BTreeMap;

use tailbound_model::{JobId, Mono, Resource};
use tailbound_wire::Shield;

use super::{
    ALL_CPU, BOTTOM, Cause, Host, Loads, Policy, Victim,
    curb::{Curb, names_culprit},
    of,
};
use crate::job::{Job, LIGHT};

/// A limit on the use of one resource, and the evidence for it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cap {
    pub rate: f64,
    /// If it is on a total, what a light user keeps.
    pub least: f64,
    pub cause: Cause,
    pub victim: JobId,
    pub basis: Basis,
    pub confidence: f64,
    pub harmful: f64,
}

impl From<Shield> for Cap {
    fn from(Shield { victim, disk_rate, .. }: Shield) -> Self {
        let (rate, cause, basis) = (disk_rate as f64, (None, Resource::Disk), Basis::Curb);
        Self { rate, least: rate, cause, victim, basis, confidence: 0.0, harmful: 0.0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    Experiment,
    /// The cause has been shown to do harm.
    Finding,
    /// It has not, but the promise cannot afford the bad windows that it would take to tell.
    Curb,
}

/// A number from 0 to 1 that is drawn anew for each job and turn.
fn lot(job: JobId, turn: u64) -> f64 {
    let mixed = (job.0 ^ turn << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 48) as f64 / 65536.0
}

impl Victim {
    /// The caps that this service needs, given the loads that would be `free`.
    ///
    /// Use of what it waits for may only grow by steps. After trouble, so may that of any cause in
    /// doubt, and until that is explained the suspects are stopped by lot, two samples at a time.
    pub fn caps(&self, policy: &Policy, id: JobId, at: (Mono, f64), free: &Loads) -> Vec<Cap> {
        let ((now, credit), mut caution, mut caps) = (at, policy.caution, Vec::new());
        let is_wary = self.trouble.is_some() || !self.findings.is_empty();
        let doubts = if is_wary { self.blames(policy, free) } else { Loads::new() };
        let mut causes: Vec<_> = self.belief.causes().collect();
        causes.sort_by(|&a, &b| of(&doubts, a).total_cmp(&of(&doubts, b)));
        let blames = self.trouble.as_ref().map(|it| self.blames(policy, &it.loads));
        let blames = blames.unwrap_or_default();
        let most = blames.iter().filter(|it| it.0.0.is_some()).fold(0.0, |most, it| it.1.max(most));
        let blame: f64 = blames.values().sum();
        let draws = blame > policy.risk && policy.affords(credit, blame);
        for cause @ (job, resource) in causes {
            caution -= of(&doubts, cause);
            let found = self.findings.get(&cause).filter(|it| now < it.until);
            let mut load = found.map_or(f64::INFINITY, |it| it.ceiling);
            if caution < 0.0 || (job.is_none() && self.exposed.contains(&resource)) {
                load = load.min(self.steps.get(&cause).copied().unwrap_or(policy.start));
            }
            let is_drawn = |job| 2.0 * most * lot(job, self.samples / 2) < of(&blames, cause);
            let load = if load < 1.0 || (draws && job.is_some_and(is_drawn)) { 0.0 } else { load };
            let (unit, mut found_in) = (BOTTOM.of(resource), self.findings.keys().map(|it| it.1));
            let least = if found_in.any(|it| it == resource) { policy.start * unit } else { LIGHT };
            caps.extend(load.is_finite().then(|| Cap {
                // It lies on a ladder, so that it seldom changes.
                rate: unit * ((8.0 * load.log2()).round() / 8.0).exp2(),
                least: if resource == Resource::Disk { least } else { unit / 2.0 },
                cause,
                victim: id,
                basis: if found.is_some() { Basis::Finding } else { Basis::Experiment },
                confidence: found.map_or(of(&doubts, cause), |it| it.confidence),
                harmful: unit * found.map_or(of(free, cause), |it| it.harmful),
            }));
        }
        caps
    }

    /// What a service has borne of paced writes says nothing of other disk use, which rises by its own steps.
    pub fn unpaced_steps(&self, id: JobId, host: &Host) -> Vec<Cap> {
        let waits = self.exposed.contains(&Resource::Disk);
        let cap = |(&job, it): (&JobId, &Job)| {
            let (cause, harmful) = ((Some(job), Resource::Disk), it.free(Resource::Disk));
            let (rate, basis) =
                (LIGHT.max(BOTTOM.disk * of(&self.steps, cause)), Basis::Experiment);
            Cap { rate, least: LIGHT, cause, victim: id, basis, confidence: 0.0, harmful }
        };
        host.jobs.iter().filter(|(_, job)| waits && !job.is_paced()).map(cap).collect()
    }

    /// The caps for the curb of one of this service's tasks. Batch work could have these `cores`.
    pub fn curbs(
        &self,
        policy: &Policy,
        id: JobId,
        curb: &Curb,
        host: &Host,
        cores: f64,
    ) -> Vec<Cap> {
        let stopped = host.jobs.keys().filter(|&&job| curb.stops(job));
        let stopped = stopped.map(|&job| (Some(job), Resource::Cache));
        let cap = |cause @ (_, resource): Cause| {
            let (unit, found) = (
                BOTTOM.of(resource),
                self.findings.get(&cause).filter(|it| names_culprit(&cause, it, host.now)),
            );
            Cap {
                rate: if cause == ALL_CPU { policy.crowd * cores } else { 0.0 },
                least: if resource == Resource::Disk { policy.start * unit } else { unit / 2.0 },
                cause,
                victim: id,
                basis: if found.is_some() { Basis::Finding } else { Basis::Curb },
                confidence: found.map_or(0.0, |it| it.confidence),
                harmful: unit * found.map_or(0.0, |it| it.harmful),
            }
        };
        curb.held.iter().copied().chain(stopped).map(cap).collect()
    }
}

/// Gives each job the lowest of the caps on it. One on a total is shared equally, as far as it is wanted.
pub(super) fn share_out(host: &Host, mut caps: Vec<Cap>) -> BTreeMap<(JobId, Resource), Cap> {
    caps.sort_by_key(|cap| cap.cause.0.is_none());
    let mut lowest = BTreeMap::<_, Cap>::new();
    for cap @ Cap { cause: (job, resource), .. } in caps {
        let jobs = || host.jobs.range(job.unwrap_or(JobId(0))..=job.unwrap_or(JobId(u64::MAX)));
        let own = |id| lowest.get(&(id, resource)).map_or(f64::INFINITY, |it| it.rate);
        // A total that has to hold leaves a newcomer its share, or that would come on top.
        let is_firm = cap.cause == ALL_CPU && cap.basis != Basis::Experiment;
        let demand = |it: &Job| match is_firm && it.history.is_short() {
            true => f64::INFINITY,
            false => it.demand(resource),
        };
        let mut wants: Vec<_> = jobs().map(|(&id, it)| demand(it).min(own(id))).collect();
        wants.sort_by(f64::total_cmp);
        let (mut left, mut share) = (cap.rate, cap.rate);
        for (served, want) in wants.iter().enumerate() {
            share = left / (wants.len() - served) as f64;
            left -= want.min(share);
        }
        for (&id, it) in jobs() {
            let is_kept = job.is_none() && (resource != Resource::Disk || it.is_light(resource));
            let rate = if is_kept { share.max(cap.least) } else { share };
            if lowest.get(&(id, resource)).is_none_or(|it| rate < it.rate) {
                lowest.insert((id, resource), Cap { rate, ..cap });
            }
        }
    }
    lowest
}
