//! The agent's side of the host's router: it keeps one running, and keeps its folder true.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io,
    net::{IpAddr, Ipv6Addr, UdpSocket},
    path::PathBuf,
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use tailbound_hierarchy::{Callees, Uplink};
use tailbound_isolation::Isolation;
use tailbound_jobfile::address_variable;
use tailbound_lifecycle::Ports;
use tailbound_model::TaskId;
use tailbound_router::{Addresses, Destination, Sockets, Unwritten, collect_reports, holder};
use tailbound_transport::vital;
use tailbound_wire::{RouterKey, TaskAssignment};
use tokio::time::{interval, sleep};

use crate::{
    folder::Folder,
    keeper,
    ports::{Claim, PortRange},
    record::Record,
};

/// How often a holder that is starting is asked whether it is up.
const START_POLL: Duration = Duration::from_millis(10);
/// How soon a start or a write that failed is tried again.
const RETRY: Duration = Duration::from_millis(250);
/// How often addresses that no task calls are freed. Short batch tasks keep theirs in between.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);

fn open(folder: &Folder) -> io::Result<tailbound_router::Folder> {
    open_with(folder, &Unwritten::default())
}

fn open_with(folder: &Folder, unwritten: &Unwritten) -> io::Result<tailbound_router::Folder> {
    // The host may have been removed, and must not come back as an empty folder.
    fs::metadata(folder.private())?;
    tailbound_router::Folder::open_with(&folder.private().join("router"), unwritten.clone())
}

fn port_file(folder: &Folder) -> PathBuf {
    folder.private().join("router-port")
}

/// Runs the holder of the host's router.
pub fn hold(folder: &Folder, port: u16, is_ipv6: bool) -> anyhow::Result<()> {
    // SAFETY: nothing is open yet but what the agent's own parent leaked.
    unsafe { keeper::detach() }?;
    holder::hold(open(folder)?, port, is_ipv6)
}

/// Ends the host's router.
pub fn dismiss(folder: &Folder) -> io::Result<()> {
    open(folder).map_or(Ok(()), |routes| holder::dismiss(&routes))
}

/// The router's port, held for this agent.
pub struct Seat {
    pub port: u16,
    is_ipv6: bool,
    _claim: Option<Claim>,
}

impl Seat {
    /// Keeps the port that running tasks have in their variables, unless something has taken it.
    pub async fn find(folder: &Folder, address: &str, range: PortRange) -> anyhow::Result<Self> {
        // A name may have addresses of either kind, and a socket for IPv6 takes both.
        let has_ipv6 = |_| UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
        let is_ipv6 = address.parse().map_or_else(has_ipv6, |it: IpAddr| it.is_ipv6());
        let running = async { holder::Link::connect(&open(folder)?).await };
        if let Some(Ok((_, port))) = crate::awake::timeout(RETRY, running).await {
            return Ok(Self { port, is_ipv6, _claim: Claim::exactly(port).ok() });
        }
        let earlier = fs::read_to_string(port_file(folder)).ok().and_then(|it| it.parse().ok());
        let is_ours = |port| {
            Sockets::bind(port, is_ipv6).is_ok()
                || open(folder).is_ok_and(|it| holder::is_running(&it))
        };
        let claim = match earlier.filter(|port| is_ours(*port)).map(Claim::exactly) {
            Some(Ok(claim)) => claim,
            _ => Claim::any(range)?,
        };
        if earlier != Some(claim.port) {
            if let Some(port) = earlier {
                tracing::warn!(
                    "port {port} was taken, so running tasks' calls fail until they restart"
                );
            }
            let _chosen_again_next_time = fs::write(port_file(folder), claim.port.to_string());
        }
        Ok(Self { port: claim.port, is_ipv6, _claim: Some(claim) })
    }

    async fn connect_or_start(&self, folder: &Folder) -> anyhow::Result<holder::Link> {
        let routes = open(folder)?;
        if let Ok((link, _)) = holder::Link::connect(&routes).await {
            return Ok(link);
        }
        let (log, mut command) =
            (routes.path().join("log"), keeper::own_command("agent-router", folder));
        command.arg(self.port.to_string()).args(self.is_ipv6.then_some("--ipv6"));
        command.env_clear().env("NO_COLOR", "1").current_dir("/");
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&log)?);
        let mut child = tokio::process::Command::from(command).spawn()?;
        loop {
            if let Ok((link, _)) = holder::Link::connect(&routes).await {
                tokio::spawn(async move { child.wait().await });
                return Ok(link);
            }
            if let Some(status) = child.try_wait()? {
                bail!("it ended with {status}: {}", fs::read_to_string(log)?.trim());
            }
            sleep(START_POLL).await;
        }
    }

    async fn keep_running(&self, folder: &Folder) {
        let mut is_failing = false;
        loop {
            match self.connect_or_start(folder).await {
                Ok(mut link) => {
                    is_failing = false;
                    link.closed().await;
                    tracing::warn!("lost the router; starting another");
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::warn!("cannot start the router, and will keep trying: {error:#}");
                    }
                    sleep(RETRY).await;
                }
            }
        }
    }
}

#[derive(Default)]
struct Books {
    /// Each task's ports, and the jobs that it calls.
    tasks: BTreeMap<TaskId, (Vec<u16>, Vec<Destination>)>,
    addresses: Addresses,
    /// What the servers last said, and what the folder is known to have.
    key: Option<Option<RouterKey>>,
    written_key: Option<Option<RouterKey>>,
}

impl Books {
    /// A running task may have any class's address of a job, since shaping may have changed since its start.
    fn adopt(&mut self, task: TaskId) {
        let Some((_, calls)) = self.tasks.get_mut(&task) else { return };
        let is_called = |to: &&Destination| calls.iter().any(|it| it.job == to.job);
        let earlier = Vec::from_iter(self.addresses.destinations().filter(is_called).cloned());
        calls.extend(earlier);
    }

    fn sweep(&mut self, routes: &tailbound_router::Folder) {
        let called = BTreeSet::from_iter(self.tasks.values().flat_map(|(_, calls)| calls));
        self.addresses.retain(routes, |job| called.contains(job));
    }
}

/// What the router must know of this host's tasks.
#[derive(Clone)]
pub struct Router {
    folder: Folder,
    port: u16,
    uplink: Uplink,
    isolation: Isolation,
    books: Arc<Mutex<Books>>,
    unwritten: Unwritten,
}

impl Router {
    /// Takes over the folder for the `adopted` tasks. The router is then tended on a thread of its
    /// own, since the supervisor's can block for seconds.
    pub fn start(
        folder: Folder,
        seat: Seat,
        uplink: Uplink,
        isolation: Isolation,
        adopted: &BTreeMap<TaskId, Record>,
    ) -> anyhow::Result<Self> {
        let (books, unwritten) = Default::default();
        let this = Self { folder, port: seat.port, uplink, isolation, books, unwritten };
        let routes = this.routes().ok();
        let earlier = routes.as_ref().and_then(|it| Addresses::load(it).ok());
        this.books.lock().addresses = earlier.unwrap_or_default();
        for (task, record) in adopted {
            let Some(ports) = &record.ports else { continue };
            if let Err(error) = this.admit(*task, &record.memo.assignment, ports) {
                tracing::warn!(%task, "{error:#}");
            }
            this.books.lock().adopt(*task);
        }
        if let Some(routes) = routes {
            let kept =
                BTreeSet::from_iter(this.books.lock().tasks.values().flat_map(|it| it.0.clone()));
            let mut stale = routes.held_ports()?.into_iter().filter(|port| !kept.contains(port));
            stale.try_for_each(|port| routes.release_port(port))?;
        }
        let (runtime, tended) =
            (tokio::runtime::Builder::new_current_thread().enable_all().build()?, this.clone());
        let tend = move || {
            runtime.block_on(async {
                tokio::join!(
                    seat.keep_running(&tended.folder),
                    tended.follow(),
                    tended.pass_on_reports()
                )
            })
        };
        vital::thread("router", tend)?;
        Ok(this)
    }

    /// Readies the router for a task that is about to start, and returns its `ADDRESS_*` variables.
    pub fn admit(
        &self,
        task: TaskId,
        assignment: &TaskAssignment,
        ports: &Ports,
    ) -> anyhow::Result<Vec<(String, String)>> {
        let calls = &assignment.template.calling.calls;
        if assignment.batch && calls.is_empty() {
            return Ok(Vec::new());
        }
        let ports = Vec::from_iter(ports.named.values().copied().chain([ports.main]));
        let is_best_effort = !assignment.template.class.is_committed();
        let priority = match !is_best_effort || calls.is_empty() {
            true => None,
            false => self.isolation.batch_job(assignment.job).network_priority(),
        };
        let destination =
            |call| Destination { job: assignment.job_name.resolve(call), priority, is_best_effort };
        let mut books = self.books.lock();
        books.tasks.insert(task, (ports.clone(), calls.iter().map(destination).collect()));
        let variables = self.routes().and_then(|routes| {
            ports
                .iter()
                .try_for_each(|port| routes.hold_port(*port, &assignment.job_name, task))?;
            let mut variable = |call| {
                let address = books.addresses.of(&routes, &destination(call));
                (address_variable(call), format!("{address}:{}", self.port))
            };
            let variables = Vec::from_iter(calls.iter().map(&mut variable));
            if !calls.is_empty() {
                // If the other class of caller has the job already, no news of it will come.
                let known = self.uplink.callees().borrow().clone();
                let _written_again_by_follow = books.addresses.describe(&routes, &known);
            }
            Ok(variables)
        });
        self.uplink.want(books.addresses.jobs());
        variables.context("the host cannot tell its router of the task")
    }

    /// Call it before the assignment's tasks start, since callers then turn to this host's router.
    pub fn set_key(&self, key: Option<RouterKey>) {
        self.books.lock().key = Some(key);
        self.write_key();
    }

    fn write_key(&self) {
        let mut books = self.books.lock();
        let Some(key) = books.key.filter(|_| books.key != books.written_key) else { return };
        match self.routes().and_then(|it| it.set_key(key)) {
            Ok(()) => books.written_key = Some(key),
            Err(error) => tracing::warn!(%error, "cannot store the router's key"),
        }
    }

    /// Call it before another task can get this one's ports.
    pub fn release(&self, task: TaskId) {
        let Some((ports, _)) = self.books.lock().tasks.remove(&task) else { return };
        let released =
            self.routes().and_then(|it| ports.iter().try_for_each(|port| it.release_port(*port)));
        if let Err(error) = released {
            tracing::warn!(%task, %error, "cannot tell the router that a task has gone");
        }
    }

    fn routes(&self) -> io::Result<tailbound_router::Folder> {
        open_with(&self.folder, &self.unwritten)
    }

    async fn pass_on_reports(&self) {
        loop {
            if let Ok(routes) = self.routes() {
                collect_reports(&routes, |worker, report| self.uplink.calls(worker, report)).await;
            }
            sleep(RETRY).await;
        }
    }

    async fn follow(&self) {
        let (mut callees, mut sweeps) = (self.uplink.callees(), interval(SWEEP_INTERVAL));
        let mut is_failing = false;
        loop {
            tokio::select! {
                _ = callees.changed() => {}
                () = sleep(RETRY), if is_failing => {}
                _ = sweeps.tick() => self.sweep(),
            }
            let latest = callees.borrow_and_update().clone();
            let failure = self.write(&latest).err();
            if let Some(error) = failure.as_ref().filter(|_| !is_failing) {
                tracing::warn!(%error, "cannot store the router's endpoints, and will keep trying");
            }
            is_failing = failure.is_some();
        }
    }

    fn write(&self, latest: &Callees) -> io::Result<()> {
        if latest.is_empty() {
            return Ok(());
        }
        self.books.lock().addresses.describe(&self.routes()?, latest)
    }

    fn sweep(&self) {
        self.write_key();
        let mut books = self.books.lock();
        if let Ok(routes) = self.routes() {
            books.sweep(&routes);
        }
        self.uplink.want(books.addresses.jobs());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_adopted_task_keeps_its_address_when_shaping_begins_or_ends() {
        for (before, after) in [(None, Some(7)), (Some(7), None)] {
            let (dir, mut books) = (tempfile::tempdir().unwrap(), Books::default());
            let routes = tailbound_router::Folder::open(dir.path()).unwrap();
            let to = |job: &str, priority| Destination {
                job: job.parse().unwrap(),
                priority,
                is_best_effort: true,
            };
            let address = books.addresses.of(&routes, &to("web", before));
            books.addresses.of(&routes, &to("uncalled", before));
            books.tasks.insert(TaskId(1), (Vec::new(), vec![to("web", after)]));
            books.adopt(TaskId(1));
            books.sweep(&routes);
            assert_eq!(routes.jobs().unwrap(), [(to("web", before), address)].into());
        }
    }
}
