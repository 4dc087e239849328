//! Replicas that stall, die or have left, and workers that are replaced.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use http::{Response, StatusCode};
use http_body_util::BodyExt;
use tailbound_model::{Protocol, TaskId};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
    time::{sleep, timeout},
};

use crate::rig::{Rig, echo, text};

/// What the first replica to get a request does with it. The second echoes it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mishap {
    Stall,
    BreakOff,
}

/// Also returns how many requests the replicas have received.
async fn rig_with(mishap: Mishap) -> (Rig, Arc<AtomicUsize>) {
    let (mut rig, received) = (Rig::new(Protocol::Http), Arc::new(AtomicUsize::new(0)));
    for _ in 0..2 {
        let received = received.clone();
        rig.replica(move |request| {
            let is_first = received.fetch_add(1, Relaxed) == 0;
            async move {
                let body = request.into_body().collect().await.ok()?.to_bytes();
                match mishap {
                    _ if !is_first => Some(Response::new(text(body))),
                    Mishap::Stall => pending().await,
                    Mishap::BreakOff => None,
                }
            }
        })
        .await;
    }
    (rig, received)
}

#[tokio::test]
async fn an_idempotent_request_outlives_a_stall_or_a_broken_connection_with_its_body() {
    for mishap in [Mishap::Stall, Mishap::BreakOff] {
        for is_http2 in [false, true] {
            let (rig, received) = rig_with(mishap).await;
            let body = "x".repeat(64 << 10);
            let answer = rig.caller(is_http2).call("POST", "/again", body.clone()).await;
            assert!(answer == (StatusCode::OK, body), "{mishap:?} {is_http2}");
            assert_eq!(received.load(Relaxed), 2);
        }
    }
}

#[tokio::test]
async fn nothing_else_is_ever_sent_twice() {
    let cases = [("POST", "/pay", 10), ("POST", "/again", 80 << 10), ("GET", "/a/../pay", 0)];
    for (method, path, bytes) in cases {
        for is_http2 in [false, true] {
            let (rig, received) = rig_with(Mishap::BreakOff).await;
            let (status, why) = rig.caller(is_http2).call(method, path, "x".repeat(bytes)).await;
            assert_eq!((status.as_u16(), received.load(Relaxed)), (502, 1), "{path}: {why}");
            assert!(why.contains("may have received"), "{why}");

            let (rig, received) = rig_with(Mishap::Stall).await;
            let caller = rig.caller(is_http2);
            let call = caller.call(method, path, "x".repeat(bytes));
            assert!(timeout(Duration::from_millis(300), call).await.is_err(), "{path}");
            assert!(received.load(Relaxed) <= 1);
        }
    }
}

#[tokio::test]
async fn a_request_that_crashes_every_replica_reaches_three() {
    let (mut rig, received) = (Rig::new(Protocol::Http), Arc::new(AtomicUsize::new(0)));
    for _ in 0..6 {
        let received = received.clone();
        let crash = move |_| {
            received.fetch_add(1, Relaxed);
            async { None }
        };
        rig.replica(crash).await;
    }
    assert_eq!(rig.caller(false).call("GET", "/", "").await.0, StatusCode::BAD_GATEWAY);
    assert_eq!(received.load(Relaxed), 3);
}

#[tokio::test]
async fn any_request_goes_round_a_closed_port_and_a_silent_host() {
    let mut rig = Rig::new(Protocol::Http);
    // No test may listen on a port this low.
    rig.list(1);
    rig.named("behind a silent router").await;
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    rig.callee.endpoints[1].router_port = silent.local_addr().unwrap().port();
    rig.replica(echo).await;
    let caller = rig.caller(false);
    for _ in 0..30 {
        assert_eq!(caller.call("POST", "/pay", "once").await, (StatusCode::OK, "once".into()));
    }
}

#[tokio::test]
async fn a_stale_endpoint_never_leads_to_the_job_that_has_its_port_now() {
    for protocol in [Protocol::Http, Protocol::Tcp] {
        let (mut rig, bytes) = (Rig::new(protocol), Arc::new(AtomicUsize::new(0)));
        let counter = bytes.clone();
        let other_job = rig.raw(move |mut stream| {
            let counter = counter.clone();
            async move {
                counter.fetch_add(stream.read(&mut [0; 99]).await.unwrap_or(0), Relaxed);
            }
        });
        let port = other_job.await;
        // After a restore even the task's id may be the same.
        rig.folder.hold_port(port, &"bank".parse().unwrap(), TaskId(1)).unwrap();
        let mut stream = TcpStream::connect(rig.address).await.unwrap();
        stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        let outcome = stream.read_to_string(&mut answer).await;
        match protocol {
            Protocol::Tcp => assert!(outcome.is_err()),
            _ => assert!(answer.contains(" 503 ") && answer.contains("left its port"), "{answer}"),
        }
        assert_eq!(bytes.load(Relaxed), 0);
    }
}

#[tokio::test]
async fn a_change_of_endpoints_reaches_open_connections() {
    let mut rig = Rig::new(Protocol::Http);
    rig.named("old").await;
    let caller = rig.caller(true);
    assert_eq!(caller.call("GET", "/", "").await.1, "old");
    rig.named("new").await;
    rig.callee.endpoints.remove(0);
    rig.publish();
    while caller.call("GET", "/", "").await.1 == "old" {}
    for _ in 0..20 {
        assert_eq!(caller.call("GET", "/", "").await.1, "new");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_request_fails_while_workers_replace_each_other() {
    let mut rig = Rig::new(Protocol::Http);
    static SERVED: AtomicUsize = AtomicUsize::new(0);
    rig.replica(|request| async {
        SERVED.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(2)).await;
        echo(request).await
    })
    .await;
    let (is_done, answered) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let callers = Vec::from_iter((0..8).map(|number| {
        let (caller, is_done, answered) =
            (rig.caller(number < 2), is_done.clone(), answered.clone());
        tokio::spawn(async move {
            while !is_done.load(Relaxed) {
                let Some(reply) = caller.post_unless_turned_away("1").await else { continue };
                assert_eq!(reply, (StatusCode::OK, "1".into()));
                answered.fetch_add(1, Relaxed);
            }
        })
    }));
    for round in 1..=5 {
        while answered.load(Relaxed) < round * 100 && !callers.iter().any(|it| it.is_finished()) {
            sleep(Duration::from_millis(5)).await;
        }
        let old = rig.next_worker();
        old.retire.send(()).unwrap();
        old.ended.await.unwrap().unwrap();
    }
    is_done.store(true, Relaxed);
    futures::future::try_join_all(callers).await.unwrap();
    assert_eq!(SERVED.load(Relaxed), answered.load(Relaxed), "one that was turned away was served");
}

#[tokio::test]
async fn a_body_that_breaks_off_never_looks_whole_at_the_other_end() {
    let half = || {
        let frames = [Ok(hyper::body::Frame::data("half".into())), Err("broke off".into())];
        let slowly = futures::StreamExt::then(futures::stream::iter(frames), async |frame| {
            sleep(Duration::from_millis(50)).await;
            frame
        });
        http_body_util::StreamBody::new(slowly).boxed_unsync()
    };
    for is_http2 in [false, true] {
        let (mut rig, (uploads, mut uploaded)) =
            (Rig::new(Protocol::Http), tokio::sync::mpsc::channel(2));
        rig.replica(move |request| {
            let uploads = uploads.clone();
            async move {
                let is_upload = request.method() == "POST";
                tokio::spawn(async move { uploads.send(request.collect().await.is_ok()).await });
                Some(Response::new(if is_upload { text("") } else { half() }))
            }
        })
        .await;
        let caller = rig.caller(is_http2);
        assert!(caller.send(caller.to("GET", "/"), text("")).await.collect().await.is_err());
        assert_eq!(uploaded.recv().await, Some(true));
        caller.send(caller.to("POST", "/again"), half()).await;
        assert_eq!(uploaded.recv().await, Some(false), "HTTP/2: {is_http2}");
    }
}

#[tokio::test]
async fn an_answer_that_only_a_close_ends_is_reset_when_it_breaks_off() {
    let mut rig = Rig::new(Protocol::Http);
    rig.raw(|mut stream| async move {
        assert!(stream.read(&mut [0; 999]).await.unwrap() > 0);
        let half = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n";
        stream.write_all(half).await.unwrap();
    })
    .await;
    let mut stream = TcpStream::connect(rig.address).await.unwrap();
    stream.write_all(b"GET / HTTP/1.0\r\n\r\n").await.unwrap();
    assert!(stream.read_to_end(&mut Vec::new()).await.is_err());
}

#[tokio::test]
async fn an_upload_waits_for_a_replica_that_is_slow_to_read_it() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|request| async {
        // Longer than a silent host is waited for, by the kernel's clock.
        sleep(Duration::from_secs(33)).await;
        let bytes = request.collect().await.ok()?.to_bytes().len();
        Some(Response::new(text(bytes.to_string())))
    })
    .await;
    let answer = rig.caller(false).call("PUT", "/file", vec![0; 50_000_000]).await;
    assert_eq!(answer, (StatusCode::OK, "50000000".into()));
}

#[tokio::test]
async fn a_connection_that_was_not_needed_is_closed() {
    let (mut rig, (arrival, mut arrived)) =
        (Rig::new(Protocol::Http), tokio::sync::mpsc::channel(2));
    for _ in 0..2 {
        let arrival = arrival.clone();
        rig.raw(move |mut stream| {
            let arrival = arrival.clone();
            async move {
                let is_closed = stream.read(&mut [0; 999]).await.unwrap() == 0;
                arrival.send((is_closed, stream)).await.unwrap();
            }
        })
        .await;
    }
    // The replicas' host confirms nothing until the router has connected to both.
    let host = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let port = host.local_addr().unwrap().port();
    rig.callee.endpoints.iter_mut().for_each(|it| it.router_port = port);
    rig.publish();
    let caller = rig.caller(false);
    let _call = tokio::spawn(async move { caller.call("POST", "/pay", "").await });
    let (mut questions, mut datagram) = (std::collections::HashMap::new(), [0; 99]);
    while questions.len() < 2 {
        let (length, from) = host.recv_from(&mut datagram).await.unwrap();
        if datagram[..length].ends_with(b"shop") {
            questions.insert(from, datagram[..length].to_vec());
        }
    }
    let to_router = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for (asker, question) in questions {
        to_router.send_to(&question, ("127.0.0.1", rig.address.port())).await.unwrap();
        let length = to_router.recv(&mut datagram).await.unwrap();
        host.send_to(&datagram[..length], asker).await.unwrap();
    }
    // Idle connections are swept after 30 s.
    let both = async { [arrived.recv().await.unwrap(), arrived.recv().await.unwrap()] };
    let [first, second] = timeout(Duration::from_secs(15), both).await.unwrap();
    assert_ne!(first.0, second.0);
}

#[tokio::test]
async fn a_retry_goes_to_a_replica_that_has_not_failed_the_request_however_busy_that_is() {
    let mut rig = Rig::new(Protocol::Http);
    let (arrived, mut arrivals) = tokio::sync::mpsc::unbounded_channel();
    rig.replica(move |request| {
        let is_poll = request.uri().path() == "/poll" && arrived.send(()).is_ok();
        async move { if is_poll { pending().await } else { Some(Response::new(text("busy"))) } }
    })
    .await;
    rig.replica(|_| async { None }).await;
    let caller = rig.caller(false);
    for caller in std::iter::repeat_n(caller.clone(), 40) {
        tokio::spawn(async move { while caller.call("POST", "/poll", "").await.0 != 200 {} });
        arrivals.recv().await;
    }
    // Its errors fade, so that it looks the less busy even after one more.
    sleep(Duration::from_secs(2)).await;
    for _ in 0..10 {
        assert_eq!(caller.call("GET", "/", "").await.1, "busy");
    }
}

#[tokio::test]
async fn a_connection_to_a_silent_host_does_not_keep_a_retry_from_a_slow_replica() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|request| async move {
        if request.uri().path() == "/slow" {
            sleep(Duration::from_millis(400)).await;
        }
        Some(Response::new(text("slow")))
    })
    .await;
    let (caller, silent) = (rig.caller(false), UdpSocket::bind("127.0.0.1:0").await.unwrap());
    // Either of the two new replicas may be tried first.
    for _ in 0..6 {
        for _ in 0..30 {
            caller.call("GET", "/", "").await;
        }
        // Now it is not worth a hedge.
        caller.call("GET", "/slow", "").await;
        rig.replica(|_| async { None }).await;
        rig.named("behind a silent router").await;
        let endpoints = &mut rig.callee.endpoints;
        endpoints.drain(1..endpoints.len() - 2);
        endpoints[2].router_port = silent.local_addr().unwrap().port();
        rig.publish();
        assert_eq!(caller.call("GET", "/", "").await.1, "slow");
    }
}

#[tokio::test]
async fn an_answer_reaches_its_caller_though_the_replica_closes_during_the_upload() {
    let mut rig = Rig::new(Protocol::Http);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    rig.list(listener.local_addr().unwrap().port());
    // On a thread of its own, so that its close can come between the router's read and its write.
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            std::io::Read::read_exact(&mut stream, &mut [0; 999]).unwrap();
            // Without that word, the next upload could rightly be sent before the close, and be lost.
            let refusal =
                b"HTTP/1.1 413 Too Large\r\nConnection: close\r\nContent-Length: 2\r\n\r\nno";
            std::io::Write::write_all(&mut stream, refusal).unwrap();
        }
    });
    let body = "x".repeat(1_000_000);
    let fields = format!("Host: a\r\nConnection: close\r\nContent-Length: {}", body.len());
    for _ in 0..200 {
        let answer = rig.exchange(&format!("PUT / HTTP/1.1\r\n{fields}\r\n\r\n{body}")).await;
        assert!(answer.starts_with("HTTP/1.1 413") && answer.ends_with("no"), "{answer}");
    }
}
