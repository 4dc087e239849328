//! HTTP/2's header compression (RFC 7541), as far as timing needs it.
//!
//! A full decoder must have seen a connection from its start. This one passes over references to
//! entries that it missed: newer entries come first in the table, so the rest still read right.
//!
//! It may be given those entries by the last agent. Any entry that was added between the two has moved
//! them all, so they are believed only once a block has gRPC's one content type in its usual place.

use std::{borrow::Cow, collections::VecDeque};

use serde::{Deserialize, Serialize};

const STATIC_ENTRIES: usize = 61;
/// What each entry costs besides its name and value.
const ENTRY_BYTES: usize = 32;
/// Older entries than fit in this are forgotten. Keeping more than the sender does is harmless, as it
/// never refers to those.
const TABLE_BYTES: usize = 8192;
/// A table that has had more entries than this may be turning over, which soon shows them all again.
const MAX_PASSED_ON: u32 = 64;

/// The headers that matter here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Name {
    Method,
    Path,
    Status,
    ContentType,
    GrpcStatus,
    Other,
    /// It was defined before the connection was first seen. The number tells it from others that were.
    Unknown(u32),
    GrpcTimeout,
    Hedge,
    FirstCopy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    name: Name,
    value: Box<[u8]>,
}

/// What one agent passes on to the next of a [`Decoder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Table {
    entries: Vec<Entry>,
    lead: u64,
}

/// One side's table, newest first.
#[derive(Debug, Default)]
pub(super) struct Decoder {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// How many entries it has ever had.
    added: u32,
    /// The sorts of header up to the content type, in the latest block that had one.
    lead: Option<u64>,
    /// The last agent's table, and how many more blocks may prove it.
    inherited: Option<(Table, u8)>,
}

impl Decoder {
    /// The memory that it takes, roughly.
    pub fn weight(&self) -> usize {
        self.bytes
    }

    /// Its entries, if the next agent will be able to tell whether they have moved.
    pub fn table(&self) -> Option<Table> {
        let mut types = self.entries.iter().filter(|entry| entry.name == Name::ContentType);
        let is_grpc =
            types.next()?.value.starts_with(b"application/grpc") && types.next().is_none();
        let is_whole = || self.entries.iter().all(|entry| !matches!(entry.name, Name::Unknown(_)));
        let lead = self.lead.filter(|_| is_grpc && self.added <= MAX_PASSED_ON && is_whole())?;
        Some(Table { entries: self.entries.iter().cloned().collect(), lead })
    }

    pub fn inherit(&mut self, table: Option<Table>) {
        self.inherited = table.map(|table| (table, u8::MAX));
    }

    /// Takes the inherited entries for its oldest, if `block` refers to them as earlier blocks did.
    fn try_inherited(&mut self, block: &[u8]) {
        let Some((table, tries)) = self.inherited.take() else { return };
        let after = |older: &[Entry]| {
            let mut trial = Self::default();
            self.entries.iter().chain(older).rev().for_each(|entry| trial.add(entry.clone()));
            trial
        };
        if after(&[]).lead_of(block).is_none()
            && after(&table.entries).lead_of(block) == Some(table.lead)
        {
            *self = after(&table.entries);
        } else if tries > 0 && self.added <= MAX_PASSED_ON {
            self.inherited = Some((table, tries - 1));
        }
    }

    fn lead_of(mut self, block: &[u8]) -> Option<u64> {
        self.follow(block, |_, _| ()).and(self.lead)
    }

    /// Shows `each` the headers of a whole `block`. `None` if it is malformed.
    pub fn decode(&mut self, block: &[u8], each: impl FnMut(Name, &[u8])) -> Option<()> {
        self.try_inherited(block);
        self.follow(block, each)
    }

    fn follow(&mut self, block: &[u8], mut each: impl FnMut(Name, &[u8])) -> Option<()> {
        let (mut sorts, mut lead) = (0u64, self.lead);
        self.read(block, |name, value| {
            sorts = sorts << 3 | name.sort();
            lead = (name == Name::ContentType).then_some(sorts).or(lead);
            each(name, value);
        })?;
        self.lead = lead;
        Some(())
    }

    fn read(&mut self, mut block: &[u8], mut each: impl FnMut(Name, &[u8])) -> Option<()> {
        while let Some(&first) = block.first() {
            let bits = match first {
                0x80.. => 7,
                0x40.. => 6,
                0x20.. => 5,
                _ => 4,
            };
            let index = integer(&mut block, bits)?;
            if bits == 7 {
                let (name, value) = self.entry(index);
                each(name, value);
            } else if bits != 5 {
                let name = match index {
                    0 => named(&text(string(&mut block)?)?),
                    _ => self.entry(index).0,
                };
                let value = string(&mut block)?;
                let value = if name == Name::Other { Cow::default() } else { text(value)? };
                each(name, &value);
                if bits == 6 {
                    self.add(Entry { name, value: value.into() });
                }
            }
        }
        Some(())
    }

    fn entry(&self, index: usize) -> (Name, &[u8]) {
        const STATUSES: [&[u8]; 7] = [b"200", b"204", b"206", b"304", b"400", b"404", b"500"];
        match index {
            2 => (Name::Method, b"GET"),
            3 => (Name::Method, b"POST"),
            4 => (Name::Path, b"/"),
            5 => (Name::Path, b"/index.html"),
            8..=14 => (Name::Status, STATUSES[index - 8]),
            31 => (Name::ContentType, b""),
            ..=STATIC_ENTRIES => (Name::Other, b""),
            _ => (self.entries.get(index - STATIC_ENTRIES - 1))
                .map_or((Name::Unknown((index as u32).wrapping_sub(self.added)), b""), |entry| {
                    (entry.name, &entry.value)
                }),
        }
    }

    fn add(&mut self, entry: Entry) {
        self.bytes += ENTRY_BYTES + entry.value.len();
        self.added = self.added.wrapping_add(1);
        self.entries.push_front(entry);
        while let Some(old) = self.entries.pop_back_if(|_| self.bytes > TABLE_BYTES) {
            self.bytes -= ENTRY_BYTES + old.value.len();
        }
    }
}

impl Name {
    fn sort(self) -> u64 {
        match self {
            Self::Method => 1,
            Self::Path => 2,
            Self::Status => 3,
            Self::ContentType => 4,
            Self::GrpcStatus => 5,
            Self::Other | Self::GrpcTimeout | Self::Hedge | Self::FirstCopy => 6,
            Self::Unknown(_) => 7,
        }
    }
}

fn named(name: &[u8]) -> Name {
    match name {
        b":method" => Name::Method,
        b":path" => Name::Path,
        b":status" => Name::Status,
        b"content-type" => Name::ContentType,
        b"grpc-status" => Name::GrpcStatus,
        b"grpc-timeout" => Name::GrpcTimeout,
        _ if name == crate::HEDGE_HEADER.as_bytes() => Name::Hedge,
        _ if name == crate::FIRST_COPY_HEADER.as_bytes() => Name::FirstCopy,
        _ => Name::Other,
    }
}

fn integer(block: &mut &[u8], bits: u32) -> Option<usize> {
    let most = (1 << bits) - 1;
    let mut value = usize::from(*block.split_off_first()?) & most;
    if value < most {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *block.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Whether it is compressed, and its bytes.
fn string<'a>(block: &mut &'a [u8]) -> Option<(bool, &'a [u8])> {
    let compressed = *block.first()? >= 0x80;
    let length = integer(block, 7)?;
    Some((compressed, block.split_off(..length)?))
}

fn text((compressed, bytes): (bool, &[u8])) -> Option<Cow<'_, [u8]>> {
    if !compressed {
        return Some(bytes.into());
    }
    let mut plain = Vec::new();
    httlib_huffman::decode(bytes, &mut plain, httlib_huffman::DecoderSpeed::FourBits).ok()?;
    Some(plain.into())
}
