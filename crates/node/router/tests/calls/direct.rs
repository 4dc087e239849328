//! A call through a proxy gives what a direct one would, even between careless peers.

use std::{
    io::{ErrorKind, Write},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures::future::join_all;
use http::{Request, Response};
use http_body_util::BodyExt;
use tailbound_model::Protocol;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Barrier,
};

use crate::{
    front::before,
    rig::{Rig, echo, text},
};

async fn read_head(stream: &mut TcpStream) -> Option<()> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.ok()?);
    }
    Some(())
}

/// A gateway before a replica that gives this answer to each request.
async fn answering(answer: impl Into<Bytes>) -> Rig {
    let (mut rig, answer) = (Rig::new(Protocol::Http), answer.into());
    rig.raw(move |mut stream| {
        let answer = answer.clone();
        async move {
            while read_head(&mut stream).await.is_some() && stream.write_all(&answer).await.is_ok()
            {
            }
        }
    })
    .await;
    before(rig, 100, &[])
}

pub async fn http2(rig: &Rig) -> h2::client::SendRequest<Bytes> {
    let stream = TcpStream::connect(rig.address).await.unwrap();
    let (client, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    client
}

#[tokio::test]
async fn uploads_that_wait_for_their_replica_hold_up_no_other_on_their_connection() {
    const WAITING: usize = 8;
    let (mut rig, all_waiting) = (Rig::new(Protocol::Http), Arc::new(Barrier::new(WAITING + 1)));
    let arrived = all_waiting.clone();
    rig.replica(move |request| {
        let arrived = arrived.clone();
        async move {
            if request.uri().path() == "/wait" {
                arrived.wait().await;
                std::future::pending::<()>().await;
            }
            let bytes = request.collect().await.ok()?.to_bytes().len();
            Some(Response::new(text(bytes.to_string())))
        }
    })
    .await;
    let (rig, file) = (before(rig, 100, &[]), Bytes::from(vec![0; 40 << 20]));
    let caller = rig.caller(true);
    let last = async {
        all_waiting.wait().await;
        caller.call("PUT", "/", file.clone()).await.1
    };
    tokio::select! {
        _ = join_all((0..WAITING).map(|_| caller.call("PUT", "/wait", file.clone()))) => panic!(),
        stored = last => assert_eq!(stored, file.len().to_string()),
    }
}

#[tokio::test]
async fn a_replica_that_closes_after_each_answer_without_a_word_costs_one_request() {
    let mut rig = Rig::new(Protocol::Http);
    // Its close always crosses the next request.
    rig.raw(async |mut stream| {
        read_head(&mut stream).await;
        drop(stream.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").await);
        drop(tokio::time::timeout(std::time::Duration::from_millis(500), stream.read_u8()).await);
    })
    .await;
    let (caller, mut failed) = (rig.caller(false), 0);
    for _ in 0..50 {
        failed += usize::from(caller.call("POST", "/pay", "").await.0 != 200);
    }
    assert!(failed <= 1, "{failed}");
}

#[tokio::test]
async fn a_replica_that_has_kept_connections_has_them_reused_though_one_broke() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(async |request| {
        let port = request.extensions().get::<std::net::SocketAddr>()?.port();
        (request.uri().path() != "/crash").then(|| Response::new(text(port.to_string())))
    })
    .await;
    let caller = rig.caller(false);
    let port = async |path| caller.call("POST", path, "").await.1;
    while port("/").await != port("/").await {}
    for path in ["/crash", "/", "/crash"] {
        port(path).await;
    }
    let mut ports = std::collections::BTreeSet::new();
    for _ in 0..20 {
        ports.insert(port("/").await);
    }
    assert!(ports.len() < 5, "{ports:?}");
}

#[tokio::test]
async fn the_last_reply_before_a_reset_reaches_a_caller_that_is_still_sending() {
    for protocol in [Protocol::Tcp, Protocol::Http] {
        let mut rig = Rig::new(protocol);
        rig.raw(async |mut stream| {
            read_head(&mut stream).await;
            let switch = b"HTTP/1.1 101 OK\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n";
            stream.write_all(switch).await.unwrap();
            stream.read_u8().await.unwrap();
            stream.write_all(b"too large").await.unwrap();
        })
        .await;
        for _ in 0..30 {
            let mut caller = TcpStream::connect(rig.address).await.unwrap();
            let ask = b"GET / HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n";
            caller.write_all(ask).await.unwrap();
            read_head(&mut caller).await;
            let error = loop {
                if let Err(error) = caller.write_all(&[0; 1 << 16]).await {
                    break error.kind();
                }
            };
            assert!([ErrorKind::ConnectionReset, ErrorKind::BrokenPipe].contains(&error));
            let mut reply = [0; 9];
            caller.read_exact(&mut reply).await.unwrap();
            assert_eq!(&reply, b"too large");
        }
    }
}

#[tokio::test]
async fn an_http2_caller_is_told_to_continue() {
    for is_gateway in [false, true] {
        let mut rig = Rig::new(Protocol::Http);
        rig.replica(async |request| {
            Some(Response::new(text(request.collect().await.ok()?.to_bytes())))
        })
        .await;
        let rig = if is_gateway { before(rig, 100, &[]) } else { rig };
        let request = Request::put("http://shop/").header("expect", "100-Continue").body(());
        let (mut answer, mut body) =
            http2(&rig).await.send_request(request.unwrap(), false).unwrap();
        let interim = std::future::poll_fn(|context| answer.poll_informational(context)).await;
        assert_eq!(interim.unwrap().unwrap().status(), 100);
        body.send_data("hi".into(), true).unwrap();
        assert_eq!(answer.await.unwrap().into_body().data().await.unwrap().unwrap(), "hi");
    }
}

#[tokio::test]
async fn answers_that_take_no_body_have_none_over_http2() {
    let rig = answering("HTTP/1.1 204 No Content\r\nContent-Length: 17\r\n\r\n").await;
    let mut client = http2(&rig).await;
    for (method, url, status) in [("DELETE", "http://shop/", 204), ("HEAD", "http://other/", 404)] {
        let request = Request::builder().method(method).uri(url).body(()).unwrap();
        let answer = client.send_request(request, true).unwrap().0.await.unwrap();
        assert_eq!(answer.status(), status);
        assert_eq!(answer.headers().contains_key("content-length"), status != 204);
        assert!(answer.headers().contains_key("date"));
        assert!(answer.into_body().data().await.is_none());
    }
}

#[tokio::test]
async fn fields_that_clients_put_up_with_are_mended() {
    let head = "HTTP/1.1 200 OK\r\nA: 1\r\n 2\r\nB : 3\r\nC D: 4\r\nTransfer-Encoding: chunked";
    let rig = answering(format!("{head}\r\n\r\n0\r\nConnection: close\r\nSum: 6\r\n\r\n")).await;
    let caller = rig.caller(true);
    let (head, body) = caller.send(caller.to("GET", "/"), text("")).await.into_parts();
    assert_eq!([&head.headers["a"], &head.headers["b"]], ["1 2", "3"]);
    assert_eq!(body.collect().await.unwrap().trailers().unwrap()["sum"], "6");
}

#[tokio::test]
async fn a_transfer_coding_is_undone_for_callers_that_cannot_be_told_of_it() {
    let (plain, mut encoder) =
        ("page ".repeat(99_999), GzEncoder::new(vec![], Compression::fast()));
    encoder.write_all(plain.as_bytes()).unwrap();
    let coded = encoder.finish().unwrap();
    let coded_as = async |coding: &str, coded: &[u8]| {
        let head = "HTTP/1.1 200 OK\r\nTransfer-Encoding:";
        let head = format!("{head} {coding}, chunked\r\n\r\n{:x}\r\n", coded.len());
        answering([head.as_bytes(), coded, b"\r\n0\r\n\r\n"].concat()).await
    };
    let rig = coded_as("gzip", &coded).await;
    assert!(rig.caller(true).call("GET", "/", "").await.1 == plain);
    assert!(rig.exchange("GET / HTTP/1.0\r\nHost: shop\r\n\r\n").await.ends_with(&plain));
    assert_eq!(coded_as("compress", &coded).await.caller(true).call("GET", "/", "").await.0, 502);

    let cut_short = coded_as("gzip", &coded[..coded.len() - 4]).await;
    let request = Request::get("http://shop/").body(()).unwrap();
    let read = async {
        let mut body = http2(&cut_short).await.send_request(request, true)?.0.await?.into_body();
        while let Some(part) = body.data().await {
            body.flow_control().release_capacity(part?.len())?;
        }
        Ok::<_, h2::Error>(())
    };
    read.await.unwrap_err();
}

#[tokio::test]
async fn only_a_websocket_keeps_an_idempotent_request_from_being_retried() {
    for (offer, status) in [("TLS/1.2", 200), ("WebSocket", 502)] {
        let (mut rig, tries) = (Rig::new(Protocol::Http), AtomicUsize::new(0));
        rig.replica(move |request| {
            let is_first = tries.fetch_add(1, Relaxed) == 0;
            async move { echo(request).await.filter(|_| !is_first) }
        })
        .await;
        let caller = rig.caller(false);
        let request =
            caller.to("GET", "/").header("connection", "upgrade").header("upgrade", offer);
        assert_eq!(caller.send(request, text("")).await.status(), status);
    }
}
