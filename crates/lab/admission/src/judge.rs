//! Drives services at their promised rates, and judges them by what their clients saw.

use std::time::Duration;

use anyhow::Result;
use tailbound_model::Quantile;
use tailbound_sketch::Summary;
use tokio::time::sleep;

use crate::service::{Running, Service};

/// The windows after a step from idle to full load that are reported apart. New connections and cold
/// memory leave a backlog then, with or without a scheduler.
pub const SETTLING_WINDOWS: usize = 5;

/// What a client saw.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Seen {
    /// Whether its p99 met the target over all requests, and in all windows but one in twenty.
    pub held: bool,
    pub p99_ms: f64,
    pub bad_share: f64,
    /// Bad windows among those that are not judged.
    pub bad_at_start: usize,
    /// A character for each second, judged or not: `x` if it was over target.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub seconds: String,
}

impl Seen {
    /// Of `all` the windows since the load changed.
    pub fn of(service: &Service, all: &[Summary]) -> Self {
        let bad = |windows: &[Summary]| windows.iter().filter(|window| window.is_breach()).count();
        let (start, windows) = all.split_at(SETTLING_WINDOWS);
        let p99 = windows.iter().collect::<Summary>().quantile(Quantile::P99);
        let p99_ms = p99.unwrap_or(Duration::MAX).as_secs_f64() * 1e3;
        let bad_share = bad(windows) as f64 / windows.len() as f64;
        Self {
            held: p99_ms <= service.target_ms as f64 && bad_share <= 0.05,
            p99_ms,
            bad_share,
            bad_at_start: bad(start),
            seconds: all.iter().map(|window| if window.is_breach() { 'x' } else { '.' }).collect(),
        }
    }

    /// The worst of each figure.
    pub fn worst(all: &[Self]) -> Self {
        Self {
            held: all.iter().all(|seen| seen.held),
            p99_ms: all.iter().map(|seen| seen.p99_ms).fold(0.0, f64::max),
            bad_share: all.iter().map(|seen| seen.bad_share).fold(0.0, f64::max),
            bad_at_start: all.iter().map(|seen| seen.bad_at_start).max().unwrap_or(0),
            seconds: String::new(),
        }
    }
}

/// For how many seconds [`judge`] drives these services.
pub fn judged_seconds(all: &[Running]) -> u64 {
    SETTLING_WINDOWS as u64 + all.iter().map(|running| running.service.seconds).max().unwrap_or(0)
}

/// Drives all at once.
pub async fn judge(all: &[Running]) -> Vec<Seen> {
    let clients: Vec<_> = all.iter().map(|running| running.drive(1.0)).collect();
    let time = Duration::from_secs(judged_seconds(all));
    // Otherwise a client that waits for late answers would leave the others to run on.
    clients.iter().for_each(|client| client.end_after(time));
    sleep(time).await;
    let seen = all.iter().zip(clients);
    seen.map(|(running, client)| Seen::of(&running.service, &client.finish())).collect()
}

/// How the worst of `services` does, as plain processes on the first `cpus` CPUs.
pub async fn judge_bare(cpus: u32, services: &[Service]) -> Result<Seen> {
    let (mut all, mut kept) = (Vec::new(), Vec::new());
    for service in services {
        let folder = tempfile::tempdir()?;
        let (running, process) = service.start_bare(cpus, folder.path()).await?;
        all.push(running);
        kept.push((process, folder));
    }
    Ok(Seen::worst(&judge(&all).await))
}
