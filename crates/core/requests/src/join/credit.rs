//! Counting the exchanges that no span has answered for, so that a stray span is not counted again.

use std::{collections::VecDeque, time::Duration};

use tailbound_model::Mono;

/// How late a span may come, or how far behind its clock may be, and still not count twice.
const MEMORY: Duration = Duration::from_secs(300);
/// A span that lasts longer, and then waits for an export, may come when its exchange is forgotten.
pub(super) const LONGEST_SPAN: Duration = MEMORY.saturating_sub(Duration::from_secs(10));
const GRAIN: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Account {
    /// Oldest first.
    counts: VecDeque<(Mono, u64)>,
    /// How many were spent on strays, and then found spans of their own.
    overdrawn: u64,
}

/// Of good exchanges, and of late or failed ones.
#[derive(Debug, Default)]
pub(super) struct Credit([Account; 2]);

impl Credit {
    pub fn add(&mut self, now: Mono, bad: bool) {
        let Account { counts, overdrawn } = &mut self.0[usize::from(bad)];
        match counts.back_mut() {
            _ if *overdrawn > 0 => *overdrawn -= 1,
            Some((at, count)) if now.since(*at) < GRAIN => *count += 1,
            _ => counts.push_back((now, 1)),
        }
    }

    /// Takes back what a recent exchange added.
    pub fn withdraw(&mut self, bad: bool) {
        let Account { counts, overdrawn } = &mut self.0[usize::from(bad)];
        match counts.back_mut() {
            Some((_, count)) => *count -= 1,
            None => *overdrawn += 1,
        }
        counts.pop_back_if(|(_, count)| *count == 0);
    }

    /// Sets a span that is `bad` or not against an exchange, a like one if possible. Returns whether
    /// that exchange was bad.
    pub fn spend(&mut self, bad: bool) -> Option<bool> {
        [bad, !bad].into_iter().find(|&bad| {
            let counts = &mut self.0[usize::from(bad)].counts;
            let spent = counts.front_mut().map(|(_, count)| *count -= 1).is_some();
            counts.pop_front_if(|(_, count)| *count == 0);
            spent
        })
    }

    pub fn expire(&mut self, now: Mono) {
        for Account { counts, .. } in &mut self.0 {
            while counts.pop_front_if(|(at, _)| now.since(*at) > MEMORY).is_some() {}
        }
    }
}
