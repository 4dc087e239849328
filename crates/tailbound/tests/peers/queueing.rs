//! Real services whose requests queue before their spans start have fast spans, and are still not
//! shown as holding.

use std::{net::SocketAddr, time::Duration};

use tailbound_client::api::{LatencyQuery, LatencySeries, WhyQuery};
use tailbound_devcluster::Cluster;
use tailbound_isolation::Tap;
use tailbound_model::{PromiseState, Quantile, Target};
use tailbound_workloads::load::{Client, Plan};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{common, python};

const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(500) };

/// A Python service that serves 50 requests a second at most.
struct Shop {
    cluster: Cluster,
    address: SocketAddr,
    _folder: TempDir,
}

impl Shop {
    async fn start(script: &str, arguments: &str) -> Self {
        Self::promising(TARGET.latency.as_millis(), script, arguments).await
    }

    async fn promising(millis: u128, script: &str, arguments: &str) -> Self {
        let folder = python::install(script);
        let (python, path) = (python::PYTHON, folder.path().display());
        let cluster = common::start(common::small_config(1)).await;
        let measure = common::measure();
        let job = format!(
            r#"name = "shop"
               command = ["{python}", "-m", {arguments}]
               env = {{ PYTHONPATH = "{path}:{path}/packages" }}
               promise = "p99 under {millis} ms at 10 requests per second"
               spans = {{ exclude = ["/poll"] }}
               {measure}"#
        );
        common::submit(&cluster, &job).await;
        let task = common::ready_tasks(&cluster, "shop", 1).await.remove(0);
        Self { cluster, address: task.address.unwrap().parse().unwrap(), _folder: folder }
    }

    fn load(&self, rate: f64) -> Client {
        Client::start(Plan::steady(rate, vec![TARGET]), vec![self.address])
    }

    async fn state(&self) -> Option<PromiseState> {
        self.cluster.client().job("shop").await.ok()?.summary.promise_state
    }

    async fn becomes(&self, wanted: PromiseState) {
        let reached = async || (self.state().await? == wanted).then_some(());
        common::eventually(&format!("the promise to be {wanted}"), reached).await;
    }

    /// Holds under a light load, and is never shown as holding once an overload has lasted.
    async fn overload(&self, verdict: PromiseState) {
        let light = self.load(10.0);
        self.becomes(PromiseState::Holding).await;
        drop(light.finish());

        let heavy = self.load(80.0);
        let sustained = async || {
            (heavy.windows().iter().rev().take_while(|window| window.is_breach()).count() >= 4)
                .then_some(())
        };
        common::eventually("the client to see a sustained breach", sustained).await;
        for _ in 0..20 {
            assert_ne!(self.state().await, Some(PromiseState::Holding));
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        self.becomes(verdict).await;
        let spans = LatencyQuery { source: Some(LatencySeries::Spans), ..LatencyQuery::default() };
        let windows = self.cluster.client().latency("shop", spans).await.unwrap();
        assert!(windows.iter().any(|window| window.count > 0));
        assert!(windows.iter().all(|window| window.targets.iter().all(|target| target.over == 0)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gunicorns_accept_queue_breaks_the_promise() {
    let arguments = r#""gunicorn", "--bind", "127.0.0.1:${PORT}", "wsgi_service:app""#;
    Shop::start("wsgi_service.py", arguments).await.overload(PromiseState::Broken).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queue_inside_the_process_is_seen_and_excluded_long_polls_are_not_taken_for_one() {
    let shop = Shop::start("pool_service.py", r#""pool_service""#).await;
    // An agent that may not read packets cannot tell the two apart, so it only has its doubts.
    if Tap::open(Tap::SMALL).is_err() {
        return shop.overload(PromiseState::OverRate).await;
    }
    let mut polls = Vec::new();
    for _ in 0..4 {
        let connect = async || TcpStream::connect(shop.address).await.ok();
        let stream = common::eventually("the service to listen", connect).await;
        polls.push(tokio::spawn(poll_for_ever(stream)));
    }
    shop.overload(PromiseState::Broken).await;
    assert!(polls.iter().all(|poll| !poll.is_finished()));
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_nagle_holds_back_break_the_promise_and_why_names_the_cure() {
    // An agent that may not read packets cannot see this.
    if Tap::open(Tap::SMALL).is_err() {
        return;
    }
    let shop = Shop::promising(30, "nagle_service.py", r#""nagle_service""#).await;
    let connect = async || TcpStream::connect(shop.address).await.ok();
    let mut stream = common::eventually("the service to listen", connect).await;
    let client = tokio::spawn(async move {
        loop {
            stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            let mut reply = Vec::new();
            while !reply.ends_with(b"\r\n\r\nok") {
                assert_ne!(stream.read_buf(&mut reply).await.unwrap(), 0);
            }
        }
    });
    let explained = async || {
        let summary = shop.cluster.client().why("shop", WhyQuery::default()).await.ok()?.summary;
        (summary.contains("is broken") && summary.contains("TCP_NODELAY")).then_some(())
    };
    common::eventually("why to name the stall", explained).await;
    client.abort();
}

async fn poll_for_ever(mut stream: TcpStream) -> std::io::Result<()> {
    loop {
        stream.write_all(b"GET /poll HTTP/1.1\r\n\r\n").await?;
        stream.read_exact(&mut [0; 40]).await?;
    }
}
