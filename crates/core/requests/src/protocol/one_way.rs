//! Learning which of a task's unreadable messages need no answer, such as MySQL's to close a statement.
//!
//! A message needed none if its client went on without one, and what it sent next was answered in time.
//! Long or numbered ones are known by their start or their size alone, if no such has been answered.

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
#[derive(Clone, Copy, Debug)]
pub(super) struct Message {
    shape: Shape,
    /// Its start and its size, unless it is encrypted.
    marks: Option<[Mark; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Shape {
    /// Its size, and a hash of its start.
    Small(u8, u32),
    Large,
    /// Too like the head of a slow upload to learn from.
    LargeEncrypted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mark {
    Start(u32),
    Size(usize),
}

impl Message {
    pub fn of(bytes: usize, start: &[u8]) -> Self {
        let kind = hash(0, &start[..start.len().min(KIND_BYTES)]);
        let shape = match bytes {
            ..=SMALL => Shape::Small(bytes as u8, kind),
            _ if start.is_empty() => Shape::LargeEncrypted,
            _ => Shape::Large,
        };
        Self { shape, marks: (!start.is_empty()).then_some([Mark::Start(kind), Mark::Size(bytes)]) }
    }

    pub fn is_small(self) -> bool {
        matches!(self.shape, Shape::Small(..))
    }
}

#[derive(Debug, Default)]
struct Seen {
    was_answered: bool,
    unanswered: u8,
}

impl Seen {
    /// Whether messages with a mark need no answer. One alone may have been a request that was slow.
    fn is_one_way(&self) -> bool {
        !self.was_answered && self.unanswered > WEIGHT
    }
}

#[derive(Debug, Default)]
pub(crate) struct OneWay {
    shapes: HashMap<Shape, Seen>,
    /// For each small size, how many kinds have been answered.
    kinds: HashMap<u8, u8>,
    marks: HashMap<Mark, Seen>,
}

impl OneWay {
    fn is_varied(&self, size: u8) -> bool {
        self.kinds.get(&size).is_some_and(|&kinds| kinds >= VARIED)
    }

    /// What its marks say of a `message`, if anything. A start says more than a size.
    fn expects_by_marks(&self, message: Message) -> Option<Expects> {
        match message.marks?.map(|mark| self.marks.get(&mark)) {
            [Some(start), _] if start.is_one_way() => Some(Expects::No),
            [Some(Seen { was_answered: true, .. }), Some(size)] => {
                size.is_one_way().then_some(Expects::Maybe)
            }
            [_, size] => size?.is_one_way().then_some(Expects::No),
        }
    }

    fn note_marks(&mut self, message: Message, was_answered: bool) {
        if self.marks.len() >= MAX_SHAPES {
            // Numbered messages bring new starts without end.
            self.marks.retain(|mark, seen| matches!(mark, Mark::Size(_)) || seen.is_one_way());
            if self.marks.len() >= MAX_SHAPES / 2 {
                self.marks.clear();
            }
        }
        for mark in message.marks.into_iter().flatten() {
            let seen = self.marks.entry(mark).or_default();
            seen.was_answered |= was_answered;
            seen.unanswered = MOST.min(seen.unanswered + if was_answered { 0 } else { WEIGHT });
        }
    }

    pub(super) fn expects(&self, message: Message) -> Expects {
        let shape = message.shape;
        match (self.shapes.get(&shape), shape) {
            (Some(Seen { unanswered: 1.., was_answered: false }), _) => Expects::No,
            _ if let Some(expects) = self.expects_by_marks(message) => expects,
            (Some(Seen { unanswered: 1.., .. }), _) => Expects::Maybe,
            (None, Shape::Small(size, _)) if !self.is_varied(size) => Expects::Maybe,
            _ => Expects::Yes,
        }
    }

    pub(super) fn note_answered(&mut self, message: Message) {
        self.note_marks(message, true);
        let shape = message.shape;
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

    pub(super) fn note_passed_over(&mut self, message: Message) {
        self.note_marks(message, false);
        // Its marks tell it from the requests of its shape, whose hangs must still be seen.
        if self.expects_by_marks(message) == Some(Expects::No) {
            return;
        }
        let shape = message.shape;
        let has_room = self.shapes.len() < MAX_SHAPES || self.shapes.contains_key(&shape);
        if has_room && shape != Shape::LargeEncrypted {
            let seen = self.shapes.entry(shape).or_default();
            seen.unanswered = MOST.min(seen.unanswered + WEIGHT);
        }
    }
}
