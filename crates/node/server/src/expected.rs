//! What the ledger says should be in the latency history, so that silence lowers coverage.

use std::sync::Arc;

use tailbound_ledger::{Host, Job, Ledger, Task};
use tailbound_model::{JobId, WINDOW};
use tailbound_wire::Phase;

use crate::{replica::Replica, views};

/// A task's first window may be this long after the one in which its start was committed.
const FIRST_WINDOW_SECONDS: u64 = 2;

/// Tells the hub every second whose requests to expect, for as long as the server runs.
pub async fn follow(replica: Arc<Replica>) {
    loop {
        let ledger = replica.applied();
        let hosts = ledger.hosts_after("").filter(|host| host.committed != Default::default());
        let services = views::services(&ledger)
            .filter_map(|job| Some((job.id, job.name(), job.spec().template.promise.as_ref()?)));
        replica.hub.expect(hosts.map(|host| (host.name(), measured_jobs(host))), services);
        tokio::time::sleep(WINDOW).await;
    }
}

fn is_measured(task: &Task) -> bool {
    task.class.is_committed()
        && !task.batch
        && task.trial.is_none()
        && matches!(task.phase, Some(Phase::Running { .. }))
}

/// The tasks of a host that was given up are among them, since they may still be serving.
fn measured_jobs(host: &Host) -> impl Iterator<Item = JobId> {
    host.tasks.values().filter(|task| is_measured(task)).map(|task| task.job)
}

/// For each measured task of the job, a second from which it has surely run.
pub fn started(ledger: &Ledger, job: &Job) -> Vec<u64> {
    let stamp = ledger.stamp();
    let running = ledger.tasks_of(job).filter(|(task, _)| is_measured(task) && !task.is_stopping());
    let since = |task: &Task| {
        // An outage makes this one too late, and a leader with a fast clock the other.
        let by_steady =
            stamp.wall.0.saturating_sub(stamp.steady.since(task.since).as_millis() as u64);
        task.since_wall.map_or(by_steady, |wall| wall.0.min(by_steady))
    };
    running.map(|(task, _)| since(task) / 1000 + FIRST_WINDOW_SECONDS).collect()
}
