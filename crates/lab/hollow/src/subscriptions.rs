//! A hollow host's subscriptions to endpoints, and the calls that it pretends to make.
//!
//! Its relay sees what it would of a real host. But thousands of copies of each listing would not fit in
//! one process, so the host keeps only the editions, and all of the one job whose changes are timed.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use tailbound_directory::{Directory, Update, Wants};
use tailbound_hierarchy::{Simulated, called};
use tailbound_model::{JobId, JobKey, Mono, WINDOW};
use tailbound_routing::RouterReport;
use tailbound_transport::clock;
use tailbound_wire::{CallCounts, Caller, CallerId, Reach};

use crate::traffic::{Catalogue, Served, Traffic};

/// Each host prints a line when this job's number of endpoints changes.
pub const TIMED_JOB: &str = "timed-callee";

/// From such a line: the numbers before and after, and the wall time in milliseconds.
pub fn parse_arrival(line: &str) -> Option<[u64; 3]> {
    let numbers = line.strip_prefix(TIMED_JOB)?.split_whitespace().map(|it| it.parse().ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

#[derive(Debug)]
pub(super) struct Subscriptions {
    source: Option<IpAddr>,
    catalogue: Arc<Catalogue>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    directory: Directory<()>,
    held: Wants,
    calls: BTreeMap<JobKey, (JobId, Arc<Traffic>)>,
    attachment: u64,
    timed_endpoints: usize,
}

impl Subscriptions {
    pub fn new(source: Option<IpAddr>, catalogue: Arc<Catalogue>) -> Self {
        Self { source, catalogue, state: Mutex::default() }
    }

    /// What a router would report of a fleet second in which all went well, but for its sample of replicas.
    pub fn report(&self, second: u64, window: Range<Mono>) -> RouterReport {
        let mut report =
            RouterReport { at: window.end, through: window.end, ..RouterReport::default() };
        for (job, traffic) in self.state.lock().calls.values() {
            report.jobs.push(*job);
            report.windows.push((
                window.start + WINDOW / 2,
                *job,
                traffic.window(0, second).clone(),
            ));
            // Calls are not dealt out by the callees' rates, and must not make them grow.
            let counts = CallCounts { requests: 1, ..CallCounts::default() };
            let caller = Caller { id: CallerId(0), reach: Reach::Reached, counts };
            report.calls.services.insert(*job, caller.into());
        }
        report
    }

    /// A host's calls to those of the `jobs` that are listed.
    pub fn calls(&self, jobs: &BTreeSet<JobKey>) -> Vec<Served> {
        let state = self.state.lock();
        let listed = jobs.iter().filter_map(|job| state.calls.get(job));
        listed
            .map(|(job, it)| Served { job: called(*job), index: 0, traffic: Some(it.clone()) })
            .collect()
    }

    pub fn want(&self, jobs: BTreeSet<JobKey>) {
        let State { directory, held, calls, .. } = &mut *self.state.lock();
        if !held.keys().eq(&jobs) {
            calls.retain(|job, _| jobs.contains(job));
            *held = jobs
                .into_iter()
                .map(|job| held.remove_entry(&job).unwrap_or((job, None)))
                .collect();
            directory.handle_wants((), held.clone());
        }
    }
}

impl Simulated for Subscriptions {
    fn source(&self) -> Option<IpAddr> {
        self.source
    }

    fn poll_wants(&self, now: Mono, attachment: u64) -> Option<Wants> {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.attachment, attachment) != attachment {
            state.directory.handle_attached();
        }
        state.directory.poll_wants(now).map(|_| state.held.clone())
    }

    fn handle_update(&self, update: &Update) {
        let State { directory, held, calls, timed_endpoints, .. } = &mut *self.state.lock();
        let Some(held) = held.get_mut(&update.job) else { return };
        if !update.follows(*held) {
            return directory.handle_attached();
        }
        *held = Some(update.edition);
        match update.manner().ok().and_then(|callee| self.catalogue.calls(callee)) {
            Some(traffic) => calls.insert(update.job.clone(), traffic),
            None => calls.remove(&update.job),
        };
        if update.job.as_str() == TIMED_JOB
            && directory.handle_update(update)
            && let Some(Ok(callee)) = directory.contents(&update.job).map(|it| it.decode())
        {
            let before = std::mem::replace(timed_endpoints, callee.endpoints.len());
            println!("{TIMED_JOB} {before} {timed_endpoints} {}", clock::wall().0);
        }
    }
}
