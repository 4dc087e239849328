//! Whether a connection's next reply is known to answer the oldest request that was seen on it.
//!
//! In a pipeline that is met midway, it may answer an earlier one, and every time is then too short.
//! Requests that were not seen show as replies that nothing waits for, whenever the pipeline runs low.

/// A pipeline that has run empty so many times in a row, with no reply to spare, holds no unseen request.
const PROOF: u8 = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Order {
    #[default]
    Known,
    /// Known, and its latest replies have each left another request waiting, so many in a row.
    Backed(u8),
    /// The connection is older than the watch, and has not shown two requests in flight.
    Presumed,
    /// It has, and has run empty so many times since the last reply that nothing waited for.
    Doubted(u8),
    /// It never ran empty before a gap in the watch. A client that sends a request for each reply would look
    /// as if it had only one in flight, so nothing but a silence shows that none is unseen.
    Deep,
}

impl Order {
    /// A reply has ended while so many requests were `waiting`. Returns whether the first's time is sure.
    pub fn follow(&mut self, waiting: usize) -> bool {
        *self = match (*self, waiting) {
            (Self::Deep, _) => Self::Deep,
            (Self::Known, 2..) => Self::Backed(1),
            (Self::Backed(times), 2..) => Self::Backed(times.saturating_add(1)),
            (Self::Known | Self::Backed(_), _) | (Self::Doubted(PROOF), 1) => Self::Known,
            (Self::Presumed, 1) => Self::Presumed,
            (Self::Presumed, _) | (_, 0) => Self::Doubted(0),
            (Self::Doubted(times), _) => Self::Doubted(times + u8::from(waiting == 1)),
        };
        !matches!(self, Self::Doubted(_) | Self::Deep)
    }

    /// Nothing has waited, and no reply has come, for longer than any good request takes.
    pub fn rest(&mut self) {
        *self = if *self == Self::Deep { Self::Presumed } else { *self };
    }

    /// Whether it would be [`Order::Deep`] after a gap.
    pub fn is_deep(self) -> bool {
        matches!(self, Self::Backed(PROOF..) | Self::Deep)
    }
}
