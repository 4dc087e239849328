//! The stretches in which a task ran and its packets were not seen, so that only its spans can count.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tailbound_model::Mono;

use crate::Traffic;

/// Packets are seen again up to this long before the port is said to be whole.
const EARLY: Duration = Duration::from_millis(200);
const MAX_GAPS: usize = 16;

#[derive(Debug)]
pub(super) struct Gaps {
    /// Oldest first. Each lies between the last answer that was seen before it and the first after it.
    gaps: VecDeque<Range<Mono>>,
    whole_since: Mono,
    last_answer: Mono,
}

impl Gaps {
    pub fn new(started: Mono) -> Self {
        Self { gaps: VecDeque::new(), whole_since: Mono(0), last_answer: started }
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
