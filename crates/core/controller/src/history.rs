//! The last few seconds of some use, tick by tick, to lay beside the requests of that time.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use crate::{TICK, Use};

/// It covers a quiet service's sample, whose spans come a few seconds late.
const KEPT: Duration = Duration::from_secs(8);

/// A job's use has settled after this many ticks.
const FIRST_TICKS: usize = 6;

/// By the end of each tick, oldest first.
#[derive(Debug, Default)]
pub(crate) struct History(VecDeque<(Mono, Use)>);

impl History {
    pub fn add(&mut self, now: Mono, used: Use) {
        while self.0.pop_front_if(|(at, _)| now.since(*at) > KEPT).is_some() {}
        self.0.push_back((now, used));
    }

    /// Whether it began too lately to show what the job wants.
    pub fn is_short(&self) -> bool {
        self.0.len() < FIRST_TICKS
    }

    /// The ticks that overlap this time.
    fn between(&self, from: Mono, to: Mono) -> impl ExactSizeIterator<Item = Use> {
        let ended = |by: Mono| self.0.partition_point(|(at, _)| *at <= by);
        self.0.range(ended(from)..ended(to.max(from) + TICK)).map(|(_, used)| *used)
    }

    /// The mean over all that is kept.
    pub fn whole(&self) -> Use {
        self.0.back().map_or(Use::default(), |&(last, _)| self.mean(last - KEPT, last))
    }

    pub fn mean(&self, from: Mono, to: Mono) -> Use {
        let ticks = self.between(from, to);
        // A job used nothing before it came.
        let count = (ticks.len() as f64).max(to.since(from).div_duration_f64(TICK).round());
        ticks.fold(Use::default(), |sum, used| sum.zip(used, |sum, used| sum + used / count))
    }
}
