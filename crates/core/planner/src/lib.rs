//! Admission, placement and reconciliation: everything that the leader decides.
//!
//! The leader plans in two lanes, so that batch churn never delays a promise. The [`Planner`] turns
//! client requests into commands and tends running services; it alone grants committed room. The
//! [`Dispatcher`] places and moves best-effort work, and notices silent hosts.
//!
//! Both read a [`Survey`]: the ledger and the [`Fleet`]'s measurements at one moment. Neither holds
//! anything that matters across a failover, because charges for unmeasured placements, rollouts and
//! learned harm all follow from the ledger.

mod admit;
mod assess;
mod batch;
mod callee;
mod callers;
mod canary;
mod capacity;
mod causes;
mod census;
mod chain;
mod endpoints;
mod forecast;
mod health;
mod listed;
mod measured;
mod outcome;
mod overruns;
mod placement;
mod prepared;
mod reconcile;
mod rollback;
mod savings;
mod shielding;
mod silence;
mod tenure;
mod trial;
mod waiting;

pub use admit::Request;
pub use assess::{Assessment, NO_REQUESTS};
pub use batch::Dispatcher;
pub use callers::{CallerEvidence, names_spans};
pub use canary::{CanaryState, CanaryVerdict};
pub use capacity::{Capacity, Limit, Range};
pub use causes::{Blame, Causes, Trouble};
pub use census::Census;
pub use chain::{Link, LinkVerdict};
pub use endpoints::Silences;
pub use forecast::{
    Basis, Bottleneck, Outlook, ServiceOutlook, Shortage, Traffic, Unanswered, WhatIf,
};
pub use measured::{Fleet, Survey};
pub use outcome::{Awaited, CanaryStanding, Fate};
pub use overruns::Overruns;
pub use prepared::{Effort, Prepared};
pub use savings::Pools;
pub use tenure::Tenure;

use rand::{SeedableRng, rngs::SmallRng};

/// Admits requests and tends services. Make a new one for each term as leader.
#[derive(Clone, Debug)]
pub struct Planner {
    rng: SmallRng,
    agenda: reconcile::Agenda,
    habits: reconcile::SeenHabits,
    /// Whether a service's version waits for the jobs in its `after`.
    defers: bool,
    /// When it last looked at those that wait.
    reviewed: tailbound_model::Mono,
    hearings: reconcile::Hearings,
    fanouts: chain::Fanouts,
}

impl Planner {
    /// The same seed and inputs give the same decisions.
    pub fn new(seed: u64) -> Self {
        let (agenda, habits, reviewed, hearings, fanouts) = Default::default();
        Self {
            rng: SmallRng::seed_from_u64(seed),
            agenda,
            habits,
            defers: true,
            reviewed,
            hearings,
            fanouts,
        }
    }
}
pub use listed::Listed;
