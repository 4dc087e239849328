//! After two bad windows, every best-effort job's real progress is halved within 5 s, whatever it
//! is bound by and whether or not any server is alive. The guaranteed task's limits never change.

mod balking;
#[path = "../common/mod.rs"]
mod common;
mod first_call;
mod prevention;
mod steady;

use std::{
    fs,
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use first_call::FirstCall;
use rustix::process::{Pid, Signal};
use tailbound_devcluster::Cluster;
use tailbound_workloads::{
    Meter, batch,
    load::{Client, Plan},
    service::set_delay,
};
use tokio::time::sleep;

/// The target is loose so that a busy machine does not break it.
const SERVICE: &str = r#"
    name = "shop"
    command = ["$TAILBOUND", "lab", "service", "--kind", "cpu"]
    promise = "p99 under 300 ms at 50 requests per second"
    cpu = 0.5
    ready = { http = "/ready" }
"#;
const DELAY: Duration = Duration::from_millis(350);
const KINDS: [&str; 3] = ["cpu", "buffered", "network"];

/// Two whole windows are bad by this long after the delay begins, however they are aligned.
const TWO_WINDOWS: Duration = Duration::from_millis(3000);
const DEADLINE: Duration = Duration::from_secs(5);
/// The floor is half. The rest allows for a job's own unevenness.
const ABOUT_HALF: f64 = 0.6;
const STRETCH: Duration = Duration::from_secs(2);

struct Rig {
    cluster: Cluster,
    meter: Meter,
    sink: SocketAddr,
    service: SocketAddr,
    pid: u32,
    _load: Client,
    _first_call: FirstCall,
}

impl Rig {
    async fn start() -> Self {
        Self::at_rates(None).await
    }

    async fn at_rates(rates: Option<[f64; 3]>) -> Self {
        let _first_call = FirstCall::take();
        let cluster = common::start(common::small_config(1)).await;
        common::submit(&cluster, SERVICE).await;
        let task = common::ready_tasks(&cluster, "shop", 1).await.remove(0);
        let service = task.address.unwrap().parse().unwrap();
        let load = Client::start(Plan::steady(50.0, Vec::new()), vec![service]);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sink = listener.local_addr().unwrap();
        thread::spawn(move || batch::discard(&listener));
        let meter = Meter::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let rig = Self {
            cluster,
            meter,
            sink,
            service,
            pid: task.pid.unwrap(),
            _load: load,
            _first_call,
        };
        for (n, kind) in KINDS.into_iter().enumerate() {
            let rate = rates.map(|rates| format!(r#""--rate", "{}","#, rates[n]));
            rig.add_job(kind, &rate.unwrap_or_default()).await;
        }
        // Long enough for any throttle from the start-up to have ended.
        sleep(2 * STRETCH).await;
        rig
    }

    async fn add_job(&self, kind: &str, flags: &str) {
        let (sink, meter) = (self.sink, self.meter.address());
        let job = format!(
            r#"name = "{kind}"
               tasks = 1
               cpu = 0.01
               command = ["$TAILBOUND", "lab", "batch", "--kind", "{kind}", "--name", "{kind}",
                          {flags} "--sink", "{sink}", "--report", "{meter}"]"#
        );
        common::submit(&self.cluster, &job).await;
        let working = async || (self.meter.total(kind) > 0).then_some(());
        common::eventually(&format!("work from {kind}"), working).await;
    }

    /// The process of the job that is bound by CPU.
    async fn cpu_job(&self) -> u32 {
        self.cluster.client().job("cpu").await.unwrap().tasks[0].pid.unwrap()
    }

    /// Each job's work a second, over the coming stretch.
    async fn speeds(&self) -> [f64; 3] {
        self.speeds_during(sleep(STRETCH)).await
    }

    /// Starts the delay, and gives the speeds over the stretch that ends as the first slow request
    /// does. On a busy machine, any earlier stretch could be much faster or slower than the jobs
    /// were when they were cut.
    async fn speeds_up_to_delay(&self, lasting: Option<Duration>) -> [f64; 3] {
        self.speeds_during(async {
            sleep(STRETCH - DELAY).await;
            set_delay(self.service, DELAY, lasting).unwrap();
            sleep(DELAY).await;
        })
        .await
    }

    async fn speeds_during(&self, stretch: impl Future<Output = ()>) -> [f64; 3] {
        let (began, before) = (Instant::now(), KINDS.map(|kind| self.meter.total(kind)));
        stretch.await;
        let done = |n: usize| (self.meter.total(KINDS[n]) - before[n]) as f64;
        [0, 1, 2].map(|n| done(n) / began.elapsed().as_secs_f64())
    }

    /// Everything that could hold the service back.
    fn limits(&self) -> Vec<String> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap();
        let stopped = status.contains("State:\tT");
        let cpus = status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap();
        let mut limits = vec![cpus.to_owned(), format!("stopped: {stopped}")];
        for line in fs::read_to_string(format!("/proc/{}/cgroup", self.pid)).unwrap().lines() {
            let (controller, path) = line.split_once(':').unwrap().1.split_once(':').unwrap();
            for file in
                ["cpu.max", "cpu.cfs_quota_us", "cpu.idle", "cgroup.freeze", "freezer.state"]
            {
                let value = fs::read_to_string(format!("/sys/fs/cgroup/{controller}{path}/{file}"));
                limits.extend(value.map(|value| format!("{file}: {value}")));
            }
        }
        limits
    }
}

fn is_halved(before: [f64; 3], after: [f64; 3]) -> bool {
    before.into_iter().zip(after).all(|(before, after)| after <= before * ABOUT_HALF)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_bad_windows_halve_every_batch_job_with_no_server_alive() {
    let mut rig = Rig::start().await;
    rig.cluster.kill("server-1").unwrap();
    rig.cluster.kill("relay-1").unwrap();
    let (limits, before) = (rig.limits(), rig.speeds_up_to_delay(Some(TWO_WINDOWS)).await);
    assert!(before.iter().all(|&speed| speed > 0.0), "{KINDS:?} did {before:?}");

    sleep(TWO_WINDOWS - DELAY).await;
    let breached = Instant::now();
    let mut after = rig.speeds().await;
    while !is_halved(before, after) && breached.elapsed() < DEADLINE {
        after = rig.speeds().await;
    }
    assert!(is_halved(before, after), "{KINDS:?} did {before:?}, and then {after:?}");
    assert_eq!(rig.limits(), limits);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_lasts_as_long_as_a_breach_that_batch_work_does_not_cause() {
    let rig = Rig::start().await;
    let (limits, before) = (rig.limits(), rig.speeds_up_to_delay(None).await);

    sleep(TWO_WINDOWS + DEADLINE - DELAY).await;
    for _ in 0..3 {
        let after = rig.speeds().await;
        assert!(is_halved(before, after), "{KINDS:?} did {before:?}, and then {after:?}");
        assert_eq!(rig.limits(), limits);
    }
    let moving = async || rig.speeds().await.iter().all(|&speed| speed > 0.0).then_some(());
    common::eventually("the jobs to be let back to the floor", moving).await;

    set_delay(rig.service, Duration::ZERO, None).unwrap();
    let free =
        async || (!rig.cluster.client().hosts().await.ok()?.hosts[0].throttled).then_some(());
    common::eventually("the throttle to be lifted", free).await;
}

/// A cluster in a breach that lasts, and the process of its job that is bound by CPU.
async fn in_a_breach() -> (Rig, u32) {
    let rig = Rig::start().await;
    set_delay(rig.service, DELAY, None).unwrap();
    sleep(TWO_WINDOWS + DEADLINE).await;
    let job = rig.cpu_job().await;
    (rig, job)
}

fn status(pid: u32, field: &str) -> String {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let value = status.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
    value.unwrap().trim().into()
}

/// The file of a setting in each of the host's cgroups that holds the process.
fn setting_files(pid: u32, file: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for line in fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap().lines() {
        let (controller, path) = line.split_once(':').unwrap().1.split_once(':').unwrap();
        let groups = Path::new(path).ancestors().map(|group| group.to_str().unwrap());
        for group in groups.filter(|group| group.contains("/tailbound-")) {
            let path = |root| PathBuf::from(format!("/sys/fs/cgroup/{root}{group}/{file}"));
            files.extend([controller, "unified"].map(path).into_iter().find(|it| it.exists()));
        }
    }
    files
}

fn settings(pid: u32, file: &str) -> Vec<String> {
    setting_files(pid, file).iter().filter_map(|file| fs::read_to_string(file).ok()).collect()
}

/// Whether the process has been told to stop. Unlike its speed, this holds on a busy machine.
fn is_frozen(pid: u32) -> bool {
    let mut freezers = ["cgroup.freeze", "freezer.self_freezing"].into_iter();
    freezers.any(|file| settings(pid, file).contains(&"1\n".into())) || is_stopped(pid)
}

fn is_stopped(pid: u32) -> bool {
    let pending = u64::from_str_radix(&status(pid, "ShdPnd"), 16).unwrap();
    pending >> (Signal::STOP.as_raw() - 1) & 1 == 1 || status(pid, "State").starts_with('T')
}

fn has_quota(pid: u32) -> bool {
    let quotas = [settings(pid, "cpu.max"), settings(pid, "cpu.cfs_quota_us")].concat();
    quotas.iter().any(|quota| quota.starts_with(|first: char| first.is_ascii_digit()))
}

/// The share of the coming stretch for which the process may run.
async fn thawed_share(pid: u32) -> f64 {
    share_of_stretch(|| !is_frozen(pid)).await
}

async fn share_of_stretch(holds: impl Fn() -> bool) -> f64 {
    let (began, mut samples) = (Instant::now(), Vec::new());
    while began.elapsed() < STRETCH {
        samples.push(f64::from(u8::from(holds())));
        sleep(Duration::from_millis(10)).await;
    }
    samples.iter().sum::<f64>() / samples.len() as f64
}

/// Pauses the agent at the worst moment: while it has the job thawed.
async fn pause_agent_while_thawed(rig: &Rig, job: u32) {
    loop {
        while is_frozen(job) {
            sleep(Duration::from_millis(1)).await;
        }
        rig.cluster.pause("host-1").unwrap();
        sleep(Duration::from_millis(20)).await;
        if !is_frozen(job) {
            return;
        }
        rig.cluster.resume("host-1").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_floor_does_not_lapse_when_the_agent_pauses_or_dies() {
    let (mut rig, job) = in_a_breach().await;
    pause_agent_while_thawed(&rig, job).await;
    let paused = thawed_share(job).await;
    rig.cluster.resume("host-1").unwrap();
    sleep(STRETCH).await;
    pause_agent_while_thawed(&rig, job).await;
    rig.cluster.kill("host-1").unwrap();
    let dead = thawed_share(job).await;
    assert!(paused <= 0.5 && dead <= 0.5, "thawed {paused} of a pause and {dead} of a death");
    let moving = async || rig.speeds().await.iter().all(|&speed| speed > 0.0).then_some(());
    common::eventually("no job to be left frozen", moving).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_next_agent_too_spares_a_stopping_task_the_floors_quota() {
    let mut rig = Rig::start().await;
    let saver = "name = 'saver'\ntasks = 1\ncpu = 0.01\nstop_timeout = '10m'\n\
                 command = ['sh', '-c', 'trap \"\" TERM; while :; do :; done']";
    common::submit(&rig.cluster, saver).await;
    let saver = common::ready_tasks(&rig.cluster, "saver", 1).await[0].pid.unwrap();
    let (client, other) = (rig.cluster.client().clone(), rig.cpu_job().await);
    let missing = client.host("host-1").await.unwrap().missing_controls;
    if missing.iter().any(|control| control.contains("CPU quotas")) {
        return;
    }
    set_delay(rig.service, DELAY, None).unwrap();
    common::eventually("the floor", async || has_quota(saver).then_some(())).await;
    client.stop("saver").await.unwrap();
    let is_spared = async || {
        (share_of_stretch(|| has_quota(other) && !has_quota(saver)).await == 1.0).then_some(())
    };
    common::eventually("the stopping task to be spared", is_spared).await;

    rig.cluster.restart("host-1").unwrap();
    sleep(TWO_WINDOWS + DEADLINE).await;
    common::eventually("it to be spared again", is_spared).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_outlasts_both_agent_and_keeper_until_the_next_agent_lifts_it() {
    let (mut rig, job) = in_a_breach().await;
    let missing = rig.cluster.client().host("host-1").await.unwrap().missing_controls;
    let keeper = Pid::from_raw(status(job, "PPid").parse().unwrap()).unwrap();
    rustix::process::kill_process(keeper, Signal::STOP).unwrap();
    rig.cluster.kill("host-1").unwrap();
    rustix::process::kill_process(keeper, Signal::KILL).unwrap();
    assert_eq!(has_quota(job), !missing.iter().any(|control| control.contains("CPU quotas")));

    set_delay(rig.service, Duration::ZERO, None).unwrap();
    rig.cluster.restart("host-1").unwrap();
    let free = async || (thawed_share(job).await == 1.0 && !has_quota(job)).then_some(());
    common::eventually("the job to be let go", free).await;
}
