//! A number of things, of which each is remembered with the time at which it came.

use std::collections::VecDeque;

use tailbound_model::Mono;

/// So many at each moment, oldest first.
#[derive(Debug, Default)]
pub(super) struct Counts(VecDeque<(Mono, u64)>);

impl Counts {
    pub fn add(&mut self, now: Mono, count: u64) {
        match self.0.back_mut() {
            Some((at, earlier)) if *at == now => *earlier += count,
            _ => self.0.extend((count > 0).then_some((now, count))),
        }
    }

    /// Takes up to `most` of the oldest, and says how many that was.
    pub fn take(&mut self, most: u64) -> u64 {
        self.take_older(Mono(u64::MAX), most)
    }

    /// Likewise of the newest.
    pub fn take_newest(&mut self, most: u64) -> u64 {
        let mut taken = 0;
        while let Some((_, count)) = self.0.back_mut().filter(|_| taken < most) {
            let part = (*count).min(most - taken);
            (*count, taken) = (*count - part, taken + part);
            self.0.pop_back_if(|(_, count)| *count == 0);
        }
        taken
    }

    pub fn take_one(&mut self) -> bool {
        self.take(1) == 1
    }

    /// Takes the oldest that came no earlier than `since`, if there is one.
    pub fn take_one_since(&mut self, since: Mono) -> bool {
        let place = self.0.partition_point(|(at, _)| *at < since);
        let Some((_, count)) = self.0.get_mut(place) else { return false };
        *count -= 1;
        if *count == 0 {
            self.0.remove(place);
        }
        true
    }

    /// Takes all that came `by` then.
    pub fn expire(&mut self, by: Mono) -> u64 {
        self.take_older(by, u64::MAX)
    }

    /// Takes up to `most` of those that came `by` then.
    pub fn take_older(&mut self, by: Mono, most: u64) -> u64 {
        let mut taken = 0;
        while let Some((_, count)) = self.0.front_mut().filter(|it| it.0 <= by && taken < most) {
            let part = (*count).min(most - taken);
            (*count, taken) = (*count - part, taken + part);
            self.0.pop_front_if(|(_, count)| *count == 0);
        }
        taken
    }

    pub fn total(&self) -> u64 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    pub fn oldest(&self) -> Option<Mono> {
        self.0.front().map(|(at, _)| *at)
    }
}
