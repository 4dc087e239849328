//! The uneven mix of jobs that a large fleet sees.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rand::{Rng, RngExt, seq::IndexedRandom};
use tailbound_hollow::subscriptions::TIMED_JOB;
use tailbound_model::{
    Class, JobSpec, Memory, Millicores, Promise, Quantile, Shape, Target, Template,
};

/// A fleet of 4,000 hosts runs 60,000 tasks in 900 services.
const SERVICES_PER_TASK: f64 = 900.0 / 60_000.0;
const MOST_SERVICES: u32 = 10_000;
const LARGEST_ARRAY: f64 = 5000.0;

fn spec(name: String, shape: Shape, cpu: Millicores, template: Template) -> JobSpec {
    let name = name.parse().expect("the benchmarks' names are valid");
    JobSpec { cpu, ..JobSpec::new(name, shape, Arc::new(template)) }
}

/// Replica counts that add up to `tasks`, falling by a power law from about 4,000 of every 60,000
/// to one.
pub(super) fn service_sizes(tasks: u32) -> Vec<u32> {
    let services =
        ((f64::from(tasks) * SERVICES_PER_TASK).round() as u32).clamp(1, MOST_SERVICES).min(tasks);
    let weight = |rank: u32| (f64::from(rank) * 900.0 / f64::from(services) + 17.0).powf(-2.1);
    let total: f64 = (0..services).map(weight).sum();
    let spare = f64::from(tasks - services);
    let mut sizes: Vec<u32> =
        (0..services).map(|rank| 1 + (spare * weight(rank) / total) as u32).collect();
    let short = tasks - sizes.iter().sum::<u32>();
    sizes.iter_mut().take(short as usize).for_each(|size| *size += 1);
    sizes
}

/// A guaranteed service with a p99 target.
pub(super) fn service(
    name: String,
    (replicas, rate_each): (u32, u64),
    (cpu, memory): (Millicores, Memory),
    p99: Duration,
    command: Vec<String>,
) -> JobSpec {
    let targets = vec![Target { quantile: Quantile::P99, latency: p99 }];
    let promise = Some(Promise { targets, rate: rate_each * u64::from(replicas) });
    let template = Template { class: Class::Guaranteed, promise, memory, ..Template::new(command) };
    spec(name, Shape::Service { replicas, max_replicas: replicas }, cpu, template)
}

/// A service for hollow hosts, of about a core and 700 requests a second for each replica.
pub(super) fn hollow_service(rank: usize, replicas: u32, random: &mut impl Rng) -> JobSpec {
    let cpu = *[500, 1000, 1000, 1500].choose(random).unwrap_or(&1000);
    let size = (Millicores(cpu), Memory::mib(u64::from(cpu) * 2));
    let p99 = Duration::from_millis(random.random_range(5..200));
    let load = (replicas, random.random_range(100..1300));
    service(format!("service-{rank}"), load, size, p99, vec!["serve".into()])
}

/// Has each service call `per_task` others on average. Large
/// services are called more often. The largest also calls the timed job.
pub(super) fn add_calls(specs: &mut [JobSpec], per_task: f64, random: &mut impl Rng) {
    let count = specs.len() as f64;
    for (rank, spec) in specs.iter_mut().enumerate().filter(|_| per_task > 0.0) {
        let calls = (per_task + random.random::<f64>()) as usize;
        let callees = (0..calls).map(|_| (random.random::<f64>().powf(1.5) * count) as usize);
        let names =
            callees.filter(|callee| *callee != rank).map(|callee| format!("service-{callee}"));
        let names = BTreeSet::from_iter(names.chain((rank == 0).then(|| TIMED_JOB.into())));
        let parse = |name: String| name.parse().expect("the benchmarks' names are valid");
        Arc::make_mut(&mut spec.template).calling.calls = names.into_iter().map(parse).collect();
    }
}

/// Half of all arrays are one task. The rest have a heavy tail, so most tasks are in large arrays.
pub(super) fn array_size(random: &mut impl Rng) -> u32 {
    let pareto = 2.0 * random.random_range(1e-9..1f64).powf(-1.0 / 0.6);
    if random.random() { 1 } else { pareto.min(LARGEST_ARRAY) as u32 }
}

/// Tasks that each sleep for `seconds`.
pub(super) fn batch(name: String, tasks: u32, seconds: f64, cpu: Millicores) -> JobSpec {
    let command = vec!["sleep".into(), format!("{seconds:.2}")];
    let template = Template { memory: Memory::mib(64), ..Template::new(command) };
    spec(name, Shape::Batch { tasks, retries: 0, schedule: None }, cpu, template)
}

/// A job that waits for a leap day. Its variable makes its record nearly as large as the churn's mean.
pub(super) fn never_run(name: String) -> JobSpec {
    let shape = Shape::Batch { tasks: 1, retries: 0, schedule: Some("0 0 29 2 *".into()) };
    let env = [("INPUT".into(), "x".repeat(175))].into();
    spec(name, shape, Millicores(250), Template { env, ..Template::new(vec!["true".into()]) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_add_up_and_run_from_thousands_to_one() {
        for tasks in [0, 1, 150, 60_000, 300_000] {
            assert_eq!(service_sizes(tasks).iter().sum::<u32>(), tasks);
        }
        let sizes = service_sizes(60_000);
        assert_eq!(sizes.len(), 900);
        assert!(sizes[0] > 3000 && sizes[899] == 1, "{} to {}", sizes[0], sizes[899]);
    }
}
