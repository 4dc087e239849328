//! Sends one step's requests from one thread, at random times that ignore the answers.
//!
//! Each request is timed from when it was due, so a stall is charged to all that it delays.

use std::{
    collections::VecDeque,
    net::SocketAddr,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use rustix::{
    event::{Timespec, poll},
    time::{ClockId, clock_gettime},
};
use tailbound_lifecycle::QueueWatch;
use tailbound_model::Promise;
use tailbound_sketch::{Recorder, Summary};

use super::connection::Connection;

/// Requests beyond this many in flight wait in the sender, with their clocks running.
const MAX_CONNECTIONS: usize = 256;
/// The longest sleep, so that timeouts and a stop are noticed.
const TICK: Duration = Duration::from_millis(20);

/// What the threads of one step share.
pub(super) struct Volley<'a> {
    pub(super) address: SocketAddr,
    pub(super) request: &'a [u8],
    pub(super) promise: &'a Promise,
    /// For each thread.
    pub(super) rate: f32,
    pub(super) length: Duration,
    /// See [`tailbound_lifecycle::Step::slow`].
    pub(super) slow: Option<Duration>,
    /// A thread ends the step once this many of its requests have failed or missed every target.
    pub(super) hopeless: u64,
    pub(super) stop: AtomicBool,
    /// The CPU time of all the threads, in microseconds.
    pub(super) cpu: AtomicU64,
}

/// What one thread saw.
#[derive(Default)]
pub(super) struct Sent {
    pub(super) requests: Summary,
    pub(super) failure: Option<String>,
}

/// Keeps its connections from step to step, as a real client would.
#[derive(Default)]
pub(super) struct Sender {
    idle: Vec<Connection>,
}

struct Flight<'a> {
    volley: &'a Volley<'a>,
    started: Instant,
    idle: &'a mut Vec<Connection>,
    /// Each with the time at which its request was due.
    busy: Vec<(Duration, Connection)>,
    waiting: VecDeque<Duration>,
    queue: Option<QueueWatch>,
    recorder: Recorder,
    missed: u64,
    failure: Option<String>,
    scratch: Vec<u8>,
}

fn thread_micros() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default().as_micros() as u64
}

impl Sender {
    /// Returns once the step is over or stopped, and every request that was sent has ended.
    pub(super) fn send(&mut self, volley: &Volley) -> Sent {
        let gap = || {
            Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / f64::from(volley.rate))
        };
        let mut flight = Flight {
            volley,
            started: Instant::now(),
            idle: &mut self.idle,
            busy: Vec::new(),
            waiting: VecDeque::new(),
            queue: volley.slow.map(QueueWatch::new),
            recorder: Recorder::new(&volley.promise.targets),
            missed: 0,
            failure: None,
            scratch: vec![0; 64 << 10],
        };
        // The first is sent at once, so that no step is empty.
        let (mut next, mut counted) = (Duration::ZERO, (Duration::ZERO, thread_micros()));
        loop {
            let now = flight.started.elapsed();
            while next <= now.min(volley.length) {
                flight.waiting.push_back(next);
                flight.queue.iter_mut().for_each(|queue| queue.handle_sent(next));
                next += gap();
            }
            let must_end = flight.missed >= volley.hopeless
                || flight.queue.as_ref().is_some_and(|queue| queue.is_queueing(now));
            if volley.stop.fetch_or(must_end, Relaxed) || must_end {
                flight.waiting.clear();
                next = Duration::MAX;
            }
            flight.launch();
            let is_over = next == Duration::MAX || now >= volley.length;
            let is_done = is_over && flight.busy.is_empty() && flight.waiting.is_empty();
            if is_done || now >= counted.0 + TICK {
                let micros = thread_micros();
                volley.cpu.fetch_add(micros - counted.1, Relaxed);
                counted = (now, micros);
            }
            if is_done {
                return Sent { requests: flight.recorder.summary(), failure: flight.failure };
            }
            let wait = if is_over { TICK } else { next.saturating_sub(flight.started.elapsed()) };
            flight.receive(wait.min(TICK));
        }
    }
}

impl Flight<'_> {
    fn launch(&mut self) {
        while let Some(due) = self.waiting.pop_front_if(|_| self.busy.len() < MAX_CONNECTIONS) {
            match self.idle.pop().map_or_else(|| Connection::open(self.volley.address), Ok) {
                Ok(connection) => {
                    self.busy.push((due, connection));
                    self.advance(self.busy.len() - 1);
                }
                Err(error) => self.judge(due, Some(error.to_string())),
            }
        }
    }

    fn receive(&mut self, wait: Duration) {
        let mut sockets: Vec<_> =
            self.busy.iter().map(|(_, it)| it.interest(self.volley.request)).collect();
        // An interrupted wait is only a short one.
        let _ = poll(&mut sockets, Timespec::try_from(wait).ok().as_ref());
        let ready: Vec<bool> = sockets.iter().map(|socket| !socket.revents().is_empty()).collect();
        let timeout = self.volley.promise.loosest().saturating_mul(4).max(Duration::from_secs(2));
        let now = self.started.elapsed();
        for (index, ready) in ready.into_iter().enumerate().rev() {
            if ready {
                self.advance(index);
            } else if now.saturating_sub(self.busy[index].0) >= timeout {
                let (due, _) = self.busy.swap_remove(index);
                self.judge(due, Some(format!("no answer within {timeout:?}")));
            }
        }
    }

    fn advance(&mut self, index: usize) {
        let outcome = self.busy[index].1.advance(self.volley.request, &mut self.scratch);
        let Some(outcome) = outcome.transpose() else { return };
        let (due, connection) = self.busy.swap_remove(index);
        match outcome {
            Ok(answer) => {
                self.idle.extend(answer.keep_alive.then_some(connection));
                self.judge(
                    due,
                    (answer.status >= 400).then(|| format!("answered {}", answer.status)),
                );
            }
            Err(_) if connection.may_be_stale() => self.waiting.push_front(due),
            Err(error) => self.judge(due, Some(error.to_string())),
        }
    }

    fn judge(&mut self, due: Duration, failure: Option<String>) {
        let latency = self.started.elapsed().saturating_sub(due);
        if let Some(queue) = self.queue.as_mut().filter(|_| failure.is_none()) {
            queue.handle_answer(due + latency, due);
        }
        self.recorder.record(latency, failure.is_some());
        self.missed += u64::from(failure.is_some() || latency > self.volley.promise.loosest());
        self.failure = failure.or(self.failure.take());
    }
}
