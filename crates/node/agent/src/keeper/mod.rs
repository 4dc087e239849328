//! The keeper: one small process per host that lets tasks outlive their agent.
//!
//! It is the parent of every task, so it holds their exit codes, and it copies their output to the
//! logs. It decides only when the agent dies or its guard stops: then it applies the floor and tasks' timeouts. It
//! leaves once it has neither an agent nor a task. Its own parent is a [`reaper`].

mod bookmark;
mod client;
mod custody;
mod data_dir;
mod floor;
mod mounts;
mod namespaces;
mod output;
mod overdue;
mod overrun;
mod process;
mod processes;
mod protocol;
pub mod reaper;
mod runs;
mod scratch;
mod spawn;
mod stage;
mod succession;

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use anyhow::Context;
pub use bookmark::{keep_last as keep_last_bookmark, lost_output};
pub use client::{Client, dismiss, end_helpers, folders_in_use, own_command};
use data_dir::DataDir;
pub use floor::lease_renewal;
use floor::{Floor, LEASE, Leases};
use futures::{SinkExt, StreamExt, stream::LocalBoxStream};
pub use namespaces::{SHARED_MEMORY, are_available as has_namespaces, can_hide_processes};
pub use process::Identity;
pub use protocol::{Aftermath, Launch, Request, Run, RunState, Update};
use runs::Runs;
pub use runs::{Launched, kill_stored, launched, lives, own_end};
use rustix::process::{Resource, Rlimit};
pub use spawn::{become_user, close_from, reset_signals};
pub use succession::Succession;
use tailbound_isolation::Isolation;
use tailbound_model::Mono;
use tailbound_transport::{clock, vital};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::mpsc,
};

use crate::folder::{self, Folder, Setup};

/// With its agent silent this long and the data folder deleted, a host was thrown away. Its tasks
/// have long been replaced, and nobody else would ever end them.
const ABANDONED: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_secs(1);
const FLOOR_RETRY: Duration = Duration::from_millis(250);
/// The soft limit on open files, for the keeper and for tasks. As under Docker it is high, since few
/// servers raise it themselves.
const OPEN_FILES: u64 = 65_536;

/// The limits on open files that every task starts with, whatever the agent's own soft limit is.
pub fn open_files() -> Rlimit {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    Rlimit { current: Some(maximum.map_or(OPEN_FILES, |maximum| maximum.min(OPEN_FILES))), maximum }
}

/// Lets go of the parent's session and descriptors.
///
/// # Safety
///
/// Nothing may use or close a descriptor after stderr that is open now.
pub unsafe fn detach() -> anyhow::Result<()> {
    // SAFETY: passed on to the caller.
    unsafe { spawn::close_from(libc::STDERR_FILENO + 1) };
    rustix::process::setsid().context("cannot leave the agent's session")?;
    Ok(rustix::process::setrlimit(Resource::Nofile, open_files())?)
}

/// Runs the keeper of `folder` until it is no longer needed.
pub fn run(folder: Folder) -> anyhow::Result<()> {
    // SAFETY: nothing is open yet but what the agent's own parent leaked.
    unsafe { detach() }?;
    let Some(lock) = folder::try_lock(&folder.keeper_lock())? else { return Ok(()) };
    let identity = Identity::of(rustix::process::getpid())?;
    folder::overwrite(&folder.keeper_lock(), &folder::encode(&identity))?;
    // systemd-tmpfiles does not clean a folder that is locked.
    let root = fs::File::open(folder.root())?;
    root.lock_shared()?;
    let setup: Setup = folder::load(&folder.setup())?;
    let isolation = crate::groups::open(&folder, &setup.isolation, &setup.home)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let runs = Runs::recover(folder.clone(), isolation.clone())?;
        let heard = clock::now();
        let lease_ends = heard + LEASE;
        Keeper {
            folder,
            data_dir: DataDir::seen(setup.data_dir),
            lock,
            isolation,
            runs,
            heard,
            lease_ends,
            span_port: None,
            floor: None,
            overdue: Default::default(),
        }
        .serve()
        .await
    })
}

struct Keeper {
    folder: Folder,
    data_dir: DataDir,
    lock: fs::File,
    isolation: Isolation,
    runs: Runs,
    heard: Mono,
    lease_ends: Mono,
    /// Where tasks send their spans, kept from tasks and other hosts while the agent is away.
    span_port: Option<crate::ports::Hold>,
    floor: Option<Floor>,
    overdue: overdue::Overdue,
}

/// The connection to the one agent that a host can have.
struct Agent {
    requests: LocalBoxStream<'static, std::io::Result<Request>>,
    updates: mpsc::UnboundedSender<Update>,
}

impl Agent {
    fn tell(&self, update: Update) {
        let _gone = self.updates.send(update);
    }
}

impl Keeper {
    async fn serve(mut self) -> anyhow::Result<()> {
        let (_private, path) = self.folder.keeper_socket()?;
        let _ = fs::remove_file(&path);
        let listener = UnixListener::bind(path)?;
        let leases = Leases::bind(&self.folder)?;
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut agent: Option<Agent> = None;
        loop {
            // The last agent's requests are read to their end before the next one is let in, so the
            // runs that the next is shown include every launch that was ever asked for.
            let connected = agent.is_some();
            let request = async { agent.as_mut()?.requests.next().await };
            let lease_left = self.lease_ends.since(clock::now());
            tokio::select! {
                biased;
                Ok(ends) = leases.next() => {
                    self.lease_ends = ends;
                    if ends > clock::now() && self.floor.take().is_some() {
                        agent.iter().for_each(|agent| agent.tell(Update::LiftedFloor));
                    }
                }
                accepted = listener.accept(), if !connected => agent = Some(self.greet(accepted?.0)),
                request = request, if connected => match (request, &agent) {
                    (Some(Ok(request)), Some(agent)) => self.handle(request, agent),
                    _ => (agent, self.lease_ends) = (None, clock::now()),
                },
                () = tokio::time::sleep(lease_left), if self.floor.is_none() => self.apply_floor(),
                _ = ticks.tick() => if !self.keep_watch(connected)? {
                    return Ok(());
                },
            }
        }
    }

    fn greet(&mut self, stream: UnixStream) -> Agent {
        // An agent that found no tasks has chosen another port.
        self.span_port = None;
        if let Ok(setup) = folder::load::<Setup>(&self.folder.setup()) {
            self.span_port = Some(crate::ports::hold(setup.otlp_port));
            self.data_dir = DataDir::seen(setup.data_dir);
        }
        let (mut outgoing, requests) = protocol::split(stream);
        // It holds four updates for each task at most, and one for each heartbeat and each lifted floor.
        let (updates, mut queue) = mpsc::unbounded_channel();
        tokio::task::spawn_local(vital::task(async move {
            while let Some(update) = queue.recv().await
                && outgoing.send(update).await.is_ok()
            {}
        }));
        self.runs.subscribe(updates.clone());
        Agent { requests: requests.boxed_local(), updates }
    }

    fn handle(&mut self, request: Request, agent: &Agent) {
        match request {
            Request::Heartbeat => {
                self.heard = clock::now();
                agent.tell(Update::Alive { all_told: !self.runs.owes_an_exit() });
            }
            Request::Launch(launch) => {
                let floored = self.floor.take().is_some();
                // SAFETY: the floor's thread, the only other one that takes locks, has just been joined.
                unsafe { self.runs.launch(&launch) };
                if floored {
                    self.apply_floor();
                }
            }
            Request::Release(task) => self.runs.release(task),
            Request::Kill(task) => self.runs.kill(task),
            Request::Forget(task) => self.runs.forget(task),
        }
    }

    fn apply_floor(&mut self) {
        match Floor::start(self.isolation.clone(), self.folder.clone()) {
            Ok(floor) => self.floor = Some(floor),
            Err(error) => {
                tracing::warn!(%error, "cannot apply the floor");
                self.lease_ends = clock::now() + FLOOR_RETRY;
            }
        }
    }

    /// Returns whether the keeper is still needed.
    fn keep_watch(&mut self, connected: bool) -> anyhow::Result<bool> {
        if self.lock.metadata()?.nlink() == 0 {
            tracing::warn!("the task folder was deleted, so no agent can adopt these tasks");
            self.runs.kill_all();
            return Ok(false);
        }
        if self.floor.is_none() {
            self.isolation.close_counters();
        } else {
            self.overdue.stop_all(clock::now(), &self.folder, &self.isolation);
        }
        let silence = clock::now().since(self.heard);
        if !connected && silence > ABANDONED && self.data_dir.was_deleted() {
            self.floor = None;
            let clear = || crate::teardown::clear(&self.folder, &self.isolation);
            crate::volumes::Markers::outlast(&self.folder, clear)?;
            return Ok(false);
        }
        Ok(connected || silence < LEASE || self.runs.is_any_alive())
    }
}
