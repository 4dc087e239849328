//! All that a host knows about one service, over its replicas here.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{Mono, Resource};

use super::{Belief, Cause, Finding, Host, Loads, Observation, Policy, Trouble, of};
use crate::{
    job::{Job, KNOBS},
    service::Service,
};

#[derive(Debug, Default)]
pub(super) struct Victim {
    pub belief: Belief,
    pub trouble: Option<Trouble>,
    pub findings: BTreeMap<Cause, Finding>,
    /// The resources that it is seen to wait for.
    pub exposed: Vec<Resource>,
    /// Whether the disk's latest heavy users all had their writeback paced.
    is_shielded: bool,
    /// What each cause may use next, while it is in doubt.
    pub steps: Loads,
    /// Until when its trouble is its own, since that went on with every job frozen.
    pub excused: Mono,
    /// Until when strain is worth an experiment, since it has had an alarm.
    alarmed: Mono,
    /// When it last had a sample, and how many.
    pub observed: Mono,
    pub samples: u64,
    /// Its tail when batch work does it no harm, and the latest good sample's strain.
    level: f64,
    strain: f64,
    /// How often it has lately had trouble of its own, and how often that was severe.
    own: (f64, f64),
    /// Running means of its latency, of how far that strays, and of what ran.
    typical: (f64, f64, Loads),
}

impl Victim {
    /// Gives every cause on the host its prior. One that has been found before is as likely as not.
    pub fn meet(&mut self, policy: &Policy, host: &Host, service: &Service) {
        self.findings.retain(|_, it| host.now.since(it.until).as_secs_f64() < policy.memory);
        self.exposed = KNOBS.into_iter().filter(|&it| service.waits_for(it)).collect();
        let heavy = host.jobs.values().filter(|job| !job.is_light(Resource::Disk));
        let are_paced = heavy.map(Job::is_paced).min().unwrap_or(self.is_shielded);
        if !std::mem::replace(&mut self.is_shielded, are_paced) && are_paced {
            self.belief.forget(|cause| cause.1 == Resource::Disk);
        }
        for it in KNOBS {
            let users = host.jobs.iter().filter(|&(&id, job)| {
                job.free(it) > 0.0 || self.findings.contains_key(&(Some(id), it))
            });
            let users: Vec<_> = users.map(|(&id, _)| Some(id)).collect();
            let culprits = self.findings.keys().filter(|key| key.1 == it && key.0.is_some());
            let lessons = policy.lesson * culprits.take(3).count() as f64;
            let prior = if self.is_at_risk(it) { policy.exposed } else { policy.prior };
            // The more jobs there are, the less likely each is to be the one.
            let each = (users.len() as f64).powf(-0.5);
            let total = (service.waits_for(it) || !users.is_empty()).then_some(None);
            for job in users.into_iter().chain(total) {
                let (share, first) = job.map_or((1.0, prior), |_| (each, prior + lessons));
                let found = f64::from(self.findings.contains_key(&(job, it)));
                let odds = [first, policy.prior.max(prior / 4.0)];
                self.belief.suspect((job, it), odds.map(|odds| found.max(share * odds)));
            }
        }
    }

    /// Whether harm through a resource is to be expected: it waits for it, and nothing shields it.
    pub fn is_at_risk(&self, resource: Resource) -> bool {
        self.exposed.contains(&resource) && !(resource == Resource::Disk && self.is_shielded)
    }

    /// The probability that each cause at these loads brings trouble like the latest. Graded harm
    /// must stand out from the noise, and be enough to make the difference.
    pub fn blames(&self, policy: &Policy, loads: &Loads) -> Loads {
        let tail = self.trouble.as_ref().map_or(3.0, |it| it.tail.min(3.0));
        let excess = ((tail - 1.0) / 2.0).max(policy.matters * self.typical.1);
        self.belief.causes().map(|it| (it, self.belief.blame(it, of(loads, it), excess))).collect()
    }

    /// Takes an observation, and returns the probability that batch work brought it trouble.
    pub fn learn(&mut self, policy: &Policy, now: Mono, credit: f64, seen: &Observation) -> f64 {
        let (alarm, tail, loads) = (seen.tail > 1.0, seen.tail, &seen.loads);
        self.level = if self.samples == 0 { tail.min(policy.strain) } else { self.level };
        // A tail that has used up most of its slack is trouble too, and breaks no window.
        let strain = (tail - self.level) / (1.0 - self.level) / policy.strain;
        let (trouble, severe) = (alarm || strain > 1.0, f64::from(tail > policy.severe));
        let novelty = severe * (1.0 - (1.0 + 2.0 * self.own.1) / (1.0 + self.own.0)).max(0.0);
        let seconds = seen.seconds.max(policy.shortest_sample);
        self.belief.learn(policy, loads, seconds, trouble.then_some(novelty));
        seen.latency.into_iter().for_each(|it| self.compare(policy, it, &seen.ran, alarm));
        (self.observed, self.samples) = (now, self.samples + 1);
        if seen.is_excuse {
            self.excused = now + Duration::from_secs_f64(policy.spell / 2.0);
        }
        let is_open = now >= self.excused;
        self.trouble.take_if(|it| !is_open || now.since(it.at).as_secs_f64() > policy.spell);
        if alarm {
            self.alarmed = now + Duration::from_secs_f64(policy.unease);
        }
        // Strain by itself makes no request late. A disk or link that it waits for may do so at the next step.
        let is_open = is_open
            && (now < self.alarmed || !self.exposed.is_empty() || !self.findings.is_empty());
        if trouble && is_open {
            self.trouble.get_or_insert_default().note(now, seen);
        }
        let doubt: f64 = self.blames(policy, loads).values().sum();
        let blame = if trouble && is_open { doubt.min(1.0) } else { 0.0 };
        if let Some(it) = &mut self.trouble {
            (it.samples, it.alarms) = (it.samples + 1, it.alarms + blame * f64::from(alarm));
        }
        if trouble {
            let (own, (all, bad)) = (1.0 - blame, self.own);
            self.own = (0.98 * all + own, 0.98 * bad + own * severe);
        }
        let is_harmed = trouble || doubt > 0.5 || self.findings.values().any(|it| now < it.until);
        if seen.is_whole && (tail < self.level || !is_harmed || loads.values().all(|&it| it < 1.0))
        {
            self.level += policy.follow.powi(2) * (tail.min(0.95) - self.level);
        }
        let retreats = blame > policy.caution && policy.affords(credit, blame);
        self.pace(policy, seen, (!trouble).then_some(strain), retreats);
        blame
    }

    /// Sets the next steps. They shrink as the tail nears strain, unless that is the service's own doing.
    fn pace(&mut self, policy: &Policy, seen: &Observation, strain: Option<f64>, retreats: bool) {
        let before = std::mem::replace(&mut self.strain, strain.unwrap_or(0.0));
        let room = strain.map_or(0.0, |it| it.max(before).max(0.0)).recip().max(1.2);
        let (growth, kept) = (room.min(policy.growth), (-seen.seconds / policy.change).exp());
        for (&cause, &load) in &seen.borne {
            let step = self.steps.entry(cause).or_insert(policy.start);
            let next = match retreats {
                true if seen.tail > 1.0 => load / policy.growth.powi(2),
                true => load * policy.trim,
                false => (load * growth).max(policy.start + (*step - policy.start) * kept),
            };
            let found = self.findings.get(&cause).filter(|it| self.observed < it.until);
            *step = found.map_or(next, |it| next.min(it.ceiling)).max(1.0);
        }
    }

    fn compare(&mut self, policy: &Policy, latency: f64, loads: &Loads, alarm: bool) {
        let (typical, noise, before) = &mut self.typical;
        if *noise == 0.0 {
            (*typical, *noise, *before) = (latency, 0.2, loads.clone());
        }
        let (change, gain) = ((latency / *typical).ln(), policy.follow);
        self.belief.compare(policy, [before, loads], change, *noise);
        // What follows an alarm is better by chance alone, so that is no point of comparison.
        if alarm {
            return;
        }
        // Nor is it noise if batch work may have done it.
        let mut totals = loads.iter().filter(|it| it.0.0.is_none());
        if totals.all(|(&it, load)| (load - of(before, it)).abs() < 4.0 + load / 3.0) {
            let strayed = (1.25 * change.abs()).clamp(0.02, 3.0 * *noise);
            *noise += (strayed - *noise) / (self.samples + 4).min(50) as f64;
        }
        *typical += gain * (latency - *typical);
        let mean = |it, load| of(before, it) * (1.0 - gain) + gain * load;
        *before = loads.iter().map(|(&it, &load)| (it, mean(it, load))).collect();
    }
}
