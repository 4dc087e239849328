//! How the books are stored, so that a seal costs what has changed and not what hosts owe.
//!
//! Each seal writes one *page*: the entries since the last seal, and as many bytes again of whole hosts. Hosts take turns
//! at that, and a page is dropped once every host has been written whole in a later one. So no seal writes all of the
//! books, and a new leader reads about twice their size.

use std::{
    collections::{HashMap, VecDeque},
    mem,
    ops::Range,
};

use bytes::Bytes;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tailbound_model::{HostName, Incarnation, JobId};

use crate::{
    File, Files, Unreadable,
    books::Host,
    calls::Calls,
    file::{checked, decode},
    waiting::Share,
};

/// A server of an earlier cluster version reads the books from one file.
pub(crate) const SINCE_VERSION: u32 = 4;
/// However little changes, every host's turn comes within about so many seals. This bounds the manifest.
const LONGEST_ROUND: usize = 1024;
/// So the books of a few hosts take one file.
const LEAST_WHOLE_BYTES: usize = 512;

type Hosts = HashMap<HostName, Host, FixedState>;

/// A change to one host's books. It states what was decided, so no rule of counting is applied when it is read.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// This start was heard at this age of the history. The next three kinds are of the start that was heard last.
    Heard(Incarnation, u64),
    /// A delta, and the second that it closes.
    Counted(u64, Option<u64>),
    /// Vouches for a second hold once these deltas are counted. None stands for those that wait beside them.
    Waits(Range<u64>, u64, Vec<Share>),
    /// No delta before this one will be counted any more.
    GivenUp(u64),
    Forgotten(Incarnation),
    Calls(Calls),
    /// The tasks that are owed in these seconds. None stands for those of the debt before.
    Owes(Range<u64>, Vec<JobId>),
    /// Tasks that are in doubt in a second. None stands for all that are owed in it.
    Doubted(u64, Vec<JobId>),
    /// The second is whole.
    Paid(u64),
    /// The seconds before this one are forgotten, at this age and fleet second.
    Swept(u64, (u64, u64)),
}

#[derive(Default, Serialize, Deserialize)]
struct Page<'a> {
    /// Only a file from before [`SINCE_VERSION`] has these, and it has nothing else.
    hosts: Hosts,
    /// For each, a host's number and an [`Entry`].
    #[serde(with = "tailbound_codec::bytes")]
    entries: &'a [u8],
    /// The numbers of the hosts that have left the books.
    gone: Vec<u64>,
    /// For each, its number, its name and the [`Host`], with its lists of tasks shortened as in entries.
    #[serde(with = "tailbound_codec::bytes")]
    wholes: &'a [u8],
}

/// Where a host was last written whole.
#[derive(Debug)]
struct Turn {
    seal: u64,
    number: u64,
    name: HostName,
    bytes: usize,
}

/// The page that is being filled, and whose turn it is.
#[derive(Debug, Default)]
pub(crate) struct Pages {
    /// Whether the earlier pages can be built on. If not, the next has every host whole.
    is_chained: bool,
    entries: Vec<u8>,
    gone: Vec<u64>,
    /// The hosts that no page has yet.
    new: Vec<HostName>,
    last_number: u64,
    /// The oldest first.
    turns: VecDeque<Turn>,
    /// Of all turns.
    bytes: usize,
    /// By so many bytes, earlier pages had more whole hosts than their share.
    advance: usize,
}

fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    *bytes = tailbound_codec::append(value, mem::take(bytes));
}

fn take<T: DeserializeOwned>(file: File, bytes: &mut &[u8]) -> Result<T, Unreadable> {
    let value;
    (value, *bytes) = tailbound_codec::take(bytes).map_err(|_| Unreadable::Newer(file))?;
    Ok(value)
}

impl Pages {
    /// The next page will need no earlier one.
    pub fn begin_again(&mut self) {
        *self = Self::default();
    }

    pub fn note(&mut self, host: u64, entry: &Entry) {
        if self.is_chained && host != 0 {
            append(&mut self.entries, &host);
            append(&mut self.entries, entry);
        }
    }

    pub fn handle_new(&mut self, name: &HostName) {
        self.new.extend(self.is_chained.then(|| name.clone()));
    }

    pub fn handle_gone(&mut self, host: u64) {
        self.gone.extend((self.is_chained && host != 0).then_some(host));
    }

    /// Returns the bytes that it has added to `wholes`.
    fn write_whole(
        &mut self,
        (seal, name): (u64, HostName),
        host: &mut Host,
        wholes: &mut Vec<u8>,
    ) -> usize {
        // The copy also gives back the memory of a backlog that has been paid.
        let (copy, before) = (host.clone(), wholes.len());
        let mut short = mem::replace(host, copy);
        short.doubts.shorten(&short.debts);
        short.debts.shorten();
        append(wholes, &(host.number, &name, short));
        let bytes = wholes.len() - before;
        self.turns.push_back(Turn { seal, number: host.number, name, bytes });
        self.bytes += bytes;
        bytes
    }

    /// The page of this `seal`, and the oldest earlier seal whose page is still needed, or 0.
    pub fn write(&mut self, seal: u64, hosts: &mut Hosts) -> (Bytes, u64) {
        if !mem::replace(&mut self.is_chained, true) {
            self.new = hosts.keys().cloned().collect();
        }
        let share = self.entries.len().max(self.bytes / LONGEST_ROUND);
        let (share, mut wholes) = (share.max(LEAST_WHOLE_BYTES), Vec::new());
        for name in mem::take(&mut self.new) {
            if let Some(host) = hosts.get_mut(&name) {
                self.last_number += 1;
                host.number = self.last_number;
                self.write_whole((seal, name), host, &mut wholes);
            }
        }
        let mut oldest = 0;
        while let Some(turn) = self.turns.pop_front_if(|turn| turn.seal < seal) {
            let host = hosts.get_mut(&turn.name).filter(|host| host.number == turn.number);
            if host.is_some() && self.advance >= share {
                oldest = self.turns.push_front_mut(turn).seal;
                break;
            }
            self.bytes -= turn.bytes;
            if let Some(host) = host {
                self.advance += self.write_whole((seal, turn.name), host, &mut wholes);
            }
        }
        self.advance = self.advance.saturating_sub(share);
        let (entries, gone) = (mem::take(&mut self.entries), mem::take(&mut self.gone));
        let (entries, gone) = if oldest == 0 { Default::default() } else { (&entries[..], gone) };
        let page = Page { hosts: Hosts::default(), entries, gone, wholes: &wholes };
        (tailbound_codec::encode(&page).into(), oldest)
    }
}

/// Reads the pages, the oldest first. An entry for a host that they have not had yet is in a later whole.
pub(crate) fn read(
    files: &impl Files,
    all: impl Iterator<Item = File>,
) -> Result<(Hosts, Pages), Unreadable> {
    let mut known = HashMap::<u64, (Turn, Host), FixedState>::default();
    for file in all {
        let content = checked(files, file)?;
        let Page { mut hosts, mut entries, gone, mut wholes } = decode(file, &content)?;
        if !hosts.is_empty() {
            for host in hosts.values_mut() {
                host.doubts.sort();
                host.share_lists();
            }
            return Ok((hosts, Pages::default()));
        }
        while !entries.is_empty() {
            let (number, entry) = (take(file, &mut entries)?, take(file, &mut entries)?);
            known.get_mut(&number).map(|(_, host)| host.apply(entry));
        }
        gone.iter().for_each(|number| drop(known.remove(number)));
        while !wholes.is_empty() {
            let before = wholes.len();
            let (number, name, mut host): (u64, HostName, Host) = take(file, &mut wholes)?;
            host.number = number;
            host.share_lists();
            let turn = Turn { seal: file.number, number, name, bytes: before - wholes.len() };
            known.insert(number, (turn, host));
        }
    }
    let mut pages = Pages { is_chained: true, ..Pages::default() };
    let mut hosts = Hosts::with_capacity_and_hasher(known.len(), FixedState::default());
    for (turn, host) in known.into_values() {
        hosts.insert(turn.name.clone(), host);
        (pages.last_number, pages.bytes) =
            (pages.last_number.max(turn.number), pages.bytes + turn.bytes);
        pages.turns.push_back(turn);
    }
    pages.turns.make_contiguous().sort_unstable_by_key(|turn| (turn.seal, turn.number));
    Ok((hosts, pages))
}
