//! HTTP/2 replicas that decline a request, or whose connection callers share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use http::{Response, StatusCode};
use http_body_util::BodyExt;
use tailbound_model::Protocol;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::timeout,
};

use crate::rig::{Rig, channel, echo, text};

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const END_HEADERS: u8 = 4;
/// `:status: 200` in HPACK.
const OK: &[u8] = &[0x88];
/// `POST http://a/` in HPACK.
const POST: &[u8] = &[0x83, 0x86, 0x84, 0x01, 1, b'a'];
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

fn frame(kind: u8, flags: u8, stream: u8, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
}

/// Skips frames up to and including one of this kind, and returns whether it came.
async fn await_frame(stream: &mut TcpStream, kind: u8) -> bool {
    let mut head = [0; 9];
    while stream.read_exact(&mut head).await.is_ok() {
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        stream.read_exact(&mut vec![0; length as usize]).await.unwrap();
        if head[3] == kind {
            return true;
        }
    }
    false
}

async fn await_request(stream: &mut TcpStream) {
    stream.read_exact(&mut [0; 24]).await.unwrap();
    stream.write_all(&frame(SETTINGS, 0, 0, &[])).await.unwrap();
    await_frame(stream, HEADERS).await;
}

/// Sends a request that is not idempotent to a replica that gives `reply` to its body and closes. The
/// replica is listed alone until then. Also returns how often the other has received the request.
async fn pay(reply: Vec<u8>) -> (StatusCode, String, usize) {
    let (mut rig, (arrival, mut arrived)) = (Rig::new(Protocol::Grpc), mpsc::channel(1));
    rig.raw(move |mut stream| {
        let arrival = arrival.clone();
        async move {
            await_request(&mut stream).await;
            await_frame(&mut stream, DATA).await;
            let _is_not_the_first = arrival.send(stream).await;
        }
    })
    .await;
    let caller = rig.caller(true);
    let call = tokio::spawn(async move { caller.call("POST", "/pay", "once").await });
    let mut stream = arrived.recv().await.unwrap();
    drop(arrived);
    let received = Arc::new(AtomicUsize::new(0));
    let counter = received.clone();
    rig.callee.endpoints.clear();
    rig.replica(move |request| {
        counter.fetch_add(usize::from(request.method() == "POST"), Relaxed);
        echo(request)
    })
    .await;
    while rig.caller(true).call("GET", "/", "").await.0 != StatusCode::OK {}
    stream.write_all(&reply).await.unwrap();
    stream.shutdown().await.unwrap();
    let (status, body) = call.await.unwrap();
    (status, body, received.load(Relaxed))
}

#[tokio::test]
async fn a_request_that_a_replica_has_declined_goes_to_another() {
    let refused = frame(RST_STREAM, 0, 1, &7u32.to_be_bytes());
    for reply in [refused, frame(GOAWAY, 0, 0, &[0; 8])] {
        assert_eq!(pay(reply).await, (StatusCode::OK, "once".into(), 1));
    }
}

#[tokio::test]
async fn one_that_it_may_have_processed_does_not() {
    let cancelled = frame(RST_STREAM, 0, 1, &8u32.to_be_bytes());
    let closing = |reason| frame(GOAWAY, 0, 0, &[0, 0, 0, 1, 0, 0, 0, reason]);
    for reply in [cancelled, closing(0), closing(2), closing(7)] {
        let (status, why, received) = pay(reply).await;
        assert_eq!((status, received), (StatusCode::BAD_GATEWAY, 0), "{why}");
    }
}

#[tokio::test]
async fn a_grpc_stream_whose_replica_dies_ends_as_unavailable() {
    let (mut rig, (arrival, mut arrived)) = (Rig::new(Protocol::Grpc), mpsc::channel(1));
    rig.raw(move |mut stream| {
        let arrival = arrival.clone();
        async move {
            await_request(&mut stream).await;
            let fields = [OK, &[0x5f, 16], b"application/grpc"].concat();
            stream.write_all(&frame(HEADERS, END_HEADERS, 1, &fields)).await.unwrap();
            arrival.send(stream).await.unwrap();
        }
    })
    .await;
    let caller = rig.caller(true);
    let reply = caller.send(caller.to("POST", "/a.B/Watch"), text("")).await;
    drop(arrived.recv().await);
    assert_eq!(reply.collect().await.unwrap().trailers().unwrap()["grpc-status"], "14");
}

#[tokio::test]
async fn small_messages_that_wait_for_their_reader_do_not_end_the_connection() {
    const MESSAGES: usize = 200_000;
    let (mut rig, (verdict, mut is_alive)) = (Rig::new(Protocol::Http), mpsc::channel(1));
    rig.raw(move |mut stream| {
        let verdict = verdict.clone();
        async move {
            await_request(&mut stream).await;
            let head = frame(HEADERS, END_HEADERS, 1, OK);
            let messages = frame(DATA, 0, 1, b"x").repeat(MESSAGES);
            let all = [head, messages, frame(DATA, 1, 1, &[]), frame(PING, 0, 0, &[0; 8])].concat();
            let is_alive =
                stream.write_all(&all).await.is_ok() && await_frame(&mut stream, PING).await;
            verdict.send((is_alive, stream)).await.unwrap();
        }
    })
    .await;
    // A caller with no window leaves every message in the router.
    let mut caller = TcpStream::connect(rig.address).await.unwrap();
    let no_window = frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
    let opening = [PREFACE, &no_window, &frame(HEADERS, END_HEADERS | 1, 1, POST)].concat();
    caller.write_all(&opening).await.unwrap();
    assert!(is_alive.recv().await.unwrap().0);
}

#[tokio::test]
async fn a_caller_that_leaves_cancels_its_stream_at_the_replica() {
    let (mut rig, (ending, mut ended)) = (Rig::new(Protocol::Grpc), mpsc::channel(1));
    rig.replica(move |request| {
        let (ending, (writer, body)) = (ending.clone(), channel());
        tokio::spawn(async move {
            let is_whole = request.collect().await.is_ok();
            writer.closed().await;
            ending.send(is_whole).await
        });
        async { Some(Response::new(body)) }
    })
    .await;
    let caller = rig.caller(true);
    drop(caller.send(caller.to("POST", "/watch"), text("whole")).await);
    assert_eq!(ended.recv().await, Some(true));
}

#[tokio::test]
async fn a_caller_may_cancel_many_calls_at_once() {
    let mut rig = Rig::new(Protocol::Http);
    rig.named("answered").await;
    let call = |stream| frame(HEADERS, END_HEADERS | 1, stream, POST);
    let cancelled = |stream| [call(stream), frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])].concat();
    let burst = Vec::from_iter((1..201).step_by(2).flat_map(cancelled));
    let mut caller = TcpStream::connect(rig.address).await.unwrap();
    caller
        .write_all(&[PREFACE, &frame(SETTINGS, 0, 0, &[]), &burst, &call(201)].concat())
        .await
        .unwrap();
    assert!(await_frame(&mut caller, DATA).await);
}

#[tokio::test]
async fn a_connection_whose_upload_is_not_being_read_gets_no_other_request() {
    let (mut rig, (arrival, mut arrived)) = (Rig::new(Protocol::Grpc), mpsc::channel(1));
    rig.raw(move |mut stream| {
        let arrival = arrival.clone();
        async move {
            await_request(&mut stream).await;
            arrival.send(stream).await.unwrap();
        }
    })
    .await;
    let call = |bytes| {
        let caller = rig.caller(true);
        tokio::spawn(async move { caller.call("POST", "/up", vec![0; bytes]).await })
    };
    call(1 << 20);
    let _never_read = arrived.recv().await;
    // Fewer than would fill a connection.
    for _ in 0..50 {
        call(1);
        if timeout(Duration::from_millis(200), arrived.recv()).await.is_ok() {
            return;
        }
    }
    panic!("every request waits behind the upload");
}

#[tokio::test]
async fn an_upload_that_is_not_being_read_leaves_room_for_the_calls_on_its_connection() {
    let (mut rig, (arrival, mut arrived)) = (Rig::new(Protocol::Grpc), mpsc::channel(1));
    rig.replica(move |request| {
        let arrival = arrival.clone();
        async move {
            if request.uri().path() == "/chat" {
                return echo(request).await;
            }
            arrival.send(request).await.unwrap();
            std::future::pending().await
        }
    })
    .await;
    let (caller, (writer, body)) = (rig.caller(true), channel());
    let mut chat = caller.send(caller.to("POST", "/chat"), body).await.into_body();
    let uploader = rig.caller(true);
    tokio::spawn(async move { uploader.call("POST", "/up", vec![0; 8 << 20]).await });
    let _never_read = arrived.recv().await;
    for _ in 0..200 {
        writer.send(hyper::body::Frame::data("word".into())).await.unwrap();
        timeout(Duration::from_secs(15), chat.frame()).await.expect("it is held up");
    }
}
