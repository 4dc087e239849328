//! An open-loop HTTP client.
//!
//! Requests fall due on a schedule that ignores the answers, and each is timed from when it was
//! due, so a stall is charged to every request that it delays. Errors and timeouts count as late.

mod command;
mod connection;
mod driver;
mod follow;
mod plan;

use std::{
    net::SocketAddr,
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

pub use command::Options;
pub(crate) use command::run;
pub use follow::follow;
use parking_lot::Mutex;
pub use plan::{Plan, Shape};
use tailbound_sketch::Summary;

struct Shared {
    replicas: Mutex<Vec<Option<SocketAddr>>>,
    /// Requests due after this are not sent.
    end: Mutex<Duration>,
    windows: Mutex<Vec<Summary>>,
    lags: Mutex<Vec<Duration>>,
}

/// Sends a [`Plan`] from a thread of its own, until it is finished or dropped.
pub struct Client {
    started: Instant,
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Client {
    /// Starts sending to `endpoints`. While there are none, requests fail.
    pub fn start(plan: Plan, endpoints: Vec<SocketAddr>) -> Self {
        Self::start_share(plan, endpoints.into_iter().map(Some).collect())
    }

    /// Starts as one of several clients that split a plan by replica. Requests for a replica given
    /// as `None` are left to another client.
    pub fn start_share(plan: Plan, replicas: Vec<Option<SocketAddr>>) -> Self {
        crate::stalls::reserve_descriptors();
        let (replicas, end) = (Mutex::new(replicas), Mutex::new(Duration::MAX));
        let (windows, lags) = Default::default();
        let shared = Arc::new(Shared { replicas, end, windows, lags });
        let (started, theirs) = (Instant::now(), Arc::clone(&shared));
        let thread = thread::spawn(move || driver::Driver::new(&plan, &theirs, started).run());
        Self { started, shared, thread: Some(thread) }
    }

    /// Sends new requests to `endpoints`. Those already sent elsewhere run to their end.
    pub fn set_endpoints(&self, endpoints: Vec<SocketAddr>) {
        self.set_share(endpoints.into_iter().map(Some).collect());
    }

    /// [`Self::set_endpoints`] for a client started with [`Self::start_share`].
    pub fn set_share(&self, replicas: Vec<Option<SocketAddr>>) {
        *self.shared.replicas.lock() = replicas;
    }

    /// One summary for each second since the start whose requests have all ended.
    pub fn windows(&self) -> Vec<Summary> {
        self.windows_from(0)
    }

    /// [`Self::windows`] without the first `skip`.
    pub fn windows_from(&self, skip: usize) -> Vec<Summary> {
        self.shared.windows.lock().iter().skip(skip).cloned().collect()
    }

    /// For each second since the start, the longest that the client itself was late with a request.
    pub fn lags(&self) -> Vec<Duration> {
        self.shared.lags.lock().clone()
    }

    /// Sends nothing that is due more than `time` after the start.
    pub fn end_after(&self, time: Duration) {
        let mut end = self.shared.end.lock();
        *end = time.min(*end);
    }

    /// Stops sending, waits for the answers, and returns every window. The last may be short.
    pub fn finish(mut self) -> Vec<Summary> {
        self.end_after(self.started.elapsed());
        if let Some(Err(panic)) = self.thread.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
        self.windows()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.end_after(self.started.elapsed());
    }
}
