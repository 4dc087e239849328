//! Span export over OTLP/HTTP, set up from the standard `OTEL_*` variables alone.

mod encode;
mod post;

use std::{
    env, io, mem,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, bail};
pub(crate) use encode::{Encoder, Span};
use parking_lot::{Condvar, Mutex};
use percent_encoding::percent_decode_str;
use post::Poster;

/// The answers that the OTLP specification says to retry.
const RETRYABLE: [u16; 4] = [429, 502, 503, 504];
/// Doubling from 100 ms, seven tries outlast a receiver's restart of 6 s.
const TRIES: u32 = 7;

/// Sends batches of spans, one at a time.
pub(crate) struct Exporter {
    url: String,
    poster: Poster,
    encoder: Encoder,
    /// How the sending went of a batch whose answer has not been read.
    pending: Option<io::Result<()>>,
}

impl Exporter {
    /// `None` if no endpoint is set.
    pub(crate) fn from_env() -> anyhow::Result<Option<Self>> {
        if env::var("OTEL_SDK_DISABLED").is_ok_and(|value| value.eq_ignore_ascii_case("true")) {
            return Ok(None);
        }
        let base = env::var("OTEL_EXPORTER_OTLP_ENDPOINT");
        let Ok(url) = env::var("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .or(base.map(|base| format!("{}/v1/traces", base.trim_end_matches('/'))))
        else {
            return Ok(None);
        };
        let decode = |text: &str| percent_decode_str(text.trim()).decode_utf8_lossy().into_owned();
        let headers = env::var("OTEL_EXPORTER_OTLP_HEADERS").unwrap_or_default();
        let headers = headers.split(',').filter_map(|header| header.split_once('='));
        let headers: String = headers
            .map(|(name, value)| format!("{}: {}\r\n", decode(name), decode(value)))
            .chain(["content-type: application/x-protobuf\r\n".into()])
            .collect();
        let timeout = Duration::from_millis(number("OTEL_EXPORTER_OTLP_TIMEOUT", 10_000));
        let service = env::var("OTEL_SERVICE_NAME").unwrap_or_else(|_| "unknown_service".into());
        let poster = Poster::new(&url, &headers, timeout)?;
        Ok(Some(Self { url, poster, encoder: Encoder::new(&service), pending: None }))
    }

    /// Finishes the batch before, and sends `spans` without waiting for the answer.
    pub(crate) fn begin(&mut self, spans: &[Span]) -> anyhow::Result<()> {
        self.finish()?;
        self.encoder.encode(spans);
        self.pending = Some(self.poster.send(self.encoder.request()));
        Ok(())
    }

    /// Reads the last batch's answer, repeating the same bytes while the failure is one to retry.
    pub(crate) fn finish(&mut self) -> anyhow::Result<()> {
        let Some(mut sent) = self.pending.take() else { return Ok(()) };
        let mut tries = 1;
        loop {
            match sent.and_then(|()| self.poster.status()) {
                Ok(..400) => return Ok(()),
                Ok(status) if tries == TRIES || !RETRYABLE.contains(&status) => {
                    bail!("{} refused the spans with status {status}", self.url)
                }
                Err(error) if tries == TRIES => return Err(error).context(self.url.clone()),
                Ok(_) | Err(_) => thread::sleep(Duration::from_millis(50 << tries)),
            }
            (tries, sent) = (tries + 1, self.poster.send(self.encoder.request()));
        }
    }
}

fn number(variable: &str, default: u64) -> u64 {
    env::var(variable).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

/// The SDKs' batch span processor: a bounded queue that is exported when a batch is full or due.
pub(crate) struct SpanQueue {
    state: Mutex<Queued>,
    wake: Condvar,
    capacity: usize,
    batch: usize,
}

#[derive(Default)]
struct Queued {
    spans: Vec<Span>,
    closed: bool,
}

impl SpanQueue {
    /// Starts the export thread, which ends after [`Self::close`].
    pub(crate) fn start(mut exporter: Exporter) -> (Arc<Self>, JoinHandle<()>) {
        let delay = Duration::from_millis(number("OTEL_BSP_SCHEDULE_DELAY", 5000));
        let queue = Arc::new(Self {
            state: Mutex::default(),
            wake: Condvar::new(),
            capacity: number("OTEL_BSP_MAX_QUEUE_SIZE", 2048) as usize,
            batch: number("OTEL_BSP_MAX_EXPORT_BATCH_SIZE", 512).max(1) as usize,
        });
        let source = Arc::clone(&queue);
        let thread = thread::spawn(move || {
            while let Some(spans) = source.next(delay) {
                for batch in spans.chunks(source.batch) {
                    if let Err(error) = exporter.begin(batch).and_then(|()| exporter.finish()) {
                        tracing::warn!("dropped {} spans: {error:#}", batch.len());
                    }
                }
            }
        });
        (queue, thread)
    }

    /// Queues `span`, or drops it if the queue is full.
    pub(crate) fn push(&self, span: Span) {
        let mut state = self.state.lock();
        if state.spans.len() < self.capacity {
            state.spans.push(span);
        }
        if state.spans.len() == self.batch {
            self.wake.notify_one();
        }
    }

    /// Has what is queued exported now, and the thread end.
    pub(crate) fn close(&self) {
        self.state.lock().closed = true;
        self.wake.notify_one();
    }

    fn next(&self, delay: Duration) -> Option<Vec<Span>> {
        let mut state = self.state.lock();
        self.wake.wait_while_for(&mut state, |s| !s.closed && s.spans.len() < self.batch, delay);
        (!state.closed || !state.spans.is_empty()).then(|| mem::take(&mut state.spans))
    }
}
