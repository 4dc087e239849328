//! The receiver's thread and port, and the registration of tasks.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use parking_lot::Mutex;
use tailbound_model::{JobId, SpanFilter};
use tailbound_requests::Patterns;
use tailbound_transport::{daemon, vital};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::oneshot,
};

use crate::{
    Forward, Losses, Span, Spool, Stats,
    connections::{Connection, Roster},
    counted::Counted,
    export::Intake,
    forward::Forwarder,
    task::Task,
};

/// Connections that have shown no token yet. An exporter shows one within milliseconds.
const MAX_STRANGERS: usize = 512;
/// And they take at most this part of the process's open files.
const STRANGERS_PART: usize = 16;

/// The most that one read takes from a socket, and so about what a busy connection keeps allocated.
const READ_BYTES: usize = 64 << 10;

/// Lets a usual batch cross HTTP/2 without waiting for a window update.
const HTTP2_WINDOW_BYTES: u32 = 1 << 20;

const HTTP2_STREAMS: u32 = 64;

/// Gives connections time to close when the process is out of file descriptors.
const ACCEPT_ERROR_PAUSE: Duration = Duration::from_millis(100);

/// How to run a [`Receiver`].
#[derive(Clone, Debug)]
pub struct Config {
    /// Where to listen. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Where to pass telemetry on to, if anywhere.
    pub forward: Option<Forward>,
    /// A file in which to note the exports that were counted, for the next receiver to read.
    pub counted: Option<PathBuf>,
    /// Where to keep what the collector has not taken, for the next receiver to send.
    pub unforwarded: Option<Spool>,
}

/// A running OTLP receiver. Dropping it closes it.
pub struct Receiver {
    address: SocketAddr,
    intake: Arc<Intake>,
    running: Mutex<Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>>,
}

impl Receiver {
    /// Opens the port, and serves it on a new thread.
    pub fn start(config: Config) -> io::Result<Self> {
        let port = crate::port::listen(config.listen).map_err(|error| {
            let message = format!("cannot listen for OTLP on {}: {error}", config.listen);
            io::Error::new(error.kind(), message)
        })?;
        port.set_nonblocking(true)?;
        let address = port.local_addr()?;
        let forwarder = config.forward.map(|to| Forwarder::new(to, config.unforwarded));
        let forwarder = forwarder.transpose().map_err(io::Error::other)?;
        let counted = config.counted.map(Counted::open).transpose()?.unwrap_or_default();
        let intake = Arc::new(Intake { forwarder, counted, ..Intake::default() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let port = {
            let _inside = runtime.enter();
            TcpListener::from_std(port)
        };
        let (stop, stopped) = oneshot::channel();
        let shared = intake.clone();
        let thread = vital::thread("otlp", move || {
            runtime.spawn(vital::task(accept(port.expect("a new runtime takes a socket"), shared)));
            let _ = runtime.block_on(stopped);
        })?;
        Ok(Self { address, intake, running: Mutex::new(Some((stop, thread))) })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Accepts exports that carry `token`, until the result is dropped. `sink` gets the spans that
    /// pass `filter`, and the SERVER spans that do not, each once, with their export's fingerprint and
    /// before it is answered. It runs on the receiver's thread, so it must not wait.
    pub fn register(
        &self,
        token: &str,
        filter: SpanFilter,
        sink: impl Fn(&[Span], u64) + Send + Sync + 'static,
    ) -> Registration {
        let registration = self.register_held(token, filter, sink);
        registration.release();
        registration
    }

    /// The same, but exports get no answer until [`Registration::release`].
    pub fn register_held(
        &self,
        token: &str,
        filter: SpanFilter,
        sink: impl Fn(&[Span], u64) + Send + Sync + 'static,
    ) -> Registration {
        let task = Arc::new(Task::new(token, filter, Box::new(sink)));
        task.is_held.send_replace(true);
        self.intake.tasks.write().insert(token.into(), task.clone());
        Registration { task, intake: self.intake.clone() }
    }

    /// Takes the fingerprints of exports that the last receiver's sinks had got, and that it may not have
    /// lived to note. Call it once, before any task is registered.
    pub fn recall(&self, exports: &[u64]) {
        self.intake.counted.recall(exports);
    }

    /// Whose exports did not reach the collector.
    pub fn losses(&self) -> Losses {
        self.intake.forwarder.as_ref().map(Forwarder::losses).unwrap_or_default()
    }

    /// Says that every running task is registered. Until then an unknown token is told to retry,
    /// so that tasks lose no spans while a restarted agent adopts them.
    pub fn all_registered(&self) {
        self.intake.all_registered.store(true, Relaxed);
    }

    /// Closes the port and every connection. No sink is called once this has returned.
    pub fn close(&self) {
        if let Some((stop, thread)) = self.running.lock().take() {
            drop(stop);
            let _ = thread.join();
        }
        self.intake.counted.close();
    }

    /// Gives the collector so long to take what was accepted, and leaves the rest for the next
    /// receiver. Close this one first.
    pub async fn hand_over(&self, patience: Duration) {
        if let Some(forwarder) = &self.intake.forwarder {
            forwarder.hand_over(patience).await;
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.close();
    }
}

/// A task's right to export.
pub struct Registration {
    task: Arc<Task>,
    intake: Arc<Intake>,
}

impl Registration {
    /// Lets its exports through to its sink.
    pub fn release(&self) {
        self.task.is_held.send_if_modified(std::mem::take);
    }

    /// Names the job that its lost exports count against, and the class whose connections it shares.
    pub fn belongs_to(&self, job: JobId, is_committed: bool) {
        self.task.owner.get_or_init(|| (job, is_committed));
    }

    /// Takes note of a sampler named in the job's variables, since many leave no mark on their spans.
    pub fn expect_sampling(&self, job_env: &BTreeMap<String, String>) {
        if let Some(share) = crate::env::sampled_share(job_env) {
            self.task.expect_sampling(share);
        }
    }

    /// The patterns of its filter, which its requests at a port are held to as well.
    pub fn patterns(&self) -> &Arc<Patterns> {
        &self.task.filter.patterns
    }

    /// The names or addresses, with their ports, that its spans have called since this was last asked.
    pub fn take_callees(&self) -> Vec<(String, u16)> {
        std::mem::take(&mut self.task.callees.lock().0)
    }

    /// What the task has sent so far.
    pub fn stats(&self) -> Stats {
        self.task.stats.lock().clone()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.release();
        let mut tasks = self.intake.tasks.write();
        // The token may have been registered again since.
        if tasks.get(&self.task.token).is_some_and(|task| Arc::ptr_eq(task, &self.task)) {
            tasks.remove(&self.task.token);
        }
    }
}

async fn accept(port: TcpListener, intake: Arc<Intake>) {
    let mut strangers = Roster::new(MAX_STRANGERS.min(daemon::file_limit() / STRANGERS_PART));
    loop {
        match port.accept().await {
            Ok((socket, _)) => {
                let connection = Arc::new(Connection::default());
                strangers.add(&connection);
                tokio::spawn(serve(socket, connection, intake.clone()));
                // A burst of callers must not displace those that have yet to be read.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                tracing::warn!("cannot accept an OTLP connection: {error}");
                tokio::time::sleep(ACCEPT_ERROR_PAUSE).await;
            }
        }
    }
}

async fn serve(socket: TcpStream, connection: Arc<Connection>, intake: Arc<Intake>) {
    if socket.set_nodelay(true).is_err() {
        return;
    }
    let mut server = auto::Builder::new(TokioExecutor::new());
    // An export that arrived whole counts, even if its sender has stopped waiting for the answer.
    server.http1().max_buf_size(READ_BYTES).half_close(true);
    server
        .http2()
        .initial_stream_window_size(HTTP2_WINDOW_BYTES)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES)
        .max_frame_size(READ_BYTES as u32)
        .max_concurrent_streams(HTTP2_STREAMS);
    let service = service_fn(|request| {
        let (intake, connection) = (intake.clone(), connection.clone());
        async move { Ok::<_, Infallible>(intake.answer(request, &connection).await) }
    });
    tokio::select! {
        // A connection that breaks is its client's to retry.
        _ = server.serve_connection(TokioIo::new(socket), service) => {}
        () = connection.displaced() => {}
    }
}
