//! Runs one replica's load test, step by step, within the room that its neighbours leave.

use std::{
    net::SocketAddr,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tailbound_guard::Guard;
use tailbound_isolation::{TaskGroup, WorkerCounter};
use tailbound_lifecycle::{LoadSearch, Step, StepOutcome};
use tailbound_model::{Origin, Point, Profile, Promise, Quantile};
use tailbound_sketch::Summary;
use tailbound_wire::{TestEnd, TestOrder};

use super::sender::{Sender, Volley};

/// A thread sends this many requests a second at most, and there are up to this many.
const THREAD_RATE: f32 = 15_000.0;
const MAX_THREADS: usize = 8;
/// Threads that are busier than this are themselves the limit.
const BUSY_SENDER: f32 = 0.9;
/// How often a step's CPU and its neighbours are looked at, and over how long CPU is averaged at least.
const LOOK_EVERY: Duration = Duration::from_millis(50);
const CPU_SPAN: Duration = Duration::from_millis(300);
/// A step ends early once this many times the requests that may miss have done so. Ending it sooner
/// would hide how bad it was.
const HOPELESS: f32 = 10.0;
/// The pause after a miss, in which the replica works off what was given up.
const REST: Duration = Duration::from_millis(200);
/// How long a step waits for its neighbours to recover.
const RECOVERY_WAIT: Duration = Duration::from_secs(5);

/// The cores that a test may use, sender included. `None` once it is called off.
pub(super) type Room = Arc<Mutex<Option<f32>>>;

pub(super) struct Trial {
    pub(super) order: Arc<TestOrder>,
    pub(super) promise: Promise,
    pub(super) warmup: Duration,
    pub(super) address: SocketAddr,
    pub(super) group: TaskGroup,
    pub(super) guard: Guard,
    pub(super) room: Room,
}

impl Trial {
    /// Blocks until the test is over. Returns nothing if it was called off.
    pub(super) fn run(&self) -> Option<(Profile, TestEnd)> {
        let (path, address) = (&self.order.http, self.address);
        let url = reqwest::Url::parse(&format!(
            "http://{address}/{}",
            path.strip_prefix('/').unwrap_or(path)
        ));
        let url = match url {
            Ok(url) => url,
            Err(error) => return Some((Profile::default(), TestEnd::Failing(error.to_string()))),
        };
        let query = url.query().map(|query| format!("?{query}")).unwrap_or_default();
        let request = format!(
            "GET {}{query} HTTP/1.1\r\nHost: {address}\r\nUser-Agent: tailbound-load-test\r\nAccept: */*\r\n\r\n",
            url.path()
        );
        let rarity = 1.0 - self.promise.targets.last()?.quantile.share() as f32;
        let mut search = LoadSearch::new(self.order.rate, rarity, self.warmup);
        if let Some(limit) = self.order.shared {
            search = search.sharing(limit, self.promise.targets.iter().map(|it| it.latency).min()?);
        }
        let started = Instant::now();
        let (mut senders, mut workers) = (Vec::new(), WorkerCounter::default());
        while let Some(step) = search.next_step() {
            let waited = Instant::now();
            while self.neighbours_object() && waited.elapsed() < RECOVERY_WAIT {
                thread::sleep(LOOK_EVERY);
            }
            let outcome = self.take(step, request.as_bytes(), &mut senders)?;
            tracing::debug!(task = %self.group.key().task, ?outcome, "a step of a load test");
            workers.sample(&self.group.recent_pids());
            if !outcome.point.held {
                thread::sleep(REST);
            }
            search.handle_step(started.elapsed(), outcome);
        }
        let (points, end) = search.finish();
        Some((
            Profile {
                points,
                workers: workers.workers(),
                random_arrivals: true,
                ..Profile::default()
            },
            end,
        ))
    }

    fn neighbours_object(&self) -> bool {
        self.guard.stats().strained
    }

    fn take(&self, step: Step, request: &[u8], senders: &mut Vec<Sender>) -> Option<StepOutcome> {
        let threads = ((step.rate / THREAD_RATE).ceil() as usize).clamp(1, MAX_THREADS);
        senders.resize_with(threads, Sender::default);
        let rate = step.rate / threads as f32;
        let allowed = 1.0 - self.promise.targets.first()?.quantile.share() as f32;
        let volley = Volley {
            address: self.address,
            request,
            promise: &self.promise,
            rate,
            length: Duration::from_secs_f32(step.seconds),
            slow: step.slow,
            hopeless: (HOPELESS * allowed * rate * step.seconds) as u64 + 5,
            stop: self.neighbours_object().into(),
            cpu: 0.into(),
        };
        let cpu = || self.group.cpu_time().unwrap_or_default().as_secs_f32();
        let (started, before) = (Instant::now(), self.group.cpu_time().unwrap_or_default());
        let used =
            || ((cpu() - before.as_secs_f32()).max(0.0), volley.cpu.load(Relaxed) as f32 / 1e6);
        let mut spoiled = volley.stop.load(Relaxed).then_some(TestEnd::Neighbours);
        let sent: Vec<_> = thread::scope(|scope| {
            let running: Vec<_> =
                senders.iter_mut().map(|it| scope.spawn(|| it.send(&volley))).collect();
            while !running.iter().all(|thread| thread.is_finished()) {
                thread::sleep(LOOK_EVERY / 5);
                let ((task, own), room) = (used(), self.room.lock().unwrap_or(0.0));
                if task + own >= room * started.elapsed().max(CPU_SPAN).as_secs_f32() {
                    spoiled = Some(TestEnd::Room);
                } else if self.neighbours_object() {
                    spoiled = Some(TestEnd::Neighbours);
                }
                volley.stop.fetch_or(spoiled.is_some(), Relaxed);
            }
            running.into_iter().filter_map(|thread| thread.join().ok()).collect()
        });
        let (seconds, (task, own), room) =
            (started.elapsed().as_secs_f32(), used(), (*self.room.lock())?);
        let requests: Summary = sent.iter().map(|sent| &sent.requests).collect();
        let held = !requests.is_breach() && !volley.stop.load(Relaxed);
        let failure = sent.into_iter().find_map(|sent| sent.failure);
        let fullness = (task + own) / seconds / room;
        let spoiled = spoiled.or(match failure {
            Some(failure) if requests.errors() == requests.count() => {
                Some(TestEnd::Failing(format!("GET {}: {failure}", self.order.http)))
            }
            _ if held => None,
            _ if own > BUSY_SENDER * seconds * threads as f32 => Some(TestEnd::Bound),
            // Beyond its reservation it yields to its neighbours, so the miss may be theirs.
            _ => (fullness > 0.7).then_some(TestEnd::Room),
        });
        let point = self.point(step, &requests, task, held);
        let served = (requests.count() - requests.errors()) as f32 / seconds;
        Some(StepOutcome { point, served, fullness, spoiled })
    }

    fn point(
        &self,
        Step { rate, seconds, .. }: Step,
        requests: &Summary,
        cpu: f32,
        held: bool,
    ) -> Point {
        let at = |quantile| requests.quantile(quantile).unwrap_or_default();
        let tails =
            self.promise.targets.iter().map(|it| at(it.quantile).div_duration_f32(it.latency));
        let (tail, count) = (tails.fold(0.0, f32::max), requests.count().max(1) as f32);
        Point {
            rate,
            cores: cpu / count * rate,
            mean: requests.sum().as_secs_f32() / count,
            p50: at(Quantile::P50).as_secs_f32(),
            p90: at(Quantile(900_000)).as_secs_f32(),
            tail: if held { tail.min(1.0) } else { tail.max(1.0) },
            held,
            seconds,
            cold: 1.0,
            origin: Origin::LoadTest,
            at: 0,
            total: 0.0,
            pressure: 0.0,
        }
    }
}
