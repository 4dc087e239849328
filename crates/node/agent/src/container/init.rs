//! Process 1 of a container. It reaps orphans, and the container ends with it.
//!
//! runc could stay in the foreground for that. But it would copy the command's stdout and stderr through
//! two pipes, which tears lines, and wait for every process that holds one.

use std::{
    fs, io,
    mem::MaybeUninit,
    os::unix::process::{CommandExt, ExitStatusExt},
    path::Path,
    process::{Command, ExitCode, ExitStatus},
    time::{Duration, Instant},
};

use anyhow::Context;
use rustix::{io::Errno, process::WaitOptions};
use tailbound_model::TaskId;

use super::signal;
use crate::{folder::Folder, keeper};

/// In the bundle: where runc writes the command's process id.
const PID_FILE: &str = "command";
/// In the bundle: the task's `timeout` in milliseconds, if it has one.
const TIMEOUT_FILE: &str = "timeout";

const POLL: Duration = Duration::from_millis(10);
/// How long what a command leaves may take to end by itself.
const POLLS: u32 = 100;
/// In a stop it may be the server itself, whose SIGTERM waits for this.
const POLLS_IN_A_STOP: u32 = 10;

/// The program and its hidden subcommand. The link still works after an upgrade has replaced the file.
pub const COMMAND: [&str; 2] = ["/proc/self/exe", "agent-init"];

/// Blocks or unblocks every signal, and returns that set. Process 1 misses any that it has not blocked.
pub fn mask_signals(how: libc::c_int) -> libc::sigset_t {
    let mut all = MaybeUninit::uninit();
    // SAFETY: `sigfillset` initialises the set. Both calls are safe between `fork` and `exec`.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::sigprocmask(how, all.as_ptr(), std::ptr::null_mut());
        all.assume_init()
    }
}

/// Runs `command` to its end with no signal blocked, whatever the caller blocks.
pub fn run_unmasked(command: &mut Command) -> io::Result<ExitStatus> {
    let unblock = || {
        mask_signals(libc::SIG_UNBLOCK);
        Ok(())
    };
    // SAFETY: `unblock` takes no lock.
    unsafe { command.pre_exec(unblock) }.status()
}

/// Tells process 1 of the task's `timeout`, which its wait for other processes must not use up.
pub fn remember_timeout(bundle: &Path, timeout: Option<Duration>) -> io::Result<()> {
    timeout.map_or(Ok(()), |it| fs::write(bundle.join(TIMEOUT_FILE), it.as_millis().to_string()))
}

/// How long what a command leaves may take, if that has run for this long: half of the time left at most.
fn polls_after(ran: Duration, bundle: &Path) -> u32 {
    let timeout = fs::read_to_string(bundle.join(TIMEOUT_FILE)).ok().and_then(|it| it.parse().ok());
    let left = timeout.map_or(Duration::MAX, Duration::from_millis).saturating_sub(ran);
    POLLS.min((left / 2).div_duration_f64(POLL) as u32)
}

/// For the agent: whether the task has a container whose command has exited, while process 1 goes on.
pub fn has_outlived_command(folder: &Folder, task: TaskId) -> bool {
    let look = || {
        let command = fs::read_to_string(folder.bundle(task).join(PID_FILE)).ok()?;
        let init = keeper::launched(folder, task)?.process.pid;
        let has = |pid: &str| fs::exists(format!("/proc/{init}/root/proc/{pid}")).ok();
        Some(!has(command.trim())? && has("1")?)
    };
    look() == Some(true)
}

/// Starts the container in `bundle`, passes signals on to its command, and exits as that does.
///
/// What a command leaves after its stop signal gets SIGTERM and is waited for, as with no image.
pub fn run(bundle: &Path, name: &str) -> anyhow::Result<ExitCode> {
    // Elsewhere its signal to all would reach the whole machine.
    anyhow::ensure!(std::process::id() == 1, "only a keeper may run this");
    let (signals, began) = (mask_signals(libc::SIG_BLOCK), Instant::now());
    let mut runc = super::runc(bundle);
    runc.arg("--log").arg(bundle.join("runc.log"));
    runc.args(["--log-format=json", "run", "--detach", "--bundle"]).arg(bundle);
    runc.arg("--pid-file").arg(bundle.join(PID_FILE)).arg(name);
    let started = run_unmasked(&mut runc).context("cannot run runc")?;
    if !started.success() {
        return Ok(code_of(started));
    }
    let command: libc::pid_t = fs::read_to_string(bundle.join(PID_FILE))?.trim().parse()?;
    let (stop_signal, mut is_stopping, mut code) = (signal::named_in(bundle), false, None);
    loop {
        match rustix::process::wait(WaitOptions::NOHANG) {
            Ok(Some((pid, status))) if pid.as_raw_pid() == command && code.is_none() => {
                let own = code_of(ExitStatus::from_raw(status.as_raw()));
                let polls = polls_after(began.elapsed(), bundle);
                await_rest(if is_stopping { POLLS_IN_A_STOP } else { polls });
                if !is_stopping {
                    return Ok(own);
                }
                code = Some(own);
                // SAFETY: `kill` takes no pointers. It reaches only this namespace's other processes.
                unsafe { libc::kill(-1, libc::SIGTERM) };
            }
            Ok(Some(_orphan)) => {}
            Ok(None) => {
                let signal = next_signal(&signals)?;
                is_stopping |= signal == stop_signal;
                if signal != libc::SIGCHLD && code.is_none() {
                    // SAFETY: `kill` takes no pointers, and the command has not been reaped.
                    unsafe { libc::kill(command, signal) };
                }
            }
            Err(Errno::CHILD) => return code.context("the command is not a child of process 1"),
            Err(error) => return Err(error.into()),
        }
    }
}

/// Gives the other processes a moment to end by themselves, as the filter of `exec > >(filter)` does
/// once it has passed on the last output. Counted, not timed, since the task may be frozen meanwhile.
fn await_rest(mut polls: u32) {
    while polls > 0
        && let Ok(reaped) = rustix::process::wait(WaitOptions::NOHANG)
    {
        if reaped.is_none() {
            std::thread::sleep(POLL);
        }
        polls -= 1;
    }
}

fn next_signal(blocked: &libc::sigset_t) -> io::Result<libc::c_int> {
    // SAFETY: the set is initialised, and the other pointer may be null.
    match unsafe { libc::sigwaitinfo(blocked, std::ptr::null_mut()) } {
        -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => Ok(libc::SIGCHLD),
        -1 => Err(io::Error::last_os_error()),
        signal => Ok(signal),
    }
}

/// As a shell gives it, since process 1 cannot end itself with a signal.
pub fn code_of(status: ExitStatus) -> ExitCode {
    number_of(status).into()
}

pub fn number_of(status: ExitStatus) -> u8 {
    status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)) as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_what_a_command_leaves_ends_before_the_tasks_timeout() {
        let bundle = tempfile::tempdir().unwrap();
        let wait = |millis| POLL * polls_after(Duration::from_millis(millis), bundle.path());
        assert_eq!(wait(3200), Duration::from_secs(1));
        remember_timeout(bundle.path(), Some(Duration::from_secs(4))).unwrap();
        assert_eq!([0, 3200, 4100].map(|ran| wait(ran).as_millis()), [1000, 400, 0]);
    }
}
