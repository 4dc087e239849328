//! Runs one host's services and batch tasks for a rival, in cgroups, under idle priority.

use std::{
    collections::{BTreeSet, VecDeque},
    fs::File,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::unix::process::CommandExt,
    process::{self, Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use axum::{Router, body::Bytes, extract::DefaultBodyLimit};
use tailbound_isolation::{Config, Isolation, TaskGroup, TaskKey};
use tailbound_model::{JobId, JobSpec, Millicores, Resources, TaskId};
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Runtime};

use super::{
    Haproxy, MAX_MESSAGE_BYTES, QUEUE_PORT,
    queue::{Report, Task},
};
use crate::{clock::Clock, jobs, machine::Machine, vitals};

const SIDECAR: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
const REPORT_PERIOD: Duration = Duration::from_millis(100);
const REPORTS_A_SECOND: usize = 10;

struct Running {
    process: Child,
    group: TaskGroup,
    /// A service has none.
    task: Option<Task>,
    _folder: TempDir,
}

struct Runner {
    isolation: Isolation,
    running: Vec<Running>,
    log: File,
    started: u64,
}

pub(crate) fn host(machine: &Machine, host: usize) -> Result<()> {
    let (run, cpus) = (&machine.run, Some(machine.cpus.clone()));
    let key = machine.key.get_or_init(|| format!("cell-{}", process::id())).clone();
    let isolation = Isolation::open(&Config { key, cpus, link: None })?;
    let mut runner =
        Runner { isolation, running: Vec::new(), log: machine.log("tasks")?, started: 0 };
    ensure!(runner.isolation.knobs().cpu_quota, "the benchmark needs writable cgroups");
    let (_collector, endpoint) = collector()?;
    let block = host / run.scenario.hosts;
    let (callees, mut sidecar) = callees(machine, block)?;
    runner.start_services(machine, block, &callees, endpoint)?;

    let socket = UdpSocket::bind((machine.address, 0))?;
    socket.connect((machine.part.clients[0], QUEUE_PORT))?;
    socket.set_read_timeout(Some(REPORT_PERIOD))?;
    let (jobs, mut taken, mut recent) = (jobs::list(run), 0, VecDeque::new());
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    while !machine.may_stop() {
        let running = runner.reap()?;
        recent.push_back((Instant::now(), vitals::read(&machine.cpus)?.busy));
        recent.drain(..recent.len().saturating_sub(REPORTS_A_SECOND));
        let busy = (recent[recent.len() - 1].1 - recent[0].1)
            / recent[0].0.elapsed().as_secs_f64().max(0.1);
        let report = Report { cpus: machine.cpus.count(), busy, taken, running };
        let answer =
            socket.send(&postcard::to_stdvec(&report)?).and_then(|_| socket.recv(&mut buffer));
        let given = answer.ok().and_then(|length| postcard::from_bytes(&buffer[..length]).ok());
        let (after, given): (usize, Vec<Task>) = given.unwrap_or_default();
        for &(job, index) in given.iter().skip(taken.saturating_sub(after)) {
            let spec = machine.programs.batch(run, jobs.get(job).context("no such job")?)?;
            let command = machine.programs.task(&spec, index, machine.address)?;
            runner.spawn(&spec, command, Some((job, index)))?;
            taken += 1;
        }
        machine.clock.wait_until(Clock::now() + REPORT_PERIOD / 10)?;
    }
    sidecar.iter_mut().try_for_each(Haproxy::check)
}

/// For each service, where this host's tasks call it: directly if it has one replica, and otherwise
/// through a proxy on this host.
fn callees(machine: &Machine, block: usize) -> Result<(Vec<SocketAddr>, Option<Haproxy>)> {
    let (scenario, replicas) = (&machine.run.scenario, super::replicas(machine, block));
    let mut addresses = Vec::from_iter(replicas.iter().flat_map(|all| all.first().copied()));
    let called = scenario.services.iter().flat_map(|caller| scenario.callees(caller));
    let balanced = called.map(|(index, _)| [index]).filter(|[index]| replicas[*index].len() > 1);
    let (balanced, mut fronts) = (BTreeSet::from_iter(balanced), Vec::new());
    for service @ &[index] in &balanced {
        addresses[index].set_ip(SIDECAR.into());
        fronts.push((addresses[index], &service[..]));
    }
    let sidecar = (!fronts.is_empty()).then(|| Haproxy::start(machine, block, &fronts, 1));
    Ok((addresses, sidecar.transpose()?))
}

/// Takes spans and drops them, so that services pay for tracing under every policy.
fn collector() -> Result<(Runtime, SocketAddr)> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
    let address = listener.local_addr()?;
    let routes = Router::new().fallback(async |_: Bytes| ()).layer(DefaultBodyLimit::disable());
    runtime.spawn(axum::serve(listener, routes).into_future());
    Ok((runtime, address))
}

impl Runner {
    fn start_services(
        &mut self,
        machine: &Machine,
        block: usize,
        callees: &[SocketAddr],
        collector: SocketAddr,
    ) -> Result<()> {
        let (run, all) = (&machine.run, super::replicas(machine, block));
        let all =
            all.iter().enumerate().flat_map(|(index, of)| of.iter().map(move |at| (index, at)));
        for (index, address) in all.filter(|(_, address)| address.ip() == machine.address) {
            let spec = machine.programs.service(run, index, block)?;
            let (mut command, folder) = machine.programs.task(&spec, 0, machine.address)?;
            command.env("PORT", address.port().to_string());
            for (at, callee) in run.scenario.callees(&run.scenario.services[index]) {
                command.env(callee.name.to_uppercase(), callees[at].to_string());
            }
            command.env("OTEL_EXPORTER_OTLP_ENDPOINT", format!("http://{collector}"));
            command.env("OTEL_EXPORTER_OTLP_PROTOCOL", "http/protobuf");
            command.env("OTEL_BSP_SCHEDULE_DELAY", "100");
            self.spawn(&spec, (command, folder), None)?;
        }
        Ok(())
    }

    fn spawn(
        &mut self,
        spec: &JobSpec,
        (mut command, _folder): (Command, TempDir),
        task: Option<Task>,
    ) -> Result<()> {
        self.started += 1;
        let key = TaskKey {
            task: TaskId(self.started),
            job: JobId(self.started as _),
            committed: task.is_none(),
        };
        let group = self.isolation.task(key);
        // With less weight than its neighbours, a light service would wait out their time slices.
        group.create(Resources { cpu: Millicores(1000), ..spec.size() })?;
        let joiner = group.joiner()?;
        // SAFETY: joining is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        command.stderr(self.log.try_clone()?);
        let process = command.spawn().with_context(|| format!("starting {}", spec.name))?;
        self.running.push(Running { process, group, task, _folder });
        Ok(())
    }

    /// Clears away the tasks that have ended, and lists the others.
    fn reap(&mut self) -> Result<Vec<Task>> {
        for mut running in std::mem::take(&mut self.running) {
            match (running.process.try_wait()?, running.task) {
                (None, _) => self.running.push(running),
                (Some(status), None) => bail!("a service ended ({status})"),
                // What is left goes with the teardown.
                (Some(_), Some(_)) => drop(running.group.remove()),
            }
        }
        Ok(self.running.iter().flat_map(|running| running.task).collect())
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        match self.isolation.teardown() {
            Ok(()) => self.running.iter_mut().for_each(|running| drop(running.process.wait())),
            Err(error) => tracing::warn!("could not remove the tasks: {error}"),
        }
    }
}
