//! `demo`: a promise is admitted, disturbed by batch work and protected, on a real local cluster.
//!
//! Only the arrival of the batch jobs is scripted. The latency comes from an open-loop client, the
//! batch progress from the jobs themselves and the throttles from the cluster's events; `story`
//! names what they show.

mod cast;
mod detour;
mod story;
mod view;

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result};
use tailbound_client::{
    Client,
    api::{EventQuery, Task},
};
use tailbound_devcluster::{Cluster, Config, StopSignals};
use tailbound_workloads::{Meter, load};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::{
    cast::{BATCH_JOBS, Cast, HOST, SERVICE, TARGET},
    story::{Second, Story},
    view::View,
};
use crate::{
    failure::Outcome,
    terminal::{self, BOLD, DIM, Text, WARN, say, words::counted},
};

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// The client opens its connections, and the service starts a thread for each.
const WARMUP_SECONDS: u64 = 2;

#[derive(clap::Args)]
pub struct Options {
    /// How long the service is under load
    #[arg(long, value_name = "N", default_value_t = 40)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
}

pub async fn run(options: Options) -> Outcome {
    let mut signals = StopSignals::listen()?;
    let cast = Cast::for_this_machine()?;
    say(Text::styled(BOLD, "Starting a local cluster: 3 servers, 2 relays, 2 hosts and a gateway"));
    let host_cpus = vec![cast.host_cpus.to_string()];
    let config =
        Config { hosts: 2, gateways: 1, host_cpus, ..Config::new(std::env::current_exe()?) };
    let cluster = tokio::select! {
        started = Cluster::start(config) => started?,
        () = signals.received() => return Ok(()),
    };
    let both = async {
        play(cluster.client(), &cast, options.seconds).await?;
        match cluster.node("gateway-1").http.filter(|_| !terminal::is_closed()) {
            Some(gateway) => detour::play(cluster.client(), gateway).await,
            None => Ok(()),
        }
    };
    tokio::select! {
        played = both => played?,
        () = signals.received() => say("\nInterrupted."),
    }
    cluster.stop()?;
    say(Text::styled(DIM, "Removed the cluster. To run one of your own: tailbound dev --dir DIR"));
    Ok(())
}

async fn play(client: &Client, cast: &Cast, seconds: u64) -> Result<()> {
    let host = client.host(HOST).await?;
    say(format!(
        "  {HOST} runs tasks on {} ({})",
        counted(cast.host_cpus.count(), "CPU"),
        cast.host_cpus
    ));
    for control in &host.missing_controls {
        say(Text::styled(WARN, format!("  It lacks {control}")));
    }
    if let Some(reason) = &cast.lower_rate_reason {
        say(Text::styled(
            WARN,
            format!("  The rate is lower than the usual 8,000 a second: {reason}"),
        ));
    }
    let address = admit(client, cast).await?;

    cast.leave_the_host_cpus()?;
    let meter = Meter::bind((Ipv4Addr::LOCALHOST, 0).into())?;
    let load =
        load::Client::start(load::Plan::steady(cast.rate as f64, vec![TARGET]), vec![address]);
    let started = Instant::now() + Duration::from_secs(WARMUP_SECONDS);
    sleep_until(started).await;
    let told = |story: &Story| WARMUP_SECONDS as usize + story.judged();
    let mut cursor = client.events(EventQuery::default()).await?.cursor;
    let (mut story, mut view) = (Story::default(), View::new(seconds));
    for second in 0..seconds {
        for job in BATCH_JOBS.iter().filter(|job| job.arrival(seconds) == second) {
            client.apply(&cast.batch(job, meter.address())?, None).await?;
            story.arrive(job);
        }
        sleep_until(started + Duration::from_secs(second + 1)).await;
        let totals = BATCH_JOBS.map(|job| meter.total(job.name));
        let throttled = client.host(HOST).await?.throttled;
        let events =
            client.events(EventQuery { after: Some(cursor), ..Default::default() }).await?;
        cursor = events.cursor;
        story.record(Second { totals, throttled, events: events.events });
        story.judge(load.windows_from(told(&story)));
        view.show(&story);
        if terminal::is_closed() {
            return Ok(());
        }
    }
    load.end_after(Duration::from_secs(WARMUP_SECONDS + seconds));
    story.judge(load.finish().split_off(told(&story)));
    view.finish(&story);
    say("");
    story.conclusion().into_iter().for_each(say);
    Ok(())
}

/// Submits the service, and gives its address once it is ready.
async fn admit(client: &Client, cast: &Cast) -> Result<SocketAddr> {
    let spec = cast.service()?;
    let applied = client.apply(&spec, None).await.context("the promise was not admitted")?;
    let age = applied.placements.iter().filter_map(|placement| placement.measurement_age_ms).max();
    say(Text::styled(BOLD, format!("Admitted {SERVICE}: {}", cast.promise())));
    say(format!(
        "  {} reserved on {HOST}, from measurements at most {} ms old",
        spec.size(),
        age.context("the service has no placement")?
    ));
    say(format!("  It warms up under load for {WARMUP_SECONDS} s, which are not shown\n"));
    Ok(ready_tasks(client, SERVICE, 1).await?[0].0)
}

/// Waits for `count` ready tasks, and gives each with its address.
async fn ready_tasks(client: &Client, job: &str, count: usize) -> Result<Vec<(SocketAddr, Task)>> {
    let ready = async {
        loop {
            let tasks = client.job(job).await?.tasks.into_iter().filter(|task| task.ready);
            let found = Vec::from_iter(
                tasks.filter_map(|it| Some((it.address.as_ref()?.parse().ok()?, it))),
            );
            if found.len() >= count {
                return anyhow::Ok(found);
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(START_TIMEOUT, ready).await.with_context(|| format!("{job} did not become ready"))?
}
