//! Sending digests and sketches up the hierarchy.

use std::collections::VecDeque;

use tailbound_controller::{BRIEF_PAUSE, Controller, GRACE};
use tailbound_coverage::{Deltas, Flow, Sender};
use tailbound_hierarchy::{FleetTime, Uplink};
use tailbound_isolation::Isolation;
use tailbound_model::{HostName, Incarnation, JobId, Millicores, Mono, TaskId, Version, WINDOW};
use tailbound_requests::Piece;
use tailbound_wire::Digest;

use crate::{Stats, meters::Growth, sensors::Sensors};

/// After a pause or a step of the fleet's clock, at most this many missed windows are closed.
const MAX_CATCH_UP: u64 = 60;

pub(crate) struct Reporter {
    host: HostName,
    incarnation: Incarnation,
    isolation: Isolation,
    uplink: Uplink,
    deltas: Deltas,
    /// The first fleet second that has not been closed.
    open: u64,
    /// Whether the receiver has closed, so that no further window can be complete.
    finished: bool,
    /// The assignment that the last digest reflected, and those applied since, with their times.
    reflects: Version,
    applied: VecDeque<(Mono, Version)>,
    /// The CPU time of committed work, of best-effort work and of idleness.
    cpu: [Growth; 3],
    cpu_read: Mono,
    /// The spans and exports so far.
    pub totals: Stats,
}

impl Reporter {
    pub fn new(
        host: HostName,
        incarnation: Incarnation,
        isolation: Isolation,
        uplink: Uplink,
        now: Mono,
    ) -> Self {
        let mut reporter = Self {
            host,
            incarnation,
            isolation,
            open: uplink.clock().second(now),
            finished: false,
            uplink,
            deltas: Deltas::default(),
            reflects: Version::default(),
            applied: VecDeque::new(),
            cpu: Default::default(),
            cpu_read: now,
            totals: Stats::default(),
        };
        reporter.cpu_use(now);
        reporter
    }

    pub fn applied(&mut self, now: Mono, version: Version) {
        self.applied.push_back((now, version));
    }

    pub fn add(&mut self, now: Mono, task: TaskId, job: JobId, piece: &Piece) {
        self.totals.spans += piece.spans.count();
        self.deltas.add(now, task, job, piece);
    }

    pub fn started(&mut self, task: TaskId) {
        self.deltas.started(task);
    }

    /// Sends the sketches of each window that is due.
    pub fn close_windows(
        &mut self,
        now: Mono,
        fleet: FleetTime,
        controller: &mut Controller,
        sensors: &mut Sensors,
    ) {
        let open = fleet.second(now - GRACE);
        // If the fleet's clock stepped far back, start again from there.
        if self.open > open + MAX_CATCH_UP {
            self.open = open;
        }
        if self.open >= open || self.finished {
            return;
        }
        let mut senders = Vec::new();
        for (task, job, review) in sensors.review(&mut self.totals) {
            let flow = controller.flow(task);
            let flow = if review.rejected && flow != Flow::Timely { Flow::Broken } else { flow };
            senders.push(Sender { task, job, share: review.coverage, flow, queue: review.queue });
            if let Some(complaint) = review.complaint {
                controller.complain(now, task, &complaint);
            }
        }
        for second in self.open.max(open - MAX_CATCH_UP)..open {
            // Windows that were missed may have gaps, unless a brief pause explains them.
            let missed = |sender: &Sender| {
                let pause = if sender.flow == Flow::Timely { 1 } else { BRIEF_PAUSE.as_secs() };
                let flow = if second + pause + 1 < open { Flow::Broken } else { sender.flow };
                Sender { flow, ..*sender }
            };
            let deltas = self.deltas.close(second, senders.iter().map(missed));
            self.uplink.sketches(Some(second), deltas);
        }
        self.open = open;
    }

    /// Sends the spans of the windows that are still open, and leaves those windows uncovered.
    pub fn send_last_spans(&mut self) {
        self.finished = true;
        let deltas = self.deltas.take_all();
        self.uplink.sketches(None, deltas);
    }

    /// Sends the digest of the window that ended at `measured`.
    pub fn send_digest(
        &mut self,
        now: Mono,
        measured: Mono,
        controller: &Controller,
        sensors: &Sensors,
    ) {
        while let Some((_, version)) = self.applied.pop_front_if(|(at, _)| *at <= measured - WINDOW)
        {
            self.reflects = version;
        }
        let [committed_cpu, best_effort_cpu, idle] = self.cpu_use(now);
        let all = Millicores::from_cores(self.isolation.cpus().count() as f64);
        let digest = Digest {
            host: self.host.clone(),
            incarnation: self.incarnation,
            reflects: self.reflects,
            awaited_report: 0,
            blocked: false,
            committed_cpu,
            best_effort_cpu,
            other_cpu: all - idle - committed_cpu - best_effort_cpu,
            memory_used: sensors.memory_used(),
            link_rate: self.isolation.link_rate(),
            throttle: controller.throttle(),
            residents: controller.residents(),
            batch: controller.batch(),
            remarks: Vec::new(),
            calls: Vec::new(),
        };
        self.uplink.digest(digest, measured);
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
