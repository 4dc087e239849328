//! The process that starts one command inside a task, and exits as that does.
//!
//! It stays outside the task's group, so it is never frozen. It passes SIGINT on, and kills the command's
//! process group at SIGTERM, or once the task or the agent has ended.
//!
//! It also holds the command's input open until SIGUSR1 says that all of it has come. Otherwise a session
//! that broke off would look to the command like the end of its input.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::process::{CommandExt, ExitStatusExt},
    },
    path::PathBuf,
    process::{Command, ExitCode, ExitStatus},
};

use anyhow::{Context, Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, poll},
    process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions},
    thread::move_into_link_name_space,
};
use serde::{Deserialize, Serialize};
use tailbound_isolation::{Invitation, Joiner};
use tailbound_model::TaskId;

use crate::{
    container::{self, init},
    folder::Folder,
    keeper::{self, Launched},
    launch::PATH,
};

/// Holds the [`Orders`].
const VARIABLE: &str = "TAILBOUND_EXEC";

/// Names the variable that holds one of the command's words. As arguments, they would be found by a
/// `pgrep -f` in a container, where a copy of the helper waits for the command.
fn word_variable(place: usize) -> String {
    format!("{VARIABLE}_{place}")
}

/// How often it looks whether the task and the agent are still there.
const LOOK_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 200_000_000 };

/// A shell's codes for a command that cannot be run, and for one that is not there.
const CANNOT_RUN: i32 = 126;
const NOT_FOUND: i32 = 127;

/// What the agent tells the helper.
#[derive(Serialize, Deserialize)]
pub(super) struct Orders {
    pub task: TaskId,
    /// The job's, unless it is the agent's own.
    pub user: Option<u32>,
    pub is_container: bool,
    /// Present if standard input is a terminal.
    pub term: Option<String>,
    pub group: Invitation,
    pub agent: u32,
}

impl Orders {
    pub fn command(&self, folder: &Folder, words: &[String]) -> Result<Command> {
        let mut command = keeper::own_command("agent-exec", folder);
        command.env_clear().env(VARIABLE, serde_json::to_string(self)?);
        command.envs((0..).map(word_variable).zip(words));
        command.process_group(0);
        let keep_early_signals = || {
            init::mask_signals(libc::SIG_BLOCK);
            Ok(())
        };
        // SAFETY: `mask_signals` is safe between `fork` and `exec`.
        unsafe { command.pre_exec(keep_early_signals) };
        Ok(command)
    }
}

struct Helper {
    orders: Orders,
    main: Launched,
    folder: Folder,
    /// Those that the command's own process enters.
    namespaces: Vec<File>,
    /// Where runc names the command's process.
    pid_file: PathBuf,
}

pub fn run(folder: &Folder) -> Result<ExitCode> {
    let signals = init::mask_signals(libc::SIG_BLOCK);
    // SAFETY: nothing is open yet but what the agent's own parent leaked.
    unsafe { keeper::close_from(libc::STDERR_FILENO + 1) };
    let orders: Orders = serde_json::from_str(&std::env::var(VARIABLE)?)?;
    let words = Vec::from_iter((0..).map_while(|place| std::env::var(word_variable(place)).ok()));
    ensure!(!words.is_empty(), "no command was given");
    let (task, joiner) = (orders.task, orders.group.accept().context("the task is not running")?);
    let main = keeper::launched(folder, task).context("the task is not running")?;
    let open = |kind: &&str| File::open(format!("/proc/{}/ns/{kind}", main.process.pid));
    let is_own = |kind: &&str| {
        fs::read_link(format!("/proc/{}/ns/{kind}", main.process.pid)).ok()
            == fs::read_link(format!("/proc/self/ns/{kind}")).ok()
    };
    let kinds = ["mnt", "ipc"].iter().filter(|kind| orders.user.is_some() && !is_own(kind));
    let namespaces = kinds.map(open).collect::<Result<_, _>>()?;
    if orders.is_container {
        move_into_link_name_space(open(&"pid")?.as_fd(), None)?;
    }
    // Else those could be another process's.
    ensure!(!main.process.has_ended(), "the task is not running");
    let hold_input = || File::options().write(true).open("/proc/self/fd/0");
    let input = orders.term.is_none().then(hold_input).transpose()?;
    // So that the command can open `/dev/stdout` and its terminal.
    for stream in [io::stdin().as_fd(), io::stdout().as_fd(), io::stderr().as_fd()] {
        std::os::unix::fs::fchown(stream, orders.user, orders.user)?;
    }
    let pid_file = folder.bundle(task).join(format!("exec-{}", std::process::id()));
    let helper = Helper { orders, main, folder: folder.clone(), namespaces, pid_file };
    let command = helper.command(&words)?;
    let (moved, mut tell_moved) = io::pipe()?;
    let child = fork(|| {
        let Err(error) = helper.become_command(command, &joiner, moved);
        let _nobody_reads = writeln!(io::stderr(), "cannot run {}: {error:#}", words[0]);
        let is_missing =
            error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::NotFound);
        if is_missing { NOT_FOUND } else { CANNOT_RUN }
    })?;
    if let Err(error) = joiner.move_in(child).and_then(|()| tell_moved.write_all(&[0])) {
        rustix::process::kill_process(child, Signal::KILL)?;
        return Err(error).context("cannot join the task's group");
    }
    helper.supervise(child, &signals, input)
}

/// Runs `work` in a child, which exits with the code that it returns.
fn fork(work: impl FnOnce() -> i32) -> io::Result<Pid> {
    // SAFETY: the helper has one thread, and `_exit` runs none of its clean-up.
    match unsafe { libc::fork() } {
        // SAFETY: as above.
        0 => unsafe { libc::_exit(work()) },
        child => Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error),
    }
}

/// Leaves a child that holds unfinished `input` open for as long as anything can read it. A process
/// with a group of its own, as `timeout` has, outlives the command.
fn hold_for_stragglers(input: File) -> io::Result<()> {
    let hold = || {
        // SAFETY: this child uses no descriptor but the one that it keeps, and runs no clean-up.
        unsafe {
            libc::dup2(input.as_raw_fd(), libc::STDIN_FILENO);
            keeper::close_from(libc::STDIN_FILENO + 1);
        }
        let kept = io::stdin();
        let mut has_no_reader = [PollFd::new(&kept, PollFlags::ERR)];
        i32::from(rustix::io::retry_on_intr(|| poll(&mut has_no_reader, None)).is_err())
    };
    fork(hold).map(drop)
}

impl Helper {
    fn command(&self, words: &[String]) -> Result<Command> {
        let term = self.orders.term.as_deref();
        if self.orders.is_container {
            let size = term.map(|_| rustix::termios::tcgetwinsize(io::stdin())).transpose()?;
            return container::exec_command(
                (&self.folder, self.orders.task),
                (&self.pid_file, &self.process_file()),
                term.zip(size),
                words,
            );
        }
        let variables = self.main.environment.iter().map(|(name, value)| (name, value.expose()));
        let mut command = Command::new(&words[0]);
        command.args(&words[1..]).env_clear().env("PATH", PATH).envs(variables);
        command.envs(term.map(|term| ("TERM", term)));
        Ok(command)
    }

    fn become_command(
        &self,
        mut command: Command,
        joiner: &Joiner,
        mut moved: io::PipeReader,
    ) -> Result<Infallible> {
        moved.read_exact(&mut [0])?;
        drop(moved);
        // This writes to `/proc` as root, so it comes before any mounts that the task may have made.
        joiner.settle()?;
        if self.orders.term.is_some() {
            rustix::process::ioctl_tiocsctty(io::stdin())?;
        }
        rustix::process::setrlimit(rustix::process::Resource::Nofile, keeper::open_files())?;
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
        let work = self.folder.work(self.orders.task);
        let opened = File::open(&work)?;
        self.namespaces.iter().try_for_each(|it| move_into_link_name_space(it.as_fd(), None))?;
        if let Some(user) = self.orders.user.filter(|_| !self.orders.is_container) {
            keeper::become_user(user)?;
        }
        // A folder above it may be closed to the job's user.
        std::env::set_current_dir(work).or_else(|_| rustix::process::fchdir(opened))?;
        keeper::reset_signals();
        if self.orders.is_container && self.orders.term.is_none() {
            return self.stand_in(command);
        }
        init::mask_signals(libc::SIG_UNBLOCK);
        Err(command.exec().into())
    }

    fn supervise(
        &self,
        child: Pid,
        signals: &libc::sigset_t,
        mut input: Option<File>,
    ) -> Result<ExitCode> {
        // It is not reaped yet, so that its group's number cannot go to another.
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let mut is_killed = false;
        while rustix::process::waitid(WaitId::Pid(child), options)?.is_none() {
            // SAFETY: the set is initialised, and the other pointer may be null.
            let signal =
                unsafe { libc::sigtimedwait(signals, std::ptr::null_mut(), &LOOK_INTERVAL) };
            input.take_if(|_| signal == libc::SIGUSR1);
            is_killed |= signal == libc::SIGTERM
                || std::os::unix::process::parent_id() != self.orders.agent
                || self.main.process.has_ended()
                || self.has_ended_in_container();
            if is_killed || signal == libc::SIGINT {
                self.signal_group(child, if is_killed { Signal::KILL } else { Signal::INT })?;
            }
        }
        self.signal_group(child, Signal::KILL)?;
        let _only_of_a_container = [&self.pid_file, &self.process_file()].map(fs::remove_file);
        let (_, status) =
            rustix::process::waitpid(Some(child), WaitOptions::empty())?.context("no child")?;
        if self.orders.is_container {
            // The holder belongs outside the container.
            move_into_link_name_space(File::open("/proc/self/ns/pid")?.as_fd(), None)?;
        }
        if let Some(input) = input {
            hold_for_stragglers(input)?;
        }
        Ok(init::code_of(ExitStatus::from_raw(status.as_raw())))
    }

    /// Runs a `runc` that detaches, adopts the command that it leaves, and exits as that does. Signals
    /// stay blocked here, since the command gets its own.
    fn stand_in(&self, mut runc: Command) -> Result<Infallible> {
        // SAFETY: this child uses none of them from now on, and runs no clean-up.
        unsafe { keeper::close_from(libc::STDERR_FILENO + 1) };
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        let mut status = init::run_unmasked(&mut runc)?;
        if status.success() {
            let command = self.inner_pid().context("runc did not name the command's process")?;
            status = loop {
                match rustix::process::wait(WaitOptions::empty())? {
                    Some((pid, end)) if pid == command => break ExitStatus::from_raw(end.as_raw()),
                    _orphan => {}
                }
            };
        }
        // SAFETY: `_exit` runs none of the helper's clean-up.
        unsafe { libc::_exit(init::number_of(status).into()) }
    }

    fn process_file(&self) -> PathBuf {
        self.pid_file.with_extension("json")
    }

    /// The command's process id in its container, once runc has started it.
    fn inner_pid(&self) -> Option<Pid> {
        Pid::from_raw(fs::read_to_string(&self.pid_file).ok()?.trim().parse().ok()?)
    }

    /// With a terminal, runc would wait for all that the command has left in the background.
    fn has_ended_in_container(&self) -> bool {
        let entry = |pid| PathBuf::from(format!("/proc/{}/root/proc/{pid}", self.main.process.pid));
        self.inner_pid().is_some_and(|pid| !entry(pid).exists())
    }

    fn signal_group(&self, child: Pid, signal: Signal) -> io::Result<()> {
        let send = |group| i32::from(rustix::process::kill_process_group(group, signal).is_err());
        if !self.orders.is_container {
            send(child);
        } else if let Some(group) = self.inner_pid() {
            // Only the helper's children are in the container, where the group has that number.
            let sender = match fork(|| send(group)) {
                // The container's process 1 has ended, so the kernel kills all the others.
                Err(error) if error.raw_os_error() == Some(libc::ENOMEM) => return Ok(()),
                sender => sender?,
            };
            rustix::process::waitpid(Some(sender), WaitOptions::empty())?;
        }
        Ok(())
    }
}
