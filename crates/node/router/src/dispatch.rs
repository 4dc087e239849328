//! Takes each promised request past its service's [`Dispatcher`], which may refuse it or tell the loads.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_model::{Mono, TaskId};
use tailbound_routing::{Advice, Dispatcher, GroupKey, Loads, Outcome, Surplus, Turn};
use tailbound_transport::clock;
use tailbound_wire::Callee;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::timeout,
};

use crate::service::Service;

pub(crate) struct Dispatch {
    pub dispatcher: Mutex<Dispatcher>,
    /// The requests that wait for advice.
    waiting: Mutex<BTreeMap<Mono, oneshot::Sender<Advice>>>,
    /// The terms of [`Dispatcher::backlog`], and its places.
    backlog: Mutex<Option<(BacklogTerms, Arc<Semaphore>)>>,
}

type BacklogTerms = (Duration, usize);

impl Dispatch {
    pub fn new(dispatcher: Dispatcher) -> Self {
        Self {
            dispatcher: Mutex::new(dispatcher),
            waiting: Mutex::default(),
            backlog: Mutex::default(),
        }
    }

    pub fn update(&self, callee: &Callee) {
        let mut dispatcher = self.dispatcher.lock();
        dispatcher.update(callee);
        let (terms, mut backlog) = (dispatcher.backlog(), self.backlog.lock());
        if terms != backlog.as_ref().map(|it| it.0) {
            let places = |count: usize| Arc::new(Semaphore::new(count.min(Semaphore::MAX_PERMITS)));
            *backlog = terms.map(|terms| (terms, places(terms.1)));
        }
    }

    /// Has a request that is late already wait for a place, which it may keep for the time given. So the
    /// backlog of a pause makes no others late, and callers that have gone cost the replicas nothing.
    pub async fn pace(&self, waited: Duration) -> Option<(OwnedSemaphorePermit, Duration)> {
        let ((target, _), places) = self.backlog.lock().clone().filter(|it| waited > it.0.0)?;
        // The caller's connection is read again meanwhile, which shows whether it has closed.
        tokio::task::yield_now().await;
        Some((places.acquire_owned().await.ok()?, target))
    }

    pub fn handle_advice(&self, group: GroupKey, advice: Advice) {
        self.dispatcher.lock().handle_advice(clock::now(), group, &advice);
        let waiter = self.waiting.lock().remove(&advice.at);
        let _has_left = waiter.map(|it| it.send(advice));
    }
}

/// One request, which counts as open until this is dropped.
pub(crate) struct Dispatched<'a> {
    service: &'a Service,
    turn: Turn,
    advice: Option<oneshot::Receiver<Advice>>,
    /// What the dispatcher is told at the drop.
    pub outcome: Outcome,
}

impl<'a> Dispatched<'a> {
    pub fn begin(service: &'a Service, now: Mono) -> Option<Self> {
        let Dispatch { dispatcher, waiting, .. } = &service.dispatch;
        let (turn, letter) = dispatcher.lock().begin(now, &mut service.balancer.lock())?;
        let advice = turn.wait.map(|_| {
            let (waiter, advice) = oneshot::channel();
            waiting.lock().insert(turn.at, waiter);
            advice
        });
        service.lookout.post(letter);
        Some(Self { service, turn, advice, outcome: Outcome::Void })
    }

    pub async fn admit(&mut self) -> Result<Loads, Surplus> {
        let (advice, now) = match self.turn.wait.zip(self.advice.as_mut()) {
            Some((wait, advice)) => {
                (timeout(wait, advice).await.ok().and_then(Result::ok), clock::now())
            }
            None => (None, self.turn.at),
        };
        self.service.dispatch.dispatcher.lock().decide(now, &mut self.turn, advice)
    }

    /// When it came to the dispatcher.
    pub fn began(&self) -> Mono {
        self.turn.at
    }

    pub fn note_pick(&self, task: TaskId) {
        self.service.lookout.post(self.turn.handle_pick(task));
    }
}

impl Drop for Dispatched<'_> {
    fn drop(&mut self) {
        let Dispatch { dispatcher, waiting, .. } = &self.service.dispatch;
        if self.advice.is_some() {
            waiting.lock().remove(&self.turn.at);
        }
        let letter = dispatcher.lock().end(clock::now(), &self.turn, self.outcome);
        self.service.lookout.post(letter);
    }
}
