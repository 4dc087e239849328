//! The bound on bytes that have no baseline.
//!
//! No count of such bytes says how much of its rate a job has kept, but the clock does. Whenever the job
//! moves any, it is taken to have done all the work that fell due since it last did. That holds whatever
//! its trial, its caps or a busy machine have made of its runs.

use super::metered;
use crate::{TICK, Use};

/// The seconds of its work that a job is taken to make up for after a delay.
pub const BACKLOG: f64 = 1.0;
/// The most seconds of such work that a job may do before it waits for [`super::MAX_DEBT`].
const CREDIT: f64 = 2.5;

#[derive(Debug)]
pub struct Unmeasured {
    /// The seconds of work that its next bytes would stand for, and those that it has had on credit.
    due: f64,
    spent: f64,
    /// All its bytes so far, and the seconds of work that they stood for.
    total: (Use, f64),
}

impl Default for Unmeasured {
    fn default() -> Self {
        Self { due: BACKLOG, spent: 0.0, total: Default::default() }
    }
}

impl Unmeasured {
    /// Takes a tick's use of the resources that have no baseline.
    pub fn charge(&mut self, seconds: f64, used: Use) {
        self.due = (self.due + seconds).min(BACKLOG);
        let rate = metered(Use { cpu: 0.0, ..used }.map(|rate| rate * seconds / self.due));
        let work = if rate == Use::default() { 0.0 } else { std::mem::take(&mut self.due) };
        // From its first bytes on, the credit runs out with the clock, so that no freeze saves it for a second backlog.
        self.spent += if self.spent > 0.0 { seconds } else { work };
        self.total = (self.total.0.zip(rate, |sum, rate| sum + rate * work), self.total.1 + work);
    }

    /// Whether the job must now wait, because its trial `is_over` or one more run could overdraw its credit.
    pub fn ends_credit(&mut self, is_over: bool) -> bool {
        let ends = self.spent > if is_over { 0.0 } else { CREDIT - TICK.as_secs_f64() };
        if ends {
            self.spent = 0.0;
        }
        ends
    }

    /// The job is at least this fast when it is free.
    pub fn least_rate(&self) -> Use {
        self.total.0.map(|bytes| bytes / self.total.1.max(BACKLOG))
    }
}
