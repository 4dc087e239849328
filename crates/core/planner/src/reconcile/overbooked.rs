//! Moves replicas off a host that has come back with less than is committed on it.

use tailbound_ledger::Transaction;

use super::roster::Roster;
use crate::{
    Planner, Survey,
    placement::{Opening, Urgency, grant_openings, is_excess},
};

impl Planner {
    /// Moves one replica that its host has no room for, or says why none can move.
    pub(super) fn leave_overbooked_host(
        &mut self,
        survey: &Survey,
        transaction: &mut Transaction,
        roster: &Roster,
    ) -> Result<(), String> {
        let excess = roster.filled().filter(|it| is_excess(it.host, it.task));
        let Some(replica) = excess.last() else { return Ok(()) };
        let (name, host) = (replica.host.name(), replica.host);
        let reason = format!(
            "{name} has {} now, and {} are committed on it",
            host.hello.capacity, host.committed
        );
        let opening = Opening::moving(replica.task, reason.clone());
        grant_openings(survey, &mut self.rng, transaction, (roster.job, Urgency::Owed), &[opening])
            .map_err(|no_room| format!("{reason}; task {} cannot move: {no_room}", replica.task.id))
    }
}
