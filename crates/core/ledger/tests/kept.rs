//! What the ledger keeps, counted in bytes.

use std::sync::Arc;

use tailbound_ledger::{
    BatchChange, Cause, Change, Command, Declaration, Entry, FINISHED_RETENTION, HostChange,
    HostId, JobChange, Ledger, MAX_RECORDS, Outcome, Receipt, Refusal, RequestKey, RolloutChange,
    Stamp, Steady, Transaction,
};
use tailbound_model::{
    Class, Incarnation, JobId, JobSpec, Memory, Millicores, Resources, Shape, Template, UnixMillis,
};
use tailbound_wire::{Ending, Hello, Phase, Report, TaskStatus};

const HOST: HostId = HostId(0);
const MIB: u64 = 1 << 20;
const RETAINED_SECONDS: u64 = FINISHED_RETENTION.as_secs() + 1;

/// One host, and a clock that moves when it is told to.
struct Cluster {
    ledger: Ledger,
    second: u64,
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self { ledger: Ledger::default(), second: 0 };
        cluster.accept(Change::Host(HostChange::Register(Hello {
            host: "host".parse().unwrap(),
            incarnation: Incarnation(1),
            address: "127.0.0.1".into(),
            capacity: Resources { cpu: Millicores(32_000), memory: Memory::mib(65_536) },
            labels: Default::default(),
            threads_per_core: None,
            missing_controls: Vec::new(),
            virtio: false,
            version: tailbound_model::cluster_version::LATEST,
            router_port: 0,
            may_be_copy: false,
            alive: Some(Default::default()),
        })));
        cluster
    }

    fn commit(&mut self, command: impl Into<Command>) -> Outcome {
        let millis = self.second * 1000;
        let stamp = Stamp { wall: UnixMillis(1_800_000_000_000 + millis), steady: Steady(millis) };
        let entry = Entry { stamp, commands: vec![command.into()], blind: Default::default() };
        self.ledger.apply(self.ledger.version().index + 1, &entry).remove(0)
    }

    #[track_caller]
    fn accept(&mut self, command: impl Into<Command>) -> Receipt {
        match self.commit(command) {
            Outcome::Accepted(receipt) => receipt,
            other => panic!("{other:?}"),
        }
    }

    fn declaration(&self, name: &str, template: &Arc<Template>, shape: Shape) -> Declaration {
        let (cpu, replicas) = (Millicores(250), shape.count());
        let spec = Arc::new(JobSpec {
            cpu,
            ..JobSpec::new(name.parse().unwrap(), shape, template.clone())
        });
        let parent = self.ledger.job_named(name).map_or(0, |job| job.current.version);
        Declaration {
            unroutable: None,
            has_waited: false,
            spec,
            parent,
            cpu,
            replicas,
            profile: None,
            cause: Cause::Submit,
            terms: Default::default(),
            changes: "".into(),
        }
    }

    /// Submits a batch job under a key, and runs it to its end.
    fn run_job(&mut self, tasks: u32) {
        let number = self.ledger.version().index;
        let template = Arc::new(Template::new(vec!["sleep".into(), "1.25".into()]));
        let declaration = self.declaration(&format!("batch-{number}"), &template, batch(tasks));
        let key = Some(RequestKey { id: number.into(), fingerprint: number });
        let receipt = self.accept(Command {
            key,
            by: None,
            changes: vec![Change::Job(JobChange::Declare(declaration))],
        });
        self.run_tasks(receipt.job.unwrap(), tasks, Ending::Succeeded);
    }

    fn run_tasks(&mut self, job: JobId, tasks: u32, ending: Ending) {
        self.accept(Change::Batch(BatchChange::Dispatch {
            job,
            hosts: vec![HOST; tasks as usize],
        }));
        let number = self.ledger.version().index;
        let (host, phase) = (self.ledger.host(HOST), Phase::Ended(ending));
        let ended = |&task| TaskStatus { task, phase: phase.clone(), restarts: 0 };
        self.accept(Change::Host(HostChange::Report(Report {
            host: host.name().clone(),
            incarnation: host.hello.incarnation,
            sequence: number,
            tasks: host.tasks.keys().map(ended).collect(),
            notices: Vec::new(),
            strays: None,
            cpu_times: Vec::new(),
            seals: Vec::new(),
        })));
    }

    /// Runs a job each second, and returns how many more bytes of memory are held for each.
    fn churn(&mut self, seconds: u64, tasks: u32) -> i64 {
        let allocated = allocation_counter::measure(|| {
            for _ in 0..seconds {
                self.second += 1;
                self.run_job(tasks);
            }
        });
        allocated.bytes_current / seconds as i64
    }

    fn declare(&mut self, name: &str, tasks: u32) -> JobId {
        let template = Arc::new(Template::new(vec!["true".into()]));
        self.accept(Change::Job(JobChange::Declare(self.declaration(
            name,
            &template,
            batch(tasks),
        ))))
        .job
        .unwrap()
    }

    fn skip_to(&mut self, second: u64) {
        self.second = second;
        self.accept(Command { key: None, by: None, changes: Vec::new() });
    }

    fn stored(&self) -> Vec<u8> {
        tailbound_codec::encode(&self.ledger)
    }
}

fn batch(tasks: u32) -> Shape {
    Shape::Batch { tasks, retries: 0, schedule: None }
}

fn service() -> Shape {
    Shape::Service { replicas: 1, max_replicas: 1 }
}

/// Counts as exactly `mib`, so that a few jobs reach the limit.
fn template_of(mib: u64, class: Class) -> Arc<Template> {
    Arc::new(Template { class, ..Template::new(vec!["x".repeat((mib * MIB - 32) as usize)]) })
}

#[test]
fn an_ended_job_and_its_tasks_take_little() {
    let job = Cluster::new().churn(RETAINED_SECONDS, 1);
    let task = (Cluster::new().churn(RETAINED_SECONDS, 101) - job) / 100;
    assert!(job < 2400 && task < 54, "{job} bytes a job, {task} a task");
}

#[test]
fn after_ten_minutes_a_job_adds_only_its_record_its_key_and_its_event() {
    const SECONDS: u64 = 3 * 3600;
    let mut cluster = Cluster::new();
    cluster.churn(3600, 5);
    let stored_before = cluster.stored().len();
    let memory = cluster.churn(SECONDS, 5);
    let disk = (cluster.stored().len() - stored_before) as u64 / SECONDS;
    assert!(memory < 600 && disk < 335, "{memory} bytes of memory, {disk} of disk");
    assert_eq!(cluster.ledger.job_count() as u64, RETAINED_SECONDS);
    assert_eq!(cluster.ledger.counts().succeeded, (3600 + SECONDS) * 5);
    cluster.ledger.audit().unwrap();
}

#[test]
fn a_tasks_host_is_known_for_the_hour_of_its_log_whether_its_job_goes_on_or_has_ended() {
    let mut cluster = Cluster::new();
    for (name, tasks) in [("going", 101), ("ended", 100)] {
        let job = cluster.declare(name, tasks);
        cluster.run_tasks(job, 100, Ending::Failed("exit code 3".into()));
    }
    let known = |cluster: &Cluster| {
        let ledger = cluster.ledger.revived("ended").unwrap();
        ledger.audit().unwrap();
        ["going", "ended"].map(|name| ledger.finished_of(ledger.job_named(name).unwrap()).count())
    };
    cluster.skip_to(3600);
    assert_eq!(known(&cluster), [100, 100]);
    cluster.skip_to(3610);
    assert_eq!(known(&cluster), [0, 64]);
}

#[test]
fn a_million_tasks_of_others_do_not_hide_where_a_task_failed() {
    let mut cluster = Cluster::new();
    let job = cluster.declare("going", 2);
    cluster.run_tasks(job, 1, Ending::Failed("exit code 3".into()));
    let crowded_out = |cluster: &Cluster| {
        Vec::from_iter(cluster.ledger.crowded_out(cluster.ledger.job(job).unwrap()))
    };
    (0..10_000).for_each(|_| cluster.run_job(100));
    assert_eq!(crowded_out(&cluster), []);
    cluster.skip_to(3600);
    assert_eq!(crowded_out(&cluster), [(tailbound_model::TaskId(1), HOST)]);
    cluster.skip_to(3610);
    assert_eq!(crowded_out(&cluster), []);
}

#[test]
fn a_flood_of_jobs_leaves_a_migrations_record() {
    let (mut cluster, template) = (Cluster::new(), Arc::new(Template::new(vec!["true".into()])));
    cluster.accept(Change::Cluster(tailbound_ledger::ClusterChange::Raise(4)));
    let declare = |it| Change::Job(JobChange::Declare(it));
    for name in ["migrate", "other"] {
        let job = cluster.accept(declare(cluster.declaration(name, &template, batch(1)))).job;
        cluster.run_tasks(job.unwrap(), 1, Ending::Succeeded);
    }
    let mut web =
        cluster.declaration("web", &template, Shape::Service { replicas: 1, max_replicas: 1 });
    Arc::make_mut(&mut web.spec).after = ["migrate".parse().unwrap()].into();
    cluster.accept(declare(web));
    for number in 0..MAX_RECORDS + 1000 {
        let job = declare(cluster.declaration(&format!("job-{number}"), &template, batch(1)));
        let changes = vec![job, Change::Job(JobChange::StopJob(cluster.ledger.next_job_id()))];
        cluster.accept(Command { key: None, by: None, changes });
        cluster.second += 1;
    }
    assert_eq!(["migrate", "other"].map(|it| cluster.ledger.has_only_record(it)), [true, false]);
}

#[test]
fn past_the_most_records_the_oldest_make_way() {
    let (mut cluster, template) = (Cluster::new(), Arc::new(Template::new(vec!["true".into()])));
    let names: Vec<_> = (0..MAX_RECORDS + 1000).map(|number| format!("job-{number}")).collect();
    for name in &names {
        let declare =
            Change::Job(JobChange::Declare(cluster.declaration(name, &template, batch(1))));
        let changes = vec![declare, Change::Job(JobChange::StopJob(cluster.ledger.next_job_id()))];
        cluster.accept(Command { key: None, by: None, changes });
        cluster.second += 1;
    }
    cluster.second += RETAINED_SECONDS;
    cluster.accept(Command { key: None, by: None, changes: Vec::new() });
    let kept = names.iter().map(|name| cluster.ledger.has_only_record(name));
    assert!(kept.eq((0..names.len()).map(|number| number >= 1000)));
}

#[test]
fn specifications_are_refused_past_their_limit_until_jobs_have_ended() {
    let (mut cluster, large) = (Cluster::new(), template_of(8, Class::BestEffort));
    let submit = |cluster: &mut Cluster, name: &str| {
        cluster.commit(Change::Job(JobChange::Declare(cluster.declaration(name, &large, batch(1)))))
    };
    for number in 0..48 {
        assert!(matches!(submit(&mut cluster, &format!("job-{number}")), Outcome::Accepted(_)));
    }
    for name in ["another", "job-0"] {
        let Outcome::Refused(Refusal::Limit(text)) = submit(&mut cluster, name) else { panic!() };
        assert!(text.contains("take 384 MiB") && text.contains("for best-effort work"), "{text}");
    }
    assert_eq!(cluster.ledger.spec_bytes(), 384 * MIB);

    cluster.accept(Change::Job(JobChange::StopJob(cluster.ledger.job_named("job-0").unwrap().id)));
    cluster.second += RETAINED_SECONDS;
    assert!(matches!(submit(&mut cluster, "another"), Outcome::Accepted(_)));
    cluster.ledger.audit().unwrap();
}

#[test]
fn committed_work_has_room_beyond_that_and_a_rollback_is_never_refused() {
    let (mut cluster, large) = (Cluster::new(), template_of(8, Class::BestEffort));
    for number in 0..48 {
        let declaration = cluster.declaration(&format!("job-{number}"), &large, service());
        cluster.accept(Change::Job(JobChange::Declare(declaration)));
    }
    let declaration = cluster.declaration("job-0", &large, service());
    cluster.accept(Change::Job(JobChange::Declare(Declaration {
        cause: Cause::Rollback,
        ..declaration
    })));

    let (mut transaction, large) =
        (Transaction::new(&cluster.ledger), template_of(8, Class::Reserved));
    for number in 0..20 {
        let declaration = cluster.declaration(&format!("reserved-{number}"), &large, service());
        transaction.push(Change::Job(JobChange::Declare(declaration))).unwrap();
    }
    assert_eq!(transaction.ledger().job_count(), 48 + 16);
    assert_eq!(transaction.ledger().spec_bytes(), 512 * MIB);
}

#[test]
fn a_version_counts_for_as_long_as_it_is_kept_and_after_a_restart() {
    let mut cluster = Cluster::new();
    // The present version and ten good ones.
    for mib in 1..=12 {
        let counted = (1..=mib).rev().take(11).sum::<u64>();
        let template = template_of(mib, Class::BestEffort);
        let Receipt { job, version, .. } = cluster.accept(Change::Job(JobChange::Declare(
            cluster.declaration("web", &template, service()),
        )));
        cluster.accept(Change::Rollout(RolloutChange::Settle {
            job: job.unwrap(),
            version,
            failure: None,
        }));
        assert_eq!(cluster.ledger.spec_bytes(), counted * MIB);
    }
    let restarted: Ledger = tailbound_codec::decode(&cluster.stored()).unwrap();
    assert_eq!(restarted.spec_bytes(), (2..=12).sum::<u64>() * MIB);
}
