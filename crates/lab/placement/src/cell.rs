//! One run: the work that comes, the hosts that do it, and the tally.

use std::f64::consts::TAU;

use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{
    Case, Load,
    host::{Host, Running},
    programs::{Program, heavy_tailed},
    rivals::Rival,
    tailbound::Tailbound,
};

/// In seconds, like every time here.
pub const STEP: f64 = 0.1;
const STEPS_PER_WINDOW: u32 = 10;
/// For how long work comes.
pub const RUN: f64 = 600.0;
/// A backlog starts with this much work waiting.
const HEAD_START: f64 = 30.0;
/// At two thirds load, the longest that the rest is waited for.
const DRAIN: f64 = 1200.0;
/// The longest task of a program, as a multiple of its shortest.
const LONGEST: f64 = 24.0;

/// A shorter task's delay counts against this length, or the briefest would decide every mean.
const BRIEF: f64 = 5.0;

/// Who places the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// Idle priority, on the least loaded host.
    Static,
    /// The same, with labels that keep disk jobs from services that sync.
    Labels,
    /// Services on as few hosts as hold them, and batch work on the others.
    Pools,
    /// Knows every task's length, use and harm, and packs the services that can be hurt.
    Ceiling,
    /// The real planner and ledger.
    Tailbound,
}

/// One task to be done.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    pub job: usize,
    /// Its program, and that program's position in the case.
    pub program: Program,
    pub kind: usize,
    /// Its length at full speed.
    pub seconds: f64,
    pub submitted: f64,
}

/// A way to place work.
pub trait Scheduler {
    /// Takes a new job's tasks.
    fn submit(&mut self, tasks: Vec<Work>, rng: &mut SmallRng);
    /// Learns which tasks have finished, starts others, and returns those that it has killed.
    fn step(&mut self, now: f64, hosts: &mut [Host], finished: &[(usize, u64)]) -> Vec<Running>;
}

/// What came of a run.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// For each program: seconds of work in tasks that finished while work came.
    pub finished: Vec<f64>,
    /// Each task's time from submission to its end, over its length; harmless ones, then the others.
    pub slowdowns: [Vec<f64>; 2],
    /// Core-seconds: in all, and in attempts that were killed.
    pub spent: f64,
    pub lost: f64,
    pub kills: u32,
    /// For each service: its replicas' windows, and the expected number of bad ones.
    pub windows: Vec<(f64, f64)>,
}

fn new_job(case: &Case, kind: usize, job: usize, now: f64, rng: &mut SmallRng) -> Vec<Work> {
    let program = case.programs[kind];
    let count = (heavy_tailed(rng, 0.7, case.widest) * (5.0 / program.shortest).max(1.0)) as usize;
    if program.command.contains('%') {
        let seconds = program.shortest * heavy_tailed(rng, 1.1, LONGEST);
        return vec![Work { job, program, kind, seconds, submitted: now }; count];
    }
    // Jobs differ, and so do the tasks of one job.
    let scale = program.shortest * heavy_tailed(rng, 1.5, LONGEST.sqrt());
    let lengths = (0..count).map(|_| scale * heavy_tailed(rng, 1.5, LONGEST.sqrt()));
    lengths.map(|seconds| Work { job, program, kind, seconds, submitted: now }).collect()
}

/// The jobs of a run, latest first.
fn arrivals(case: &Case, load: Load, rng: &mut SmallRng) -> Vec<Vec<Work>> {
    let (cores, head_start) = match load {
        Load::TwoThirds => (case.leftover() * 2.0 / 3.0, 0.0),
        Load::Backlog => (1.3 * case.hosts as f64 * case.cores, HEAD_START),
    };
    let (mut jobs, mut left) = (Vec::new(), cores * (RUN + head_start));
    while left > 0.0 {
        let (kind, at) =
            (rng.random_range(0..case.programs.len()), rng.random_range(-head_start..RUN).max(0.0));
        let tasks = new_job(case, kind, jobs.len(), at, rng);
        // A task that waits for the disk counts as a core, or the disks would be overloaded.
        left -= tasks.iter().map(|it| it.seconds * it.program.uses.cores.max(1.0)).sum::<f64>();
        jobs.push(tasks);
    }
    jobs.sort_by(|a, b| b[0].submitted.total_cmp(&a[0].submitted));
    jobs
}

pub fn run(case: &Case, load: Load, policy: Policy, seed: u64) -> Tally {
    let [mut rng, mut noise] = [seed, !seed].map(SmallRng::seed_from_u64);
    let mut hosts = vec![Host::new(case); case.hosts];
    let mut scheduler: Box<dyn Scheduler> = match policy {
        Policy::Tailbound => Box::new(Tailbound::new(case, &mut hosts, seed)),
        _ => Box::new(Rival::new(case, policy, load, &mut hosts)),
    };
    let mut tally = Tally {
        finished: vec![0.0; case.programs.len()],
        windows: vec![(0.0, 0.0); case.services.len()],
        ..Tally::default()
    };
    let (mut coming, mut unfinished) =
        (arrivals(case, load, &mut rng), vec![0; case.programs.len()]);
    for step in 0_u32.. {
        let now = f64::from(step) * STEP;
        let drained = load == Load::Backlog || unfinished.iter().all(|count| *count == 0);
        if now >= RUN && (drained || now >= RUN + DRAIN) {
            break;
        }
        while let Some(tasks) = coming.pop_if(|tasks| tasks[0].submitted <= now) {
            unfinished[tasks[0].kind] += tasks.len();
            scheduler.submit(tasks, &mut noise);
        }
        let mut finished = Vec::new();
        for (at, host) in hosts.iter_mut().enumerate() {
            for (id, service, cores) in &mut host.replicas {
                let wave = (TAU * (now / RUN + *id as f64 / 12.0)).sin();
                *cores = case.replica_cores(service) * (1.0 + 0.35 * wave);
            }
            host.step(now, &mut noise);
            for task in host.tasks.extract_if(.., |task| task.done >= task.work.seconds) {
                unfinished[task.work.kind] -= 1;
                tally.finish(&task, now + STEP);
                finished.push((at, task.id));
            }
            if step % STEPS_PER_WINDOW == 0 && now < RUN {
                tally.close_window(host);
            }
        }
        for task in scheduler.step(now, &mut hosts, &finished) {
            tally.kills += 1;
            (tally.lost, tally.spent) = (tally.lost + task.spent, tally.spent + task.spent);
        }
    }
    // What never finished counts as if it had at the end, which flatters it.
    for (kind, count) in unfinished.into_iter().enumerate().filter(|_| load == Load::TwoThirds) {
        let program = &case.programs[kind];
        let slowdowns = &mut tally.slowdowns[usize::from(!program.is_harmless())];
        slowdowns.extend(std::iter::repeat_n(DRAIN / program.shortest / LONGEST, count));
    }
    tally
}

impl Tally {
    fn finish(&mut self, task: &Running, now: f64) {
        let Work { program, kind, seconds, submitted, .. } = task.work;
        self.spent += task.spent;
        self.slowdowns[usize::from(!program.is_harmless())]
            .push(1.0 + (now - submitted - seconds) / seconds.max(BRIEF));
        if now <= RUN {
            self.finished[kind] += seconds;
        }
    }

    fn close_window(&mut self, host: &mut Host) {
        for ((service, ..), risk) in host.replicas.iter().zip(host.risk.drain(..)) {
            self.windows[*service].0 += 1.0;
            self.windows[*service].1 += risk;
        }
    }
}
