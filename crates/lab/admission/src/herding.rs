//! Do 200 placements pile onto hosts that only look idle?

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde_json::json;
use tailbound_devcluster::{Cluster, Config};
use tokio::{sync::watch, time::sleep};

use crate::rig::{own_cpus, submit, until};

const HOSTS: usize = 6;
const HOT_HOSTS: [&str; 2] = ["host-1", "host-2"];
const JOBS: u32 = 200;
/// The burst takes nine tenths of what the cool hosts, of one core each, admit of unmeasured services.
const JOB_CPU: f64 = 0.012;

/// The flags of `lab herding`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Seconds by which the hot hosts' reports lag.
    #[arg(long)]
    lag: u64,
    /// Submit best-effort jobs in place of guaranteed ones.
    #[arg(long)]
    best_effort: bool,
    /// Kill the leader halfway through the burst.
    #[arg(long)]
    failover: bool,
}

pub async fn run(options: &Options) -> Result<bool> {
    let host_cpus: Vec<_> = own_cpus().iter().take(HOSTS).map(usize::to_string).collect();
    ensure!(host_cpus.len() == HOSTS, "this trial needs {HOSTS} CPUs, one for each host");
    let config =
        Config { relays: 1, hosts: HOSTS, host_cpus, ..Config::new(std::env::current_exe()?) };
    let mut cluster = Cluster::start(config).await?;
    let client = cluster.client().clone();
    let lag = heat_unseen(&mut cluster, Duration::from_secs(options.lag)).await?;

    let began = std::time::Instant::now();
    let leader = cluster.leader().await?;
    let promise = if options.best_effort { "" } else { "promise = 'p99 under 25 ms at 10 rps'" };
    let burst = try_join_all((0..JOBS).map(async |number| {
        sleep(Duration::from_secs(1) * number / JOBS).await;
        let job = format!("name = 'job-{number}'\ncommand = ['sleep', '600']\ncpu = {JOB_CPU}\nmemory = '16MiB'\n{promise}");
        anyhow::Ok(client.apply(&tailbound_jobfile::from_toml(&job)?, None).await?.placements)
    }));
    let failover = async {
        sleep(Duration::from_millis(500)).await;
        if options.failover { cluster.kill(&leader) } else { Ok(()) }
    };
    let (placements, ()) = tokio::try_join!(burst, failover)?;
    let oldest =
        placements.iter().flatten().filter_map(|placement| placement.measurement_age_ms).max();

    let running = async || {
        let mut jobs = client.jobs().await.ok()?;
        jobs.retain(|job| job.name.as_str().starts_with("job-") && job.ready == 1);
        (jobs.len() == JOBS as usize).then(|| began.elapsed().as_secs_f64())
    };
    let all_ready_s = until("every job to run", running).await.ok();
    drop(lag);
    let mut jobs_on: BTreeMap<String, u32> = BTreeMap::new();
    for number in 0..JOBS {
        let tasks = client.job(&format!("job-{number}")).await?.tasks;
        let host = tasks.into_iter().rev().find_map(|task| task.host);
        *jobs_on.entry(host.map_or("none".into(), |host| host.to_string())).or_default() += 1;
    }
    let on_hot: u32 = HOT_HOSTS.iter().filter_map(|host| jobs_on.get(*host)).sum();
    let fair_share = JOBS * HOT_HOSTS.len() as u32 / HOSTS as u32;
    let allowed = if options.lag > 3 && !options.best_effort { 0 } else { fair_share };
    let overloaded = jobs_on.values().any(|jobs| f64::from(*jobs) * JOB_CPU > 1.0);
    let met = all_ready_s.is_some()
        && on_hot <= allowed
        && !overloaded
        && oldest.is_none_or(|age| age <= 3000);
    println!(
        "{}",
        json!({"jobs_on": jobs_on, "on_hot_hosts": on_hot, "oldest_measurement_ms": oldest, "all_ready_s": all_ready_s, "met": met})
    );
    Ok(met)
}

/// Delays the hot hosts' reports, and then makes those hosts busy with a job that reserved next to
/// nothing. Returns while their newest reports still show them idle.
async fn heat_unseen(cluster: &mut Cluster, lag: Duration) -> Result<watch::Sender<Duration>> {
    let (set_lag, lags) = watch::channel(Duration::ZERO);
    for host in HOT_HOSTS {
        let mut argv = cluster.argv_mut(host).iter_mut().skip_while(|word| *word != "--relays");
        let relay = argv.nth(1).context("the agent has no relay")?;
        *relay = crate::lag::start(relay.parse()?, lags.clone()).await?.to_string();
        cluster.restart(host)?;
    }
    sleep(Duration::from_secs(4)).await;
    until("the hosts to report again", async || {
        let hosts = cluster.client().hosts().await.ok()?.hosts;
        hosts.iter().all(|host| host.measurement_age_ms.is_some_and(|age| age < 2000)).then_some(())
    })
    .await?;
    for host in HOT_HOSTS {
        let job = format!(
            "name = 'heat-{host}'\nclass = 'reserved'\ncpu = 0.01\nrequire = {{ host = '{host}' }}\n\
             command = ['sh', '-c', 'sleep 7; while :; do :; done']"
        );
        anyhow::ensure!(submit(cluster.client(), &job).await?, "{host} is not ready");
    }
    sleep(Duration::from_secs(1)).await;
    set_lag.send_replace(lag);
    sleep(Duration::from_millis(6500)).await;
    Ok(set_lag)
}
