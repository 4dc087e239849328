//! What the ledger says should be in the latency history, so that silence lowers coverage.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tailbound_hierarchy::called;
use tailbound_ledger::{Host, Job, Ledger, Task};
use tailbound_model::{HostName, JobId, WINDOW};
use tailbound_wire::{Absence, Absences, Phase};

use crate::{replica::Replica, views};

/// A task's first window may be this long after the one in which its start was committed.
const FIRST_WINDOW_SECONDS: u64 = 2;

/// Tells the hub every second whose requests to expect, for as long as the server runs.
pub async fn follow(replica: Arc<Replica>) {
    loop {
        let server = replica.clone();
        if tokio::task::spawn_blocking(move || tell(&server)).await.is_err() {
            return;
        }
        // The middle of each second, so that none is passed over.
        let since_middle = Duration::from_millis((replica.hub.now().0 + 500) % 1000);
        tokio::time::sleep(WINDOW - since_middle).await;
    }
}

type Jobs<'a> = Box<dyn Iterator<Item = JobId> + 'a>;

fn tell(replica: &Replica) {
    let ledger = replica.applied();
    let hosts = ledger.hosts_after("").filter(|host| host.committed != Default::default());
    let services = views::services(&ledger)
        .filter_map(|job| Some((job.id, job.name(), job.spec().template.promise.as_ref()?)));
    let hosts = hosts.map(|host| (host.name(), Box::new(measured_jobs(host)) as Jobs));
    let gateways = silent_gateways(&ledger).into_iter();
    let gateways = gateways.map(|(name, jobs)| (name, Box::new(jobs.into_iter()) as Jobs));
    replica.hub.expect(hosts.chain(gateways), services);
    replica.hub.expect_since(ledger.hosts_after("").map(|host| {
        let running = host.tasks.values().filter_map(|it| Some((it.job, since(&ledger, it)?)));
        (host.name(), running.collect())
    }));
    let (absences, promised) = (replica.hub.absences(), views::services(&ledger));
    let unreached = promised.filter(|job| is_unreached(&ledger, job, &absences));
    replica.hub.note_unreached(unreached.map(|job| job.id).collect());
}

/// Their calls stay unmeasured for as long as the log calls them silent.
fn silent_gateways(ledger: &Ledger) -> BTreeMap<&HostName, Vec<JobId>> {
    let mut gateways = BTreeMap::<_, Vec<_>>::new();
    for job in views::services(ledger) {
        for name in job.silent_proxies().iter().filter(|name| name.is_gateway()) {
            gateways.entry(name).or_default().push(called(job.id));
        }
    }
    gateways
}

/// Whether the job has a promise that has begun, and no replica that is ready on a host that is heard.
fn is_unreached(ledger: &Ledger, job: &Job, absences: &Absences) -> bool {
    let is_heard = |host: &Host| matches!(absences.get(host.name()), None | Some(Absence::Over));
    job.spec().template.promise.is_some()
        && !job.is_starting()
        && !ledger.tasks_of(job).any(|(task, host)| task.is_ready(host) && is_heard(host))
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
    ledger.tasks_of(job).filter_map(|(task, _)| since(ledger, task)).collect()
}

fn since(ledger: &Ledger, task: &Task) -> Option<u64> {
    let stamp = ledger.stamp();
    // An outage makes this one too late, and a leader with a fast clock the other.
    let by_steady = stamp.wall.0.saturating_sub(stamp.steady.since(task.since).as_millis() as u64);
    let since = task.since_wall.map_or(by_steady, |wall| wall.0.min(by_steady));
    (is_measured(task) && !task.is_stopping()).then_some(since / 1000 + FIRST_WINDOW_SECONDS)
}

/// The first second that is surely of the job's present version, or 0 if it has had no other.
pub fn changed(ledger: &Ledger, job: &Job) -> u64 {
    let stamp = ledger.stamp();
    let declared = stamp.wall.0.saturating_sub(stamp.steady.since(job.declared).as_millis() as u64);
    if job.current.version > 1 { declared.div_ceil(1000) } else { 0 }
}
