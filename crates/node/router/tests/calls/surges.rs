//! What a proxy does with more requests than a service can answer in time.

use std::{
    future::pending,
    io::Write,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use http::Response;
use socket2::SockRef;
use tailbound_model::Protocol;
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    sync::{mpsc, watch},
    time::sleep,
};

use crate::{
    front::{before, begin},
    reports::{self, Host, TARGET},
    rig::{Rig, text},
};

const REQUEST: &str = "POST / HTTP/1.1\r\nHost: shop\r\nConnection: close\r\n\r\n";

fn promised(rate: u64) -> Rig {
    let mut rig = reports::rig(Protocol::Http);
    (rig.callee.rate, rig.callee.sheds) = (Some(rate), true);
    rig
}

async fn answer_on(mut stream: TcpStream) -> String {
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    answer
}

#[tokio::test]
async fn a_surge_that_no_caller_sees_whole_is_refused_unsent_and_counted_apart() {
    let (mut rig, (release, released)) = (promised(20), watch::channel(false));
    let (mut host, received) = (Host::start(&rig), Arc::new(AtomicU64::new(0)));
    let counter = received.clone();
    rig.replica(move |_| {
        counter.fetch_add(1, Relaxed);
        let mut released = released.clone();
        async move { released.wait_for(|it| *it).await.ok().map(|_| Response::new(text(""))) }
    })
    .await;
    // Each address has a dispatcher of its own, as each router has, and gets a quarter of the promised rate.
    let callers = [(); 40].map(|()| {
        let address = rig.folder.add_job(&rig.job.clone().into());
        rig.folder.describe(address, &rig.job.clone().into(), Some(&rig.callee)).unwrap();
        SocketAddr::from((address, rig.address.port()))
    });
    let (mut open, mut callers) = (FuturesUnordered::new(), callers.into_iter().cycle());
    let refusal = loop {
        rig.address = callers.next().unwrap();
        open.push(answer_on(begin(&rig, &REQUEST.replace('\r', "")).await));
        tokio::select! {
            Some(answer) = open.next() => break answer,
            () = sleep(Duration::from_millis(5)) => {}
        }
    };
    for part in ["HTTP/1.1 503", "retry-after: 1", "tailbound: shop is over its promised rate"] {
        assert!(refusal.contains(part), "{refusal}");
    }
    release.send_replace(true);
    let rest: Vec<String> = open.collect().await;
    let answered = rest.iter().filter(|it| it.starts_with("HTTP/1.1 200")).count() as u64;
    let refused = 1 + rest.len() as u64 - answered;
    assert_eq!(received.load(Relaxed), answered);
    assert_eq!(host.counts_after(0).await[..2], [answered, 0]);
    assert_eq!(host.refused, [refused; 2]);
}

#[tokio::test]
async fn the_backlog_of_a_pause_is_late_goes_a_few_at_a_time_and_only_if_its_callers_still_wait() {
    for is_gateway in [false, true] {
        let (mut rig, arrivals) = (promised(10), watch::Sender::new(Vec::new()));
        let (mut host, seen) = (Host::start(&rig), arrivals.clone());
        rig.replica(move |_| {
            seen.send_modify(|all| all.push(Instant::now()));
            let mut seen = seen.subscribe();
            async move { seen.wait_for(|all| all.len() > 2).await.ok().map(|_| Response::new(text(""))) }
        })
        .await;
        let rig = if is_gateway { before(rig, 100, &[]) } else { rig };
        host.counts_after(0).await;
        // The proxy runs on this thread, and so is paused until the next `await`.
        let mut waiting = Vec::from_iter((0..30).map(|_| {
            let mut stream = std::net::TcpStream::connect(rig.address).unwrap();
            stream.write_all(REQUEST.as_bytes()).unwrap();
            stream.set_nonblocking(true).unwrap();
            stream
        }));
        waiting.drain(..20);
        std::thread::sleep(TARGET.latency * 5 / 4);
        let resumed = Instant::now();
        for stream in waiting {
            let answer = answer_on(TcpStream::from_std(stream).unwrap()).await;
            assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
        }
        let arrivals = arrivals.borrow().clone();
        assert_eq!(arrivals.len(), 10);
        assert!(arrivals[2] - resumed >= TARGET.latency, "only two may be open at first");
        assert_eq!(host.counts_after(1).await, [30, 20, 30]);
    }
}

#[tokio::test]
async fn a_caller_that_leaves_with_a_pipelined_request_unread_loses_its_place() {
    let leave = async |is_gateway: bool, resets: bool| {
        let (mut rig, (began, mut requests)) =
            (Rig::new(Protocol::Http), mpsc::unbounded_channel());
        rig.replica(move |_| {
            let (is_open, open) = watch::channel(());
            began.send(is_open).unwrap();
            async move {
                let _until_cancelled = open;
                pending().await
            }
        })
        .await;
        let rig = if is_gateway { before(rig, 100, &[]) } else { rig };
        let caller = begin(&rig, &"POST / HTTP/1.1\nHost: shop\n\n".repeat(2)).await;
        let request = requests.recv().await.unwrap();
        SockRef::from(&caller).set_linger(resets.then_some(Duration::ZERO)).unwrap();
        drop(caller);
        request.closed().await;
    };
    let all = [(false, false), (false, true), (true, false), (true, true)];
    let all = futures::future::join_all(all.map(|(is_gateway, resets)| leave(is_gateway, resets)));
    tokio::time::timeout(Duration::from_secs(30), all).await.expect("a request is still open");
}
