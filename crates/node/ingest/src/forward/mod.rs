//! Passing telemetry on to the user's collector.
//!
//! An export has been measured and answered by the time it is sent on. When the collector is slow
//! or away, the bounded queue fills and further exports are dropped and counted.

mod args;
mod share;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
pub use args::{Forward, ForwardArgs};
use bytes::Bytes;
use http::header;
use memchr::memmem;
use parking_lot::Mutex;
pub use share::TraceShare;
use tailbound_model::Mono;
use tailbound_transport::{clock, https};
use tokio::sync::Semaphore;

use crate::{
    MAX_EXPORT_BYTES,
    budget::{Held, Lease, Limits},
    request::{Encoding, Signal},
    task::Task,
};

/// Bounds the exports that wait for the collector: about 5 s of a typical host's spans.
const QUEUED: Limits = Limits {
    assured_bytes: 256 << 10,
    task_bytes: MAX_EXPORT_BYTES,
    total_bytes: MAX_EXPORT_BYTES,
};

/// What even a tiny export is charged, so that their number is bounded too.
const LEAST_CHARGE_BYTES: usize = 4 << 10;

const CONCURRENT_POSTS: usize = 8;
const POST_TIMEOUT: Duration = Duration::from_secs(10);

/// The waits before each retry, unless the collector asks for longer. They outlast its restart.
const RETRY_SECONDS: [u64; 5] = [1, 2, 4, 8, 15];
const LONGEST_RETRY_AFTER_SECONDS: u64 = 60;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The queue to the collector.
#[derive(Clone)]
pub(crate) struct Forwarder(Arc<Inner>);

struct Inner {
    to: Forward,
    http: reqwest::Client,
    queued_bytes: Held,
    posts: Semaphore,
    next_warning: Mutex<Mono>,
}

struct Failure {
    reason: anyhow::Error,
    /// The least wait before another try, if one could succeed.
    retry_after_seconds: Option<u64>,
}

impl Forwarder {
    pub fn new(to: Forward) -> Result<Self> {
        let http = https::public_client()?
            .default_headers(to.headers.clone())
            .timeout(POST_TIMEOUT)
            .build()?;
        let (queued_bytes, next_warning) = Default::default();
        let posts = Semaphore::new(CONCURRENT_POSTS);
        Ok(Self(Arc::new(Inner { to, http, queued_bytes, posts, next_warning })))
    }

    /// Queues `export`, or drops it. Never waits.
    pub fn offer(&self, task: &Arc<Task>, signal: Signal, encoding: Encoding, export: Bytes) {
        let export = match signal {
            Signal::Traces if !export.is_empty() => self.0.to.trace_share.of(encoding, export),
            _ => Ok(export),
        };
        let export = match export {
            Ok(export) if export.is_empty() => return,
            Ok(export) => export,
            Err(malformed) => return self.dropped(task, &anyhow!(malformed.0)),
        };
        let mut lease = Lease::new(QUEUED, &task.forwarding_bytes, &self.0.queued_bytes);
        if !lease.grow_to(export.len().max(LEAST_CHARGE_BYTES)) {
            return self.dropped(task, &anyhow!("the collector is not keeping up"));
        }
        let (forwarder, task, export) = (self.clone(), task.clone(), redact(&export, &task.token));
        tokio::spawn(async move {
            match forwarder.deliver(signal, encoding, export).await {
                Ok(()) => task.stats.lock().forwarded_exports += 1,
                Err(reason) => forwarder.dropped(&task, &reason),
            }
            drop(lease);
        });
    }

    async fn deliver(&self, signal: Signal, encoding: Encoding, export: Bytes) -> Result<()> {
        // Held through the waits, so that a collector in trouble gets few requests.
        let _permit = self.0.posts.acquire().await?;
        let mut waits = RETRY_SECONDS.into_iter();
        while let Err(failure) = self.post(signal, encoding, export.clone()).await {
            let (Some(asked), Some(wait)) = (failure.retry_after_seconds, waits.next()) else {
                return Err(failure.reason);
            };
            let wait = Duration::from_secs(wait.max(asked.min(LONGEST_RETRY_AFTER_SECONDS)));
            tokio::time::sleep(wait.mul_f64(rand::random_range(1.0..1.5))).await;
        }
        Ok(())
    }

    async fn post(&self, signal: Signal, encoding: Encoding, export: Bytes) -> Result<(), Failure> {
        let mut url = self.0.to.url.clone();
        url.set_path(&format!("{}{}", url.path().trim_end_matches('/'), signal.http_path()));
        let post = self.0.http.post(url).header(header::CONTENT_TYPE, encoding.content_type());
        let mut response = post.body(export).send().await.map_err(|error| Failure {
            reason: error.without_url().into(),
            retry_after_seconds: Some(0),
        })?;
        // A connection is reused only if its answer was read to the end.
        while let Ok(Some(_)) = response.chunk().await {}
        let status = response.status();
        if status.is_success() {
            return Ok(());
        }
        let asked = response.headers().get(header::RETRY_AFTER);
        let asked = asked.and_then(|seconds| seconds.to_str().ok()?.parse().ok()).unwrap_or(0);
        Err(Failure {
            reason: anyhow!("the collector answered {status}"),
            retry_after_seconds: matches!(status.as_u16(), 429 | 502..=504).then_some(asked),
        })
    }

    fn dropped(&self, task: &Task, reason: &anyhow::Error) {
        task.stats.lock().unforwarded_exports += 1;
        let mut next_warning = self.0.next_warning.lock();
        if clock::now() >= *next_warning {
            *next_warning = clock::now() + WARNING_INTERVAL;
            tracing::warn!("dropping telemetry meant for --otlp-forward: {reason:#}");
        }
    }
}

/// A copy of `export` with the task's token blanked out, in case the task logs its environment.
/// The length stays the same, so the encoding stays valid.
fn redact(export: &[u8], token: &str) -> Bytes {
    let mut copy = export.to_vec();
    for start in memmem::find_iter(export, token) {
        copy[start..][..token.len()].fill(b'*');
    }
    copy.into()
}
