//! How much a service lacks, by which services are ranked when they compete for room.

use std::cmp::Reverse;

use tailbound_ledger::{Job, Standing};

use crate::Survey;

/// The greater is served first. Shares are in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Shortage {
    is_promise: bool,
    /// The share of the promised rate that its other replicas are not known to carry.
    rate: u32,
    /// The share of its replicas that are missing.
    replicas: u32,
    /// Of two that are as short, the one that needs less room is made whole first.
    missing: Reverse<u32>,
}

impl Shortage {
    /// What a committed service lacks, if any place has no task on a host that is heard.
    pub(super) fn of<'a>(survey: &Survey<'a>, job: &'a Job) -> Option<Self> {
        if !job.class().is_committed() {
            return None;
        }
        let wanted = job.current.replicas;
        let mut is_missing = vec![true; wanted as usize];
        for (task, host) in survey.ledger.tasks_of(job).filter(|(task, _)| task.index < wanted) {
            let is_heard = host.standing == Standing::Present && host.missed.is_none();
            is_missing[task.index as usize] &= task.is_stopping() || !is_heard;
        }
        let missing = is_missing.into_iter().filter(|it| *it).count() as u32;
        if missing == 0 {
            return None;
        }
        let (share, promise) =
            (missing as f32 / wanted as f32, job.spec().template.promise.as_ref());
        let uncarried =
            promise.zip(survey.model(job)).filter(|_| missing < wanted).map(|(promise, model)| {
                let carried = (wanted - missing) as f32 * model.rate(survey.room(job).low).low;
                (1.0 - carried / promise.rate as f32).clamp(0.0, share)
            });
        let millionths = |share: f32| (share * 1e6) as u32;
        Some(Self {
            is_promise: promise.is_some(),
            rate: millionths(uncarried.unwrap_or(share)),
            replicas: millionths(share),
            missing: Reverse(missing),
        })
    }
}
