//! One called job: its balancer, its meter, and the connections to its replicas.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use http::HeaderValue;
use parking_lot::Mutex;
use tailbound_model::{Protocol, SpanFilter, SpanKind, TaskId};
use tailbound_requests::{Patterns, Verdict, is_call_expired};
use tailbound_routing::{
    Attempt, Balancer, Callers, Candidate, Claim, ClientKey, Counting, Dispatcher, Ending, Meter,
    Policy, RouterReport, Ticket, Wait, Warning,
};
use tailbound_transport::clock;
use tailbound_wire::Callee;
use tokio::sync::watch;

use crate::{
    Destination, dispatch::Dispatch, lookout::Lookout, reports::now_and_second, upstream::Upstream,
};

/// How a job is spoken to.
pub(crate) struct Manner {
    pub protocol: Protocol,
    idempotent: Patterns,
    counted: Option<Patterns>,
    /// Whether the job's `kinds` has those of the requests that it serves.
    counts_served: bool,
}

impl Manner {
    pub fn is_repeatable(&self, method: &str, path: &str) -> bool {
        self.idempotent.verdict_without_span(method, path) == Some(Verdict::Excluded)
    }

    pub fn counting(&self, method: &str, path: &str) -> Counting {
        let Some(patterns) = &self.counted else { return Counting::Request };
        match patterns.verdict_without_span(method, path) {
            Some(Verdict::Counts) if self.counts_served => Counting::Request,
            None if self.counts_served => Counting::Unnamed,
            _ => Counting::Excluded,
        }
    }
}

pub(crate) struct Service {
    pub to: Destination,
    /// Tells it from the proxy's other services.
    number: u64,
    /// Whether it has a part of the proxy's reserve.
    pub is_guaranteed: AtomicBool,
    manner: watch::Sender<Option<Arc<Manner>>>,
    /// Its lock is taken before the balancer's.
    pub dispatch: Dispatch,
    pub balancer: Mutex<Balancer<Arc<Upstream>>>,
    pub meter: Mutex<Meter>,
    pub lookout: Lookout,
}

impl Service {
    pub fn new(to: Destination) -> Arc<Self> {
        let balancer = Mutex::new(Balancer::new(rand::random()));
        let (are_best_effort, are_shaped) = (to.is_best_effort, to.priority.is_some());
        let meter = Mutex::new(Meter::new(now_and_second().1, are_shaped));
        let dispatch = Dispatch::new(Dispatcher::new(Callers { are_best_effort, are_shaped }));
        Arc::new_cyclic(|this| {
            let lookout = Lookout::start(this.clone());
            let (number, is_guaranteed) = (rand::random(), AtomicBool::new(false));
            Self {
                to,
                number,
                is_guaranteed,
                manner: watch::Sender::new(None),
                dispatch,
                balancer,
                meter,
                lookout,
            }
        })
    }

    pub fn update(&self, callee: Callee) {
        self.meter.lock().update(&callee);
        self.lookout.update(&callee);
        self.dispatch.update(&callee);
        let counted = callee.counted.as_ref().map(Patterns::new);
        let counts_served =
            callee.counted.as_ref().is_none_or(|it| it.kinds.contains(&SpanKind::Server));
        let mut balancer = self.balancer.lock();
        let mut known: HashMap<_, _> =
            balancer.candidates().map(|it| (it.task, it.handle.clone())).collect();
        let candidates = callee.endpoints.into_iter().map(|endpoint| {
            let (task, host) = (endpoint.task, endpoint.host.clone());
            let kept = known.remove(&task).filter(|upstream| upstream.endpoint == endpoint);
            let handle = kept.unwrap_or_else(|| Arc::new(Upstream::new(&self.to, endpoint)));
            Candidate { task, host, handle }
        });
        let Callee { protocol, idempotent, target, rate, slow_start, .. } = callee;
        balancer.set_canaries(&callee.canaries);
        balancer.update(clock::now(), Policy { target, rate, slow_start }, candidates.collect());
        let idempotent = Patterns::new(&SpanFilter { exclude: idempotent, ..Default::default() });
        self.manner.send_replace(Some(Arc::new(Manner {
            protocol,
            idempotent,
            counted,
            counts_served,
        })));
    }

    /// Waits until a server has described the job.
    pub async fn manner(&self) -> Arc<Manner> {
        if let Some(manner) = self.manner.borrow().clone() {
            return manner;
        }
        let mut changes = self.manner.subscribe();
        let described = changes.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        described.expect("the sender lives as long as the service")
    }

    pub fn claim(&self, client: Option<ClientKey>) -> Claim {
        Claim { job: self.number, is_guaranteed: self.is_guaranteed.load(Relaxed), client }
    }

    /// Counts a request with this method and path, or else a connection, that had no place.
    pub fn count_refusal(&self, request: Option<(&str, &str)>) {
        let Some(manner) = self.manner.borrow().clone() else { return };
        let counting = match request {
            Some((method, path)) => manner.counting(method, path),
            None if manner.protocol == Protocol::Tcp => Counting::Connection,
            None => Counting::Request,
        };
        let wait = Wait { counting, took: Duration::ZERO, round_trip: Duration::ZERO };
        self.meter.lock().handle_failure(clock::now(), wait, false);
    }

    pub fn has_endpoints(&self) -> bool {
        self.balancer.lock().candidates().next().is_some()
    }

    pub fn patience(&self, repeatable: bool) -> Duration {
        let balancer = self.balancer.lock();
        if repeatable { balancer.patience() } else { balancer.overdue_after() }
    }

    pub fn pick(
        self: &Arc<Self>,
        attempt: Attempt,
        (repeatable, counting): (bool, Counting),
        open: &[Ticket],
        loads: &[(TaskId, u16)],
    ) -> Option<Chosen> {
        let pick = self.balancer.lock().pick_by(clock::now(), attempt, repeatable, open, loads)?;
        if counting == Counting::Request {
            self.lookout.note_attempt(pick.ticket);
        }
        Some(Chosen {
            service: self.clone(),
            upstream: pick.handle,
            ticket: pick.ticket,
            is_suspect: pick.is_suspect,
            ending: Ending::Cancelled,
            counting,
            is_connected: false,
            answered_in: None,
            request_took: None,
            is_at_host: false,
            is_abandoned: false,
            has_expired: false,
            is_cut: false,
        })
    }

    /// Adds what the meter has to say. The `last` report has the present second too.
    pub fn report(&self, report: &mut RouterReport, is_last: bool) {
        let mut meter = self.meter.lock();
        if is_last {
            meter.close_window();
        }
        meter.poll(report);
    }

    pub fn handle_warning(&self, task: TaskId, warning: Warning) {
        self.dispatch.dispatcher.lock().handle_stall();
        self.balancer.lock().handle_warning(clock::now(), task, warning);
    }

    pub fn sweep(&self) {
        let upstreams =
            Vec::from_iter(self.balancer.lock().candidates().map(|it| it.handle.clone()));
        upstreams.iter().for_each(|upstream| upstream.sweep());
    }
}

/// An attempt at one replica. It counts as open there until it is dropped.
pub(crate) struct Chosen {
    service: Arc<Service>,
    pub upstream: Arc<Upstream>,
    pub ticket: Ticket,
    pub is_suspect: bool,
    /// What the balancer is told at the drop.
    pub ending: Ending,
    counting: Counting,
    pub is_connected: bool,
    answered_in: Option<Duration>,
    /// Set if the caller gets this attempt's answer. The request counts at the drop, when it is known
    /// whether the answer was whole.
    pub request_took: Option<Duration>,
    /// See [`crate::forward::Errand::is_at_host`].
    pub is_at_host: bool,
    /// Whether the caller left after the answer's head, while it waited for the replica.
    pub is_abandoned: bool,
    /// Whether the replica ended it, unanswered, at the caller's own deadline. That is no miss of its
    /// promise, but another replica may be in time.
    pub has_expired: bool,
    /// Whether the proxy ended the answer to make room, which is no fault of the replica.
    pub is_cut: bool,
}

impl Chosen {
    /// The caller has `held_back` the request's body for so long.
    pub fn note_answer(&mut self, held_back: Duration) {
        let now = clock::now();
        self.answered_in = Some(now.since(self.ticket.sent).saturating_sub(held_back));
        self.service.balancer.lock().handle_answer(now, self.ticket);
        self.service.meter.lock().handle_answer(now, self.ticket);
    }

    /// Whether the caller's own deadline has come, and excuses the replica, whose timer races the caller's to
    /// end such a call. A stream that `is_answered` may be meant to last until then.
    pub fn is_expired(&self, grpc_timeout: Option<&HeaderValue>, is_answered: bool) -> bool {
        grpc_timeout.is_some_and(|timeout| {
            let limit = if is_answered {
                Duration::MAX
            } else {
                self.service.meter.lock().loosest_target()
            };
            is_call_expired(timeout.as_bytes(), clock::now().since(self.ticket.sent), limit)
        })
    }

    /// The caller has waited so much `longer` after the answer's head.
    pub fn add_wait(&mut self, longer: Duration) {
        self.answered_in.iter_mut().chain(&mut self.request_took).for_each(|it| *it += longer);
    }

    /// The caller leaves after a `pause` in an answer that is not whole. After a short one, it has
    /// merely had enough.
    pub fn note_leaving(&mut self, pause: Duration) {
        if pause >= self.service.meter.lock().silence_limit() {
            self.add_wait(pause);
            self.is_abandoned = true;
        }
    }
}

impl Drop for Chosen {
    fn drop(&mut self) {
        let (now, &mut Self { ticket, ending, counting, .. }) = (clock::now(), &mut *self);
        let mut balancer = self.service.balancer.lock();
        // The answer's head has told the balancer of a quick success.
        let has_hung = self.is_abandoned
            && counting != Counting::Excluded
            && self.answered_in >= Some(balancer.patience());
        let outcome = if self.has_expired || has_hung { Ending::Failed } else { ending };
        balancer.handle_end(now, ticket, outcome);
        drop(balancer);
        let wait = |took| Wait { counting, took, round_trip: self.upstream.round_trip() };
        let (mut meter, failed) = (self.service.meter.lock(), ending == Ending::Failed);
        let is_abandoned = (self.is_abandoned || self.has_expired) && !failed;
        match self.answered_in {
            Some(took) if is_abandoned => {
                meter.handle_unanswered_end(now, ticket, wait(took), Ending::Cancelled)
            }
            Some(took) => meter.handle_answered_end(ticket, wait(took), failed),
            None if !self.is_connected && ending == Ending::Cancelled => {
                meter.handle_unconnected(now, ticket)
            }
            None => meter.handle_unanswered_end(now, ticket, wait(now.since(ticket.sent)), ending),
        }
        match self.request_took {
            Some(took) if self.is_cut => meter.handle_cut(now, wait(took)),
            Some(took) if is_abandoned => meter.handle_abandoned(now, wait(took), self.is_at_host),
            Some(took) => meter.handle_request(now, wait(took), failed),
            None => {}
        }
    }
}
