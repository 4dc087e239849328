//! Whether packets at a task's ports have lately gone unseen.

use std::time::Duration;

use tailbound_model::Mono;

use crate::Traffic;

/// After packets were lost, a task's figures are doubted for this long, since more may be.
const DISTRUST: Duration = Duration::from_secs(5);

/// One task's gaps.
#[derive(Debug, Default)]
pub struct Gaps {
    /// As its latest traffic gave it, if its ports were watched.
    whole_since: Option<Mono>,
    lost: Option<Mono>,
    /// This gap ends for good when the tap opens.
    awaits_tap: bool,
}

impl Gaps {
    /// Takes one tick's traffic.
    pub fn follow(&mut self, now: Mono, traffic: Option<&Traffic>) {
        let since = traffic.map(|it| it.whole_since);
        let before = std::mem::replace(&mut self.whole_since, since);
        let has_gap = before.is_some() && since > before;
        self.awaits_tap = has_gap && traffic.is_some_and(|it| it.whole_since <= it.untapped);
        if has_gap && !self.awaits_tap {
            self.lost = Some(now);
        }
    }

    /// Whether they put its present figures in doubt.
    pub fn are_recent(&self, now: Mono) -> bool {
        self.awaits_tap || self.lost.is_some_and(|at| now.since(at) <= DISTRUST)
    }
}

#[test]
fn a_late_tap_is_doubted_until_it_opens_and_a_loss_for_longer() {
    let (mut gaps, at) = (Gaps::default(), |tick: u32| Mono(0) + DISTRUST / 50 * tick);
    let ticks = [(1, 1, 1), (2, 2, 2), (3, 2, 2), (4, 4, 2), (54, 4, 2), (55, 4, 2)];
    let doubts = ticks.map(|(now, whole_since, untapped)| {
        let (whole_since, untapped) = (at(whole_since), at(untapped));
        gaps.follow(at(now), Some(&Traffic { whole_since, untapped, ..Traffic::default() }));
        gaps.are_recent(at(now))
    });
    assert_eq!(doubts, [false, true, false, true, true, false]);
}
