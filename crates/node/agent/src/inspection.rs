//! What tasks use, and their requests by route. Nothing is read until a server or a scraper asks.

use std::{collections::BTreeMap, sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tailbound_guard::Guard;
use tailbound_hierarchy::{RouteReport, TaskUse};
use tailbound_isolation::Isolation;
use tailbound_model::{Millicores, Quantile, TaskId};
use tailbound_transport::clock;

/// The period of the routes' metrics.
const MINUTE: Duration = Duration::from_secs(60);

type Labels = [(&'static str, String); 2];

#[derive(Clone)]
pub struct Inspector {
    pub guard: Guard,
    pub isolation: Isolation,
}

impl Inspector {
    pub async fn usage(&self, wanted: &[TaskId]) -> Vec<TaskUse> {
        let keys =
            self.guard.tasks().into_iter().map(|it| it.key).filter(|it| wanted.contains(&it.task));
        let groups = keys.map(|key| self.isolation.task(key));
        let before =
            Vec::from_iter(groups.map(|group| (group.cpu_time().ok(), clock::now(), group)));
        tokio::time::sleep(TaskUse::SAMPLE).await;
        let each = before.into_iter().map(|(before, then, group)| {
            let used =
                group.cpu_time().ok().zip(before).and_then(|(now, before)| now.checked_sub(before));
            let cores = used.map(|used| used.div_duration_f64(clock::now().since(then)));
            TaskUse {
                task: group.key().task,
                cpu: cores.map(Millicores::from_cores),
                memory: group.memory_used().ok(),
            }
        });
        each.collect()
    }

    pub fn routes(&self, wanted: &[TaskId], period: Duration) -> RouteReport {
        let tasks = self.guard.tasks().into_iter().filter(|it| wanted.contains(&it.key.task));
        tasks.map(|task| RouteReport::of(task.routes(period))).sum()
    }

    pub fn register_tasks(
        &self,
        registry: &mut Registry,
        restarts_of: impl Fn(TaskId) -> Option<u32>,
    ) {
        let [cpu, restarts] = <[Family<Labels, Counter<f64>>; 2]>::default();
        let memory = Family::<Labels, Gauge>::default();
        for task in self.guard.tasks() {
            let (group, id) = (self.isolation.task(task.key), task.key.task);
            let labels = [("service", task.job_name.to_string()), ("task", id.to_string())];
            if let Ok(time) = group.cpu_time() {
                cpu.get_or_create(&labels).inc_by(time.as_secs_f64());
            }
            if let Ok(bytes) = group.memory_used() {
                memory.get_or_create(&labels).set(bytes.0 as i64);
            }
            if let Some(count) = restarts_of(id) {
                restarts.get_or_create(&labels).inc_by(count.into());
            }
        }
        registry.register("task_cpu_seconds", "CPU time that a task has used", cpu);
        registry.register(
            "task_memory_bytes",
            "Its memory, without cache that could be dropped",
            memory,
        );
        registry.register("task_restarts", "How often it has been restarted", restarts);
    }

    pub fn register_routes(&self, registry: &mut Registry) {
        let mut jobs = BTreeMap::<_, Vec<_>>::new();
        for task in self.guard.tasks() {
            jobs.entry(task.job_name.to_string())
                .or_default()
                .push(RouteReport::of(task.routes(MINUTE)));
        }
        let [rate, misses, p99] = <[Family<Labels, Gauge<f64, AtomicU64>>; 3]>::default();
        for (job, reports) in jobs {
            for (name, route) in reports.into_iter().sum::<RouteReport>().routes.0 {
                let (labels, requests) =
                    ([("service", job.clone()), ("route", name)], route.summary);
                let Some(tail) = requests.quantile(Quantile::P99) else { continue };
                rate.get_or_create(&labels).set(route.rate);
                misses
                    .get_or_create(&labels)
                    .set(route.rate * requests.missed() as f64 / requests.count() as f64);
                p99.get_or_create(&labels).set(tail.as_secs_f64());
            }
        }
        registry.register(
            "route_request_rate",
            "A route's requests a second, over the last minute",
            rate,
        );
        registry.register("route_miss_rate", "Those that were late or failed", misses);
        registry.register("route_p99_seconds", "Their 99th percentile on this host", p99);
    }
}
