//! Damaged input from the network, at each place where the router reads it.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use http::Response;
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use tailbound_model::Protocol;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, UdpSocket},
};

use crate::{
    front::before,
    rig::{Rig, text},
};

/// What parsers look for, with `|` between.
const PIECES: &str = "/|..|.|%2e|%2F|%|\\|;|?|#|@|:|[|]|\"|,| |\t|é|_|*|http://|shop|bank|upgrade|\
                      \r\nHost: bank|\r\nConnection: host, forwarded|\r\nContent-Length: 0|\
                      \r\nTransfer-Encoding: chunked|\r\nX_Forwarded-For: 6.6.6.6";

fn damaged(random: &mut SmallRng, sound: &[u8]) -> Vec<u8> {
    let (mut bytes, pieces) = (sound.to_vec(), Vec::from_iter(PIECES.split('|')));
    for _ in 0..random.random_range(1..4) {
        let start = random.random_range(0..=bytes.len());
        let (end, any) = (bytes.len().min(start + random.random_range(0..3)), [random.random()]);
        let piece = pieces.choose(random).unwrap().as_bytes();
        bytes.splice(start..end, if random.random_bool(0.2) { &any } else { piece }.to_vec());
    }
    bytes
}

#[tokio::test]
async fn a_damaged_head_is_answered_and_reaches_a_replica_only_if_it_is_plain() {
    const HEADS: [&str; 4] = [
        "GET /a/b.c?d HTTP/1.1\r\nHost: shop",
        "GET http://shop:80/%61 HTTP/1.0\r\nHost: shop:80",
        "POST / HTTP/1.1\r\nHost: shop\r\nTransfer-Encoding: chunked\r\nTE: trailers",
        "GET / HTTP/1.1\r\nHost: shop\r\nConnection: upgrade, x\r\nUpgrade: ws\r\nForwarded: for=6",
    ];
    let (mut rig, passed) = (Rig::new(Protocol::Http), Arc::new(AtomicUsize::new(0)));
    let counted = passed.clone();
    rig.replica(move |request| {
        let all = |name| Vec::from_iter(request.headers().get_all(name));
        let [host] = all("host")[..] else { panic!("{request:?}") };
        assert!(host.as_bytes().to_ascii_lowercase().starts_with(b"shop"), "{request:?}");
        assert_eq!(all("x-forwarded-for"), ["127.0.0.1"]);
        assert!(all("x_forwarded-for").is_empty() && all("forwarded").len() == 1);
        assert!(all("forwarded")[0].as_bytes().starts_with(b"for=127.0.0.1;"), "{request:?}");
        let path = request.uri().path().to_lowercase().replace("%2e", ".").replace("%2f", "/");
        assert!(path.split(['/', '\\', ';']).all(|it| it != "." && it != ".."), "{path}");
        assert!(request.uri().authority().is_none());
        counted.fetch_add(1, Relaxed);
        async { Some(Response::new(text(""))) }
    })
    .await;
    let (rig, mut random) = (before(rig, 1000, &[]), SmallRng::seed_from_u64(1));
    for head in HEADS.iter().cycle().take(6000) {
        // Once the method has begun, the blank line surely ends the head.
        let (first, rest) = head.as_bytes().split_at(1);
        let request = [first, &damaged(&mut random, rest), b"\r\n\r\n"].concat();
        let (mut stream, mut line) = (TcpStream::connect(rig.address).await.unwrap(), [0; 12]);
        stream.write_all(&request).await.unwrap();
        let is_answered = stream.read_exact(&mut line).await.is_ok();
        assert!(is_answered && line[9] < b'5', "{}", request.escape_ascii());
    }
    assert!(passed.load(Relaxed) > 500, "{passed:?}");
}

#[tokio::test]
async fn damaged_datagrams_stop_neither_the_router_that_asks_nor_the_one_that_answers() {
    let mut rig = Rig::new(Protocol::Http);
    for _ in 0..2 {
        rig.replica(|request| async move {
            if request.uri().path() == "/overdue" {
                tokio::time::sleep(std::time::Duration::from_millis(30)).await;
            }
            Response::builder().header("connection", "close").body(text("")).ok()
        })
        .await;
    }
    let (host, router) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), rig.address.port());
    let port = host.local_addr().unwrap().port();
    rig.callee.endpoints.iter_mut().for_each(|it| it.router_port = port);
    rig.publish();
    // Passes each datagram on, and damaged copies after it. Questions and replies begin alike.
    let relay = async {
        let (mut random, mut datagram) = (SmallRng::seed_from_u64(2), [0; 256]);
        let mut askers = std::collections::HashMap::new();
        loop {
            let (length, from) = host.recv_from(&mut datagram).await.unwrap();
            let nonce = datagram[..8].to_vec();
            let to = if from.port() == router {
                let Some(asker) = askers.get(&nonce) else { continue };
                *asker
            } else {
                askers.insert(nonce, from.port());
                router
            };
            host.send_to(&datagram[..length], ("127.0.0.1", to)).await.unwrap();
            for _ in 0..if to == router { 10 } else { 1 } {
                let copy = damaged(&mut random, &datagram[..length]);
                host.send_to(&copy, ("127.0.0.1", to)).await.unwrap();
            }
        }
    };
    let caller = rig.caller(false);
    let calls = async {
        for turn in 0..500 {
            let path = if turn % 20 == 0 { "/overdue" } else { "/" };
            assert_eq!(caller.call("POST", path, "").await.0, 200);
        }
    };
    tokio::select! {
        () = relay => {}
        () = calls => assert!(!rig.worker.ended.is_finished()),
    }
}
