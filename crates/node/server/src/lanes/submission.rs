//! The queue between the routes and the admission lane.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::http::StatusCode;
use tailbound_lanes::Write;
use tailbound_ledger::{Receipt, RequestKey};
use tailbound_planner::Request;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use crate::{
    http::{ApiError, ApiResult},
    replica::Replica,
};

/// About a second of admissions.
const MAX_QUEUED: usize = 4_096;

/// How long after it was queued a write that the lane has taken is reported as unknown. It is later
/// than any deadline, and before the commands give up on a server.
pub const OUTCOME_TIMEOUT: Duration = Duration::from_secs(6);

/// A write whose planning has used up its time still gets this long to be taken by the lane.
const LEAST_WAIT: Duration = Duration::from_millis(250);

/// The routes' end of the queue.
pub struct Admission(mpsc::Sender<Submission>);

/// The lane's end of the queue.
pub type Submissions = mpsc::Receiver<Submission>;

/// A client's write, on its way to the log.
pub struct Submission {
    write: Write<Client>,
    /// Set by whichever comes first: the lane that plans it, or the route that gives up on it.
    taken: Arc<AtomicBool>,
}

/// Who asked for a write through the API, and how.
pub struct Origin {
    /// The name of its token.
    pub caller: Arc<str>,
    /// The hash of that token, if it can be revoked.
    pub token: Option<[u8; 32]>,
    /// The method and the path.
    pub line: String,
}

/// The route that waits for a write's outcome.
pub struct Client {
    reply: oneshot::Sender<ApiResult<Receipt>>,
    origin: Option<Origin>,
}

/// Makes both ends.
pub fn queue() -> (Admission, Submissions) {
    let (sender, receiver) = mpsc::channel(MAX_QUEUED);
    (Admission(sender), receiver)
}

impl Replica {
    /// Call it after confirming the quorum. A write that still waits at `deadline` is withdrawn.
    pub async fn submit(
        &self,
        request: Request,
        if_version: Option<u32>,
        key: Option<RequestKey>,
        origin: Option<Origin>,
        deadline: Instant,
    ) -> ApiResult<Receipt> {
        let (reply, outcome) = oneshot::channel();
        let (by, token) =
            origin.as_ref().map_or((None, None), |it| (Some(it.caller.clone()), it.token));
        let mut write = Write::new(request, if_version, key, Client { reply, origin });
        (write.by, write.token) = (by, token);
        let turn = timeout_at(deadline, self.prepare(&mut write)).await;
        let turn = turn.map_err(|_| ApiError::no_quorum("the leader is planning other deploys"))?;
        let deadline = deadline.max(Instant::now() + LEAST_WAIT);
        let outcome = self.admission.enqueue(write, outcome, deadline).await;
        drop(turn);
        if let Ok(receipt) = &outcome {
            self.until_witnessed(receipt.index).await;
        }
        // For its audit line.
        tailbound_transport::log::written().await;
        outcome
    }
}

impl Admission {
    async fn enqueue(
        &self,
        write: Write<Client>,
        mut outcome: oneshot::Receiver<ApiResult<Receipt>>,
        deadline: Instant,
    ) -> ApiResult<Receipt> {
        let (taken, latest) = (Arc::<AtomicBool>::default(), Instant::now() + OUTCOME_TIMEOUT);
        self.0
            .try_send(Submission { write, taken: taken.clone() })
            .map_err(|_| ApiError::overloaded("writes waiting", MAX_QUEUED))?;
        let outcome = match timeout_at(deadline, &mut outcome).await {
            Ok(outcome) => outcome.ok(),
            Err(_) if !taken.swap(true, Ordering::SeqCst) => {
                return Err(ApiError::no_quorum("the leader cannot commit at present"));
            }
            Err(_) => timeout_at(latest, outcome).await.ok().and_then(Result::ok),
        };
        outcome.unwrap_or_else(|| Err(ApiError::unknown("the write was not committed in time")))
    }
}

impl Submission {
    /// Takes it for planning, unless its client has been told that it will never be applied.
    pub fn claim(self) -> Option<Write<Client>> {
        (!self.taken.swap(true, Ordering::SeqCst)).then_some(self.write)
    }
}

impl Client {
    pub fn is_gone(&self) -> bool {
        self.reply.is_closed()
    }

    /// Also writes the audit line, since the route may have gone with its connection.
    pub fn answer(self, outcome: ApiResult<Receipt>) {
        if let Some(Origin { caller, line, .. }) = &self.origin {
            let token = &**caller;
            match &outcome {
                Ok(Receipt { index, .. }) => {
                    tracing::info!(target: "audit", token, index, "{line}")
                }
                Err(error) if error.status == StatusCode::GATEWAY_TIMEOUT => {
                    tracing::info!(target: "audit", token, outcome = "unknown", "{line}");
                }
                Err(_) => {}
            }
        }
        self.reply.send(outcome).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn submit(admission: &Admission) -> StatusCode {
        let request = Request::Stop { job: "web".parse().unwrap() };
        let deadline = Instant::now() + Duration::from_secs(4);
        let (reply, outcome) = oneshot::channel();
        let write = Write::new(request, None, None, Client { reply, origin: None });
        admission.enqueue(write, outcome, deadline).await.unwrap_err().status
    }

    #[tokio::test(start_paused = true)]
    async fn a_refused_write_can_no_longer_be_planned() {
        let (admission, mut submissions) = queue();
        assert_eq!(submit(&admission).await, StatusCode::SERVICE_UNAVAILABLE);
        assert!(submissions.recv().await.unwrap().claim().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_queue_refuses_at_once() {
        let (admission, mut submissions) = queue();
        for _ in 0..MAX_QUEUED {
            submit(&admission).await;
        }
        let began = Instant::now();
        assert_eq!(submit(&admission).await, StatusCode::TOO_MANY_REQUESTS);
        assert_eq!((began.elapsed(), submissions.len()), (Duration::ZERO, MAX_QUEUED));
        submissions.recv().await;
        assert_ne!(submit(&admission).await, StatusCode::TOO_MANY_REQUESTS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_the_lane_took_is_never_refused() {
        let (admission, mut submissions) = queue();
        let stuck_lane = async { submissions.recv().await.unwrap().claim() };
        let (status, _held) = tokio::join!(submit(&admission), stuck_lane);
        assert_eq!(status, StatusCode::GATEWAY_TIMEOUT);
    }
}
