//! The pretended tasks of one hollow host.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use tailbound_hierarchy::{RouteReport, TaskUse};
use tailbound_model::{
    Class, HostName, Incarnation, JobId, JobKey, Memory, Millicores, Mono, Origin, Point, Profile,
    Resources, TaskId, Version,
};
use tailbound_wire::{
    Assignment, BatchUse, Desired, Digest, Ending, Holdings, Notice, NoticeKind, Phase, Resident,
    Strays, Tail, TaskAssignment, TaskStatus, TestEnd, TestResult, Work,
};

use super::traffic::{Catalogue, Served, TAIL, Traffic};

/// The share of its reservation that a service uses.
const BUSY: f64 = 0.85;
/// A digest names this many best-effort jobs.
const BATCH_JOBS_NAMED: usize = 8;
/// Nothing listens there; it is the discard port.
const PORT: u16 = 9;

struct Task {
    job: JobId,
    index: u32,
    class: Class,
    cpu: Millicores,
    memory: Memory,
    started: Mono,
    warm: Mono,
    batch: bool,
    ends: Option<Mono>,
    count: u32,
    traffic: Option<Arc<Traffic>>,
}

impl Task {
    fn cpu_time(&self, now: Mono) -> Duration {
        self.ends.unwrap_or(now).min(now).since(self.started).mul_f64(self.cpu.cores())
    }
}

pub(super) struct Tasks {
    host: HostName,
    incarnation: Incarnation,
    capacity: Resources,
    catalogue: Arc<Catalogue>,
    /// `None` for a task that has ended but is still listed, and must not start again.
    tasks: BTreeMap<TaskId, Option<Task>>,
    /// When each recent assignment arrived.
    versions: VecDeque<(Mono, Version)>,
    /// The epoch and roll call of the latest.
    answered: Option<(u64, u64)>,
    /// For each batch task that has ended and is not counted yet: whether it succeeded, and its CPU time.
    pub attempts: Vec<(TaskId, bool, Duration)>,
}

/// How long `["sleep", "S"]` takes. Any other command runs until it is stopped.
fn run_time(command: &[String]) -> Option<Duration> {
    let [program, seconds] = command else { return None };
    let seconds = seconds.strip_suffix('s').unwrap_or(seconds).parse().ok()?;
    let is_sleep = program.rsplit('/').next() == Some("sleep");
    Duration::try_from_secs_f64(seconds).ok().filter(|_| is_sleep)
}

fn cpu_used(task: &TaskAssignment) -> Millicores {
    let busy = if task.template.class.is_committed() { BUSY } else { 1.0 };
    Millicores::from_cores(task.cpu.cores() * busy)
}

fn status(task: TaskId, phase: Phase) -> TaskStatus {
    TaskStatus { task, phase, restarts: 0 }
}

impl Tasks {
    pub fn new(
        host: HostName,
        incarnation: Incarnation,
        capacity: Resources,
        catalogue: Arc<Catalogue>,
    ) -> Self {
        let (tasks, versions) = (BTreeMap::new(), VecDeque::new());
        Self {
            host,
            incarnation,
            capacity,
            catalogue,
            tasks,
            versions,
            answered: None,
            attempts: Vec::new(),
        }
    }

    /// It has no folders. It says so to restored servers, and to those that want one deleted.
    pub fn holdings(&self, assignment: &Assignment) -> Option<Notice> {
        let epoch = assignment.version.epoch;
        let deleted = Vec::from_iter(assignment.removals.iter().map(|it| it.id.clone()));
        let known = self.versions.back().map_or(0, |(_, held)| held.epoch);
        (known != epoch || !deleted.is_empty()).then(|| {
            let kind =
                NoticeKind::Holdings(Box::new(Holdings { epoch, deleted, ..Holdings::default() }));
            Notice { kind, job: None, evidence: String::new() }
        })
    }

    /// Its answer to a roll call. A task that its assignment drops ends at once.
    pub fn strays(&self, assignment: &Assignment) -> Option<Strays> {
        let under = assignment.version;
        let is_called = self.answered != Some((under.epoch, assignment.roll_call));
        is_called.then_some(Strays { under, count: 0 })
    }

    /// Starts and stops tasks, and gives the statuses to report.
    pub fn assign(&mut self, now: Mono, assignment: &Assignment) -> Vec<TaskStatus> {
        // After a restore or a roll call, every status must be reported again.
        if self.strays(assignment).is_some() {
            self.answered = Some((assignment.version.epoch, assignment.roll_call));
            self.tasks.clear();
        }
        self.versions.push_back((now, assignment.version));
        self.tasks.retain(|id, _| assignment.tasks.contains_key(id));
        let mut changes = Vec::new();
        for (&id, wanted) in &assignment.tasks {
            match (self.tasks.get_mut(&id), wanted.desired) {
                // A standby starts once the servers have passed the room on to it.
                (Some(None), _) | (_, Desired::Standby) => {}
                (_, Desired::Stop | Desired::Recalled) => {
                    let stopped = self.tasks.insert(id, None).flatten().filter(|task| task.batch);
                    self.attempts.extend(stopped.map(|task| (id, false, task.cpu_time(now))));
                    changes.push(status(id, Phase::Ended(Ending::Stopped)));
                }
                (Some(Some(task)), Desired::Run) => {
                    task.cpu = cpu_used(wanted);
                    if task.count != wanted.count {
                        (task.count, task.traffic) = (wanted.count, self.catalogue.traffic(wanted));
                    }
                }
                (None, Desired::Run) => {
                    self.tasks.insert(id, Some(self.start(now, wanted)));
                    let ports = wanted.template.ports.keys().map(|name| (name.clone(), PORT));
                    let ports = ports.collect();
                    let running =
                        Phase::Running { pid: None, port: PORT, ports, ready: true, trouble: None };
                    changes.push(status(id, running));
                }
            }
        }
        changes
    }

    /// The jobs that the assignment's tasks call.
    pub fn callees(assignment: &Assignment) -> BTreeSet<JobKey> {
        let tasks = assignment.tasks.values();
        tasks
            .flat_map(|task| task.template.calling.calls.iter().map(|it| task.job_name.resolve(it)))
            .collect()
    }

    /// The results of the load tests that `assignment` orders. Each holds at twice its promised rate.
    pub fn test(assignment: &Assignment) -> impl Iterator<Item = Notice> {
        assignment.tasks.iter().filter_map(|(&task, wanted)| {
            let (rate, origin) = (2.0 * wanted.load_test.as_ref()?.rate, Origin::LoadTest);
            let mean = wanted.template.promise.as_ref()?.loosest().as_secs_f32() * TAIL / 4.0;
            let (p90, held, seconds, cold) = (2.0 * mean, true, 5.0, 1.0);
            let point = Point {
                rate,
                cores: 0.0,
                mean,
                p50: mean,
                p90,
                tail: TAIL,
                held,
                seconds,
                cold,
                origin,
                at: 0,
                total: 0.0,
                pressure: 0.0,
            };
            let profile = Profile { points: vec![point], ..Profile::default() };
            let kind =
                NoticeKind::LoadTested(Box::new(TestResult { task, profile, end: TestEnd::Bound }));
            Some(Notice {
                kind,
                job: Some(wanted.job),
                evidence: "a hollow host passes every test".into(),
            })
        })
    }

    fn start(&self, now: Mono, wanted: &TaskAssignment) -> Task {
        let template = &wanted.template;
        Task {
            job: wanted.job,
            index: wanted.index,
            class: template.class,
            cpu: cpu_used(wanted),
            memory: Memory(template.memory.0 / 2),
            started: now,
            warm: now + template.warmup,
            batch: wanted.batch,
            ends: run_time(&template.command).filter(|_| wanted.batch).map(|time| now + time),
            count: wanted.count,
            traffic: self.catalogue.traffic(wanted),
        }
    }

    /// The CPU time of each running best-effort task.
    pub fn cpu_times(&self, now: Mono) -> impl Iterator<Item = (TaskId, Duration)> {
        let running = self.tasks.iter().filter_map(|(id, task)| Some((*id, task.as_ref()?)));
        running
            .filter(|(_, task)| !task.class.is_committed())
            .map(move |(id, task)| (id, task.cpu_time(now)))
    }

    pub fn usage(&self, ids: &[TaskId]) -> Vec<TaskUse> {
        let running = ids.iter().filter_map(|id| Some((*id, self.tasks.get(id)?.as_ref()?)));
        running
            .map(|(task, it)| TaskUse { task, cpu: Some(it.cpu), memory: Some(it.memory) })
            .collect()
    }

    pub fn routes(&self, ids: &[TaskId]) -> RouteReport {
        let running = ids.iter().filter_map(|id| self.tasks.get(id)?.as_ref());
        running
            .map(|it| {
                RouteReport::of(it.traffic.as_deref().map(Traffic::routes).unwrap_or_default())
            })
            .sum()
    }

    pub fn next_end(&self) -> Option<Mono> {
        self.tasks.values().flatten().filter_map(|task| task.ends).min()
    }

    /// Ends the batch tasks whose time is up, and gives the statuses to report.
    pub fn finish_due(&mut self, now: Mono) -> Vec<TaskStatus> {
        let finish = |(id, task): (&TaskId, &mut Option<Task>)| {
            let task = task.take_if(|task| task.ends.is_some_and(|end| end <= now))?;
            self.attempts.push((*id, true, task.cpu_time(now)));
            Some(status(*id, Phase::Ended(Ending::Succeeded)))
        };
        self.tasks.iter_mut().filter_map(finish).collect()
    }

    /// The measurements of the window that began at `start`, over the tasks that ran all through it.
    pub fn measure(&mut self, second: u64, start: Mono) -> (Digest, Vec<Served>) {
        while self.versions.get(1).is_some_and(|(arrived, _)| *arrived <= start) {
            self.versions.pop_front();
        }
        let held = self.versions.front().filter(|(arrived, _)| *arrived <= start);
        let mut digest = Digest::idle(
            self.host.clone(),
            self.incarnation,
            held.map(|(_, version)| *version).unwrap_or_default(),
        );
        let (mut served, mut batch) = (Vec::new(), BTreeMap::<JobId, (Millicores, f32)>::new());
        for (&id, task) in &self.tasks {
            let Some(task) = task.as_ref().filter(|task| task.started <= start) else { continue };
            digest.memory_used += task.memory;
            if !task.class.is_committed() {
                let (cpu, tasks) = batch.entry(task.job).or_default();
                (*cpu, *tasks) = (*cpu + task.cpu, *tasks + 1.0);
                continue;
            }
            digest.committed_cpu += task.cpu;
            served.push(Served { job: task.job, index: task.index, traffic: task.traffic.clone() });
            let Some(traffic) = &task.traffic else { continue };
            let sketch = traffic.window(task.index, second);
            let requests = sketch.count() as u32;
            digest.residents.push(Resident {
                task: id,
                job: task.job,
                warming: start < task.warm,
                cpu: task.cpu,
                requests,
                work: Some(Work {
                    requests,
                    mean_span_us: (sketch.sum() / requests.max(1)).as_micros() as u32,
                    // Its CPU follows its reservation and not its requests, so it must not size it.
                    ..Work::default()
                }),
                budget: tailbound_wire::ErrorBudget::UNSPENT,
                tail: Tail::Measured { recent: TAIL, worst: TAIL },
                doubt: None,
                waits_for_disk: false,
                totals: None,
            });
        }
        let wanted: Millicores = batch.values().map(|(cpu, _)| *cpu).sum();
        digest.best_effort_cpu = wanted.min(self.capacity.cpu - digest.committed_cpu);
        digest.batch = batch
            .into_iter()
            .map(|(job, (cpu, tasks))| BatchUse { tasks, ..BatchUse::computing(job, cpu) })
            .collect();
        digest.batch.sort_by_key(|job| std::cmp::Reverse(job.cpu));
        digest.batch.truncate(BATCH_JOBS_NAMED);
        (digest, served)
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::Template;

    use super::*;

    fn assignment(index: u64, command: &[&str], desired: Desired) -> Assignment {
        let task = TaskAssignment {
            job: JobId(1),
            job_name: "job".parse().unwrap(),
            index: 0,
            count: 1,
            batch: true,
            timeout: None,
            volume: None,
            user: None,
            load_test: None,
            cpu: Millicores(1000),
            template: Arc::new(Template::new(
                command.iter().map(|word| word.to_string()).collect(),
            )),
            secrets: BTreeMap::new(),
            desired,
            priors: Vec::new(),
            reliance: None,
            despite: Vec::new(),
            share: Default::default(),
            may_have_moved: false,
            is_replaced: false,
            revision: 0,
            secret_files: Default::default(),
            run: 0,
        };
        let (version, tasks) = (Version { epoch: 0, index }, BTreeMap::from([(TaskId(7), task)]));
        Assignment {
            version,
            incarnation: Incarnation(1),
            tasks,
            removals: Vec::new(),
            sources: Vec::new(),
            roll_call: 0,
            freeze_batch: false,
            router_key: None,
            volume_disk: None,
        }
    }

    fn idle_host() -> Tasks {
        Tasks::new("h".parse().unwrap(), Incarnation(1), crate::host::CAPACITY, Arc::default())
    }

    #[test]
    fn sleep_succeeds_once_on_time_and_does_not_start_again() {
        let (mut tasks, sleep) = (idle_host(), ["/bin/sleep", "1.5"]);
        assert_eq!(tasks.assign(Mono(0), &assignment(1, &sleep, Desired::Run)).len(), 1);
        assert_eq!(tasks.finish_due(Mono(1_499_999_999)), []);
        let ended = status(TaskId(7), Phase::Ended(Ending::Succeeded));
        assert_eq!(tasks.finish_due(Mono(1_500_000_000)), [ended]);
        assert_eq!(tasks.assign(Mono(2_000_000_000), &assignment(2, &sleep, Desired::Run)), []);
    }

    #[test]
    fn any_other_command_runs_until_it_is_stopped() {
        let (mut tasks, echo) = (idle_host(), ["echo", "1"]);
        tasks.assign(Mono(0), &assignment(1, &echo, Desired::Run));
        assert_eq!(tasks.next_end(), None);
        let stopped = status(TaskId(7), Phase::Ended(Ending::Stopped));
        assert_eq!(tasks.assign(Mono(1), &assignment(2, &echo, Desired::Stop)), [stopped]);
    }
}
