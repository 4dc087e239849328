//! The disruption budget of a job whose replicas stop before their successors start.

use std::collections::BTreeSet;

use tailbound_ledger::Rollout;

use super::{
    roster::Roster,
    verdict::{SETTLE, is_heard},
};
use crate::{Survey, measured::Replica};

/// Of replicas that stop before their successors start, one in this many is down at a time, and at
/// least one. A group of up to 15 that needs a quorum thus keeps it.
const DOWN_DIVISOR: usize = 8;

/// How many more replicas may be stopped before their successors start.
pub(super) struct Turns {
    /// Every place that is down counts against those that serve.
    serving: usize,
    /// Only the replacements under way count against those that do not, or none could be mended.
    ailing: usize,
}

impl Turns {
    pub(super) fn take(&mut self, is_serving: bool) -> bool {
        let left = if is_serving { self.serving } else { self.ailing };
        if left > 0 {
            self.serving -= usize::from(is_serving);
            self.ailing = self.ailing.saturating_sub(1);
        }
        left > 0
    }
}

impl Roster<'_> {
    pub(super) fn is_serving(&self, survey: &Survey, replica: &Replica) -> bool {
        replica.is_ready()
            && is_heard(survey, replica)
            && !(self.job.is_undoing_a_failure() && replica.is_breaching())
    }

    pub(super) fn turns(&self, survey: &Survey) -> Turns {
        let (mut served, mut occupied) = (BTreeSet::new(), BTreeSet::new());
        for (replica, _) in self.outgoing() {
            occupied.insert(replica.task.index);
            // One that has only just turned ready may be about to exit, and has no traffic yet.
            let is_up =
                self.is_serving(survey, replica) && survey.since(replica.task.since) >= SETTLE;
            served.extend(is_up.then_some(replica.task.index));
        }
        let (mut down, mut under_way, mut vacant) = (0, 0, 0);
        for (index, holder) in (0..).zip(&self.holders) {
            let is_up = |it: Replica| is_heard(survey, &it) && self.is_proven(survey, &it);
            if !served.contains(&index)
                && !holder.is_some_and(is_up)
                && !self.is_given_up(survey, index)
            {
                down += 1;
                let is_coming = holder.is_some() || !self.job.class().is_committed();
                under_way += usize::from(is_coming && !occupied.contains(&index));
                vacant += usize::from(!is_coming && !occupied.contains(&index));
            }
        }
        let most = match self.job.rollout {
            Rollout::Failed => 1,
            _ => (self.holders.len() / DOWN_DIVISOR).max(1),
        };
        // A bad version must not stay for as long as a host is lost, if a majority can do without one more.
        let is_urgent = self.job.rollout == Rollout::RollingBack
            && down == vacant
            && 2 * (down + 1) < self.holders.len();
        let serving = most.saturating_sub(down).max(is_urgent.into());
        Turns { serving, ailing: most.saturating_sub(under_way) }
    }
}
