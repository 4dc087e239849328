//! One machine's share of a trial. It finds its role from the flags, and keeps to the timetable.

use std::{
    fs,
    net::{IpAddr, ToSocketAddrs},
    path::{self, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use tailbound_bench::Clock;
use tailbound_isolation::CpuSet;
use tailbound_model::Secret;

use crate::{
    cluster,
    meter::Meter,
    programs::Programs,
    pulse::{self, Listener},
    record::{Record, Seen},
    rival,
    scenario::Scenario,
    trial::{Load, Machines, Part, Policy, Role, Run},
    vitals::{self, Vitals},
};

const PAUSE: Duration = Duration::from_millis(20);
/// Services and clusters outlast the clients' last requests by this much.
const LINGER: Duration = Duration::from_secs(4);

/// The flags of `lab bench cell`. All but `--machine` and `--cpus` are the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// harbor, market, studio, village, or a file like theirs.
    scenario: String,
    /// Policies to run side by side, each as POLICY or POLICY:BLOCKS. They are alone, static,
    /// labels, pools=HOSTS, tailbound and tailbound=PROGRAM.
    #[arg(long, value_delimiter = ',', required = true)]
    parts: Vec<Part>,
    /// How much batch work arrives.
    #[arg(long, value_enum, default_value_t = Load::Backlog)]
    load: Load,
    /// The names or addresses of all the machines.
    #[arg(long, value_delimiter = ',', required = true)]
    machines: Vec<String>,
    /// This machine's place among them, from 0.
    #[arg(long)]
    machine: usize,
    /// The Unix second at which all begin.
    #[arg(long)]
    start: u64,
    /// How long the run is scored. Preparing takes 75 s more.
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Chooses the jobs and the requests.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// This machine's CPUs [default: all that it may use].
    #[arg(long)]
    cpus: Option<CpuSet>,
    /// The folder that kit.sh filled.
    #[arg(long)]
    kit: PathBuf,
    /// For programs, inputs and working folders. Every user must be able to pass through it.
    #[arg(long, default_value = "/var/tmp/tailbound-cell")]
    scratch: PathBuf,
    /// For the record and the logs.
    #[arg(long, default_value = "target/cell")]
    out: PathBuf,
    /// Seals the cluster's token on its way to the other machines. Give it in the variable.
    #[arg(long, env = "TAILBOUND_BENCH_SECRET", hide_env_values = true)]
    secret: String,
}

pub(crate) struct Machine {
    pub run: Run,
    pub part: Machines,
    pub role: Role,
    pub address: IpAddr,
    pub cpus: CpuSet,
    pub programs: Programs,
    pub secret: Secret,
    pub clock: Clock,
    out: PathBuf,
}

pub(crate) fn run(options: Options) -> Result<()> {
    let Some(machine) = Machine::new(options)? else {
        println!("no part needs this machine");
        return Ok(());
    };
    vitals::confine(machine.cpus.iter()).context("choosing CPUs")?;
    // For the clients' and the meter's sake. Tasks and Tailbound's nodes turn them on again.
    tailbound_workloads::set_huge_pages(false)?;
    let vitals = Vitals::start(&machine.run, &machine.cpus);
    machine.clock.wait_until(Duration::from_secs(machine.run.start))?;
    let seen = match machine.role {
        Role::Host(host) => machine.be_host(host),
        Role::Client(block) => machine.be_client(block),
        Role::Control(number) => pulse::send(machine.address, machine.part.clients[0])
            .and_then(|()| cluster::control(&machine, number))
            .map(|()| Seen::default()),
    }?;
    let ((vitals, stalls), file) = (vitals.finish()?, machine.file("json"));
    let Machine { run, role, cpus, .. } = machine;
    let record = Record { run, role, cpus: cpus.count(), vitals, stalls, seen };
    Ok(fs::write(file, serde_json::to_vec(&record)?)?)
}

impl Machine {
    fn new(options: Options) -> Result<Option<Self>> {
        let Options { load, seed, start, seconds, mut parts, out, .. } = options;
        ensure!(options.secret.len() >= 16, "the secret needs 16 characters or more");
        let scenario = Scenario::find(&options.scenario)?;
        let all = options.machines.iter().map(|name| resolve(name)).collect::<Result<Vec<_>>>()?;
        let address =
            *all.get(options.machine).context("--machine is past the last of --machines")?;
        let mut dealt = Machines::deal(&all, &parts, scenario.hosts)?.into_iter().enumerate();
        let Some((role, position, part)) =
            dealt.find_map(|(position, part)| Some((part.role(address)?, position, part)))
        else {
            return Ok(None);
        };
        let programs = Programs {
            scratch: path::absolute(options.scratch)?,
            kit: path::absolute(options.kit)?,
        };
        fs::create_dir_all(&programs.scratch)?;
        fs::create_dir_all(&out)?;
        let run = Run {
            scenario,
            load,
            seed,
            start,
            seconds,
            position,
            part: parts.swap_remove(position),
        };
        ensure!(Clock::now() < run.services_at(), "--start has passed");
        let cpus = options.cpus.map_or_else(CpuSet::allowed, Ok)?;
        let (secret, clock) = (Secret::new(options.secret), Clock::new()?);
        Ok(Some(Self { run, part, role, address, cpus, programs, secret, clock, out }))
    }

    fn be_host(&self, host: usize) -> Result<Seen> {
        self.programs.install()?;
        let meter = Meter::start(self)?;
        let kinds = 0..self.run.scenario.kinds.len();
        let references = kinds.map(|kind| meter.reference(self, kind)).collect::<Result<_>>()?;
        pulse::send(self.address, self.part.clients[host / self.run.scenario.hosts])?;
        match self.run.part.policy {
            Policy::Tailbound(_) => cluster::host(self, host),
            _ => rival::host(self, host),
        }?;
        Ok(Seen { references, attempts: meter.take(), ..Seen::default() })
    }

    fn be_client(&self, block: usize) -> Result<Seen> {
        let pulses = Listener::start(self)?;
        let seen = match self.run.part.policy {
            Policy::Tailbound(_) => cluster::client(self, block),
            _ => rival::client(self, block, &pulses),
        }?;
        Ok(Seen { silences: pulses.silences(self.run.seconds as f64), ..seen })
    }

    /// A file of this machine's among the results.
    pub fn file(&self, ending: &str) -> PathBuf {
        self.out.join(format!("{}-{}-{}.{ending}", self.run.start, self.run.position, self.role))
    }

    pub fn is_over(&self) -> bool {
        Clock::now() >= self.run.end()
    }

    /// Whether the clients have finished too.
    pub fn may_stop(&self) -> bool {
        Clock::now() >= self.run.end() + LINGER
    }

    /// A short sleep, which fails after a stop signal.
    pub fn pause(&self) -> Result<()> {
        self.clock.wait_until(Clock::now() + PAUSE)
    }
}

fn resolve(name: &str) -> Result<IpAddr> {
    let found = (name, 0).to_socket_addrs().ok().and_then(|mut found| found.next());
    Ok(found.with_context(|| format!("no address for the machine {name}"))?.ip())
}
