//! Finds room for a trial's control.

use rand::rngs::SmallRng;
use tailbound_ledger::{Change, Grant, Job, JobChange, Release, Transaction};

use super::{Opening, Query, Urgency, choose_hosts};
use crate::Survey;

/// Starts one replica of the earlier `release` beside the job's own. Returns whether it found room.
pub(crate) fn grant_control(
    survey: &Survey,
    rng: &mut SmallRng,
    transaction: &mut Transaction,
    (job, release): (&Job, &Release),
    reason: String,
) -> bool {
    let mut as_before = job.clone();
    as_before.current = release.clone();
    let search = Query { job: &as_before, count: 1, urgency: Urgency::Owed, avoid: &[] };
    let opening = Opening { index: 0, replaces: None, reason: Some(reason) };
    choose_hosts(survey, rng, search).0.pop().is_some_and(|host| {
        let grant = opening.grant(survey, (&as_before, Urgency::Owed), host);
        let grant = Grant { control: Some(release.version), ..grant };
        transaction.push(Change::Job(JobChange::Grant(grant))).is_ok()
    })
}
