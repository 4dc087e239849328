//! An HTTP/2 connection to a replica, and how any HTTP/2 stream is sent.
//!
//! It uses `h2` directly, since hyper's client gives the same error for a stream that the replica
//! has declined as for one that was open when the replica began to close.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use h2::{Reason, SendStream, client::SendRequest};
use http::{Request, Response, header::TRANSFER_ENCODING};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    gate::Pass,
    headers::strip_hop_by_hop,
    inflow::{Inflow, Windows},
    paced::{Paced, Part},
    tape::{Error, Playback},
    upstream::{BUFFER_BYTES, STREAM_WINDOW, Unanswered},
};

/// The least that the HTTP/2 specification advises a server to allow.
const MAX_STREAMS: usize = 100;
/// So much of a body is queued without waiting for the window. A new stream has none until its head
/// is written, and that wait would make the connection look blocked to the next request.
const QUEUED_BYTES: usize = 16 << 10;
/// What a connection may send before its peer allows more.
pub(crate) const FIRST_WINDOW: u64 = 65_535;

/// Keeps new streams off a connection until it is dropped.
pub(crate) type Claim = Arc<()>;

pub(crate) struct Connection {
    sender: SendRequest<Part<Bytes>>,
    pub own_port: u16,
    has_answered: AtomicBool,
    /// Each upload that waits for the replica to read holds a strong reference.
    waiting: Claim,
    windows: Arc<Windows>,
}

impl Connection {
    /// Also returns the future that drives it.
    pub async fn open(
        own_port: u16,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<(Self, impl Future)> {
        let mut builder = h2::client::Builder::new();
        // Streams wait for the replica to say how many it takes, since some servers fail the excess.
        builder.enable_push(false).initial_max_send_streams(0);
        // Streams whose callers do not read must never use up the window of the others, nor end their
        // connection with small frames that wait. The windows bound how many those are.
        builder
            .initial_window_size(STREAM_WINDOW)
            .initial_connection_window_size(STREAM_WINDOW * MAX_STREAMS as u32)
            .data_frame_budget(usize::MAX)
            .max_send_buffer_size(STREAM_WINDOW as usize)
            .max_header_list_size(BUFFER_BYTES as u32);
        let (windows, stream) = Windows::on(stream);
        let (sender, driver) = builder.handshake(stream).await.map_err(io::Error::other)?;
        let (has_answered, waiting) = Default::default();
        let driver = in_batches(driver, windows.clone());
        Ok((Self { sender, own_port, has_answered, waiting, windows }, driver))
    }

    /// Whether it takes new streams, which it does not after a GOAWAY.
    pub fn is_open(&self) -> bool {
        matches!(self.sender.clone().ready().now_or_never(), Some(Ok(_)))
    }

    /// Whether it can take a stream beside the `open` ones. An upload that the replica is not reading
    /// may have used up the window of the whole connection.
    pub fn has_room(&self, open: usize) -> bool {
        let allowed = match self.sender.current_max_send_streams() {
            0 => MAX_STREAMS,
            allowed => allowed.min(MAX_STREAMS),
        };
        open < allowed && Arc::strong_count(&self.waiting) == 1
    }

    pub fn claim(&self) -> Claim {
        self.waiting.clone()
    }

    pub async fn send(
        &self,
        request: Request<Playback>,
        pass: &Arc<Pass>,
    ) -> Result<Response<Inflow>, Unanswered> {
        let (head, body) = request.into_parts();
        let is_whole = body.is_end_stream();
        let opened = self.sender.clone().send_request(Request::from_parts(head, ()), is_whole);
        let (answer, stream) = opened.map_err(|error| match self.is_open() {
            false if self.has_answered.load(Relaxed) => Unanswered::Closed,
            _ => Unanswered::Unwritten(error.to_string()),
        })?;
        let upload = (!is_whole).then(|| {
            Box::pin(send(
                Paced::new(body, pass.clone(), None),
                stream,
                Arc::downgrade(&self.waiting),
            ))
        });
        // A body that has all come goes out with its head, and needs no task.
        let upload = upload.and_then(|mut rest| {
            let is_sent = rest.as_mut().now_or_never().is_some();
            (!is_sent).then(|| AbortOnDropHandle::new(tokio::spawn(rest)))
        });
        let answer = answer.await.map_err(|error| self.explain(&error))?;
        self.has_answered.store(true, Relaxed);
        let mut answer = answer.map(|stream| self.windows.body(stream, None, pass));
        answer.body().cover();
        answer.body_mut().upload = upload;
        Ok(answer)
    }

    /// RFC 9113, section 8.7. `h2` fails a stream with a GOAWAY only if it is above the last one that
    /// the replica may have processed.
    fn explain(&self, error: &h2::Error) -> Unanswered {
        let is_refused = error.is_reset() && error.reason() == Some(Reason::REFUSED_STREAM);
        if error.is_remote() && (error.is_go_away() || is_refused) {
            let is_routine = error.is_go_away() && self.has_answered.load(Relaxed);
            Unanswered::Declined { why: error.to_string(), is_routine }
        } else {
            Unanswered::Lost(error.to_string())
        }
    }
}

/// Drives a connection, but lets the other tasks that are ready run first each time. Their frames then
/// share one write. Tokio would run the connection at once, for every frame.
pub(crate) async fn in_batches<T>(connection: impl Future<Output = T>, windows: Arc<Windows>) -> T {
    let (mut connection, mut has_queued) = (pin!(connection), false);
    let poll = |context: &mut Context| {
        has_queued = !has_queued;
        if has_queued {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let polled = connection.as_mut().poll(context);
        windows.look();
        polled
    };
    poll_fn(poll).await
}

/// The reason with which a peer reset the stream, if that is what `error` came from.
pub(crate) fn reset_reason(error: &Error) -> Option<Reason> {
    let first: &(dyn std::error::Error + 'static) = &**error;
    let mut causes = std::iter::successors(Some(first), |it| it.source());
    let cause = causes.find_map(|it| it.downcast_ref::<h2::Error>())?;
    cause.reason().filter(|_| cause.is_reset())
}

/// Ends early if the stream is reset. It holds on to `waiting` while it waits for the window.
pub(crate) async fn send<B: Body<Error = Error> + Unpin>(
    mut body: B,
    mut stream: SendStream<B::Data>,
    waiting: Weak<()>,
) -> Option<()>
where
    B::Data: Default,
{
    let mut length = 0;
    loop {
        let next = tokio::select! {
            biased;
            _ = poll_fn(|context| stream.poll_reset(context)) => return None,
            next = body.frame() => next,
        };
        let data = match next.map(|frame| frame.map(Frame::into_data)) {
            Some(Ok(Ok(data))) => data,
            Some(Ok(Err(last))) => {
                let mut fields = last.into_trailers().ok()?;
                strip_hop_by_hop(&mut fields);
                fields.remove(TRANSFER_ENCODING);
                return stream.send_trailers(fields).ok();
            }
            None => return stream.send_data(B::Data::default(), true).ok(),
            Some(Err(error)) => {
                stream.send_reset(reset_reason(&error).unwrap_or(Reason::INTERNAL_ERROR));
                return None;
            }
        };
        length += data.remaining();
        if length > QUEUED_BYTES && data.has_remaining() {
            stream.reserve_capacity(1);
            while stream.capacity() == 0 {
                let _counted = waiting.upgrade();
                poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
            }
        }
        let is_last = body.is_end_stream();
        stream.send_data(data, is_last).ok().filter(|()| !is_last)?;
    }
}
