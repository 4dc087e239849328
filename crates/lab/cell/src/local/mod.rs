//! A whole cell on one machine. Each of its machines has its own CPUs, network namespace and `disk`.
//!
//! The policies run one after another on the same CPUs, and each round reverses their order. The
//! benchmark works in namespaces of its own, so its links and mounts end with it.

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

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use disk::Disk;
use rustix::{
    process::{Pid, Signal, kill_process, set_parent_process_death_signal},
    thread::{UnshareFlags, unshare_unsafe},
};
use tailbound_bench::Clock;
use tailbound_isolation::CpuSet;

use crate::{
    scenario::Scenario,
    score,
    trial::{Load, Part, Policy},
    vitals,
};

/// For wiring the machines up, before they first use the network.
const WIRING_SECONDS: u64 = 3;

/// The flags of `lab bench local-cell`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// harbor, wharf, market, studio, or a file like theirs.
    scenario: String,
    /// What to run in each round, from alone, static, labels, pools=HOSTS, tailbound and tailbound=PROGRAM.
    #[arg(long, value_delimiter = ',', default_value = "alone,tailbound,labels")]
    policies: Vec<String>,
    /// How often each policy runs. Each round has the next seed.
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// How much batch work arrives.
    #[arg(long, value_enum, default_value_t = Load::Backlog)]
    load: Load,
    /// How long each run is scored. Preparing takes about 80 s more.
    #[arg(long, default_value_t = 220)]
    seconds: u64,
    /// Chooses the first round's jobs and requests.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The folder that kit.sh filled.
    #[arg(long)]
    kit: PathBuf,
    /// For the records and the logs. Records that it already holds are scored too.
    #[arg(long, default_value = "target/cell")]
    out: PathBuf,
}

/// The flags of `lab bench with-disk`.
#[derive(Debug, clap::Args)]
pub struct DiskOptions {
    /// The folder at which the command sees the disk.
    folder: PathBuf,
    /// The CPU that serves the disk.
    #[arg(long)]
    cpu: usize,
    /// The command and its arguments.
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

pub(crate) fn with_disk(options: &DiskOptions) -> Result<()> {
    let folder = enter_namespaces(UnshareFlags::NEWNS)?;
    let disks = make_disks(folder.path(), 1, &[options.cpu])?;
    rustix::mount::mount_bind(&disks[0].root, &options.folder).context("mounting the disk")?;
    let status = Command::new(&options.command[0]).args(&options.command[1..]).status();
    execute(Command::new("umount").arg(&options.folder))?;
    ensure!(status?.success(), "the command failed");
    Ok(())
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
        vitals::use_real_time(1).context("taking real-time priority")?;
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
    /// The hosts share three quarters of the CPUs equally.
    fn new(cpus: &[usize], hosts: usize) -> Result<Self> {
        let each = cpus.len().saturating_sub((cpus.len() / 4).max(3)) / hosts;
        ensure!(each > 0, "{hosts} hosts need more than {} CPUs", cpus.len());
        let (of_hosts, rest) = cpus.split_at(each * hosts);
        let (control, rest) = rest.split_at((rest.len() / 4).max(1));
        let (client, disks) = rest.split_at(rest.len() / 2);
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
    let parts: Vec<Part> = options.policies.iter().map(|it| it.parse()).collect::<Result<_>>()?;
    ensure!(parts.iter().all(|part| part.blocks == 1), "a local cell has one block");
    let layout = Layout::new(&Vec::from_iter(CpuSet::allowed()?.iter()), scenario.hosts)?;
    options.out = path::absolute(&options.out)?;

    let folder = enter_namespaces(UnshareFlags::NEWNET | UnshareFlags::NEWNS)?;
    execute(&mut command("ip link add cell up type bridge"))?;
    let scratch = folder.path().join("scratch");
    fs::create_dir(&scratch)?;
    let disks = make_disks(folder.path(), layout.machines.len(), &layout.disks)?;
    let cell = Cell { options, layout, disks, scratch, clock: Clock::new()? };

    let mut order = Vec::from_iter(cell.options.policies.iter().zip(&parts));
    for round in 0..cell.options.rounds {
        for (name, part) in &order {
            eprintln!("round {} of {}: {name}", round + 1, cell.options.rounds);
            cell.run(name, part, cell.options.seed + round)
                .with_context(|| format!("running {name}"))?;
        }
        order.reverse();
    }
    score::print(&cell.options.out)
}

fn address(machine: usize) -> Ipv4Addr {
    // The range that is set aside for benchmarks.
    Ipv4Addr::new(198, 18, 0, 1 + machine as u8)
}

impl Cell {
    fn run(&self, name: &str, part: &Part, seed: u64) -> Result<()> {
        let has_control = matches!(part.policy, Policy::Tailbound(_));
        let count = self.layout.machines.len() - usize::from(!has_control);
        let (start, secret) = (Clock::now().as_secs() + WIRING_SECONDS, rand::random::<u128>());
        let Options { scenario, load, seconds, kit, out, .. } = &self.options;
        let load = load.to_possible_value().context("every load has a name")?;
        let all = Vec::from_iter((0..count).map(|machine| address(machine).to_string())).join(",");
        let mut running = Machines(Vec::new());
        for machine in 0..count {
            let cpus = Vec::from_iter(self.layout.machines[machine].iter().map(usize::to_string));
            let mut command = self.enter(&self.disks[machine].root)?;
            command.args(["bench", "cell", scenario, "--parts", name, "--load", load.get_name()]);
            command.args(["--machines", &all, "--cpus", &cpus.join(",")]);
            let numbers = [
                ("machine", machine as u64),
                ("start", start),
                ("seconds", *seconds),
                ("seed", seed),
            ];
            command.args(numbers.map(|(flag, number)| format!("--{flag}={number}")));
            command.arg("--kit").arg(kit).arg("--scratch").arg(&self.scratch).arg("--out").arg(out);
            let process = running
                .0
                .push_mut(command.env("TAILBOUND_BENCH_SECRET", format!("{secret:032x}")).spawn()?);
            wire(machine, process.id())?;
        }
        while !running.0.is_empty() {
            self.clock.wait_until(Clock::now() + Duration::from_millis(200))?;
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

/// Puts the machine whose process this is on the bridge.
fn wire(machine: usize, pid: u32) -> Result<()> {
    let (inside, address) = (format!("nsenter --net --target {pid} ip"), address(machine));
    let lines = [
        format!("ip link add p{pid} up master cell type veth peer name eth0 netns {pid}"),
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
        let layout = Layout::new(&Vec::from_iter(0..32), 8).unwrap();
        let sizes = Vec::from_iter(layout.machines.iter().chain([&layout.disks]).map(Vec::len));
        assert_eq!(sizes, [3, 3, 3, 3, 3, 3, 3, 3, 3, 2, 3]);
        let mut all = [layout.machines.concat(), layout.disks].concat();
        all.sort();
        assert!(all.into_iter().eq(0..32));
        assert!(Layout::new(&[0, 1, 2, 3], 1).is_ok() && Layout::new(&[0, 1, 2, 3], 2).is_err());
    }
}
