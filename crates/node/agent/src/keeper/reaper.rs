//! The keeper's parent, which inherits its tasks when it dies.
//!
//! An exit code goes with its process, and what a FIFO holds goes with its last descriptor. The reaper
//! keeps both for the next keeper. While its keeper lives it only reaps orphans, and holds the FIFOs and
//! the [mount namespaces](super::mounts). It leaves with the last task that it has inherited.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    process::{ExitCode, Stdio},
    time::Duration,
};

use rustix::process::{Pid, WaitOptions};
use serde::{Deserialize, Serialize};
use tailbound_lifecycle::Exit;
use tailbound_model::TaskId;

use super::{
    client,
    custody::{self, Custody, is_in_use},
    process::{Identity, REAP_POLL, REAP_POLLS, written_by},
    runs, stage,
};
use crate::{
    disk::Shortage,
    folder::{self, Folder},
};

/// How often it looks whether the last output has been taken.
const OUTPUT_POLL: Duration = Duration::from_millis(100);
/// More than any note takes.
const NOTE_BYTES: usize = 128;

/// What was seen as a process ended, by which a failure on a full disk is judged.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Seen {
    pub written: u64,
    pub full: Option<Shortage>,
}

impl Seen {
    pub fn now(folder: &Folder, written: u64) -> Self {
        Self { written, full: Shortage::at(folder.root()).filter(|it| it.obstacle().is_some()) }
    }
}

/// A task's `exit` file.
#[derive(Serialize, Deserialize)]
struct Note {
    process: Identity,
    exit: Exit,
    seen: Option<Seen>,
}

impl folder::Kept for Note {
    const EARLIER: folder::Earlier = folder::Earlier::Exit;
}

/// Starts a keeper, and stays for as long as it or one of its tasks does. It closes its stdout when the keeper ends.
pub fn run(folder: &Folder) -> anyhow::Result<ExitCode> {
    // SAFETY: nothing is open yet but what the agent's own parent leaked.
    unsafe { super::detach() }?;
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
    // A keeper is still worth starting on a machine that has no thread to spare.
    let (custody, socket) = Custody::start().ok().unzip();
    let stdout = socket.map_or_else(Stdio::null, Stdio::from);
    let mut keeper = client::own_command("agent-keeper", folder).stdout(stdout).spawn()?;
    let identity = Identity::of(Pid::from_child(&keeper))?;
    // Its tasks become ours a moment before it can be awaited.
    while let Some((orphan, _)) = next_zombie()?.filter(|_| !identity.is_going()) {
        rustix::process::waitpid(Some(orphan), WaitOptions::empty())?;
    }
    let status = keeper.wait()?;
    if !status.success() {
        tracing::warn!("the keeper ended with {status}");
    }
    let _or_the_agent_times_out = File::open("/dev/null").map(rustix::stdio::dup2_stdout);

    let mut tasks = BTreeMap::from_iter(runs::unfinished(folder).filter(|it| it.1.is_own_child()));
    let (watched, inherited) = (folder.clone(), Vec::from_iter(tasks.keys().copied()));
    // Exits are still worth noting on a machine that has no thread to spare.
    let _ = std::thread::Builder::new().spawn(move || runs::witness_timeouts(&watched, inherited));
    let open = |task: &TaskId| custody::open(&folder.output(*task)).ok();
    let mut outputs = Vec::from_iter(tasks.keys().filter_map(open));
    // A keeper copies the output of the tasks that it has adopted too.
    let stages = runs::unfinished(folder).map(|(task, _)| stage::beside(&folder.output(task)));
    outputs.extend(stages.filter_map(|stage| custody::open(&stage).ok()));
    drop(custody);
    while let Some((zombie, exit)) = next_zombie()? {
        let is_it = |_: &_, process: &mut Identity| process.pid == zombie.as_raw_pid() as u32;
        // A SIGKILL with no keeper about is most likely the host's doing, and so costs no retry.
        let counts = |task| exit != Exit::Signal(9) && !runs::is_unwitnessed(folder, task);
        for (task, process) in tasks.extract_if(.., is_it).filter(|it| counts(it.0)) {
            let seen = written_by(process.pid).map(|written| Seen::now(folder, written));
            note(folder, task, &process, &exit, seen);
        }
        rustix::process::waitpid(Some(zombie), WaitOptions::empty())?;
        outputs.retain(is_in_use);
    }
    let is_unread = |fifo: &File| rustix::io::ioctl_fionread(fifo).is_ok_and(|bytes| bytes > 0);
    while outputs.iter().any(|fifo| is_in_use(fifo) && is_unread(fifo)) {
        std::thread::sleep(OUTPUT_POLL);
    }
    Ok(crate::container::init::code_of(status))
}

/// Sets room aside for the note of the task's exit, which may come when the disk is full.
pub fn make_room(folder: &Folder, task: TaskId) {
    let _may_be_there_already = folder::overwrite(&folder.exit(task), &[0; NOTE_BYTES]);
}

pub fn note(folder: &Folder, task: TaskId, process: &Identity, exit: &Exit, seen: Option<Seen>) {
    let note = folder::encode(&Note { process: process.clone(), exit: exit.clone(), seen });
    if let Err(error) = folder::overwrite(&folder.exit(task), &note) {
        tracing::warn!(%task, %error, "cannot note an exit");
    }
}

/// What was seen as the task's `process` ended, if that was noted.
pub fn seen(folder: &Folder, task: TaskId, process: &Identity) -> Option<Seen> {
    let Note { process: ended, seen, .. } = folder::load(&folder.exit(task)).ok()?;
    if ended == *process { seen } else { None }
}

/// How the task's `process` ended, if a reaper saw that.
pub fn noted(folder: &Folder, task: TaskId, process: &Identity) -> Option<Exit> {
    let Note { process: ended, exit, .. } = folder::load(&folder.exit(task)).ok()?;
    (ended == *process).then_some(exit)
}

/// The same for one that has just ended. A reaper writes its note before it reaps.
pub async fn await_note(folder: &Folder, task: TaskId, process: &Identity) -> Exit {
    for _ in (0..REAP_POLLS).take_while(|_| process.open().is_some()) {
        tokio::time::sleep(REAP_POLL).await;
    }
    noted(folder, task, process).unwrap_or(Exit::Unseen)
}

/// Waits for a child to end, and leaves it unreaped. `None` means that there is no child.
fn next_zombie() -> io::Result<Option<(Pid, Exit)>> {
    // SAFETY: `siginfo_t` is plain data, of which a successful call fills in the fields read here.
    let (pid, code, status) = unsafe {
        let mut info: libc::siginfo_t = std::mem::zeroed();
        if libc::waitid(libc::P_ALL, 0, &mut info, libc::WEXITED | libc::WNOWAIT) != 0 {
            let error = io::Error::last_os_error();
            return if error.raw_os_error() == Some(libc::ECHILD) { Ok(None) } else { Err(error) };
        }
        (info.si_pid(), info.si_code, info.si_status())
    };
    let exit = if code == libc::CLD_EXITED { Exit::Code(status) } else { Exit::Signal(status) };
    Ok(Pid::from_raw(pid).map(|pid| (pid, exit)))
}
