//! Stalls, a lost host and overload, under open-loop traffic.

use std::{process::Command, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Options,
    load::{Key, Record, WARM_UP, closed_loop, open_loop},
    process,
    proxy::Proxy,
    rig::{Host, Machine, Rig},
    service::Service,
};

/// Shares of the measured capacity.
const USUAL_LOAD: f64 = 0.3;
const PEAK_LOAD: f64 = 0.4;
const HALF_LOAD: f64 = 0.5;
const OVERLOAD: f64 = 1.3;
/// By then the servers have withdrawn a dead host's endpoints.
const WITHDRAWAL: Duration = Duration::from_secs(3);

type Setup = (Service, u16, bool);

/// The requests a second that the replicas answer with no proxy.
async fn capacity(machine: &Machine, service: Service) -> Result<f64> {
    let rig = Rig::direct(machine, service).await?;
    let answered = closed_loop(&rig.callers(), 4, Key::draw, WARM_UP).await?.len();
    let capacity = answered as f64 / WARM_UP.as_secs_f64();
    println!("{service:?}: {} replicas answer {capacity:.0} requests a second", rig.hosts.len());
    Ok(capacity)
}

/// Runs the proxies in turn on every setup. Prints a line for each, with `show` of every round's record
/// and the share of extra requests that the replicas took. A share of the capacity may be `promised`.
async fn compare(
    (machine, options): (&Machine, &Options),
    run: impl AsyncFn(&mut Rig, f64, u64) -> Result<Record>,
    show: impl Fn(&Record, f64) -> String,
    promised: Option<f64>,
) -> Result<()> {
    for &service in &options.services {
        let capacity = capacity(machine, service).await?;
        let once = async |proxy: &Proxy, setup: Setup, seed| {
            let rate = promised.map(|share| (capacity * share) as u64);
            let mut rig = Rig::behind(machine, proxy, setup, rate).await?;
            let record = run(&mut rig, capacity, seed).await?;
            anyhow::Ok(show(&record, rig.finish()? as f64 / record.sent() as f64 - 1.0))
        };
        let each = |&callers| options.idempotent.iter().map(move |&it| (service, callers, it));
        for setup @ (_, callers, idempotent) in options.callers.iter().flat_map(each) {
            let mut lines = vec![Vec::new(); options.proxies.len()];
            for round in 0..options.rounds {
                for (proxy, line) in options.proxies.iter().zip(&mut lines) {
                    line.push(once(proxy, setup, options.seed << 16 | round << 8).await?);
                }
            }
            let kind = if idempotent { "idempotent" } else { "sent once" };
            for (proxy, line) in options.proxies.iter().zip(lines) {
                println!("{callers:>4} callers, {kind:<10} {proxy:<10} {}", line.join(" | "));
            }
        }
    }
    Ok(())
}

pub async fn stalls(machine: &Machine, options: &Options) -> Result<()> {
    println!("Stalls: late requests, and extra ones");
    let run = async |rig: &mut Rig, capacity, seed| {
        let (callers, length) = (rig.callers(), options.length());
        let stalls = (seed + 1..).zip(&rig.hosts).map(|(seed, host)| stall(host, length, seed));
        let traffic = open_loop(&callers, |_| capacity * USUAL_LOAD, length, seed);
        tokio::join!(traffic, join_all(stalls)).0
    };
    let show = |record: &Record, extra: f64| {
        format!("{:.3}% {:+.1}%", record.late_share() * 100.0, extra * 100.0)
    };
    compare((machine, options), run, show, None).await
}

/// Stops a replica every 4 s on average. Half of the stalls stop its host's router too.
async fn stall(host: &Host, length: Duration, seed: u64) {
    let (mut random, mut next) = (SmallRng::seed_from_u64(seed), Instant::now() + WARM_UP);
    let end = next + length;
    loop {
        next += Duration::from_millis(random.random_range(0..8000));
        if next >= end {
            return;
        }
        sleep_until(next).await;
        let is_whole = random.random_bool(0.5);
        let router = host.router.iter().filter(|_| is_whole).map(|router| &router.group);
        let stopped = Vec::from_iter(router.chain([&host.replica]));
        stopped.iter().for_each(|group| group.signal(Signal::STOP));
        next += Duration::from_millis(random.random_range(50..=200));
        sleep_until(next).await;
        stopped.iter().for_each(|group| group.signal(Signal::CONT));
    }
}

pub async fn cut(machine: &Machine, options: &Options) -> Result<()> {
    println!("A host is cut off: failed requests, and bad windows");
    let nft = |rules: &str| process::run(Command::new("nft").arg(rules));
    let run = async |rig: &mut Rig, capacity, seed| {
        let callers = rig.callers();
        let fault = async {
            sleep(WARM_UP + Duration::from_millis(1300)).await;
            let lost = rig.callee.endpoints.remove(0).address;
            let chain = format!(
                "type filter hook input priority 0; ip daddr {lost} drop; ip saddr {lost} drop;"
            );
            let rules = format!("table ip cut {{ chain lost {{ {chain} }}; }}");
            tokio::task::spawn_blocking(move || nft(&rules)).await??;
            sleep(WITHDRAWAL).await;
            for proxy in &rig.proxies {
                proxy.update(&rig.callee)?;
                tokio::task::yield_now().await;
            }
            Ok(())
        };
        let traffic = open_loop(&callers, |_| capacity * PEAK_LOAD, options.length(), seed);
        let (record, ()) = tokio::try_join!(traffic, fault)?;
        nft("delete table ip cut").map(|()| record)
    };
    let show = |record: &Record, _| format!("{} {}", record.failed(), record.bad_windows());
    compare((machine, options), run, show, None).await
}

pub async fn overload(machine: &Machine, options: &Options) -> Result<()> {
    println!("Overload for half a second in every two: timely answers, and extra requests");
    let run = async |rig: &mut Rig, capacity, seed| {
        let is_burst = |at: Duration| at >= WARM_UP && at.as_millis() % 2000 < 500;
        let rate = |at| capacity * if is_burst(at) { OVERLOAD } else { PEAK_LOAD };
        open_loop(&rig.callers(), rate, options.length(), seed).await
    };
    let show = |record: &Record, extra: f64| format!("{} {:+.1}%", record.timely(), extra * 100.0);
    compare((machine, options), run, show, None).await
}

pub async fn surge(machine: &Machine, options: &Options) -> Result<()> {
    for &times in &options.times {
        println!(
            "{times} times the promised rate: timely answers in the first two seconds, and in each after"
        );
        let run = async |rig: &mut Rig, capacity, seed| {
            let rate = |at| capacity * PEAK_LOAD * if at < WARM_UP { 1.0 } else { times.into() };
            open_loop(&rig.callers(), rate, options.length(), seed).await
        };
        let show = |record: &Record, _| {
            let seconds = record.timely_by_second();
            let (first, rest) = seconds.split_at(seconds.len().min(2));
            format!("{first:?} {}", rest.iter().sum::<usize>() / rest.len().max(1))
        };
        compare((machine, options), run, show, Some(PEAK_LOAD)).await?;
    }
    Ok(())
}

pub async fn queues(machine: &Machine, options: &Options) -> Result<()> {
    println!("Half busy: the p99, and late requests");
    let run = async |rig: &mut Rig, capacity, seed| {
        open_loop(&rig.callers(), |_| capacity * HALF_LOAD, options.length(), seed).await
    };
    let show = |it: &Record, _| format!("{:.1?} {:.2}%", it.p99(), it.late_share() * 100.0);
    compare((machine, options), run, show, Some(HALF_LOAD)).await
}
