//! The clients. Every answer is checked, and a wrong one counts as a failure.

use std::{
    net::SocketAddr,
    sync::{LazyLock, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::SmallRng,
};
use sha2::{Digest, Sha256};
use tokio::time::{sleep_until, timeout};

use crate::service::Service;

const TARGET: Duration = Duration::from_millis(25);
/// Requests before this are not scored: connections open, and Node.js compiles its handler.
pub const WARM_UP: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(2);

/// Multiply the work of the keys that are drawn, and the target.
pub static SCALE: OnceLock<(usize, u32)> = OnceLock::new();
/// A key that takes no work.
pub static FREE: LazyLock<Key> = LazyLock::new(|| Key::new(0, 0));

pub fn target() -> Duration {
    TARGET * SCALE.get().map_or(1, |it| it.1)
}

pub struct Key {
    question: String,
    answer: String,
}

impl Key {
    fn new(name: usize, rounds: usize) -> Self {
        let hash = Sha256::new_with_prefix(name.to_string()).chain_update(vec![0; rounds << 16]);
        Self { question: format!("/{rounds}/{name}"), answer: hex::encode(hash.finalize()) }
    }

    /// One of 300, by Zipf's law. Each tenth takes five times the work of the others.
    pub fn draw(random: &mut SmallRng) -> &'static Self {
        static KEYS: LazyLock<(Vec<Key>, WeightedIndex<f64>)> = LazyLock::new(|| {
            let rounds = |rank| (3 + rank % 3) * if rank % 10 == 0 { 5 } else { 1 };
            let weights = WeightedIndex::new((1..=300).map(|rank| 1.0 / f64::from(rank)));
            let keys = (1..=300)
                .map(|rank| Key::new(rank, rounds(rank) * SCALE.get().map_or(1, |it| it.0)));
            (keys.collect(), weights.expect("they are positive"))
        });
        &KEYS.0[KEYS.1.sample(random)]
    }
}

#[derive(Clone)]
pub struct Caller {
    client: Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    is_grpc: bool,
}

/// A gRPC message of one short string.
fn framed(text: &str) -> Vec<u8> {
    [&[0, 0, 0, 0, text.len() as u8 + 2, 10, text.len() as u8], text.as_bytes()].concat()
}

impl Caller {
    pub fn new(address: SocketAddr, service: Service) -> Self {
        let (mut connector, is_grpc) = (HttpConnector::new(), service == Service::Grpc);
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).http2_only(is_grpc).build(connector);
        Self { client, address, is_grpc }
    }

    pub async fn call(&self, Key { question, answer }: &Key) -> Result<()> {
        let (request, wanted) = if self.is_grpc {
            let call = Request::post(format!("http://{}/digest.Digest/Get", self.address));
            let call = call.header("content-type", "application/grpc").header("te", "trailers");
            (call.body(framed(question).into())?, framed(answer))
        } else {
            let get = Request::get(format!("http://{}{question}", self.address));
            (get.body(Full::default())?, answer.clone().into_bytes())
        };
        let exchange = async {
            anyhow::Ok(self.client.request(request).await?.into_body().collect().await?.to_bytes())
        };
        let body = timeout(TIMEOUT, exchange).await??;
        ensure!(body == wanted, "{question} was answered with {body:?}");
        Ok(())
    }
}

/// What became of each request, by when it was due.
pub struct Record(Vec<(Duration, Option<Duration>)>);

/// Sends at random moments, `rate` a second, whatever the answers. Latency runs from when a request was due.
pub async fn open_loop(
    callers: &[Caller],
    rate: impl Fn(Duration) -> f64,
    length: Duration,
    seed: u64,
) -> Result<Record> {
    let (mut random, mut calls) = (SmallRng::seed_from_u64(seed), Vec::new());
    let (began, mut due) = (Instant::now(), Duration::ZERO);
    while due < WARM_UP + length {
        if began.elapsed() < due {
            sleep_until((began + due).into()).await;
        }
        let caller = callers[random.random_range(0..callers.len())].clone();
        let key = Key::draw(&mut random);
        calls.push(tokio::spawn(async move {
            (due, caller.call(key).await.ok().map(|()| began.elapsed().saturating_sub(due)))
        }));
        due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate(due));
    }
    Ok(Record(try_join_all(calls).await?))
}

impl Record {
    /// With those of the warm-up.
    pub fn sent(&self) -> usize {
        self.0.len()
    }

    fn scored(&self) -> &[(Duration, Option<Duration>)] {
        &self.0[self.0.partition_point(|(due, _)| *due < WARM_UP)..]
    }

    pub fn failed(&self) -> usize {
        self.scored().iter().filter(|(_, took)| took.is_none()).count()
    }

    pub fn timely(&self) -> usize {
        self.scored().len() - late(self.scored())
    }

    /// For each second, by when its requests were due.
    pub fn timely_by_second(&self) -> Vec<usize> {
        let windows = self.scored().chunk_by(|a, b| a.0.as_secs() == b.0.as_secs());
        windows.map(|window| window.len() - late(window)).collect()
    }

    /// A failure is slower than any answer.
    pub fn p99(&self) -> Duration {
        let mut all = Vec::from_iter(self.scored().iter().map(|it| it.1.unwrap_or(TIMEOUT)));
        all.sort_unstable();
        all.get(all.len() * 99 / 100).copied().unwrap_or_default()
    }

    pub fn late_share(&self) -> f64 {
        late(self.scored()) as f64 / self.scored().len() as f64
    }

    pub fn bad_windows(&self) -> usize {
        let windows = self.scored().chunk_by(|a, b| a.0.as_secs() == b.0.as_secs());
        windows.filter(|window| late(window) * 100 > window.len()).count()
    }
}

fn late(requests: &[(Duration, Option<Duration>)]) -> usize {
    requests.iter().filter(|(_, took)| took.is_none_or(|took| took > target())).count()
}

/// Keeps `open` requests under way at each caller. Returns their latencies, in rising order.
pub async fn closed_loop(
    callers: &[Caller],
    open: usize,
    key: fn(&mut SmallRng) -> &'static Key,
    length: Duration,
) -> Result<Vec<Duration>> {
    // The first draw works out every answer.
    key(&mut SmallRng::seed_from_u64(0));
    let end = Instant::now() + length;
    let work = async move |seed, caller: Caller| {
        let (mut random, mut latencies) = (SmallRng::seed_from_u64(seed), Vec::new());
        while Instant::now() < end {
            let sent = Instant::now();
            caller.call(key(&mut random)).await?;
            latencies.push(sent.elapsed());
        }
        anyhow::Ok(latencies)
    };
    let lanes = (0..).zip(callers.iter().cycle().take(callers.len() * open).cloned());
    let lanes =
        try_join_all(lanes.map(|(seed, it)| tokio::spawn(async move { work(seed, it).await })));
    let mut all = lanes.await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    all.sort_unstable();
    Ok(all)
}

#[test]
fn failures_count_as_late_and_the_warm_up_counts_for_nothing() {
    let at = |tenths: u32| Duration::from_millis(100) * tenths;
    let record = Record(vec![
        (at(5), None),
        (at(21), Some(TARGET)),
        (at(31), Some(TARGET * 2)),
        (at(32), None),
        (at(41), Some(TARGET / 2)),
    ]);
    assert_eq!((record.sent(), record.failed(), record.timely()), (5, 1, 2));
    assert_eq!((record.late_share(), record.bad_windows()), (0.5, 1));
}
