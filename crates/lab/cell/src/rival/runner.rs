//! Runs one host's services and batch tasks for a rival, in cgroups, under static priority.

use std::{
    collections::VecDeque,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    os::unix::process::CommandExt,
    process::{self, Child, Command},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use axum::{Router, body::Bytes, extract::DefaultBodyLimit};
use tailbound_isolation::{Config, Isolation, TaskGroup, TaskKey};
use tailbound_model::{JobId, JobSpec, TaskId};
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Runtime};

use super::{
    MAX_MESSAGE_BYTES, QUEUE_PORT, placement, port,
    queue::{Report, Task},
};
use crate::{jobs, machine::Machine, vitals};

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
    started: u64,
}

pub(crate) fn host(machine: &Machine, host: usize) -> Result<()> {
    let (run, cpus) = (&machine.run, Some(machine.cpus.clone()));
    let isolation =
        Isolation::open(&Config { key: format!("cell-{}", process::id()), cpus, link: None })?;
    let mut runner = Runner { isolation, running: Vec::new(), started: 0 };
    ensure!(runner.isolation.knobs().cpu_quota, "the benchmark needs writable cgroups");
    let (_collector, endpoint) = collector()?;
    machine.clock.wait_until(run.services_at())?;
    runner.start_services(machine, host, endpoint)?;

    let socket = UdpSocket::bind((machine.address, 0))?;
    socket.connect((machine.part.clients[0], QUEUE_PORT))?;
    socket.set_read_timeout(Some(REPORT_PERIOD))?;
    let (jobs, mut taken, mut recent) = (jobs::list(run), 0, VecDeque::new());
    let mut buffer = [0; MAX_MESSAGE_BYTES];
    while !machine.may_stop() {
        let running = runner.reap()?;
        recent.push_back((Instant::now(), vitals::read(&machine.cpus)?.busy as f64 / 100.0));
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
        machine.clock.wait_until(tailbound_bench::Clock::now() + REPORT_PERIOD / 10)?;
    }
    Ok(())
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
        host: usize,
        collector: SocketAddr,
    ) -> Result<()> {
        let (run, block_hosts) = (&machine.run, machine.run.scenario.hosts);
        for (index, hosts) in placement::place(run)?.iter().enumerate() {
            let service = &run.scenario.services[index];
            let Some(replica) = hosts.iter().position(|&it| it == host % block_hosts) else {
                continue;
            };
            let spec = machine.programs.service(run, &machine.part, service, host / block_hosts)?;
            let (mut command, folder) = machine.programs.task(&spec, replica, machine.address)?;
            command.env("PORT", port(index).to_string());
            command.envs(service.pinned.map(|pin| ("PORT_MAIN", pin.port.to_string())));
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
        group.create(spec.size())?;
        let joiner = group.joiner()?;
        // SAFETY: joining is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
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
