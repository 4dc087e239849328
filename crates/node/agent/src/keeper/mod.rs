//! The keeper: one small process per host that lets tasks outlive their agent.
//!
//! It is the parent of every task, so it holds their exit codes, and it copies their output to the
//! logs. It decides only one thing: when the agent falls silent, it applies the floor. It leaves once
//! it has neither an agent nor a task.

mod client;
mod output;
mod process;
mod protocol;
mod runs;
mod spawn;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use anyhow::Context;
pub use client::{Client, dismiss};
use futures::{SinkExt, StreamExt, stream::LocalBoxStream};
use process::Identity;
pub use protocol::{Launch, Request, Run, RunState, Update};
use runs::Runs;
pub use runs::kill_stored;
use rustix::process::{Resource, Rlimit};
use tailbound_isolation::Isolation;
use tailbound_model::Mono;
use tailbound_transport::clock;
use tokio::{
    net::{UnixListener, UnixStream},
    sync::mpsc,
};

use crate::folder::{self, Folder, Setup};

/// Silence from the agent for this long brings the floor. A breach that begins as the agent dies
/// takes two windows to count, so the floor is in place by then.
const SILENCE: Duration = Duration::from_secs(2);
/// With its agent silent this long and the data folder deleted, a host was thrown away. Its tasks
/// have long been replaced, and nobody else would ever end them.
const ABANDONED: Duration = Duration::from_secs(300);
const TICK: Duration = Duration::from_millis(250);
/// The soft limit on open files, for the keeper and for tasks.
const OPEN_FILES: u64 = 65_536;

/// Runs the keeper of `folder` until it is no longer needed.
pub fn run(folder: Folder) -> anyhow::Result<()> {
    // SAFETY: nothing is open yet but what the agent's own parent leaked.
    unsafe { spawn::close_from(libc::STDERR_FILENO + 1) };
    rustix::process::setsid().context("cannot leave the agent's session")?;
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    let current = Some(maximum.map_or(OPEN_FILES, |maximum| maximum.min(OPEN_FILES)));
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current, maximum })?;

    let Some(lock) = folder::try_lock(&folder.keeper_lock())? else { return Ok(()) };
    fs::write(folder.keeper_lock(), folder::encode(&Identity::of(rustix::process::getpid())?))?;
    // systemd-tmpfiles does not clean a folder that is locked.
    let root = fs::File::open(folder.root())?;
    root.lock_shared()?;
    let setup: Setup = folder::load(&folder.setup())?;
    let isolation = Isolation::open_at(&setup.isolation, &setup.home)?;

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let runs = Runs::recover(folder.clone(), isolation.clone());
        let heard = clock::now();
        Keeper { folder, setup, lock, isolation, runs, heard, floor: None }.serve().await
    })
}

struct Keeper {
    folder: Folder,
    setup: Setup,
    lock: fs::File,
    isolation: Isolation,
    runs: Runs,
    heard: Mono,
    floor: Option<Floor>,
}

/// The connection to the one agent that a host can have.
struct Agent {
    requests: LocalBoxStream<'static, std::io::Result<Request>>,
    updates: mpsc::UnboundedSender<Update>,
    floored: bool,
}

impl Keeper {
    async fn serve(mut self) -> anyhow::Result<()> {
        let (_private, path) = self.folder.keeper_socket()?;
        let _ = fs::remove_file(&path);
        let listener = UnixListener::bind(path)?;
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut agent: Option<Agent> = None;
        loop {
            // The last agent's requests are read to their end before the next one is let in, so the
            // runs that the next is shown include every launch that was ever asked for.
            let connected = agent.is_some();
            let request = async { agent.as_mut()?.requests.next().await };
            tokio::select! {
                accepted = listener.accept(), if !connected => agent = Some(self.greet(accepted?.0)),
                request = request, if connected => match (request, &mut agent) {
                    (Some(Ok(request)), Some(agent)) => self.handle(request, agent),
                    _ => agent = None,
                },
                _ = ticks.tick() => if !self.keep_watch(connected)? {
                    return Ok(());
                },
            }
        }
    }

    fn greet(&self, stream: UnixStream) -> Agent {
        let (mut outgoing, requests) = protocol::split(stream);
        let (updates, mut queue) = mpsc::unbounded_channel();
        tokio::task::spawn_local(async move {
            while let Some(update) = queue.recv().await
                && outgoing.send(update).await.is_ok()
            {}
        });
        self.runs.subscribe(updates.clone());
        Agent { requests: requests.boxed_local(), updates, floored: false }
    }

    fn handle(&mut self, request: Request, agent: &mut Agent) {
        match request {
            Request::Heartbeat => {
                self.heard = clock::now();
                let floored = self.floor.take().is_some() | std::mem::take(&mut agent.floored);
                let _ = agent.updates.send(Update::Alive { floored });
            }
            Request::Launch(launch) => {
                agent.floored |= self.floor.take().is_some();
                // SAFETY: the floor's thread, the only other one, has just been joined.
                unsafe { self.runs.launch(&launch) };
            }
            Request::Kill(task) => self.runs.kill(task),
            Request::Forget(task) => self.runs.forget(task),
        }
    }

    /// Applies the floor if the agent is silent. Returns whether the keeper is still needed.
    fn keep_watch(&mut self, connected: bool) -> anyhow::Result<bool> {
        if self.lock.metadata()?.nlink() == 0 {
            tracing::warn!("the task folder was deleted, so no agent can adopt these tasks");
            self.runs.kill_all();
            return Ok(false);
        }
        let silence = clock::now().since(self.heard);
        if silence < SILENCE {
            return Ok(true);
        }
        if !connected && silence > ABANDONED && !self.setup.data_dir.exists() {
            self.floor = None;
            crate::teardown::clear(&self.folder, &self.isolation)?;
            return Ok(false);
        }
        if self.floor.is_none() {
            tracing::warn!("the agent is silent; holding best-effort work to the floor");
            self.floor = Floor::start(self.isolation.clone())
                .inspect_err(|error| tracing::warn!(%error, "cannot apply the floor"))
                .ok();
        }
        Ok(connected || self.runs.is_any_alive())
    }
}

/// Holds best-effort work to the floor until it is dropped. It has its own thread, so a log write
/// that blocks on a busy disk cannot lift it.
struct Floor {
    lifted: Arc<AtomicBool>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Floor {
    fn start(isolation: Isolation) -> std::io::Result<Self> {
        let lifted = Arc::new(AtomicBool::new(false));
        let seen = lifted.clone();
        let thread = thread::Builder::new().name("floor".into()).spawn(move || {
            // The agent may have fallen silent with a job frozen, which would then never finish.
            let _ = isolation.set_batch_frozen(true);
            for task in isolation.tasks().into_iter().filter(|task| !task.committed) {
                let _ = isolation.batch_job(task.job).set_frozen(false);
            }
            // Only a whole cycle thaws, so one runs even if the floor was lifted meanwhile.
            let _ = isolation.floor_cycle();
            while !seen.load(Ordering::Relaxed) {
                let _ = isolation.floor_cycle();
            }
        })?;
        Ok(Self { lifted, thread: Some(thread) })
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        self.lifted.store(true, Ordering::Relaxed);
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}
