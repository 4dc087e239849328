//! The real planner and ledger, with the modelled hosts' reports and digests.

use std::{collections::BTreeMap, sync::Arc};

use rand::rngs::SmallRng;
use serde_json::json;
use tailbound_ledger::{Change, Draft, HostChange, HostId, Ledger, Outcome};
use tailbound_model::{
    Incarnation, JobId, Memory, Millicores, Mono, Resources, TaskId, UnixMillis,
};
use tailbound_planner::{Dispatcher, Fleet, Planner, Request, Survey, Tenure};
use tailbound_wire::{
    BatchUse, Desired, Digest, Ending, ErrorBudget, Ground, Harm, Hello, Notice, NoticeKind, Phase,
    Report, Resident, Restraint, Tail, TaskStatus, Throttle,
};

use crate::{
    Case,
    cell::{STEP, Scheduler, Work},
    host::{Blame, Host, Running},
};

/// The servers' clock when the run begins, in seconds.
const START: f64 = 100.0;
/// How late a digest arrives, in steps.
const DIGEST_DELAY: usize = 5;

pub struct Tailbound {
    ledger: Ledger,
    fleet: Fleet,
    now: Mono,
    tenure: Tenure,
    planner: Planner,
    dispatcher: Dispatcher,
    services: Vec<JobId>,
    jobs: BTreeMap<JobId, Vec<Work>>,
    job_ids: BTreeMap<usize, JobId>,
    /// For each host: the assignment that it has acted on, and its digest on the way.
    applied: Vec<u64>,
    sent: Vec<Option<(Digest, Mono)>>,
    steps: usize,
}

fn mono(seconds: f64) -> Mono {
    Mono(((START + seconds) * 1e9) as u64)
}

fn status(task: TaskId, phase: Phase) -> TaskStatus {
    TaskStatus { task, phase, restarts: 0 }
}

impl Tailbound {
    pub fn new(case: &Case, hosts: &mut [Host], seed: u64) -> Self {
        let (ledger, now) = (Ledger::default(), mono(-10.0 * case.services.len() as f64 - 2.0));
        let mut this = Self {
            tenure: Tenure::begin(&ledger, now),
            planner: Planner::new(seed),
            dispatcher: Dispatcher::new(seed, now),
            fleet: Fleet::default(),
            services: Vec::new(),
            jobs: BTreeMap::new(),
            job_ids: BTreeMap::new(),
            applied: vec![0; hosts.len()],
            sent: vec![None; hosts.len()],
            steps: 0,
            ledger,
            now,
        };
        let mut draft = this.draft();
        for (at, host) in hosts.iter_mut().enumerate() {
            host.controlled = true;
            let memory = Memory::mib(4096 * host.cores as u64);
            draft.push(Change::Host(HostChange::Register(Hello {
                host: format!("h{at}").parse().expect("a valid name"),
                incarnation: Incarnation(1),
                address: "127.0.0.1".into(),
                capacity: Resources { cpu: Millicores::from_cores(host.cores), memory },
                labels: BTreeMap::new(),
                threads_per_core: None,
                missing_controls: Vec::new(),
                virtio: case.virtio,
                version: tailbound_model::cluster_version::LATEST,
                router_port: 0,
                may_be_copy: false,
                alive: Some(Default::default()),
            })));
        }
        this.commit(draft);
        for (id, service) in case.services.iter().enumerate() {
            for step in 0..100 {
                this.step(
                    (id as f64 - case.services.len() as f64) * 10.0 + f64::from(step) * STEP,
                    hosts,
                    &[],
                );
            }
            let (cores, replicas) = (case.replica_cores(service), case.replicas(service));
            let job = this.apply(json!({
                "name": service.name, "command": [service.name], "replicas": replicas, "cpu": cores * 1.4,
                "promise": format!("p99 under {} ms at {} rps", service.target_ms, 1000 * replicas),
            }));
            this.services.push(job);
            for host in this.ledger.job(job).expect("it was admitted").live.values() {
                hosts[host.0 as usize].replicas.push((id, *service, cores));
            }
        }
        this
    }

    fn draft(&self) -> Draft {
        self.tenure.draft(self.ledger.clone(), self.now, UnixMillis(self.now.0 / 1_000_000))
    }

    fn commit(&mut self, draft: Draft) -> Vec<Outcome> {
        self.ledger.apply(self.ledger.version().index + 1, &draft.finish())
    }

    fn apply(&mut self, file: serde_json::Value) -> JobId {
        let spec =
            tailbound_jobfile::from_json(file.to_string().as_bytes(), None).expect("a valid job");
        let survey = Survey { ledger: &self.ledger, fleet: &self.fleet, now: self.now };
        let mut draft = self.draft();
        draft.push(self.planner.admit(
            survey,
            &Request::Submit { spec: Arc::new(spec) },
            None,
            None,
        ));
        match self.commit(draft).remove(0) {
            Outcome::Accepted(receipt) => receipt.job.expect("a job was declared"),
            other => panic!("{file} was not admitted: {other:?}"),
        }
    }

    /// Starts and stops the host's tasks as it is told to.
    fn obey(&mut self, at: usize, host: &mut Host, killed: &mut Vec<Running>) -> Vec<TaskStatus> {
        let books = self.ledger.host(HostId(at as u32));
        if std::mem::replace(&mut self.applied[at], books.assignment_index)
            == books.assignment_index
        {
            return Vec::new();
        }
        let mut statuses = Vec::new();
        for (id, task) in self.ledger.assignment(books).tasks {
            if matches!(task.desired, Desired::Stop | Desired::Recalled) {
                killed.extend(host.tasks.extract_if(.., |running| running.id == id.0));
                statuses.push(status(id, Phase::Ended(Ending::Stopped)));
            } else if task.desired == Desired::Run && books.tasks[&id].phase.is_none() {
                let work = self.jobs.get(&task.job).map(|tasks| tasks[task.index as usize]);
                host.tasks.extend(work.map(|work| Running {
                    id: id.0,
                    work,
                    done: 0.0,
                    spent: 0.0,
                }));
                for (work, prior) in work.iter().zip(task.priors) {
                    let victim =
                        self.services.iter().position(|id| *id == prior.victim).expect("a service");
                    let (resource, safe_rate) = (prior.resource, prior.safe_rate.into());
                    host.forewarn(Blame { job: work.job, victim, resource, kept: 0.0, safe_rate });
                }
                let running = Phase::Running {
                    pid: None,
                    port: 1,
                    ports: BTreeMap::new(),
                    ready: true,
                    trouble: None,
                };
                statuses.push(status(id, running));
            }
        }
        statuses
    }

    fn notice(&self, Blame { job, victim, resource, kept, .. }: Blame) -> Notice {
        let (culprit, victim) = (self.job_ids[&job], self.services[victim]);
        let harm = Harm { culprit, victim, resource, kept: kept as f32 };
        Notice { kind: NoticeKind::Harm(harm), job: Some(culprit), evidence: String::new() }
    }

    fn digest(&self, at: usize, host: &Host, now: f64) -> Digest {
        let books = self.ledger.host(HostId(at as u32));
        let reflects =
            tailbound_model::Version { index: self.applied[at], ..self.ledger.version() };
        let mut digest = Digest::idle(books.name().clone(), books.hello.incarnation, reflects);
        for (id, service, cores) in &host.replicas {
            let (job, cpu) = (self.services[*id], Millicores::from_cores(*cores));
            let task = books.tasks.values().find(|task| task.job == job).expect("it was placed");
            digest.committed_cpu += cpu;
            digest.residents.push(Resident {
                task: task.id,
                job,
                warming: false,
                cpu,
                requests: 1000,
                work: None,
                budget: ErrorBudget::UNSPENT,
                tail: Tail::Measured { recent: service.tail, worst: service.tail },
                doubt: None,
                waits_for_disk: service.syncs,
                totals: None,
            });
        }
        digest.other_cpu = Millicores::from_cores(host.foreign_cores());
        for (job, used) in &host.measured {
            let missed = host.true_to_life && !(now as usize + job).is_multiple_of(3);
            let cpu = Millicores::from_cores(used.cores);
            digest.best_effort_cpu += cpu;
            digest.throttle =
                if used.allowed < 1.0 { Throttle::Selective } else { digest.throttle };
            digest.batch.push(BatchUse {
                tasks: used.tasks as f32,
                waiting_cpu: Millicores::from_cores(if missed { 0.0 } else { used.waiting }),
                disk_bytes: used.disk as u64,
                allowed: used.allowed as f32,
                restraint: used.blame.map(|blame| Restraint {
                    ground: Ground::OwnUse,
                    victim: self.services[blame.victim],
                    resource: blame.resource,
                    allowed: blame.safe_rate as f32,
                    harmful_rate: blame.safe_rate as f32,
                    confidence: 0.9,
                }),
                ..BatchUse::computing(self.job_ids[job], cpu)
            });
        }
        if now < host.floor_until && !host.tasks.is_empty() {
            digest.throttle = Throttle::Floor;
        }
        digest
    }
}

impl Scheduler for Tailbound {
    fn submit(&mut self, tasks: Vec<Work>, rng: &mut SmallRng) {
        let Work { job, program, seconds, .. } = tasks[0];
        let command = program.new_command(seconds, rng);
        let id = self.apply(
            json!({ "name": format!("job-{job}"), "command": command, "tasks": tasks.len() }),
        );
        self.job_ids.insert(job, id);
        self.jobs.insert(id, tasks);
    }

    fn step(&mut self, now: f64, hosts: &mut [Host], finished: &[(usize, u64)]) -> Vec<Running> {
        (self.now, self.steps) = (mono(now), self.steps + 1);
        let (mut draft, mut killed) = (self.draft(), Vec::new());
        for (at, host) in hosts.iter_mut().enumerate() {
            match (self.steps + at) % 10 {
                0 => self.sent[at] = Some((self.digest(at, host, now), self.now)),
                DIGEST_DELAY if let Some((digest, measured)) = self.sent[at].take() => {
                    self.fleet.observe(Arc::new(digest), measured);
                }
                _ => {}
            }
            let ended = finished.iter().filter(|(host, _)| *host == at);
            let mut tasks: Vec<_> =
                ended.map(|(_, id)| status(TaskId(*id), Phase::Ended(Ending::Succeeded))).collect();
            tasks.extend(self.obey(at, host, &mut killed));
            let books = self.ledger.host(HostId(at as u32));
            let sequence = books.report_sequence + 1;
            let notices: Vec<_> =
                host.news.drain(..).map(|it| (sequence, self.notice(it))).collect();
            if !tasks.is_empty() || !notices.is_empty() {
                let (host, incarnation) = (books.name().clone(), books.hello.incarnation);
                draft.push(Change::Host(HostChange::Report(Report {
                    host,
                    incarnation,
                    sequence,
                    tasks,
                    notices,
                    strays: None,
                    cpu_times: Vec::new(),
                    seals: Vec::new(),
                })));
            }
        }
        self.dispatcher.dispatch(&mut draft, &self.fleet, self.now);
        self.commit(draft);
        killed
    }
}
