//! The agent's side: finds the keeper, or starts one, and talks to it.

use std::{
    collections::VecDeque,
    ffi::OsStr,
    fs::File,
    io,
    os::unix::{ffi::OsStrExt, fs::MetadataExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{SinkExt, StreamExt};
use rustix::process::{Pid, geteuid};
use tailbound_model::Mono;
use tailbound_transport::{clock, daemon, vital};
use tokio::{io::AsyncReadExt, net::UnixStream, sync::mpsc, task::JoinHandle};

use super::{Identity, Request, Update, protocol};
use crate::{
    awake::timeout,
    folder::{self, Folder},
};

/// How long a keeper may take to start, answer or die, on a host that is very busy.
const KEEPER_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY: Duration = Duration::from_millis(10);
/// Far more than the heartbeats and kills that can gather while a keeper is given time to answer.
const QUEUE: usize = 4096;

/// A connection to a keeper.
pub struct Client {
    requests: mpsc::Sender<Request>,
    updates: mpsc::UnboundedReceiver<Update>,
    /// Heartbeats sent since the keeper last spoke. Counted, not timed, since the time may have
    /// passed with the agent itself paused.
    unanswered: u32,
    /// When each heartbeat that is still on its way was sent.
    sent: VecDeque<Mono>,
    /// When the latest that has been answered was. Every exit before then has been told.
    pub told_through: Mono,
    /// How many files both processes may have open. The keeper has the limit of the agent that started it.
    pub file_limit: u64,
}

/// A new connection.
pub struct Greeted {
    pub client: Client,
    pub first: Update,
    /// Ends when the connection fails or the client gives it up, whether or not the client is polled.
    pub carrier: JoinHandle<()>,
}

impl Client {
    /// The interval between heartbeats.
    pub const HEARTBEAT: Duration = Duration::from_secs(1);

    /// Connects to the host's keeper. One that does not answer,
    /// or speaks another format, is replaced; its tasks carry on.
    pub async fn connect(folder: &Folder) -> anyhow::Result<Greeted> {
        if let Some(Ok(greeted)) = timeout(KEEPER_TIMEOUT / 4, Self::greet(folder)).await {
            return Ok(greeted);
        }
        let dismissed = folder.clone();
        tokio::task::spawn_blocking(move || dismiss(&dismissed)).await??;
        let log = folder.keeper_log();
        // The next keeper's log takes its place.
        for line in std::fs::read_to_string(&log).unwrap_or_default().lines() {
            tracing::warn!("the last keeper said: {line}");
        }
        let mut reaper = start(folder).context("cannot start the keeper")?;
        let mut lifeline = reaper.stdout.take().expect("it is piped");
        let greeting = async {
            loop {
                if let Ok(greeted) = Self::greet(folder).await {
                    return Ok(greeted);
                }
                if timeout(RETRY, lifeline.read_u8()).await.is_some() {
                    let said = std::fs::read_to_string(&log).unwrap_or_default();
                    bail!("the keeper ended as it started: {}", said.trim());
                }
            }
        };
        let greeted =
            timeout(KEEPER_TIMEOUT, greeting).await.context("the keeper does not answer")?;
        tokio::spawn(async move { reaper.wait().await });
        greeted
    }

    async fn greet(folder: &Folder) -> io::Result<Greeted> {
        let ((_private, path), told_through) = (folder.keeper_socket()?, clock::now());
        let (mut outgoing, mut incoming) = protocol::split(UnixStream::connect(path).await?);
        let first = incoming.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
        let (requests, mut queue) = mpsc::channel(QUEUE);
        // Each launch brings four updates at most, and each heartbeat one.
        let (heard, updates) = mpsc::unbounded_channel();
        let carrier = tokio::spawn(vital::task(async move {
            let write = async {
                while let Some(request) = queue.recv().await
                    && outgoing.send(request).await.is_ok()
                {}
                heard.closed().await;
            };
            let read = async {
                while let Some(Ok(update)) = incoming.next().await
                    && heard.send(update).is_ok()
                {}
            };
            tokio::select! {
                () = write => {}
                () = read => {}
                () = heard.closed() => {}
            }
        }));
        let sent = VecDeque::new();
        let file_limit =
            file_limit(folder).unwrap_or(super::OPEN_FILES).min(daemon::file_limit() as u64);
        let client = Self { requests, updates, unanswered: 0, sent, told_through, file_limit };
        Ok(Greeted { client, first, carrier })
    }

    /// Queues a request. If it cannot be, the connection counts as failed.
    pub fn send(&mut self, request: Request) {
        if matches!(request, Request::Heartbeat) {
            self.unanswered = self.unanswered.saturating_add(1);
            self.sent.push_back(clock::now());
        }
        if self.requests.try_send(request).is_err() {
            self.updates.close();
        }
    }

    /// The next update, or `None` once the connection has failed.
    pub async fn next(&mut self) -> Option<Update> {
        if Self::HEARTBEAT * self.unanswered > KEEPER_TIMEOUT {
            self.updates.close();
        }
        let update = self.updates.recv().await?;
        self.unanswered = 0;
        if let Update::Alive { all_told } = update {
            self.told_through =
                self.sent.pop_front().filter(|_| all_told).unwrap_or(self.told_through);
        }
        Some(update)
    }
}

fn file_limit(folder: &Folder) -> Option<u64> {
    let keeper = folder::load::<Identity>(&folder.keeper_lock()).ok()?;
    let limits = std::fs::read_to_string(format!("/proc/{}/limits", keeper.pid)).ok()?;
    limits.split_once("Max open files")?.1.split_whitespace().next()?.parse().ok()
}

/// One of this program's hidden subcommands.
pub fn own_command(name: &str, folder: &Folder) -> Command {
    // The link still works after an upgrade has replaced the file.
    let mut command = Command::new(crate::launch::own_program().unwrap_or("/proc/self/exe".into()));
    command.arg0("tailbound").arg(name).arg(folder.root());
    command
}

/// Starts a reaper, which starts the keeper and may outlive it.
fn start(folder: &Folder) -> io::Result<tokio::process::Child> {
    let mut command = own_command("agent-reaper", folder);
    command.env_clear().env("NO_COLOR", "1").current_dir("/");
    command.envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(File::create(folder.keeper_log())?);
    tokio::process::Command::from(command).spawn()
}

impl folder::Kept for Identity {
    const EARLIER: folder::Earlier = folder::Earlier::KeeperLock;
}

/// Kills the host's keeper, if it has one, and waits until it is gone. Its tasks carry on.
pub fn dismiss(folder: &Folder) -> anyhow::Result<()> {
    let began = Instant::now();
    while folder::is_locked(&folder.keeper_lock())? {
        ensure!(began.elapsed() < KEEPER_TIMEOUT, "the keeper does not die");
        if let Ok(keeper) = folder::load::<Identity>(&folder.keeper_lock()) {
            keeper.kill();
        }
        std::thread::sleep(RETRY);
    }
    Ok(())
}

/// Kills the host's other helper processes, and waits until they are gone. One that is only just starting
/// has no lock or socket to be found by, and would make the folder anew.
pub fn end_helpers(folder: &Folder) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let others = folder::try_numbered("/proc".as_ref())?
            .into_iter()
            .filter(|pid| *pid != u64::from(std::process::id()));
        let helpers = others.filter(|pid| is_helper(*pid, folder));
        let helpers =
            Vec::from_iter(helpers.filter_map(|pid| Identity::of(Pid::from_raw(pid as i32)?).ok()));
        if helpers.is_empty() {
            return Ok(());
        }
        ensure!(began.elapsed() < KEEPER_TIMEOUT, "process {} does not die", helpers[0].pid);
        for helper in helpers {
            helper.kill();
        }
        std::thread::sleep(RETRY);
    }
}

fn is_helper(pid: u64, folder: &Folder) -> bool {
    // A command line is read under a lock that a frozen or starved task may hold, so tasks are passed over.
    let process = PathBuf::from(format!("/proc/{pid}"));
    process.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw())
        && process.join("cwd").read_link().is_ok_and(|it| it == Path::new("/"))
        && folder_of(pid).is_some_and(|path| path.starts_with(folder.root()))
}

/// The folders that the helper processes of all this machine's users name.
pub fn folders_in_use() -> impl Iterator<Item = PathBuf> {
    folder::numbered("/proc".as_ref()).into_iter().filter_map(folder_of)
}

fn folder_of(helper: u64) -> Option<PathBuf> {
    const NAMES: [&str; 4] =
        ["agent-reaper", "agent-keeper", "agent-router", "agent-router-worker"];
    let line = std::fs::read(format!("/proc/{helper}/cmdline")).ok()?;
    let mut words = line.split(|byte| *byte == 0).skip(1).map(OsStr::from_bytes);
    words.next().filter(|name| NAMES.iter().any(|it| name == it))?;
    words.next().map(PathBuf::from)
}

#[cfg(test)]
mod tests {
    use std::{io::Read, os::unix::process::ExitStatusExt};

    use super::*;

    #[test]
    fn a_helper_that_has_no_socket_yet_is_ended_unless_it_is_another_hosts() {
        let scratch = tempfile::tempdir().unwrap();
        std::fs::write(scratch.path().join("agent-router"), "cd /; echo; read line").unwrap();
        let helpers = ["host", "host-2"].map(|host| {
            let mut command = Command::new("sh");
            command.arg("agent-router").arg(scratch.path().join(host)).current_dir(&scratch);
            let mut helper = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            helper.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
            helper
        });
        end_helpers(&Folder::at(scratch.path().join("host"))).unwrap();
        assert_eq!(helpers.map(|mut it| it.wait().unwrap().signal()), [Some(libc::SIGKILL), None]);
    }
}
