//! A gateway's front, with clients that are careless or slow.

use std::{net::SocketAddr, time::Duration};

use futures::FutureExt;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use hyper_util::rt::TokioIo;
use tailbound_model::{Protocol, Route};
use tailbound_router::front::{self, Front, Routes, Settings};
use tailbound_wire::RouteTable;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::{TcpSocket, TcpStream},
    time::Instant,
};

use crate::rig::{Body, Rig, channel, text};

/// The gateway's buffers hold this many bytes, and a client's least do not.
const LARGE: usize = 12_000;

async fn replica(mut request: Request<Incoming>) -> Option<Response<Body>> {
    let (sender, stream) = channel();
    match request.uri().path() {
        "/endless" => drop(tokio::spawn(async move {
            while sender.send(Frame::data(vec![0; 1 << 16].into())).await.is_ok() {}
        })),
        "/large" => return Some(Response::new(text(vec![0; LARGE]))),
        "/quiet" => drop(tokio::spawn(async move { sender.closed().await })),
        "/socket" => {
            let switched = hyper::upgrade::on(&mut request);
            tokio::spawn(async {
                let (mut from, mut to) = tokio::io::split(TokioIo::new(switched.await.unwrap()));
                tokio::io::copy(&mut from, &mut to).await
            });
            return Response::builder()
                .status(101)
                .header("upgrade", "websocket")
                .body(text(""))
                .ok();
        }
        _ => {
            let (head, body) = request.into_parts();
            let body = body.collect().await.ok()?.to_bytes();
            return Some(Response::new(text(format!(
                "{} {:?} {:?} {body:?}",
                head.uri, head.version, head.headers
            ))));
        }
    }
    Some(Response::new(stream))
}

/// A rig whose address is that of a gateway.
async fn gateway(max_connections: usize, trusted: &[&str]) -> Rig {
    let mut rig = Rig::new(Protocol::Http);
    rig.callee.idempotent.clear();
    rig.replica(replica).await;
    before(rig, max_connections, trusted)
}

/// Puts a gateway before the rig's replicas.
pub fn before(mut rig: Rig, max_connections: usize, trusted: &[&str]) -> Rig {
    let trusted_proxies = trusted.iter().map(|it| it.parse().unwrap()).collect();
    let settings = Settings { max_connections, trusted_proxies, https_port: 8443 };
    let front = Front::new(rig.folder.clone(), settings).unwrap();
    let routes = [("shop", None), ("127.0.0.1", None), ("bank", Some("cert".into()))];
    let routes = routes
        .map(|(host, tls)| (Route { host: host.into(), path: "/".into(), tls }, rig.job.clone()));
    let (table, SocketAddr::V4(job)) =
        (RouteTable { routes: routes.into(), ..Default::default() }, rig.address)
    else {
        unreachable!()
    };
    front.set_routes(Routes::new(&table, |_| *job.ip()));
    let [http, https] = [(); 2].map(|()| front::listen(([127, 0, 0, 1], 0).into()).unwrap());
    rig.address = http.local_addr().unwrap();
    tokio::spawn(front.serve(
        http,
        https,
        tailbound_router::Threads::current(),
        std::future::pending(),
    ));
    rig
}

async fn ask(rig: &Rig, line: &str, fields: &str) -> String {
    let head = format!("{line} HTTP/1.1\n{fields}\nConnection: close\n\n");
    rig.exchange(&head.replace('\n', "\r\n")).await
}

pub async fn begin(rig: &Rig, request: &str) -> TcpStream {
    let mut stream = TcpStream::connect(rig.address).await.unwrap();
    stream.write_all(request.replace('\n', "\r\n").as_bytes()).await.unwrap();
    stream
}

async fn answered(rig: &Rig, path: &str, fields: &str) -> TcpStream {
    let mut stream = begin(rig, &format!("GET {path} HTTP/1.1\nHost: shop\n{fields}\n")).await;
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    stream
}

const SOCKET: &str = "Connection: upgrade\nUpgrade: websocket\n";

async fn assert_echoes(socket: &mut TcpStream) {
    socket.write_u8(7).await.unwrap();
    assert_eq!(socket.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn hosts_are_compared_as_http_says_and_ambiguous_requests_are_refused() {
    let rig = gateway(100, &[]).await;
    let large = format!("Host: shop\nCookie: {}", "a".repeat(70_000));
    for (status, line, fields) in [
        (200, "GET /", "Host: SHOP.:8080"),
        (200, "GET http://shop/", "Host: Shop"),
        (404, "GET /", "Host: shop.other"),
        (400, "GET /", "Accept: */*"),
        (400, "GET /", "Host: shop\nHost: bank"),
        (400, "GET /", "Host: bank@shop"),
        (400, "GET /", "Host: shop:bank"),
        (400, "GET http://shop/", "Host: bank"),
        (400, "GET /a/%2e%2e/b", "Host: shop"),
        (400, "CONNECT shop:80", "Host: shop:80"),
        (400, "POST /", "Host: shop\nContent-Length: 5\nTransfer-Encoding: chunked"),
        (400, "POST /", "Host: shop\nTransfer-Encoding: chunked\ncontent-length: 5"),
        (400, "POST /", "Host: shop\nContent-Length: 5\nContent-Length: 6"),
        (400, "POST /", "Host: shop\nTransfer-Encoding: gzip, chunked"),
        (400, "POST /", "Host: shop\nTransfer-Encoding : chunked"),
        (431, "GET /", &large),
    ] {
        let answer = ask(&rig, line, fields).await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{line} {fields:.80}: {answer}");
    }
    let moved = ask(&rig, "POST /pay?a=b", "Host: bank:8080").await;
    assert!(moved.contains(" 308 ") && moved.contains("https://bank:8443/pay?a=b"), "{moved}");
}

#[tokio::test]
async fn only_a_trusted_proxy_can_say_who_the_client_is() {
    let claims = "X-Forwarded-For: 6.6.6.6\nX_Forwarded_For: 6.6.6.6\nX-Real-IP: 6.6.6.6\n\
                  Forwarded: for=6.6.6.6\nX-Forwarded-Proto: https\nConnection: X-Forwarded-For";
    let rig = gateway(100, &[]).await;
    let seen = ask(&rig, "GET /", &format!("Host: shop\n{claims}")).await;
    assert!(!seen.contains("6.6.6.6") && !seen.contains("https"), "{seen}");
    assert!(seen.contains(r#""x-forwarded-for": "127.0.0.1""#), "{seen}");
    assert!(seen.contains(r#"for=127.0.0.1;host=\"shop\";proto=http"#), "{seen}");
    assert!(ask(&rig, "GET /", &format!("Host: bank\n{claims}")).await.contains(" 308 "));

    let seen =
        ask(&gateway(100, &["127.0.0.0/8"]).await, "GET /", &format!("Host: bank\n{claims}")).await;
    assert!(seen.contains(r#""x-forwarded-for": "6.6.6.6, 127.0.0.1""#), "{seen}");
}

#[tokio::test]
async fn a_trusted_proxy_may_say_in_any_common_way_how_the_client_came() {
    let rig = gateway(100, &["127.0.0.0/8"]).await;
    for (claim, status) in [
        ("X-Forwarded-Proto: wss", " 200 "),
        ("Forwarded: for=6.6.6.6;Proto=\"https\"", " 200 "),
        ("X-Forwarded-Proto: ws", " 308 "),
        ("Forwarded: proto=https, for=6.6.6.6;proto=http", " 308 "),
    ] {
        let seen = ask(&rig, "GET /", &format!("Host: bank\n{claim}")).await;
        assert!(seen.contains(status), "{claim}: {seen}");
    }
    let seen = ask(&rig, "GET /", "Host: shop\nX-Forwarded-Host: outer").await;
    assert!(seen.contains(r#""x-forwarded-host": "outer""#), "{seen}");
}

#[tokio::test(start_paused = true)]
async fn half_a_head_is_cut_off_at_the_limit() {
    let rig = gateway(100, &[]).await;
    // While this runs, the clock moves only when it is told to.
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    let mut head = begin(&rig, "GET / HTTP/1.1\nHost: sh").await;
    answered(&rig, "/", "").await;
    tokio::time::advance(Duration::from_secs(10)).await;
    head.read_u8().await.unwrap_err();
}

#[tokio::test]
async fn an_http2_request_reaches_the_replica_as_http1_with_its_cookies_and_body() {
    let rig = gateway(100, &[]).await;
    let (caller, (sender, body)) = (rig.caller(true), channel());
    sender.send(Frame::data("hello".into())).await.unwrap();
    drop(sender);
    let request = caller.to("GET", "/a?b").header("cookie", "a=1").header("cookie", "b=2");
    let seen = caller.send(request, body).await.collect().await.unwrap().to_bytes();
    let seen = str::from_utf8(&seen).unwrap();
    assert!(seen.starts_with("/a?b HTTP/1.1") && seen.ends_with("b\"hello\""), "{seen}");
    assert!(
        seen.contains("a=1; b=2") && seen.contains(&format!(r#""host": "{}""#, rig.address)),
        "{seen}"
    );
}

#[tokio::test]
async fn idle_connections_make_way_and_beyond_that_new_ones_are_refused() {
    let rig = gateway(3, &[]).await;
    let mut socket = answered(&rig, "/socket", SOCKET).await;
    let _stream = answered(&rig, "/quiet", "").await;
    let mut slow = begin(&rig, "GET / HT").await;
    let _newcomer = answered(&rig, "/quiet", "").await;
    slow.read_u8().await.unwrap_err();
    begin(&rig, "").await.read_u8().await.unwrap_err();
    assert_echoes(&mut socket).await;
}

#[tokio::test]
async fn an_idle_connection_makes_way_before_one_whose_answer_is_still_being_read() {
    for is_slow in [false, true] {
        let (rig, socket) = (gateway(2, &[]).await, TcpSocket::new_v4().unwrap());
        socket.set_recv_buffer_size(1).unwrap();
        let mut reader = socket.connect(rig.address).await.unwrap();
        reader.write_all(b"GET /large HTTP/1.1\r\nHost: shop\r\n\r\n").await.unwrap();
        while reader.read_u8().await.unwrap() != 0 {}
        for _ in 0..2 * usize::from(is_slow) {
            let_15_seconds_pass().await;
        }
        let mut idle = begin(&rig, "").await;
        let _newcomer = answered(&rig, "/quiet", "").await;
        reader.read_exact(&mut [0; LARGE - 1]).await.unwrap();
        idle.read_u8().await.unwrap_err();
    }
}

#[tokio::test]
async fn an_answer_that_waits_for_an_http2_window_keeps_its_connection() {
    let rig = gateway(2, &[]).await;
    let mut builder = h2::client::Builder::new();
    let opening = builder.initial_window_size(10).handshake::<_, &[u8]>(begin(&rig, "").await);
    let (mut client, connection) = opening.await.unwrap();
    tokio::spawn(connection);
    let request = Request::get("http://shop/").body(()).unwrap();
    let mut body = client.send_request(request, true).unwrap().0.await.unwrap().into_body();
    let _others = (begin(&rig, "").await, answered(&rig, "/quiet", "").await);
    let mut seen = Vec::new();
    while let Some(part) = body.data().await {
        let part = part.unwrap();
        body.flow_control().release_capacity(part.len()).unwrap();
        seen.extend(part);
    }
    assert!(seen.starts_with(b"/ HTTP/1.1") && seen.ends_with(b"b\"\""));
}

#[tokio::test]
async fn a_client_that_has_stopped_reading_makes_way_if_no_other_can() {
    let (rig, socket) = (gateway(1, &[]).await, TcpSocket::new_v4().unwrap());
    socket.set_recv_buffer_size(1).unwrap();
    let mut stopped = socket.connect(rig.address).await.unwrap();
    stopped.write_all(b"GET /large HTTP/1.1\r\nHost: shop\r\n\r\n").await.unwrap();
    stopped.read_u8().await.unwrap();
    for _ in 0..3 {
        let_15_seconds_pass().await;
    }
    answered(&rig, "/quiet", "").await;
    stopped.ready(Interest::ERROR).await.unwrap();
}

#[tokio::test]
async fn slow_clients_time_out_but_quiet_replicas_and_tunnels_do_not() {
    let rig = gateway(100, &[]).await;
    let mut socket = answered(&rig, "/socket", SOCKET).await;
    let mut stream = answered(&rig, "/quiet", "").await;
    let began = Instant::now();
    let mut head = begin(&rig, "GET / HTTP/1.1\nHost: sh").await;
    let mut upload = begin(&rig, "PUT / HTTP/1.1\nHost: shop\nContent-Length: 9\n\nhalf").await;
    let unread = answered(&rig, "/endless", "").await;
    let mut idle = answered(&rig, "/", "").await;
    tokio::time::pause();
    for (client, limit) in [(&mut head, 10), (&mut upload, 60), (&mut idle, 75)] {
        let _reset_or_closed = client.read_to_end(&mut Vec::new()).await;
        assert!(began.elapsed() >= Duration::from_secs(limit));
    }
    unread.ready(Interest::ERROR).await.unwrap();
    tokio::time::resume();
    assert_echoes(&mut socket).await;
    assert!(stream.read_u8().now_or_never().is_none());
}

#[tokio::test]
async fn a_client_that_reads_slowly_but_steadily_is_not_cut_off() {
    let (rig, socket) = (gateway(100, &[]).await, TcpSocket::new_v4().unwrap());
    // Each read below then needs bytes that the gateway's kernel still holds.
    socket.set_recv_buffer_size(8 << 10).unwrap();
    let mut client = socket.connect(rig.address).await.unwrap();
    client.write_all(b"GET /endless HTTP/1.1\r\nHost: shop\r\n\r\n").await.unwrap();
    for _ in 0..12 {
        client.read_exact(&mut [0; 40 << 10]).await.unwrap();
        let_15_seconds_pass().await;
    }
}

#[tokio::test]
async fn a_grpc_stream_may_go_unread_for_any_time() {
    let mut rig = Rig::new(Protocol::Grpc);
    rig.replica(async |request| {
        let mut reply = replica(request).await?;
        reply.headers_mut().insert("content-type", "application/grpc".parse().unwrap());
        Some(reply)
    })
    .await;
    let rig = before(rig, 100, &[]);
    let caller = rig.caller(true);
    let request = caller.to("POST", "/endless").header("content-type", "application/grpc");
    let mut stream = caller.send(request, text("")).await.into_body();
    for _ in 0..12 {
        let_15_seconds_pass().await;
    }
    // More than any buffer holds.
    let mut bytes = 0;
    while bytes < 32 << 20 {
        bytes += stream.frame().await.unwrap().unwrap().into_data().unwrap().len();
    }
}

pub async fn let_15_seconds_pass() {
    // The gateway fills its buffers meanwhile.
    tokio::time::sleep(Duration::from_millis(50)).await;
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(15)).await;
    tokio::time::resume();
}
