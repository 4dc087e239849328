//! Takes one request, or one TCP connection, to a replica, in as many attempts as it may have.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use tailbound_model::Mono;
use tailbound_routing::{Attempt, Counting, Ending, Loads, Outcome, Surplus, Ticket, Wait};
use tailbound_transport::clock;
use tokio::time::{Instant, error::Elapsed, timeout, timeout_at};

use crate::{
    dispatch::Dispatched,
    lookout::Complaint,
    service::{Chosen, Service},
};

/// How long a request may look for a replica that takes it. It outlasts a router's restart, and a lost SYN.
pub(crate) const CONNECT_LIMIT: Duration = Duration::from_secs(3);
/// How soon a request that no replica would take asks again.
const ASK_AGAIN: Duration = Duration::from_millis(25);
/// How often one request may be sent, so that one which crashes replicas cannot reach them all.
const MAX_SENDS: u32 = 3;
/// How many attempts one request may have under way, most of which would be connecting.
const MAX_OPEN: usize = 4;

/// Timers are rounded up to a millisecond, and so is the wait for them.
const TIMER_SLACK: Duration = Duration::from_micros(2500);

/// How often a request that has no answer looks whether it is overdue.
const OVERDUE_POLL: Duration = Duration::from_millis(250);

/// Why a request got no answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("has no ready replica")]
    NoReplica,
    #[error(transparent)]
    Surplus(Surplus),
    #[error("could not be reached, and has not received the request: {0}")]
    Unsent(String),
    #[error("may have received the request, but gave no answer: {0}")]
    Sent(String),
    #[error("may have received part of the request, whose caller broke off")]
    Abandoned,
}

/// How an attempt can end without an answer.
pub(crate) enum Miss {
    /// No byte of the request was written, or the replica has declined it.
    Unsent(String),
    /// A connection was not needed after all, or was closed as a matter of routine.
    Spare,
    /// The replica may have the request.
    Sent(String),
    /// The caller broke off.
    Abandoned,
}

/// How many more times a request may be written. Connecting needs no permit, writing does.
pub(crate) struct Permits(AtomicU32);

impl Permits {
    pub fn take(&self) -> Result<(), Miss> {
        let taken = self.0.try_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        taken.map(drop).map_err(|_| Miss::Spare)
    }

    pub fn add(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    fn is_spent(&self) -> bool {
        self.0.load(Relaxed) == 0
    }
}

/// Something to be taken to a replica.
pub(crate) trait Errand: Send + Sync + 'static {
    type Connection: Send;
    type Answer: Send;

    /// Whether a second replica may get it, as things stand.
    fn is_repeatable(&self) -> bool;

    fn counting(&self) -> Counting;

    /// For how long it lay unread at the proxy's socket.
    fn waited(&self) -> Duration;

    /// For how long the caller itself has kept the request waiting.
    fn held_back(&self) -> Duration;

    /// Whether the proxy has ended it to make room.
    fn is_cut(&self) -> bool;

    /// Whether a replica's host counts it as unknown if its caller leaves now.
    fn is_at_host(&self) -> bool;

    fn connect(
        &self,
        to: &Chosen,
    ) -> impl Future<Output = std::io::Result<Self::Connection>> + Send;

    /// Takes a permit before it writes, and adds it back if the replica cannot have acted on it.
    fn deliver(
        &self,
        to: &Chosen,
        connection: Self::Connection,
        permits: &Permits,
    ) -> impl Future<Output = Result<Self::Answer, Miss>> + Send;

    /// Whether an attempt that is still under way may bring a better one.
    fn is_failure(answer: &Self::Answer) -> bool;
}

/// It stops connecting once another attempt has the last permit.
async fn attempt<E: Errand>(
    errand: Arc<E>,
    mut to: Chosen,
    permits: Arc<Permits>,
    deadline: Instant,
) -> (Chosen, Result<E::Answer, Miss>) {
    let connected = {
        let mut connecting = pin!(timeout_at(deadline, errand.connect(&to)));
        let unless_beaten = |context: &mut Context| match permits.is_spent() {
            true => Poll::Ready(None),
            false => connecting.as_mut().poll(context).map(Some),
        };
        poll_fn(unless_beaten).await
    };
    let outcome = match connected {
        Some(Ok(Ok(connection))) => {
            to.is_connected = true;
            errand.deliver(&to, connection, &permits).await
        }
        Some(Ok(Err(error))) => Err(Miss::Unsent(error.to_string())),
        Some(Err(_)) => {
            Err(Miss::Unsent("its host, or that host's router, does not answer".into()))
        }
        None => Err(Miss::Spare),
    };
    to.ending = match &outcome {
        Ok(answer) => {
            to.note_answer(errand.held_back());
            if E::is_failure(answer) { Ending::Failed } else { Ending::Succeeded }
        }
        Err(Miss::Sent(_)) => Ending::Failed,
        Err(Miss::Unsent(_)) => Ending::Unreachable,
        Err(Miss::Spare | Miss::Abandoned) => Ending::Cancelled,
    };
    (to, outcome)
}

/// A request's attempts that are under way, with their tickets in the same order.
struct Attempts<F> {
    open: Vec<Ticket>,
    futures: Vec<Pin<Box<F>>>,
}

impl<F: Future> Attempts<F> {
    /// The next to end. While it is pending and the `permits` are spent, every attempt has been sent.
    fn poll_next(&mut self, context: &mut Context<'_>, permits: &Permits) -> Poll<F::Output> {
        loop {
            let was_spent = permits.is_spent();
            for position in 0..self.futures.len() {
                if let Poll::Ready(ended) = self.futures[position].as_mut().poll(context) {
                    self.open.remove(position);
                    drop(self.futures.remove(position));
                    return Poll::Ready(ended);
                }
            }
            if self.futures.len() < 2 || was_spent == permits.is_spent() {
                return Poll::Pending;
            }
        }
    }
}

impl<F: Future + Send + 'static> Attempts<F> {
    /// Lets those run on whose outcomes a rollout needs, and cancels the others.
    fn hear_out(self, service: &Service) {
        for (ticket, attempt) in self.open.into_iter().zip(self.futures) {
            let Some(end) = service.meter.lock().awaited_until(ticket) else { continue };
            tokio::spawn(async move { drop(timeout(end.since(clock::now()), attempt).await) });
        }
    }
}

/// A request that has no answer yet. If it is dropped so, its caller has left or was cut off.
struct Pending<'a, E: Errand> {
    service: &'a Arc<Service>,
    errand: &'a Arc<E>,
    began: Mono,
    /// Present if a promise covers the request.
    dispatched: Option<Dispatched<'a>>,
    /// For its first attempt.
    loads: Loads,
    is_settled: bool,
}

impl<'a, E: Errand> Pending<'a, E> {
    /// Only a lone attempt is reported. One that is hedged gets cancelled, and so could not tell when
    /// the stall ends.
    fn complain(&self, open: &[Ticket], patience: Duration) -> Option<Complaint<'a>> {
        let &[only] = open else { return None };
        let is_overdue = self.errand.counting() == Counting::Request
            && clock::now().since(only.sent) >= patience / 2 + self.errand.held_back();
        is_overdue.then(|| {
            self.service.dispatch.dispatcher.lock().handle_stall();
            self.service.lookout.complain(only)
        })
    }

    /// A replica that has `failed` the request gets it again only if no other will do: none is left, or
    /// those that are `open` cannot be reached.
    fn pick(&self, next: Attempt, open: &[Ticket], failed: &[Ticket]) -> Option<Chosen> {
        let manner = (self.errand.is_repeatable(), self.errand.counting());
        if next == Attempt::First {
            let chosen = self.service.pick(next, manner, open, &self.loads)?;
            self.dispatched.iter().for_each(|it| it.note_pick(chosen.ticket.task));
            return Some(chosen);
        }
        let pick = |avoided: &[_]| self.service.pick(next, manner, avoided, &[]);
        if failed.is_empty() {
            return pick(open);
        }
        let is_lost =
            |it: &Ticket| next == Attempt::Unsent && clock::now().since(it.sent) >= OVERDUE_POLL;
        pick(&[open, failed].concat()).or_else(|| open.iter().all(is_lost).then(|| pick(open))?)
    }

    fn wait(&self, now: Mono) -> Wait {
        let took = now.since(self.began).saturating_sub(self.errand.held_back());
        Wait { counting: self.errand.counting(), took, round_trip: Duration::ZERO }
    }

    fn note_waiting(&self, is_sent: bool, open: &[Ticket]) {
        let now = clock::now();
        let wait = self.wait(now);
        self.service.meter.lock().handle_waiting(now, wait, is_sent, open);
    }

    /// The request has an outcome, which counts in place of the drop.
    fn settle(&mut self, now: Mono, outcome: fn(Duration) -> Outcome) -> Wait {
        let wait = self.wait(now);
        if let Some(dispatched) = &mut self.dispatched {
            let before = dispatched.began().since(self.began);
            dispatched.outcome = outcome(wait.took.saturating_sub(before));
        }
        self.is_settled = true;
        wait
    }
}

impl<E: Errand> Drop for Pending<'_, E> {
    fn drop(&mut self) {
        if self.is_settled {
            return;
        }
        let now = clock::now();
        let wait = self.settle(now, Outcome::GivenUp);
        match self.errand.is_cut() {
            true => self.service.meter.lock().handle_cut(now, wait),
            false => {
                self.service.meter.lock().handle_abandoned(now, wait, self.errand.is_at_host())
            }
        }
    }
}

/// Returns the first good answer, and sees to it that the request counts once.
pub(crate) async fn forward<E: Errand>(
    service: &Arc<Service>,
    errand: &Arc<E>,
) -> Result<(Chosen, E::Answer), Failure> {
    let (mut now, waited) = (clock::now(), errand.waited());
    let (dispatched, loads, is_settled) = Default::default();
    let mut pending =
        Pending { service, errand, began: now - waited, dispatched, loads, is_settled };
    let (mut place, mut admitted) = (None, Ok(Loads::new()));
    if errand.counting() == Counting::Request {
        if !waited.is_zero() {
            place = service.dispatch.pace(waited).await;
            now = clock::now();
        }
        pending.dispatched = Dispatched::begin(service, now);
    }
    if let Some(dispatched) = &mut pending.dispatched {
        admitted = dispatched.admit().await;
    }
    let mut outcome = match admitted {
        Ok(loads) => {
            pending.loads = loads;
            holding(place, pin!(race(&pending))).await
        }
        Err(surplus) => Err(Failure::Surplus(surplus)),
    };
    let now = clock::now();
    match &mut outcome {
        Ok((chosen, _)) => {
            chosen.request_took = Some(pending.settle(now, Outcome::Answered).took);
            chosen.is_at_host = errand.is_at_host();
        }
        Err(Failure::Abandoned) => {}
        Err(Failure::Surplus(_)) => {
            pending.settle(now, |_| Outcome::Void);
            service.meter.lock().handle_surplus(now);
        }
        Err(failure) => {
            let wait = pending.settle(now, |_| Outcome::Void);
            service.meter.lock().handle_failure(now, wait, matches!(failure, Failure::Sent(_)));
        }
    }
    outcome
}

/// Keeps a `place` while `work` runs, but no longer than the time that comes with it.
async fn holding<F: Future>(
    place: Option<(impl Sized, Duration)>,
    mut work: Pin<&mut F>,
) -> F::Output {
    if let Some((_place, limit)) = place
        && let Ok(done) = timeout(limit, work.as_mut()).await
    {
        return done;
    }
    work.await
}

/// Awaits `work` until `due`, and then for as long as the proxy itself was held up, to at `most` this
/// time. It has yet to read the answer, or even to write the request, and hedges and complaints would
/// only put it further behind.
async fn patiently<F: Future + Unpin>(
    mut work: F,
    due: Instant,
    most: Duration,
) -> Result<F::Output, Elapsed> {
    match timeout_at(due, &mut work).await {
        Err(_) if due.elapsed() > TIMER_SLACK => timeout(due.elapsed().min(most), work).await,
        outcome => outcome,
    }
}

/// Dropping the attempts that have lost cancels them.
async fn race<E: Errand>(pending: &Pending<'_, E>) -> Result<(Chosen, E::Answer), Failure> {
    let &Pending { service, errand, .. } = pending;
    let (permits, mut sends) = (Arc::new(Permits(AtomicU32::new(1))), 1);
    let mut attempts = Attempts { open: Vec::new(), futures: Vec::new() };
    let mut failed = Vec::<Ticket>::new();
    let (mut fallback, mut failure) = (None, Failure::NoReplica);
    let began = Instant::now();
    let mut now = began;
    let (mut deadline, mut look_at) = (now + CONNECT_LIMIT, now + OVERDUE_POLL);
    let (mut complaint, mut is_first) = (None, true);
    loop {
        let (open, repeatable) = (&attempts.open, errand.is_repeatable());
        let may_repeat = sends < MAX_SENDS && fallback.is_none() && repeatable;
        let next = match permits.is_spent() {
            _ if std::mem::take(&mut is_first) => Some(Attempt::First),
            false => (now < deadline && fallback.is_none()).then_some(Attempt::Unsent),
            true if open.is_empty() => (may_repeat && now < deadline).then_some(Attempt::Retry),
            true => may_repeat.then_some(Attempt::Hedge),
        };
        let chosen =
            next.filter(|_| open.len() < MAX_OPEN).and_then(|it| pending.pick(it, open, &failed));
        let mut wait = service.patience(repeatable);
        if let Some(chosen) = chosen {
            if matches!(next, Some(Attempt::Retry | Attempt::Hedge)) {
                (sends, deadline) = (sends + 1, now + CONNECT_LIMIT);
                permits.add();
            }
            attempts.open.push(chosen.ticket);
            let started = attempt(errand.clone(), chosen, permits.clone(), deadline);
            attempts.futures.push(Box::pin(started));
        } else if open.is_empty() && (next.is_none() || !service.has_endpoints()) {
            return fallback.ok_or(failure);
        } else {
            complaint = complaint.or_else(|| pending.complain(open, wait));
            // A hedge that is refused now may still be in time a little later.
            let soon = (next == Some(Attempt::Hedge)).then(|| began.elapsed() / 3);
            wait = soon.map_or(ASK_AGAIN, |soon| soon.min(ASK_AGAIN));
        }
        let next_at = next.map(|_| now + wait);
        loop {
            let wake_at = next_at.map_or(look_at, |at| at.min(look_at));
            let ended = poll_fn(|context| attempts.poll_next(context, &permits));
            let Ok((chosen, outcome)) = patiently(ended, wake_at, wait).await else {
                if wake_at < look_at {
                    break;
                }
                look_at = Instant::now() + OVERDUE_POLL;
                pending.note_waiting(permits.is_spent(), &attempts.open);
                continue;
            };
            if let Some(mut ended) = complaint.take_if(|it| it.ticket == chosen.ticket) {
                ended.is_answered = outcome.is_ok();
            }
            match outcome {
                Ok(answer) if E::is_failure(&answer) && !attempts.open.is_empty() && sends > 1 => {
                    fallback = Some((chosen, answer));
                }
                Ok(answer) => {
                    if sends > 1 && permits.is_spent() && errand.is_repeatable() {
                        attempts.hear_out(service);
                    }
                    return Ok((chosen, answer));
                }
                Err(Miss::Sent(why)) => {
                    failed.push(chosen.ticket);
                    (failure, deadline) = (Failure::Sent(why), Instant::now() + CONNECT_LIMIT);
                }
                Err(Miss::Abandoned) => return Err(Failure::Abandoned),
                Err(Miss::Unsent(why)) if !matches!(failure, Failure::Sent(_)) => {
                    failure = Failure::Unsent(why);
                }
                Err(Miss::Unsent(_) | Miss::Spare) => {}
            }
            // An attempt that has been sent keeps its time.
            if attempts.open.is_empty() || !permits.is_spent() {
                break;
            }
        }
        now = Instant::now();
    }
}
