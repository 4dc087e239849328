//! Runs commands inside tasks, for `tailbound exec`.
//!
//! ```text
//! client --HTTPS--> any server --sealed questions--> session --pipes or a terminal--> helper --> command
//! ```
//!
//! A session lives in the agent alone, so its client can change servers. The `helper` is a process of
//! its own, which enters the task and ends the command when the task or the agent ends.

pub mod helper;
mod session;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tailbound_isolation::Isolation;
use tailbound_model::{JobKey, TaskId};
use tailbound_wire::{ExecProgress, ExecQuery, ExecStep, Terminal};
use tokio::time::{Instant, sleep_until};

use self::{helper::Orders, session::Session};
use crate::{
    folder::Folder,
    keeper,
    launch::{self, Launcher},
    record::Record,
};

/// A full read for each of them takes well under the time that a server waits for an answer.
const MAX_SESSIONS: usize = 32;
/// So that one team cannot keep the others from a host.
const MAX_SESSIONS_OF_A_TEAM: usize = 16;
/// For all sessions together. It is under the pace at which a relay reads a host, so no output
/// ever holds up the host's measurements.
const OUTPUT_BYTES_PER_SECOND: f64 = 1.6e6;

/// The host's sessions.
pub struct Sessions {
    folder: Folder,
    isolation: Isolation,
    launcher: Launcher,
    open: Mutex<BTreeMap<u128, (JobKey, Arc<Session>)>>,
    /// Every session of this start of the agent, since a relay could repeat the order for one.
    begun: Mutex<BTreeSet<u128>>,
    /// When the output sent so far is paid for.
    paid_until: Mutex<Instant>,
}

impl Sessions {
    pub fn new(folder: Folder, isolation: Isolation, launcher: Launcher) -> Arc<Self> {
        let ((open, begun), paid_until) = (Default::default(), Instant::now().into());
        Arc::new(Self { folder, isolation, launcher, open, begun, paid_until })
    }

    pub async fn answer(self: Arc<Self>, query: ExecQuery) -> Result<ExecProgress> {
        let find = || {
            let open = self.open.lock().get(&query.session).filter(|it| it.0 == query.job).cloned();
            open.map(|it| it.1)
                .context("the session is over: its agent restarted, or it went unused for too long")
        };
        match &query.step {
            ExecStep::Start { task, command, terminal } => {
                if !self.begun.lock().contains(&query.session) {
                    self.clone().start(&query, *task, command, terminal.as_ref())?;
                }
                Ok(ExecProgress::default())
            }
            ExecStep::Write(input) => Ok(find()?.write(input).await),
            ExecStep::Read { stdout, stderr } => {
                let progress = find()?.read([*stdout, *stderr]).await?;
                self.pay_for(progress.stdout.len() + progress.stderr.len()).await;
                Ok(progress)
            }
        }
    }

    fn start(
        self: Arc<Self>,
        &ExecQuery { ref job, session: id, .. }: &ExecQuery,
        task: TaskId,
        command: &[String],
        terminal: Option<&Terminal>,
    ) -> Result<()> {
        let record = Record::load(&self.folder.record(task))?;
        let assignment = record.map(|it| it.memo.assignment).filter(|it| it.job_name == *job);
        let assignment = assignment.filter(|_| keeper::lives(&self.folder, task) == Some(true));
        let assignment = assignment.with_context(|| format!("task {task} is not running"))?;
        self.check_room(job)?;
        let orders = Orders {
            task,
            user: self.launcher.user(&assignment),
            is_container: assignment.template.image.is_some(),
            term: terminal.map(|it| it.term.clone()),
            group: self.isolation.task(launch::key(task, &assignment)).joiner()?.invitation()?,
            agent: std::process::id(),
        };
        let (session, over) = Session::start(orders.command(&self.folder, command)?, terminal)?;
        self.begun.lock().insert(id);
        self.open.lock().insert(id, (job.clone(), session));
        tokio::spawn(async move {
            over.await;
            self.open.lock().remove(&id);
        });
        Ok(())
    }

    /// Waits for the turn of so many bytes of output.
    async fn pay_for(&self, bytes: usize) {
        let turn = {
            let mut paid_until = self.paid_until.lock();
            let turn = Instant::now().max(*paid_until);
            *paid_until = turn + Duration::from_secs_f64(bytes as f64 / OUTPUT_BYTES_PER_SECOND);
            turn
        };
        sleep_until(turn).await;
    }

    fn check_room(&self, job: &JobKey) -> Result<()> {
        let open = self.open.lock();
        let teams =
            Vec::from_iter(open.values().filter(|it| !it.1.is_spent()).map(|it| it.0.team()));
        let own = teams.iter().filter(|team| **team == job.team()).count();
        ensure!(
            teams.len() < MAX_SESSIONS && own < MAX_SESSIONS_OF_A_TEAM,
            "a host runs at most {MAX_SESSIONS} commands at once, and {MAX_SESSIONS_OF_A_TEAM} for one team"
        );
        Ok(())
    }
}
