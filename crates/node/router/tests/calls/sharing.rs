//! What callers share: connections to a replica, and what they learn of it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use http::Response;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tailbound_model::Protocol;
use tailbound_wire::RouterKey;
use tokio::{net::UdpSocket, sync::watch, time::sleep};

use crate::rig::{Rig, echo, text};

/// Also returns how many connections its replica has accepted.
async fn counting_rig(protocol: Protocol) -> (Rig, Arc<AtomicUsize>) {
    let (mut rig, opened) = (Rig::new(protocol), Arc::new(AtomicUsize::new(0)));
    let counted = opened.clone();
    rig.raw(move |stream| {
        counted.fetch_add(1, Relaxed);
        let handler = service_fn(async |request| echo(request).await.ok_or("broke off"));
        async move {
            let builder = auto::Builder::new(TokioExecutor::new());
            drop(builder.serve_connection(TokioIo::new(stream), handler).await);
        }
    })
    .await;
    (rig, opened)
}

#[tokio::test]
async fn a_burst_takes_connections_as_they_come_free_and_opens_few_at_a_time() {
    const BURST: usize = 300;
    let (mut rig, opened) = counting_rig(Protocol::Http).await;
    // The replica's host confirms one connection, and is then too busy.
    let host = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    rig.callee.endpoints[0].router_port = host.local_addr().unwrap().port();
    rig.publish();
    let confirm = async {
        let (relay, mut datagram) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; 99]);
        let (length, asker) = host.recv_from(&mut datagram).await.unwrap();
        relay.send_to(&datagram[..length], ("127.0.0.1", rig.address.port())).await.unwrap();
        let length = relay.recv(&mut datagram).await.unwrap();
        host.send_to(&datagram[..length], asker).await.unwrap();
    };
    let caller = rig.caller(false);
    let burst = join_all((0..BURST).map(|_| caller.call("POST", "/once", "hello")));
    for (_, body) in tokio::join!(burst, confirm).0 {
        assert_eq!(body, "hello");
    }
    assert!(opened.load(Relaxed) < BURST / 4, "{opened:?}");
}

#[tokio::test]
async fn a_burst_of_small_calls_shares_one_connection() {
    let (rig, opened) = counting_rig(Protocol::Grpc).await;
    let caller = rig.caller(true);
    for _ in 0..5 {
        let answers = join_all((0..40).map(|_| caller.call("POST", "/once", "hello"))).await;
        assert!(answers.iter().all(|(_, body)| body == "hello"));
    }
    assert_eq!(opened.load(Relaxed), 1);
}

const ROUTERS: usize = 24;

#[tokio::test]
async fn quiet_callers_avoid_a_stall_that_others_have_met() {
    // A witness with no key reads datagrams as one of release 0.6 does.
    for witness in [Some(RouterKey([7; 32])), None] {
        let trapped = trapped_by_a_stall(witness, Some(RouterKey([7; 32]))).await;
        assert!((2..=ROUTERS / 2).contains(&trapped), "{trapped}");
    }
}

#[tokio::test]
async fn callers_without_the_key_are_routed_but_steer_nobody() {
    for callers in [None, Some(RouterKey([8; 32]))] {
        let trapped = trapped_by_a_stall(Some(RouterKey([7; 32])), callers).await;
        assert!(trapped > ROUTERS / 2, "{trapped}");
    }
}

/// How many routers lose a request to a replica that stalls, if they and its witness have these keys.
async fn trapped_by_a_stall(witness: Option<RouterKey>, callers: Option<RouterKey>) -> usize {
    let (mut host, trapped) = (Rig::new(Protocol::Http), Arc::new(AtomicUsize::new(0)));
    host.folder.set_key(witness).unwrap();
    host.callee.router_key = callers;
    let (counted, (stall, is_stalled)) = (trapped.clone(), watch::channel(false));
    host.replica(move |_| {
        let mut is_stalled = is_stalled.clone();
        counted.fetch_add((*is_stalled.borrow()).into(), Relaxed);
        async move { is_stalled.wait_for(|it| !it).await.ok().map(|_| Response::new(text("sick"))) }
    })
    .await;
    host.named("well").await;
    let routers = [(); ROUTERS].map(|()| {
        let mut router = Rig::new(Protocol::Http);
        router.callee = host.callee.clone();
        router.publish();
        (router.caller(false), router)
    });
    for (caller, _) in &routers {
        while caller.call("POST", "/once", "").await.1 != "sick" {}
    }

    // By itself, each router would lose a request within a few tries.
    stall.send_replace(true);
    for (caller, _) in &routers {
        let (caller, before) = (caller.clone(), trapped.load(Relaxed));
        let calls = tokio::spawn(async move {
            for _ in 0..8 {
                caller.call("POST", "/once", "").await;
            }
        });
        while !calls.is_finished() && trapped.load(Relaxed) == before {
            sleep(Duration::from_millis(1)).await;
        }
        if !calls.is_finished() {
            // The routers run on this thread, so their timers fire first.
            sleep(host.callee.target.unwrap() * 2).await;
        }
    }
    trapped.load(Relaxed)
}
