//! HTTP/1.1, HTTP/2 and gRPC, balanced for each request.

use std::{
    io,
    os::fd::AsRawFd,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{
    HeaderMap, HeaderValue, Request, Response, StatusCode, Version,
    header::{CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, RETRY_AFTER, TRANSFER_ENCODING},
    request::Parts,
};
use http_body_util::{Either, Full};
use hyper::{body::Body, upgrade::OnUpgrade};
use hyper_util::rt::TokioIo;
use percent_encoding::{AsciiSet, CONTROLS, utf8_percent_encode};
use tailbound_model::{Mono, Protocol};
use tailbound_requests::{FIRST_COPY_HEADER, HEDGE_HEADER, is_grpc_failure, is_http_failure};
use tailbound_routing::{ClientKey, Counting, Refusal};
use tailbound_transport::clock;
use tokio::time::{sleep, timeout};

use crate::{
    coding::Gunzip,
    forward::{Errand, Failure, Miss, Permits, forward},
    front::LOOK_INTERVAL,
    gate::{Gate, Lane, Pass},
    headers,
    inbound::{Caller, Terms, Upload},
    relayed::Relayed,
    service::{Chosen, Service},
    socket::{Brittle, Waited, has_peer_left},
    tape::Tape,
    tunnel,
    upstream::{BUFFER_BYTES, Download, Lease, Unanswered},
    worker::Shift,
};

/// A caller cancels many streams at once when their deadlines pass together.
const TERMS: Terms = Terms {
    buffer_bytes: BUFFER_BYTES,
    streams: 1000,
    cancelled: 10_000,
    frame_bytes: 16 << 20,
    adds_date: false,
};
/// How long a retiring worker leaves an idle HTTP/1 connection open. A close could cross a request,
/// so it prefers to say `Connection: close` in the next answer.
const RETIRING_IDLE_LIMIT: Duration = Duration::from_secs(120);
/// How long a connection that has no place stays open, to have its requests refused.
const TURNING_AWAY: Duration = Duration::from_secs(1);

pub(crate) const GRPC_TIMEOUT: &str = "grpc-timeout";
pub(crate) const GRPC_ESCAPED: &AsciiSet = &CONTROLS.add(b'%');

pub(crate) type Reply = Response<Either<Relayed, Full<Bytes>>>;

/// Serves one caller's connection.
pub(crate) async fn serve(service: Arc<Service>, caller: Brittle, gate: &Arc<Gate>, shift: Shift) {
    let socket = caller.as_raw_fd();
    let (waited, latest) = (Waited::at(socket), Lane::default());
    let has_idled = async || {
        shift.over().await;
        sleep(RETIRING_IDLE_LIMIT).await;
    };
    let caller = tokio::select! {
        caller = Caller::hear(caller) => caller,
        () = has_idled() => return,
    };
    let Ok(mut caller) = caller else { return };
    caller.waited = waited;
    let answer = |request: Request<Upload>, pass: Arc<Pass>| {
        let (service, shift, version) = (service.clone(), shift.clone(), request.version());
        let (head, body) = request.into_parts();
        latest.give_to(&pass);
        let refused = admit(&service, gate, None, &head, &pass);
        async move {
            let mut reply = match refused {
                None => handle(&service, Request::from_parts(head, body), pass, &shift).await,
                Some(reply) => reply,
            };
            close_if_last(&mut reply, version, &shift);
            reply
        }
    };
    // HTTP/2 has a way to close that loses no request.
    let is_http2 = caller.is_http2;
    let finish = async { if is_http2 { shift.over().await } else { has_idled().await } };
    // hyper does not read on to the end of a connection while it holds a pipelined request.
    let has_left = async {
        loop {
            sleep(LOOK_INTERVAL).await;
            if latest.is_in_use() && has_peer_left(socket) {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        () = caller.serve(&TERMS, answer, finish) => {}
        () = has_left, if !is_http2 => {}
    }
}

/// Refuses the requests of a connection that has no place.
pub(crate) async fn turn_away(service: &Service, caller: Brittle, why: Refusal) {
    let answer = |request: Request<Upload>, _| {
        let (head, _) = request.into_parts();
        let mut reply = no_place(service, &head, why);
        if head.version != Version::HTTP_2 {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        std::future::ready(reply)
    };
    let served = async {
        let Ok(caller) = Caller::hear(caller).await else { return };
        Box::pin(caller.serve(&TERMS, answer, sleep(TURNING_AWAY / 2))).await;
    };
    let _is_slow = timeout(TURNING_AWAY, served).await;
}

/// Gives the request a place, or returns its refusal.
pub(crate) fn admit(
    service: &Service,
    gate: &Arc<Gate>,
    client: Option<ClientKey>,
    head: &Parts,
    pass: &Pass,
) -> Option<Reply> {
    pass.admit(gate, service.claim(client)).err().map(|why| no_place(service, head, why))
}

fn no_place(service: &Service, head: &Parts, why: Refusal) -> Reply {
    service.count_refusal(Some((head.method.as_str(), head.uri.path())));
    come_back_later(head, &why.to_string())
}

fn come_back_later(head: &Parts, why: &str) -> Reply {
    let mut reply = refusal(head, StatusCode::SERVICE_UNAVAILABLE, why);
    let fields = reply.headers_mut();
    let _none_before = match fields.contains_key("grpc-status") {
        true => fields.insert("grpc-retry-pushback-ms", HeaderValue::from_static("1000")),
        false => fields.insert(RETRY_AFTER, HeaderValue::from_static("1")),
    };
    reply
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
    request: Request<Upload>,
    pass: Arc<Pass>,
    shift: &Shift,
) -> Reply {
    let (mut head, body) = request.into_parts();
    if let Either::Right(inflow) = &body {
        inflow.cover();
    }
    let (manner, path) = (service.manner().await, head.uri.path());
    let is_http2 = manner.protocol == Protocol::Grpc || head.version == Version::HTTP_2;
    // A gateway has already rewritten the version.
    let spoken = head.extensions.remove::<Version>().unwrap_or(head.version);
    let upgrade = headers::wanted_upgrade(&head).filter(|_| !is_http2);
    let repeatable = !headers::asks_for_websocket(&head.headers)
        && manner.is_repeatable(head.method.as_str(), path)
        && !headers::has_dot_segments(path);
    let counting = manner.counting(head.method.as_str(), path);
    let switch = head.extensions.remove::<OnUpgrade>().filter(|_| upgrade.is_some());
    let version = if is_http2 { Version::HTTP_2 } else { Version::HTTP_11 };
    if let Err(why) = headers::rewrite(&mut head, version, upgrade) {
        return refusal(&head, StatusCode::BAD_REQUEST, why);
    }
    // An HTTP/2 replica may decline any request, which then goes again.
    let tape = Tape::new(body, repeatable || is_http2, head.extensions.remove(), &pass);
    head.headers.remove(HEDGE_HEADER);
    head.headers.remove(FIRST_COPY_HEADER);
    let (Waited(waited), waiting) = (head.extensions.remove().unwrap_or_default(), 0.into());
    let is_sent = false.into();
    let call = Arc::new(Call { head, tape, pass, repeatable, counting, waited, waiting, is_sent });
    let (chosen, (lease, mut answer)) = match forward(service, &call).await {
        Ok(answered) => answered,
        Err(failure) => {
            let why = format!("{} {failure}", service.to.job);
            let status = match failure {
                Failure::Surplus(_) => return come_back_later(&call.head, &why),
                Failure::Sent(_) | Failure::Abandoned => StatusCode::BAD_GATEWAY,
                Failure::NoReplica | Failure::Unsent(_) => StatusCode::SERVICE_UNAVAILABLE,
            };
            return refusal(&call.head, status, &why);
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
        let open = (chosen, call.pass.clone());
        shift.spawn(switch_over(caller, hyper::upgrade::on(&mut answer), open));
        return answer.map(|_| Either::Right(Full::default()));
    }
    headers::strip_hop_by_hop(answer.headers_mut());
    headers::merge_lengths(answer.headers_mut());
    // It may have gone on to write a body, which would be read as the next answer.
    let has_false_length = answer.status() == StatusCode::NO_CONTENT
        && (answer.headers_mut().remove(CONTENT_LENGTH).is_some_and(|it| it != "0")
            | answer.headers_mut().remove(TRANSFER_ENCODING).is_some());
    let lease = Some(lease).filter(|it| !has_false_length || matches!(it, Lease::Two { .. }));
    let gunzip = match spoken {
        Version::HTTP_11 => Ok(None),
        _ => Gunzip::take_from(answer.headers_mut()),
    };
    let (head, body) = answer.into_parts();
    let mut body = Relayed::new(&head.headers, body, lease, chosen, &call, spoken);
    match gunzip {
        _ if body.is_end_stream() => {}
        Ok(gunzip) => body.gunzip = gunzip,
        Err(why) => {
            body.fail();
            return refusal(&call.head, StatusCode::BAD_GATEWAY, why);
        }
    }
    Response::from_parts(head, Either::Left(body))
}

async fn switch_over(caller: OnUpgrade, replica: OnUpgrade, _open: (Chosen, Arc<Pass>)) {
    if let Ok((caller, replica)) = tokio::try_join!(caller, replica) {
        let _ends_both = tunnel::join(TokioIo::new(caller), TokioIo::new(replica)).await;
    }
}

/// The router's own answer, in the caller's protocol.
pub(crate) fn refusal(head: &Parts, status: StatusCode, why: &str) -> Reply {
    let why = format!("tailbound: {why}");
    let content_type = head.headers.get(CONTENT_TYPE);
    let reply = match content_type.filter(|it| it.as_bytes().starts_with(b"application/grpc")) {
        Some(grpc) => Response::builder()
            .header(CONTENT_TYPE, grpc)
            .header("grpc-status", grpc_status(status))
            .header("grpc-message", utf8_percent_encode(&why, GRPC_ESCAPED).to_string())
            .body(Full::default()),
        None => Response::builder()
            .status(status)
            .header(CONTENT_TYPE, "text/plain; charset=utf-8")
            .body(Full::from(why + "\n")),
    };
    reply.expect("the message is percent-encoded").map(Either::Right)
}

/// As gRPC's clients read an HTTP status.
fn grpc_status(status: StatusCode) -> &'static str {
    match status.as_u16() {
        404 => "12",
        500.. => "14",
        _ => "13",
    }
}

/// gRPC-Web does not count, since its status is in the body.
pub(crate) fn is_grpc(content_type: &HeaderValue) -> bool {
    let rest = content_type.as_bytes().strip_prefix(b"application/grpc");
    matches!(rest, Some([] | [b'+' | b';', ..]))
}

pub(crate) fn has_failed_grpc(fields: &HeaderMap) -> bool {
    let status = fields.get("grpc-status").and_then(|it| it.to_str().ok()?.parse().ok());
    status.is_some_and(is_grpc_failure)
}

pub(crate) struct Call {
    pub head: Parts,
    tape: Tape,
    pub pass: Arc<Pass>,
    repeatable: bool,
    counting: Counting,
    waited: Duration,
    /// How many copies of it have been sent, and have no outcome yet.
    waiting: AtomicU32,
    is_sent: AtomicBool,
}

impl Call {
    /// It stands still while the caller holds its body back.
    pub fn replicas_clock(&self) -> Mono {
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

    fn waited(&self) -> Duration {
        self.waited
    }

    fn held_back(&self) -> Duration {
        self.tape.held_back()
    }

    fn is_cut(&self) -> bool {
        self.pass.is_cut()
    }

    fn is_at_host(&self) -> bool {
        !self.repeatable && self.is_sent.load(Relaxed)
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
        } else if self.repeatable {
            request.headers_mut().insert(FIRST_COPY_HEADER, lease.own_port().into());
        }
        self.is_sent.store(true, Relaxed);
        let outcome = lease.send(request, &self.pass).await;
        self.waiting.fetch_sub(1, Relaxed);
        let unanswered = match outcome {
            Ok(answer) => return Ok((lease, answer)),
            Err(_) if self.tape.has_failed() => return Err(Miss::Abandoned),
            Err(unanswered) => unanswered,
        };
        to.upstream.discard(lease);
        let miss = match unanswered {
            Unanswered::Lost(_) if to.is_expired(self.head.headers.get(GRPC_TIMEOUT), false) => {
                return Err(Miss::Abandoned);
            }
            Unanswered::Lost(why) => return Err(Miss::Sent(why)),
            Unanswered::Declined { why, .. } if !self.tape.can_replay() => {
                return Err(Miss::Sent(why));
            }
            Unanswered::Closed | Unanswered::Declined { is_routine: true, .. } => Miss::Spare,
            Unanswered::Unwritten(why) | Unanswered::Declined { why, .. } => Miss::Unsent(why),
        };
        permits.add();
        self.is_sent.store(false, Relaxed);
        Err(miss)
    }

    fn is_failure((_, answer): &Self::Answer) -> bool {
        is_http_failure(answer.status().as_u16().into()) || has_failed_grpc(answer.headers())
    }
}
