//! Names the route, version or replica that accounts for most of a service's misses.

use std::collections::BTreeMap;

use tailbound_api::Finding;
use tailbound_hierarchy::{Excerpt, RouteReport};
use tailbound_ledger::{Job, Task, TaskRef};
use tailbound_model::{Quantile, counted, duration_text};
use tailbound_planner::Survey;
use tailbound_sketch::OTHER_ROUTES;

use crate::{figures, views};

/// The replicas whose routes are read.
const MAX_ASKED: usize = 16;
/// A part stands out if its requests miss this many times as often as the rest.
const STANDS_OUT: f64 = 3.0;
/// Fewer misses than this may fall anywhere by chance.
const SEVERAL: u64 = 5;

/// Of parts with their requests and misses, the one that has most misses and stands out, with a clause on it.
fn culprit<K: Ord>(parts: impl Iterator<Item = (K, [f64; 2])>) -> Option<(K, String)> {
    let (mut sums, mut all) = (BTreeMap::<K, [f64; 2]>::new(), [0.0; 2]);
    for (key, [requests, misses]) in parts {
        for sum in [sums.entry(key).or_default(), &mut all] {
            *sum = [sum[0] + requests, sum[1] + misses];
        }
    }
    let (key, own) = sums.into_iter().max_by(|a, b| a.1[1].total_cmp(&b.1[1]))?;
    let [requests, misses] = [0, 1].map(|at| 100.0 * own[at] / all[at]);
    let stands_out =
        own[0] < all[0] && misses * (100.0 - requests) > STANDS_OUT * (100.0 - misses) * requests;
    (misses > 50.0 && stands_out).then(|| {
        (key, format!("has {misses:.0}% of the late and failed requests, and {requests:.1}% of all requests"))
    })
}

/// The version and the replica that stand out, and the replicas to ask for their routes: those that miss most.
pub fn among_replicas<'a>(
    survey: &Survey<'a>,
    recent: &Excerpt,
    job: &'a Job,
) -> (Vec<Finding>, Vec<TaskRef>) {
    let misses = figures::measured(job, recent).map_or(0, |it| it.late + it.failed);
    if misses == 0 {
        return Default::default();
    }
    let mut each = survey.misses_by_replica(job);
    each.sort_by(|a, b| b.1[1].total_cmp(&a.1[1]));
    let version = culprit(each.iter().map(|(task, counts)| (job.version_of(task), *counts)));
    let version =
        version.map(|(it, share)| Finding { host: None, message: format!("version {it} {share}") });
    let replica = culprit(each.iter().map(|(task, counts)| ((task.id, task.host), *counts)));
    let replica = replica.map(|((id, host), share)| Finding {
        host: Some(survey.ledger.host(host).name().clone()),
        message: format!("task {id} {share}"),
    });
    // Digests say nothing of the requests of replicas without a promise.
    let unmeasured = survey.ledger.tasks_of(job).map(|it| it.0).take_while(|_| each.is_empty());
    let asked = each.iter().map(|it| it.0).chain(unmeasured).take(MAX_ASKED).map(Task::reference);
    (version.into_iter().chain(replica).filter(|_| misses >= SEVERAL).collect(), asked.collect())
}

pub fn among_routes(RouteReport { tasks, period, routes }: RouteReport) -> Option<Finding> {
    let each = routes
        .0
        .iter()
        .map(|(name, it)| (name, [it.summary.count() as f64, it.summary.missed() as f64]));
    let (name, share) = culprit(each).filter(|(name, _)| *name != OTHER_ROUTES)?;
    let requests = Some(&routes.0[name].summary).filter(|it| it.missed() >= SEVERAL)?;
    let p99 = duration_text(views::millis(requests.quantile(Quantile::P99)?));
    let (seconds, replicas) = (period.as_secs(), counted(tasks, "replica"));
    let message = format!("route {name} {share}; its p99 is {p99}, over {seconds} s on {replicas}");
    Some(Finding { host: None, message })
}

#[test]
fn a_part_is_not_blamed_for_being_busy_or_alone() {
    let named = |parts: &[[f64; 2]]| culprit(parts.iter().copied().enumerate()).map(|it| it.0);
    assert_eq!(named(&[[950.0, 2.0], [50.0, 50.0]]), Some(1));
    assert_eq!(named(&[[900.0, 90.0], [100.0, 10.0]]), None);
    assert_eq!(named(&[[900.0, 90.0]]), None);
    assert_eq!(named(&[[900.0, 0.0], [100.0, 0.0]]), None);
}
