//! No client can take another's share of a proxy's places and memory.

use std::future::pending;

use bytes::Bytes;
use futures::{FutureExt, future::select_all};
use h2::client::{ResponseFuture, SendRequest};
use http::{Request, Response, StatusCode};
use hyper::body::Frame;
use tailbound_model::Protocol;
use tokio::io::AsyncReadExt;

use crate::{
    direct::http2,
    front::{before, begin, let_15_seconds_pass},
    rig::{Rig, channel, text},
};

/// A gateway behind a load balancer. Its replica answers at once, and only `/whole` has an end.
async fn gateway(protocol: Protocol, places: usize) -> Rig {
    let mut rig = Rig::new(protocol);
    rig.callee.idempotent.clear();
    rig.replica(async |request| {
        let (sender, body) = channel();
        match request.uri().path() {
            "/whole" => return Some(Response::new(text("whole"))),
            "/hang" => pending().await,
            "/flood" => drop(tokio::spawn(async move {
                while sender.send(Frame::data(vec![0; 1 << 14].into())).await.is_ok() {}
            })),
            _ => drop(tokio::spawn(async move {
                let _unread = request;
                sender.closed().await;
            })),
        }
        Some(Response::new(body))
    })
    .await;
    before(rig, places, &["127.0.0.1/32", "10.0.0.0/8"])
}

fn request(path: &str, forwarded_for: &str) -> Request<()> {
    let request = Request::post(format!("http://shop{path}"));
    request.header("x-forwarded-for", forwarded_for).body(()).unwrap()
}

fn ask(client: &mut SendRequest<Bytes>, path: &str, forwarded_for: &str) -> ResponseFuture {
    client.send_request(request(path, forwarded_for), true).unwrap().0
}

#[tokio::test]
async fn a_client_behind_a_load_balancer_is_refused_at_its_share_and_the_others_are_not() {
    let rig = gateway(Protocol::Http, 200).await;
    let (mut client, mut open) = (http2(&rig).await, Vec::new());
    let refused = loop {
        // What it says of itself comes first, and does not count.
        let claimed = format!("203.0.113.{}, 192.0.2.1, 10.0.0.1", open.len());
        match ask(&mut client, "/", &claimed).await.unwrap() {
            answer if answer.status() == 200 => open.push(answer),
            refused => break refused,
        }
    };
    assert!((170..185).contains(&open.len()), "{}", open.len());
    assert_eq!(refused.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(refused.headers()["retry-after"], "1");
    let mut call = request("/", "192.0.2.1");
    call.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
    let refused = client.send_request(call, true).unwrap().0.await.unwrap();
    assert_eq!(refused.headers()["grpc-status"], "14");
    assert_eq!(ask(&mut client, "/whole", "192.0.2.2").await.unwrap().status(), 200);
    open.clear();
    while ask(&mut client, "/whole", "192.0.2.1").await.unwrap().status() != 200 {}
}

#[tokio::test]
async fn a_stalled_upload_makes_way_and_one_that_waits_for_its_replica_does_not() {
    let rig = gateway(Protocol::Http, 2).await;
    let mut client = http2(&rig).await;
    let mut waiting = ask(&mut client, "/hang", "192.0.2.1");
    let (answer, _upload) = client.send_request(request("/", "192.0.2.1"), false).unwrap();
    let mut stalled = answer.await.unwrap().into_body();
    assert_eq!(ask(&mut client, "/whole", "192.0.2.1").await.unwrap().status(), 503);
    while ask(&mut client, "/whole", "192.0.2.1").await.unwrap().status() != 200 {
        let_15_seconds_pass().await;
    }
    stalled.data().await.unwrap().unwrap_err();
    assert!((&mut waiting).now_or_never().is_none());
}

#[tokio::test]
async fn a_stream_that_makes_way_is_reset_though_its_client_gives_it_no_window() {
    let rig = gateway(Protocol::Http, 2).await;
    let (mut stalled, mut other) = (http2(&rig).await, http2(&rig).await);
    let (answer, mut stream) = stalled.send_request(request("/flood", "192.0.2.1"), false).unwrap();
    stream.send_data(Bytes::new(), true).unwrap();
    let _open = (answer.await.unwrap(), ask(&mut other, "/", "192.0.2.1").await.unwrap());
    while ask(&mut other, "/whole", "192.0.2.1").await.unwrap().status() != 200 {
        let_15_seconds_pass().await;
    }
    let reset = std::future::poll_fn(|context| stream.poll_reset(context)).await;
    assert_eq!(reset.unwrap(), h2::Reason::CANCEL);
}

#[tokio::test]
async fn a_client_that_leaves_too_many_windows_full_is_cut_off_and_another_is_not() {
    let rig = gateway(Protocol::Grpc, 10_000).await;
    let (mut modest, mut greedy) = (http2(&rig).await, http2(&rig).await);
    let mut unread = ask(&mut modest, "/flood", "192.0.2.2").await.unwrap().into_body();
    let mut streams = Vec::new();
    for _ in 0..1000 {
        let answer = ask(&mut greedy, "/flood", "192.0.2.1").await;
        assert!(answer.iter().all(|it| it.status() == 200), "{answer:?}");
        streams.push(Box::pin(async {
            let mut body = answer?.into_body();
            while body.data().await.transpose()?.is_some() {}
            Ok::<_, h2::Error>(())
        }));
    }
    assert!(select_all(streams).await.0.unwrap_err().is_reset());
    let mut bytes = 0;
    while bytes < 4 << 20 {
        let count = unread.data().await.unwrap().unwrap().len();
        unread.flow_control().release_capacity(count).unwrap();
        bytes += count;
    }
}

#[tokio::test]
async fn more_downloads_than_may_have_large_buffers_all_go_on() {
    let rig = gateway(Protocol::Http, 10_000).await;
    let mut readers = Vec::new();
    for _ in 0..260 {
        let mut reader = begin(&rig, "GET /flood HTTP/1.1\nHost: shop\n\n").await;
        reader.read_exact(&mut [0; 1 << 16]).await.unwrap();
        readers.push(reader);
    }
    for reader in readers.iter_mut().rev().take(3) {
        reader.read_exact(&mut vec![0; 16 << 20]).await.unwrap();
    }
}
