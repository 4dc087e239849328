//! The services of a soak: admits them, redeploys some, and checks the rest to the last request.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, future::join_all, stream};
use rand::{Rng, RngExt, seq::IndexedRandom};
use tailbound_client::{
    Client,
    api::{LatencyQuery, Window},
};
use tailbound_model::{HostName, JobSpec, Quantile, TaskId, TaskState};
use tailbound_sketch::Summary;
use tailbound_transport::clock;

use super::{
    Findings,
    findings::round,
    mix,
    writer::{Writer, wait_for},
};
use tailbound_hollow::traffic::Traffic;

const ADMITTED_AT_ONCE: usize = 8;
const PATIENCE: Duration = Duration::from_secs(180);
/// A storm changes this share of the services at the same moment.
const STORM_SHARE: f64 = 0.03;
/// One check reads this many windows.
const SECONDS_CHECKED: u64 = 30;

/// A service that nothing touches, so that its tasks and its requests are known.
struct Steady {
    spec: JobSpec,
    tasks: BTreeSet<TaskId>,
}

pub(super) struct Services {
    steady: Vec<Steady>,
    changing: Vec<JobSpec>,
    /// The first second in which every task ran throughout.
    since: u64,
}

/// Submits a service until it is admitted. Hosts that were given work a moment ago refuse more.
async fn admit(writer: &Writer<'_>, spec: &JobSpec) -> Result<BTreeMap<TaskId, HostName>> {
    let applied = wait_for(PATIENCE, async || writer.apply("admit_service", spec).await).await;
    let applied = applied.with_context(|| format!("{} is never admitted", spec.name))?;
    Ok(applied.placements.into_iter().map(|placement| (placement.task, placement.host)).collect())
}

/// Admits them all and waits until their hosts have confirmed every task.
pub(super) async fn admit_all(
    writer: &Writer<'_>,
    specs: &[JobSpec],
    findings: &Findings,
) -> Result<Vec<BTreeMap<TaskId, HostName>>> {
    let began = Instant::now();
    let admissions = stream::iter(specs).map(|spec| admit(writer, spec)).buffered(ADMITTED_AT_ONCE);
    let tasks: Vec<_> = admissions.collect::<Vec<_>>().await.into_iter().collect::<Result<_>>()?;
    let wanted = tasks.iter().map(BTreeMap::len).sum::<usize>() as u64;
    let running =
        async || (writer.client().cluster().await.ok()?.tasks.running >= wanted).then_some(());
    wait_for(PATIENCE, running).await.context("the services never all run")?;
    findings.figure("services_running_after_s", round(began.elapsed().as_secs_f64()));
    Ok(tasks)
}

impl Services {
    pub async fn start(
        writer: &Writer<'_>,
        tasks: u32,
        mut random: impl Rng,
        findings: &Findings,
    ) -> Result<Self> {
        let sizes = mix::service_sizes(tasks).into_iter().enumerate();
        let specs: Vec<_> =
            sizes.map(|(rank, size)| mix::hollow_service(rank, size, &mut random)).collect();
        let placed = admit_all(writer, &specs, findings).await?;
        let since = clock::wall().0 / 1000 + 2;
        let mut services = Self { steady: Vec::new(), changing: Vec::new(), since };
        for (rank, (spec, tasks)) in specs.into_iter().zip(placed).enumerate() {
            match rank % 2 {
                0 => services.steady.push(Steady { spec, tasks: tasks.into_keys().collect() }),
                _ => services.changing.push(spec),
            }
        }
        Ok(services)
    }

    /// Deploys a new version of many services at once. One in five is stopped first.
    pub async fn storm(&self, writer: &Writer<'_>, random: &mut impl Rng, findings: &Findings) {
        let count = ((self.steady.len() + self.changing.len()) as f64 * STORM_SHARE).ceil();
        let chosen: Vec<_> = self.changing.sample(random, count as usize).cloned().collect();
        let changes = chosen.into_iter().map(|mut spec| {
            let build = random.random::<u32>().to_string();
            Arc::make_mut(&mut spec.template).env.insert("BUILD".into(), build);
            let stop_first = random.random_ratio(1, 5);
            async move {
                if stop_first {
                    writer.stop(&spec).await;
                }
                match wait_for(PATIENCE, async || writer.apply("deploy", &spec).await).await {
                    Some(_) => findings.count("tasks_redeployed", spec.shape.count().into()),
                    None => findings.wrong("deploy_never_admitted", &spec.name),
                }
            }
        });
        join_all(changes).await;
    }

    /// Compares windows of one service, from `age` seconds ago and before, with what its tasks
    /// sent. A window may be short only if its coverage says so. Returns how many were.
    pub async fn check_latency(
        &self,
        server: &Client,
        age: u64,
        findings: &Findings,
    ) -> Option<u64> {
        let spec = &self.steady.choose(&mut rand::rng())?.spec;
        let to = clock::wall().0 / 1000 - age;
        let seconds = self.since.max(to - SECONDS_CHECKED)..to;
        let (from, to) =
            (Some(seconds.start as f64), Some(seconds.end.max(seconds.start + 1) as f64));
        let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
        let windows = server.latency(spec.name.as_str(), query).await.ok()?;
        let traffic = Traffic::new(spec.template.promise.as_ref()?, spec.shape.count());
        let (mut short, mut replaced) = (0, None);
        for second in seconds {
            let sent: Summary =
                (0..spec.shape.count()).map(|task| traffic.window(task, second)).collect();
            match windows.iter().find(|window| window.start == second) {
                Some(window) if window.coverage == 1.0 && matches(window, &sent) => {
                    findings.count("windows_exact", 1)
                }
                Some(window)
                    if window.coverage >= 1.0
                        || (window.count >= sent.count() && !matches(window, &sent)) =>
                {
                    if replaced.is_none() {
                        replaced = Some(replaced_indexes(server, spec).await.unwrap_or_default());
                    }
                    let doubled = replaced.iter().flatten();
                    let doubled = doubled.map(|index| traffic.window(*index, second).count());
                    let expected = sent.count();
                    if is_sum_of_some(window.count.saturating_sub(expected), doubled) {
                        findings.wrong("window_with_replaced_task", &spec.name);
                        continue;
                    }
                    findings.wrong(
                        "window",
                        format_args!("{}: {expected} sent, {window:?}", spec.name),
                    );
                }
                _ => short += 1,
            }
        }
        findings.count("windows_short_and_marked", short);
        Some(short)
    }

    /// Every service must still be there in full, and the untouched ones with their first tasks.
    pub async fn check_tasks(&self, client: &Client, findings: &Findings) -> Result<()> {
        for Steady { spec, tasks } in &self.steady {
            let job = client.job(spec.name.as_str()).await?;
            let running = job.tasks.iter().filter(|task| task.state == TaskState::Running);
            if running.map(|task| task.id).collect::<BTreeSet<_>>() != *tasks {
                findings.wrong("tasks_replaced", &spec.name);
            }
        }
        for spec in &self.changing {
            let job = client.job_head(spec.name.as_str(), 1).await?.summary;
            if job.ready < spec.shape.count() {
                findings.wrong("replicas_missing", format_args!("{job:?}"));
            }
        }
        Ok(())
    }
}

/// A silent host's tasks go on serving beside their replacements, so their indexes really do send
/// twice. This lists an index once for each replacement.
async fn replaced_indexes(server: &Client, spec: &JobSpec) -> Option<Vec<u32>> {
    let (job, mut seen) = (server.job(spec.name.as_str()).await.ok()?, BTreeSet::new());
    Some(job.tasks.iter().map(|task| task.index).filter(|index| !seen.insert(*index)).collect())
}

/// Whether one or more of `parts` add up to exactly `total`.
fn is_sum_of_some(total: u64, parts: impl Iterator<Item = u64>) -> bool {
    let mut sums = BTreeSet::new();
    for part in parts {
        let larger = sums.iter().map(|sum| sum + part).chain([part]);
        sums.extend(larger.filter(|sum| *sum <= total).collect::<Vec<_>>());
    }
    sums.contains(&total)
}

fn matches(window: &Window, sent: &Summary) -> bool {
    let agrees = |told: Option<f64>, quantile| {
        let sent = sent.quantile(quantile).unwrap_or_default().as_secs_f64() * 1000.0;
        told.is_some_and(|told| (told - sent).abs() <= sent * 1e-3)
    };
    (window.count, window.errors) == (sent.count(), 0)
        && agrees(window.p50_ms, Quantile::P50)
        && agrees(window.p999_ms, Quantile::P999)
}

#[cfg(test)]
mod tests {
    use super::is_sum_of_some;

    #[test]
    fn only_whole_windows_of_replaced_tasks_explain_a_surplus() {
        let explained =
            (0..3000).filter(|surplus| is_sum_of_some(*surplus, [781, 789].into_iter()));
        assert_eq!(explained.collect::<Vec<_>>(), [781, 789, 1570]);
    }
}
