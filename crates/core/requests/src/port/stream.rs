//! One direction of a connection: its bytes in order, each once.

use super::Segment;

/// No packet is sent again from this far back.
const MAX_BEHIND: i32 = 1 << 24;
/// Past this many packets beyond a hole, the hole is taken as bytes that were not copied.
const MAX_HELD: usize = 64;

/// Bytes of a stream, of which only the first may have been copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Data<'a> {
    pub seen: &'a [u8],
    pub length: usize,
}

impl Data<'_> {
    pub fn after(self, bytes: usize) -> Self {
        let seen = self.seen.get(bytes..).unwrap_or_default();
        Self { seen, length: self.length.saturating_sub(bytes) }
    }

    /// Whether some were not copied.
    pub fn is_cut(self) -> bool {
        self.seen.len() < self.length
    }
}

/// What comes next in a stream.
pub(super) enum Next<'a> {
    Data(Data<'a>),
    End,
}

#[derive(Debug)]
struct Held {
    sequence: u32,
    seen: Vec<u8>,
    length: usize,
    finishes: bool,
}

#[derive(Debug, Default)]
pub(super) struct Stream {
    /// The sequence number of the first byte, if the handshake was seen.
    first: Option<u32>,
    /// The sequence number of the next byte.
    next: Option<u32>,
    /// Packets that came before their turn.
    held: Vec<Held>,
    pub ended: bool,
    /// Whether the tap has lost packets since the last of these.
    doubted: bool,
}

impl Stream {
    /// A repeated SYN may be answered with another number than the first was. The peer may take either,
    /// so only the first bytes tell.
    pub fn open(&mut self, sequence: u32) {
        if self.next == self.first {
            let offered = sequence.wrapping_add(1);
            self.next = (*self.first.get_or_insert(offered) == offered).then_some(offered);
        }
    }

    /// Whether `sequence` lies between its start and its next byte.
    pub fn has_reached(&self, sequence: u32) -> bool {
        let ends = self.first.zip(self.next);
        ends.is_none_or(|(first, next)| sequence.wrapping_sub(first) <= next.wrapping_sub(first))
    }

    /// Likewise, but it may also follow bytes that have not been seen.
    pub fn may_have_reached(&self, sequence: u32) -> bool {
        self.doubted
            || self.has_reached(sequence)
            || (0..MAX_BEHIND).contains(&self.ahead(sequence))
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        let bytes: usize = self.held.iter().map(|held| held.seen.capacity()).sum();
        bytes + self.held.capacity() * size_of::<Held>()
    }

    /// Passes over the packets that it holds, and the holes before them. Returns whether it held any.
    pub fn shed(&mut self) -> bool {
        let held = std::mem::take(&mut self.held);
        let ends = held.iter().map(|held| held.sequence.wrapping_add(held.length as u32));
        self.next = ends.max_by_key(|&end| self.ahead(end)).or(self.next);
        !held.is_empty()
    }

    /// The tap has lost packets, which may have been these.
    pub fn doubt(&mut self) {
        self.doubted = true;
    }

    /// Whether its next packet shows that the tap has lost some of its bytes.
    pub fn has_missed(&mut self, segment: &Segment<'_>) -> bool {
        if !self.doubted || segment.data.length == 0 {
            return false;
        }
        let ahead = self.ahead(segment.sequence);
        self.doubted = ahead != 0;
        !(-MAX_BEHIND..=0).contains(&ahead)
    }

    /// Shows `each` what this packet adds. A retransmission, or the same packet on a second
    /// interface, adds nothing.
    pub fn take(
        &mut self,
        sequence: u32,
        data: Data<'_>,
        finishes: bool,
        mut each: impl FnMut(Next<'_>),
    ) {
        self.next.get_or_insert(sequence);
        if self.ahead(sequence) <= 0 {
            self.deliver(sequence, data, finishes, &mut each);
        } else if !self.held.iter().any(|it| it.sequence == sequence && it.length >= data.length) {
            self.held.push(Held {
                sequence,
                seen: data.seen.into(),
                length: data.length,
                finishes,
            });
        }
        while let Some(first) =
            (0..self.held.len()).min_by_key(|&n| self.ahead(self.held[n].sequence))
        {
            if self.ahead(self.held[first].sequence) > 0 {
                if self.held.len() <= MAX_HELD {
                    return;
                }
                let length = self.ahead(self.held[first].sequence).unsigned_abs() as usize;
                self.next = Some(self.held[first].sequence);
                each(Next::Data(Data { seen: &[], length }));
            }
            let Held { sequence, seen, length, finishes } = self.held.swap_remove(first);
            self.deliver(sequence, Data { seen: &seen, length }, finishes, &mut each);
        }
        self.held.shrink_to_fit();
    }

    fn ahead(&self, sequence: u32) -> i32 {
        sequence.wrapping_sub(self.next.unwrap_or(sequence)).cast_signed()
    }

    fn deliver(
        &mut self,
        sequence: u32,
        data: Data<'_>,
        finishes: bool,
        each: &mut impl FnMut(Next<'_>),
    ) {
        let new = data.after(self.ahead(sequence).unsigned_abs() as usize);
        if new.length > 0 {
            self.next = Some(sequence.wrapping_add(data.length as u32));
            each(Next::Data(new));
        }
        if finishes && !std::mem::replace(&mut self.ended, true) {
            each(Next::End);
        }
    }
}
