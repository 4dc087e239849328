//! Each job's cap, when it is next tried, and what it teaches about the next job.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono, Resource};
use tailbound_wire::Ground;

use super::{
    Host, Policy, after, seconds,
    trial::{Question, Verdict},
};
use crate::{
    TICK, Use, floor,
    job::{Job, KNOBS},
    service::Service,
};

/// A job that uses this share of its cap would probably use more.
const PRESSING: f64 = 0.5;
/// A job that may not have even this much is stopped.
const LEAST: Use = Use { cpu: 0.012, disk: 2e6, network: 5e4 };
/// These count as equally heavy use.
const HEAVY: Use = Use { cpu: 1.0, disk: 5e7, network: 5e6 };
/// No cap stands untried for more seconds than this.
const LONGEST: f64 = 1000.0;
/// A lesson is followed while it has this weight.
const FRESH: f64 = 0.4;

/// A limit on the resource that a job uses most. Jobs that are due together are tried together.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cap {
    pub victim: JobId,
    pub resource: Resource,
    /// What the job may use between trials and in its next one, and what it used in the last.
    pub rate: f64,
    pub next: f64,
    pub used: f64,
    pub due: Mono,
    pub question: Question,
    pub proof: Option<Proof>,
    /// One for each trial that found harm, and more if it broke a window.
    strikes: i32,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Proof {
    pub ground: Ground,
    pub confidence: f64,
    pub harmful_rate: f64,
    /// Whether the job would at least double the victim's latency.
    pub is_grave: bool,
    pub lowered: Mono,
}

impl Cap {
    pub fn new(victim: JobId, resource: Resource, rate: f64) -> Self {
        let (used, due, question, proof, strikes) = Default::default();
        Self { victim, resource, rate, next: 2.0 * rate, used, due, question, proof, strikes }
    }

    /// Whether the job would use more than its trial lets it.
    pub fn holds_back(&self, host: &Host, id: JobId) -> bool {
        // A writer that syncs meets its cap twice: as it writes, and as that is flushed.
        let share = if self.resource == Resource::Disk { PRESSING / 2.0 } else { PRESSING };
        self.used >= share * self.next * if host.floor_on { floor::SHARE } else { 1.0 }
            || (self.resource == Resource::Cache
                && self.next < host.jobs[&id].unthrottled(self.resource))
    }

    /// Has its next trial start below the rate at which its group did harm.
    pub fn step_back(&mut self, policy: &Policy) {
        let lower =
            (self.next.min(self.used) / policy.growth).max(self.rate).max(LEAST.of(self.resource));
        self.next = if self.question == Question::Room { lower } else { self.next };
    }

    /// Sets its rate, and when that is next tried.
    pub fn hold(&mut self, policy: &Policy, now: Mono, rate: f64) {
        let (least, wait) =
            (LEAST.of(self.resource), policy.probation * 2f64.powi(self.strikes.max(2) - 2));
        self.rate = if rate < least { 0.0 } else { rate };
        self.next = if self.question == Question::Room { rate.max(least) } else { f64::INFINITY };
        self.due = after(now, wait.min(LONGEST));
    }
}

/// What the latest jobs have shown of a resource.
#[derive(Clone, Copy, Debug)]
struct Lesson {
    victim: JobId,
    /// The rate at which the next job starts, and until when one that wants more is held untried, to what.
    rate: f64,
    barred: (Mono, f64),
    /// One for each job that did harm. It fades with time, and with each job that does none.
    weight: f64,
}

#[derive(Debug, Default)]
pub(super) struct Caps {
    pub all: BTreeMap<JobId, Cap>,
    lessons: BTreeMap<Resource, Lesson>,
}

/// The rate at which a stopped job comes back, if `bearable` is thought safe.
fn first_rate(policy: &Policy, job: &Job, resource: Resource, bearable: f64) -> f64 {
    let most = if resource == Resource::Disk { policy.first_disk } else { f64::MAX };
    let most = most.min(policy.first_step * job.unthrottled(resource));
    bearable.min(most).max(most / policy.growth).max(LEAST.of(resource))
}

impl Caps {
    /// Drops what is for a service that is not `busy`, or a job that is long gone.
    pub fn forget(&mut self, policy: &Policy, host: &Host, busy: impl Fn(JobId) -> bool) {
        self.lessons.values_mut().for_each(|it| it.weight *= policy.kept(TICK));
        self.lessons.retain(|_, it| busy(it.victim));
        let is_kept = |id, cap: &Cap| {
            host.jobs.contains_key(&id) || seconds(cap.due, host.now) < policy.memory
        };
        self.all.retain(|&id, cap| busy(cap.victim) && is_kept(id, cap));
    }

    /// Whether a job has lately done harm through `resource`.
    pub fn is_wary(&self, resource: Resource) -> bool {
        self.lessons.get(&resource).is_some_and(|it| it.weight > FRESH)
    }

    /// Starts jobs low on a resource that is in question: on a device whenever they turn to it, and on
    /// the CPU when they arrive. Returns the rates for those that have no cap on it yet.
    pub fn meet(&mut self, policy: &Policy, host: &Host) -> Use {
        let [_, disk, network] = KNOBS.map(|resource| {
            let waiting =
                host.services.values().find(|it| it.waits_for(resource)).map(|it| it.spec.job);
            let rate = policy.first_disk * HEAVY.of(resource) / HEAVY.disk;
            let first =
                waiting.map(|victim| Lesson { victim, rate, barred: (Mono(0), 0.0), weight: 0.0 });
            let lesson =
                self.lessons.get(&resource).filter(|it| it.weight > FRESH || first.is_some());
            let Some(Lesson { victim, rate, barred, .. }) = lesson.copied().or(first) else {
                return f64::INFINITY;
            };
            for (&id, job) in host.jobs.iter() {
                let is_free = self.all.get(&id).is_none_or(|it| it.rate.is_infinite());
                let presses =
                    resource != Resource::Cache && job.latest.of(resource) > PRESSING * rate;
                let is_new = resource == Resource::Cache && job.history.is_empty();
                let mut cap = Cap::new(victim, resource, rate);
                if host.now < barred.0 {
                    let (ground, lowered) = (Ground::TotalUse, host.now);
                    cap.proof = Some(Proof {
                        ground,
                        confidence: 0.5,
                        harmful_rate: rate,
                        is_grave: true,
                        lowered,
                    });
                    (cap.due, cap.rate) = barred;
                }
                self.all.extend((is_free && (presses || is_new)).then_some((id, cap)));
            }
            rate
        });
        Use { cpu: f64::INFINITY, disk, network }
    }

    /// Stops every job that has not been found harmful until its trial, which starts near the `share`
    /// of its use. Returns them, with the likeliest causes last.
    pub fn suspect(
        &mut self,
        policy: &Policy,
        host: &Host,
        service: &Service,
        share: f64,
    ) -> Vec<JobId> {
        let mut parts = [Vec::new(), Vec::new()];
        for (&id, job) in host.jobs.iter().filter(|(_, job)| job.lock.is_none()) {
            let weight = |it| {
                job.wants.of(it) / HEAVY.of(it) * if service.waits_for(it) { 10.0 } else { 1.0 }
            };
            let resource = KNOBS
                .into_iter()
                .fold(Resource::Cache, |a, b| if weight(b) > weight(a) { b } else { a });
            let (used, old) = (job.wants.of(resource), self.all.get(&id));
            if old.is_none_or(|it| it.proof.is_none()) {
                let (next, strikes) = (
                    first_rate(policy, job, resource, share * used),
                    old.map_or(0, |it| it.strikes),
                );
                self.all.insert(
                    id,
                    Cap { next, used, strikes, ..Cap::new(service.spec.job, resource, 0.0) },
                );
                let is_new =
                    job.history.mean(host.now - 50 * TICK, host.now - 20 * TICK).of(resource)
                        < used / 4.0;
                parts[usize::from(resource != Resource::Cache || is_new || strikes > 0)].push(id);
            }
        }
        parts.concat()
    }

    /// Has some jobs tried: together, or `apart` in halves, which for three is one by one.
    pub fn queue(&mut self, now: Mono, jobs: &[JobId], apart: bool) {
        let size = if jobs.len() > 3 { jobs.len().div_ceil(2) } else { 1 };
        for (number, id) in jobs.iter().enumerate() {
            let turn = if apart { number / size } else { 0 };
            self.all.entry(*id).and_modify(|cap| cap.due = now + Duration::from_nanos(turn as u64));
        }
    }

    /// The jobs to try next. Under the floor a harmful one would seem harmless.
    pub fn due(&self, host: &Host) -> Vec<JobId> {
        let is_due = |(id, cap): &(&JobId, &Cap)| {
            let is_cpu = cap.resource == Resource::Cache && cap.rate.is_finite();
            let binds = |job: &Job| {
                is_cpu
                    || job.tightest() == Some(cap.resource)
                    || job.latest.of(cap.resource) >= PRESSING * cap.rate
            };
            cap.due <= after(host.now, 0.01)
                && !(host.floor_on && cap.proof.is_some())
                && host.jobs.get(id).is_some_and(binds)
        };
        let turn = |cap: &Cap| (cap.proof.is_some(), cap.due, cap.victim);
        let first = self.all.iter().filter(is_due).map(|(_, cap)| turn(cap)).min();
        self.all
            .iter()
            .filter(is_due)
            .filter(|(_, cap)| Some(turn(cap)) == first)
            .map(|(&id, _)| id)
            .collect()
    }

    /// Takes a job's trial a step further.
    pub fn raise(&mut self, host: &Host, id: JobId, growth: f64) {
        let Some(cap) = self.all.get_mut(&id).filter(|cap| cap.holds_back(host, id)) else {
            return;
        };
        let is_whole = cap.resource == Resource::Cache
            && cap.next * growth >= host.jobs[&id].unthrottled(cap.resource);
        let passed = cap.next * (growth / 2.0).max(1.0);
        cap.next *= if is_whole { f64::INFINITY } else { growth };
        // What a device has borne stands, even if the burst or the job ends before the trial does.
        if cap.resource != Resource::Cache && cap.proof.is_none() {
            cap.rate = cap.rate.max(passed);
            let cap = *cap;
            self.teach(&cap, 1.0);
        }
    }

    /// Lets later jobs start at this cap, once the harm that others did has faded.
    fn teach(&mut self, &Cap { victim, resource, rate, .. }: &Cap, fade: f64) {
        let lesson = self.lessons.entry(resource).or_insert(Lesson {
            victim,
            rate,
            barred: (Mono(0), 0.0),
            weight: 0.0,
        });
        lesson.weight *= fade;
        lesson.rate = if lesson.weight > FRESH { lesson.rate } else { lesson.rate.max(rate) };
    }

    /// Frees a job that has passed its trial. On a device it keeps the cap that it did not reach, so
    /// that a later spike is tried from below too.
    pub fn pass(&mut self, now: Mono, id: JobId) {
        let Some(cap) = self.all.get_mut(&id) else { return };
        let (Cap { victim, resource, strikes, .. }, is_cpu) =
            (*cap, cap.resource == Resource::Cache);
        if !is_cpu && cap.used < PRESSING / 4.0 * cap.rate.max(LEAST.of(resource)) {
            let rate = cap.rate.max(LEAST.of(resource));
            return (cap.rate, cap.next, cap.due) = (rate, 2.0 * rate, after(now, 1.0));
        }
        let rate = if is_cpu { f64::INFINITY } else { cap.rate.max(6.0 * cap.used) };
        *cap = Cap { strikes, ..Cap::new(victim, resource, rate) };
        let cap = *cap;
        self.teach(&cap, 0.85);
    }

    /// Caps a job where the effect that was `found`, taken as proportional, fits its room. `luck` is
    /// how often the victim has bad windows anyway. Returns the effect at full speed.
    pub fn hold(
        &mut self,
        policy: &Policy,
        host: &Host,
        (id, ground): (JobId, Ground),
        (service, luck): (&Service, f64),
        found: Verdict,
    ) -> f64 {
        let Some(cap) = self.all.get_mut(&id) else { return 0.0 };
        let (now, job, resource, pair) = (host.now, &host.jobs[&id], cap.resource, found.pair);
        let (used, effect) = (
            cap.used.min(cap.next).max(LEAST.of(resource)),
            pair.rise.exp_m1().max(policy.least_effect),
        );
        let (whole, bearable) =
            (job.unthrottled(resource).max(used), used * (pair.room / effect).min(1.0));
        let rate = match resource {
            _ if !found.by_misses && effect * whole < 0.5 * used => {
                bearable.clamp(0.3 * whole, 0.6 * whole)
            }
            _ if !found.by_misses => bearable.min(0.6 * whole),
            Resource::Cache => bearable / policy.growth,
            // A long stall comes of one large write, however slowly that is made.
            _ if effect > 4.0 * (1.0 + pair.slack) || cap.question != Question::Room => 0.0,
            _ => {
                (cap.next.min(whole.max(cap.rate)) / policy.growth.powi(2)).max(LEAST.of(resource))
            }
        };
        // Its victim may only be between two bursts, so a proven cap rises slowly.
        let rate = if cap.proof.is_some() {
            rate.min(1.5 * cap.rate.max(LEAST.of(resource)))
        } else {
            rate
        };
        let luck = if found.by_misses { luck } else { 0.0 };
        let confidence = (-(-found.evidence).exp_m1() * (1.0 - luck)).clamp(0.5, 0.99);
        let harmful_rate =
            if found.by_misses { used } else { used * pair.slack.max(pair.room) / effect };
        let (victim, is_grave) = (service.spec.job, effect * whole >= used);
        (cap.victim, cap.proof) =
            (victim, Some(Proof { ground, confidence, harmful_rate, is_grave, lowered: now }));
        let broke = i32::from(found.by_misses) * if resource == Resource::Cache { 1 } else { 2 };
        cap.strikes += if luck < 0.4 { 1 + broke } else { 0 };
        cap.hold(policy, now, rate);
        if is_grave {
            let weight = (1.0 + self.lessons.get(&resource).map_or(0.0, |it| it.weight)).min(3.0);
            let bars = resource == Resource::Disk && found.by_misses;
            let barred = after(now, f64::from(bars) * policy.probation * weight.powi(3) / 2.0);
            let held = if weight > 1.0 + FRESH { rate } else { rate.max(policy.first_disk) };
            let rate = if bars {
                held.max(policy.first_disk)
            } else {
                first_rate(policy, job, resource, rate / 2.0)
            };
            self.lessons.insert(resource, Lesson { victim, rate, barred: (barred, held), weight });
        }
        effect * whole / used
    }

    /// Lowers the proven caps that protect `victim`, by a factor for the CPU and one for a device.
    /// Returns whether any of those jobs was running.
    pub fn cut(&mut self, policy: &Policy, host: &Host, victim: JobId, by: [f64; 2]) -> bool {
        let mut any = false;
        for (id, cap) in
            self.all.iter_mut().filter(|(_, cap)| cap.victim == victim && cap.rate > 0.0)
        {
            let (resource, rate) =
                (cap.resource, cap.rate * by[usize::from(cap.resource != Resource::Cache)]);
            let Some((job, proof)) = host.jobs.get(id).zip(cap.proof.as_mut()) else { continue };
            let runs = job.used.of(resource) > 0.1 * cap.rate;
            if runs
                && rate < cap.rate
                && seconds(proof.lowered, host.now)
                    > if resource == Resource::Disk { 5.0 * policy.disk_lag } else { 1.0 }
            {
                proof.lowered = host.now;
                let is_worth =
                    rate >= job.unthrottled(resource) * policy.first_step / policy.growth;
                cap.hold(policy, host.now, if is_worth { rate } else { 0.0 });
                self.lessons.entry(resource).and_modify(|it| it.barred.1 = it.barred.1.min(rate));
            }
            any |= runs;
        }
        any
    }

    /// Lifts the caps that have not helped `victim`. A grave one stays, but is tried again soon.
    pub fn lift(&mut self, policy: &Policy, now: Mono, victim: JobId) {
        self.all.retain(|_, cap| cap.victim != victim || cap.proof.is_none_or(|it| it.is_grave));
        for cap in self.all.values_mut().filter(|cap| cap.victim == victim) {
            let Some(proof) = &mut cap.proof else { continue };
            (proof.confidence, cap.strikes, cap.due) =
                (0.5, cap.strikes.min(2), cap.due.min(after(now, policy.probation)));
        }
    }
}
