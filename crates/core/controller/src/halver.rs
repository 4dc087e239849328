//! How one job is held to the floor.
//!
//! Halving a job's running time is not enough: one that keeps to a rate of its own catches up as soon
//! as it is thawed. So its use of each resource is metered against its use when it was free, which is
//! taken only from ticks in which it had nothing to catch up on.

use std::collections::VecDeque;

use tailbound_model::Resource;

use crate::{
    Use,
    floor::SHARE,
    pacer::{Pacer, Slice},
};

/// The share of its unthrottled CPU time at which the kernel stops a job that nobody paces.
const BACKSTOP_SHARE: f64 = 0.48;
/// In cores. The kernel cannot keep to a smaller quota.
const LEAST_BACKSTOP: f64 = 0.004;

/// What progress is measured by, besides running time.
const METERED: [Resource; 3] = [Resource::Cpu, Resource::Disk, Resource::Network];
/// Less than this is not metered: it cannot be told from a log, or from the cost of freezing and thawing.
const LEAST_METERED: Use = Use { cpu: 0.002, disk: 1e5, network: 2e4 };
/// In seconds. It covers a job that does two seconds' work in one call.
const MAX_DEBT: f64 = 10.0;
/// What one run costs beyond this many seconds is charged three times. Such lumps then lie so far
/// apart that a stretch which holds two of them is still under half.
const LUMP: f64 = 0.4;

/// Whoever held the floor before may just have let such a lump through, and its debt is not handed over.
/// So a job that moves bytes first waits for this many seconds.
const HANDOVER_WAIT: f64 = 2.0;

/// A job's unthrottled use is the least of its means over these numbers of ticks, so that it is
/// halved by any reasonable account of how fast it was.
const BASELINES: [usize; 3] = [20, 30, 50];
/// How many free ticks it takes to know that use.
const KNOWN_AFTER: usize = 6;
/// A job whose use is not known runs for this many ticks at a time, to get past its backlog.
const TRIAL_TICKS: u32 = 2;
/// How many such runs it gets.
const TRIAL_RUNS: usize = 4;
/// It waits for the first, so that a job which is done by then has been halved too.
const TRIAL_WAIT: f64 = TRIAL_TICKS as f64 * crate::TICK.as_secs_f64() * (1.0 / SHARE - 1.0);

/// Holds one job's running time, and its use of each resource, to the floor's share.
#[derive(Debug, Default)]
pub struct Halver {
    /// Its use in the latest ticks that it ran for whole, as it had the tick before. Newest first.
    history: VecDeque<Use>,
    /// For how many ticks it has run without a break.
    unbroken: u32,
    /// Whether another has held it to the floor since it was last observed.
    handed_over: bool,
    /// Present while the floor is on.
    hold: Option<Hold>,
}

#[derive(Debug)]
struct Hold {
    /// Its unthrottled use; zero in what is not metered.
    baseline: Use,
    time: Pacer,
    metered: [Pacer; 3],
    slice: Slice,
    /// Present while it uses something for which it has no baseline.
    trial: Option<Trial>,
}

/// What a job has used since its trial began.
#[derive(Debug, Default)]
struct Trial {
    unbroken: Vec<Use>,
    total: Use,
    seconds: f64,
}

impl Halver {
    /// For a job whose unthrottled use an earlier agent measured.
    pub fn knowing(unthrottled: Use) -> Self {
        Self {
            history: vec![unthrottled; BASELINES[0]].into(),
            handed_over: true,
            ..Self::default()
        }
    }

    /// Takes note that the keeper has stood in.
    pub fn take_over(&mut self) {
        self.handed_over = true;
    }

    /// Whether the floor is on.
    pub fn is_on(&self) -> bool {
        self.hold.is_some()
    }

    /// Applies or lifts the floor.
    pub fn set(&mut self, on: bool) {
        if on != self.is_on() {
            self.switch(on);
        }
        if std::mem::take(&mut self.handed_over)
            && let Some(hold) = &mut self.hold
            && hold.baseline.disk + hold.baseline.network > 0.0
        {
            hold.time = Pacer::owing(hold.time.debt().max(HANDOVER_WAIT));
        }
    }

    fn switch(&mut self, on: bool) {
        let known = self.unthrottled();
        self.unbroken = 0;
        self.hold = on.then(|| Hold {
            baseline: metered(known.unwrap_or_default()),
            time: Pacer::owing(if known.is_none() { TRIAL_WAIT } else { 0.0 }),
            metered: Default::default(),
            slice: Slice::CAUTIOUS,
            trial: known.is_none().then(Trial::default),
        });
    }

    /// Takes a tick of which the job ran for the share `ran`.
    pub fn observe(&mut self, seconds: f64, ran: f64, used: Use) {
        self.unbroken = if ran >= 1.0 { self.unbroken.saturating_add(1) } else { 0 };
        let free = (self.unbroken > 1).then_some(used);
        match &mut self.hold {
            Some(hold) => {
                hold.charge(seconds, ran, used);
                hold.learn(seconds, used, free);
            }
            None => {
                free.into_iter().for_each(|used| self.history.push_front(used));
                self.history.truncate(BASELINES[2]);
            }
        }
    }

    /// The share of the next tick for which the job may run.
    pub fn share(&self) -> f64 {
        let Some(hold) = &self.hold else { return 1.0 };
        let owes = hold.metered.iter().chain([&hold.time]).any(|pacer| pacer.debt() > 0.0);
        match hold.trial {
            Some(_) if (1..TRIAL_TICKS).contains(&self.unbroken) => 1.0,
            _ if owes => 0.0,
            Some(_) => 1.0,
            None => hold.slice.share(),
        }
    }

    /// Takes note that only this share of the job's tasks is left.
    pub fn shrink(&mut self, share: f64) {
        let uses = self.history.iter_mut().chain(self.hold.as_mut().map(|hold| &mut hold.baseline));
        uses.for_each(|used| *used = used.map(|rate| rate * share));
    }

    /// While the floor is on, the cores that halve the job by themselves. Whatever a job is bound
    /// by, it needs CPU time in proportion to its progress.
    pub fn backstop(&self) -> Option<f64> {
        let before = self.hold.as_ref().filter(|hold| hold.trial.is_none())?.baseline;
        // A job that was idle has no speed to halve, and may be about to start its work.
        (before != Use::default()).then(|| (before.cpu * BACKSTOP_SHARE).max(LEAST_BACKSTOP))
    }

    /// What the job uses when it is free, if that is known.
    pub fn unthrottled(&self) -> Option<Use> {
        if let Some(hold) = &self.hold {
            return Some(hold.baseline).filter(|&known| known != Use::default());
        }
        let means = BASELINES.map(|ticks| mean(self.history.iter().take(ticks))).into_iter();
        let least = means.reduce(|least, mean| least.zip(mean, f64::min));
        least.filter(|_| self.history.len() >= KNOWN_AFTER)
    }
}

impl Hold {
    fn charge(&mut self, seconds: f64, ran: f64, used: Use) {
        let mut cost = self.time.charge(ran, SHARE, seconds, MAX_DEBT);
        for (pacer, resource) in self.metered.iter_mut().zip(METERED) {
            let (rate, allowed) = (used.of(resource), self.baseline.of(resource) * SHARE);
            if allowed > 0.0 {
                let lump = (rate - allowed * LUMP / seconds).max(0.0);
                cost = cost.max(pacer.charge(rate + 2.0 * lump, allowed, seconds, MAX_DEBT));
            }
        }
        if ran > 0.0 {
            self.slice.adapt(cost);
        }
    }

    /// Finds a baseline for whatever the job has begun to use under the floor.
    fn learn(&mut self, seconds: f64, used: Use, free: Option<Use>) {
        let is_new = |&resource: &Resource| {
            self.baseline.of(resource) == 0.0 && metered(used).of(resource) > 0.0
        };
        let Some(trial) = &mut self.trial else {
            self.trial = METERED.iter().any(is_new).then(Trial::default);
            return;
        };
        trial.unbroken.extend(free);
        trial.total = trial.total.zip(used, |total, rate| total + rate * seconds);
        trial.seconds += seconds;
        if trial.unbroken.len() >= TRIAL_RUNS {
            // Work that comes in lumps falls due while the job is frozen, and shows only in the total.
            let overall = metered(trial.total.map(|total| total / trial.seconds));
            let or = |first: f64, second: f64| if first > 0.0 { first } else { second };
            let least = trial.unbroken.iter().copied().reduce(|a, b| a.zip(b, f64::min));
            let found = metered(least.unwrap_or_default()).zip(overall, or);
            (self.baseline, self.trial) = (self.baseline.zip(found, or), None);
        }
    }
}

/// `used` without what is too little to meter.
fn metered(used: Use) -> Use {
    used.zip(LEAST_METERED, |rate, least| if rate >= least { rate } else { 0.0 })
}

fn mean<'a>(ticks: impl ExactSizeIterator<Item = &'a Use>) -> Use {
    let count = ticks.len() as f64;
    ticks.fold(Use::default(), |sum, used| sum.zip(*used, |sum, used| sum + used / count))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Use = Use { cpu: 0.0, disk: 6.5e6, network: 0.0 };

    /// A job that keeps to a rate, in seconds of its work.
    #[derive(Clone, Copy, Debug)]
    struct Steady {
        /// How much it makes up for after a delay, and how many times faster than its rate.
        catches_up: f64,
        speed: f64,
        /// It works once in this many ticks.
        every: u32,
        backlog: f64,
        ticks: u32,
    }

    impl Steady {
        /// The work that it does in each tick.
        fn run(&mut self, halver: &mut Halver, ticks: usize) -> Vec<f64> {
            let tick = |_| {
                self.ticks += 1;
                let due = if self.ticks.is_multiple_of(self.every) { self.every } else { 0 };
                self.backlog = (self.backlog + 0.1 * f64::from(due)).min(self.catches_up);
                let ran = halver.share();
                let done = self.backlog.min(ran * 0.1 * self.speed);
                self.backlog -= done;
                halver.observe(0.1, ran, RATE.map(|rate| rate * done / 0.1));
                done
            };
            (0..ticks).map(tick).collect()
        }
    }

    fn jobs() -> impl Iterator<Item = Steady> {
        [
            (1.0, 30.0, 1),
            (1.0, 1e6, 1),
            (2.0, 1e6, 1),
            (1e3, 100.0, 1),
            (1.0, 1e6, 10),
            (0.1, 3.0, 1),
        ]
        .into_iter()
        .map(|(catches_up, speed, every)| Steady {
            catches_up,
            speed,
            every,
            backlog: 0.0,
            ticks: 0,
        })
    }

    #[track_caller]
    fn assert_halved(job: &mut Steady, halver: &mut Halver) {
        let work = job.run(halver, 600);
        let most =
            work.windows(50).map(|ticks| ticks.iter().sum::<f64>() / 5.0).fold(0.0, f64::max);
        let kept = work.iter().sum::<f64>() / 60.0;
        assert!(most <= 0.5 && kept > 0.05, "{job:?} kept {kept}, and {most} of some 5 s");
    }

    #[test]
    fn a_job_that_catches_up_is_halved_in_breach_after_breach() {
        for mut job in jobs() {
            let mut halver = Halver::default();
            for _ in 0..3 {
                job.run(&mut halver, 60);
                halver.set(true);
                assert_halved(&mut job, &mut halver);
                halver.set(false);
            }
        }
    }

    #[test]
    fn so_it_is_by_the_next_agent_although_it_has_a_backlog() {
        for mut job in jobs() {
            let mut earlier = Halver::default();
            job.run(&mut earlier, 60);
            let mut halver = Halver::knowing(earlier.unthrottled().unwrap());
            halver.set(true);
            job.backlog = 1.0;
            job.run(&mut halver, 10);
            assert_halved(&mut job, &mut halver);
        }
    }

    #[test]
    fn no_handover_lets_it_through_sooner() {
        for mut job in jobs() {
            let mut halver = Halver::default();
            job.run(&mut halver, 60);
            let mut work = 0.0;
            for _ in 0..10 {
                halver = Halver::knowing(halver.unthrottled().unwrap());
                halver.set(true);
                work += job.run(&mut halver, 15).iter().sum::<f64>();
            }
            assert!(work <= 7.5, "{job:?} did {work} of 15 s");
        }
    }

    #[test]
    fn so_is_one_that_comes_or_begins_its_work_under_the_floor() {
        for (mut job, idle_ticks) in jobs().flat_map(|job| [(job, 0), (job, 40)]) {
            let mut halver = Halver::default();
            halver.set(true);
            (0..idle_ticks).for_each(|_| halver.observe(0.1, halver.share(), Use::default()));
            job.run(&mut halver, 40);
            assert_halved(&mut job, &mut halver);
        }
    }
}
