//! The keeper's tasks: it starts them, sees them end, and writes both down for its successor.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    os::fd::OwnedFd,
    rc::{Rc, Weak},
    time::UNIX_EPOCH,
};

use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use tailbound_isolation::Isolation;
use tailbound_lifecycle::Exit;
use tailbound_model::{Mono, Secret, TaskId};
use tailbound_transport::{clock, vital};
use tokio::{
    io::AsyncReadExt,
    net::UnixStream,
    sync::mpsc,
    task::{JoinHandle, spawn_local},
};

use super::{
    custody,
    output::{self, Copier, Pace},
    overrun::Race,
    process::{self, Identity},
    protocol::{Aftermath, Launch, Run, RunState, Update},
    reaper::{self, Seen},
    spawn, stage,
};
use crate::{
    delivery,
    folder::{self, Folder},
    groups,
    logs::Writer,
    record::Record,
};

/// A task's `run` file.
#[derive(Serialize, Deserialize)]
struct Stored {
    run: Run,
    process: Option<Identity>,
    started: Mono,
    secrets: Vec<Secret>,
    committed: bool,
    #[serde(default)]
    environment: BTreeMap<String, Secret>,
}

/// A process that has yet to run its command.
struct Forked {
    pid: Pid,
    attempt: u32,
    failure: std::os::unix::net::UnixStream,
}

type Copying = (Weak<Copier>, JoinHandle<()>);

/// A cheap handle, shared by the futures that watch each process.
#[derive(Clone)]
pub struct Runs(Rc<Shared>);

struct Shared {
    folder: Folder,
    isolation: Isolation,
    runs: RefCell<BTreeMap<TaskId, Stored>>,
    aftermaths: RefCell<BTreeMap<TaskId, Aftermath>>,
    copiers: RefCell<BTreeMap<TaskId, Copying>>,
    pace: Pace,
    /// The processes that wait for their release.
    waiting: RefCell<BTreeMap<TaskId, Forked>>,
    /// Each launch sends four updates at most, and the agent awaits them before it launches more.
    agent: RefCell<Option<mpsc::UnboundedSender<Update>>>,
}

impl Runs {
    /// Takes over whatever an earlier keeper left.
    pub fn recover(folder: Folder, isolation: Isolation) -> io::Result<Self> {
        let (runs, aftermaths, copiers, pace, waiting, agent) = Default::default();
        let this = Self(Rc::new(Shared {
            folder,
            isolation,
            runs,
            aftermaths,
            copiers,
            pace,
            waiting,
            agent,
        }));
        for task in folder::try_numbered(&this.0.folder.tasks())?.into_iter().map(TaskId) {
            let Some(mut stored) = folder::load_if_any::<Stored>(&this.0.folder.run(task))? else {
                continue;
            };
            if !matches!(stored.run.state, RunState::Exited(_)) {
                stored.run.state = RunState::Exited(Exit::Unseen);
                if let Some(process) = &stored.process
                    && let Some(handle) = process.try_open()?
                {
                    let (pid, started) = (process.pid, stored.started);
                    stored.run.state = RunState::Running { pid, started };
                    // Its first reaper may be dead, or of a release that held no namespaces.
                    if !stored.committed {
                        let _it_may_have_ended = custody::hand_over_mounts(pid);
                    }
                    spawn_local(vital::task(this.clone().watch(
                        task,
                        stored.run.attempt,
                        handle,
                        None,
                    )));
                    if let Err(error) =
                        this.copy_output(task, &stored.secrets, stored.committed, true)
                    {
                        tracing::warn!(%task, %error, "cannot reopen a task's output");
                    }
                } else if let Some(process) = &stored.process {
                    let folder = &this.0.folder;
                    let exit = reaper::noted(folder, task, process).unwrap_or(Exit::Unseen);
                    stored.run.state = RunState::Exited(exit);
                    let last_words =
                        copier(folder, (task, stored.committed), &stored.secrets, true);
                    last_words.iter().for_each(Copier::drain);
                }
            }
            let ended = stored.process.as_ref().filter(|_| stored.has_exited());
            let seen = ended.and_then(|process| reaper::seen(&this.0.folder, task, process));
            if let Some(Seen { written, full }) = seen {
                let aftermath = Aftermath { written, started: stored.started, full };
                this.0.aftermaths.borrow_mut().insert(task, aftermath);
            }
            stored.shed();
            this.0.runs.borrow_mut().insert(task, stored);
        }
        Ok(this)
    }

    /// Tells `agent` of every run, and of each change from now on.
    pub fn subscribe(&self, agent: mpsc::UnboundedSender<Update>) {
        let runs = self.0.runs.borrow();
        let runs = runs.iter().map(|(task, stored)| (*task, stored.run.clone())).collect();
        let _ = agent.send(Update::Runs(runs, self.0.aftermaths.borrow().clone()));
        self.0.agent.replace(Some(agent));
    }

    /// Whether a replica has ended, and the agent has yet to be told. After a pause, requests come first.
    pub fn owes_an_exit(&self) -> bool {
        let runs = self.0.runs.borrow();
        let replicas = runs.values().filter(|stored| stored.committed && !stored.has_exited());
        replicas.filter_map(|stored| stored.process.as_ref()).any(Identity::has_ended)
    }

    pub fn is_any_alive(&self) -> bool {
        self.0.runs.borrow().values().any(|stored| stored.process.is_some() && !stored.has_exited())
    }

    /// Starts a process. The outcome goes to the agent.
    ///
    /// # Safety
    ///
    /// No other thread may take a lock.
    pub unsafe fn launch(&self, launch: &Launch) {
        let (task, attempt) = (launch.key.task, launch.attempt);
        let stored = Stored {
            run: Run { attempt, state: RunState::Launching },
            process: None,
            started: clock::now(),
            secrets: launch.secrets.clone(),
            committed: launch.key.committed,
            environment: launch.environment.clone(),
        };
        self.0.runs.borrow_mut().insert(task, stored);
        self.0.aftermaths.borrow_mut().remove(&task);
        // SAFETY: passed on to the caller.
        if let Err(error) = unsafe { self.fork(launch) } {
            self.fail(task, attempt, error);
        }
    }

    pub fn kill(&self, task: TaskId) {
        if let Some(Forked { pid, attempt, .. }) = self.0.waiting.borrow_mut().remove(&task) {
            abort(pid);
            return self.update(task, attempt, RunState::Exited(Exit::Unseen));
        }
        let runs = self.0.runs.borrow();
        let alive = runs.get(&task).filter(|stored| !stored.has_exited());
        if let Some(process) = alive.and_then(|stored| stored.process.as_ref()) {
            process.kill_with_group();
        }
    }

    /// Kills every process of every task, also those that have left its process group.
    pub fn kill_all(&self) {
        let has_successor = self.0.folder.agent_lock().exists();
        for key in self.0.isolation.tasks() {
            let main = self.0.runs.borrow().get(&key.task).and_then(|it| it.process.clone());
            // A new agent may have emptied the group, and started the task again in it.
            if main.is_some_and(|main| !has_successor || !main.has_ended())
                && let Err(error) = self.0.isolation.task(key).kill()
            {
                tracing::warn!(task = %key.task, %error, "cannot kill a task");
            }
        }
        let tasks = Vec::from_iter(self.0.runs.borrow().keys().copied());
        tasks.into_iter().for_each(|task| self.kill(task));
        // A successor does this itself, and its tasks have the same brand.
        if !self.0.folder.agent_lock().exists() {
            groups::branded(&self.0.folder.key()).iter().for_each(Identity::kill);
        }
    }

    pub fn forget(&self, task: TaskId) {
        self.kill(task);
        self.0.runs.borrow_mut().remove(&task);
        self.0.aftermaths.borrow_mut().remove(&task);
        // The copier is left to finish: it ends with the task's last byte.
        self.0.copiers.borrow_mut().remove(&task);
    }

    /// # Safety
    ///
    /// No other thread may take a lock.
    unsafe fn fork(&self, launch: &Launch) -> io::Result<()> {
        let Shared { folder, isolation, .. } = &*self.0;
        let task = launch.key.task;
        let output = output::create(&folder.output(task), launch.user, launch.key.committed)?;
        self.copy_output(task, &launch.secrets, launch.key.committed, false)?;
        let _its_reaper_may_be_dead = custody::hand_over(&folder.output(task));
        reaper::make_room(folder, task);
        // A replica whose FIFO fills up stops serving.
        let copy = || {
            let runs = self.0.runs.borrow();
            runs.iter().filter(|(_, it)| it.committed).for_each(|(task, _)| self.drain(*task));
        };
        let started = self.0.runs.borrow().get(&task).map(|stored| stored.started);
        let is_written_down = || {
            let stored = folder::load::<Stored>(&folder.run(task));
            stored.is_ok_and(|it| {
                it.run.attempt == launch.attempt && Some(it.started) >= started && !it.has_exited()
            })
        };
        let work = folder.work(task);
        // SAFETY: passed on to the caller.
        let (pid, failure) =
            unsafe { spawn::fork(launch, isolation, &work, &output, is_written_down, copy) }?;
        if launch.namespaces && !launch.key.committed {
            let _it_may_have_ended = custody::hand_over_mounts(pid.as_raw_pid() as u32);
        }
        let forked = Forked { pid, failure, attempt: launch.attempt };
        if !launch.is_held {
            return self.let_go(task, forked);
        }
        self.0.waiting.borrow_mut().insert(task, forked);
        self.update(task, launch.attempt, RunState::Held);
        Ok(())
    }

    /// Lets a held process run its command. Its `timeout` runs from now.
    pub fn release(&self, task: TaskId) {
        let Some(forked) = self.0.waiting.borrow_mut().remove(&task) else { return };
        let attempt = forked.attempt;
        self.0.runs.borrow_mut().entry(task).and_modify(|it| it.started = clock::now());
        if spawn::has_given_up(&forked.failure) {
            abort(forked.pid);
            let exit = Exit::Hindered("its process was killed while it waited to start".into());
            self.update(task, attempt, RunState::Exited(exit));
        } else if let Err(error) = self.let_go(task, forked) {
            self.fail(task, attempt, error);
        }
    }

    fn let_go(&self, task: TaskId, Forked { pid, failure, attempt }: Forked) -> io::Result<()> {
        let watch = || {
            let process = Identity::of(pid)?;
            let handle = process.open().ok_or_else(io::Error::last_os_error)?;
            failure.set_nonblocking(true)?;
            let failure = UnixStream::from_std(failure)?;
            if let Some(stored) = self.0.runs.borrow_mut().get_mut(&task) {
                (stored.process, stored.run.state) = (Some(process), RunState::Launching);
                folder::store(&self.0.folder.run(task), stored)?;
                stored.shed();
            }
            spawn::let_go(&failure);
            spawn_local(vital::task(self.clone().watch(task, attempt, handle, Some(failure))));
            Ok(())
        };
        // A process that is not written down could be started twice, so it may not run at all.
        watch().inspect_err(|_| abort(pid))
    }

    fn fail(&self, task: TaskId, attempt: u32, error: io::Error) {
        let exit = crate::launch::failure(&anyhow::Error::from(error).context("no process"));
        self.update(task, attempt, RunState::Exited(exit));
    }

    fn copy_output(
        &self,
        task: TaskId,
        secrets: &[Secret],
        committed: bool,
        is_adopted: bool,
    ) -> io::Result<()> {
        // The last launch's output comes first. A process that escaped may hold it open.
        if let Some((earlier, copying)) = self.0.copiers.borrow_mut().remove(&task) {
            earlier.upgrade().inspect(|earlier| earlier.drain());
            copying.abort();
        }
        let copier = Rc::new(copier(&self.0.folder, (task, committed), secrets, is_adopted)?);
        let _its_reaper_may_be_dead =
            custody::hand_over(&stage::beside(&self.0.folder.output(task)));
        let (handle, shared) = (Rc::downgrade(&copier), self.0.clone());
        let copying = spawn_local(vital::task(async move {
            copier.run((!committed).then_some(&shared.pace)).await
        }));
        self.0.copiers.borrow_mut().insert(task, (handle, copying));
        Ok(())
    }

    fn drain(&self, task: TaskId) {
        if let Some(copier) = self.0.copiers.borrow().get(&task).and_then(|it| it.0.upgrade()) {
            copier.drain();
        }
    }

    fn tell(&self, update: Update) {
        if let Some(agent) = &*self.0.agent.borrow() {
            let _gone = agent.send(update);
        }
    }

    async fn watch(self, task: TaskId, attempt: u32, handle: OwnedFd, failure: Option<UnixStream>) {
        let started = self.0.runs.borrow().get(&task).map(|stored| stored.started);
        let deadline = started.and_then(|started| deadline(&self.0.folder, task, started));
        let has_ended = lives(&self.0.folder, task) == Some(false);
        let is_in_doubt = failure.is_none() && has_ended && is_unwitnessed(&self.0.folder, task);
        let race = deadline
            .filter(|_| !is_in_doubt)
            .and_then(|deadline| Race::start(&handle, deadline).ok());
        let mut reason = String::new();
        if let Some(mut failure) = failure {
            let _ = failure.read_to_string(&mut reason).await;
            let pid = self.0.runs.borrow().get(&task).and_then(Stored::running);
            if let Some(running) = pid.filter(|_| reason.is_empty()) {
                self.update(task, attempt, running);
            }
        }
        let main = self.0.runs.borrow().get(&task).and_then(|it| it.process.clone());
        let (pid, mut written) = (main.as_ref().map(|it| it.pid), None);
        let ended = tokio::select! {
            ended = process::wait(handle, || written = pid.and_then(process::written_by)) => ended,
            never = self.witness_timeout(task, deadline) => never,
        };
        if race.is_some_and(Race::deadline_came_first) {
            note_overrun(&self.0.folder, task);
        }
        let (exit, zombie) = ended.ok().unzip();
        let exit = match (exit.filter(|_| !is_in_doubt).unwrap_or(Exit::Unseen), &main) {
            (Exit::Unseen, Some(main)) => reaper::await_note(&self.0.folder, task, main).await,
            (exit, _) => exit,
        };
        self.drain(task);
        let started = self.0.runs.borrow().get(&task).map(|stored| stored.started);
        let folder = &self.0.folder;
        // A reaper may have taken an adopted process out of `/proc` first.
        let noted = main.as_ref().and_then(|main| reaper::seen(folder, task, main));
        let seen = noted.or_else(|| Some(Seen::now(folder, written?)));
        if let Some((Seen { written, full }, started)) = seen.zip(started) {
            // The agent may be away for longer than this keeper stays.
            if let Some(main) = main.as_ref().filter(|_| full.is_some() && noted.is_none()) {
                reaper::note(folder, task, main, &exit, seen);
            }
            self.0.aftermaths.borrow_mut().insert(task, Aftermath { written, started, full });
            self.tell(Update::Ended(task, Aftermath { written, started, full }));
        }
        let exit = if reason.is_empty() { exit } else { Exit::NotStarted(reason) };
        self.update(task, attempt, RunState::Exited(exit));
        drop(zombie);
    }

    /// Notes a task that is alive after its `timeout`, for an agent that is away until it has ended.
    async fn witness_timeout<T>(&self, task: TaskId, deadline: Option<Mono>) -> T {
        if let Some(deadline) = deadline {
            tokio::time::sleep(deadline.since(clock::now())).await;
            note_if_alive(&self.0.folder, task);
        }
        std::future::pending().await
    }

    fn update(&self, task: TaskId, attempt: u32, state: RunState) {
        let mut runs = self.0.runs.borrow_mut();
        let Some(stored) = runs.get_mut(&task).filter(|stored| stored.run.attempt == attempt)
        else {
            return;
        };
        stored.run.state = state;
        if stored.has_exited()
            && let Err(error) = stored.store_exit(&self.0.folder.run(task))
        {
            tracing::warn!(%task, %error, "cannot store an exit");
        }
        self.tell(Update::Run(task, stored.run.clone()));
    }
}

/// Ends a process that was never let go.
fn abort(pid: Pid) {
    let _ = rustix::process::kill_process(pid, rustix::process::Signal::KILL);
    if let Ok(handle) = rustix::process::pidfd_open(pid, rustix::process::PidfdFlags::empty()) {
        spawn_local(process::wait(handle, || ()));
    }
}

/// Copies the task's output to its log, with its secret `variables` and files masked.
fn copier(
    folder: &Folder,
    (task, committed): (TaskId, bool),
    variables: &[Secret],
    is_adopted: bool,
) -> io::Result<Copier> {
    let secrets = [variables, &delivery::secrets::values(folder, task)].concat();
    let log = Writer::new(folder.logs(task)).of_class(committed);
    Copier::open(&folder.output(task), log, &secrets, is_adopted)
}

fn deadline(folder: &Folder, task: TaskId, started: Mono) -> Option<Mono> {
    Some(started + Record::load(&folder.record(task)).ok()??.memo.assignment.timeout?)
}

fn note_if_alive(folder: &Folder, task: TaskId) {
    if lives(folder, task) == Some(true) {
        note_overrun(folder, task);
    }
}

fn note_overrun(folder: &Folder, task: TaskId) {
    if let Err(error) = std::fs::File::create(folder.overran(task)) {
        tracing::warn!(%task, %error, "cannot note a timeout");
    }
}

/// Whether the task's `timeout` has passed with nobody seeing it alive then. An exit that is first seen
/// now may have come on either side of it.
pub fn is_unwitnessed(folder: &Folder, task: TaskId) -> bool {
    stored_deadline(folder, task).is_some_and(|it| it < clock::now())
        && !folder.overran(task).exists()
}

fn stored_deadline(folder: &Folder, task: TaskId) -> Option<Mono> {
    deadline(folder, task, folder::load::<Stored>(&folder.run(task)).ok()?.started)
}

/// Does for the `tasks` of a dead keeper what that did at their timeouts. It returns after the last.
pub fn witness_timeouts(folder: &Folder, tasks: Vec<TaskId>) {
    let due = tasks.into_iter().filter_map(|it| Some((stored_deadline(folder, it)?, it)));
    for (deadline, task) in BTreeSet::from_iter(due) {
        std::thread::sleep(deadline.since(clock::now()));
        note_if_alive(folder, task);
    }
}

/// A task's latest main process. Its own copy of the environment is no guide, since servers write over that.
pub struct Launched {
    pub process: Identity,
    pub environment: BTreeMap<String, Secret>,
}

/// The task's latest launch, if a keeper wrote it down.
pub fn launched(folder: &Folder, task: TaskId) -> Option<Launched> {
    let Stored { process, environment, .. } = folder::load(&folder.run(task)).ok()?;
    Some(Launched { process: process?, environment })
}

/// Whether the main process of the task's latest launch lives now, if a keeper wrote it down.
pub fn lives(folder: &Folder, task: TaskId) -> Option<bool> {
    Some(!launched(folder, task)?.process.has_ended())
}

/// The Unix nanosecond, by the clock of files, at which a keeper saw the task's latest launch end in a
/// way that let it clean up.
pub fn own_end(folder: &Folder, task: TaskId) -> Option<u64> {
    let path = folder.run(task);
    let state = folder::load::<Stored>(&path).ok()?.run.state;
    let written = path.metadata().ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok()?;
    matches!(state, RunState::Exited(Exit::Code(_) | Exit::Signal(libc::SIGTERM | libc::SIGINT)))
        .then_some(written.as_nanos() as u64)
}

/// The main processes whose ends no keeper has written down.
pub fn unfinished(folder: &Folder) -> impl Iterator<Item = (TaskId, Identity)> {
    folder::numbered(&folder.tasks()).into_iter().map(TaskId).filter_map(|task| {
        let stored = folder::load::<Stored>(&folder.run(task)).ok();
        Some((task, stored.filter(|it| !it.has_exited())?.process?))
    })
}

/// Kills the main process of every task that a keeper wrote down.
pub fn kill_stored(folder: &Folder) {
    for task in folder::numbered(&folder.tasks()).into_iter().map(TaskId) {
        if let Ok(Stored { process: Some(process), .. }) = folder::load(&folder.run(task)) {
            process.kill_with_group();
        }
    }
}

impl folder::Kept for Stored {
    const EARLIER: folder::Earlier = folder::Earlier::Run;
}

impl Stored {
    /// Frees what may be large, once that is in the file. No task's `memory` counts the keeper's copy.
    fn shed(&mut self) {
        (self.secrets, self.environment) = Default::default();
    }

    /// The file keeps its size, so that the next launch has room on a full disk.
    fn store_exit(&mut self, path: &std::path::Path) -> io::Result<()> {
        if let Ok(whole) = folder::load::<Self>(path) {
            (self.secrets, self.environment) = (whole.secrets, whole.environment);
        }
        let outcome = folder::store(path, self);
        self.shed();
        outcome
    }

    fn has_exited(&self) -> bool {
        matches!(self.run.state, RunState::Exited(_))
    }

    fn running(&self) -> Option<RunState> {
        Some(RunState::Running { pid: self.process.as_ref()?.pid, started: self.started })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Written by a keeper of version 0.1.0, which the next must dismiss and succeed.
    #[test]
    fn a_run_and_a_keepers_identity_of_format_1_are_read() {
        let stored = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-1");
        let run: Stored = folder::load(&stored.join("run")).unwrap();
        assert_eq!((run.run.attempt, run.process.unwrap().pid), (1, 22397));
        assert!(run.committed && run.secrets == [Secret::new("hunter22")]);
        assert!(folder::load::<Identity>(&stored.join("identity")).unwrap().pid < 22397);
    }

    #[test]
    fn a_run_and_a_keepers_identity_beside_records_of_format_2_are_read() {
        let stored = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-2");
        let run: Stored = folder::load(&stored.join("run")).unwrap();
        assert_eq!((run.run.attempt, run.process.unwrap().pid), (1, 52));
        assert!(folder::load::<Identity>(&stored.join("identity")).unwrap().pid < 52);
    }
}
