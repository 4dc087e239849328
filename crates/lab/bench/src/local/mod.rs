//! A whole cell on one machine. Each of its machines has its own CPUs, network namespace and `disk`.
//!
//! The policies run one after another on the same CPUs, and each round reverses their order. The
//! benchmark works in namespaces of its own, so its links and mounts end with it.

mod awake;
mod disk;

use std::{
    env,
    fs::{self, Permissions},
    net::Ipv4Addr,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{self, Path, PathBuf},
    process::{Child, Command},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use awake::Awake;
use disk::Disk;
use rustix::{
    process::{Pid, Signal, kill_process, set_parent_process_death_signal},
    thread::{UnshareFlags, unshare_unsafe},
};
use tailbound_isolation::CpuSet;

use crate::{
    calibration::Calibration,
    clock::Clock,
    programs::Programs,
    record,
    scenario::Scenario,
    score, traffic,
    trial::{Policy, Setting},
    vitals,
};

/// For wiring the machines up, before they first use the network.
const WIRING_SECONDS: u64 = 2;
/// For starting a rival's services.
const RIVAL_LEAD_SECONDS: u64 = 6;
/// For forming a cluster, which then admits and starts the services.
const CLUSTER_LEAD_SECONDS: u64 = 20;
/// The calibration's traffic is that of no scored run.
const CALIBRATION_SEED: u64 = 0;

/// The flags of `lab bench run`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A built-in scenario, or a file like one.
    scenario: String,
    /// What to run in each round: alone, batch-alone, idle, labels, pools=HOSTS, pools (every split that fits),
    /// tailbound and tailbound-alone. `tailbound@2` runs for that slack only, and
    /// `tailbound=PROGRAM` is another build.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "alone,batch-alone,tailbound,idle,labels,pools,tailbound-alone"
    )]
    policies: Vec<String>,
    #[command(flatten)]
    setting: Setting,
    /// How often each policy runs. Each round has the next seed.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Chooses the first round's jobs and requests.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    seed: u32,
    /// The folder that kit.sh filled.
    #[arg(long)]
    kit: PathBuf,
    /// For the records and the logs of one comparison. If it holds some, their calibration is used
    /// and their runs are scored too.
    #[arg(long, default_value = "target/bench")]
    out: PathBuf,
    /// Let every machine use every CPU. This tries a scenario on a small machine, and measures nothing.
    #[arg(long)]
    overlap: bool,
    /// Carry on after a void calibration, and score the void runs too.
    #[arg(long)]
    with_void: bool,
}

impl Options {
    /// The runs of one round.
    fn round(&self, scenario: &Scenario) -> Result<Vec<Policy>> {
        let (mut round, slacks) = (Vec::new(), &self.setting.slacks);
        for name in &self.policies {
            if name == "pools" {
                round.extend((scenario.least_pool()..scenario.hosts).map(Policy::Pools));
                continue;
            }
            match name.parse().with_context(|| format!("in the policy {name}"))? {
                Policy::Tailbound { program, alone, slack } => {
                    let program = program.map(fs::canonicalize).transpose();
                    let program = program.with_context(|| format!("finding {name}"))?;
                    ensure!(slack.is_none_or(|it| slacks.contains(&it)), "--slacks lacks {name}");
                    for &it in slacks.iter().filter(|&&it| slack.is_none_or(|slack| slack == it)) {
                        let (program, slack) = (program.clone(), Some(it));
                        round.push(Policy::Tailbound { program, alone, slack });
                    }
                }
                Policy::Pools(hosts) if !(1..scenario.hosts).contains(&hosts) => {
                    bail!("{name} must leave a host for each pool, of {}", scenario.hosts)
                }
                policy => round.push(policy),
            }
        }
        Ok(round)
    }
}

/// Moves this process to new namespaces, and makes a folder that any user can reach.
fn enter_namespaces(kinds: UnshareFlags) -> Result<tempfile::TempDir> {
    // SAFETY: the table of file descriptors stays shared.
    unsafe { unshare_unsafe(kinds) }.context("making namespaces, which needs root")?;
    execute(&mut command("mount --make-rprivate /"))?;
    let folder = tempfile::tempdir_in("/var/tmp")?;
    fs::set_permissions(&folder, Permissions::from_mode(0o755))?;
    Ok(folder)
}

fn make_disks(folder: &Path, count: usize, cpus: &[usize]) -> Result<Vec<Disk>> {
    let make = || {
        vitals::confine(cpus.iter().copied())?;
        vitals::schedule(libc::SCHED_FIFO, 1).context("taking real-time priority")?;
        (0..count).map(|at| Disk::new(&folder.join(at.to_string()))).collect()
    };
    thread::scope(|scope| scope.spawn(make).join().expect("it does not panic"))
}

/// Which CPUs do what.
#[derive(Debug, PartialEq)]
struct Layout {
    /// The client's, each host's, and the control machine's.
    machines: Vec<Vec<usize>>,
    disks: Vec<usize>,
}

impl Layout {
    fn new(cpus: &[usize], hosts: usize, each: usize) -> Result<Self> {
        let needed = hosts * each + 4;
        ensure!(cpus.len() >= needed, "the scenario needs {needed} CPUs, not {}", cpus.len());
        let (of_hosts, rest) = cpus.split_at(each * hosts);
        let (client, rest) = rest.split_at(rest.len() / 2);
        let (control, disks) = rest.split_at((rest.len() / 4).max(1));
        let machines = [client].into_iter().chain(of_hosts.chunks(each)).chain([control]);
        Ok(Self { machines: machines.map(Vec::from).collect(), disks: disks.into() })
    }
}

struct Cell {
    options: Options,
    layout: Layout,
    /// One for each machine.
    disks: Vec<Disk>,
    /// Each machine sees its own disk here, so that a job's paths are the same on all.
    scratch: PathBuf,
    clock: Clock,
}

pub(crate) fn run(mut options: Options) -> Result<()> {
    let scenario = Scenario::find(&options.scenario)?;
    let (mut round, cpus) = (options.round(&scenario)?, Vec::from_iter(CpuSet::allowed()?.iter()));
    let layout = if options.overlap {
        Layout { machines: vec![cpus.clone(); scenario.hosts + 2], disks: cpus }
    } else {
        Layout::new(&cpus, scenario.hosts, scenario.host_cpus)?
    };
    (options.out, options.kit) = (path::absolute(&options.out)?, path::absolute(&options.kit)?);
    fs::create_dir_all(&options.out)?;
    for known in record::gather(&options.out)? {
        let is_same = known.run.scenario == scenario && known.run.setting == options.setting;
        ensure!(is_same, "{} holds another comparison; use another --out", options.out.display());
    }

    // FUSE's library warns of every operation that a disk's file need not have.
    log::set_max_level(log::LevelFilter::Error);
    let folder = enter_namespaces(UnshareFlags::NEWNET | UnshareFlags::NEWNS)?;
    execute(&mut command("ip link add cell up type bridge"))?;
    let scratch = folder.path().join("scratch");
    fs::create_dir(&scratch)?;
    let disks = make_disks(folder.path(), layout.machines.len(), &layout.disks)?;
    let hosts = layout.machines[1..=scenario.hosts].concat();
    let others = [layout.machines.concat(), layout.disks.clone()].concat();
    let _awake = Awake::keep(&Vec::from_iter(others.into_iter().filter(|it| !hosts.contains(it))));
    let cell = Cell { options, layout, disks, scratch, clock: Clock::new()? };
    cell.prepare(&scenario)?;

    for seed in (0..cell.options.rounds).map(|it| u64::from(cell.options.seed) + u64::from(it)) {
        round.iter().try_for_each(|policy| cell.run(policy, seed))?;
        round.reverse();
    }
    score::print(&cell.options.out, cell.options.with_void)
}

fn address(machine: usize) -> Ipv4Addr {
    // The range that is set aside for benchmarks.
    Ipv4Addr::new(198, 18, 0, 1 + machine as u8)
}

impl Cell {
    /// Makes the hosts' inputs, and the calibration unless there is one.
    fn prepare(&self, scenario: &Scenario) -> Result<()> {
        let hosts = &self.disks[1..=scenario.hosts];
        let install = |disk: &Disk| {
            Programs { scratch: disk.root.clone(), kit: self.options.kit.clone() }.install()
        };
        thread::scope(|scope| {
            let started = Vec::from_iter(hosts.iter().map(|disk| scope.spawn(|| install(disk))));
            started.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
        })?;
        let calibrated = || match Calibration::read(&self.calibration(), scenario)?.void {
            Some(reason) if !self.options.with_void => bail!("the calibration is void: {reason}"),
            _ => anyhow::Ok(()),
        };
        let is_new = calibrated().is_err();
        // A unit is timed on a disk of its own.
        if is_new {
            self.run(&Policy::BatchSpeeds, CALIBRATION_SEED)?;
        }
        if self.options.setting.shared_disk {
            hosts.iter().for_each(|disk| disk.share(&hosts[0]));
        }
        if is_new {
            self.run(&Policy::OwnTails, CALIBRATION_SEED)?;
        }
        calibrated()
    }

    fn calibration(&self) -> PathBuf {
        self.options.out.join("calibration")
    }

    fn run(&self, policy: &Policy, seed: u64) -> Result<()> {
        eprintln!("seed {seed}: {policy}");
        self.run_machines(policy, seed).with_context(|| format!("running {policy}"))
    }

    fn run_machines(&self, policy: &Policy, seed: u64) -> Result<()> {
        let count = self.layout.machines.len() - usize::from(!policy.is_tailbound());
        let (start, secret) = (Clock::now().as_secs() + WIRING_SECONDS, rand::random::<u128>());
        let lead = if policy.is_tailbound() { CLUSTER_LEAD_SECONDS } else { RIVAL_LEAD_SECONDS };
        let Options { scenario, setting, kit, out, .. } = &self.options;
        let out = if policy.calibrates() { &self.calibration() } else { out };
        let all = Vec::from_iter((0..count).map(|machine| address(machine).to_string())).join(",");
        let mut running = Machines(Vec::new());
        for machine in 0..count {
            let cpus = Vec::from_iter(self.layout.machines[machine].iter().map(usize::to_string));
            let mut command = self.enter(&self.disks[machine].root)?;
            command.args(["bench", "machine", scenario, "--parts", &format!("{policy}:1")]);
            command.args(setting.flags()).arg("--calibration").arg(self.calibration());
            command.args(["--machines", &all, "--cpus", &cpus.join(",")]);
            let numbers =
                [("machine", machine as u64), ("start", start), ("lead", lead), ("seed", seed)];
            command.args(numbers.map(|(flag, number)| format!("--{flag}={number}")));
            command.arg("--kit").arg(kit).arg("--scratch").arg(&self.scratch).arg("--out").arg(out);
            let process = running
                .0
                .push_mut(command.env("TAILBOUND_BENCH_SECRET", format!("{secret:032x}")).spawn()?);
            wire(machine, process.id())?;
        }
        let ports = Vec::from_iter(running.0.iter().map(|process| port(process.id())));
        let mut doomed = Some(out.join(format!("{start}-0-client-0.{}", traffic::DOOMED)));
        while !running.0.is_empty() {
            let named = doomed.as_ref().and_then(|file| fs::read_to_string(file).ok());
            if let Some(host) = named.and_then(|text| text.parse::<usize>().ok()) {
                // Its packets now vanish, and nobody is told.
                execute(&mut command(&format!("ip link set {} nomaster", ports[1 + host])))?;
                doomed = None;
            }
            self.clock.wait_until(Clock::now() + Duration::from_millis(100))?;
            for at in (0..running.0.len()).rev() {
                let Some(status) = running.0[at].try_wait()? else { continue };
                running.0.remove(at).wait()?;
                ensure!(status.success(), "a machine ended with {status}");
            }
        }
        Ok(())
    }

    /// This program, in namespaces of its own in which `disk` is the scratch folder.
    fn enter(&self, disk: &Path) -> Result<Command> {
        let c_path = |path: &Path| std::ffi::CString::new(path.as_os_str().as_encoded_bytes());
        let (disk, scratch) = (c_path(disk)?, c_path(&self.scratch)?);
        let mut command = Command::new(env::current_exe()?);
        // SAFETY: these are system calls, which neither allocate nor lock, and the child has one thread.
        unsafe {
            command.pre_exec(move || {
                set_parent_process_death_signal(Some(Signal::TERM))?;
                unshare_unsafe(UnshareFlags::NEWNET | UnshareFlags::NEWNS)?;
                Ok(rustix::mount::mount_bind(&*disk, &*scratch)?)
            })
        };
        Ok(command)
    }
}

/// The bridge's end of the link to the machine whose process this is.
fn port(pid: u32) -> String {
    format!("p{pid}")
}

/// Puts the machine whose process this is on the bridge.
fn wire(machine: usize, pid: u32) -> Result<()> {
    let (inside, address) = (format!("nsenter --net --target {pid} ip"), address(machine));
    let lines = [
        format!("ip link add {} up master cell type veth peer name eth0 netns {pid}", port(pid)),
        format!("{inside} address add {address}/24 dev eth0"),
        format!("{inside} link set eth0 up"),
        format!("{inside} link set lo up"),
    ];
    lines.iter().try_for_each(|line| execute(&mut command(line)).map(drop))
}

/// The machines of one run that have not ended.
struct Machines(Vec<Child>);

impl Drop for Machines {
    /// They remove their own tasks and cgroups.
    fn drop(&mut self) {
        self.0.iter().for_each(|it| _ = kill_process(Pid::from_child(it), Signal::TERM));
        self.0.iter_mut().for_each(|it| drop(it.wait()));
    }
}

fn command(line: &str) -> Command {
    let mut words = line.split(' ');
    let mut command = Command::new(words.next().unwrap_or_default());
    command.args(words);
    command
}

/// Returns what it printed.
fn execute(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("{command:?}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?}: {}", complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_machines_share_a_cpu_and_hosts_are_alike() {
        let layout = Layout::new(&Vec::from_iter(0..32), 8, 3).unwrap();
        let sizes = Vec::from_iter(layout.machines.iter().chain([&layout.disks]).map(Vec::len));
        assert_eq!(sizes, [4, 3, 3, 3, 3, 3, 3, 3, 3, 1, 3]);
        let mut all = [layout.machines.concat(), layout.disks].concat();
        all.sort();
        assert!(all.into_iter().eq(0..32));
        assert!(
            Layout::new(&[0, 1, 2, 3, 4], 1, 1).is_ok()
                && Layout::new(&[0, 1, 2, 3], 1, 1).is_err()
        );
    }
}
