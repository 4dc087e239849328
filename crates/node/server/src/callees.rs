//! Each job's endpoints as this server lists them, and the leader's pushing of those to the routers.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tailbound_api::Endpoints;
use tailbound_hierarchy::Stamp;
use tailbound_model::JobKey;
use tailbound_planner::{Listed, Silences, Survey};
use tailbound_wire::Callee;
use tokio::time::{Instant, sleep};

use crate::{credentials, measurements::withdrawals, replica::Replica, views};

/// Changes within this time go out together.
const LEAST_REST: Duration = Duration::from_millis(20);
/// In a large cell a pass waits this many times as long as the last one took.
const REST_FACTOR: u32 = 4;

/// One set of endpoints, in the form for routers and in that for the API.
pub struct Listing {
    callee: Callee,
    pub shown: Endpoints,
}

/// The listings that have been asked for, and still hold.
#[derive(Default)]
pub struct Listings(Mutex<Listed<Arc<Listing>>>);

impl Listings {
    /// A job's listing by the survey's ledger, or by a later one.
    pub fn of(&self, survey: &Survey, silences: &Arc<Silences>, name: &JobKey) -> Arc<Listing> {
        let mut listed = self.0.lock();
        listed.advance(survey.ledger, silences);
        if let Some(kept) = listed.get(name) {
            return kept;
        }
        drop(listed);
        let job = survey.ledger.job_named(name.as_str()).into_iter();
        let endpoints = Vec::from_iter(job.flat_map(|job| views::endpoints(survey, silences, job)));
        let json = serde_json::to_vec(&endpoints).expect("endpoints are plain data");
        let shown = Endpoints {
            job: name.clone(),
            tag: hex::encode(&credentials::hash(json)[..8]),
            endpoints,
        };
        let made = Arc::new(Listing { callee: survey.callee(name, silences), shown });
        self.0.lock().offer(name, survey.ledger, silences, &made);
        made
    }
}

/// What a leader last published of each job, and in which term.
type Published = HashMap<JobKey, (u64, Arc<Listing>)>;

/// Runs for as long as the server does.
pub async fn publish(replica: Arc<Replica>) {
    let (mut applied, mut published) = (replica.consensus.applied(), Published::new());
    for count in 0.. {
        let (began, mut silences, before) = (Instant::now(), None, std::mem::take(&mut published));
        let leading = replica.ordering_term().map(|term| (term, replica.hub.wanted_jobs()));
        if let Some((term, wanted)) = leading.filter(|(_, wanted)| !wanted.is_empty()) {
            let watched =
                silences.insert(withdrawals::subscribe(&replica, &replica.applied()).await);
            let (server, silences) = (replica.clone(), watched.borrow_and_update().clone());
            let pass = move || push(&server, (term, count), &silences, wanted, &before);
            match tokio::task::spawn_blocking(pass).await {
                Ok(Ok(now)) => published = now,
                Ok(Err(error)) => tracing::warn!("cannot publish endpoints: {error:#}"),
                Err(_stopping) => {}
            }
        } else {
            // An old ledger keeps alive all that has changed since.
            replica.measurements.listings.0.lock().follow(&replica.applied());
        }
        sleep(LEAST_REST.max(began.elapsed() * REST_FACTOR)).await;
        tokio::select! {
            () = replica.hub.wants_changed() => {}
            Some(Ok(())) = async { Some(silences.as_mut()?.changed().await) } => {}
            changed = applied.changed() => if changed.is_err() { return },
        }
    }
}

fn push(
    server: &Replica,
    (term, count): (u64, u64),
    silences: &Arc<Silences>,
    wanted: Vec<(JobKey, bool)>,
    before: &Published,
) -> anyhow::Result<Published> {
    let ledger = server.applied();
    let stamp = Stamp { epoch: ledger.version().epoch, term, count };
    let published = server.measurements.survey(&ledger, |survey| {
        let one = |(job, is_held): (JobKey, bool)| {
            let listing = server.measurements.listings.of(&survey, silences, &job);
            let last = before.get(&job).filter(|(then, _)| is_held && *then == term);
            if !last.is_some_and(|(_, last)| {
                Arc::ptr_eq(last, &listing) || last.callee == listing.callee
            }) {
                server.hub.publish_callee(&job, stamp, listing.callee.clone())?;
            }
            Ok((job, (term, listing)))
        };
        wanted.into_iter().map(one).collect()
    });
    server.hub.send_callees();
    published
}
