//! Gathering one reading of every task for the controller.

use std::{collections::BTreeMap, time::Duration};

use tailbound_controller::{PortReading, Reading, ServiceReading, Waits};
use tailbound_isolation::{Isolation, JobGroup, RunQueueCounter, Socket, TaskGroup, socket_inodes};
use tailbound_model::{JobId, Memory, Millicores, Mono, Promise, TaskId};
use tailbound_requests::{Piece, reply_wait, run_queue_wait};

use crate::{
    Stats, Watched,
    meters::UseMeter,
    network::{Census, Connections, Network, Port},
    spans::{Review, Spans},
    timing::Timing,
};

/// How often the processes and threads of each task are listed again.
const RELIST_EVERY: Duration = Duration::from_secs(1);
/// A task this young is listed at every tick, so that a newcomer's first harm has a known source.
const YOUNG: Duration = Duration::from_millis(1500);

/// The threads of a job that never uses this many cores are not worth watching.
const COMPUTING: f64 = 0.05;

/// Behind a queue this long, it is worth finding every reply that waits in it.
const NOTABLE_LINK_WAIT: Duration = Duration::from_micros(500);

struct Task {
    group: TaskGroup,
    started: Mono,
    spans: Spans,
    pids: Vec<u32>,
    /// Present for a guaranteed task.
    service: Option<Service>,
}

struct Service {
    port: u16,
    promise: Promise,
    queues: Port,
    meter: UseMeter,
    run_queue: RunQueueCounter,
}

impl Service {
    fn new(port: u16, promise: Promise) -> Self {
        let (queues, meter, run_queue) = Default::default();
        Self { port, promise, queues, meter, run_queue }
    }
}

struct Job {
    group: JobGroup,
    meter: UseMeter,
    connections: Connections,
    run_queue: RunQueueCounter,
    /// Whether it has used the CPU since its threads were last listed.
    computes: bool,
    pids: Vec<u32>,
}

pub(crate) struct Sensors {
    isolation: Isolation,
    network: Network,
    timing: Timing,
    tasks: BTreeMap<TaskId, Task>,
    jobs: BTreeMap<JobId, Job>,
    /// Tasks that have ended or been started again, whose last spans are still to be taken.
    retired: Vec<Task>,
    relisted: Mono,
}

impl Sensors {
    pub fn new(isolation: Isolation) -> Self {
        Self {
            isolation,
            network: Network::open(),
            timing: Timing::default(),
            tasks: BTreeMap::new(),
            jobs: BTreeMap::new(),
            retired: Vec::new(),
            relisted: Mono(0),
        }
    }

    pub fn add(&mut self, Watched { key, template, port, started, .. }: Watched, spans: Spans) {
        let service = template.promise.clone().map(|promise| Service::new(port, promise));
        let task =
            Task { group: self.isolation.task(key), started, spans, pids: Vec::new(), service };
        if let Some(earlier) = self.tasks.insert(key.task, task) {
            self.retire(earlier);
        }
        if !key.committed {
            self.jobs.entry(key.job).or_insert_with(|| Job {
                group: self.isolation.batch_job(key.job),
                meter: UseMeter::default(),
                connections: Connections::default(),
                run_queue: RunQueueCounter::default(),
                computes: false,
                pids: Vec::new(),
            });
        }
    }

    pub fn remove(&mut self, task: TaskId) {
        let Some(task) = self.tasks.remove(&task) else { return };
        let job = task.group.key().job;
        if !self.tasks.values().any(|other| other.group.key().job == job) {
            self.jobs.remove(&job);
        }
        self.retire(task);
    }

    fn retire(&mut self, task: Task) {
        task.service.iter().for_each(|service| self.timing.forget(service.port));
        self.retired.push(task);
    }

    /// Reads everything. Each piece of spans is also shown to `seen`, exactly once.
    pub fn read(
        &mut self,
        now: Mono,
        elapsed: Duration,
        mut seen: impl FnMut(TaskId, JobId, &Piece),
    ) -> Reading {
        let since_listed = now.since(self.relisted);
        let newcomer = self.relist(now);
        let (census, link_wait) = self.survey(now, elapsed, newcomer);
        self.timing.read_packets(now);
        let mut reading = Reading::default();
        for (&id, task) in &mut self.tasks {
            let Some(service) = &mut task.service else { continue };
            let pieces = task.spans.take();
            pieces.iter().for_each(|piece| seen(id, task.group.key().job, piece));
            let limit = (!self.timing.covers(now, service.port)).then(|| service.promise.loosest());
            let sample =
                service.queues.sample(&mut self.network, service.port, census.as_ref(), limit);
            if service.queues.is_listening() {
                self.timing.watch(service.port, &service.promise);
            }
            let port = PortReading {
                untimed: limit.is_some() && sample.active,
                overdue: sample.overdue,
                ..self.timing.settle(service.port, &task.spans)
            };
            let ready = service.run_queue.take();
            let waits = Waits {
                socket: sample.wait,
                run_queue: run_queue_wait(ready.waited, ready.waits),
                link: reply_wait(link_wait, sample.reply),
            };
            let used = service.meter.take(task.group.cpu_time(), sample.sent, elapsed);
            reading.services.insert(id, ServiceReading { pieces, used, waits, port });
        }
        for task in self.retired.drain(..) {
            let (key, pieces) = (task.group.key(), task.spans.take());
            pieces.iter().for_each(|piece| seen(key.task, key.job, piece));
            reading.services.entry(key.task).or_default().pieces.extend(pieces);
        }
        for (&id, job) in &mut self.jobs {
            let sent = job.meter.sent(&job.group).unwrap_or_else(|| {
                let inodes = census.as_ref().map(|_| socket_inodes(&job.pids));
                job.connections.sent_by(&mut self.network, census.as_ref().zip(inodes.as_deref()))
            });
            let used = job.meter.take(job.group.cpu_time(), sent, elapsed);
            reading.jobs.insert(id, used);
            job.computes |= used.cpu >= COMPUTING;
            if self.relisted == now {
                let waited = job.run_queue.take().waited.div_duration_f64(since_listed);
                reading.waiting_cpu.insert(id, Millicores::from_cores(waited));
                job.run_queue.follow(if std::mem::take(&mut job.computes) {
                    &job.pids
                } else {
                    &[]
                });
                job.run_queue.take();
            }
        }
        reading
    }

    /// Lists processes again where that is due, and says whether a best-effort task is young.
    fn relist(&mut self, now: Mono) -> bool {
        let all = now.since(self.relisted) >= RELIST_EVERY;
        if all {
            self.relisted = now;
        }
        let mut newcomer = false;
        for task in self.tasks.values_mut() {
            let young = now.since(task.started) < YOUNG;
            newcomer |= young && !task.group.key().committed;
            if all || young {
                task.pids = task.group.recent_pids();
                if let Some(service) = &mut task.service {
                    service.meter.disk.follow(&task.pids);
                    service.run_queue.follow(&task.pids);
                }
            }
        }
        for (id, job) in self.jobs.iter_mut().filter(|_| all || newcomer) {
            let tasks = self.tasks.values().filter(|task| task.group.key().job == *id);
            job.pids = tasks.flat_map(|task| task.pids.iter().copied()).collect();
            job.meter.disk.follow(&job.pids);
        }
        newcomer
    }

    /// The host-wide network figures, which a host with no promise to keep does without.
    fn survey(
        &mut self,
        now: Mono,
        elapsed: Duration,
        newcomer: bool,
    ) -> (Option<Census>, Duration) {
        let (mut any, mut urgent) = (false, newcomer);
        for service in self.tasks.values_mut().filter_map(|task| task.service.as_mut()) {
            any = true;
            urgent |=
                service.queues.has_accept_queue(&mut self.network) || service.queues.is_wary();
        }
        if !any {
            return (None, Duration::ZERO);
        }
        // A service that has no port open, such as a queue's consumer, has nothing to wait at it.
        let services = || self.tasks.values().filter_map(|task| task.service.as_ref());
        let in_use = !self.jobs.is_empty() || services().any(|service| service.queues.is_in_use());
        if !in_use {
            self.network.forget_links();
        }
        let link_wait = if in_use { self.network.link_wait(elapsed) } else { Duration::ZERO };
        let wanted = |listeners: &[Socket]| {
            in_use || services().any(|service| listeners.iter().any(|it| it.port == service.port))
        };
        (self.network.census(now, urgent || link_wait >= NOTABLE_LINK_WAIT, wanted), link_wait)
    }

    /// How each guaranteed task's exports have gone since the last call.
    pub fn review(&mut self, totals: &mut Stats) -> Vec<(TaskId, JobId, Review)> {
        let reviews = self.tasks.iter_mut().filter_map(|(&id, task)| {
            let review = task.spans.review(totals);
            task.service.is_some().then(|| (id, task.group.key().job, review))
        });
        reviews.collect()
    }

    pub fn memory_used(&self) -> Memory {
        self.tasks.values().filter_map(|task| task.group.memory_used().ok()).sum()
    }
}
