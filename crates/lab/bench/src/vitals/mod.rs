//! Watches the machine itself: where its CPUs' time goes, and what each batch task gets of it.

mod groups;
mod own;

use std::{
    collections::BTreeMap,
    fs, io,
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use groups::{Groups, Reading};
pub(crate) use own::BENCHMARK;
use own::Own;
use tailbound_isolation::CpuSet;

use crate::{
    clock::Clock,
    record::{Spent, Vital, Watched},
    trial::Run,
};

/// So the samples fall in turn on each third of the controller's 100 ms.
const SAMPLES_A_SECOND: u32 = 3;

/// What the host's cgroups are named by, once it has them.
pub(crate) type Key = Arc<OnceLock<String>>;

/// Some CPUs' seconds since the machine started.
#[derive(Default)]
pub(crate) struct Times {
    pub busy: f64,
    interrupts: f64,
    stolen: f64,
    /// With `disk`.
    idle: f64,
    disk: f64,
}

pub(crate) fn read(cpus: &CpuSet) -> io::Result<Times> {
    let mut total = Times::default();
    for line in fs::read_to_string("/proc/stat")?.lines().flat_map(|it| it.strip_prefix("cpu")) {
        let fields: Vec<f64> = line.split(' ').map_while(|field| field.parse().ok()).collect();
        if let [cpu, user, nice, system, idle, wait, irq, soft, stolen, ..] = fields[..]
            && cpus.iter().any(|ours| ours as f64 == cpu)
        {
            total.busy += (user + nice + system + irq + soft) / 100.0;
            total.interrupts += (irq + soft) / 100.0;
            total.stolen += stolen / 100.0;
            total.idle += (idle + wait) / 100.0;
            total.disk += wait / 100.0;
        }
    }
    Ok(total)
}

struct Sample {
    at: f64,
    times: Times,
    groups: Reading,
}

/// Watches each scored second, on a thread that ends with the run.
pub(crate) fn watch(run: Run, cpus: CpuSet, key: Key) -> thread::JoinHandle<io::Result<Watched>> {
    let groups = Groups::own();
    thread::spawn(move || {
        let sample = |second: u64, step: u32| {
            let due =
                Duration::from_secs(second) + Duration::from_secs(1) * step / SAMPLES_A_SECOND;
            thread::sleep((run.zero() + due).saturating_sub(Clock::now()));
            let groups = key.get().map(|key| groups.read(key, &cpus)).unwrap_or_default();
            read(&cpus).map(|times| Sample { at: run.now(), times, groups })
        };
        let (mut watched, mut tasks, mut own) =
            (Watched::default(), BTreeMap::new(), Own::default());
        let mut before = sample(0, 0)?;
        own.since_last();
        for second in 0..run.setting.seconds {
            let mut vital = Vital::default();
            for step in 1..=SAMPLES_A_SECOND {
                let after = sample(second, step)?;
                account(&before, &after, &mut vital, &mut tasks);
                before = after;
            }
            for (name, used) in own.since_last() {
                *(if name == BENCHMARK { &mut vital.benchmark } else { &mut vital.own }) += used;
                *watched.processes.entry(name).or_default() += used;
            }
            watched.seconds.push(vital.rounded());
        }
        Ok(Watched { tasks: tasks.into_values().collect(), ..watched })
    })
}

/// Adds the time between two samples. A task can use one CPU, so idle time is put down to a throttle
/// as far as tasks under a limit could have used it. The rest is a wait for the disk, or for a task.
fn account(before: &Sample, after: &Sample, vital: &mut Vital, all: &mut BTreeMap<PathBuf, Spent>) {
    let change = |part: fn(&Sample) -> f64| (part(after) - part(before)).max(0.0);
    let tasks = after.groups.tasks.iter().map(|(group, task)| {
        let earlier = before.groups.tasks.get(group);
        let used = task.cpu - earlier.map_or(0.0, |it| it.cpu);
        let is_held = task.is_limited && earlier.is_some();
        (group, task.pid, used, if is_held { (change(|it| it.at) - used).max(0.0) } else { 0.0 })
    });
    let (idle, held) = (change(|it| it.times.idle), tasks.clone().map(|it| it.3).sum::<f64>());
    let throttled = idle.min(held);
    let disk = change(|it| it.times.disk).min(idle - throttled);
    vital.busy += change(|it| it.times.busy);
    vital.interrupts += change(|it| it.times.interrupts);
    vital.stolen += change(|it| it.times.stolen);
    vital.services += change(|it| it.groups.services);
    vital.batch += change(|it| it.groups.batch);
    vital.throttled += throttled;
    vital.disk += disk;
    vital.vacant += idle - throttled - disk;
    for (group, pid, used, lacked) in tasks {
        let spent = all.entry(group.clone()).or_default();
        spent.task = spent.task.take().or_else(|| identify(pid));
        spent.cpu += used;
        spent.throttled += if lacked > 0.0 { lacked * throttled / held } else { 0.0 };
    }
}

/// The job and index that a task's process was given.
fn identify(pid: u32) -> Option<(String, usize)> {
    let variables = fs::read_to_string(format!("/proc/{pid}/environ")).ok()?;
    let find = |name| variables.split('\0').find_map(|it| it.strip_prefix(name));
    Some((find("TAILBOUND_JOB=")?.into(), find("TAILBOUND_TASK_INDEX=")?.parse().ok()?))
}

/// For this thread and whatever it starts.
pub(crate) fn confine(cpus: impl IntoIterator<Item = usize>) -> io::Result<()> {
    let mut mask = rustix::thread::CpuSet::new();
    cpus.into_iter().for_each(|cpu| mask.set(cpu));
    Ok(rustix::thread::sched_setaffinity(None, &mask)?)
}

/// For this thread and whatever it starts.
pub(crate) fn schedule(policy: i32, sched_priority: i32) -> io::Result<()> {
    // SAFETY: the parameter outlives the call.
    match unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority }) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[test]
fn a_throttle_is_blamed_only_for_idle_time_that_its_tasks_could_have_used() {
    let split = |idle, tasks: [(f64, bool); 2]| {
        let sample = |at: f64| {
            let task = |(cpu, is_limited)| groups::Task { cpu: cpu * at, pid: 0, is_limited };
            let tasks = ["a", "b"].map(PathBuf::from).into_iter().zip(tasks.map(task)).collect();
            let times = Times { idle: idle * at, disk: 0.5 * at, ..Times::default() };
            Sample { at, times, groups: Reading { tasks, ..Reading::default() } }
        };
        let (mut vital, mut spent) = Default::default();
        account(&sample(0.0), &sample(1.0), &mut vital, &mut spent);
        let each = Vec::from_iter(spent.values().map(|it| it.throttled));
        ([vital.throttled, vital.disk, vital.vacant], each)
    };
    assert_eq!(split(2.0, [(0.25, true), (0.5, false)]), ([0.75, 0.5, 0.75], vec![0.75, 0.0]));
    assert_eq!(split(1.0, [(0.0, true), (0.0, true)]), ([1.0, 0.0, 0.0], vec![0.5, 0.5]));
    assert_eq!(split(2.0, [(0.0, false), (0.0, false)]), ([0.0, 0.5, 1.5], vec![0.0, 0.0]));
}
