//! One machine's share of a trial. It finds its role from the flags, and keeps to the timetable.

use std::{
    fs,
    net::{IpAddr, ToSocketAddrs},
    path::{self, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tailbound_isolation::CpuSet;
use tailbound_model::Secret;

use crate::{
    calibration::Calibration,
    clock::Clock,
    cluster,
    meter::Meter,
    programs::Programs,
    pulse::{self, Listener},
    record::{Record, Reference, Seen, Watched},
    rival,
    scenario::Scenario,
    trial::{Machines, Part, Policy, Role, Run, Setting},
    vitals,
};

const PAUSE: Duration = Duration::from_millis(20);
/// Services and clusters outlast the clients' last requests by this much.
const LINGER: Duration = Duration::from_secs(2);

/// The flags of `lab bench machine`. All but `--machine` and `--cpus` are the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A built-in scenario, or a file like one.
    scenario: String,
    /// Policies to run side by side, each as POLICY or POLICY:BLOCKS. They are those of `run`, and
    /// batch-speeds and own-tails, which make the calibration.
    #[arg(long, value_delimiter = ',', required = true)]
    parts: Vec<Part>,
    #[command(flatten)]
    setting: Setting,
    /// A folder with the records of batch-speeds and own-tails. Every other policy needs it.
    #[arg(long)]
    calibration: Option<PathBuf>,
    /// The names or addresses of all the machines.
    #[arg(long, value_delimiter = ',', required = true)]
    machines: Vec<String>,
    /// This machine's place among them, from 0.
    #[arg(long)]
    machine: usize,
    /// The Unix second at which all begin.
    #[arg(long)]
    start: u64,
    /// The seconds from then until the first request, for making inputs and starting services.
    #[arg(long, default_value_t = 45)]
    lead: u64,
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
    #[arg(long, default_value = "/var/tmp/tailbound-bench")]
    scratch: PathBuf,
    /// For the record and the logs.
    #[arg(long, default_value = "target/bench")]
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
    pub key: vitals::Key,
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
    machine.clock.wait_until(Duration::from_secs(machine.run.start))?;
    if machine.run.part.policy == Policy::BatchSpeeds {
        return machine.write(Watched::default(), machine.time_batch_work()?);
    }
    let vitals = vitals::watch(machine.run.clone(), machine.cpus.clone(), machine.key.clone());
    let seen = match machine.role {
        Role::Host(host) => machine.be_host(host),
        Role::Client(block) => machine.be_client(block),
        Role::Control(number) => pulse::send(machine.address, machine.part.clients[0])
            .and_then(|()| cluster::control(&machine, number))
            .map(|()| Seen::default()),
    }?;
    machine.write(vitals.join().expect("it does not panic")?, seen)
}

impl Machine {
    fn new(options: Options) -> Result<Option<Self>> {
        let Options { setting, seed, start, lead, mut parts, out, .. } = options;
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
        let dealt = parts.swap_remove(position);
        let calibration = match &options.calibration {
            _ if dealt.policy.calibrates() => Calibration::default(),
            Some(folder) => Calibration::read(folder, &scenario)?,
            None => bail!("{} needs --calibration", dealt.policy),
        };
        let run = Run { scenario, setting, calibration, seed, start, lead, position, part: dealt };
        ensure!(run.setting.slacks.contains(&run.slack()), "--slacks lacks {}", run.slack());
        ensure!(Clock::now() < run.traffic_at(), "--start has passed");
        let cpus = options.cpus.map_or_else(CpuSet::allowed, Ok)?;
        let (secret, clock) = (Secret::new(options.secret), Clock::new()?);
        let key = vitals::Key::default();
        Ok(Some(Self { run, part, role, address, cpus, programs, secret, clock, key, out }))
    }

    fn write(&self, watched: Watched, seen: Seen) -> Result<()> {
        let (run, role, cpus) = (self.run.clone(), self.role, self.cpus.count());
        let record = Record { run, role, cpus, watched, seen };
        Ok(fs::write(self.file("json"), serde_json::to_vec(&record)?)?)
    }

    fn time_batch_work(&self) -> Result<Seen> {
        let Role::Host(host) = self.role else { return Ok(Seen::default()) };
        self.programs.install()?;
        let (meter, kinds) = (Meter::start(self)?, self.run.scenario.kinds.len());
        let mut references = vec![Reference::default(); kinds];
        // Hosts may share a memory bus, so each starts with another kind.
        for kind in (host..host + kinds).map(|turn| turn % kinds) {
            references[kind] = meter.reference(self, kind)?;
        }
        Ok(Seen { references, ..Seen::default() })
    }

    fn be_host(&self, host: usize) -> Result<Seen> {
        self.programs.install()?;
        let meter = Meter::start(self)?;
        pulse::send(self.address, self.part.clients[host / self.run.scenario.hosts])?;
        let began = Some(self.run.now());
        match self.run.part.policy {
            Policy::Tailbound { .. } => cluster::host(self),
            _ => rival::host(self, host),
        }?;
        Ok(Seen { attempts: meter.take(), began, ..Seen::default() })
    }

    fn be_client(&self, block: usize) -> Result<Seen> {
        let pulses = Listener::start(self)?;
        // The first CPU is the clients' own, so that no proxy can make them late, nor they a proxy.
        vitals::confine(self.cpus.iter().skip(usize::from(self.cpus.count() > 1)))?;
        let seen = match self.run.part.policy {
            Policy::Tailbound { .. } => cluster::client(self, block),
            _ => rival::client(self, block),
        }?;
        Ok(Seen { silences: pulses.silences(self.run.setting.seconds as f64), ..seen })
    }

    /// A file of this machine's among the results.
    pub fn file(&self, ending: &str) -> PathBuf {
        self.out.join(format!("{}-{}-{}.{ending}", self.run.start, self.run.position, self.role))
    }

    /// Opens one of its logs.
    pub fn log(&self, name: &str) -> Result<fs::File> {
        Ok(fs::File::options().create(true).append(true).open(self.file(&format!("{name}.log")))?)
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
