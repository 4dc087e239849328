//! Made-up histories of one server and one host of one core.

use std::ops::Range;

use serde_json::{Value, json};
use tailbound_workloads::numbered::{Answer, Sighting};

use crate::history::{
    Condition, Entry, Exchange, OF_CALLERS, Outcome, Process, Record, Request, Stage, Time,
};

pub const SERVER: &str = "server";
pub const HOST: &str = "host";
pub const SHARED: &str = "shared";
pub const STORE: &str = "store";
pub const PACE: f64 = 1000.0;
pub const SPANS: u64 = 100;
pub const END: Time = 60.0;

pub struct Story {
    records: Vec<Record>,
    /// What the last reading of the log shows.
    pub events: Vec<Value>,
    /// The kernel's view at each tenth of a second.
    pub kernel: Box<dyn Fn(Time) -> Vec<Process>>,
}

pub fn process(job: &str, task: u64) -> Process {
    Process { job: job.into(), task, pid: 100 + task as u32, ..Process::default() }
}

pub fn promise(job: &str, cpu: f64) -> Request {
    Request::submit(
        json!({ "name": job, "promise": "p99", "cpu": cpu, "require": { "host": HOST } }),
    )
}

impl Story {
    /// A run in which nothing goes wrong. A service holds half of the host throughout.
    pub fn sound() -> Self {
        let kernel = Box::new(|_| vec![process("service", 2)]);
        let mut story = Self { records: Vec::new(), events: Vec::new(), kernel };
        story.event(1, json!({ "kind": "budget", "host": HOST, "cpu": 1.0 }));
        story.grant(0.0, "service", 0.5, 2);
        let stage = Stage {
            servers: vec![SERVER.into()],
            hosts: vec![HOST.into()],
            hog_prefix: "hog".into(),
            shared_job: SHARED.into(),
            breach_delay: 0.3,
            counted_hosts: vec![HOST.into()],
            spans_per_second: SPANS,
            lossy_counter: "lossy".into(),
            compared: vec!["service".into()],
            pace: PACE,
            writer_prefix: "writer".into(),
            write_pace: PACE,
            turning_job: "turning".into(),
            listed_job: "listed".into(),
            depot: None,
            store: STORE.into(),
            ..Stage::default()
        };
        story.add(1.0, Entry::Began(stage));
        story.window(END + 1.0, 5, SPANS, 1.0);
        story.call(5.3, 1, 1, Answer::Router);
        story.call(5.6, 2, 2, Answer::Replica);
        story.callers_window(5, 2, 1.0);
        story.add(END, Entry::Settled { requests_served: 1, requests_failed: 0 });
        story
    }

    pub fn stage(&mut self) -> &mut Stage {
        let stage = self.records.iter_mut().find_map(|record| match &mut record.entry {
            Entry::Began(stage) => Some(stage),
            _ => None,
        });
        stage.unwrap()
    }

    /// A call through a router, which replicas receive so many times.
    pub fn call(&mut self, at: Time, number: u64, deliveries: usize, answer: Answer) {
        for _ in 0..deliveries {
            self.add(at, Entry::Routed { sighting: Sighting::Received(number) });
        }
        self.add(
            at,
            Entry::Routed { sighting: Sighting::Sent { number, during: (at, at), answer } },
        );
    }

    pub fn callers_window(&mut self, start: u64, count: u64, coverage: f64) {
        let body = json!({ "windows": [{ "start": start, "count": count, "coverage": coverage }] });
        self.answer(
            END + 1.0,
            Request::get(format!("/v1/jobs/routed/latency?step=1{OF_CALLERS}")),
            200,
            body,
        );
    }

    /// Makes the host the depot, with a store that runs throughout and takes one write.
    pub fn add_store(&mut self) {
        self.stage().depot = Some(HOST.into());
        self.kernel = Box::new(|_| vec![process("service", 2), process(STORE, 3)]);
        self.add(2.0, Entry::Stored { sum: 10 });
    }

    pub fn add(&mut self, at: Time, entry: Entry) {
        self.records.push(Record { at, entry });
    }

    pub fn event(&mut self, index: u64, mut event: Value) {
        (event["sequence"], event["index"]) = ((self.events.len() + 1).into(), index.into());
        self.events.push(event);
    }

    pub fn exchange(&mut self, during: Range<Time>, request: Request, status: u16, body: Value) {
        let (server, outcome) = (SERVER.into(), Outcome::Answered { status, body });
        let exchange = Exchange { sent: during.start, server, request, outcome };
        self.add(during.end, Entry::Exchange(exchange));
    }

    pub fn answer(&mut self, at: Time, request: Request, status: u16, body: Value) {
        self.exchange(at..at + 0.1, request, status, body);
    }

    /// Logs a job whose one task has its index for an id.
    pub fn commit(&mut self, job: &str, cpu: f64, index: u64) {
        self.event(index, json!({ "kind": "submitted", "job": job }));
        self.reserve(job, cpu, index);
    }

    pub fn reserve(&mut self, job: &str, cpu: f64, index: u64) {
        let event = json!({
            "kind": "reserved", "job": job, "task": index, "host": HOST, "cpu": cpu,
            "reason": "measurements 1000 ms old",
        });
        self.event(index, event);
    }

    pub fn acknowledge(&mut self, at: Time, job: &str, cpu: f64, index: u64) {
        let placement = json!({ "task": index, "host": HOST, "measurement_age_ms": 1000 });
        let body = json!({ "index": index, "placements": [placement] });
        self.answer(at, promise(job, cpu), 200, body);
    }

    pub fn grant(&mut self, at: Time, job: &str, cpu: f64, index: u64) {
        self.commit(job, cpu, index);
        self.acknowledge(at, job, cpu, index);
    }

    pub fn refuse(&mut self, at: Time, job: &str, cpu: f64) {
        let body = json!({ "error": { "reasons": [{ "code": "cpu" }] } });
        self.answer(at, promise(job, cpu), 409, body);
    }

    /// Stops a job at `index`, and releases its task in the next entry.
    pub fn stop(&mut self, at: Time, job: &str, task: u64, index: u64) {
        self.answer(at, Request::stop(job), 200, json!({ "index": index }));
        self.event(index, json!({ "kind": "job_stopped", "job": job }));
        self.event(
            index + 1,
            json!({ "kind": "released", "job": job, "task": task, "host": HOST }),
        );
    }

    pub fn read_host(&mut self, at: Time, index: u64, committed: f64) {
        let host =
            json!({ "name": HOST, "budget": { "cpu": 1 }, "committed": { "cpu": committed } });
        self.answer(at, Request::get("/v1/hosts"), 200, json!({ "index": index, "hosts": [host] }));
    }

    pub fn window(&mut self, read_at: Time, start: u64, count: u64, coverage: f64) {
        self.window_of("counter", read_at, start, count, coverage);
    }

    pub fn window_of(&mut self, job: &str, read_at: Time, start: u64, count: u64, coverage: f64) {
        let body = json!({ "windows": [{ "start": start, "count": count, "coverage": coverage }] });
        self.answer(read_at, Request::get(format!("/v1/jobs/{job}/latency")), 200, body);
    }

    pub fn spell(&mut self, node: &str, condition: Condition, during: Range<Time>) {
        for (at, active) in [(during.start, true), (during.end, false)] {
            self.add(at, Entry::Condition { node: node.into(), condition, active });
        }
    }

    /// The names of the checks that fail.
    pub fn broken(mut self) -> Vec<&'static str> {
        for at in (10..END as u32 * 10).map(|tenth| f64::from(tenth) / 10.0) {
            self.add(at, Entry::Sample { host: HOST.into(), tasks: (self.kernel)(at) });
        }
        self.answer(END + 1.0, Request::get("/v1/events"), 200, json!({ "events": self.events }));
        self.records.sort_by(|a, b| a.at.total_cmp(&b.at));
        let findings = crate::check::check(&self.records).unwrap().findings.into_iter();
        findings.filter(|(_, it)| !it.violations.is_empty()).map(|(name, _)| name).collect()
    }
}
