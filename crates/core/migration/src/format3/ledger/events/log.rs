use std::{io::Read, ops::Range, sync::Arc};

use bytes::Bytes;
use flate2::{
    Compression,
    bufread::{DeflateDecoder, DeflateEncoder},
};
use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::{Event, EventRef};
pub const KEPT_EVENTS: u64 = 500_000;
const BLOCK_EVENTS: u64 = 512;
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Block {
    deflated: Bytes,
}

impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.deflated == other.deflated
    }
}

const SEALED: &str = "a block holds what `seal` wrote";

impl Block {
    fn seal(events: &Vector<Arc<Event>>) -> Self {
        let plain = events.iter().fold(Vec::new(), |plain, event| {
            let unnumbered = EventRef { sequence: 0, ..event.borrowed() };
            postcard::to_extend(&unnumbered, plain).expect("an event can be encoded")
        });
        let mut deflated = Vec::new();
        DeflateEncoder::new(&plain[..], Compression::new(2))
            .read_to_end(&mut deflated)
            .expect("memory can be read");
        Self { deflated: Bytes::copy_from_slice(&deflated) }
    }

    fn inflate(&self) -> Vec<u8> {
        let mut plain = Vec::with_capacity(self.deflated.len() * 8);
        DeflateDecoder::new(&self.deflated[..]).read_to_end(&mut plain).expect(SEALED);
        plain
    }
    fn open(&self, first: u64, wanted: impl Fn(&EventRef) -> bool) -> Vec<Event> {
        let plain = self.inflate();
        let (mut rest, mut found) = (&plain[..], Vec::new());
        for sequence in first..first + BLOCK_EVENTS {
            let (event, after) = postcard::take_from_bytes(rest).expect(SEALED);
            if wanted(&EventRef { sequence, ..event }) {
                found.push(Event { sequence, ..postcard::from_bytes(rest).expect(SEALED) });
            }
            rest = after;
        }
        found
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EventLog {
    dropped_blocks: u64,
    blocks: Vector<Block>,
    newest: Vector<Arc<Event>>,
    #[serde(skip)]
    pub(crate) by: Option<Arc<str>>,
}

impl EventLog {
    fn sealed_blocks(&self) -> u64 {
        self.dropped_blocks + self.blocks.len() as u64
    }
    pub(crate) fn kept(&self) -> Range<u64> {
        let last = self.sealed_blocks() * BLOCK_EVENTS + self.newest.len() as u64;
        self.dropped_blocks * BLOCK_EVENTS + 1..last + 1
    }

    pub(crate) fn push(&mut self, event: Event) {
        self.newest.push_back(Arc::new(Event { sequence: self.kept().end, ..event }));
        if self.newest.len() as u64 == BLOCK_EVENTS {
            self.blocks.push_back(Block::seal(&std::mem::take(&mut self.newest)));
            if self.blocks.len() as u64 > KEPT_EVENTS.div_ceil(BLOCK_EVENTS) {
                self.blocks.pop_front();
                self.dropped_blocks += 1;
            }
        }
    }
    pub(crate) fn read(
        &self,
        first: u64,
        wanted: impl Fn(&EventRef) -> bool + Copy,
    ) -> impl DoubleEndedIterator<Item = Event> {
        let wanted = move |event: &EventRef| event.sequence >= first && wanted(event);
        let first_block = (first.saturating_sub(1) / BLOCK_EVENTS).max(self.dropped_blocks);
        let sealed = (first_block..self.sealed_blocks()).flat_map(move |number| {
            let block = &self.blocks[(number - self.dropped_blocks) as usize];
            block.open(number * BLOCK_EVENTS + 1, wanted)
        });
        let newest = self.newest.iter().filter(move |event| wanted(&event.borrowed()));
        sealed.chain(newest.map(|event| Event::clone(event)))
    }
}

impl EventLog {
    /// A log without its events, in which the first that is pushed gets the number of the oldest.
    pub(crate) fn emptied(&self) -> Self {
        Self { dropped_blocks: self.dropped_blocks, ..Self::default() }
    }
}
