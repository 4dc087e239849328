//! The stretches in which a task ran and its packets were not seen, so that only its spans can count.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tailbound_model::Mono;

use crate::Traffic;

/// Packets are seen again up to this long before the port is said to be whole.
const EARLY: Duration = Duration::from_millis(200);
const MAX_GAPS: usize = 16;
/// An agent that stops ends its watch at the quietest moment of this last stretch.
const LAST_STRETCH: Duration = Duration::from_millis(15);

/// When an agent counted a task's requests at its ports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    /// Except in these stretches,
    pub gaps: Vec<Range<Mono>>,
    /// it counted all that ended before this.
    pub until: Mono,
}

/// The last moment for `traffic` to count. It is far from any answer, so that each request and its span
/// fall on the same side of it.
pub(super) fn quiet_end(traffic: &Traffic) -> Mono {
    let stretch = traffic.settled - LAST_STRETCH..traffic.settled;
    let answers = traffic.exchanges.iter().map(|exchange| exchange.answered);
    let answers = answers.filter(|at| stretch.contains(at));
    let mut times = Vec::from_iter(answers.chain([stretch.start, stretch.end]));
    times.sort_unstable();
    let widest = times.windows(2).max_by_key(|pair| pair[1].since(pair[0]));
    widest.map_or(stretch.end, |pair| pair[0] + pair[1].since(pair[0]) / 2)
}

#[derive(Debug)]
pub(super) struct Gaps {
    /// Oldest first. Each lies between the last answer that was seen before it and the first after it.
    gaps: VecDeque<Range<Mono>>,
    whole_since: Mono,
    last_answer: Mono,
    /// Until when earlier agents watched.
    pub inherited: Mono,
}

impl Gaps {
    pub fn new(started: Mono) -> Self {
        Self {
            gaps: VecDeque::new(),
            whole_since: Mono(0),
            last_answer: started,
            inherited: Mono(0),
        }
    }

    pub fn inherit(&mut self, Watch { gaps, until }: Watch) {
        (self.gaps, self.inherited) = (gaps.into(), until);
        self.last_answer = self.last_answer.max(until);
    }

    pub fn watch(&self, until: Mono) -> Watch {
        Watch { gaps: self.gaps.clone().into(), until }
    }

    /// Nothing that ends from this moment on lies in a gap, or was counted by an earlier agent.
    pub fn horizon(&self) -> Mono {
        self.inherited.max(self.whole_since)
    }

    /// Whether an earlier agent has counted the request that ended `at` that time.
    pub fn was_counted(&self, at: Mono) -> bool {
        at < self.inherited && !self.contain(at)
    }

    pub fn follow(&mut self, traffic: &Traffic) {
        if traffic.whole_since > self.whole_since {
            self.whole_since = traffic.whole_since;
            self.gaps.push_back(self.last_answer..traffic.whole_since);
            self.gaps.drain(..self.gaps.len().saturating_sub(MAX_GAPS));
        }
        // A loss is known before all that came ahead of it has been read.
        let unfinished = self.gaps.iter_mut().filter(|gap| gap.end > self.last_answer);
        for gap in unfinished {
            let resumed = gap.end - EARLY;
            for answered in traffic.exchanges.iter().map(|exchange| exchange.answered) {
                match answered < resumed {
                    true => gap.start = gap.start.max(answered),
                    false => gap.end = gap.end.min(answered),
                }
            }
        }
        let answers = traffic.exchanges.iter().map(|exchange| exchange.answered);
        self.last_answer = answers.fold(self.last_answer, Mono::max);
    }

    pub fn contain(&self, at: Mono) -> bool {
        self.gaps.iter().any(|gap| gap.start < at && at < gap.end)
    }
}
