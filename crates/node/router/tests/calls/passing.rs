//! What passes through unchanged, and what is refused.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use http::{HeaderMap, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Frame;
use hyper_util::rt::TokioIo;
use tailbound_model::Protocol;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::rig::{Rig, channel, echo, text};

#[tokio::test]
async fn the_requests_of_one_connection_spread_over_the_replicas() {
    for is_http2 in [false, true] {
        let mut rig = Rig::new(Protocol::Http);
        for name in ["a", "b", "c"] {
            rig.named(name).await;
        }
        let (caller, mut seen) = (rig.caller(is_http2), BTreeSet::new());
        while seen.len() < 3 {
            let (status, name) = caller.call("POST", "/", "").await;
            assert_eq!(status, StatusCode::OK);
            seen.insert(name);
        }
    }
}

#[tokio::test]
async fn trailers_pass_unannounced_and_data_that_looks_like_the_last_chunk_stays_data() {
    for is_gateway in [false, true] {
        let mut rig = Rig::new(Protocol::Http);
        // It sends each request's body back as it was framed.
        rig.raw(async |mut stream| {
            let mut request = Vec::new();
            while stream.read_buf(&mut request).await.is_ok_and(|read| read > 0) {
                if request.ends_with(b"sum: 6\r\n\r\n") {
                    let request = String::from_utf8(std::mem::take(&mut request)).unwrap();
                    let body = request.split_once("\r\n\r\n").unwrap().1;
                    let answer =
                        format!("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n{body}");
                    stream.write_all(answer.as_bytes()).await.unwrap();
                }
            }
        })
        .await;
        let rig = if is_gateway { crate::front::before(rig, 10, &[]) } else { rig };
        let request = |chunks, connection| {
            let head =
                "POST / HTTP/1.1\r\nHost: shop\r\nTE: trailers\r\nTransfer-Encoding: chunked";
            let data = "5\r\n0\r\n\r\n\r\n".repeat(chunks);
            format!(
                "{head}\r\nConnection: {connection}\r\n\r\n{data}0\r\nhost: bank\r\nsum: 6\r\n\r\n"
            )
        };
        let all = request(0, "te") + &request(1, "te") + &request(50_000, "close");
        let answers = timeout(Duration::from_secs(60), rig.exchange(&all)).await.unwrap();
        let ends = answers.split("HTTP/1.1 200").skip(1).map(|it| it.split_once("0\r\nsum: 6"));
        assert!(ends.map(|it| it.unwrap().1).eq(["\r\n\r\n"; 3]));
        assert!(!answers.contains("bank"));
    }
}

#[tokio::test]
async fn both_bodies_stream_at_once_with_their_trailers() {
    for (protocol, is_http2) in
        [(Protocol::Http, false), (Protocol::Http, true), (Protocol::Grpc, true)]
    {
        let mut rig = Rig::new(protocol);
        rig.replica(echo).await;
        let (caller, (writer, body)) = (rig.caller(is_http2), channel());
        let request = caller.to("POST", "/again").header("te", "trailers").header("trailer", "sum");
        let mut reply = caller.send(request, body).await.into_body();
        for word in ["one", "two"] {
            writer.send(Frame::data(word.into())).await.unwrap();
            assert_eq!(reply.frame().await.unwrap().unwrap().into_data().unwrap(), word);
        }
        let trailers = HeaderMap::from_iter([("sum".parse().unwrap(), "6".parse().unwrap())]);
        writer.send(Frame::trailers(trailers.clone())).await.unwrap();
        drop(writer);
        assert_eq!(reply.collect().await.unwrap().trailers(), Some(&trailers), "{protocol:?}");
    }
}

#[tokio::test]
async fn a_caller_that_does_not_read_holds_up_only_its_own_stream() {
    for is_http2 in [false, true] {
        let mut rig = Rig::new(Protocol::Http);
        rig.replica(echo).await;
        let (caller, (writer, body)) = (rig.caller(is_http2), channel());
        let mut reply = caller.send(caller.to("POST", "/again"), body).await.into_body();
        let (piece, mut written) = (Bytes::from(vec![7; 64 << 10]), 0);
        while timeout(Duration::from_millis(300), writer.send(Frame::data(piece.clone())))
            .await
            .is_ok()
        {
            written += piece.len();
            // Four connections' socket buffers may each grow to some megabytes.
            assert!(written < 256 << 20, "nothing holds the writer back");
        }
        assert_eq!(rig.caller(is_http2).call("GET", "/", "other").await.1, "other");
        drop(writer);
        while let Some(frame) = reply.frame().await {
            written -= frame.unwrap().into_data().unwrap().len();
        }
        assert_eq!(written, 0);
    }
}

#[tokio::test]
async fn an_upgraded_connection_carries_bytes_both_ways() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|mut request| async move {
        assert_eq!(request.headers()["upgrade"], "websocket");
        let upgraded = hyper::upgrade::on(&mut request);
        tokio::spawn(async {
            let (mut from, mut to) = tokio::io::split(TokioIo::new(upgraded.await.unwrap()));
            tokio::io::copy(&mut from, &mut to).await
        });
        let reply = Response::builder().status(101).header("connection", "upgrade");
        reply.header("upgrade", "websocket").body(text("")).ok()
    })
    .await;
    let caller = rig.caller(false);
    let request = caller.to("GET", "/").header("connection", "keep-alive, Upgrade");
    let reply = caller.send(request.header("upgrade", "websocket"), text("")).await;
    assert_eq!(reply.headers()["upgrade"], "websocket");
    let (mut socket, mut heard) = (TokioIo::new(hyper::upgrade::on(reply).await.unwrap()), [0; 4]);
    socket.write_all(b"ping").await.unwrap();
    socket.read_exact(&mut heard).await.unwrap();
    assert_eq!(&heard, b"ping");
}

#[tokio::test]
async fn tcp_passes_a_greeting_a_half_close_and_a_reset() {
    let mut rig = Rig::new(Protocol::Tcp);
    rig.raw(|mut stream| async move {
        let mut said = String::new();
        stream.write_all(b"hello ").await.unwrap();
        stream.read_to_string(&mut said).await.unwrap();
        match said.as_str() {
            "crash" => socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap(),
            _ => stream.write_all(said.as_bytes()).await.unwrap(),
        }
    })
    .await;
    let say = async |words: &str| {
        let (mut stream, mut heard) = (TcpStream::connect(rig.address).await?, vec![0; 6]);
        stream.read_exact(&mut heard).await?;
        stream.write_all(words.as_bytes()).await?;
        stream.shutdown().await?;
        stream.read_to_end(&mut heard).await.map(|_| heard)
    };
    assert_eq!(say("you").await.unwrap(), b"hello you");
    assert_eq!(say("crash").await.unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn only_the_fields_of_one_connection_are_dropped() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|request| async move {
        let names = BTreeSet::from_iter(request.headers().keys().map(|name| name.to_string()));
        let body = request.into_body().collect().await.unwrap().to_bytes();
        let said = format!("{} {body:?}", Vec::from_iter(names).join(","));
        Response::builder().header("keep-alive", "timeout=5").body(text(said)).ok()
    })
    .await;
    let answer = rig
        .exchange(
            "POST / HTTP/1.1\r\nHost: a\r\nConnection: close, Upgrade, X-Hop, Content-Length\r\n\
             Upgrade: h2c\r\nX-Hop: 1\r\nX-Kept: 1\r\nTailbound-First-Copy: 1\r\n\
             Content-Length: 2\r\n\r\nhi",
        )
        .await;
    assert!(answer.ends_with("content-length,host,x-kept b\"hi\""), "{answer}");
    assert!(!answer.contains("keep-alive"), "{answer}");
    let chunked = "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n\
                   2\r\nhi\r\n0\r\n\r\n";
    assert!(rig.exchange(chunked).await.ends_with("b\"hi\""));
    // Only a request that may be hedged is marked.
    assert!(
        rig.exchange("GET / HTTP/1.0\r\n\r\n").await.ends_with("host,tailbound-first-copy b\"\"")
    );
}

#[tokio::test]
async fn ambiguous_or_oversized_heads_are_refused() {
    let mut rig = Rig::new(Protocol::Http);
    rig.named("reached").await;
    let many = "X: y\r\n".repeat(300);
    for (fields, status) in [
        ("Host: b\r\n", 400),
        ("Content-Length: 1\r\nContent-Length: 2\r\n", 400),
        ("Transfer-Encoding: chunked, identity\r\n", 400),
        ("X : y\r\n", 400),
        (&many, 431),
    ] {
        let request = format!("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{fields}\r\n");
        let answer = rig.exchange(&request).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{fields}: {answer}");
    }
}

#[tokio::test]
async fn a_job_with_no_replica_is_refused_in_the_callers_protocol() {
    let rig = Rig::new(Protocol::Grpc);
    rig.publish();
    let (status, why) = rig.caller(false).call("GET", "/", "").await;
    assert_eq!((status.as_u16(), &*why), (503, "tailbound: shop has no ready replica\n"));
    let caller = rig.caller(true);
    let request = caller.to("POST", "/a.B/C").header("content-type", "application/grpc");
    let reply = caller.send(request, text("")).await;
    assert_eq!(
        (reply.status(), &reply.headers()["grpc-status"]),
        (StatusCode::OK, &"14".parse().unwrap())
    );
}

#[tokio::test]
async fn an_answer_may_have_as_many_fields_as_a_request() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|_| async {
        let reply = (0..200).fold(Response::builder(), |reply, it| reply.header("set-cookie", it));
        reply.body(text("")).ok()
    })
    .await;
    let answer = rig.exchange("GET / HTTP/1.0\r\n\r\n").await;
    assert_eq!(answer.matches("set-cookie").count(), 200, "{answer}");
}

#[tokio::test]
async fn a_caller_that_sends_everything_before_it_reads_gets_an_early_answer() {
    let rig = Rig::new(Protocol::Http);
    rig.publish();
    let body = "x".repeat(30_000_000);
    let request =
        format!("PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    assert!(rig.exchange(&request).await.starts_with("HTTP/1.1 503"));
}

#[tokio::test]
async fn a_replica_is_told_of_one_host_and_gets_a_plain_path() {
    for protocol in [Protocol::Http, Protocol::Grpc] {
        let mut rig = Rig::new(protocol);
        rig.replica(|request| async move {
            let said = format!("{} {:?}", request.uri(), request.headers().get("host"));
            Some(Response::new(text(said)))
        })
        .await;
        let answer = rig.exchange("GET http://a/b?c HTTP/1.0\r\nHost: other\r\n\r\n").await;
        let is_http = protocol == Protocol::Http;
        let wanted = if is_http { "\n/b?c Some(\"a\")" } else { "\nhttp://a/b?c None" };
        assert!(answer.ends_with(wanted), "{answer}");
    }
}

#[tokio::test]
async fn a_chunked_answer_is_not_cut_to_a_length_that_it_also_gives() {
    let mut rig = Rig::new(Protocol::Http);
    rig.raw(|mut stream| async move {
        assert!(stream.read(&mut [0; 999]).await.unwrap() > 0);
        let both = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n\
                     5\r\nwhole\r\n0\r\n\r\n";
        stream.write_all(both).await.unwrap();
    })
    .await;
    for version in ["1.0", "1.1"] {
        let request = format!("GET / HTTP/{version}\r\nHost: a\r\nConnection: close\r\n\r\n");
        let answer = rig.exchange(&request).await;
        assert!(answer.contains("whole") && !answer.contains("content-length"), "{answer}");
    }
}

#[tokio::test]
async fn an_answer_that_repeats_its_length_gives_it_once() {
    for lengths in ["2\r\nContent-Length: 2", "2, 2", "2"] {
        let mut rig = Rig::new(Protocol::Http);
        rig.raw(move |mut stream| async move {
            assert!(stream.read(&mut [0; 999]).await.unwrap() > 0);
            let answer = format!("HTTP/1.1 200 OK\r\nContent-Length: {lengths}\r\n\r\nhi");
            stream.write_all(answer.as_bytes()).await.unwrap();
        })
        .await;
        let answer = rig.exchange("GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n").await;
        let given = Vec::from_iter(answer.lines().filter(|it| it.starts_with("content-length")));
        assert!(given == ["content-length: 2"] && answer.ends_with("hi"), "{lengths}: {answer}");
    }
}

#[tokio::test]
async fn http2_peers_get_a_repeated_length_once() {
    let mut rig = Rig::new(Protocol::Http);
    rig.replica(|request| async move {
        let count = request.headers().get_all("content-length").iter().count();
        let answer = Response::builder().header("content-length", 1).header("content-length", 1);
        answer.body(text(count.to_string())).ok()
    })
    .await;
    let caller = rig.caller(true);
    let request = caller.to("GET", "/").header("content-length", 0).header("content-length", 0);
    let (head, body) = caller.send(request, text("")).await.into_parts();
    let in_request = body.collect().await.unwrap().to_bytes();
    assert_eq!(
        (&in_request[..], head.headers.get_all("content-length").iter().count()),
        (&b"1"[..], 1)
    );
}
