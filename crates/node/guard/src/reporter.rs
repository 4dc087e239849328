//! Sending digests and sketches up the hierarchy. `tailbound-coverage` decides what they vouch for.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_controller::{Controller, GRACE, Reading};
use tailbound_coverage::{Basis, Flow, Sender};
use tailbound_hierarchy::{FleetTime, JobWindow, Uplink};
use tailbound_isolation::Isolation;
use tailbound_model::{HostName, Incarnation, JobId, Millicores, Mono, TaskId};
use tailbound_requests::Records;
use tailbound_wire::{Caveat, Digest, Doubt, Remark, Resident, Tail};

use crate::{
    Stats,
    meters::Growth,
    sensors::{Sensors, Standing},
    stash::Stash,
};

/// A reserved task that uses less is left out of a digest.
const NOTABLE_CPU: Millicores = Millicores(20);
/// The most remarks in one digest.
const MAX_REMARKS: usize = 64;

/// What the latest review of a promised task found.
struct Finding {
    doubt: Option<Doubt>,
    /// Whether its requests are known without its spans.
    at_port: bool,
    is_closed: bool,
    /// The doubt if it is busy and sends no spans.
    if_silent: Doubt,
}

/// A service whose tail is over this share of its target has none to spare for a load test.
const STRAINED_TAIL: f32 = 0.8;

pub(crate) struct Reporter {
    host: HostName,
    incarnation: Incarnation,
    isolation: Isolation,
    uplink: Uplink,
    stash: Stash,
    pub windows: tailbound_coverage::Reporter,
    findings: BTreeMap<TaskId, Finding>,
    remarks: BTreeSet<Remark>,
    pub losses: tailbound_ingest::Losses,
    /// The CPU time of committed work, of best-effort work and of idleness.
    cpu: [Growth; 3],
    cpu_read: Mono,
    /// The epoch that the digests reflect, and since when.
    epoch: (u64, Mono),
    digests: u32,
    /// The spans and exports so far.
    pub totals: Stats,
}

impl Reporter {
    pub fn new(
        host: HostName,
        incarnation: Incarnation,
        isolation: Isolation,
        (uplink, stash): (Uplink, Stash),
        now: Mono,
    ) -> Self {
        let mut reporter = Self {
            host,
            incarnation,
            isolation,
            windows: tailbound_coverage::Reporter::new(now, uplink.clock()),
            uplink,
            stash,
            findings: BTreeMap::new(),
            remarks: BTreeSet::new(),
            losses: Default::default(),
            cpu: Default::default(),
            cpu_read: now,
            epoch: (0, now),
            digests: 0,
            totals: Stats::default(),
        };
        reporter.cpu_use(now);
        reporter
    }

    pub fn add(&mut self, task: (TaskId, JobId), records: &Records, busy: bool) {
        let spans = records.by_span.iter().chain(&records.other_spans);
        self.totals.spans += spans.map(|piece| piece.spans.count()).sum::<u64>();
        self.windows.add(task, records, busy);
    }

    /// Says which of the tasks have requests that are not being counted, or not in time.
    pub fn mark_unmeasured(&self, reading: &mut Reading) {
        for (&task, service) in &mut reading.services {
            service.unmeasured = self.is_unmeasured(task);
        }
    }

    fn is_unmeasured(&self, task: TaskId) -> bool {
        self.findings.get(&task).is_some_and(|finding| {
            finding.doubt.is_some_and(Doubt::is_blind)
                || (!finding.at_port && self.windows.flow(task) != Flow::Timely)
        })
    }

    /// Sends the sketches of each window that is due.
    pub fn close_windows(
        &mut self,
        now: Mono,
        fleet: FleetTime,
        controller: &mut Controller,
        sensors: &mut Sensors,
    ) {
        for (task, whole_since, at_port) in sensors.ended.drain(..) {
            self.windows.ended(task, whole_since, at_port);
        }
        let senders = || {
            let (standings, remarks) = sensors.review(fleet, &mut self.totals);
            self.remarks = remarks;
            let lossy = self.losses.recent(now).into_iter();
            self.remarks.extend(lossy.map(|job| Remark { job, caveat: Caveat::Unforwarded }));
            self.findings.clear();
            let sender = |standing: Standing| {
                if let Some(complaint) = &standing.exports.complaint {
                    controller.complain(now, standing.task, complaint);
                }
                self.findings.insert(standing.task, Finding::of(&standing));
                let is_told = standing.doubt == Some(Doubt::HandlerOnly);
                if standing.is_untimed && standing.exports.has_spans && !is_told {
                    self.remarks.insert(Remark { job: standing.job, caveat: Caveat::NoPackets });
                } else if standing.is_unwatched
                    && standing.may_send_spans
                    && !standing.exports.has_spans
                {
                    self.remarks.insert(Remark { job: standing.job, caveat: Caveat::Uncounted });
                }
                sender(&standing, fleet)
            };
            standings.into_iter().map(sender).collect()
        };
        let closed = self.windows.close(fleet, now - GRACE, senders).into_iter();
        self.send(closed.map(|(second, windows)| (Some(second), windows)).collect(), sensors);
        self.windows.take_breaches().into_iter().for_each(|job| controller.order_floor(now, job));
    }

    /// Sends the records of the windows that are still open, and leaves those windows uncovered.
    pub fn send_last_spans(&mut self, sensors: &Sensors) {
        let last = self.windows.finish();
        self.send(vec![(None, last)], sensors);
    }

    /// Sends any `sketches`, and stashes what is left.
    pub fn send(&self, sketches: Vec<(Option<u64>, Vec<JobWindow>)>, sensors: &Sensors) {
        let (mut open, fleet) = (self.windows.open(), self.uplink.clock());
        self.stash.send(sketches, || {
            open.extend(sensors.held(fleet));
            Some(open)
        });
    }

    /// Sends the digest of the window that ended at `measured`.
    pub fn send_digest(
        &mut self,
        now: Mono,
        measured: Mono,
        controller: &Controller,
        sensors: &mut Sensors,
    ) {
        let seconds = now.since(self.cpu_read).as_secs_f64().max(0.01);
        let reserved = std::mem::take(&mut sensors.reserved_cpu).into_iter();
        let reserved = reserved.map(|(task, used)| (task, Millicores::from_cores(used / seconds)));
        let [committed_cpu, best_effort_cpu, idle] = self.cpu_use(now);
        let all = Millicores::from_cores(self.isolation.cpus().count() as f64);
        let mut residents = controller.residents();
        // What a port refuses says nothing of what the program can serve.
        residents.retain(|resident| !sensors.has_exited(resident.task));
        residents.iter_mut().for_each(|resident| self.add_doubt(resident));
        self.totals.strained = residents.iter().any(|resident| {
            let is_near =
                matches!(resident.tail, Tail::Measured { recent, .. } if recent > STRAINED_TAIL);
            !resident.warming && (is_near || resident.budget.bad_for > 0)
        });
        let reflects = self.windows.reflects(measured);
        if self.epoch.0 != reflects.epoch {
            self.epoch = (reflects.epoch, now);
        }
        let tasks = residents.iter().map(|resident| resident.task);
        self.digests = self.digests.wrapping_add(1);
        let openings = sensors.openings();
        let closed = self.findings.iter().filter(|(_, it)| it.is_closed).map(|(task, _)| *task);
        let (closed, listening) = (closed.chain(openings.closed()).collect(), openings.opened());
        let unopened = openings.unopened();
        let digest = Digest {
            number: self.digests,
            delivery: sensors.timing.delivery(),
            unverified: tasks.filter(|task| !self.windows.has_succeeded(*task)).collect(),
            host: self.host.clone(),
            incarnation: self.incarnation,
            reflects,
            epoch_age_seconds: now.since(self.epoch.1).as_secs() as u32,
            awaited_report: 0,
            blocked: false,
            unwatched: Default::default(),
            supervised: Default::default(),
            committed_cpu,
            best_effort_cpu,
            other_cpu: all - idle - committed_cpu - best_effort_cpu,
            router_cpu: Millicores(0),
            memory_used: sensors.memory_used(),
            reserved_disk: sensors.reserved_disk as u64,
            reserved: reserved.filter(|(_, cpu)| *cpu >= NOTABLE_CPU).collect(),
            link_rate: self.isolation.link_rate(),
            throttle: controller.throttle(),
            residents,
            workers: sensors.workers(),
            closed,
            listening,
            unopened,
            batch: controller.batch(),
            past_spikes: controller.past_spikes(),
            remarks: self.remarks.iter().take(MAX_REMARKS).cloned().collect(),
            calls: sensors.callees.take(now),
        };
        self.uplink.digest(digest, measured);
    }

    fn add_doubt(&self, resident: &mut Resident) {
        let Some(finding) = self.findings.get(&resident.task) else { return };
        let recent = match resident.tail {
            Tail::Measured { recent, .. } => recent,
            Tail::Idle | Tail::Unmeasured => 0.0,
        };
        let silent = !finding.at_port && self.windows.flow(resident.task) == Flow::Silent;
        resident.doubt = finding.doubt.or(silent.then_some(finding.if_silent));
        if recent <= 1.0 && self.is_unmeasured(resident.task) {
            resident.tail = Tail::Unmeasured;
        }
    }

    fn cpu_use(&mut self, now: Mono) -> [Millicores; 3] {
        let seconds = now.since(std::mem::replace(&mut self.cpu_read, now)).as_secs_f64().max(0.01);
        let [committed, best_effort, idle] = &mut self.cpu;
        let times = [
            committed.take(self.isolation.class_cpu_time(true)),
            best_effort.take(self.isolation.class_cpu_time(false)),
            idle.take(self.isolation.idle_time()),
        ];
        times.map(|time| Millicores::from_cores(time.as_secs_f64() / seconds))
    }
}

impl Finding {
    fn of(standing: &Standing) -> Self {
        Self {
            doubt: standing.doubt,
            at_port: standing.at_port,
            is_closed: standing.is_closed,
            if_silent: match standing.listens {
                true if standing.is_unwatched => Doubt::NoPackets,
                true if standing.by_spans => Doubt::NoSpans,
                true => Doubt::Unasked,
                false => Doubt::Unseen,
            },
        }
    }
}

fn sender(standing: &Standing, fleet: FleetTime) -> Sender {
    let Standing { task, job, exports, .. } = standing;
    let basis = match standing.doubt {
        Some(Doubt::Shared | Doubt::NoPackets | Doubt::NoSpans) => Basis::Neither,
        _ if standing.at_port => Basis::Port,
        _ if !standing.may_send_spans => Basis::Neither,
        _ if standing.by_spans && standing.listens => Basis::SpansIfAny,
        _ => Basis::Spans,
    };
    Sender {
        task: *task,
        job: *job,
        basis,
        since: if standing.whole_since == Mono(0) {
            0
        } else {
            fleet.second(standing.whole_since) + 1
        },
        settled: fleet.second(standing.settled),
        share: exports.coverage,
        flow: if exports.rejected { Flow::Broken } else { Flow::Timely },
        queue: exports.queue,
    }
}
