//! The stretches in which a task ran and its packets were not seen, so that only its spans can count.

use std::{collections::VecDeque, ops::Range, time::Duration};

use tailbound_model::Mono;

use super::pairing::Timed;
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
    /// So had all that came in before this, though their spans may end later.
    pub cleared: Mono,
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
    cleared: Mono,
    /// When the first request that was seen after the last gap came in.
    resumed: Mono,
}

impl Gaps {
    pub fn new(started: Mono) -> Self {
        Self {
            gaps: VecDeque::new(),
            whole_since: Mono(0),
            last_answer: started,
            inherited: Mono(0),
            cleared: Mono(0),
            resumed: Mono(0),
        }
    }

    pub fn inherit(&mut self, Watch { gaps, until, cleared }: Watch) {
        (self.gaps, self.inherited, self.cleared) = (gaps.into(), until, cleared);
        self.last_answer = self.last_answer.max(until);
    }

    pub fn watch(&self, until: Mono) -> Watch {
        Watch { gaps: self.gaps.clone().into(), until, cleared: self.cleared }
    }

    /// Nothing that starts from this moment on lies in a gap, or was counted by an earlier agent.
    pub fn horizon(&self) -> Mono {
        self.inherited.max(self.whole_since)
    }

    /// Whether an earlier agent has counted this span's request.
    pub fn was_counted(&self, span: &Timed) -> bool {
        if span.end < self.inherited {
            return !self.contain(span.end);
        }
        let mut earlier = self.gaps.iter().filter(|gap| gap.start < self.cleared);
        !span.may_follow(self.cleared) && earlier.all(|gap| gap.end <= span.start)
    }

    /// Whether the request of a span that has found no exchange came while no packets were seen.
    pub fn hide(&self, span: &Timed) -> bool {
        let began_in = |gap: &Range<Mono>| gap.contains(&span.start);
        self.contain(span.end)
            || self.gaps.back().is_some_and(began_in) && !span.may_follow(self.resumed)
    }

    pub fn follow(&mut self, traffic: &Traffic) {
        if traffic.whole_since > self.whole_since {
            (self.whole_since, self.resumed) = (traffic.whole_since, Mono(u64::MAX));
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
        let after = traffic.exchanges.iter().filter(|it| it.answered >= self.whole_since - EARLY);
        self.resumed = after.map(|exchange| exchange.opened).fold(self.resumed, Mono::min);
        let answers = traffic.exchanges.iter().map(|exchange| exchange.answered);
        self.last_answer = answers.fold(self.last_answer, Mono::max);
    }

    pub fn contain(&self, at: Mono) -> bool {
        self.gaps.iter().any(|gap| gap.start < at && at < gap.end)
    }
}
