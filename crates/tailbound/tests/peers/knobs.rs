//! The disk and network caps hold real jobs to their rates. Needs root, `ip`, `tc` and `nft`.

use std::{
    io::Read,
    net::TcpListener,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    mount::{self, MountPropagationFlags, UnmountFlags},
    thread::{UnshareFlags, unshare_unsafe},
};
use tailbound_isolation::{Config, DiskCounter, Isolation, JobGroup, Link, TaskKey};
use tailbound_model::{JobId, Memory, Millicores, Resources, TaskId};

use crate::common::PROGRAM;

const TASK: TaskKey = TaskKey { task: TaskId(1), job: JobId(1), committed: false };
const STRETCH: Duration = Duration::from_secs(4);

/// One batch job on a host of its own.
struct Job {
    isolation: Isolation,
    process: Child,
    _folder: tempfile::TempDir,
}

impl Job {
    fn start(link: Option<Link>, flags: &[&str], cap: impl Fn(&JobGroup)) -> Self {
        let key = format!("test-{}-{}", std::process::id(), flags[1]);
        let isolation = Isolation::open(&Config { key, cpus: None, link }).unwrap();
        let group = isolation.task(TASK);
        group.create(Resources { cpu: Millicores(1000), memory: Memory::mib(256) }).unwrap();
        cap(&isolation.batch_job(TASK.job));
        let (joiner, mut command) = (group.joiner().unwrap(), Command::new(PROGRAM));
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        let folder = tempfile::tempdir_in("/var/tmp").unwrap();
        command.args(["lab", "batch"]).args(flags).current_dir(&folder).stdout(Stdio::null());
        Self { isolation, process: command.spawn().unwrap(), _folder: folder }
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.isolation.teardown().unwrap();
        self.process.wait().unwrap();
    }
}

/// The bytes a second that `take` counts, over the first stretch that starts after it counts any.
fn rate(mut take: impl FnMut() -> u64) -> f64 {
    let waiting = Instant::now();
    while take() == 0 {
        assert!(waiting.elapsed() < 20 * STRETCH, "the job does nothing");
        thread::sleep(STRETCH / 8);
    }
    let began = Instant::now();
    thread::sleep(STRETCH);
    take() as f64 / began.elapsed().as_secs_f64()
}

fn output(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).output().unwrap();
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_disk_cap_holds_and_does_not_delay_a_teardown() {
    const CAP: u64 = 4 << 20;
    let cap = |job: &JobGroup| job.set_disk_rate(Some(CAP)).unwrap();
    let job = Job::start(None, &["--kind", "disk"], cap);
    let mut written = DiskCounter::default();
    written.follow(&[job.process.id()]);
    let capped = rate(|| written.take());
    assert!(capped <= 1.5 * CAP as f64, "{capped} bytes a second");

    // At this rate its queued write would take an hour, and the teardown would give up.
    job.isolation.batch_job(TASK.job).set_disk_rate(Some(1000)).unwrap();
}

#[test]
fn a_network_cap_holds_and_leaves_nothing_behind() {
    const CAP: u64 = 200_000;
    // SAFETY: only this thread's network namespace is unshared, not its table of file descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    output("ip", &["link", "set", "lo", "up", "mtu", "1500"]);
    let sink = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = sink.local_addr().unwrap().to_string();
    let received = Arc::new(AtomicU64::new(0));
    let counter = received.clone();
    thread::spawn(move || {
        let (mut sender, mut buffer) = (sink.accept().unwrap().0, vec![0; 1 << 16]);
        while let Ok(count @ 1..) = sender.read(&mut buffer) {
            counter.fetch_add(count as u64, Ordering::Relaxed);
        }
    });

    let link = Link { interface: "lo".into(), mbit: Some(100) };
    let cap = |job: &JobGroup| job.set_network_rate(Some(CAP)).unwrap();
    let job = Job::start(Some(link), &["--kind", "network", "--sink", &address], cap);
    let take = || received.swap(0, Ordering::Relaxed);
    let capped = rate(take);
    assert!(capped <= 1.2 * CAP as f64, "{capped} bytes a second");
    job.isolation.batch_job(TASK.job).set_network_rate(None).unwrap();
    assert!((0..10).any(|_| rate(take) > 2.0 * CAP as f64), "it stays slow without its cap");

    drop(job);
    assert!(!output("tc", &["qdisc", "show"]).contains("htb"));
    assert_eq!(output("nft", &["list", "tables"]), "");
}

#[test]
fn a_job_whose_packets_could_not_be_classified_is_classified_at_its_next_start() {
    // SAFETY: only this thread's namespaces are unshared, not its table of file descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS) }.unwrap();
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).unwrap();
    let link = Some(Link { interface: "lo".into(), mbit: Some(100) });
    let key = format!("test-{}-classify", std::process::id());
    let isolation = Isolation::open(&Config { key, cpus: None, link }).unwrap();
    let create =
        || isolation.task(TASK).create(Resources { cpu: Millicores(1), memory: Memory::mib(8) });

    let nft = output("sh", &["-c", "command -v nft"]);
    mount::mount_bind("/dev/null", nft.trim()).unwrap();
    let first = create();
    mount::unmount(nft.trim(), UnmountFlags::DETACH).unwrap();
    let (second, rules) = (create(), output("nft", &["list", "ruleset"]));
    isolation.teardown().unwrap();
    assert!(first.is_err() && second.is_ok(), "{first:?}, and then {second:?}");
    assert!(rules.contains("meta priority set"), "{rules}");
}
