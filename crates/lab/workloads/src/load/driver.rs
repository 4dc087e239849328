//! The client's one thread: sends what is due, reads what has come, and judges each request.

use std::{
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    time::{Duration, Instant},
};

use rustix::event::{Timespec, poll};
use tailbound_sketch::Recorder;

use super::{
    Shared,
    connection::Connection,
    plan::{Arrivals, Plan, Request},
};

/// Requests beyond this many on one replica wait in the client, with their clocks running.
const MAX_CONNECTIONS: usize = 128;
/// The longest sleep, so that timeouts and a stop are noticed.
const TICK: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Pool {
    idle: Vec<Connection>,
    busy: usize,
    waiting: VecDeque<Request>,
}

struct Exchange {
    replica: SocketAddr,
    request: Request,
    connection: Connection,
}

pub(super) struct Driver<'a> {
    plan: &'a Plan,
    shared: &'a Shared,
    started: Instant,
    arrivals: Arrivals,
    pools: BTreeMap<SocketAddr, Pool>,
    exchanges: Vec<Exchange>,
    /// The seconds that may still have a request outstanding, the first being number `settled`.
    open: VecDeque<Recorder>,
    settled: u64,
    scratch: Vec<u8>,
}

impl<'a> Driver<'a> {
    pub(super) fn new(plan: &'a Plan, shared: &'a Shared, started: Instant) -> Self {
        let (arrivals, scratch) = (Arrivals::new(plan), vec![0; 64 << 10]);
        let (pools, exchanges, open) = Default::default();
        Self { plan, shared, started, arrivals, pools, exchanges, open, settled: 0, scratch }
    }

    /// Returns when the end has come and every request before it is judged.
    pub(super) fn run(mut self) {
        loop {
            let (now, end) = (self.started.elapsed(), *self.shared.end.lock());
            self.route(now.min(end));
            self.send(now);
            let oldest = self.exchanges.iter().map(|exchange| exchange.request.due);
            let waiting = self.pools.values().filter_map(|pool| Some(pool.waiting.front()?.due));
            match oldest.chain(waiting).min() {
                None if now >= end => return self.settle(end.as_secs_f64().ceil() as u64),
                oldest => self.settle(oldest.unwrap_or(now).as_secs()),
            }
            let next = if now < end { self.arrivals.next } else { Duration::MAX };
            self.receive(next.saturating_sub(self.started.elapsed()).min(TICK));
        }
    }

    fn route(&mut self, now: Duration) {
        let shared = self.shared;
        let (replicas, mut lags) = (shared.replicas.lock(), shared.lags.lock());
        while let Some(request) = self.arrivals.pop(now) {
            let second = request.due.as_secs() as usize;
            lags.resize(second + 1, Duration::ZERO);
            lags[second] = lags[second].max(now - request.due);
            match self.arrivals.replica(request, replicas.len()).map(|index| replicas[index]) {
                Some(Some(replica)) => {
                    self.pools.entry(replica).or_default().waiting.push_back(request)
                }
                Some(None) => {}
                None => self.judge(request, true),
            }
        }
        self.pools.retain(|&replica, pool| {
            pool.busy + pool.waiting.len() > 0 || replicas.contains(&Some(replica))
        });
    }

    fn send(&mut self, now: Duration) {
        let (first_new, mut failed) = (self.exchanges.len(), Vec::new());
        let is_late = |request: &mut Request| request.due + self.plan.timeout <= now;
        for (&replica, pool) in &mut self.pools {
            failed.extend(std::iter::from_fn(|| pool.waiting.pop_front_if(is_late)));
            while let Some(request) = pool.waiting.pop_front_if(|_| pool.busy < MAX_CONNECTIONS) {
                match pool.idle.pop().map_or_else(|| Connection::open(replica), Ok) {
                    Ok(mut connection) => {
                        connection.ask(&self.plan.host, request.key);
                        pool.busy += 1;
                        self.exchanges.push(Exchange { replica, request, connection });
                    }
                    Err(_) => failed.push(request),
                }
            }
        }
        failed.into_iter().for_each(|request| self.judge(request, true));
        (first_new..self.exchanges.len()).rev().for_each(|index| self.advance(index));
    }

    fn receive(&mut self, wait: Duration) {
        let mut sockets: Vec<_> = self.exchanges.iter().map(|e| e.connection.interest()).collect();
        // An interrupted wait is only a short one.
        let _ = poll(&mut sockets, Timespec::try_from(wait).ok().as_ref());
        let ready: Vec<bool> = sockets.iter().map(|socket| !socket.revents().is_empty()).collect();
        let now = self.started.elapsed();
        for (index, ready) in ready.into_iter().enumerate().rev() {
            if ready {
                self.advance(index);
            } else if self.exchanges[index].request.due + self.plan.timeout <= now {
                let (request, ..) = self.end(index);
                self.judge(request, true);
            }
        }
    }

    fn advance(&mut self, index: usize) {
        let Some(outcome) = self.exchanges[index].connection.advance(&mut self.scratch).transpose()
        else {
            return;
        };
        let (request, connection, pool) = self.end(index);
        match outcome {
            Ok(answer) => {
                pool.idle.extend(answer.keep_alive.then_some(connection));
                self.judge(request, answer.status >= 400);
            }
            Err(_) if connection.may_be_stale() => pool.waiting.push_front(request),
            Err(_) => self.judge(request, true),
        }
    }

    fn end(&mut self, index: usize) -> (Request, Connection, &mut Pool) {
        let Exchange { replica, request, connection } = self.exchanges.swap_remove(index);
        let pool = self.pools.get_mut(&replica).expect("a pool is kept while it is busy");
        pool.busy -= 1;
        (request, connection, pool)
    }

    fn judge(&mut self, request: Request, failed: bool) {
        let latency = self.started.elapsed().saturating_sub(request.due);
        let index = (request.due.as_secs() - self.settled) as usize;
        if index >= self.open.len() {
            self.open.resize(index + 1, Recorder::new(&self.plan.targets));
        }
        self.open[index].record(latency, failed);
    }

    /// Publishes every second before number `second`.
    fn settle(&mut self, second: u64) {
        while self.settled < second {
            let window = self.open.pop_front().unwrap_or_else(|| Recorder::new(&self.plan.targets));
            self.shared.windows.lock().push(window.summary());
            self.settled += 1;
        }
    }
}
