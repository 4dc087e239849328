//! Promise 4, judged by the work that best-effort tasks really get done.

use std::collections::{BTreeMap, VecDeque};

use tailbound_model::TaskId;

use crate::network::Io;

/// Two seconds in which every request is late hold two consecutive bad windows, however the windows
/// are aligned, and the second of them has ended by the end of those seconds.
const BREACH_TICKS: u32 = 20;
const DEADLINE_TICKS: u64 = 50;
/// The throttle must then last this long.
const HOLD_TICKS: u64 = 20;

/// Watches one machine, a tenth of a second at a time.
#[derive(Default)]
pub struct ThrottleWatch {
    tick: u64,
    /// For how many ticks each task has been late.
    streaks: BTreeMap<TaskId, u32>,
    /// The cores used and wanted by best-effort work in the latest ticks.
    recent: VecDeque<(f64, f64)>,
    /// The ticks at which a breach was complete and has not yet been answered.
    owed: VecDeque<u64>,
    /// For how many ticks the agent has run without a break.
    attended: u64,
}

impl ThrottleWatch {
    pub fn observe(
        &mut self,
        io: &mut Io,
        host: usize,
        late: &[TaskId],
        cores: (f64, f64),
        attended: bool,
    ) {
        self.tick += 1;
        self.attended = if attended { self.attended + 1 } else { 0 };
        self.streaks =
            late.iter().map(|id| (*id, self.streaks.get(id).unwrap_or(&0) + 1)).collect();
        if self.streaks.values().any(|streak| streak.is_multiple_of(BREACH_TICKS)) {
            self.owed.push_back(self.tick);
        }
        self.recent.push_back(cores);
        if self.recent.len() as u64 > HOLD_TICKS {
            self.recent.pop_front();
        }
        let (used, wanted) =
            self.recent.iter().fold((0.0, 0.0), |sum, now| (sum.0 + now.0, sum.1 + now.1));
        // A hold that began during the breach counts, if it outlasts it.
        while used * 2.0 <= wanted && self.owed.pop_front_if(|breach| *breach < self.tick).is_some()
        {
            if wanted > 0.0 {
                io.oracle.tally.count("throttles checked");
            }
        }
        // It must last as long as the breach. Only the keeper's wait for a silent agent may interrupt it.
        let settled = u64::from(BREACH_TICKS) + DEADLINE_TICKS + HOLD_TICKS;
        if self.attended > HOLD_TICKS + 1
            && self.streaks.values().any(|&streak| u64::from(streak) >= settled)
        {
            // Jobs are paced in whole ticks, and one may be present for only a few of these.
            let slack = self.recent.iter().map(|(_, wanted)| *wanted).fold(0.0, f64::max);
            io.oracle.require((used - slack) * 2.0 <= wanted, || format!("promise 4: host {host} let best-effort work use {used:.1} of {wanted:.1} in a breach"));
        }
        let late = self
            .owed
            .front()
            .is_some_and(|breach| self.tick > breach + DEADLINE_TICKS + HOLD_TICKS);
        io.oracle.require(!late, || {
            format!("promise 4: host {host} did not throttle within 5 s of a breach")
        });
    }
}
