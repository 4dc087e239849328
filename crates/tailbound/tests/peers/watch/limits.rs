//! What it does to batch work, and what it leaves behind. These run on cgroup v2 too.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use tailbound_isolation::{
    Config, Isolation, JobGroup, Lent, NamedCgroup, TaskKey, Undo, started, with_descendants,
};
use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};

use super::*;
use crate::{common::cli, ports::ask};

/// Every request takes longer.
const BROKEN: &str = "p99 under 1 ms at 1000 rps";
const SETTINGS: [&str; 12] = [
    "cgroup.freeze",
    "freezer.state",
    "cpu.idle",
    "cpu.weight",
    "cpu.shares",
    "cpu.max",
    "cpu.cfs_quota_us",
    "cpu.cfs_period_us",
    "cpuset.cpus",
    "io.max",
    "blkio.throttle.read_bps_device",
    "blkio.throttle.write_bps_device",
];

/// A service under load, and beside it a busy cgroup with a weight and a quota of its own.
struct Machine {
    state: TempDir,
    service: Running,
    port: String,
    host: Isolation,
    job: JobGroup,
    cgroup: String,
    spinner: Child,
    _load: mpsc::Sender<()>,
}

impl Machine {
    async fn start(name: &str) -> Self {
        let key = format!("lent-{name}-{}", std::process::id());
        let host = Isolation::open(&Config { key, cpus: None, link: None }).unwrap();
        let (task, job) = (
            host.task(TaskKey { task: TaskId(1), job: JobId(1), committed: false }),
            host.batch_job(JobId(1)),
        );
        task.create(Resources { cpu: Millicores(1000), memory: Memory(1 << 28) }).unwrap();
        job.set_weight(Millicores(300)).and(job.set_cpu_quota(Some(Millicores(800)))).unwrap();
        // It would starve on a crowded machine.
        host.lend_priority(true).unwrap();
        let (mut spinner, joiner) = (Command::new("sh"), task.joiner().unwrap());
        // SAFETY: joining is async-signal-safe.
        unsafe { spinner.args(["-c", "while :; do :; done"]).pre_exec(move || joiner.join()) };
        let spinner = spinner.spawn().unwrap();
        let cgroup = task.unified_dir().unwrap().parent().unwrap().to_str().unwrap().into();

        let mut service = Command::new(PROGRAM);
        service.args(["lab", "service", "--bind", "127.0.0.1", "--port", "0", "--work", "5ms"]);
        let service = Running::start(service.stdout(Stdio::null()));
        let (port, (load, ended)) = (port_of(service.0.id()).await, mpsc::channel());
        thread::spawn(move || {
            while ended.recv_timeout(Duration::from_millis(30)) == Err(RecvTimeoutError::Timeout) {
                ask(&format!("127.0.0.1:{port}"), "GET / HTTP/1.1\r\nConnection: close\r\n\r\n");
            }
        });
        let (state, port) = (tempfile::tempdir().unwrap(), port.to_string());
        Self { state, service, port, host, job, cgroup, spinner, _load: load }
    }

    /// Those of the batch cgroup, in every hierarchy.
    fn settings(&self) -> BTreeMap<PathBuf, String> {
        let mounts = tailbound_isolation::mount_points().unwrap().into_iter();
        let mounts = Vec::from_iter(mounts.filter(|it| it.1.starts_with("cgroup")).map(|it| it.0));
        let name =
            mounts.iter().find_map(|it| Path::new(&self.cgroup).strip_prefix(it).ok()).unwrap();
        let files =
            mounts.iter().flat_map(|mount| SETTINGS.map(|file| mount.join(name).join(file)));
        files.filter_map(|file| Some((file.clone(), fs::read_to_string(file).ok()?))).collect()
    }

    fn is_frozen(&self) -> bool {
        fs::read_to_string(format!("{}/cgroup.freeze", self.cgroup)).unwrap() == "1\n"
    }

    async fn watch(&self, promise: &str, flags: &[&str]) -> Watching {
        Watching::start(promise, self.state.path(), &[&["--port", &self.port], flags].concat())
            .await
    }

    /// A watch that throttles, at a moment when the job is frozen.
    async fn throttled(&self) -> Watching {
        let watch = self.watch(BROKEN, &["--batch", &self.cgroup, "--enforce"]).await;
        watch.until("a throttle", |it| it["batch"][0]["throttled"] == true).await;
        eventually("a freeze", async || self.is_frozen().then_some(())).await;
        watch
    }

    async fn until_back_to(&self, settings: &BTreeMap<PathBuf, String>) {
        eventually("every setting to be back", async || {
            (self.settings() == *settings).then_some(())
        })
        .await;
        let used = self.job.cpu_time().unwrap() + Duration::from_millis(50);
        eventually("the job to run", async || (self.job.cpu_time().unwrap() > used).then_some(()))
            .await;
    }

    fn records(&self) -> usize {
        fs::read_dir(&self.state).unwrap().count()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.host.teardown().unwrap();
        self.spinner.wait().unwrap();
    }
}

/// The warden is a watch's first child, and a command its second.
fn children(watch: &Watching) -> Vec<u32> {
    let mut all = with_descendants(vec![watch.process.0.id()]).split_off(1);
    all.retain(|&pid| started(pid).is_some());
    all.sort_by_key(|&pid| (started(pid), pid));
    all
}

fn kill(pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
}

#[tokio::test]
async fn every_limit_is_put_back_however_it_ends() {
    let machine = Machine::start("ends").await;
    let own = machine.settings();

    let watch = machine.throttled().await;
    assert_ne!(machine.settings(), own);
    let second = format!("--port {} --batch {} --enforce", machine.port, machine.cgroup);
    cli::run(watch_command(BROKEN, machine.state.path()), &second, "")
        .exits(1)
        .says("another `tailbound watch`");
    watch.process.signal(Signal::STOP);
    machine.until_back_to(&own).await;
    watch.process.signal(Signal::CONT);
    eventually("a freeze after the pause", async || machine.is_frozen().then_some(())).await;
    watch.stop(4).await;
    assert_eq!((machine.settings(), machine.records()), (own.clone(), 0));

    let watch = machine.throttled().await;
    let first = children(&watch);
    kill(first[0]);
    eventually("a new warden", async || {
        children(&watch).iter().any(|it| *it != first[0]).then_some(())
    })
    .await;
    drop(watch);
    machine.until_back_to(&own).await;
    eventually("the record to go", async || (machine.records() == 0).then_some(())).await;

    let watch = machine.throttled().await;
    let warden = children(&watch)[0];
    // So that it cannot act, and no other takes its place.
    kill_process(Pid::from_raw(warden as i32).unwrap(), Signal::STOP).unwrap();
    drop(watch);
    kill(warden);
    eventually("the warden's end", async || started(warden).is_none().then_some(())).await;
    assert_ne!(machine.settings(), own);
    let line = format!("unthrottle --state-dir {}", machine.state.path().display());
    cli::run(Command::new(PROGRAM), &line, "").exits(0).says("Put back the limits of 1");
    machine.until_back_to(&own).await;
}

#[tokio::test]
async fn without_enforce_it_only_says_what_it_would_throttle() {
    let machine = Machine::start("dry").await;
    let own = machine.settings();
    let watch = machine.watch(BROKEN, &["--batch", &machine.cgroup]).await;
    let says = |report: &Value| {
        assert_eq!((machine.settings(), machine.records()), (own.clone(), 0));
        report["batch"][0]["throttled_seconds"].as_f64() > Some(1.0)
    };
    watch.until("a second of throttling", says).await;
    assert!(watch.text("out").contains("to under half of its use"));
    assert!(watch.stop(4).await["batch"][0]["cpu_seconds"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn a_cgroup_that_holds_the_service_is_refused_also_if_it_comes_to() {
    let machine = Machine::start("holds").await;
    let (own, pid) = (machine.settings(), machine.service.0.id());
    let watch = machine.throttled().await;
    fs::write(format!("{}/task-1/cgroup.procs", machine.cgroup), pid.to_string()).unwrap();
    let refusal = format!("holds the service (process {pid})");
    eventually("the refusal", async || watch.text("err").contains(&refusal).then_some(())).await;
    watch.ends(2).await;
    assert_eq!(machine.settings(), own);

    let run = |flags: String| cli::run(watch_command(LOOSE, machine.state.path()), &flags, "");
    run(format!("--port {} --batch {} --enforce", machine.port, machine.cgroup))
        .exits(2)
        .says(&refusal);
    let by_cgroup =
        Watching::start(LOOSE, machine.state.path(), &["--cgroup", &machine.cgroup]).await;
    by_cgroup.until("a request", |it| it["total"]["requests"].as_u64() > Some(0)).await;
    assert_eq!(by_cgroup.stop(0).await["service"]["pid"], pid);
}

#[tokio::test]
async fn a_command_runs_as_batch_work_and_does_not_outlive_the_watch() {
    let machine = Machine::start("command").await;
    let failing = machine.watch(LOOSE, &["--", "sh", "-c", "cat /proc/self/cgroup; exit 7"]).await;
    eventually("its failure", async || {
        failing.text("err").contains("exit status: 7").then_some(())
    })
    .await;
    assert!(failing.text("err").contains("/tailbound-watch-"));
    failing.ends(1).await;

    let watch = machine.watch(BROKEN, &["--", "sh", "-c", "while :; do :; done"]).await;
    let report = watch.until("a throttle", |it| it["batch"][0]["throttled"] == true).await;
    let (command, name) = (children(&watch)[1], report["batch"][0]["cgroup"].as_str().unwrap());
    let cgroups = fs::read_to_string(format!("/proc/{command}/cgroup")).unwrap();
    assert!(cgroups.contains(name), "{cgroups}");
    drop(watch);
    let is_over = || started(command).is_none() && machine.records() == 0;
    eventually("the command and its cgroups to go", async || is_over().then_some(())).await;
}

#[tokio::test]
async fn each_knob_only_tightens_and_is_put_back() {
    let machine = Machine::start("knobs").await;
    let (own, undo) =
        (machine.settings(), Arc::new(Undo::begin(machine.state.path(), Vec::new()).unwrap()));
    let jobs = vec![(NamedCgroup::find(machine.cgroup.as_ref()).unwrap(), true)];
    let lent = Arc::new(Lent::new(Vec::new(), jobs, Some(undo.clone())));
    let job = Isolation::lent(lent.clone(), machine.host.cpus().clone()).batch_job(JobId(1));
    job.set_cpu_quota(Some(Millicores(900))).and(job.set_stopped([TaskId(1)], true)).unwrap();
    machine.until_back_to(&own).await;

    let knobs: [&dyn Fn(bool) -> tailbound_isolation::Result<()>; 3] = [
        &|on| job.set_cpu_quota(on.then_some(Millicores(200))),
        &|on| job.set_disk_rate(on.then_some(1 << 20)),
        &|on| job.set_frozen(on),
    ];
    for set in knobs {
        for on in [true, true, false] {
            set(on).unwrap();
            assert_eq!(machine.settings() == own, !on);
        }
    }
    knobs.iter().try_for_each(|set| set(true)).and(lent.lower_priority()).unwrap();
    undo.end().unwrap();
    knobs.iter().try_for_each(|set| set(true)).unwrap();
    assert_eq!(machine.settings(), own);
}

#[tokio::test]
async fn a_pause_or_a_resume_by_the_owner_stands_whenever_it_comes() {
    let machine = Machine::start("paused").await;
    let switch = PathBuf::from(&machine.cgroup).join("cgroup.freeze");
    // The watch freezes (F), thaws (T) or ends (E), and the owner pauses (p) or resumes (r).
    for (steps, is_paused) in [
        ("pFrT", false),
        ("pFrFTE", false),
        ("pFrE", false),
        ("FpTFrTE", false),
        ("FpT", true),
        ("FpFTE", true),
        ("FpE", true),
        ("pFTE", true),
    ] {
        let running = machine.settings();
        let undo = Arc::new(Undo::begin(machine.state.path(), Vec::new()).unwrap());
        let jobs = vec![(NamedCgroup::find(machine.cgroup.as_ref()).unwrap(), true)];
        let lent = Arc::new(Lent::new(Vec::new(), jobs, Some(undo.clone())));
        let job = Isolation::lent(lent, machine.host.cpus().clone()).batch_job(JobId(1));
        for step in steps.chars() {
            match step {
                'F' | 'T' => job.set_frozen(step == 'F').unwrap(),
                'E' => undo.end().unwrap(),
                _ => fs::write(&switch, if step == 'p' { "1" } else { "0" }).unwrap(),
            }
        }
        assert_eq!(machine.settings() != running, is_paused, "{steps}");
        undo.end().and(machine.job.set_frozen(false)).unwrap();
    }
}
