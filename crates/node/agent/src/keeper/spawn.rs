//! Turns a [`Launch`] into a process.
//!
//! `Command::spawn` would wait for the child's `exec`, and a child that has joined a frozen or
//! starved group may not get there for a long time. So the keeper forks, and hears of a failure
//! later, through a socket that a successful `exec` closes.
//!
//! It takes two forks. The first makes a helper, which lets go of the keeper's files, forks the task's
//! process into its group as another child of the keeper, names it over that socket and exits. The
//! process goes on once the keeper has written it down, which it says with an empty line.

use std::{
    fs,
    io::{self, BufRead, ErrorKind, Read, Write},
    net::Shutdown,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd, RawFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, anyhow};
use rustix::{
    fs::{Access, Mode, OFlags},
    process::{Gid, Pid, Uid, WaitOptions},
};
use tailbound_isolation::{Isolation, Joiner};

use super::{namespaces, protocol::Launch};

/// Where the child keeps its socket to the keeper: the first descriptor after stderr.
const FAILURE_FD: RawFd = 3;

/// A move on a busy host can take a few tenths of a second with no starved process holding it up.
const MOVE_PATIENCE: Duration = Duration::from_secs(1);
const MOVE_POLL: Duration = Duration::from_millis(50);

/// Forks the task's process, with `output` as its stdout and stderr. Returns its id and a socket that
/// yields why it failed to start, or nothing once its command runs. It waits for [`let_go`], and asks
/// `is_written_down` if the keeper dies first. `meanwhile` is called again and again if the fork takes long.
///
/// # Safety
///
/// No other thread may take a lock.
pub unsafe fn fork(
    launch: &Launch,
    isolation: &Isolation,
    work: &Path,
    output: &OwnedFd,
    is_written_down: impl FnOnce() -> bool,
    meanwhile: impl Fn(),
) -> io::Result<(Pid, UnixStream)> {
    let (mut failure, report) = UnixStream::pair()?;
    // SAFETY: no lock is held, so the child may allocate and do I/O.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            // SAFETY: the child never returns, so the owners of the closed descriptors never run.
            // It makes `FAILURE_FD` here, and so owns it.
            let mut report: UnixStream = unsafe {
                libc::dup2(output.as_raw_fd(), libc::STDOUT_FILENO);
                libc::dup2(output.as_raw_fd(), libc::STDERR_FILENO);
                libc::dup3(report.as_raw_fd(), FAILURE_FD, libc::O_CLOEXEC);
                close_from(FAILURE_FD + 1);
                std::os::fd::FromRawFd::from_raw_fd(FAILURE_FD)
            };
            // SAFETY: the helper has one thread.
            let _ = match unsafe { fork_task(launch, isolation, work) } {
                Ok(Forked::Helper(pid, refusal)) => writeln!(report, "{pid} {refusal}"),
                Ok(Forked::Task(joiner)) => {
                    let Err(error) = await_keeper(&report, is_written_down)
                        .and_then(|()| become_task(launch, &joiner, work));
                    write!(report, "{error:#}")
                }
                Err(error) => writeln!(report, "0 {error:#}"),
            };
            // SAFETY: `_exit` runs none of the keeper's clean-up.
            unsafe { libc::_exit(127) }
        }
        helper => {
            drop(report);
            let line = await_helper(&failure, isolation, meanwhile);
            rustix::process::waitpid(Pid::from_raw(helper), WaitOptions::empty())?;
            let line = line?;
            let (pid, refusal) = line.split_once(' ').unwrap_or(("0", "its helper died"));
            let pid = pid.parse().ok().and_then(Pid::from_raw);
            let pid = pid.ok_or_else(|| io::Error::other(refusal.trim_end()))?;
            if refusal != "\n" {
                let _ = failure.write_all(refusal.as_bytes());
                // It gives up at that, and must not be left with a line that it never reads.
                let _ = failure.shutdown(Shutdown::Write);
            }
            Ok((pid, failure))
        }
    }
}

/// Lets a process that [`fork`] made run its command, unless that has already told it to give up.
pub fn let_go(process: impl AsFd) {
    let _ = rustix::net::send(process, b"\n", rustix::net::SendFlags::NOSIGNAL);
}

/// Whether such a process has ended, or is about to, without having been let go.
pub fn has_given_up(process: impl AsFd) -> bool {
    let flags = rustix::net::RecvFlags::PEEK | rustix::net::RecvFlags::DONTWAIT;
    rustix::net::recv(process, &mut [0], flags).is_ok()
}

/// A process that is written down must run, or its exit would count against a command that never
/// began. One that is not must not, since it will be launched again.
fn await_keeper(keeper: &UnixStream, is_written_down: impl FnOnce() -> bool) -> anyhow::Result<()> {
    let mut answer = String::new();
    io::BufReader::new(keeper).read_line(&mut answer)?;
    match answer.as_str() {
        "" => anyhow::ensure!(is_written_down(), "its keeper died"),
        answer => anyhow::ensure!(answer == "\n", "cannot join its group: {}", answer.trim_end()),
    }
    Ok(())
}

enum Forked {
    /// With the task's process, and why it is not in its group; nothing if it is.
    Helper(Pid, String),
    Task(Joiner),
}

/// # Safety
///
/// The process must have only one thread.
unsafe fn fork_task(launch: &Launch, isolation: &Isolation, work: &Path) -> anyhow::Result<Forked> {
    let mut joiner = isolation.task(launch.key).joiner()?;
    // Mounting takes a machine-wide lock, which the task's process would hold at idle priority.
    if let Some(root) = &launch.container {
        namespaces::prepare_runtime(root).context("cannot confine the container")?;
    } else if let Some(user) = launch.user.filter(|_| launch.namespaces) {
        namespaces::prepare_command(launch, user, work).context("cannot make its namespaces")?;
    }
    // SAFETY: passed on to the caller.
    let Some(pid) = unsafe { joiner.fork_sibling() }? else { return Ok(Forked::Task(joiner)) };
    let refusal = joiner.move_in(pid).err().map(|error| error.to_string());
    Ok(Forked::Helper(pid, refusal.unwrap_or_default()))
}

/// Reads the helper's line. A move that is stuck holds up every fork on the machine, so it is freed.
fn await_helper(
    helper: &UnixStream,
    isolation: &Isolation,
    meanwhile: impl Fn(),
) -> io::Result<String> {
    helper.set_read_timeout(Some(MOVE_PATIENCE))?;
    let (mut reader, mut line) = (io::BufReader::new(helper), String::new());
    if reader.read_line(&mut line).is_err() {
        helper.set_read_timeout(Some(MOVE_POLL))?;
        let lent = isolation.lend_priority(true);
        let heard = loop {
            meanwhile();
            match reader.read_line(&mut line) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                heard => break heard,
            }
        };
        if let Err(error) = lent.and(isolation.lend_priority(false)) {
            tracing::warn!(%error, "cannot change the priority of best-effort work");
        }
        heard?;
    }
    Ok(line)
}

/// Closes every descriptor from `first` on.
///
/// # Safety
///
/// Nothing may use or close those descriptors afterwards.
pub unsafe fn close_from(first: RawFd) {
    for descriptor in crate::folder::numbered(Path::new("/proc/self/fd")) {
        if descriptor >= first as u64 {
            // SAFETY: passed on to the caller.
            unsafe { libc::close(descriptor as RawFd) };
        }
    }
}

/// An earlier start of the task may have closed the folder to its owner.
fn enter(work: &Path) -> std::io::Result<()> {
    let mode = Mode::from_raw_mode(rustix::fs::lstat(work)?.st_mode);
    if !mode.contains(Mode::RUSR | Mode::XUSR) {
        rustix::fs::chmod(work, mode | Mode::RWXU)?;
    }
    std::env::set_current_dir(work)
}

fn become_task(
    launch: &Launch,
    joiner: &Joiner,
    work: &Path,
) -> anyhow::Result<std::convert::Infallible> {
    let program = &launch.command[0];
    let own_program = launch
        .own_program
        .then(|| rustix::fs::open(program.as_str(), OFlags::PATH | OFlags::CLOEXEC, Mode::empty()));
    enter(work).context("cannot enter its working folder")?;
    joiner.settle().context("cannot take on its priority")?;
    reset_signals();
    rustix::process::umask(Mode::from_raw_mode(0o022));
    if !launch.delivery.is_empty() {
        as_user(launch.user, launch.delivery.open()?)?;
    }
    if launch.container.is_some() {
        namespaces::mount_own_processes().context("cannot mount /proc")?;
        crate::container::init::mask_signals(libc::SIG_BLOCK);
    } else if let Some(user) = launch.user {
        become_user(user)?;
    }
    // The C library would hand such a script to /bin/sh, whatever its language.
    anyhow::ensure!(
        !head(Path::new(program)).starts_with("\u{feff}#!"),
        "cannot start {program}: a byte-order mark hides its #! line; save it without one"
    );
    let exec = |path: &str| {
        let variables = launch.environment.iter().map(|(name, value)| (name, value.expose()));
        let mut command = Command::new(path);
        command.arg0(program).args(&launch.command[1..]).env_clear().envs(variables).exec()
    };
    let error = match (exec(program), own_program) {
        (error, Some(Ok(opened))) if error.kind() == ErrorKind::PermissionDenied => {
            exec(&format!("/proc/self/fd/{}", opened.as_raw_fd()))
        }
        (error, _) => error,
    };
    Err(anyhow!("cannot start {program}: {}", explain(launch, &error)))
}

pub fn become_user(user: u32) -> anyhow::Result<()> {
    leave_keyring().context("cannot leave the agent's keyring")?;
    drop_privileges(user).with_context(|| format!("cannot become user {user}"))
}

/// Signals that were ignored when the agent started, as under `nohup`, stay ignored across `exec`.
pub fn reset_signals() {
    let default_action = [0u64; 4];
    for signal in 1..=64 {
        // SAFETY: zeroes are the kernel's default action, which runs none of our code. The C
        // library's wrapper would refuse the two signals that its `posix_spawn` leaves ignored.
        unsafe { libc::syscall(libc::SYS_rt_sigaction, signal, &default_action, 0usize, 8usize) };
    }
}

/// Whoever has a session keyring may read its keys, as any user. Call this as root, so that the new
/// one does not count against the job's user, whose quota is 200.
fn leave_keyring() -> io::Result<()> {
    // SAFETY: a null name asks for a new keyring that has none.
    if unsafe { libc::syscall(libc::SYS_keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0usize) } >= 0 {
        return Ok(());
    }
    match io::Error::last_os_error() {
        // The kernel has no keyrings, or a filter that the task inherits refuses the call.
        error if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM)) => Ok(()),
        error => Err(error),
    }
}

/// Does `work` with no more access to files than `user` has. The user cannot signal or trace it meanwhile.
fn as_user(user: Option<u32>, work: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let Some(user) = user else { return work() };
    let group = rustix::process::getegid();
    rustix::thread::set_thread_groups(&[])?;
    rustix::thread::set_thread_res_gid(None, Gid::from_raw(user), None)?;
    rustix::thread::set_thread_res_uid(None, Uid::from_raw(user), None)?;
    work()?;
    rustix::thread::set_thread_res_uid(None, Uid::ROOT, None)?;
    Ok(rustix::thread::set_thread_res_gid(None, group, None)?)
}

fn drop_privileges(user: u32) -> io::Result<()> {
    let (uid, gid) = (Uid::from_raw(user), Gid::from_raw(user));
    rustix::thread::set_no_new_privs(true)?;
    rustix::thread::set_thread_groups(&[])?;
    rustix::thread::set_thread_res_gid(gid, gid, gid)?;
    Ok(rustix::thread::set_thread_res_uid(uid, uid, uid)?)
}

/// Says why `exec` failed, in terms of what to fix.
fn explain(launch: &Launch, error: &io::Error) -> String {
    let program = Path::new(&launch.command[0]);
    let user = rustix::process::geteuid().as_raw();
    let searched = !launch.command[0].contains('/');
    match error.kind() {
        ErrorKind::NotFound if searched => {
            let path = launch.environment.get("PATH").map_or("", |path| path.expose());
            let hint = match launch.command[0].contains(' ') {
                true => "; no shell is involved, so give each argument as its own string",
                false => "",
            };
            format!("it is not on this host's PATH ({path}){hint}")
        }
        ErrorKind::NotFound if program.exists() => match interpreter(program) {
            Some(interpreter) => format!("its interpreter {interpreter:?} is not on this host"),
            None => "its dynamic loader is not on this host".into(),
        },
        ErrorKind::NotFound if program.is_relative() => {
            "it is not in the task's working folder; give its full path".into()
        }
        ErrorKind::NotFound => "it does not exist on this host".into(),
        ErrorKind::PermissionDenied if program.is_dir() => "it is a folder".into(),
        ErrorKind::PermissionDenied => match closed_folder(program) {
            Some((folder, file)) => format!(
                "the job's user ({user}) may not enter {}; install {} where every user can run it",
                folder.display(),
                file.display()
            ),
            _ => format!("the job's user ({user}) may not run it; try chmod a+rx"),
        },
        _ => error.to_string(),
    }
}

/// A folder that this user may not enter, and the file in it that `program` is, links to or is
/// interpreted by.
fn closed_folder(program: &Path) -> Option<(PathBuf, PathBuf)> {
    const MAX_LINKS: usize = 40;
    let is_closed =
        |path: &&Path| rustix::fs::access(*path, Access::EXEC_OK).is_err() && path.is_dir();
    let next = |file: &PathBuf| match fs::read_link(file) {
        Ok(target) => Some(file.parent()?.join(target)),
        Err(_) => interpreter(file),
    };
    let mut files = std::iter::successors(Some(program.to_owned()), next).take(MAX_LINKS);
    files.find_map(|file| Some((file.ancestors().find(is_closed)?.to_owned(), file)))
}

fn interpreter(script: &Path) -> Option<PathBuf> {
    Some(head(script).strip_prefix("#!")?.trim_start().split([' ', '\n']).next()?.into())
}

/// As much of a file as the kernel reads to find its interpreter; nothing if it is no plain file.
fn head(program: &Path) -> String {
    let mut head = Vec::new();
    if program.is_file() {
        let _ = fs::File::open(program).and_then(|file| file.take(256).read_to_end(&mut head));
    }
    String::from_utf8_lossy(&head).into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_whose_keeper_died_goes_on_only_if_it_was_written_down_and_not_refused() {
        let goes_on = |said: &str, is_written_down| {
            let (mut keeper, process) = UnixStream::pair().unwrap();
            keeper.write_all(said.as_bytes()).unwrap();
            drop(keeper);
            await_keeper(&process, || is_written_down).is_ok()
        };
        assert!(goes_on("", true) && !goes_on("", false) && !goes_on("no room\n", true));
    }

    #[test]
    fn other_work_goes_on_while_a_helper_is_stuck() {
        let key = format!("stuck-helper-{}", std::process::id());
        let config = tailbound_isolation::Config { key, cpus: None, link: None };
        let isolation = Isolation::open_without_cgroups(&config).unwrap();
        let (keeper, helper) = UnixStream::pair().unwrap();
        let (working, turns) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let wait = || turns.recv_timeout(Duration::from_secs(20)).is_ok();
            writeln!(&helper, "{} turns", (0..3).take_while(|_| wait()).count())
        });
        let line = await_helper(&keeper, &isolation, || working.send(()).unwrap_or(()));
        isolation.teardown().unwrap();
        assert_eq!(line.unwrap(), "3 turns\n");
    }
}
