//! Holds each request to its share of a proxy's places and memory, as [`Shares`] decides.
//!
//! A place comes with small buffers. A request that needs a large one takes that too, from shares of
//! their own. Without it, a body goes on in small steps. An HTTP/2 window cannot be taken back, so a
//! stream that has filled one without leave is cut off.

use std::{
    io,
    pin::{Pin, pin},
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use tailbound_routing::{Claim, Jobs, Place, Refusal, Shares};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio_util::sync::CancellationToken;

/// How many requests may have large buffers. Each may then hold about 512 KiB.
const LARGE_BUFFERS: usize = 256;
/// How many HTTP/2 windows may be full. Each holds up to 256 KiB.
const FULL_WINDOWS: usize = 1024;
/// Just under the size at which hyper begins to grow its buffer.
pub(crate) const SMALL_READ: usize = 8000;

/// A handle on one kind of place.
#[derive(Clone)]
pub(crate) struct Seats(Arc<Mutex<Shares<CancellationToken>>>);

/// One place, until it is dropped.
pub(crate) struct Seat {
    of: Seats,
    place: Place,
}

impl Seats {
    fn new(total: usize) -> Self {
        Self(Arc::new(Mutex::new(Shares::new(total))))
    }

    pub fn take(&self, claim: Claim) -> Result<Seat, Refusal> {
        let (place, stalled) = self.0.lock().admit(claim)?;
        stalled.iter().for_each(CancellationToken::cancel);
        Ok(Seat { of: self.clone(), place })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.of.0.lock().release(self.place);
    }
}

/// All that one proxy shares out.
pub(crate) struct Gate {
    /// Only a router knows a connection's job.
    pub connections: Seats,
    pub requests: Seats,
    large_buffers: Seats,
    full_windows: Seats,
}

impl Gate {
    pub fn new(connections: usize, requests: usize) -> Arc<Self> {
        let [connections, requests, large_buffers, full_windows] =
            [connections, requests, LARGE_BUFFERS, FULL_WINDOWS].map(Seats::new);
        Arc::new(Self { connections, requests, large_buffers, full_windows })
    }

    pub fn set_jobs(&self, jobs: Jobs) {
        for seats in [&self.connections, &self.requests, &self.large_buffers, &self.full_windows] {
            seats.0.lock().set_jobs(jobs);
        }
    }
}

/// What one request holds. Whatever keeps any of its bytes keeps a reference.
pub(crate) struct Pass {
    /// Ends its HTTP/2 stream, or its HTTP/1 connection.
    cut: CancellationToken,
    admitted: OnceLock<(Arc<Gate>, Claim, Seat)>,
    large_buffers: OnceLock<Seat>,
    is_stalled: AtomicBool,
}

impl Pass {
    /// It holds nothing yet.
    pub fn new(cut: CancellationToken) -> Arc<Self> {
        let (admitted, large_buffers, is_stalled) = Default::default();
        Arc::new(Self { cut, admitted, large_buffers, is_stalled })
    }

    pub fn admit(&self, gate: &Arc<Gate>, claim: Claim) -> Result<(), Refusal> {
        let seat = gate.requests.take(claim)?;
        self.admitted.get_or_init(|| (gate.clone(), claim, seat));
        Ok(())
    }

    /// Present once it is admitted.
    pub fn claim(&self) -> Option<Claim> {
        self.admitted.get().map(|(_, claim, _)| *claim)
    }

    /// Whether the proxy has ended it to make room.
    pub fn is_cut(&self) -> bool {
        self.cut.is_cancelled()
    }

    pub async fn until_cut(&self) {
        self.cut.cancelled().await;
    }

    /// While its client keeps it waiting, it makes way for a request that would be refused.
    pub fn set_stalled(&self, is_stalled: bool) {
        if let Some((.., Seat { of, place })) = self.admitted.get()
            && self.is_stalled.load(Relaxed) != is_stalled
        {
            let mut shares = of.0.lock();
            self.is_stalled.store(is_stalled, Relaxed);
            shares.set_stalled(*place, is_stalled.then(|| self.cut.clone()));
        }
    }

    /// Pays for an HTTP/2 window that has filled, or else is cut.
    pub fn cover_window(&self) -> Option<Seat> {
        let (gate, claim, _) = self.admitted.get()?;
        gate.full_windows.take(*claim).inspect_err(|_| self.cut.cancel()).ok()
    }

    /// Takes them if it can.
    pub fn has_large_buffers(&self) -> bool {
        let take = || {
            let (gate, claim, _) = self.admitted.get()?;
            gate.large_buffers.take(*claim).ok().map(|seat| self.large_buffers.get_or_init(|| seat))
        };
        self.large_buffers.get().or_else(take).is_some()
    }
}

/// Tells an HTTP/1 connection's socket whose bytes it carries.
#[derive(Clone, Default)]
pub(crate) struct Lane(Arc<Mutex<Weak<Pass>>>);

impl Lane {
    pub fn give_to(&self, pass: &Arc<Pass>) {
        *self.0.lock() = Arc::downgrade(pass);
    }

    /// Whether the last request that it was given to is still in progress.
    pub fn is_in_use(&self) -> bool {
        self.0.lock().strong_count() > 0
    }
}

/// Keeps a socket's reads small, and so the buffers that they pass through, unless their request may
/// have large ones.
pub(crate) struct Throttle {
    lane: Lane,
    was_full: bool,
}

impl Throttle {
    pub fn new(lane: Lane) -> Self {
        Self { lane, was_full: false }
    }

    pub fn poll_read(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let pass = self.was_full.then(|| self.lane.0.lock().upgrade()).flatten();
        let before = buffer.filled().len();
        ready!(match pass.is_some_and(|it| it.has_large_buffers()) {
            true => Pin::new(stream).poll_read(context, buffer),
            false => pin!(stream.take(SMALL_READ as u64)).poll_read(context, buffer),
        })?;
        self.was_full = buffer.filled().len() - before >= SMALL_READ;
        Poll::Ready(Ok(()))
    }
}
