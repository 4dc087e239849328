//! The socket of an HTTP connection to a replica.

use std::{
    io::{self, ErrorKind, IoSlice},
    os::fd::AsRawFd,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Interval, MissedTickBehavior, interval_at},
};

use crate::{
    gate::Throttle,
    socket::{poll_write_joined, tcp_info},
};

/// How long a host may leave packets unacknowledged.
const SILENCE_LIMIT: Duration = Duration::from_secs(25);
const SILENCE_POLL: Duration = Duration::from_secs(5);

/// It fails once the replica's host has fallen silent. Keepalive covers only a connection with nothing
/// to send. `TCP_USER_TIMEOUT` would cover the rest, but also ends one whose peer is merely not reading.
pub(crate) struct Outbound {
    stream: TcpStream,
    throttle: Option<Throttle>,
    looks: Interval,
    /// The kernel reports a reset once, so one that a write has met is kept for the reader.
    reset: Option<io::Error>,
    is_read_out: bool,
}

impl Outbound {
    pub fn new(stream: TcpStream, throttle: Option<Throttle>) -> Self {
        let mut looks = interval_at(Instant::now() + SILENCE_POLL, SILENCE_POLL);
        looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { stream, throttle, looks, reset: None, is_read_out: false }
    }

    pub fn own_port(&self) -> io::Result<u16> {
        Ok(self.stream.local_addr()?.port())
    }

    fn poll_silence<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        loop {
            ready!(self.looks.poll_tick(context));
            let info = tcp_info(self.stream.as_raw_fd());
            let silence = Duration::from_millis(info.tcpi_last_ack_recv.into());
            // Probes of a full window are up to two minutes apart, so one that is under way proves nothing.
            if info.tcpi_retransmits.max(info.tcpi_probes) > 1 && silence > SILENCE_LIMIT {
                let why = format!("its host has acknowledged nothing for {} s", silence.as_secs());
                return Poll::Ready(Err(io::Error::new(ErrorKind::TimedOut, why)));
            }
        }
    }

    /// A replica may answer and close before it has read everything (RFC 9112, section 9.5). The rest is
    /// then dropped, so that its answer is still read.
    fn settle_write(
        &mut self,
        context: &mut Context<'_>,
        written: Poll<io::Result<usize>>,
        all: impl FnOnce() -> usize,
    ) -> Poll<io::Result<usize>> {
        match written {
            Poll::Pending => self.poll_silence(context),
            Poll::Ready(Err(error)) if !self.is_read_out => {
                match error.kind() {
                    ErrorKind::ConnectionReset => self.reset = Some(error),
                    ErrorKind::BrokenPipe => {}
                    _ => return Poll::Ready(Err(error)),
                }
                Poll::Ready(Ok(all()))
            }
            written => written,
        }
    }
}

impl AsyncRead for Outbound {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        let read = match &mut *self {
            Self { stream, throttle: Some(it), .. } => it.poll_read(stream, context, buffer),
            Self { stream, .. } => Pin::new(stream).poll_read(context, buffer),
        };
        if read?.is_pending() {
            return self.poll_silence(context);
        }
        let is_end = room > 0 && room == buffer.remaining();
        self.is_read_out |= is_end;
        Poll::Ready(self.reset.take_if(|_| is_end).map_or(Ok(()), Err))
    }
}

impl AsyncWrite for Outbound {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.settle_write(context, written, || bytes.len())
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = poll_write_joined(&mut self.stream, context, slices);
        self.settle_write(context, written, || slices.iter().map(|it| it.len()).sum())
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
