//! The newest events, most of them in compressed blocks.

use std::{io::Read, sync::Arc};

use bytes::Bytes;
use flate2::{
    Compression,
    bufread::{DeflateDecoder, DeflateEncoder},
};
use imbl::Vector;
use serde::{Deserialize, Serialize};

use super::Event;

const KEPT_EVENTS: u64 = 500_000;
const BLOCK_EVENTS: u64 = 512;
const SEALED: &str = "a block holds what `seal` wrote";

/// Consecutive events without their sequence numbers, encoded end to end and deflated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Block(Bytes);

impl Block {
    fn seal(events: &Vector<Arc<Event>>) -> Self {
        let plain = events.iter().fold(Vec::new(), |plain, event| {
            let unnumbered = Event { sequence: 0, ..Event::clone(event) };
            postcard::to_extend(&unnumbered, plain).expect("an event can be encoded")
        });
        let mut deflated = Vec::new();
        DeflateEncoder::new(&plain[..], Compression::new(2))
            .read_to_end(&mut deflated)
            .expect("memory can be read");
        Self(deflated.into())
    }

    fn open(&self, first: u64) -> Vec<Event> {
        let mut plain = Vec::new();
        DeflateDecoder::new(&self.0[..]).read_to_end(&mut plain).expect(SEALED);
        let mut rest = &plain[..];
        let events = (first..first + BLOCK_EVENTS).map(|sequence| {
            let event;
            (event, rest) = postcard::take_from_bytes(rest).expect(SEALED);
            Event { sequence, ..event }
        });
        events.collect()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EventLog {
    dropped_blocks: u64,
    blocks: Vector<Block>,
    newest: Vector<Arc<Event>>,
}

impl EventLog {
    fn sealed_blocks(&self) -> u64 {
        self.dropped_blocks + self.blocks.len() as u64
    }

    pub(crate) fn push(&mut self, event: Event) {
        let sequence = self.sealed_blocks() * BLOCK_EVENTS + self.newest.len() as u64 + 1;
        self.newest.push_back(Arc::new(Event { sequence, ..event }));
        if self.newest.len() as u64 == BLOCK_EVENTS {
            self.blocks.push_back(Block::seal(&std::mem::take(&mut self.newest)));
            if self.blocks.len() as u64 > KEPT_EVENTS.div_ceil(BLOCK_EVENTS) {
                self.blocks.pop_front();
                self.dropped_blocks += 1;
            }
        }
    }

    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = Event> {
        let sealed = (self.dropped_blocks..self.sealed_blocks()).flat_map(|number| {
            self.blocks[(number - self.dropped_blocks) as usize].open(number * BLOCK_EVENTS + 1)
        });
        sealed.chain(self.newest.iter().map(|event| Event::clone(event)))
    }

    /// Leaves only the count of those that were dropped before.
    pub(crate) fn emptied(&self) -> Self {
        Self { dropped_blocks: self.dropped_blocks, ..Self::default() }
    }
}
