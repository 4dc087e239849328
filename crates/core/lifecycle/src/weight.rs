//! Gives a committed task its CPU weight: that of its reservation, or far less while it overruns.
//!
//! Weights in proportion to reservations give each task its share on average, but a neighbour that
//! always wants more then leaves a service nothing for its bursts. So use beyond a reservation
//! comes last. Nothing is capped: an overrunning task still gets whatever the others leave, and
//! has its whole weight back as soon as it has made up for the excess.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tailbound_model::{Class, JobId, Millicores, Mono};
use tailbound_wire::TaskAssignment;

/// The most that a task can owe, in seconds of its reservation. Its neighbours' bursts can hold it
/// below that reservation until this much is repaid.
const MAX_DEBT: f64 = 2.0;
/// Reserved work overruns from this share of its reservation on. The agent and other processes take
/// some of a full host, so even a job that wants every CPU may get a little less than it reserved.
const RESERVED_SHARE: f64 = 0.9;
/// The most that a task weighs which has no reservation. On any host that is enough against best-effort work.
const UNRESERVED: u32 = 100;
/// The kernel shares a class's weight among CPUs by the weights on each. A CPU that has less than this
/// part of the neighbours' would give best-effort work a real share.
const OF_NEIGHBOURS: u32 = 16;
/// A task that overruns loses most of its weight all the same.
const LEAST_DIVISOR: u32 = 4;
/// A task hogs once it has overrun for this long, and used at least these cores all the while.
const HOG_TIME: Duration = Duration::from_secs(3);
const HOG_CORES: f64 = 0.3;

/// A host's committed tasks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Company {
    /// What they reserve together.
    pub reserved: Millicores,
    /// Whether any has a promise, or is waited for by one.
    pub serves_a_promise: bool,
}

/// How far one committed task has run ahead of its reservation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrun {
    /// The last reading: its time, and the CPU time used until then.
    read: Option<(Mono, Duration)>,
    /// In seconds of its reservation.
    debt: f64,
    /// The same, beyond the whole of its reservation.
    excess: f64,
    /// That reservation.
    reserved: Millicores,
    yielding: bool,
    /// For how long it has both yielded and been busy.
    hogged: Duration,
}

impl Overrun {
    /// Takes a reading of the task's CPU time, and returns the cores that it should weigh as.
    pub fn weigh(
        &mut self,
        now: Mono,
        used: Duration,
        class: Class,
        reserved: Millicores,
        company: Company,
    ) -> Millicores {
        // A service that has outgrown its size yields later, and still comes before reserved work.
        let (share, grace, divisor) = match class {
            Class::Guaranteed => (1.0, 1.0, 8),
            Class::Reserved | Class::BestEffort => (RESERVED_SHARE, 0.1, 64),
        };
        if let Some((then, before)) = self.read.replace((now, used)) {
            let spent = used.saturating_sub(before).as_secs_f64() / reserved.cores().max(0.001);
            let due = share * now.since(then).as_secs_f64();
            self.debt = (self.debt + spent - due).clamp(0.0, MAX_DEBT);
            self.excess =
                (self.excess + spent - now.since(then).as_secs_f64()).clamp(0.0, MAX_DEBT);
            let is_busy = used.saturating_sub(before) >= now.since(then).mul_f64(HOG_CORES);
            self.hogged = if self.yielding && is_busy {
                self.hogged + now.since(then)
            } else {
                Duration::ZERO
            };
        }
        // What it used beyond a size that was found too small is no excess.
        let before = std::mem::replace(&mut self.reserved, reserved);
        self.debt = if reserved > before { 0.0 } else { self.debt };
        self.yielding = self.debt > if self.yielding { 0.0 } else { grace };
        let least = company.reserved.0.saturating_sub(reserved.0) / OF_NEIGHBOURS;
        match reserved.0 {
            0 => Millicores(least.min(UNRESERVED)),
            all if self.yielding => {
                Millicores(least.clamp(all / divisor, all / LEAST_DIVISOR).max(1))
            }
            _ => reserved,
        }
    }

    /// Whether to mark it idle, besides that weight. However little a task that never sleeps weighs,
    /// the kernel leaves it a whole CPU, and queues a service's threads on the others. What a promise
    /// waits for is never marked, since services would then be woken on its CPU.
    ///
    /// It is marked only for a promise's sake, and only while it has had more than all of its reservation.
    /// A task that was set aside has none.
    pub fn comes_last(&self, class: Class, is_waited_for: bool, company: Company) -> bool {
        let hogs = self.yielding && self.hogged >= HOG_TIME && self.excess > 0.0;
        self.reserved == Millicores(0)
            || (class == Class::Reserved && !is_waited_for && company.serves_a_promise && hogs)
    }
}

/// The CPU weight of each job among a host's running best-effort `tasks`.
///
/// One team's jobs share a crowded host equally. Between teams each job weighs what it counts against
/// its team's share, or a team would win CPU by splitting its work into more jobs.
pub fn job_weights<'a>(
    tasks: impl Iterator<Item = &'a TaskAssignment>,
) -> BTreeMap<JobId, Millicores> {
    let (mut weights, mut teams) = (BTreeMap::<_, Millicores>::new(), BTreeSet::new());
    for task in tasks {
        *weights.entry(task.job).or_default() += task.share;
        teams.insert(task.job_name.team());
    }
    if teams.len() == 1 {
        weights.values_mut().for_each(|weight| *weight = Millicores(1000));
    }
    weights
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALONE: Company = Company { reserved: Millicores(0), serves_a_promise: false };
    const BESIDE_A_PROMISE: Company = Company { serves_a_promise: true, ..ALONE };

    /// The weights of a task that reserves 1.6 cores, and uses these cores in successive seconds.
    fn weights(class: Class, cores: &[f64]) -> Vec<u32> {
        let (mut overrun, mut now, mut used) = (Overrun::default(), Mono(0), Duration::ZERO);
        overrun.weigh(now, used, class, Millicores(1600), ALONE);
        let second = |cores: &f64| {
            (now, used) = (now + Duration::from_secs(1), used + Duration::from_secs_f64(*cores));
            overrun.weigh(now, used, class, Millicores(1600), ALONE).0
        };
        cores.iter().map(second).collect()
    }

    #[test]
    fn a_task_within_its_reservation_keeps_its_weight() {
        assert_eq!(weights(Class::Reserved, &[1.4, 1.55, 1.3, 0.0, 1.4]), [1600; 5]);
        assert_eq!(weights(Class::Guaranteed, &[1.2, 3.0, 0.8, 1.2, 1.2]), [1600; 5]);
    }

    #[test]
    fn an_overrun_yields_until_it_is_repaid_however_long_it_lasted() {
        let mut cores = vec![4.0; 100];
        cores.extend([1.6, 0.2, 0.2, 0.2]);
        assert_eq!(weights(Class::Reserved, &cores)[99..], [25, 25, 25, 25, 1600]);
        assert_eq!(weights(Class::Guaranteed, &cores)[99..], [200, 200, 200, 200, 1600]);
    }

    #[test]
    fn a_reserved_task_that_a_full_host_holds_just_under_its_reservation_yields_too() {
        assert_eq!(weights(Class::Reserved, &[1.55, 1.55, 1.55]), [1600, 25, 25]);
    }

    #[test]
    fn an_overrun_alone_never_brings_a_weight_down_to_that_of_an_idle_task() {
        for (reserved, least) in [(50, 1), (0, 0)] {
            let mut overrun = Overrun::default();
            let mut weigh = |time| {
                overrun.weigh(Mono(0) + time, time, Class::Reserved, Millicores(reserved), ALONE)
            };
            weigh(Duration::ZERO);
            assert_eq!(weigh(Duration::from_secs(1)), Millicores(least));
        }
    }

    #[test]
    fn only_reserved_work_that_keeps_a_cpu_busy_and_that_nothing_waits_for_comes_last() {
        for (class, is_waited_for, cores, last) in [
            (Class::Reserved, false, vec![1.0; 6], true),
            (Class::Reserved, false, vec![1.0; 2], false),
            (Class::Reserved, false, vec![0.2; 60], false),
            (Class::Reserved, false, [vec![1.0; 6], vec![0.0]].concat(), false),
            (Class::Reserved, true, vec![1.0; 60], false),
            (Class::Guaranteed, false, vec![1.0; 60], false),
        ] {
            let (mut overrun, mut now, mut used) = (Overrun::default(), Mono(0), Duration::ZERO);
            for cores in [0.0].iter().chain(&cores) {
                (now, used) =
                    (now + Duration::from_secs(1), used + Duration::from_secs_f64(*cores));
                overrun.weigh(now, used, class, Millicores(100), ALONE);
            }
            assert_eq!(
                overrun.comes_last(class, is_waited_for, BESIDE_A_PROMISE),
                last,
                "{class:?} {cores:?}"
            );
        }
    }

    /// The weight of a reserved task that has used one core for a minute, and whether it comes last.
    fn after_a_busy_minute(reserved: u32, company: Company) -> (u32, bool) {
        let mut overrun = Overrun::default();
        let weigh = |time| {
            overrun.weigh(Mono(0) + time, time, Class::Reserved, Millicores(reserved), company)
        };
        let weights = Vec::from_iter((0..60).map(Duration::from_secs).map(weigh));
        (weights[59].0, overrun.comes_last(Class::Reserved, false, company))
    }

    #[test]
    fn a_busy_task_stays_well_above_best_effort_work_unless_it_overruns_beside_a_promise() {
        let plain = Company { reserved: Millicores(2_600), ..ALONE };
        let promised = Company { serves_a_promise: true, ..plain };
        assert_eq!(after_a_busy_minute(300, plain), (75, false));
        assert_eq!(after_a_busy_minute(1_000, promised), (100, false));
        assert_eq!(after_a_busy_minute(300, promised), (75, true));
        assert_eq!(after_a_busy_minute(0, promised), (100, true));
    }

    #[test]
    fn a_service_that_has_grown_to_its_size_has_its_whole_weight_at_once() {
        let mut overrun = Overrun::default();
        let weights = (0..).zip([250, 250, 250, 1130]).map(|(second, reserved)| {
            let time = Duration::from_secs(second);
            overrun.weigh(Mono(0) + time, time, Class::Guaranteed, Millicores(reserved), ALONE).0
        });
        assert_eq!(Vec::from_iter(weights), [250, 31, 31, 1130]);
    }

    #[test]
    fn idle_time_earns_no_right_to_overrun_later() {
        assert_eq!(weights(Class::Reserved, &[0.0, 0.0, 0.0, 2.0]), [1600, 1600, 1600, 25]);
    }
}
