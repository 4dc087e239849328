//! How the router's TCP connections end.

use std::{
    io::{self, Cursor, IoSlice, Write},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
pub(crate) use tailbound_transport::tcp_info;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf, copy, sink},
    net::TcpStream,
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::gate::Seat;

/// How long a peer may go on sending after it has had everything.
const LINGER_LIMIT: Duration = Duration::from_secs(5);
/// How many connections may linger at a time. Each keeps a descriptor that no place accounts for.
static LINGERING: Semaphore = Semaphore::const_new(512);
/// A reset waits for a peer that has taken more within this time, which outlasts a lost packet.
const LAST_BYTES_PAUSE: Duration = Duration::from_millis(300);
const LAST_BYTES_POLL: Duration = Duration::from_millis(5);
/// States of a connection, as `tcp_info` numbers them.
const CLOSED: u8 = 7;
const CLOSE_WAIT: u8 = 8;

/// A stream that ends in a reset unless it was shut down, even if this process is killed. So its peer
/// cannot take a broken stream for a whole one.
pub(crate) struct Brittle {
    stream: TcpStream,
    is_shut_down: bool,
    has_peer_ended: bool,
    _place: Option<Seat>,
}

impl Brittle {
    pub fn new(stream: TcpStream) -> Self {
        let mut this = Self { stream, is_shut_down: false, has_peer_ended: false, _place: None };
        this.reset_at_close();
        this
    }

    /// It keeps the place for as long as it is open, even after it has left HTTP.
    pub fn holding(mut self, place: Seat) -> Self {
        self._place = Some(place);
        self
    }

    pub fn reset_at_close(&mut self) {
        let _closed_already = SockRef::from(&self.stream).set_linger(Some(Duration::ZERO));
        self.is_shut_down = false;
    }
}

/// A close with bytes unread is a reset too, which could cost the peer an answer that came before it
/// had sent everything. So the rest is read first (RFC 9112, section 9.6).
/// A reset drops what the kernel has yet to deliver, so it waits for a peer that is taking that.
impl Drop for Brittle {
    fn drop(&mut self) {
        let is_shut_down = self.is_shut_down;
        let must_linger =
            if is_shut_down { !self.has_peer_ended } else { owes_bytes(self.stream.as_raw_fd()) };
        if must_linger
            && let Ok(turn) = LINGERING.try_acquire()
            && let Ok(socket) = SockRef::from(&self.stream).try_clone()
        {
            tokio::spawn(timeout(LINGER_LIMIT, async move {
                let _held = turn;
                if is_shut_down {
                    copy(&mut TcpStream::from_std(socket.into())?, &mut sink()).await?;
                } else {
                    deliver(socket.as_raw_fd()).await;
                }
                io::Result::Ok(())
            }));
        }
    }
}

/// How long a new connection's first request lay unread, while the proxy was paused or busy.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waited(pub Duration);

impl Waited {
    /// Call it before the first read. Gives nothing for a wait too short for the kernel's ticks to show.
    pub fn at(socket: RawFd) -> Option<Self> {
        const LONGEST_TICK: Duration = Duration::from_millis(10);
        let info = tcp_info(socket);
        let since = Duration::from_millis(info.tcpi_last_data_recv.into());
        (info.tcpi_bytes_received > 0 && since > LONGEST_TICK).then(|| Self(since - LONGEST_TICK))
    }
}

/// Whether the peer has closed or reset the connection, though bytes before that may be unread.
pub(crate) fn has_peer_left(socket: RawFd) -> bool {
    matches!(tcp_info(socket).tcpi_state, CLOSED | CLOSE_WAIT)
}

/// Whether the kernel holds bytes that the peer may yet take.
pub(crate) fn owes_bytes(socket: RawFd) -> bool {
    let info = tcp_info(socket);
    info.tcpi_state != CLOSED && (info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
}

async fn deliver(socket: RawFd) {
    let (mut taken, mut since) = (tcp_info(socket).tcpi_bytes_acked, Instant::now());
    while owes_bytes(socket) && since.elapsed() < LAST_BYTES_PAUSE {
        sleep(LAST_BYTES_POLL).await;
        if std::mem::replace(&mut taken, tcp_info(socket).tcpi_bytes_acked) < taken {
            since = Instant::now();
        }
    }
}

impl AsRawFd for Brittle {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

impl AsyncRead for Brittle {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.has_peer_ended |= room > 0 && room == buffer.remaining();
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Brittle {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        poll_write_joined(&mut self.stream, context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        SockRef::from(&self.stream).set_linger(None)?;
        self.is_shut_down = true;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Copies a short message into one piece, since `send` costs less than `writev`.
pub(crate) fn poll_write_joined(
    stream: &mut TcpStream,
    context: &mut Context<'_>,
    slices: &[IoSlice<'_>],
) -> Poll<io::Result<usize>> {
    let mut joined = Cursor::new([0; 2048]);
    if slices.iter().all(|slice| Write::write_all(&mut joined, slice).is_ok()) {
        Pin::new(stream).poll_write(context, &joined.get_ref()[..joined.position() as usize])
    } else {
        Pin::new(stream).poll_write_vectored(context, slices)
    }
}

/// The kernel's measure of a connection's round trip, which no wait for a CPU in this process adds to.
pub(crate) fn round_trip(socket: RawFd) -> Duration {
    Duration::from_micros(tcp_info(socket).tcpi_rtt.into())
}
