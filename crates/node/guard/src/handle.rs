//! The agent's handle on the guard.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tailbound_controller::{Health, TICK};
use tailbound_hierarchy::Uplink;
use tailbound_ingest::{Receiver, TaskEnv, task_env};
use tailbound_isolation::{Isolation, TaskKey};
use tailbound_model::{HostName, Incarnation, JobKey, Mono, Secret, TaskId, Template, Version};
use tailbound_transport::{clock, vital};
use tailbound_wire::Throttle;

use crate::{Stashed, control::Control, spans::Spans, stash::Stash};

/// Commands that may wait for the control thread, which takes them between ticks.
const MAX_COMMANDS: usize = 4096;
/// Evictions that may wait for the agent. One that is dropped is decided again later.
const MAX_EVICTIONS: usize = 1024;
/// How long an agent that is stopping waits for a server to confirm its last spans. It allows for
/// one resend.
const HAND_OVER: Duration = Duration::from_secs(3);

/// What a guard needs.
pub struct Config {
    /// The host's name.
    pub host: HostName,
    /// This start of the agent.
    pub incarnation: Incarnation,
    /// The host's groups.
    pub isolation: Isolation,
    /// Where measurements go.
    pub uplink: Uplink,
    /// Where spans are received.
    pub otlp: tailbound_ingest::Config,
    /// Whether an earlier agent left tasks running. The floor then holds until two good windows.
    pub adopting: bool,
    /// The file that keeps what best-effort jobs use when they are free, for the keeper and the next agent.
    /// The guard keeps `learned`, `spikes` and `spike-subjects` beside it.
    pub speeds: PathBuf,
    /// The last agent's latest counts, and the place for this one's.
    pub stashed: Stashed,
    /// Called on the control thread each time that it has set the limits of every task.
    pub ticked: Ticked,
}

/// Takes the deepest cut in force. It must not block.
pub type Ticked = Box<dyn Fn(Throttle) + Send>;

/// A task to measure.
#[derive(Clone)]
pub struct Watched {
    /// Its group, which must exist.
    pub key: TaskKey,
    /// Its job's name.
    pub job_name: JobKey,
    /// What it runs, and what it was promised.
    pub template: Arc<Template>,
    /// What its exports name it by.
    pub token: String,
    /// Its declared ports.
    pub ports: Vec<u16>,
    /// Whether it runs to completion.
    pub batch: bool,
    /// The variables that it gets from secrets.
    pub secrets: BTreeMap<String, Secret>,
    /// When its process started.
    pub started: Mono,
    /// Whether its job's group was made for this start, and so has no limits left over.
    pub job_is_new: bool,
    /// What is known of its harm to the services here.
    pub priors: Vec<tailbound_wire::Prior>,
}

impl Watched {
    /// The variables that its job sets.
    fn settings(&self) -> BTreeMap<String, String> {
        let secrets =
            self.secrets.iter().map(|(name, value)| (name.clone(), value.expose().into()));
        self.template.env.clone().into_iter().chain(secrets).collect()
    }
}

/// A best-effort task that should leave the host.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Eviction {
    /// The task.
    pub task: TaskId,
    /// Why, for users.
    pub reason: String,
}

/// Figures about a guard, for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The deepest cut in force.
    pub throttle: Throttle,
    /// Changes to limits that the kernel has refused or is holding up. They are tried until it takes them.
    pub unapplied_limits: usize,
    /// Spans that have been counted.
    pub spans: u64,
    /// Exports that had been counted before.
    pub duplicate_exports: u64,
    /// Exports that were turned away.
    pub rejected_exports: u64,
    /// Exports that the user's collector has accepted.
    pub forwarded_exports: u64,
    /// Exports that were meant for the user's collector and never got there.
    pub unforwarded_exports: u64,
    /// Packets at committed tasks' ports that the agent had no room for.
    pub lost_packets: u64,
    /// Whether a service is near its target, or was over it in the latest window.
    pub strained: bool,
    /// The time that the control thread has spent working.
    pub busy: Duration,
}

pub(crate) enum Command {
    Watch(Watched, Box<Spans>),
    OnTrial(TaskId, bool),
    AdoptedAll,
    TakeOver,
    Stopping(TaskId),
    Ready(TaskId),
    WhenTapped(TaskId, tokio::sync::oneshot::Sender<()>),
    Exited(TaskId),
    Forget(TaskId),
    Applied { version: Version, freeze_batch: bool },
    SendLastSpans(tokio::sync::oneshot::Sender<()>),
}

/// What the control thread last published.
#[derive(Debug, Default)]
pub(crate) struct Published {
    pub last_tick: Mono,
    pub health: Health,
    pub with_spans: BTreeSet<TaskId>,
    pub stats: Stats,
}

/// A running guard. It stops, leaving the limits as they are, when the last clone is dropped.
#[derive(Clone)]
pub struct Guard {
    host: HostName,
    uplink: Uplink,
    stash: Stash,
    receiver: Arc<Receiver>,
    commands: mpsc::SyncSender<Command>,
    register: Arc<crate::register::Register>,
    published: Arc<Mutex<Published>>,
}

impl Guard {
    /// Starts the receiver and the control thread.
    pub fn start(config: Config) -> io::Result<(Self, tokio::sync::mpsc::Receiver<Eviction>)> {
        let Config {
            host,
            incarnation,
            isolation,
            uplink,
            otlp,
            adopting,
            speeds,
            ticked,
            stashed,
        } = config;
        let receiver = Arc::new(Receiver::start(otlp)?);
        receiver.recall(&stashed.exports);
        let open = stashed.windows().to_vec();
        let stash = Stash::new(incarnation, uplink.clone(), stashed);
        let (commands, inbox) = mpsc::sync_channel(MAX_COMMANDS);
        let (evict, evictions) = tokio::sync::mpsc::channel(MAX_EVICTIONS);
        let published =
            Arc::new(Mutex::new(Published { last_tick: clock::now(), ..Published::default() }));
        let identity = (host.clone(), incarnation);
        let control = Control::new(
            identity,
            isolation,
            (uplink.clone(), stash.clone()),
            adopting,
            speeds,
            evict,
            published.clone(),
        )?;
        let control = control.reopening(&open).telling_of(receiver.losses());
        vital::thread("guard", move || control.run(&inbox, &ticked))?;
        Ok((
            Self { host, uplink, stash, receiver, commands, register: Arc::default(), published },
            evictions,
        ))
    }

    /// Where tasks send their spans.
    pub fn otlp_address(&self) -> SocketAddr {
        self.receiver.address()
    }

    /// Starts measuring a task, and returns the variables that point its SDK here. Call it before
    /// each start of the task's process, and on adopting one.
    pub fn watch(&self, task: Watched) -> Vec<(String, String)> {
        let settings = task.settings();
        let env = self.variables(&task, &BTreeMap::new(), &[]);
        let spans = Spans::register(
            (&self.receiver, self.stash.clone()),
            &task,
            &settings,
            self.register.enter(&task),
        );
        self.send(Command::Watch(task, Box::new(spans)));
        env
    }

    /// The variables that point a task's SDK here, if it has `inherited` ones beneath its job's.
    /// They keep the job's proxy from this address, and from the `called` ones.
    pub fn variables(
        &self,
        task: &Watched,
        inherited: &BTreeMap<String, String>,
        called: &[SocketAddr],
    ) -> Vec<(String, String)> {
        let env = TaskEnv {
            endpoint: self.otlp_address(),
            token: &task.token,
            job: &task.job_name,
            task: task.key.task,
            host: &self.host,
            measured: task.template.promise.is_some(),
            called,
        };
        task_env(&env, &inherited.clone().into_iter().chain(task.settings()).collect())
    }

    /// Says whether a committed task is being load-tested. Meanwhile it is neither measured nor
    /// protected, and its exports count nowhere. Afterwards it starts afresh.
    pub fn set_on_trial(&self, task: TaskId, on: bool) {
        self.send(Command::OnTrial(task, on));
    }

    /// Says that every task of an earlier agent is watched, so an unknown token is now an error.
    pub fn adopted_all(&self) {
        self.receiver.all_registered();
        self.send(Command::AdoptedAll);
    }

    /// Undoes what the keeper did to best-effort work, and sets the guard's own limits again.
    pub fn take_over(&self) {
        self.send(Command::TakeOver);
    }

    /// Notes that a task may get traffic, so that it cannot refuse any unnoticed.
    pub fn ready(&self, task: TaskId) {
        self.send(Command::Ready(task));
    }

    /// Lets a frozen task run, within the floor, so that it can act on a signal to stop.
    pub fn stopping(&self, task: TaskId) {
        self.send(Command::Stopping(task));
    }

    /// Returns once the ports of a task that is watched are being read, or will not be. Its process
    /// may then start: some protocols cannot be read without a connection's first bytes.
    pub async fn until_tapped(&self, task: TaskId) {
        let (done, tapped) = tokio::sync::oneshot::channel();
        self.send(Command::WhenTapped(task, done));
        let _dropped = tapped.await;
    }

    /// Says that the task's processes are gone. A committed task is still measured, since its clients
    /// are being refused.
    pub fn exited(&self, task: TaskId) {
        self.send(Command::Exited(task));
    }

    /// Stops measuring a task that has ended. Its spans and packets so far still count.
    pub fn forget(&self, task: TaskId) {
        self.send(Command::Forget(task));
    }

    /// Says that the host now runs this version of its assignment, and whether that freezes batch work.
    pub fn applied(&self, version: Version, freeze_batch: bool) {
        self.send(Command::Applied { version, freeze_batch });
    }

    /// Counts an attempt at a batch task that has ended, and the CPU time that it took.
    pub fn attempt(&self, succeeded: bool, cpu: Duration) {
        self.stash.add_attempt(succeeded, cpu);
    }

    /// What it has counted and not yet sent.
    pub fn stash(&self) -> Stash {
        self.stash.clone()
    }

    /// Takes no more spans, and sends up those that it has. Exporters retry the rest with the next
    /// agent. The guard goes on protecting meanwhile.
    pub async fn hand_over(&self) {
        self.receiver.close();
        let (done, sent) = tokio::sync::oneshot::channel();
        self.send(Command::SendLastSpans(done));
        let delivered = async {
            let _dead = sent.await;
            while !self.uplink.is_delivered() {
                tokio::time::sleep(TICK / 4).await;
            }
        };
        let (delivered, ()) = tokio::join!(
            tokio::time::timeout(HAND_OVER, delivered),
            self.receiver.hand_over(HAND_OVER),
        );
        if delivered.is_err() {
            tracing::warn!("no server has confirmed this host's last spans; they may be lost");
        }
    }

    /// Whether guaranteed work may start now; if not, why. Only the breaches of jobs that it `minds` count.
    pub fn health(&self, minds: &dyn Fn(tailbound_model::JobId) -> bool) -> Result<(), String> {
        self.published.lock().health.at(clock::now(), minds)
    }

    /// Whether any span of the task has arrived.
    pub fn has_spans(&self, task: TaskId) -> bool {
        self.published.lock().with_spans.contains(&task)
    }

    /// When the control thread last set the knobs.
    pub fn last_tick(&self) -> Mono {
        self.published.lock().last_tick
    }

    /// The tasks that it watches.
    pub fn tasks(&self) -> Vec<Arc<crate::Registered>> {
        self.register.list()
    }

    /// For metrics.
    pub fn stats(&self) -> Stats {
        self.published.lock().stats
    }

    fn send(&self, command: Command) {
        // If the control thread has died, `last_tick` and `health` show it.
        let _dead = self.commands.send(command);
    }
}
