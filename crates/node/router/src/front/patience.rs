//! How long a client may keep the gateway waiting. The time that a replica takes never counts.

use std::{
    os::fd::RawFd,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};

use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tailbound_routing::Claim;
use tailbound_transport::crowd::{Busy, Connection};
use tokio::time::Instant;

use super::head::MAX_HEAD_BYTES;
use crate::{
    gate::{Pass, Seat, Seats},
    socket::{has_peer_left, owes_bytes, tcp_info},
};

/// For the TLS handshake, and again for the head of the first request.
pub(super) const GREETING_LIMIT: Duration = Duration::from_secs(10);
/// From an answer to the end of the next head. Load balancers commonly reuse a connection for 60 s.
const IDLE_LIMIT: Duration = Duration::from_secs(75);
/// For the next part of a body to be sent, or read.
const STALL_LIMIT: Duration = Duration::from_secs(60);
/// A client that has taken this many bytes has read a part. Answers to its pings are fewer.
const PART_BYTES: u64 = 4096;
pub(crate) const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// What one client's connection is waiting for.
pub(super) struct Visit {
    pub place: Arc<Connection>,
    /// Open for as long as [`Self::look`] is called.
    socket: RawFd,
    requests: Seats,
    state: Mutex<State>,
    /// Each [`Unwritten`] holds a reference.
    unwritten: Arc<()>,
}

struct State {
    open: Vec<Weak<Exchange>>,
    /// Absent while the connection may be closed to make room.
    busy: Option<Busy>,
    /// When the next request is overdue, if none is open.
    due: Instant,
    /// What was read while no request was open.
    head: Vec<u8>,
    is_tunnel: bool,
    is_http2: bool,
    /// The bytes that the client had taken when it last read a part.
    taken: u64,
    /// Whether an answer has been handed over whole. Its end may wait in our buffers for long after.
    has_answered: bool,
    /// The last request that had a place.
    last: Option<(Claim, Weak<Pass>)>,
    /// Another place for that request, while the client reads what is left of it in the kernel.
    tail: Option<Seat>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Stay,
    /// No request is open, and the next is overdue.
    Idle,
    /// Some requests have stalled, and others have not.
    Finish,
    Close,
}

impl Visit {
    pub fn new(place: Arc<Connection>, socket: RawFd, requests: Seats) -> Arc<Self> {
        let (open, busy, head, is_tunnel, is_http2, taken, has_answered, last, tail) =
            Default::default();
        let due = Instant::now() + GREETING_LIMIT;
        let state = Mutex::new(State {
            open,
            busy,
            due,
            head,
            is_tunnel,
            is_http2,
            taken,
            has_answered,
            last,
            tail,
        });
        Arc::new(Self { place, socket, requests, state, unwritten: Arc::default() })
    }

    /// Also returns the bytes of the request's head, unless the client sent it early.
    pub fn begin(self: &Arc<Self>, pass: Arc<Pass>) -> (Arc<Exchange>, Vec<u8>) {
        let (upload, download) = Default::default();
        let exchange = Arc::new(Exchange { visit: self.clone(), upload, download, pass });
        let mut state = self.state.lock();
        state.tail = None;
        state.open.push(Arc::downgrade(&exchange));
        state.busy.get_or_insert_with(|| self.place.busy());
        (exchange, std::mem::take(&mut state.head))
    }

    /// Call it every [`LOOK_INTERVAL`]. A client that has stalled for that long makes way if need be.
    pub fn look(&self) -> Verdict {
        let open = self.state.lock().open.clone();
        // hyper does not read on to the end of a connection while it holds a pipelined request.
        if !open.is_empty() && has_peer_left(self.socket) {
            return Verdict::Close;
        }
        if self.has_read_a_part() {
            open.iter().filter_map(Weak::upgrade).for_each(|it| it.download.start_over());
        }
        let waits = Vec::from_iter(open.iter().filter_map(Weak::upgrade).map(|it| {
            let waited = it.upload.waited().max(it.download.waited());
            it.pass.set_stalled(waited >= LOOK_INTERVAL);
            waited
        }));
        let mut state = self.state.lock();
        let is_reading = (state.has_answered || !state.open.is_empty()) && self.holds_bytes();
        let is_busy = match waits.iter().min() {
            Some(least) => *least < LOOK_INTERVAL,
            // `due` was set at the answer's end, or when the client last read a part.
            None if state.open.is_empty() => {
                let tail = state.tail.take();
                is_reading
                    && Instant::now() + IDLE_LIMIT < state.due + LOOK_INTERVAL
                    && self.seat_tail(&mut state, tail)
            }
            None => true,
        };
        if is_busy {
            state.busy.get_or_insert_with(|| self.place.busy());
        } else {
            state.busy = None;
            self.place.set_reading(is_reading);
        }
        let (Some(least), Some(most)) = (waits.iter().min(), waits.iter().max()) else {
            let is_idle = state.open.is_empty() && state.due <= Instant::now();
            // HTTP/1 has no way to finish a request whose head has not come.
            let is_midway = !state.head.is_empty() && !state.is_http2;
            return match (is_idle, is_midway) {
                (false, _) => Verdict::Stay,
                (true, false) => Verdict::Idle,
                (true, true) => Verdict::Close,
            };
        };
        match (*least >= STALL_LIMIT, *most >= STALL_LIMIT) {
            (true, _) => Verdict::Close,
            (false, true) => Verdict::Finish,
            (false, false) => Verdict::Stay,
        }
    }

    /// A busy connection never makes way, so it must be within some job's and client's share.
    fn seat_tail(&self, state: &mut State, held: Option<Seat>) -> bool {
        let Some((claim, pass)) = &state.last else { return false };
        if pass.strong_count() == 0 {
            state.tail = held.or_else(|| self.requests.take(*claim).ok());
        }
        pass.strong_count() > 0 || state.tail.is_some()
    }

    /// Whether a reset would now cost the client bytes, which wait in the kernel or in hyper.
    fn holds_bytes(&self) -> bool {
        owes_bytes(self.socket) || Arc::strong_count(&self.unwritten) > 1
    }

    /// Asks the kernel, which may hold megabytes, and wakes a writer only once much of that has left.
    fn has_read_a_part(&self) -> bool {
        let (taken, mut state) = (tcp_info(self.socket).tcpi_bytes_acked, self.state.lock());
        let has_read = taken >= state.taken + PART_BYTES;
        if has_read {
            state.taken = taken;
            if state.has_answered {
                state.due = Instant::now() + IDLE_LIMIT;
            }
        }
        has_read
    }

    /// Keeps a copy of each head. hyper drops a `Content-Length` that comes with `Transfer-Encoding`,
    /// and only the copy shows that a request had both.
    pub fn note_read(&self, bytes: &[u8]) {
        let mut state = self.state.lock();
        if state.open.is_empty()
            && !state.is_tunnel
            && !state.is_http2
            && state.head.len() < MAX_HEAD_BYTES
        {
            state.head.extend_from_slice(bytes);
        }
    }

    pub fn set_http2(&self, is_http2: bool) {
        self.state.lock().is_http2 = is_http2;
    }

    /// HTTP has ended. If the connection lives on it is a tunnel, which never makes way.
    pub fn leave_to_tunnel(&self) {
        let mut state = self.state.lock();
        state.is_tunnel = true;
        state.busy.get_or_insert_with(|| self.place.busy());
    }

    /// Its place is wanted. It keeps that if its client is still sending or reading.
    pub fn make_way(&self) -> Verdict {
        let verdict = self.look();
        if self.state.lock().busy.is_none() {
            return Verdict::Close;
        }
        self.place.decline();
        verdict
    }
}

/// One request, until both of its bodies have passed.
pub(crate) struct Exchange {
    visit: Arc<Visit>,
    pub upload: Wait,
    download: Wait,
    pub(super) pass: Arc<Pass>,
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let mut state = self.visit.state.lock();
        state.open.retain(|it| it.strong_count() > 0);
        state.has_answered = true;
        state.last = self.pass.claim().map(|claim| (claim, Arc::downgrade(&self.pass)));
        if state.open.is_empty() && !state.is_tunnel {
            (state.busy, state.due) = (None, Instant::now() + IDLE_LIMIT);
        }
    }
}

/// Since when one body has waited for the client.
#[derive(Default)]
pub(crate) struct Wait(Mutex<Option<Instant>>);

impl Wait {
    pub fn set_waiting(&self, is_waiting: bool) {
        let mut since = self.0.lock();
        *since = is_waiting.then(|| since.unwrap_or_else(Instant::now));
    }

    fn start_over(&self) {
        self.0.lock().iter_mut().for_each(|since| *since = Instant::now());
    }

    fn waited(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }
}

/// Part of an answer. In HTTP/2 it may wait for the client's window long after its body has ended.
#[derive(Default)]
pub(super) struct Unwritten {
    bytes: Bytes,
    _counted: Option<Arc<()>>,
}

impl Buf for Unwritten {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}

/// An answer's body. hyper asks for the next frame when the client has made room for it.
pub(super) struct Watched<B> {
    pub body: B,
    pub exchange: Arc<Exchange>,
    /// A gRPC stream may go unread for any time.
    pub is_timed: bool,
}

impl<B: Body<Data = Bytes> + Unpin> Body for Watched<B> {
    type Data = Unwritten;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Unwritten>, B::Error>>> {
        let polled = Pin::new(&mut self.body).poll_frame(context);
        self.exchange.pass.set_stalled(false);
        self.exchange.download.set_waiting(self.is_timed && polled.is_ready());
        let count =
            |bytes| Unwritten { bytes, _counted: Some(self.exchange.visit.unwritten.clone()) };
        polled.map_ok(|frame| frame.map_data(count))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl<B> Drop for Watched<B> {
    fn drop(&mut self) {
        self.exchange.download.set_waiting(false);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
        os::fd::AsRawFd,
    };

    use tailbound_transport::crowd::Connections;
    use tokio::time::advance;

    use super::*;
    use crate::gate::Gate;

    #[tokio::test(start_paused = true)]
    async fn a_client_is_not_idle_while_it_reads_the_end_of_an_answer() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut gateway, connections) = (listener.accept().unwrap().0, Connections::new(1));
        let visit = Visit::new(
            connections.admit().await,
            gateway.as_raw_fd(),
            Gate::new(0, 1).requests.clone(),
        );
        let mut read_a_part = || {
            gateway.write_all(&[0; PART_BYTES as usize]).unwrap();
            client.read_exact(&mut [0; PART_BYTES as usize]).unwrap();
            // This byte carries the acknowledgement.
            client.write_all(&[0]).unwrap();
            gateway.read_exact(&mut [0]).unwrap();
        };
        advance(GREETING_LIMIT).await;
        read_a_part();
        assert_eq!(visit.look(), Verdict::Idle, "a handshake is no answer");

        drop(visit.begin(Pass::new(Default::default())));
        for _ in 0..3 {
            advance(STALL_LIMIT).await;
            read_a_part();
            assert_eq!(visit.look(), Verdict::Stay);
        }
        advance(IDLE_LIMIT).await;
        assert_eq!(visit.look(), Verdict::Idle);
    }
}
