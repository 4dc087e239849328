//! Learning which of a task's unreadable messages need no answer, such as MySQL's to close a statement.
//!
//! A message needed none if its client went on without one, and what it sent next was answered in time.

use std::collections::HashMap;

use crate::{filter::hash, port::Expects};

/// Most messages that need no answer are no longer than this.
const SMALL: usize = 32;
/// So many of a message's first bytes tell its kind, in most protocols.
const KIND_BYTES: usize = 5;
/// Once so many kinds of one size have been answered, those bytes are no kind, and all such are requests.
const VARIED: u8 = 8;
const MAX_SHAPES: usize = 1024;
/// It takes this many answers to outweigh a message that needed none, and this many at most.
const WEIGHT: u8 = 16;
const MOST: u8 = 64;

/// What can be seen of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Shape {
    /// Its size, and a hash of its start.
    Small(u8, u32),
    Large,
    /// Too like the head of a slow upload to learn from.
    LargeEncrypted,
}

impl Shape {
    pub fn of(bytes: usize, start: &[u8]) -> Self {
        match bytes {
            ..=SMALL => Self::Small(bytes as u8, hash(0, &start[..start.len().min(KIND_BYTES)])),
            _ if start.is_empty() => Self::LargeEncrypted,
            _ => Self::Large,
        }
    }

    pub fn is_small(self) -> bool {
        matches!(self, Self::Small(..))
    }
}

#[derive(Debug, Default)]
struct Seen {
    was_answered: bool,
    unanswered: u8,
}

#[derive(Debug, Default)]
pub(crate) struct OneWay {
    shapes: HashMap<Shape, Seen>,
    /// For each small size, how many kinds have been answered.
    kinds: HashMap<u8, u8>,
}

impl OneWay {
    fn is_varied(&self, size: u8) -> bool {
        self.kinds.get(&size).is_some_and(|&kinds| kinds >= VARIED)
    }

    pub(super) fn expects(&self, shape: Shape) -> Expects {
        match (self.shapes.get(&shape), shape) {
            (Some(Seen { unanswered: 1.., was_answered: false }), _) => Expects::No,
            (Some(Seen { unanswered: 1.., .. }), _) => Expects::Maybe,
            (None, Shape::Small(size, _)) if !self.is_varied(size) => Expects::Maybe,
            _ => Expects::Yes,
        }
    }

    pub(super) fn note_answered(&mut self, shape: Shape) {
        if let Shape::Small(size, _) = shape
            && !self.shapes.contains_key(&shape)
        {
            if self.is_varied(size) {
                return;
            }
            *self.kinds.entry(size).or_default() += 1;
        }
        let seen = self.shapes.entry(shape).or_default();
        *seen = Seen { was_answered: true, unanswered: seen.unanswered.saturating_sub(1) };
    }

    pub(super) fn note_passed_over(&mut self, shape: Shape) {
        let has_room = self.shapes.len() < MAX_SHAPES || self.shapes.contains_key(&shape);
        if has_room && shape != Shape::LargeEncrypted {
            let seen = self.shapes.entry(shape).or_default();
            seen.unanswered = MOST.min(seen.unanswered + WEIGHT);
        }
    }
}
