//! What the service does with a request.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use parking_lot::{Mutex, RwLock};

use super::{Kind, Options, delay::Schedule};
use crate::{
    flags::unix_now,
    otlp::{Span, SpanQueue},
    work::{self, Ring},
};

const COLD_EXTRA_COST: f64 = 4.0;
const PAGE: [u8; 4096] = [1; 4096];
const JOURNAL_PAGES: u64 = 256;
/// Time for busy clients to be told to close their connections, and to see a withdrawn endpoint.
const DRAIN_GRACE: Duration = Duration::from_millis(200);

/// A request that would wait longer than this for a worker fails.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);

enum Store {
    None,
    Table(Ring),
    Journal(File),
}

/// The state that all connections share.
pub(super) struct Handler {
    options: Options,
    started: Instant,
    store: Store,
    body: Vec<u8>,
    delay: Mutex<Schedule>,
    /// When each worker is next free, if their number is limited.
    workers: Option<Mutex<Vec<Instant>>>,
    spans: Option<Arc<SpanQueue>>,
    stopping: AtomicBool,
    /// Read while a request is in hand, and written to wait for them all.
    pub(super) busy: RwLock<()>,
}

impl Handler {
    pub(super) fn new(options: Options, spans: Option<Arc<SpanQueue>>) -> anyhow::Result<Self> {
        let store = match options.kind {
            Kind::Cpu | Kind::Reply => Store::None,
            Kind::Cache => Store::Table(Ring::new((options.cache_kib as usize) << 10)),
            Kind::Fsync => Store::Journal(journal().context("writing in the working folder")?),
        };
        let body = match options.kind {
            Kind::Reply => vec![b'.'; usize::from(options.reply_kib) << 10],
            _ => b"ok\n".to_vec(),
        };
        let (started, delay) = (Instant::now(), Mutex::new(options.delay));
        let (stopping, busy) = Default::default();
        let workers = options.workers.map(|count| Mutex::new(vec![started; count.into()]));
        Ok(Self { options, started, store, body, delay, workers, spans, stopping, busy })
    }

    /// The status line and body of the answer.
    pub(super) fn answer(&self, method: &str, target: &str) -> (&'static str, &[u8]) {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        match (method, path) {
            ("GET", "/ready") if self.is_ready() => ("200 OK", b"ready\n"),
            ("GET", "/ready") => ("503 Service Unavailable", b"not ready\n"),
            ("POST", "/delay") => match Schedule::from_query(query, unix_now()) {
                Some(schedule) => {
                    *self.delay.lock() = schedule;
                    ("200 OK", b"set\n")
                }
                None => ("400 Bad Request", b"use /delay?ms=50&share=1&for_ms=2500\n"),
            },
            _ if self.handle(path) => ("200 OK", &self.body),
            _ => ("500 Internal Server Error", b"failed\n"),
        }
    }

    pub(super) fn is_stopping(&self) -> bool {
        self.stopping.load(Ordering::Relaxed)
    }

    /// Returns once no request is in hand; no other will start.
    pub(super) fn drain(&self) {
        self.stopping.store(true, Ordering::Relaxed);
        thread::sleep(DRAIN_GRACE);
        std::mem::forget(self.busy.write());
    }

    fn is_ready(&self) -> bool {
        self.started.elapsed() >= self.options.ready_after && !self.is_stopping()
    }

    /// Does one request's work inside a span, and says whether it succeeded.
    fn handle(&self, path: &str) -> bool {
        let (start, start_unix) = (Instant::now(), unix_now());
        let key = path.strip_prefix("/key/").and_then(|key| key.parse().ok());
        let outcome = self.work(key.unwrap_or_else(rand::random));
        let delay = self.delay.lock().draw(start_unix);
        let wait = self.book_worker(delay);
        thread::sleep(wait.map_or(Duration::ZERO, |wait| wait + delay));

        let failed =
            wait.is_none() || outcome.is_err() || rand::random_bool(self.options.fail_share);
        if let Some(spans) = &self.spans {
            let duration = start.elapsed();
            spans.push(Span { end: start_unix + duration, duration, failed });
        }
        !failed
    }

    /// Takes the next free worker for `length`, and says how long it is until then, unless that is too long.
    fn book_worker(&self, length: Duration) -> Option<Duration> {
        let Some(workers) = &self.workers else { return Some(Duration::ZERO) };
        let (mut workers, now) = (workers.lock(), Instant::now());
        let free = workers.iter_mut().min().filter(|free| **free <= now + LONGEST_QUEUE)?;
        let wait = free.saturating_duration_since(now);
        *free = now + wait + length;
        Some(wait)
    }

    fn work(&self, key: u64) -> io::Result<()> {
        let warmth = self.started.elapsed().div_duration_f64(self.options.warmup).min(1.0);
        let nominal = self.options.work.mul_f64(1.0 + COLD_EXTRA_COST * (1.0 - warmth));
        match &self.store {
            Store::None => work::compute(nominal),
            Store::Table(ring) => ring.walk(key, nominal),
            Store::Journal(file) => {
                work::compute(nominal);
                file.write_all_at(&PAGE, key % JOURNAL_PAGES * PAGE.len() as u64)?;
                file.sync_data()?;
            }
        }
        Ok(())
    }
}

/// A file whose blocks are all allocated, as a database's log is.
fn journal() -> io::Result<File> {
    let file = tempfile::tempfile_in(".")?;
    (0..JOURNAL_PAGES).try_for_each(|page| file.write_all_at(&PAGE, page * PAGE.len() as u64))?;
    file.sync_all()?;
    Ok(file)
}
