//! Finding requests that have no span, on shared connections that cannot be read.
//!
//! A client's writes that come together, with no answer between them, are a round, and hold at least one
//! request. So rounds in excess of the spans are requests that were never traced, such as those that were shed.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

use crate::{Exchange, Sight, Verdict, protocol::TOGETHER};

/// Spans lag behind their rounds, least so just after an export. That least is taken over this long.
const STRETCH: Duration = Duration::from_secs(2);
/// Even then the rounds of this long may have spans to come, and so many more.
const LAG: Duration = Duration::from_millis(200);
const STRAYS: u64 = 2;
/// Spans that seem to be further behind than this have a wrong clock.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Rounds {
    /// The rounds less the spans, and less those that have been given up on.
    excess: i64,
    /// Those that no span has passed yet: the last of each tick, and how many it had.
    waiting: VecDeque<(Mono, u64)>,
    /// When this stretch began, its rounds, and its least excess as spans came.
    began: Option<Mono>,
    count: u64,
    least: Option<i64>,
}

impl Rounds {
    /// Takes a tick's exchanges and the ends of its SERVER spans. Gives how many requests have newly
    /// turned out to have none.
    pub fn untraced(
        &mut self,
        now: Mono,
        exchanges: &[Exchange],
        spans: impl Iterator<Item = Mono>,
    ) -> u64 {
        // A young connection's settings and probes make rounds too.
        let shared = |it: &&Exchange| {
            it.regular && it.sight == Sight::Shared && it.verdict != Verdict::Excluded
        };
        let mut answers = Vec::from_iter(exchanges.iter().filter(shared));
        answers.dedup_by(|next, first| {
            let is_together = next.may_be_piece || next.opened.since(first.opened) <= TOGETHER;
            is_together && next.answered == first.answered
        });
        self.waiting.extend(answers.last().map(|last| (last.answered, answers.len() as u64)));
        if self.waiting.is_empty() && self.count == 0 && self.excess == 0 {
            return 0;
        }
        let Some(latest) = spans.inspect(|_| self.excess -= 1).max() else { return 0 };
        let is_due = |(at, _): &mut (Mono, u64)| *at <= latest || now.since(*at) > PATIENCE;
        while let Some((_, count)) = self.waiting.pop_front_if(is_due) {
            (self.excess, self.count) = (self.excess + count as i64, self.count + count);
        }
        let least = self.least.map_or(self.excess, |least| least.min(self.excess));
        self.least = Some(least);
        // A backlog takes several exports, so a stretch begins with the first of them.
        let elapsed = now.since(*self.began.get_or_insert(now));
        if elapsed < STRETCH {
            return 0;
        }
        let slack = STRAYS + (self.count as f64 * LAG.div_duration_f64(elapsed)) as u64;
        let untraced = (least.max(0) as u64).saturating_sub(slack);
        self.excess -= least.min(0) + untraced as i64;
        (self.began, self.count, self.least) = (None, 0, None);
        untraced
    }
}
