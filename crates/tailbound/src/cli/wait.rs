//! Waits for a rollout, a batch run or a drain, and shows its progress.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use tailbound_client::{
    Error,
    api::{Applied, OutcomeQuery, OutcomeState},
};
use tailbound_model::JobRef;

use super::{Reading, Session};
use crate::{
    failure::{Exit, Failure, Outcome, TIMEOUT},
    terminal::{DIM, GOOD, Text, note},
};

/// Polls slow down as the wait grows, since a large job is costly for a server to read.
const SHORTEST_POLL: Duration = Duration::from_millis(100);
const LONGEST_POLL: Duration = Duration::from_secs(2);
/// A large batch job changes at every poll, which must not fill a CI log.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// Outlasts an election or a restart of the servers.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(60);

/// The flags of a write that takes time to have its effect.
#[derive(clap::Args)]
pub struct Waiting {
    /// Wait until it is done, and exit with 4 if it fails
    #[arg(long)]
    wait: bool,
    /// Stop waiting after this long, such as 5m, and exit with 3
    #[arg(long, value_name = "TIME", requires = "wait", value_parser = tailbound_jobfile::parse_duration)]
    timeout: Option<Duration>,
}

impl Waiting {
    pub fn has_timeout(&self) -> bool {
        self.timeout.is_some()
    }

    pub async fn then(self, wait: impl Future<Output = Outcome>) -> Outcome {
        if self.wait { within(self.timeout, wait).await } else { Ok(()) }
    }
}

#[derive(clap::Args)]
pub struct Wait {
    /// The job
    job: JobRef,
    /// Wait for this run of a batch job alone
    #[arg(long, value_name = "ID")]
    run: Option<u32>,
    /// Stop waiting after this long, such as 5m, and exit with 3
    #[arg(long, value_name = "TIME", value_parser = tailbound_jobfile::parse_duration)]
    timeout: Option<Duration>,
    #[command(flatten)]
    reading: Reading,
}

impl Wait {
    pub async fn run(self) -> Outcome {
        let session = self.reading.connect()?;
        let name = self.job.as_str();
        let query = OutcomeQuery { run: self.run, ..Default::default() };
        let query = session.client.outcome(name, query).await?.query();
        let outcome = within(self.timeout, for_outcome(&session, &self.job, query)).await;
        if let (true, Ok(job)) = (session.json, session.client.job_head(name, 1).await) {
            session.show(job.summary, drop);
        }
        outcome
    }
}

async fn within(timeout: Option<Duration>, wait: impl Future<Output = Outcome>) -> Outcome {
    let Some(timeout) = timeout else { return wait.await };
    tokio::time::timeout(timeout, wait).await.unwrap_or_else(|_| {
        let message = format!("it is still going on after {}", humantime::format_duration(timeout));
        Err(Failure::new(Exit::Unknown, TIMEOUT, message))
    })
}

/// What one look at the cluster showed.
#[derive(Debug, PartialEq)]
pub enum Step {
    Going(String),
    Done(String),
    Failed(String),
    Unknown(String),
}

/// Repeats `look` until the work ends. An error here says nothing about the work itself.
pub async fn poll(session: &Session, look: impl AsyncFn() -> Result<Step, Error>) -> Outcome {
    let (started, epoch) = (Instant::now(), session.client.epoch());
    let (mut answered, mut reported) = (started, None::<(Instant, String)>);
    loop {
        let progress = match look().await.inspect(|_| answered = Instant::now()) {
            // A version, a run or a name may now stand for other work.
            _ if session.client.epoch() != epoch => {
                let cause = "the cluster was restored or recovered meanwhile, which may have undone \
                    this; see `tailbound status`, and repeat it";
                return Err(Failure::new(Exit::Unknown, "unknown", cause));
            }
            Ok(Step::Done(summary)) => {
                session.remark(Text::styled(GOOD, summary));
                return Ok(());
            }
            Ok(Step::Failed(cause)) => return Err(failed(cause)),
            Ok(Step::Unknown(cause)) => return Err(Failure::new(Exit::Unknown, "unknown", cause)),
            Ok(Step::Going(progress)) => progress,
            Err(Error::Unavailable(cause)) if answered.elapsed() < OUTAGE_PATIENCE => {
                format!("the cluster does not answer; still trying: {cause}")
            }
            Err(error) => {
                return Err(Failure::new(Exit::Unknown, "unknown", format!("lost track: {error}")));
            }
        };
        let is_news =
            |(at, text): &(Instant, String)| *text != progress && at.elapsed() >= REPORT_INTERVAL;
        if reported.as_ref().is_none_or(is_news) {
            note(
                Text::styled(DIM, format!("{:>5}s  ", started.elapsed().as_secs())).then(&progress),
            );
            reported = Some((Instant::now(), progress));
        }
        tokio::time::sleep((started.elapsed() / 20).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
    }
}

/// Waits for whatever a write has begun.
pub async fn for_applied(session: &Session, job: &JobRef, applied: &Applied) -> Outcome {
    for_outcome(session, job, query_of(applied)).await
}

fn query_of(applied: &Applied) -> OutcomeQuery {
    let Applied { run, deferred, .. } = *applied;
    let version = (run.is_none() && deferred.is_none()).then_some(applied.version);
    OutcomeQuery { run, version, deferred, ..Default::default() }
}

/// Looks once at what each write has begun. The wait is over, so this takes no longer than a poll.
pub async fn failures_so_far(
    session: &Session,
    writes: impl Iterator<Item = (&JobRef, &Applied)>,
) -> Vec<Failure> {
    let mut failures = Vec::new();
    let look = async {
        for (job, applied) in writes {
            if let Ok(answer) = session.client.outcome(job.as_str(), query_of(applied)).await
                && answer.state == OutcomeState::Failed
            {
                failures.push(failed(answer.message));
            }
        }
    };
    let _or_the_rest_stay_unknown = tokio::time::timeout(LONGEST_POLL, look).await;
    failures
}

fn failed(cause: String) -> Failure {
    Failure::new(Exit::Failed, "failed", cause)
}

pub async fn for_stop(session: &Session, job: &JobRef) -> Outcome {
    for_outcome(session, job, OutcomeQuery { stop: Some(true), ..Default::default() }).await
}

/// Reports the servers' verdict. Each answer names the work that it is about, so the wait keeps to that.
async fn for_outcome(session: &Session, job: &JobRef, query: OutcomeQuery) -> Outcome {
    let query = Cell::new(query);
    poll(session, async || {
        let answer = session.client.outcome(job.as_str(), query.get()).await?;
        query.set(answer.query());
        Ok(match answer.state {
            OutcomeState::InProgress => Step::Going(answer.message),
            OutcomeState::Succeeded => Step::Done(answer.message),
            OutcomeState::Failed => Step::Failed(answer.message),
            OutcomeState::Unknown => Step::Unknown(answer.message),
        })
    })
    .await
}
