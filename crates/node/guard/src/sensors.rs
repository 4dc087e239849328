//! Gathering one reading of every task for the controller.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    time::Duration,
};

use tailbound_controller::Reading;
use tailbound_coverage::{Open, open_windows};
use tailbound_hierarchy::FleetTime;
use tailbound_isolation::{Isolation, JobGroup, RunQueueCounter, TaskGroup, WorkerCounter};
use tailbound_model::{JobId, Memory, Millicores, Mono, TaskId};
use tailbound_requests::{Clocks, Records, Traffic};
use tailbound_wire::{Caveat, Doubt, Remark};

use crate::{
    Stats, Watched,
    borrowing::{Borrowed, user_of},
    calls::Callees,
    listing::{Caller, Poller, Taker, Wanted},
    meters::UseMeter,
    network::{Connections, Network},
    opening::Openings,
    service::Service,
    spans::{Review, Spans, clocks},
    timing::Timing,
};

/// How often the processes and threads of each task are listed again.
const RELIST_EVERY: Duration = Duration::from_secs(1);
/// How often a service's workers are counted. Its start-up, on one thread, is left out.
const RECOUNT_EVERY: Duration = Duration::from_secs(4);
/// A task this young is listed at every tick, so that a newcomer's first harm has a known source.
const YOUNG: Duration = Duration::from_millis(1500);

/// The threads of a job that never uses this many cores are not worth watching.
const COMPUTING: f64 = 0.05;

/// Behind a queue this long, it is worth finding every reply that waits in it.
const NOTABLE_LINK_WAIT: Duration = Duration::from_micros(500);

/// Reserved tasks' disk use is a mean over about this long, of at most this rate, so that one burst fades soon.
const RESERVED_DISK_MEAN: Duration = Duration::from_secs(15);
const RESERVED_DISK_MOST: f64 = 1e6;

/// A pattern is reported as matching nothing once its task has served requests for this many seconds.
const UNMATCHED_AFTER: u32 = 10;

struct Task {
    group: TaskGroup,
    started: Mono,
    has_exited: bool,
    spans: Spans,
    pids: Vec<u32>,
    user: Option<u32>,
    /// Present for a committed task that is not on trial.
    service: Option<Service>,
    /// The reviews at which it had served since the one before, and whether it has again.
    served: (u32, bool),
    /// With when they were last counted.
    workers: (WorkerCounter, Mono),
}

impl Task {
    fn as_caller(&self, all: &BTreeMap<TaskId, Self>) -> Caller {
        let job = self.group.key().job;
        let shares = |other: &Self| other.user == self.user && other.group.key().job != job;
        let user = self.user.filter(|_| !all.values().any(shares));
        Caller { group: self.group.clone(), pids: self.pids.clone(), user }
    }
}

/// How far a committed task's records can be trusted, as a window closes.
pub(crate) struct Standing {
    pub task: TaskId,
    pub job: JobId,
    pub exports: Review,
    pub doubt: Option<Doubt>,
    /// Whether its ports alone count its requests, and since when its count has had no gap.
    pub at_port: bool,
    pub whole_since: Mono,
    /// All that ended before this has been recorded.
    pub settled: Mono,
    pub may_send_spans: bool,
    /// Whether it has a promise, and traffic at ports that may not be watched.
    pub is_untimed: bool,
    /// Whether it listens on such a port, with or without traffic.
    pub is_unwatched: bool,
    /// Whether it listens on any port.
    pub listens: bool,
    pub is_closed: bool,
    /// Whether its spans count its requests.
    pub by_spans: bool,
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
    listing: Taker,
    openings: Openings,
    pub timing: Timing,
    tasks: BTreeMap<TaskId, Task>,
    jobs: BTreeMap<JobId, Job>,
    /// The last records of tasks that have ended or been started again.
    retired: Vec<((TaskId, JobId), Records)>,
    /// Those tasks, since when their counts were whole, and whether they were timed at their ports.
    pub ended: Vec<((TaskId, JobId), Mono, bool)>,
    relisted: Mono,
    pub callees: Callees,
    /// Best-effort tasks that hold too many outgoing ports, until they are taken.
    pub hoarders: Vec<(TaskId, String)>,
    /// The bytes a second that committed tasks with no promise move to and from the disk.
    pub reserved_disk: f64,
    /// The CPU seconds that each of those has used since they were last taken.
    pub reserved_cpu: BTreeMap<TaskId, f64>,
    /// Whether the tasks that are being added ran under an earlier agent.
    pub is_adopting: bool,
}

impl Sensors {
    pub fn new(isolation: Isolation) -> io::Result<Self> {
        Ok(Self {
            isolation,
            network: Network::open(),
            listing: Taker::start()?,
            openings: Openings::default(),
            timing: Timing::start()?,
            tasks: BTreeMap::new(),
            jobs: BTreeMap::new(),
            retired: Vec::new(),
            ended: Vec::new(),
            relisted: Mono(0),
            callees: Callees::default(),
            hoarders: Vec::new(),
            reserved_disk: 0.0,
            reserved_cpu: BTreeMap::new(),
            is_adopting: false,
        })
    }

    /// Adds a task, or takes note of its restart. It is not measured while it is `on_trial`.
    pub fn add(&mut self, clocks: Clocks, watched: &Watched, spans: Spans, on_trial: bool) {
        let Watched { key, started, .. } = *watched;
        self.openings.add(watched);
        let earlier = self.tasks.remove(&key.task).and_then(|Task { service, spans, .. }| {
            let mut service = service?;
            self.retired.push(((key.task, key.job), service.flush(clocks, None, &spans)));
            Some(service)
        });
        let (group, pids, served) = (self.isolation.task(key), Vec::new(), (0, false));
        let workers = (WorkerCounter::default(), started);
        self.tasks.insert(
            key.task,
            Task {
                group,
                started,
                has_exited: false,
                spans,
                pids,
                user: None,
                service: None,
                served,
                workers,
            },
        );
        if key.committed && !on_trial {
            self.measure(clocks.now, watched, earlier, false);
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

    /// Starts measuring a committed task that has been added. One that `was_tested` just now has had no client yet.
    pub fn measure(
        &mut self,
        now: Mono,
        watched: &Watched,
        earlier: Option<Service>,
        was_tested: bool,
    ) {
        for (&id, _) in self.tasks.iter().filter(|(_, task)| task.service.is_none()) {
            // A restart keeps its connections. Any other watch is left over from a load test.
            if id != watched.key.task || earlier.is_none() {
                self.timing.forget(id);
            }
        }
        let Some(task) = self.tasks.get_mut(&watched.key.task) else { return };
        let service = task.service.insert(Service::new(now, watched, earlier));
        let ports = service.ports();
        if !ports.is_empty() {
            let id = watched.key.task;
            let is_new = was_tested || !self.is_adopting && now.since(task.started) < YOUNG;
            self.timing.watch(&task.group, &ports, service.limits(), task.spans.patterns(), is_new);
            self.timing.listens(id, &self.network.listening(ports));
        }
    }

    /// Notes that a task has no process, until it is added again.
    pub fn exited(&mut self, task: TaskId) {
        self.tasks.entry(task).and_modify(|task| task.has_exited = true);
    }

    pub fn has_exited(&self, task: TaskId) -> bool {
        self.tasks.get(&task).is_some_and(|task| task.has_exited)
    }

    /// Stops measuring a committed task. If it is the only one, its ports stay tapped, so that a load
    /// test pays what real requests do. Otherwise the test's packets could crowd out a neighbour's.
    pub fn ignore(&mut self, clocks: Clocks, id: TaskId) {
        let is_alone =
            self.tasks.iter().all(|(other, task)| *other == id || task.service.is_none());
        let traffic =
            if is_alone { self.timing.take().remove(&id) } else { self.timing.forget(id) };
        self.retire(clocks, id, traffic);
    }

    fn retire(&mut self, clocks: Clocks, id: TaskId, traffic: Option<Traffic>) {
        let Some(task) = self.tasks.get_mut(&id) else { return };
        let Some(mut service) = task.service.take() else { return };
        let records = service.flush(clocks, traffic, &task.spans);
        let (key, requests) = ((id, task.group.key().job), &service.requests);
        self.retired.push((key, records));
        self.ended.push((key, requests.whole_since(), requests.is_by_port_alone(clocks.now)));
    }

    pub fn remove(&mut self, clocks: Clocks, task: TaskId) {
        self.retire(clocks, task, self.timing.forget(task));
        self.openings.remove(task);
        let Some(task) = self.tasks.remove(&task) else { return };
        let job = task.group.key().job;
        if !self.tasks.values().any(|other| other.group.key().job == job) {
            self.jobs.remove(&job);
        }
    }

    /// Shows `seen` the last records of an agent that stops.
    pub fn finish(&mut self, fleet: FleetTime, mut seen: impl FnMut((TaskId, JobId), &Records)) {
        let mut traffic = self.timing.take_last();
        self.retired.drain(..).for_each(|(key, records)| seen(key, &records));
        for (&id, Task { group, service, spans, .. }) in &mut self.tasks {
            let Some(service) = service else { continue };
            seen((id, group.key().job), &service.flush(clocks(fleet), traffic.remove(&id), spans));
        }
    }

    /// The requests that have been seen to end, and are in no record yet.
    pub fn held(&self, fleet: FleetTime) -> impl Iterator<Item = Open> {
        let of_task = move |Task { group, service, spans, .. }: &Task| {
            let records = spans.held(fleet, service.as_ref().map(|it| &it.requests))?;
            Some(open_windows(group.key().job, &records))
        };
        self.tasks.values().filter_map(of_task).flatten()
    }

    /// Reads everything. Each task's records are also shown to `seen`, exactly once, with whether it is busy.
    pub fn read(
        &mut self,
        fleet: FleetTime,
        (now, elapsed): (Mono, Duration),
        mut seen: impl FnMut((TaskId, JobId), &Records, bool),
    ) -> Reading {
        let since_listed = now.since(self.relisted);
        let newcomer = self.relist(now);
        let (mut listing, link_wait) = self.survey(now, elapsed, newcomer);
        let (mut traffic, mut reading) = (self.timing.take(), Reading::default());
        let clocks = clocks(fleet);
        for (key, records) in self.retired.drain(..) {
            seen(key, &records, false);
            reading.services.entry(key.0).or_default().pieces.extend(records.verdicts);
        }
        let users = self.tasks.values().filter_map(|task| Some((task.user?, task.group.key())));
        let (mut reserved_disk, mut borrowed) = (0.0, Borrowed::new(users));
        for (&id, task) in &mut self.tasks {
            let Some(service) = &mut task.service else {
                task.spans.take();
                continue;
            };
            let traffic = traffic.remove(&id);
            let (queues, sent) = (
                (&mut self.network, listing.as_ref(), link_wait),
                traffic.as_ref().map(|it| it.sent),
            );
            let mut read = service.read(&task.group, queues, sent, elapsed);
            if service.targets.is_empty() {
                if let Some(traffic) = &traffic {
                    let owner = |near, far| self.network.owner(near, far);
                    borrowed.take_from(&mut read.used, traffic, owner);
                }
                reserved_disk += read.used.disk;
                *self.reserved_cpu.entry(id).or_default() += read.used.cpu * elapsed.as_secs_f64();
            }
            let records = service.settle(clocks, traffic, &task.spans);
            seen((id, task.group.key().job), &records, service.is_busy());
            task.served.1 |= !records.verdicts.is_empty() || !records.other_spans.is_empty();
            read.pieces = reading.services.remove(&id).map(|last| last.pieces).unwrap_or_default();
            read.pieces.extend(records.verdicts);
            read.ended.extend(records.at_port.into_iter().chain(records.by_span));
            reading.services.insert(id, read);
        }
        let weight = elapsed.div_duration_f64(RESERVED_DISK_MEAN).min(1.0);
        self.reserved_disk += weight * (reserved_disk.min(RESERVED_DISK_MOST) - self.reserved_disk);
        for (&id, job) in &mut self.jobs {
            let sent = job.meter.sent(&job.group).unwrap_or_else(|| {
                let own = listing.as_mut().and_then(|listing| listing.jobs.as_mut()?.remove(&id));
                job.connections.sent_by(&mut self.network, own)
            });
            let used = job.meter.take(job.group.cpu_time(), sent, elapsed);
            reading.jobs.insert(id, borrowed.added_to(id, used));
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
                task.user = task.user.or_else(|| user_of(&task.pids));
                if let Some(service) = &mut task.service {
                    service.meter.disk.follow(&task.pids);
                    service.run_queue.follow(if service.is_sampled { &task.pids } else { &[] });
                    if now.since(task.workers.1) >= RECOUNT_EVERY {
                        task.workers.0.sample(&task.pids);
                        task.workers.1 = now;
                    }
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
    ) -> (Option<Poller>, Duration) {
        let (mut any, mut urgent) = (false, newcomer);
        for service in self.tasks.values_mut().filter_map(|task| task.service.as_mut()) {
            any = true;
            urgent |= service.is_sampled
                && (service.queues.has_accept_queue(&mut self.network) || service.queues.is_wary());
        }
        if !any {
            return (None, Duration::ZERO);
        }
        // A service that has no port open, such as a queue's consumer, has nothing to wait at it.
        let services = || self.tasks.values().filter_map(|task| task.service.as_ref());
        let in_use = !self.jobs.is_empty() || services().any(|service| service.has_listened);
        if !in_use {
            self.network.forget_links();
        }
        let link_wait = if in_use { self.network.link_wait(elapsed) } else { Duration::ZERO };
        let wanted = || {
            let uncounted = self.jobs.iter().filter(|(_, job)| job.group.sent().is_none());
            let committed = self.tasks.values().filter(|task| task.service.is_some());
            let groups = self.tasks.values().map(|task| &task.group);
            let sampled =
                services().filter(|it| it.is_sampled || !it.has_listened || !link_wait.is_zero());
            Wanted {
                ports: sampled.flat_map(Service::ports).collect(),
                jobs: uncounted.map(|(&id, job)| (id, job.pids.clone())).collect(),
                callers: committed.map(|task| task.as_caller(&self.tasks)).collect(),
                best_effort: groups.filter(|group| !group.key().committed).cloned().collect(),
            }
        };
        let mut listing = self.listing.poll(now, urgent || link_wait >= NOTABLE_LINK_WAIT, wanted);
        if let Some(listing) = &mut listing {
            self.watch_listeners(listing);
            self.hoarders.append(&mut listing.hoarders);
            listing.calls.drain(..).for_each(|(caller, to)| self.callees.connected(caller, to));
        }
        (listing, link_wait)
    }

    /// Notes where each task listens, and watches those ports if it listens on none that it declares.
    fn watch_listeners(&mut self, listing: &Poller) {
        for (&id, task) in &mut self.tasks {
            let Some(service) = &mut task.service else { continue };
            let ports = service.ports();
            let open = listing.listeners.iter().map(|it| it.port).filter(|it| ports.contains(it));
            let mut open = Vec::from_iter(open);
            service.has_listened |= !open.is_empty();
            let is_shared = |port| listing.listening.iter().any(|it| it.0 != id && it.1 == port);
            let own = listing.listening.iter().filter(|it| it.0 == id && !is_shared(it.1));
            let own = BTreeSet::from_iter(own.map(|(_, port)| *port));
            open.extend(&own);
            if service.listens_on(own.into_iter().collect()) {
                self.timing.watch(
                    &task.group,
                    &service.ports(),
                    service.limits(),
                    task.spans.patterns(),
                    false,
                );
            }
            self.timing.listens(id, &open);
        }
    }

    /// How each committed task's records stand, and what to remark on of any job. It also adds the
    /// exports since the last call to `totals`.
    pub fn review(
        &mut self,
        fleet: FleetTime,
        totals: &mut Stats,
    ) -> (Vec<Standing>, BTreeSet<Remark>) {
        let (clocks, is_refused) = (clocks(fleet), self.timing.is_refused());
        let (mut standings, mut remarks) = (Vec::new(), BTreeSet::new());
        totals.lost_packets = self.timing.lost_packets();
        for (&id, task) in &mut self.tasks {
            let (job, exports) = (task.group.key().job, task.spans.review(totals));
            let mut remark = |caveat| _ = remarks.insert(Remark { job, caveat });
            exports.dropped_telemetry.then(|| remark(Caveat::TelemetryDropped));
            let Some(service) = &mut task.service else { continue };
            task.spans.take_callees().into_iter().for_each(|it| self.callees.traced((id, job), it));
            let (doubt, caveats) = service.review(clocks, is_refused && !exports.has_spans);
            caveats.into_iter().for_each(&mut remark);
            task.served = (task.served.0.saturating_add(task.served.1.into()), false);
            if task.served.0 >= UNMATCHED_AFTER {
                let patterns = task.spans.patterns();
                patterns.unmatched().for_each(|it| remark(Caveat::Unmatched(it.into())));
                let named = patterns
                    .of_spans_alone()
                    .filter(|_| service.requests.filters_at_port(clocks.now));
                named.for_each(|it| remark(Caveat::SpanName(it.into())));
            }
            let has_promise = !service.targets.is_empty();
            standings.push(Standing {
                task: id,
                job,
                exports,
                doubt,
                at_port: service.requests.is_by_port_alone(clocks.now),
                whole_since: service.requests.whole_since(),
                settled: service.settled,
                may_send_spans: has_promise || !service.has_listened,
                listens: service.has_listened,
                is_closed: service.is_closed(),
                is_unwatched: is_refused && service.has_listened,
                is_untimed: is_refused && service.is_active && has_promise,
                by_spans: service.requests.is_by_spans(),
            });
        }
        (standings, remarks)
    }

    /// Which replicas have opened a port by now.
    pub fn openings(&mut self) -> &Openings {
        self.openings.look(&mut self.network);
        &self.openings
    }

    pub fn workers(&self) -> Vec<(TaskId, u16)> {
        self.tasks.iter().filter_map(|(id, task)| Some((*id, task.workers.0.workers()?))).collect()
    }

    pub fn memory_used(&self) -> Memory {
        self.tasks.values().filter_map(|task| task.group.memory_used().ok()).sum()
    }
}
