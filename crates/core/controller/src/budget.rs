//! One task's error budget, as the planner is told of it.

use tailbound_wire::{BudgetState, ErrorBudget};

use crate::{evidence, recurring::Recurring, windows::Windows};

/// So many bad windows among so many of the latest are a breach, and a risk of one.
const BREACHED: (u32, u32) = (5, 8);
const AT_RISK: (u32, u32) = (2, 5);
/// So many runs of three bad windows in a minute are a risk too.
const BOUTS: u32 = 3;
const MINUTE: u32 = 60;

/// Judges the windows, of which the latest `warm` came after the warm-up. `pooled` has their misses
/// if those keep coming, which single windows of a quiet service do not show.
pub(crate) fn judge(windows: &Windows, warm: u32, pooled: Option<Recurring>) -> ErrorBudget {
    let bad = windows.bad();
    let latest = |count: u32| bad & !(u64::MAX << count);
    let has = |(least, among)| latest(among).count_ones() >= least;
    let minute = latest(warm.min(MINUTE));
    let bouts = (minute & minute >> 1 & minute >> 2 & !(minute >> 3)).count_ones();
    let state = if has(BREACHED) || pooled.is_some_and(|misses| misses.sure) {
        BudgetState::Breached
    } else if has(AT_RISK) || bouts >= BOUTS || pooled.is_some() {
        BudgetState::AtRisk
    } else {
        BudgetState::Within
    };
    let (late_share, seconds) = pooled.map(|it| (it.late_share, it.seconds)).unwrap_or_else(|| {
        let requests = windows.pooled(BREACHED.1.into());
        (evidence::missed(&requests) as f32 / requests.count().max(1) as f32, BREACHED.1 as u8)
    });
    ErrorBudget {
        state,
        bad_share: minute.count_ones() as f32 / warm.clamp(1, MINUTE) as f32,
        bad_for: bad.trailing_ones().min(MINUTE) as u8,
        good_for: bad.trailing_zeros().min(MINUTE) as u8,
        late_share,
        seconds,
    }
}
