//! The sequence numbers that readers see. They leap at each restore, past those that the old cluster
//! may have given out after its backup, so that no number ever stands for two events.

use serde::{Deserialize, Serialize};

/// Maps positions in the log of events, which have no gaps, to sequence numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Numbering {
    /// The position and the sequence number of the first event after each restore.
    leaps: Vec<(u64, u64)>,
}

impl Numbering {
    /// Numbers the events from `position` on from `least`, or higher.
    pub fn leap(&mut self, position: u64, least: u64) {
        self.leaps.push((position, least.max(self.sequence(position))));
    }

    pub fn sequence(&self, position: u64) -> u64 {
        let leap = self.leaps.iter().rfind(|(first, _)| *first <= position);
        leap.map_or(position, |(first, sequence)| sequence.saturating_add(position - first))
    }

    /// The first position whose number is at least `sequence`.
    pub fn position(&self, sequence: u64) -> u64 {
        let passed = self.leaps.partition_point(|(_, first)| *first <= sequence);
        let (position, first) = self.leaps[..passed].last().copied().unwrap_or_default();
        let next = self.leaps.get(passed).map_or(u64::MAX, |(position, _)| *position);
        next.min(position + (sequence - first))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_in_a_gap_leads_to_the_first_event_after_it() {
        let mut numbering = Numbering::default();
        for (position, least) in [(3, 100), (3, 200), (5, 300), (6, 0)] {
            numbering.leap(position, least);
        }
        let numbers = [0, 1, 2, 200, 201, 300, 301, 302];
        assert_eq!(std::array::from_fn(|at| numbering.sequence(at as u64)), numbers);
        for sequence in 0..=302 {
            let first = numbers.iter().position(|number| *number >= sequence).unwrap();
            assert_eq!(numbering.position(sequence), first as u64, "{sequence}");
        }
    }
}
