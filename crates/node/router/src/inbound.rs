//! Speaks HTTP/1 or HTTP/2 to a caller, for a router and a gateway alike.
//!
//! It uses `h2` directly, since hyper's server cannot send `100 Continue` over HTTP/2.

use std::{
    convert::Infallible,
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::SystemTime,
};

use bytes::{Buf, Bytes};
use futures::{FutureExt, future::maybe_done};
use h2::{Reason, server::SendResponse};
use http::{
    HeaderValue, Method, Request, Response, StatusCode,
    header::{CONTENT_LENGTH, DATE, EXPECT, TRANSFER_ENCODING},
};
use http_body_util::Either;
use hyper::{
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio_util::sync::CancellationToken;

use crate::{
    gate::{Lane, Pass, Throttle},
    headers, http2,
    inflow::{Inflow, Windows},
    paced::{Paced, Part},
    socket::Waited,
    tape::Error,
    trailers::{Trailed, Trailers},
    upstream::{MAX_HEADERS, STREAM_WINDOW},
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// How many answers to requests with no place one HTTP/2 caller may leave unread.
const MAX_UNREAD_REFUSALS: usize = 250;

/// A request's body.
pub(crate) type Upload = Either<Incoming, Inflow>;

/// What one connection is allowed.
pub(crate) struct Terms {
    /// The most that a head may have, and that an answer may have waiting.
    pub buffer_bytes: usize,
    pub streams: u32,
    /// How many streams a caller may cancel before the proxy has got to them.
    pub cancelled: usize,
    /// The memory that a caller's tiny frames may take, beside their bytes.
    pub frame_bytes: usize,
    /// Whether an answer with no `Date` gets one.
    pub adds_date: bool,
}

/// A connection whose first bytes have shown its version.
pub(crate) struct Caller<S> {
    stream: S,
    /// Those bytes, until they are read again.
    first: Bytes,
    pub is_http2: bool,
    throttle: Option<Throttle>,
    /// Its first request is given this.
    pub waited: Option<Waited>,
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> Caller<S> {
    pub async fn hear(mut stream: S) -> io::Result<Self> {
        let mut first = Vec::with_capacity(1024);
        while first.len() < PREFACE.len() && PREFACE.starts_with(&first) {
            if stream.read_buf(&mut first).await? == 0 {
                break;
            }
        }
        Ok(Self {
            stream,
            is_http2: first.starts_with(PREFACE),
            first: first.into(),
            throttle: None,
            waited: None,
        })
    }

    /// Once `finish` is ready, it completes the requests that it has and takes no more.
    pub async fn serve<F, B>(
        mut self,
        terms: &Terms,
        answer: impl Fn(Request<Upload>, Arc<Pass>) -> F + Send + Sync,
        finish: impl Future<Output = ()>,
    ) where
        F: Future<Output = Response<B>> + Send + 'static,
        B: Body<Error = Error, Data: Default + Send> + Unpin + Send + 'static,
    {
        let waited = Mutex::new(self.waited);
        let answer = |mut request: Request<Upload>, pass| match waited.lock().take() {
            Some(waited) => {
                request.extensions_mut().insert(waited);
                begun(answer(request, pass)).left_future()
            }
            None => answer(request, pass).right_future(),
        };
        if self.is_http2 {
            let _callers_own_affair = Box::pin(serve_http2(self, terms, answer, finish)).await;
            return;
        }
        let mut builder = http1::Builder::new();
        builder.max_buf_size(terms.buffer_bytes).max_headers(MAX_HEADERS);
        builder.auto_date_header(terms.adds_date);
        let (lane, cut) = (Lane::default(), CancellationToken::new());
        self.throttle = Some(Throttle::new(lane.clone()));
        let (trailers, stream) = Trailers::on(self);
        let handler = service_fn(|request: Request<Incoming>| {
            let trailers = trailers.for_answer_to(&request);
            let pass = Pass::new(cut.clone());
            lane.give_to(&pass);
            let reply = answer(request.map(Either::Left), pass.clone());
            let wrap = |body| Trailed::new(Paced::new(body, pass, None), trailers);
            reply.map(|it| Ok::<_, Infallible>(it.map(wrap)))
        });
        let mut connection =
            pin!(builder.serve_connection(TokioIo::new(stream), handler).with_upgrades());
        let served = async {
            tokio::select! {
                biased;
                _ = connection.as_mut() => return,
                () = finish => connection.as_mut().graceful_shutdown(),
            }
            let _callers_own_affair = connection.await;
        };
        cut.run_until_cancelled(served).await;
    }
}

/// hyper drops a request unseen if its caller has gone already. One that has begun counts as a miss.
fn begun<F: Future>(reply: F) -> impl Future<Output = F::Output> {
    let mut reply = Box::pin(maybe_done(reply));
    let _may_be_ready = reply.as_mut().now_or_never();
    async move {
        reply.as_mut().await;
        reply.as_mut().take_output().expect("it is done")
    }
}

async fn serve_http2<F, B>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    terms: &Terms,
    answer: impl Fn(Request<Upload>, Arc<Pass>) -> F,
    finish: impl Future<Output = ()>,
) -> Result<(), h2::Error>
where
    F: Future<Output = Response<B>> + Send + 'static,
    B: Body<Error = Error, Data: Default + Send> + Unpin + Send + 'static,
{
    let mut builder = h2::server::Builder::new();
    // Uploads that wait for their replicas must never use up the window of the others.
    (builder.max_concurrent_streams(terms.streams))
        .max_pending_accept_reset_streams(terms.cancelled)
        .max_header_list_size(terms.buffer_bytes as u32)
        .max_send_buffer_size(terms.buffer_bytes)
        .data_frame_budget(terms.frame_bytes)
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(STREAM_WINDOW * terms.streams);
    let (mut finish, mut is_finishing) = (pin!(finish), false);
    let ((windows, stream), refusals) = (Windows::on(stream), Arc::new(()));
    let mut connection = tokio::select! {
        biased;
        connection = builder.handshake(stream) => connection?,
        () = &mut finish => return Ok(()),
    };
    let accept = async {
        loop {
            let next = tokio::select! {
                biased;
                next = connection.accept() => next,
                () = &mut finish, if !is_finishing => {
                    is_finishing = true;
                    connection.graceful_shutdown();
                    continue;
                }
            };
            let Some((request, respond)) = next.transpose()? else { return Ok(()) };
            let (head, stream) = request.into_parts();
            let must_continue = !stream.is_end_stream()
                && headers::words(&head.headers, EXPECT)
                    .any(|it| it.eq_ignore_ascii_case("100-continue"));
            let (is_head, adds_date) = (head.method == Method::HEAD, terms.adds_date);
            let length =
                head.headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
            let pass = Pass::new(CancellationToken::new());
            let body = Either::Right(windows.body(stream, length, &pass));
            let reply = answer(Request::from_parts(head, body), pass.clone());
            let (asked, refusals) =
                (Asked { must_continue, is_head, adds_date }, Arc::downgrade(&refusals));
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = reply_to(respond, reply, asked, &pass, refusals) => {}
                    () = pass.until_cut() => {}
                }
            });
        }
    };
    http2::in_batches(accept, windows.clone()).await
}

struct Asked {
    must_continue: bool,
    is_head: bool,
    adds_date: bool,
}

/// Ends early if the caller resets the stream.
async fn reply_to<B: Body<Error = Error, Data: Default> + Unpin>(
    mut respond: SendResponse<Part<B::Data>>,
    reply: impl Future<Output = Response<B>>,
    Asked { mut must_continue, is_head, adds_date }: Asked,
    pass: &Arc<Pass>,
    refusals: Weak<()>,
) -> Option<()> {
    let unless_reset = |context: &mut Context| {
        // A request that is refused at once need not send its body.
        if std::mem::take(&mut must_continue) {
            let mut interim = Response::new(());
            *interim.status_mut() = StatusCode::CONTINUE;
            let _was_reset = respond.send_informational(interim);
        }
        respond.poll_reset(context)
    };
    let (mut head, body) = tokio::select! {
        biased;
        reply = reply => reply.into_parts(),
        _ = poll_fn(unless_reset) => return None,
    };
    let is_refusal = pass.claim().is_none();
    if is_refusal && refusals.strong_count() > MAX_UNREAD_REFUSALS {
        respond.send_reset(Reason::REFUSED_STREAM);
        return None;
    }
    let refusal = is_refusal.then(|| refusals.upgrade()).flatten();
    let fields = &mut head.headers;
    fields.remove(TRANSFER_ENCODING);
    if adds_date && !fields.contains_key(DATE) {
        let now = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()));
        fields.insert(DATE, now.expect("a date is ASCII"));
    }
    let has_none = matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
    if let Some(length) = body.size_hint().exact().filter(|it| *it > 0 && !has_none) {
        fields.entry(CONTENT_LENGTH).or_insert(length.into());
    }
    let is_whole = is_head || has_none || body.is_end_stream();
    match respond.send_response(Response::from_parts(head, ()), is_whole) {
        Ok(_) if is_whole => {}
        Ok(stream) => {
            http2::send(Paced::new(body, pass.clone(), refusal), stream, Weak::new()).await?;
        }
        Err(_) => respond.send_reset(Reason::INTERNAL_ERROR),
    }
    Some(())
}

impl<S: AsyncRead + Unpin> AsyncRead for Caller<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.first.is_empty() {
            return match &mut *self {
                Self { stream, throttle: Some(it), .. } => it.poll_read(stream, context, buffer),
                Self { stream, .. } => Pin::new(stream).poll_read(context, buffer),
            };
        }
        let count = self.first.remaining().min(buffer.remaining());
        buffer.put_slice(&self.first.split_to(count));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Caller<S> {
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
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
