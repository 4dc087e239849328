//! The process that keeps a router's sockets open, and always has a worker on them.
//!
//! Calls wait in the sockets while one worker replaces another, so none is refused. A worker gets the
//! sockets as its stdin and stdout, and SIGTERM retires it. An agent stays connected to the holder:
//! the connection tells the holder which program to run, and tells the agent when the holder has died.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    time::Duration,
};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tailbound_transport::daemon;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    process::{Child, Command},
    time::{Instant, interval, sleep_until},
};

use crate::{Folder, Sockets, Threads};

/// A worker's threads, each of which carries some 30,000 requests a second.
const MAX_THREADS: usize = 4;
/// The hidden subcommand that calls [`work`].
const WORKER_COMMAND: &str = "agent-router-worker";
/// The least time from one worker's start to the next, if the first has crashed.
const RESTART_GAP: Duration = Duration::from_millis(100);
const CHORE_INTERVAL: Duration = Duration::from_secs(1);
/// What an agent says to have the holder end every connection and exit.
const QUIT: u8 = b'q';
const SOCKET: &str = "holder.sock";

/// An agent's connection to the holder.
pub struct Link(UnixStream);

impl Link {
    /// Has the router run this process's program from now on. Also returns the router's port.
    pub async fn connect(folder: &Folder) -> io::Result<(Self, u16)> {
        let (_open, path) = folder.socket_path(SOCKET)?;
        let mut stream = UnixStream::connect(path).await?;
        let port = stream.read_u16().await?;
        Ok((Self(stream), port))
    }

    /// Waits until the holder has gone.
    pub async fn closed(&mut self) {
        let _says_nothing_more = self.0.read_u8().await;
    }
}

/// Whether the folder has a holder, even one that is paused.
pub fn is_running(folder: &Folder) -> bool {
    folder
        .socket_path(SOCKET)
        .is_ok_and(|(_open, path)| std::os::unix::net::UnixStream::connect(path).is_ok())
}

/// Ends the folder's router, if it has one, with all its connections.
pub fn dismiss(folder: &Folder) -> io::Result<()> {
    use io::Write;
    let (_open, path) = folder.socket_path(SOCKET)?;
    let Ok(mut stream) = std::os::unix::net::UnixStream::connect(path) else { return Ok(()) };
    stream.set_read_timeout(Some(5 * CHORE_INTERVAL))?;
    let _may_have_gone =
        stream.write_all(&[QUIT]).and_then(|()| io::copy(&mut stream, &mut io::sink()));
    Ok(())
}

struct Holder {
    folder: Folder,
    sockets: Sockets,
    /// Open, so that it can be run after an upgrade has replaced its file.
    program: File,
    started: Instant,
    worker: Option<Child>,
    retired: Vec<Child>,
}

impl Holder {
    /// Retires the present worker only if another could be started.
    fn start_worker(&mut self) -> io::Result<()> {
        self.started = Instant::now();
        let Sockets { calls, questions } = self.sockets.try_clone()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", self.program.as_raw_fd()));
        command.arg0("tailbound").arg(WORKER_COMMAND).arg(self.folder.path()).kill_on_drop(true);
        command.stdin(OwnedFd::from(calls)).stdout(OwnedFd::from(questions));
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::TERM))?)) };
        if let Some(old) = self.worker.replace(command.spawn()?) {
            if let Some(pid) = old.id().and_then(|pid| Pid::from_raw(pid as i32)) {
                kill_process(pid, Signal::TERM)?;
            }
            self.retired.push(old);
        }
        Ok(())
    }

    async fn greet(&mut self, agent: &mut UnixStream) -> io::Result<()> {
        let pid = agent.peer_cred()?.pid().ok_or(io::ErrorKind::NotFound)?;
        let theirs = File::open(format!("/proc/{pid}/exe"))?;
        let identity = |file: &File| file.metadata().map(|it| (it.dev(), it.ino()));
        if identity(&theirs)? != identity(&self.program)? {
            self.program = theirs;
            self.start_worker()?;
        }
        agent.write_u16(self.sockets.port()?).await
    }

    async fn worker_ended(worker: &mut Option<Child>, started: Instant) {
        if let Some(child) = worker {
            let status = child.wait().await;
            tracing::warn!("the router's worker ended with {status:?}; starting another");
            *worker = None;
        }
        sleep_until(started + RESTART_GAP).await;
    }

    async fn run(mut self, control: UnixListener) {
        let (mut agent, mut chores) = (None::<UnixStream>, interval(CHORE_INTERVAL));
        chores.reset();
        loop {
            tokio::select! {
                () = Self::worker_ended(&mut self.worker, self.started) => {
                    if let Err(error) = self.start_worker() {
                        tracing::error!(%error, "cannot start the router's worker");
                    }
                }
                Ok((mut next, _)) = control.accept() => match self.greet(&mut next).await {
                    Ok(()) => agent = Some(next),
                    Err(error) => tracing::warn!(%error, "cannot greet an agent"),
                },
                Some(said) = async { Some(agent.as_mut()?.read_u8().await) } => match said {
                    Ok(QUIT) => break,
                    _ => agent = None,
                },
                _ = chores.tick() => {
                    self.retired.retain_mut(|old| matches!(old.try_wait(), Ok(None)));
                    let has_no_task = match self.folder.held_ports() {
                        Ok(ports) => ports.is_empty(),
                        Err(error) => error.kind() == io::ErrorKind::NotFound,
                    };
                    if agent.is_none() && has_no_task {
                        break;
                    }
                }
            }
        }
        for mut worker in self.retired.into_iter().chain(self.worker) {
            let _may_have_gone = worker.kill().await;
        }
        // Whoever waits for the end of `agent` may then take the port.
        drop(self.sockets);
    }
}

/// Holds the sockets until it is dismissed, or the host has neither an agent nor a task.
pub fn hold(folder: Folder, port: u16, is_ipv6: bool) -> anyhow::Result<()> {
    let sockets =
        Sockets::bind(port, is_ipv6).with_context(|| format!("cannot take port {port}"))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (_open, path) = folder.socket_path(SOCKET)?;
        let _left_by_a_crash = fs::remove_file(&path);
        let control = UnixListener::bind(path)?;
        let (program, started) = (File::open("/proc/self/exe")?, Instant::now());
        let mut holder =
            Holder { folder, sockets, program, started, worker: None, retired: Vec::new() };
        holder.start_worker()?;
        holder.run(control).await;
        Ok(())
    })
}

/// Routes on the sockets that a holder has given this process.
pub fn work(folder: Folder) -> anyhow::Result<()> {
    daemon::raise_file_limit()?;
    let calls = io::stdin().as_fd().try_clone_to_owned()?.into();
    let questions = io::stdout().as_fd().try_clone_to_owned()?.into();
    // A retired worker must not keep the port from the next holder.
    let nothing = File::options().read(true).write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdin(&nothing)?;
    rustix::stdio::dup2_stdout(&nothing)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (sockets, retire) = (Sockets { calls, questions }, daemon::stop_signal()?);
        Ok(crate::serve(sockets, folder, Threads::start(MAX_THREADS)?, retire).await?)
    })
}
