//! The batch lane: places queued best-effort work, moves harmful or starved work, and notices silent hosts.

mod balance;
mod dispatch;
mod explain;
mod harm;
mod moves;
mod relocate;
mod room;
mod sharing;
mod silence;
mod spread;

use std::time::Duration;

use rand::{SeedableRng, rngs::SmallRng};
use tailbound_ledger::Draft;
use tailbound_model::{JobId, Mono};

use crate::{Fleet, Survey};
use moves::Moves;
use silence::Silence;

/// The time between looks at every host.
const PATROL_INTERVAL: Duration = Duration::from_millis(500);

/// Decides for the batch lane. Make a new one for each term as leader.
#[derive(Clone, Debug)]
pub struct Dispatcher {
    rng: SmallRng,
    /// Waiting jobs take turns, from this one on.
    next_job: JobId,
    patrolled: Mono,
    silence: Silence,
}

impl Dispatcher {
    /// The same seed and inputs give the same decisions.
    pub fn new(seed: u64, now: Mono) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self { rng, next_job: JobId(0), patrolled: now, silence: Silence::new(now) }
    }

    /// Adds a bounded amount of work to `draft`. Call it after each commit, and every 50 ms or so.
    pub fn dispatch(&mut self, draft: &mut Draft, fleet: &Fleet, now: Mono) {
        if now.since(self.patrolled) >= PATROL_INTERVAL {
            self.patrolled = now;
            let survey = Survey { ledger: draft.ledger(), fleet, now };
            let mut changes = self.silence.patrol(&survey);
            changes.extend(relocate::recall_unstarted(&survey));
            let mut moves = Moves::default();
            relocate::relocate(&survey, &mut self.rng, &mut moves);
            balance::balance(&survey, &mut self.rng, &mut moves);
            changes.extend(moves.changes);
            changes.into_iter().for_each(|change| drop(draft.push(change)));
        }
        let changes = self.place_waiting(&Survey { ledger: draft.ledger(), fleet, now });
        changes.into_iter().for_each(|change| drop(draft.push(change)));
    }
}
