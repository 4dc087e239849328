use serde::{Deserialize, Serialize};
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Numbering {
    leaps: Vec<(u64, u64)>,
}

impl Numbering {
    pub fn sequence(&self, position: u64) -> u64 {
        let leap = self.leaps.iter().rfind(|(first, _)| *first <= position);
        leap.map_or(position, |(first, sequence)| sequence.saturating_add(position - first))
    }
    pub fn position(&self, sequence: u64) -> u64 {
        let passed = self.leaps.partition_point(|(_, first)| *first <= sequence);
        let (position, first) = self.leaps[..passed].last().copied().unwrap_or_default();
        let next = self.leaps.get(passed).map_or(u64::MAX, |(position, _)| *position);
        next.min(position + (sequence - first))
    }
}
