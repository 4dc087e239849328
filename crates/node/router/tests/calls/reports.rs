//! What a router tells its host of the requests that it has carried.

use std::{future::pending, net::SocketAddr, time::Duration};

use http::{HeaderMap, Response};
use http_body_util::BodyExt;
use hyper::body::Frame;
use tailbound_model::{JobId, Protocol, Quantile, SpanFilter, SpanKind, Target, TaskId};
use tailbound_router::collect_reports;
use tailbound_routing::RouterReport;
use tailbound_sketch::Summary;
use tailbound_transport::clock;
use tailbound_wire::Reach;
use tokio::{sync::mpsc, time::timeout};

use crate::{
    front,
    rig::{Rig, channel, text},
};

pub const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(400) };

pub fn rig(protocol: Protocol) -> Rig {
    let mut rig = Rig::new(protocol);
    (rig.callee.job, rig.callee.targets) = (Some(JobId(7)), vec![TARGET]);
    rig.callee.counted = Some(SpanFilter { exclude: vec!["/poll".into()], ..Default::default() });
    rig.publish();
    rig
}

/// Stands for the agent.
pub struct Host {
    reports: mpsc::UnboundedReceiver<RouterReport>,
    requests: Summary,
    failing: Vec<TaskId>,
    /// In its windows, and in its word on the service.
    pub refused: [u64; 2],
}

impl Host {
    pub fn start(rig: &Rig) -> Self {
        let (folder, (sender, reports)) = (rig.folder.clone(), mpsc::unbounded_channel());
        let take = move |_, report: Option<_>| _ = report.map(|report| sender.send(report).ok());
        tokio::spawn(async move { collect_reports(&folder, take).await });
        Self { reports, requests: Summary::default(), failing: Vec::new(), refused: [0; 2] }
    }

    /// Takes reports until they cover so many seconds from now, and gives all requests so far, the
    /// failed ones and the misses.
    pub async fn counts_after(&mut self, seconds: u64) -> [u64; 3] {
        let end = clock::now() + Duration::from_secs(seconds);
        loop {
            let report = self.reports.recv().await.unwrap();
            report.windows.iter().for_each(|(.., requests)| self.requests.merge(requests));
            self.refused[0] += report.refused.iter().map(|(.., count)| count).sum::<u64>();
            self.refused[1] +=
                report.calls.services.values().map(|it| it.total().refused).sum::<u64>();
            let failing =
                report.calls.replicas.iter().filter(|it| it.1.named[0].reach == Reach::Failing);
            self.failing.extend(failing.map(|(task, _)| task));
            if report.through > end {
                let missed = self.requests.tally(TARGET).map_or(0, |tally| tally.missed);
                return [self.requests.count(), self.requests.errors(), missed];
            }
        }
    }
}

#[tokio::test]
async fn a_request_counts_once_however_it_ends_and_waits_for_an_agent_that_is_away() {
    let mut rig = rig(Protocol::Http);
    let caller = rig.caller(false);
    assert_eq!(caller.call("GET", "/", "").await.0, 503);
    rig.named("sound").await;
    rig.replica(|_| async { None }).await;
    let mut refused = 1;
    while caller.call("GET", "/", "").await.0 == 503 {
        refused += 1;
    }
    for _ in 0..20 {
        assert_eq!(caller.call("GET", "/", "").await.1, "sound");
    }
    assert_eq!(Host::start(&rig).counts_after(0).await[..2], [21 + refused, refused]);
}

#[tokio::test]
async fn a_replica_is_failing_while_a_request_is_overdue_and_the_request_fails_when_left() {
    let mut rig = rig(Protocol::Http);
    rig.replica(|_| pending()).await;
    let (caller, mut host) = (rig.caller(false), Host::start(&rig));
    let overdue = async {
        while host.failing.is_empty() {
            assert_eq!(host.counts_after(0).await, [0; 3]);
        }
    };
    tokio::select! {
        answer = caller.call("POST", "/", "") => panic!("{answer:?}"),
        reported = timeout(Duration::from_secs(20), overdue) => reported.unwrap(),
    }
    assert_eq!(host.counts_after(1).await, [1; 3]);
}

#[tokio::test]
async fn neither_a_long_poll_nor_a_slow_upload_tells_against_the_service() {
    let mut rig = rig(Protocol::Http);
    rig.replica(async |request| {
        if request.uri().path() == "/poll" {
            pending::<()>().await;
        }
        request.into_body().collect().await.ok().map(|_| Response::new(text("read")))
    })
    .await;
    let (caller, mut host, (upload, body)) = (rig.caller(false), Host::start(&rig), channel());
    let held_back = async {
        host.counts_after(1).await;
        drop(upload);
    };
    tokio::select! {
        answer = caller.call("POST", "/poll", "") => panic!("{answer:?}"),
        _ = async { tokio::join!(caller.send(caller.to("POST", "/"), body), held_back) } => {}
    }
    assert_eq!((host.counts_after(1).await, host.failing), ([1, 0, 0], vec![]));
}

#[tokio::test]
async fn a_tcp_connection_counts_once_and_is_held_to_no_target() {
    let mut rig = rig(Protocol::Tcp);
    rig.named("one").await;
    let mut host = Host::start(&rig);
    assert!(rig.exchange("GET / HTTP/1.0\r\n\r\n").await.ends_with("one"));
    assert_eq!(host.counts_after(1).await, [1, 0, 0]);
    assert_eq!(host.requests.tally(TARGET).unwrap().judged, 0);
}

#[tokio::test]
async fn a_request_that_a_spans_name_or_kind_may_leave_out_is_not_late() {
    let excluding = |it: &str| SpanFilter { exclude: vec![it.into()], ..Default::default() };
    let consumers = SpanFilter { kinds: vec![SpanKind::Consumer], ..Default::default() };
    let including = |it: &str| SpanFilter { include: vec![it.into()], ..Default::default() };
    for (filter, counts) in [
        (including("page"), [1, 0, 0]),
        (including("/page"), [0; 3]),
        (excluding("OPTIONS *"), [1, 0, 1]),
        (excluding("report"), [1, 0, 0]),
        (consumers, [0; 3]),
    ] {
        let mut rig = rig(Protocol::Http);
        rig.callee.counted = Some(filter);
        rig.replica(async |_| {
            tokio::time::sleep(TARGET.latency * 2).await;
            Some(Response::new(text("late")))
        })
        .await;
        assert_eq!(rig.caller(false).call("POST", "/", "").await.1, "late");
        assert_eq!(Host::start(&rig).counts_after(1).await, counts);
    }
}

#[tokio::test]
async fn a_request_that_a_full_gateway_turns_away_has_failed() {
    let mut rig = rig(Protocol::Http);
    rig.replica(async |_| {
        let (sender, stream) = channel();
        tokio::spawn(async move { sender.closed().await });
        Some(Response::new(stream))
    })
    .await;
    let rig = front::before(rig, 1, &[]);
    let (caller, mut host) = (rig.caller(true), Host::start(&rig));
    let _open = caller.send(caller.to("POST", "/"), text("")).await;
    assert_eq!(caller.call("POST", "/", "").await.0, 503);
    let counted = async { while host.counts_after(0).await != [1; 3] {} };
    timeout(Duration::from_secs(20), counted).await.unwrap();
}

#[tokio::test]
async fn only_a_hedge_is_marked_as_one_for_its_replicas_host() {
    for is_http2 in [false, true] {
        let mut rig = rig(Protocol::Http);
        for _ in 0..2 {
            rig.replica(async |request| {
                let port = request.extensions().get::<SocketAddr>()?.port().to_string();
                match request.headers().get("tailbound-hedge") {
                    Some(mark) => Some(Response::new(text((*mark == port).to_string()))),
                    None => pending().await,
                }
            })
            .await;
        }
        let caller = rig.caller(is_http2);
        let sent = caller.send(caller.to("GET", "/").header("tailbound-hedge", "own"), text(""));
        let answer = timeout(Duration::from_secs(20), sent).await.unwrap();
        assert_eq!(answer.collect().await.unwrap().to_bytes(), "true");
    }
}

#[tokio::test]
async fn a_stall_of_the_router_itself_brings_no_hedge() {
    let mut rig = rig(Protocol::Http);
    rig.callee.target = Some(Duration::from_secs(4));
    for _ in 0..2 {
        rig.replica(async |request| {
            if request.headers().contains_key("tailbound-hedge") {
                return Some(Response::new(text("hedge")));
            }
            // The router shares this thread, and stands still until well after a hedge is due.
            std::thread::sleep(Duration::from_secs(4));
            tokio::time::sleep(Duration::from_millis(100)).await;
            Some(Response::new(text("first")))
        })
        .await;
    }
    assert_eq!(rig.caller(false).call("GET", "/", "").await.1, "first");
}

/// A replica sends a head with `field` at once, and one part after a `pause`, or none. The caller then leaves.
async fn counts_after_head(
    field: (&'static str, &'static str),
    (pause, has_part): (Duration, bool),
    upload: crate::rig::Body,
) -> [u64; 3] {
    let (mut rig, (bodies, mut opened)) = (rig(Protocol::Grpc), mpsc::unbounded_channel());
    rig.replica(move |request| {
        let (sender, body) = channel();
        bodies.send((sender, request)).unwrap();
        async move { Response::builder().header(field.0, field.1).body(body).ok() }
    })
    .await;
    let (caller, mut host) = (rig.caller(true), Host::start(&rig));
    let mut answer = caller.send(caller.to("POST", "/"), upload).await;
    let (sender, _request) = opened.recv().await.unwrap();
    tokio::time::sleep(pause).await;
    if has_part {
        sender.send(Frame::data(vec![0; 5].into())).await.unwrap();
        answer.frame().await.unwrap().unwrap();
    }
    let _still_open = (!has_part).then_some(sender);
    drop(answer);
    let counted = async { while host.counts_after(0).await == [0; 3] {} };
    timeout(Duration::from_secs(20), counted).await.unwrap();
    host.counts_after(0).await
}

#[tokio::test]
async fn a_grpc_call_is_answered_by_its_first_message_and_not_by_early_headers() {
    let (grpc, pause) = (("content-type", "application/grpc"), TARGET.latency * 2);
    assert_eq!(counts_after_head(grpc, (pause, false), text("")).await, [1; 3]);
    assert_eq!(counts_after_head(grpc, (pause, true), text("")).await, [1, 0, 1]);
    let (_still_sending, upload) = channel();
    assert_eq!(counts_after_head(grpc, (pause, true), upload).await, [1, 0, 0]);
}

#[tokio::test]
async fn an_answer_that_stops_short_of_its_length_has_failed_and_a_quiet_stream_has_not() {
    let silence = (TARGET.latency * 4, false);
    assert_eq!(counts_after_head(("content-length", "9"), silence, text("")).await, [1; 3]);
    let stream = ("content-type", "text/event-stream");
    assert_eq!(counts_after_head(stream, silence, text("")).await[..2], [1, 0]);
    let chunked = ("content-type", "application/json");
    assert_eq!(counts_after_head(chunked, silence, text("")).await, [1; 3]);
}

#[tokio::test]
async fn a_grpc_answer_that_hangs_within_a_message_has_failed_and_between_messages_has_not() {
    let whole = [0, 0, 0, 0, 2, 7, 7, 0, 0, 0, 0, 0];
    let hang_after = async |bytes: usize| {
        let mut rig = rig(Protocol::Grpc);
        rig.replica(move |_| async move {
            let (sender, body) = channel();
            sender.send(Frame::data(whole[..bytes].to_vec().into())).await.ok()?;
            tokio::spawn(async move { sender.closed().await });
            Response::builder().header("content-type", "application/grpc").body(body).ok()
        })
        .await;
        let (caller, mut host) = (rig.caller(true), Host::start(&rig));
        let mut answer = caller.send(caller.to("POST", "/"), text("")).await;
        answer.frame().await.unwrap().unwrap();
        host.counts_after(2).await;
        drop(answer);
        while host.counts_after(0).await == [0; 3] {}
        host.requests.errors()
    };
    assert_eq!(futures::future::join_all([3, 6, 7, 9, 12].map(hang_after)).await, [1, 1, 0, 1, 0]);
}

#[tokio::test]
async fn a_replica_that_sends_headers_and_then_hangs_until_its_callers_leave_is_avoided() {
    let mut rig = rig(Protocol::Grpc);
    for hangs in [true, false] {
        rig.replica(move |_| async move {
            let (sender, body) = channel();
            if hangs {
                tokio::spawn(async move { sender.closed().await });
            } else {
                // Were its quick headers an answer, the bad one would be the faster.
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            let head = Response::builder().header("content-type", "application/grpc");
            head.header("hangs", hangs.to_string()).body(body).ok()
        })
        .await;
    }
    let (caller, mut hung) = (rig.caller(true), 0);
    for _ in 0..200 {
        let answer = caller.send(caller.to("POST", "/"), text("")).await;
        if answer.headers()["hangs"] == "true" {
            hung += 1;
            tokio::time::sleep(Duration::from_millis(100)).await;
        } else {
            answer.collect().await.unwrap();
        }
    }
    assert!(hung < 50, "{hung} of 200");
}

#[tokio::test]
async fn the_answer_of_a_replica_on_trial_is_reported_though_a_hedge_has_won() {
    let mut rig = rig(Protocol::Http);
    rig.callee.targets[0].latency = Duration::from_secs(60);
    rig.callee.on_trial = vec![TaskId(1), TaskId(2)];
    let (release, released) = tokio::sync::watch::channel(false);
    for _ in 0..2 {
        let released = released.clone();
        rig.replica(move |request| {
            let (mut released, is_hedge) =
                (released.clone(), request.headers().contains_key("tailbound-hedge"));
            async move {
                released.wait_for(|it| *it || is_hedge).await.ok()?;
                Some(Response::new(text("ok")))
            }
        })
        .await;
    }
    let (caller, mut host) = (rig.caller(false), Host::start(&rig));
    let both_answer = async {
        assert_eq!(caller.call("GET", "/", "").await.1, "ok");
        release.send_replace(true);
        let mut answers = 0;
        while answers < 2 {
            let report = host.reports.recv().await.unwrap();
            let counts = report.calls.replicas.values().map(|it| it.total());
            answers += counts.map(|it| it.requests - it.failed).sum::<u64>();
        }
    };
    timeout(Duration::from_secs(20), both_answer).await.unwrap();
}

#[tokio::test]
async fn a_call_that_its_replica_ends_at_a_short_deadline_is_one_that_its_caller_left() {
    let mut rig = rig(Protocol::Grpc);
    rig.callee.targets[0].latency = Duration::from_secs(600);
    rig.replica(async |request| {
        let head = Response::builder().header("content-type", "application/grpc");
        let status = HeaderMap::from_iter([("grpc-status".parse().ok()?, 4.into())]);
        let body = match request.uri().path() {
            "/reset" => return None,
            "/head" => return head.header("grpc-status", 4).body(text("")).ok(),
            "/stream" => text("\0\0\0\0\0"),
            _ => text(""),
        };
        head.body(body.with_trailers(async { Some(Ok(status)) }).boxed_unsync()).ok()
    })
    .await;
    let (caller, mut host) = (rig.caller(true), Host::start(&rig));
    for (timeout, so_far) in [("1u", [1, 0]), ("9M", [5, 4])] {
        for path in ["/reset", "/head", "/trailers", "/stream"] {
            let request = caller.to("POST", path).header("grpc-timeout", timeout);
            caller.send(request, text("")).await.collect().await.unwrap();
        }
        assert_eq!(host.counts_after(1).await[..2], so_far, "{timeout}");
    }
}

#[tokio::test]
async fn a_replica_that_sends_headers_and_then_times_out_is_avoided() {
    let mut rig = rig(Protocol::Grpc);
    rig.callee.targets[0].latency = Duration::from_secs(600);
    // Were its quick headers an answer, the bad one would be the faster.
    for (code, pause) in [(4, 0), (0, 10)] {
        rig.replica(move |_| async move {
            tokio::time::sleep(Duration::from_millis(pause)).await;
            let status = HeaderMap::from_iter([("grpc-status".parse().ok()?, code.into())]);
            let body = text("").with_trailers(async { Some(Ok(status)) }).boxed_unsync();
            Response::builder().header("content-type", "application/grpc").body(body).ok()
        })
        .await;
    }
    let (caller, mut failed) = (rig.caller(true), 0);
    for _ in 0..300 {
        let request = caller.to("POST", "/").header("grpc-timeout", "1u");
        let answer = caller.send(request, text("")).await.collect().await.unwrap();
        failed += usize::from(answer.trailers().unwrap()["grpc-status"] == "4");
    }
    assert!(failed < 60, "{failed} of 300");
}
