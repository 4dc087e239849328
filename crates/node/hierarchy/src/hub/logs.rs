//! Asks hosts for their tasks' output, and whatever else clients want of them.
//!
//! Output shares a host's one connection with its measurements. So only a few queries are out at a
//! time, and the rest wait here, where they hold nothing up.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tailbound_feed::{Answer, LogChunk, LogQuery, Question, ToHost};
use tailbound_model::HostName;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use super::{Hub, Shared};
use crate::seal::{self, Output, PrivateKey};

/// Queries that may be under way or waiting, for all hosts together.
const MAX_LOG_QUERIES: usize = 1024;
/// So many full answers take an eighth of a second, at the pace at which a relay reads a host.
const QUERIES_PER_HOST: usize = 4;
/// For a query's turn and its answer together.
const LOG_TIMEOUT: Duration = Duration::from_secs(4);

/// Why an answer could not be had.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AskError {
    /// No answer came.
    #[error("host {0} does not answer")]
    Unreachable(HostName),
    /// Too many queries are waiting.
    #[error("too much output is being read at once; try again")]
    Busy,
    /// The host's own reason.
    #[error("{0}")]
    Refused(String),
}

/// The queries for one host. It lasts while any is under way or waiting.
#[derive(Debug)]
struct Line {
    turns: Arc<Semaphore>,
    answers: AtomicU64,
}

/// Every query that is under way or waiting.
#[derive(Debug, Default)]
pub(super) struct Queries {
    lines: HashMap<HostName, Weak<Line>>,
    replies: HashMap<(HostName, u64), (PrivateKey, oneshot::Sender<Output>)>,
}

impl Queries {
    fn join(&mut self, host: &HostName) -> Result<Arc<Line>, AskError> {
        self.lines.retain(|_, line| line.strong_count() > 0);
        if self.lines.values().map(Weak::strong_count).sum::<usize>() >= MAX_LOG_QUERIES {
            return Err(AskError::Busy);
        }
        Ok(self.lines.get(host).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(QUERIES_PER_HOST));
            let line = Arc::new(Line { turns, answers: AtomicU64::new(0) });
            self.lines.insert(host.clone(), Arc::downgrade(&line));
            line
        }))
    }

    pub(super) fn handle_answer(&mut self, key: &(HostName, u64), sealed: &[u8]) {
        if let Some((private, reply)) = self.replies.remove(key)
            && let Ok(answer) = seal::open_output(&private, sealed)
        {
            drop(reply.send(answer));
        }
    }
}

impl Shared {
    async fn ask(&self, host: &HostName, question: Question) -> Option<Result<Answer, String>> {
        let (number, (reply, answer)) = (rand::random(), oneshot::channel());
        let (key, (private, reply_key)) = ((host.clone(), number), PrivateKey::generate());
        self.log_queries.lock().replies.insert(key.clone(), (private, reply));
        let message = ToHost::Question { replica: self.replica, number, question, reply_key };
        let answer = match self.at_tracker(|tracker| tracker.send(host, None, message)) {
            true => timeout(LOG_TIMEOUT, answer).await.ok().and_then(Result::ok),
            false => None,
        };
        self.log_queries.lock().replies.remove(&key);
        answer
    }
}

impl Hub {
    /// Fetches part of a task's output from its host. Any replica can.
    pub async fn logs(&self, host: &HostName, query: LogQuery) -> Result<LogChunk, AskError> {
        match self.ask(host, Question::Logs(query)).await? {
            Answer::Logs(chunk) => Ok(chunk),
            _ => Err(AskError::Unreachable(host.clone())),
        }
    }

    /// Puts a question to a host's agent.
    pub async fn ask(&self, host: &HostName, question: Question) -> Result<Answer, AskError> {
        if question.is_held() {
            // In a task, which tidies up even if the caller leaves.
            let (shared, asked) = (self.shared.clone(), host.clone());
            let answer = tokio::spawn(async move { shared.ask(&asked, question).await }).await;
            let answer = answer.ok().flatten().ok_or_else(|| AskError::Unreachable(host.clone()));
            return answer?.map_err(AskError::Refused);
        }
        let line = self.shared.log_queries.lock().join(host)?;
        let before = line.answers.load(Relaxed);
        let exchange = async {
            let turn = line.turns.clone().acquire_owned().await;
            let (shared, host, line) = (self.shared.clone(), host.clone(), line.clone());
            // The answer comes even if the reader has left, so the turn must outlast the reader.
            let asked = tokio::spawn(async move {
                let answer = shared.ask(&host, question).await;
                line.answers.fetch_add(answer.is_some().into(), Relaxed);
                drop(turn);
                answer
            });
            asked.await.ok().flatten()
        };
        match timeout(LOG_TIMEOUT, exchange).await {
            Ok(Some(answer)) => answer.map_err(AskError::Refused),
            _ if line.answers.load(Relaxed) > before => Err(AskError::Busy),
            _ => Err(AskError::Unreachable(host.clone())),
        }
    }
}
