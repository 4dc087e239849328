//! The services of a soak: admits them, redeploys some, and checks the rest to the last request.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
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
    fleet::Size,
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
const LARGEST_CHECKED: usize = 20;

/// With the tasks that it was first given.
struct Service {
    spec: JobSpec,
    tasks: BTreeSet<TaskId>,
}

pub(super) struct Services {
    /// Nothing touches these, so their tasks and their requests are known. The largest is first.
    steady: Vec<Service>,
    changing: Vec<Service>,
    /// The first second in which every task ran throughout.
    since: u64,
    sent: parking_lot::Mutex<BTreeMap<String, Sent>>,
}

/// A service's traffic, and its sum over all tasks in each second of the period.
type Sent = Arc<(Traffic, Vec<Summary>)>;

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
        fleet: &Size,
        findings: &Findings,
    ) -> Result<Self> {
        let mut random = fleet.random(1);
        let sizes = mix::service_sizes(tasks).into_iter().enumerate();
        let mut specs: Vec<_> =
            sizes.map(|(rank, size)| mix::hollow_service(rank, size, &mut random)).collect();
        let per_task = f64::from(fleet.calls) * fleet.hosts as f64 / f64::from(tasks);
        mix::add_calls(&mut specs, per_task.min(fleet.calls.into()), &mut random);
        let placed = admit_all(writer, &specs, findings).await?;
        let since = clock::wall().0 / 1000 + 2;
        let mut services =
            Self { steady: Vec::new(), changing: Vec::new(), since, sent: Default::default() };
        for (rank, (spec, tasks)) in specs.into_iter().zip(placed).enumerate() {
            let kind = if rank % 2 == 0 { &mut services.steady } else { &mut services.changing };
            kind.push(Service { spec, tasks: tasks.into_keys().collect() });
        }
        Ok(services)
    }

    /// Deploys a new version of many services at once. One in five is stopped first.
    pub async fn storm(&self, writer: &Writer<'_>, random: &mut impl Rng, findings: &Findings) {
        let count = ((self.steady.len() + self.changing.len()) as f64 * STORM_SHARE).ceil();
        let chosen: Vec<_> =
            self.changing.sample(random, count as usize).map(|it| it.spec.clone()).collect();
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
        self.check_windows(spec, server, &(to - SECONDS_CHECKED..to), findings).await
    }

    /// `Some` if the `seconds` are exact for the largest services, which between them are on most hosts.
    pub async fn all_exact(
        &self,
        server: &Client,
        seconds: &Range<u64>,
        findings: &Findings,
    ) -> Option<()> {
        for Service { spec, .. } in self.steady.iter().take(LARGEST_CHECKED) {
            self.check_windows(spec, server, seconds, findings)
                .await
                .filter(|short| *short == 0)?;
        }
        Some(())
    }

    /// It is worked out on another thread, since this one times requests.
    async fn sent_by(&self, spec: &JobSpec) -> Option<Sent> {
        if let Some(known) = self.sent.lock().get(spec.name.as_str()) {
            return Some(known.clone());
        }
        let (promise, count) = (spec.template.promise.clone()?, spec.shape.count());
        let add_up = move || {
            let traffic = Traffic::new(&promise, count);
            let sum = |second| (0..count).map(|task| traffic.window(task, second)).collect();
            let sums = (0..Traffic::PERIOD).map(sum).collect();
            Arc::new((traffic, sums))
        };
        let sent: Sent = tokio::task::spawn_blocking(add_up).await.ok()?;
        self.sent.lock().insert(spec.name.to_string(), sent.clone());
        Some(sent)
    }

    async fn check_windows(
        &self,
        spec: &JobSpec,
        server: &Client,
        seconds: &Range<u64>,
        findings: &Findings,
    ) -> Option<u64> {
        let seconds = self.since.max(seconds.start)..seconds.end;
        let (from, to) =
            (Some(seconds.start as f64), Some(seconds.end.max(seconds.start + 1) as f64));
        let query = LatencyQuery { from, to, step: Some(1), ..Default::default() };
        let windows = server.latency(spec.name.as_str(), query).await;
        let windows =
            windows.inspect_err(|error| tracing::debug!("{}: {error}", spec.name)).ok()?;
        let known = self.sent_by(spec).await?;
        let ((traffic, sums), mut short, mut replaced) = (&*known, 0, None);
        for second in seconds {
            let sent = &sums[(second % Traffic::PERIOD) as usize];
            match windows.iter().find(|window| window.start == second) {
                Some(window) if window.coverage == 1.0 && matches(window, sent) => {
                    findings.count("windows_exact", 1)
                }
                Some(window)
                    if window.coverage >= 1.0
                        || (window.count >= sent.count() && !matches(window, sent)) =>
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
                window => {
                    if short == 0 {
                        tracing::debug!("{} is short from second {second}: {window:?}", spec.name);
                    }
                    short += 1;
                }
            }
        }
        findings.count("windows_short_and_marked", short);
        Some(short)
    }

    /// With no deploy, every first task must still run, whatever was started beside it.
    pub async fn check_none_stopped(&self, client: &Client, findings: &Findings) -> Result<()> {
        let check = async |Service { spec, tasks }: &Service| {
            let job = client.job(spec.name.as_str()).await?;
            let (first, added): (Vec<_>, Vec<_>) =
                job.tasks.iter().partition(|it| tasks.contains(&it.id));
            findings.count("replicas_added", added.len() as u64);
            if first.iter().filter(|task| task.state == TaskState::Running).count() < tasks.len() {
                findings.wrong("healthy_task_stopped", &spec.name);
            }
            anyhow::Ok(())
        };
        let all = stream::iter(self.steady.iter().chain(&self.changing));
        all.map(Ok).try_for_each_concurrent(ADMITTED_AT_ONCE, check).await
    }

    /// Every service must still be there in full, and the untouched ones with their first tasks.
    pub async fn check_tasks(&self, client: &Client, findings: &Findings) -> Result<()> {
        for Service { spec, tasks } in &self.steady {
            let job = client.job(spec.name.as_str()).await?;
            let running = job.tasks.iter().filter(|task| task.state == TaskState::Running);
            if running.map(|task| task.id).collect::<BTreeSet<_>>() != *tasks {
                findings.wrong("tasks_replaced", &spec.name);
            }
        }
        for Service { spec, .. } in &self.changing {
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
