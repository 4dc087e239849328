//! The disk and network caps hold real jobs to their rates. Needs root, `ip`, `tc` and `nft`.

use std::{
    env,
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
const JOB_CLASS: &str = "class htb 7b:101 ";
const STRETCH: Duration = Duration::from_secs(4);

/// One batch job on a host of its own.
struct Job {
    isolation: Isolation,
    process: Child,
    _folder: tempfile::TempDir,
}

impl Job {
    fn start(link: Option<Link>, flags: &[&str], cap: impl Fn(&JobGroup)) -> Self {
        Self::start_in("/var/tmp", link, flags, cap)
    }

    fn start_in(parent: &str, link: Option<Link>, flags: &[&str], cap: impl Fn(&JobGroup)) -> Self {
        let key = format!("test-{}-{}", std::process::id(), flags[1]);
        let isolation = Isolation::open(&Config { key, cpus: None, link }).unwrap();
        let group = isolation.task(TASK);
        group.create(Resources { cpu: Millicores(1000), memory: Memory::mib(256) }).unwrap();
        cap(&isolation.batch_job(TASK.job));
        let (joiner, mut command) = (group.joiner().unwrap(), Command::new(PROGRAM));
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        let folder = tempfile::tempdir_in(parent).unwrap();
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

pub fn output(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).output().unwrap();
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Runs plain commands without a shell, since busybox's would use its own `ip` and `tc`.
pub fn run(commands: &str) {
    for command in commands.split([';', '\n']) {
        let words = Vec::from_iter(command.split_whitespace());
        output(words[0], &words[1..]);
    }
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

/// Needs a kernel with software RAID and three spare disks, which `scripts/test-cgroup-v2` provides.
#[test]
fn with_spare_disks_a_cap_holds_on_striped_and_parity_arrays() {
    const CAP: u64 = 2 << 20;
    for level in [0, 5] {
        let make = format!(
            "modprobe -a raid0 raid456; mkdir -p /run/mdadm /var/array
             mdadm --create /dev/md0 --run --assume-clean --level {level} -n 3 /dev/disk/spare-*
             mke2fs /dev/md0; mount -t ext4 /dev/md0 /var/array"
        );
        output("sh", &["-ec", &make]);
        let cap = |job: &JobGroup| job.set_disk_rate(Some(CAP)).unwrap();
        let job = Job::start_in("/var/array", None, &["--kind", "disk"], cap);
        let mut written = DiskCounter::default();
        written.follow(&[job.process.id()]);
        let capped = rate(|| written.take());
        drop(job);
        output("sh", &["-ec", "umount /var/array; mdadm --stop /dev/md0"]);
        assert!(capped <= 1.6 * CAP as f64, "{capped} bytes a second at level {level}");
    }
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

    let folders = env::split_paths(&env::var_os("PATH").unwrap()).collect::<Vec<_>>();
    let tc = folders.iter().map(|folder| folder.join("tc")).find(|tc| tc.exists()).unwrap();
    mount::mount_bind("/dev/null", &tc).unwrap();
    let first = create();
    mount::unmount(&tc, UnmountFlags::DETACH).unwrap();
    let (second, classes) = (create(), output("tc", &["class", "show", "dev", "lo"]));
    isolation.teardown().unwrap();
    assert!(first.is_err() && second.is_ok(), "{first:?}, and then {second:?}");
    assert!(classes.contains(JOB_CLASS), "{classes}");
}

#[test]
fn a_job_stays_in_its_class_under_a_bridge_and_through_a_reload_of_the_network() {
    // SAFETY: only this thread's network namespace is unshared, not its table of file descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
    let network = "ip link add port type veth peer name far; ip link add bridge0 type bridge
        ip link set port master bridge0 up; ip link set far up; ip link set bridge0 up
        ip address add 192.0.2.1/24 dev bridge0
        ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:02 dev bridge0";
    run(network);
    // Its reports are the only packets, and they are UDP.
    let link = Link { interface: "port".into(), mbit: Some(100) };
    let job = Job::start(Some(link), &["--name", "udp", "--report", "192.0.2.2:9"], |_| ());
    let in_class = || {
        let classes = output("tc", &["-s", "class", "show", "dev", "port"]);
        let counters = classes.split_once(JOB_CLASS).unwrap().1.split_once("Sent ").unwrap().1;
        counters.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    for undo in ["true", "nft flush ruleset", "tc qdisc del dev port root"] {
        run(undo);
        assert_eq!(job.isolation.repair_link().unwrap(), undo.starts_with("tc"));
        let (before, began) = (in_class(), Instant::now());
        while in_class() < before + 500 {
            assert!(began.elapsed() < 20 * STRETCH, "nothing is in its class after `{undo}`");
            thread::sleep(STRETCH / 40);
        }
    }
    let sent = || job.isolation.batch_job(TASK.job).sent().unwrap();
    assert!(sent() >= 1000, "{} bytes", sent());
}
