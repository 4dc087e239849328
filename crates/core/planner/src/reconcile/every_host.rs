//! Keeps the places of a service with `every_host` in step with the hosts.

use tailbound_ledger::{Change, Job, JobChange, Transaction};

use crate::Survey;

pub(super) fn follow_hosts(
    survey: &Survey,
    transaction: &mut Transaction,
    job: &Job,
) -> Result<(), String> {
    if !job.spec().template.every_host || survey.ledger.follows_hosts(job) {
        return Ok(());
    }
    let followed = transaction.push(Change::Job(JobChange::FollowHosts(job.id)));
    followed.map_err(|_| "its team's quota has no room for a replica on every host".into())
}
