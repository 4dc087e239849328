//! Span export over OTLP/HTTP, set up from the standard `OTEL_*` variables alone.

mod encode;

use std::{
    env, mem,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, bail};
pub(crate) use encode::{Encoder, Span};
use parking_lot::{Condvar, Mutex};
use percent_encoding::percent_decode_str;

/// The answers that the OTLP specification says to retry.
const RETRYABLE: [u16; 4] = [429, 502, 503, 504];
/// Doubling from 100 ms, seven tries outlast a receiver's restart of 6 s.
const TRIES: u32 = 7;

/// Sends batches of spans, one at a time.
pub(crate) struct Exporter {
    http: ureq::Agent,
    url: String,
    headers: Vec<(String, String)>,
    encoder: Encoder,
}

impl Exporter {
    /// `None` if no endpoint is set.
    pub(crate) fn from_env() -> Option<Self> {
        let base = env::var("OTEL_EXPORTER_OTLP_ENDPOINT");
        let url = env::var("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
            .or(base.map(|base| format!("{}/v1/traces", base.trim_end_matches('/'))))
            .ok()?;
        let decode = |text: &str| percent_decode_str(text.trim()).decode_utf8_lossy().into_owned();
        let headers = env::var("OTEL_EXPORTER_OTLP_HEADERS").unwrap_or_default();
        let headers = headers.split(',').filter_map(|header| header.split_once('='));
        let service = env::var("OTEL_SERVICE_NAME").unwrap_or_else(|_| "unknown_service".into());
        Some(Self {
            http: http_client(Duration::from_millis(number("OTEL_EXPORTER_OTLP_TIMEOUT", 10_000))),
            url,
            headers: headers.map(|(name, value)| (decode(name), decode(value))).collect(),
            encoder: Encoder::new(&service),
        })
    }

    /// Sends `spans`, repeating the same bytes while the failure is one to retry.
    pub(crate) fn export(&mut self, spans: &[Span]) -> anyhow::Result<()> {
        let body = self.encoder.encode(spans);
        let mut tries = 0;
        loop {
            let mut request = self.http.post(&self.url).content_type("application/x-protobuf");
            for (name, value) in &self.headers {
                request = request.header(name, value);
            }
            tries += 1;
            match request.send(body).and_then(|mut answer| answer.body_mut().read_to_vec()) {
                Ok(_) => return Ok(()),
                Err(ureq::Error::StatusCode(status)) if !RETRYABLE.contains(&status) => {
                    bail!("{} refused the spans with status {status}", self.url)
                }
                Err(error) if tries == TRIES => return Err(error).context(self.url.clone()),
                Err(_) => thread::sleep(Duration::from_millis(50 << tries)),
            }
        }
    }
}

/// A client for plain HTTP that goes through no proxy.
pub(crate) fn http_client(timeout: Duration) -> ureq::Agent {
    // A limit on the whole call would cost a resolver thread for every request.
    let config = ureq::Agent::config_builder().proxy(None).timeout_connect(Some(timeout));
    let config = config.timeout_send_body(Some(timeout)).timeout_recv_response(Some(timeout));
    config.timeout_recv_body(Some(timeout)).build().into()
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
                    if let Err(error) = exporter.export(batch) {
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
