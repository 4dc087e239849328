//! The demo's second part: a replica stalls, which no throttle can cure, and the gateway routes round it.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use tailbound_client::Client;
use tailbound_sketch::Summary;
use tailbound_workloads::load::{self, Plan};
use tokio::time::sleep;

use super::{
    WARMUP_SECONDS,
    cast::{BATCH_JOBS, TARGET, job},
    ready_tasks,
    story::tail_ms,
};
use crate::terminal::{
    BAD, BOLD, GOOD, Text, say,
    words::{self, grouped},
};

const SERVICE: &str = "catalog";
const SITE: &str = "shop.example";
const RATE: f64 = 500.0;
const STALLS: u64 = 4;
const STALL: Duration = Duration::from_millis(200);

pub async fn play(client: &Client, gateway: SocketAddr) -> Result<()> {
    for batch in BATCH_JOBS {
        client.stop(batch.name).await?;
    }
    let stall = STALL.as_millis();
    say(Text::styled(
        BOLD,
        format!("\nNow one of {SERVICE}'s two replicas stalls for {stall} ms of each second"),
    ));
    let spec = job(&json!({
        "name": SERVICE,
        "command": ["tailbound", "lab", "service", "--bind=127.0.0.1", "--work=20us"],
        "class": "reserved",
        "replicas": 2,
        "cpu": 0.25,
        "memory": "128MiB",
        "ready": {"http": "/ready"},
        "idempotent": ["GET /*"],
        "expose": {"host": SITE},
    }))?;
    client.apply(&spec, None).await?;
    let replicas = ready_tasks(client, SERVICE, 2).await?;
    let victim = replicas[0]
        .1
        .pid
        .and_then(|pid| Pid::from_raw(pid as i32))
        .context("a ready replica has no process")?;

    let plan = Plan { host: SITE.into(), ..Plan::steady(RATE, vec![TARGET]) };
    let ways = [
        ("Straight to the replicas", replicas.iter().map(|(address, _)| *address).collect()),
        ("Through the gateway", vec![gateway]),
    ];
    let loads = ways.map(|(way, to)| (way, load::Client::start(plan.clone(), to)));
    loads.iter().for_each(|(_, load)| load.end_after(Duration::from_secs(WARMUP_SECONDS + STALLS)));
    sleep(Duration::from_secs(WARMUP_SECONDS)).await;
    for _ in 0..STALLS {
        kill_process(victim, Signal::STOP)?;
        sleep(STALL).await;
        kill_process(victim, Signal::CONT)?;
        sleep(Duration::from_secs(1) - STALL).await;
    }
    for (way, load) in loads {
        let all: Summary = load.finish().iter().skip(WARMUP_SECONDS as usize).collect();
        let missed = grouped(all.tallies().iter().map(|tally| tally.missed).sum());
        let (tail, count) = (words::millis(tail_ms(&all)), grouped(all.count()));
        let outcome =
            format!("p99 {tail}; {missed} of {count} requests missed {:?}", TARGET.latency);
        say(Text::from(format!("  {way:<26}"))
            .then(Text::styled(if all.is_breach() { BAD } else { GOOD }, outcome)));
    }
    Ok(())
}
