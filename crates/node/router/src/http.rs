//! HTTP/1.1, HTTP/2 and gRPC, balanced for each request.

use std::{
    convert::Infallible,
    io,
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue, Request, Response, StatusCode, Version,
    header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE},
    request::Parts,
};
use http_body_util::{Either, Full};
use hyper::{
    body::{Body, Frame, Incoming, SizeHint},
    service::service_fn,
    upgrade::OnUpgrade,
};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use tailbound_model::{Mono, Protocol};
use tailbound_requests::{HEDGE_HEADER, is_grpc_failure, is_http_failure};
use tailbound_routing::{Counting, Ending};
use tailbound_transport::clock;
use tokio::{io::copy_bidirectional, time::sleep};

use crate::{
    forward::{Errand, Failure, Miss, Permits, forward},
    headers, http2,
    service::{Chosen, Service},
    socket::Brittle,
    tape::{Error, Tape},
    trailers::{Trailed, Trailers},
    upstream::{BUFFER_BYTES, Download, Lease, MAX_HEADERS, STREAM_WINDOW, Unanswered},
    worker::Shift,
};

const MAX_STREAMS: u32 = 1000;
/// How many streams a caller may cancel before the router has got to them, as when its deadlines pass together.
const MAX_CANCELLED: usize = 10_000;
/// How long a retiring worker leaves an idle HTTP/1 connection open. A close could cross a request,
/// so it prefers to say `Connection: close` in the next answer.
const RETIRING_IDLE_LIMIT: Duration = Duration::from_secs(120);

const GRPC_TIMEOUT: &str = "grpc-timeout";
const GRPC_ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

pub(crate) type Reply = Response<Either<Relayed, Full<Bytes>>>;

/// Serves one caller's connection.
pub(crate) async fn serve(service: Arc<Service>, caller: Brittle, shift: Shift) {
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(BUFFER_BYTES).max_headers(MAX_HEADERS).auto_date_header(false);
    (builder.http2().max_concurrent_streams(MAX_STREAMS).auto_date_header(false))
        .max_pending_accept_reset_streams(MAX_CANCELLED)
        .max_header_list_size(BUFFER_BYTES as u32)
        .max_send_buf_size(STREAM_WINDOW as usize)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(STREAM_WINDOW * MAX_STREAMS);
    let (is_http2, mut has_spoken_http2) = tokio::sync::watch::channel(false);
    let (trailers, caller) = Trailers::on(caller);
    let handler = service_fn(|request: Request<Incoming>| {
        let (service, shift, version) = (service.clone(), shift.clone(), request.version());
        if version == Version::HTTP_2 {
            is_http2.send_if_modified(|known| !std::mem::replace(known, true));
        }
        let trailers = trailers.for_answer_to(&request);
        async move {
            let mut reply = handle(&service, request, &shift).await;
            close_if_last(&mut reply, version, &shift);
            Ok::<_, Infallible>(reply.map(|body| Trailed::new(body, trailers)))
        }
    });
    let mut connection =
        pin!(builder.serve_connection_with_upgrades(TokioIo::new(caller), handler));
    let has_idled = async {
        shift.over().await;
        sleep(RETIRING_IDLE_LIMIT).await;
    };
    let is_http2 = tokio::select! {
        biased;
        _ = connection.as_mut() => return,
        _ = has_spoken_http2.changed() => true,
        () = has_idled => false,
    };
    // HTTP/2 has a way to close that loses no request.
    if is_http2 {
        tokio::select! {
            biased;
            _ = http2::in_batches(connection.as_mut()) => return,
            () = shift.over() => {}
        }
    }
    connection.as_mut().graceful_shutdown();
    let _callers_own_affair = connection.await;
}

/// Once the shift is over, has an HTTP/1 caller take its next request to a new connection.
pub(crate) fn close_if_last(reply: &mut Reply, version: Version, shift: &Shift) {
    let is_last = version != Version::HTTP_2 && shift.is_over();
    if is_last && reply.status() != StatusCode::SWITCHING_PROTOCOLS {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
}

pub(crate) async fn handle(
    service: &Arc<Service>,
    request: Request<Incoming>,
    shift: &Shift,
) -> Reply {
    let (mut head, body) = request.into_parts();
    let (manner, path) = (service.manner().await, head.uri.path());
    let is_http2 = manner.protocol == Protocol::Grpc || head.version == Version::HTTP_2;
    let takes_status = head.version == Version::HTTP_2;
    let upgrade = headers::wanted_upgrade(&head).filter(|_| !is_http2);
    let repeatable = upgrade.is_none()
        && manner.is_repeatable(head.method.as_str(), path)
        && !headers::has_dot_segments(path);
    let counting = manner.counting(head.method.as_str(), path);
    let switch = head.extensions.remove::<OnUpgrade>().filter(|_| upgrade.is_some());
    let version = if is_http2 { Version::HTTP_2 } else { Version::HTTP_11 };
    if let Err(why) = headers::rewrite(&mut head, version, upgrade) {
        return refusal(&head, StatusCode::BAD_REQUEST, why);
    }
    // An HTTP/2 replica may decline any request, which then goes again.
    let tape = Tape::new(body, repeatable || is_http2, head.extensions.remove());
    head.headers.remove(HEDGE_HEADER);
    let call = Arc::new(Call { head, tape, repeatable, counting, waiting: AtomicU32::new(0) });
    let (mut chosen, (lease, mut answer)) = match forward(service, &call).await {
        Ok(answered) => answered,
        Err(failure) => {
            let status = match failure {
                Failure::Sent(_) | Failure::Abandoned => StatusCode::BAD_GATEWAY,
                Failure::NoReplica | Failure::Unsent(_) => StatusCode::SERVICE_UNAVAILABLE,
            };
            return refusal(&call.head, status, &format!("{} {failure}", service.to.job));
        }
    };
    *answer.version_mut() = Version::HTTP_11;
    if answer.status() == StatusCode::SWITCHING_PROTOCOLS {
        let Some(caller) = switch else {
            return refusal(
                &call.head,
                StatusCode::BAD_GATEWAY,
                "the replica switched protocols unasked",
            );
        };
        shift.spawn(tunnel(caller, hyper::upgrade::on(&mut answer), chosen));
        return answer.map(|_| Either::Right(Full::default()));
    }
    headers::strip_hop_by_hop(answer.headers_mut());
    headers::merge_lengths(answer.headers_mut());
    let is_grpc = takes_status && answer.headers().get(CONTENT_TYPE).is_some_and(is_grpc);
    let timeout = is_grpc.then(|| call.head.headers.get(GRPC_TIMEOUT).cloned()).flatten();
    if is_grpc
        && says_deadline_exceeded(answer.headers())
        && chosen.is_expired(timeout.as_ref(), false)
    {
        (chosen.ending, chosen.has_expired) = (Ending::Cancelled, true);
    }
    let owed = if is_grpc && !answer.body().is_end_stream() {
        Owed::Message { since: call.replicas_clock(), call }
    } else if answer.headers().contains_key(CONTENT_LENGTH) {
        Owed::Rest { paused: None }
    } else {
        Owed::Nothing
    };
    answer.map(|body| {
        Either::Left(Relayed { body, lease: Some(lease), chosen, is_grpc, timeout, owed })
    })
}

async fn tunnel(caller: OnUpgrade, replica: OnUpgrade, _open: Chosen) {
    if let Ok((caller, replica)) = tokio::try_join!(caller, replica) {
        let _ends_both =
            copy_bidirectional(&mut TokioIo::new(caller), &mut TokioIo::new(replica)).await;
    }
}

/// The router's own answer, in the caller's protocol.
pub(crate) fn refusal(head: &Parts, status: StatusCode, why: &str) -> Reply {
    let why = format!("tailbound: {why}");
    let content_type = head.headers.get(CONTENT_TYPE);
    let reply = match content_type.filter(|it| it.as_bytes().starts_with(b"application/grpc")) {
        Some(grpc) => Response::builder()
            .header(CONTENT_TYPE, grpc)
            .header("grpc-status", if status.is_server_error() { "14" } else { "13" })
            .header("grpc-message", utf8_percent_encode(&why, GRPC_ESCAPED).to_string())
            .body(Full::default()),
        None => Response::builder()
            .status(status)
            .header(CONTENT_TYPE, "text/plain; charset=utf-8")
            .body(Full::from(why + "\n")),
    };
    reply.expect("the message is percent-encoded").map(Either::Right)
}

/// gRPC-Web does not count, since its status is in the body.
pub(crate) fn is_grpc(content_type: &HeaderValue) -> bool {
    let rest = content_type.as_bytes().strip_prefix(b"application/grpc");
    matches!(rest, Some([] | [b'+' | b';', ..]))
}

fn has_failed_grpc(fields: &HeaderMap) -> bool {
    let status = fields.get("grpc-status").and_then(|it| it.to_str().ok()?.parse().ok());
    status.is_some_and(is_grpc_failure)
}

fn says_deadline_exceeded(fields: &HeaderMap) -> bool {
    fields.get("grpc-status").is_some_and(|it| it == "4")
}

struct Call {
    head: Parts,
    tape: Tape,
    repeatable: bool,
    counting: Counting,
    /// How many copies of it have been sent, and have no outcome yet.
    waiting: AtomicU32,
}

impl Call {
    /// It stands still while the caller holds its body back.
    fn replicas_clock(&self) -> Mono {
        clock::now() - self.tape.held_back()
    }
}

impl Errand for Call {
    type Connection = Lease;
    type Answer = (Lease, Response<Download>);

    fn is_repeatable(&self) -> bool {
        self.repeatable && self.tape.can_replay()
    }

    fn counting(&self) -> Counting {
        self.counting
    }

    fn held_back(&self) -> Duration {
        self.tape.held_back()
    }

    async fn connect(&self, to: &Chosen) -> io::Result<Lease> {
        if to.is_suspect {
            to.upstream.check_host().await?;
        }
        match self.head.version {
            Version::HTTP_2 => to.upstream.lease_http2(self.tape.declared_bytes()).await,
            _ => to.upstream.lease_http1(self.is_repeatable()).await,
        }
    }

    async fn deliver(
        &self,
        to: &Chosen,
        mut lease: Lease,
        permits: &Permits,
    ) -> Result<Self::Answer, Miss> {
        permits.take()?;
        let mut request = Request::from_parts(self.head.clone(), self.tape.play());
        if self.waiting.fetch_add(1, Relaxed) > 0 {
            request.headers_mut().insert(HEDGE_HEADER, lease.own_port().into());
        }
        let outcome = lease.send(request).await;
        self.waiting.fetch_sub(1, Relaxed);
        let miss = match outcome {
            Ok(answer) => return Ok((lease, answer)),
            Err(_) if self.tape.has_failed() => return Err(Miss::Abandoned),
            Err(Unanswered::Lost(_))
                if to.is_expired(self.head.headers.get(GRPC_TIMEOUT), false) =>
            {
                return Err(Miss::Abandoned);
            }
            Err(Unanswered::Lost(why)) => return Err(Miss::Sent(why)),
            Err(Unanswered::Declined { why, .. }) if !self.tape.can_replay() => {
                return Err(Miss::Sent(why));
            }
            Err(Unanswered::Closed | Unanswered::Declined { is_routine: true, .. }) => Miss::Spare,
            Err(Unanswered::Unwritten(why) | Unanswered::Declined { why, .. }) => Miss::Unsent(why),
        };
        permits.add();
        Err(miss)
    }

    fn is_failure((_, answer): &Self::Answer) -> bool {
        is_http_failure(answer.status().as_u16().into()) || has_failed_grpc(answer.headers())
    }
}

/// An answer's body on its way to the caller. Its attempt stays open, and keeps its connection, as
/// long as this does.
pub(crate) struct Relayed {
    body: Download,
    lease: Option<Lease>,
    chosen: Chosen,
    is_grpc: bool,
    timeout: Option<HeaderValue>,
    owed: Owed,
}

/// What a caller surely waits for after an answer's head.
enum Owed {
    /// A stream may be quiet for any time.
    Nothing,
    /// A gRPC server may send its headers before it works on the call. The first message is the answer.
    Message { call: Arc<Call>, since: Mono },
    /// The rest of a body whose length is known.
    Rest { paused: Option<Mono> },
}

impl Body for Relayed {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Error>>> {
        let Self { body, chosen, owed, .. } = &mut *self;
        let polled = Pin::new(body).poll_frame(context);
        let is_answered = !matches!(owed, Owed::Message { .. });
        match owed {
            Owed::Message { call, since } if polled.is_ready() => {
                chosen.add_wait(call.replicas_clock().since(*since));
                *owed = Owed::Nothing;
            }
            Owed::Rest { paused } => {
                *paused = polled.is_pending().then(|| paused.unwrap_or_else(clock::now));
            }
            _ => {}
        }
        let next = ready!(polled);
        let has_failed = |it: &Result<Frame<_>, _>| {
            it.as_ref().map_or(true, |frame| frame.trailers_ref().is_some_and(has_failed_grpc))
        };
        let may_be_deadline = |it: &Result<Frame<_>, _>| match it {
            Ok(frame) => frame.trailers_ref().is_some_and(says_deadline_exceeded),
            Err(error) => http2::reset_reason(error).is_some(),
        };
        if next.as_ref().is_some_and(may_be_deadline)
            && self.chosen.is_expired(self.timeout.as_ref(), is_answered)
        {
            self.chosen.has_expired = !is_answered;
        } else if next.as_ref().is_some_and(has_failed) {
            self.chosen.ending = Ending::Failed;
        }
        Poll::Ready(match next {
            // A reset would reach the program as INTERNAL, on which gRPC clients do not call again.
            Some(Err(error)) if self.is_grpc && http2::reset_reason(&error).is_none() => {
                let why = format!("tailbound: the replica's answer broke off: {error}");
                let why = utf8_percent_encode(&why, GRPC_ESCAPED).to_string();
                let mut status = HeaderMap::new();
                status.insert("grpc-status", HeaderValue::from_static("14"));
                status.insert("grpc-message", why.try_into().expect("it is percent-encoded"));
                Some(Ok(Frame::trailers(status)))
            }
            next => next,
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Relayed {
    fn drop(&mut self) {
        match &self.owed {
            Owed::Message { call, since } => {
                self.chosen.add_wait(call.replicas_clock().since(*since));
                self.chosen.is_abandoned = true;
            }
            Owed::Rest { paused: Some(at) } => self.chosen.note_leaving(clock::now().since(*at)),
            _ => {}
        }
        // hyper closes a connection whose answer was not read to its end.
        self.lease.take().into_iter().for_each(|lease| self.chosen.upstream.give_back(lease));
    }
}
