//! The bound on bytes that have no baseline.
//!
//! No count of such bytes says how much of its rate a job has kept, but the clock does. Whenever the job
//! moves any, it is taken to have done all the work that fell due since it last did. That holds whatever
//! its trial, its caps or a busy machine have made of its runs.

use super::{MAX_DEBT, metered};
use crate::{TICK, Use, pacer::Pacer};

/// The seconds of its work that a job is taken to make up for after a delay.
pub const BACKLOG: f64 = 1.0;
/// The most seconds of such work that a job may do before it waits for [`MAX_DEBT`].
const CREDIT: f64 = 2.5;
/// A job whose trial ends sooner pays at the same rate.
const SHARE: f64 = CREDIT / (CREDIT + MAX_DEBT);

#[derive(Debug)]
pub struct Unmeasured {
    /// The seconds of work that its next bytes would stand for, and those that it has had on credit.
    due: f64,
    spent: f64,
    pacer: Pacer,
    /// All its bytes so far, and the seconds of work that they stood for.
    total: (Use, f64),
}

impl Default for Unmeasured {
    fn default() -> Self {
        Self { due: BACKLOG, spent: 0.0, pacer: Pacer::default(), total: Default::default() }
    }
}

impl Unmeasured {
    /// Takes a tick's use of the resources that have no baseline.
    pub fn charge(&mut self, seconds: f64, used: Use) {
        self.due = (self.due + seconds).min(BACKLOG);
        let rate = metered(Use { cpu: 0.0, ..used }.map(|rate| rate * seconds / self.due));
        let work = if rate == Use::default() { 0.0 } else { std::mem::take(&mut self.due) };
        self.spent += work;
        self.pacer.charge(work / seconds, SHARE, seconds, MAX_DEBT);
        self.total = (self.total.0.zip(rate, |sum, rate| sum + rate * work), self.total.1 + work);
    }

    /// The seconds that the job must now wait, if its trial `is_over` or one more run could overdraw its credit.
    pub fn take_debt(&mut self, is_over: bool) -> Option<f64> {
        let is_spent = self.spent + self.due + TICK.as_secs_f64() > CREDIT;
        if !(is_spent || (is_over && self.spent > 0.0)) {
            return None;
        }
        let debt = if is_spent { MAX_DEBT } else { self.pacer.debt() };
        (self.spent, self.pacer) = Default::default();
        Some(debt)
    }

    /// The job is at least this fast when it is free.
    pub fn least_rate(&self) -> Use {
        self.total.0.map(|bytes| bytes / self.total.1.max(BACKLOG))
    }
}
