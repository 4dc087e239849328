//! The measuring and protecting half of an agent, around the real controller.

use std::{collections::BTreeMap, time::Duration};

use tailbound_controller::{Controller, GRACE, Guaranteed, Reading, TICK};
use tailbound_coverage::{Basis, Flow, Reporter, Sender};
use tailbound_feed::HostFeed;
use tailbound_lifecycle::Conditions;
use tailbound_model::{JobId, Memory, Millicores, Mono, TaskId};
use tailbound_requests::{Clocks, Meter, Role, Span, Status};
use tailbound_wire::{Digest, Hello, Throttle};

use super::machine::{Machine, Process};
use crate::network::Io;

/// The spans that an SDK holds, as the agent sets it.
const SDK_QUEUE: u64 = 32_768;
/// A task that uses this many cores is serving someone.
const BUSY: f64 = 0.05;

pub struct Guard {
    pub controller: Controller,
    hello: Hello,
    meters: BTreeMap<TaskId, (JobId, Meter)>,
    pub reporter: Reporter,
    /// Core-ticks of committed and of best-effort work since the last digest, and when that was.
    used: ([f64; 2], Mono),
    digests: u64,
    last_tick: Mono,
}

/// The guard as the lifecycle sees it at one moment.
pub struct At<'a>(pub &'a Guard, pub Mono);

impl Conditions for At<'_> {
    fn objection(&self, minds: &dyn Fn(tailbound_model::JobId) -> bool) -> Option<String> {
        self.0.controller.health().at(self.1, minds).err()
    }

    fn ports(&self, _: TaskId) -> Vec<u16> {
        Vec::new()
    }

    fn free_ports(&self, most: usize) -> usize {
        most
    }

    fn has_spans(&self, task: TaskId) -> bool {
        self.0.reporter.has_spans(task)
    }

    fn is_throttling(&self) -> bool {
        self.0.controller.throttle() != Throttle::None
    }

    /// A simulated agent is told of each exit before it decides anything.
    fn has_exited(&self, _: TaskId) -> bool {
        false
    }
}

fn ticks(duration: Duration) -> f64 {
    duration.div_duration_f64(TICK).round().max(1.0)
}

impl Guard {
    pub fn new(now: Mono, hello: Hello, feed: &HostFeed, adopting: bool) -> Self {
        Self {
            controller: Controller::new(now, adopting),
            hello,
            meters: BTreeMap::new(),
            reporter: Reporter::new(now, feed.time()),
            used: ([0.0; 2], now),
            digests: 0,
            last_tick: now,
        }
    }

    pub fn watch(&mut self, now: Mono, id: TaskId, process: &Process, started: Mono) {
        let (job, name) = (process.assignment.job, process.assignment.job_name.clone());
        let template = &process.assignment.template;
        if let Some(promise) = &template.promise {
            let (targets, warmup) = (promise.targets.clone(), template.warmup);
            self.meters.insert(id, (job, Meter::new(&targets, template.measure)));
            self.reporter.watch(id, started);
            self.controller.add_guaranteed(
                id,
                Guaranteed { job, name, targets, started, warmup, promised: true },
            );
        } else if !template.class.is_committed() {
            process
                .assignment
                .priors
                .iter()
                .for_each(|&it| self.controller.add_prior(now, job, it));
            self.controller.add_best_effort(now, id, job);
        }
    }

    pub fn forget(&mut self, now: Mono, id: TaskId) {
        self.meters.remove(&id);
        self.reporter.forget(id);
        self.controller.remove(now, id);
    }

    /// Reads, decides, acts and reports. Returns the tasks to evict.
    pub fn tick(
        &mut self,
        io: &mut Io,
        machine: &mut Machine,
        feed: &mut HostFeed,
    ) -> Vec<(TaskId, String)> {
        let now = machine.clock.mono(io.now);
        self.reporter.tick(now);
        let reading = self.read(io, machine, feed);
        self.controller.order_shield(feed.shield(now));
        let decision = self.controller.tick(now, reading);
        for (id, process) in machine.living().filter(|(_, process)| process.class().is_committed())
        {
            let touched = decision.limits.contains_key(&process.assignment.job)
                || decision.evictions.iter().any(|(evicted, _)| evicted == id);
            io.oracle
                .require(!touched, || format!("promise 5: task {id} was throttled or evicted"));
        }
        (machine.limits, machine.agent_seen) = (decision.limits, io.now);
        decision.notices.into_iter().for_each(|notice| feed.push_notice(notice));
        self.close_windows(now, feed);
        if let Some(measured) = decision.measured {
            self.digests += 1;
            io.oracle
                .measured
                .insert((self.hello.incarnation, self.digests), machine.clock.true_time(measured));
            feed.push_digest(self.digest(machine, now, measured), measured);
        }
        decision.evictions
    }

    fn read(&mut self, io: &Io, machine: &mut Machine, feed: &HostFeed) -> Reading {
        let (now, fleet) = (machine.clock.mono(io.now), feed.time());
        let elapsed = ticks(now.since(std::mem::replace(&mut self.last_tick, now)));
        let [wall, fleet_now] =
            [machine.clock.wall(io.now), fleet.millis(now)].map(|at| Duration::from_millis(at.0));
        let mut reading =
            Reading { window_start: fleet.start_of(fleet.second(now)), ..Reading::default() };
        for (id, process) in &mut machine.processes {
            let (used, committed) =
                (std::mem::take(&mut process.used), process.class().is_committed());
            self.used.0[usize::from(!committed)] += used;
            if let Some((job, meter)) = self.meters.get_mut(id) {
                let span = |(end, duration): (Duration, Duration)| {
                    let end_unix_nanos = end.as_nanos() as u64;
                    Span {
                        end_unix_nanos,
                        duration,
                        status: Status::Good,
                        role: Role::Served,
                        route: Default::default(),
                    }
                };
                let spans: Vec<Span> = process.spans.drain(..).map(span).collect();
                let records = meter.settle(Clocks { now, wall, fleet: fleet_now }, None, &spans);
                self.reporter.add((*id, *job), &records, used / elapsed >= BUSY);
                let service = reading.services.entry(*id).or_default();
                (service.pieces, service.used.cpu) = (records.verdicts, used / elapsed);
                service.unmeasured = self.reporter.flow(*id) != Flow::Timely;
            } else if !committed {
                reading.jobs.entry(process.assignment.job).or_default().cpu += used / elapsed;
            }
        }
        reading
    }

    fn close_windows(&mut self, now: Mono, feed: &mut HostFeed) {
        let sender = |(&task, &(job, _)): (&_, &(_, _))| Sender {
            task,
            job,
            basis: Basis::Spans,
            since: 0,
            settled: u64::MAX,
            share: 1.0,
            flow: Flow::Timely,
            queue: SDK_QUEUE,
        };
        let senders = || self.meters.iter().map(sender).collect();
        for (second, deltas) in self.reporter.close(feed.time(), now - GRACE, senders) {
            feed.push_sketches(now, Some(second), deltas);
        }
    }

    fn digest(&mut self, machine: &Machine, now: Mono, measured: Mono) -> Digest {
        let (used, since) = std::mem::replace(&mut self.used, ([0.0; 2], now));
        let [committed_cpu, best_effort_cpu] =
            used.map(|used| Millicores::from_cores(used / ticks(now.since(since))));
        Digest {
            unverified: Vec::new(),
            host: self.hello.host.clone(),
            incarnation: self.hello.incarnation,
            reflects: self.reporter.reflects(measured),
            epoch_age_seconds: 0,
            number: self.digests as u32,
            delivery: machine.delivery.filter(|_| machine.living().next().is_some()),
            awaited_report: 0,
            blocked: false,
            unwatched: Default::default(),
            committed_cpu,
            best_effort_cpu,
            other_cpu: Millicores(0),
            router_cpu: Millicores(0),
            memory_used: Memory(0),
            reserved_disk: 0,
            reserved: Vec::new(),
            link_rate: None,
            throttle: self.controller.throttle(),
            residents: self.controller.residents(),
            batch: self.controller.batch(),
            past_spikes: self.controller.past_spikes(),
            workers: Vec::new(),
            closed: Vec::new(),
            listening: Vec::new(),
            supervised: Default::default(),
            unopened: Vec::new(),
            remarks: Vec::new(),
            calls: Vec::new(),
        }
    }
}
