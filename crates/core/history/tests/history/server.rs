//! A server's part: it follows the log, copies and deletes files, and drafts changes while it leads.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use rand::{RngExt, seq::IteratorRandom};
use tailbound_history::{Change, Draft, File, Inbox, Manifest, Outcome, Sealer, Unreadable};
use tailbound_model::{HostName, Mono};

use crate::{
    disk::Disk,
    host::Host,
    world::{Io, Packet, Plant, Raft},
};

const INBOX_BYTES: usize = 64 << 10;
const SEAL_INTERVAL: Duration = Duration::from_secs(1);
/// Ticks between repeats of offers, proposals and requests for files.
const REPEAT_TICKS: u64 = 3;
const FILES_ASKED_FOR: usize = 16;

pub enum Message {
    Offer(Vec<(File, Bytes)>),
    Stored(Vec<File>),
    Fetch(Vec<File>),
    Copy(File, Bytes),
}

/// Files that a power cut would take, and the leader to tell once it would not.
struct Unsynced {
    due: Mono,
    files: Vec<(File, Bytes)>,
    leader: Option<usize>,
}

struct Leading {
    term: u64,
    sealer: Option<Sealer>,
    /// The numbers in the inbox up to which bundles are counted, sealed and committed.
    read: [u64; 3],
    seal_at: Mono,
    seal: Option<Draft>,
    chore: Option<Draft>,
}

pub struct Server {
    index: usize,
    pub disk: Disk,
    unsynced: Vec<Unsynced>,
    pub down_until: Mono,
    pub full_until: Mono,
    pub manifest: Manifest,
    pub applied: usize,
    /// The length of the log with this start's fence, once that is committed.
    pub fenced: Option<usize>,
    pub start: u64,
    /// Whether it has lost files, and has not been whole since.
    pub is_hurt: bool,
    inbox: Inbox,
    leading: Option<Leading>,
}

pub fn name(index: usize) -> HostName {
    format!("server-{index}").parse().unwrap()
}

impl Server {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            disk: Disk::default(),
            unsynced: Vec::new(),
            down_until: Mono(0),
            full_until: Mono(0),
            manifest: Manifest::default(),
            applied: 0,
            fenced: None,
            start: 0,
            is_hurt: false,
            inbox: Inbox::new(INBOX_BYTES),
            leading: None,
        }
    }

    /// It keeps only what is synced, and will apply the log from the start.
    pub fn cut_power(&mut self, until: Mono) {
        let Self { disk, is_hurt, full_until, start, .. } =
            std::mem::replace(self, Self::new(self.index));
        (self.disk, self.is_hurt, self.full_until) = (disk, is_hurt, full_until);
        (self.start, self.down_until) = (start + 1, until);
    }

    pub fn lead(&mut self, raft: &Raft) {
        self.apply(raft, raft.log.len());
        let (term, read, seal_at) = (raft.term, [0; 3], Mono(0));
        self.leading = Some(Leading { term, sealer: None, read, seal_at, seal: None, chore: None });
    }

    pub fn leads_in(&self, term: u64) -> bool {
        self.leading.as_ref().is_some_and(|it| it.term == term)
    }

    fn apply(&mut self, raft: &Raft, end: usize) {
        raft.log[self.applied..end].iter().for_each(|change| _ = self.manifest.apply(change));
        self.applied = end;
    }

    pub fn handle_bundle(&mut self, io: &Io, bundle: Bytes) {
        self.inbox.push(io.now, bundle);
    }

    pub fn handle_peer(&mut self, io: &mut Io, peer: usize, message: &Message) {
        match message {
            Message::Offer(files) => self.write(io, files.clone(), Some(peer)),
            Message::Copy(file, content) => self.write(io, vec![(*file, content.clone())], None),
            Message::Stored(files) => {
                let drafts = self.leading.iter_mut().flat_map(|it| [&mut it.seal, &mut it.chore]);
                drafts.flatten().for_each(|draft| draft.handle_stored(&name(peer), files));
            }
            Message::Fetch(files) => {
                for (file, content) in files.iter().filter_map(|it| self.disk.0.get_key_value(it)) {
                    io.send_peer(self.index, peer, Message::Copy(*file, content.clone()));
                }
            }
        }
    }

    fn write(&mut self, io: &mut Io, files: Vec<(File, Bytes)>, mut leader: Option<usize>) {
        if io.now < self.full_until || files.iter().any(|(file, content)| !file.is(content)) {
            return;
        }
        if let Some(leader) = leader.take_if(|_| io.plant == Some(Plant::ConfirmsBeforeSync)) {
            io.send_peer(
                self.index,
                leader,
                Message::Stored(files.iter().map(|it| it.0).collect()),
            );
        }
        let longest = if io.random.random_bool(0.2) { 900 } else { 100 };
        self.unsynced.push(Unsynced { due: io.now + io.millis(0..longest), files, leader });
    }

    pub fn tick(&mut self, io: &mut Io, raft: &Raft, (hosts, max_bytes): (&[Host], u64)) {
        let now = io.now;
        for Unsynced { files, leader, .. } in self.unsynced.extract_if(.., |it| it.due <= now) {
            let names = files.iter().map(|it| it.0).collect();
            self.disk.0.extend(files);
            leader.inspect(|leader| io.send_peer(self.index, *leader, Message::Stored(names)));
        }
        let is_following = raft.leader.is_some_and(|leader| io.reaches(self.index, leader));
        if is_following && io.random.random_bool(0.7) {
            self.apply(raft, raft.log.len());
            // One that was deposed may go on for a while.
            self.leading.take_if(|it| it.term < raft.term && io.random.random_bool(0.1));
        }
        let repeats = io.tick.is_multiple_of(REPEAT_TICKS);
        if repeats && self.fenced.is_none() && is_following {
            io.send(Packet::Fence(self.index, self.start));
        }
        if repeats {
            self.copy_and_delete(io, raft.voters.len());
        }
        if let Some(mut leading) = self.leading.take() {
            let outcome = self.seal(io, &mut leading, hosts, max_bytes);
            if let Err(Unreadable::Damaged(file)) =
                outcome.and(self.keep_up(io, &mut leading, max_bytes))
            {
                self.disk.0.remove(&file);
            }
            self.offer_and_propose(io, &leading, &raft.voters);
            self.leading = Some(leading);
        }
    }

    fn copy_and_delete(&mut self, io: &mut Io, servers: usize) {
        if self.is_hurt {
            self.disk.0.retain(|file, content| file.is(content));
        }
        let held = self.disk.held();
        let garbage = match io.plant {
            Some(Plant::DeletesUndecided) if self.applied > 0 => {
                held.difference(&BTreeSet::from_iter(self.manifest.files())).copied().collect()
            }
            _ => self.manifest.garbage(&held),
        };
        garbage.iter().for_each(|file| drop(self.disk.0.remove(file)));
        let wanted = Vec::from_iter(self.manifest.wanted(&held).take(FILES_ASKED_FOR));
        if wanted.is_empty() {
            self.is_hurt &= self.fenced.is_none_or(|fenced| self.applied < fenced);
        } else if let Some(peer) =
            (0..servers).filter(|it| *it != self.index).choose(&mut io.random)
        {
            io.send_peer(self.index, peer, Message::Fetch(wanted));
        }
    }

    fn seal(
        &self,
        io: &mut Io,
        leading: &mut Leading,
        hosts: &[Host],
        max_bytes: u64,
    ) -> Result<(), Unreadable> {
        let Leading { term, sealer, read: [counted, sealed, committed], seal, seal_at, .. } =
            leading;
        match sealer.as_mut().map(|it| it.handle_manifest(&self.manifest)) {
            Some(Outcome::Committed(receipts)) => {
                receipts.into_iter().for_each(|it| io.send(Packet::ToHost(it)));
                (*committed, *seal) = (*sealed, None);
            }
            Some(Outcome::Superseded) => {
                io.note("a superseded sealer");
                (*sealer, *seal, *counted) = (None, None, *committed);
            }
            Some(Outcome::Unchanged) | None => {}
        }
        let sealer = match sealer {
            Some(sealer) => sealer,
            None => sealer.insert(Sealer::open((io.now, *term), &self.manifest, &self.disk)?),
        };
        while sealer.has_room()
            && let Some((bundle, next)) = self.inbox.next(io.now, *counted)
        {
            *counted = next;
            if !sealer.handle_bundle(io.now, tailbound_codec::decode(&bundle).unwrap()) {
                io.note("a refused bundle");
            }
        }
        if io.now < *seal_at || seal.is_some() || self.manifest.is_full(max_bytes) {
            return Ok(());
        }
        let forgotten_before = match io.plant {
            Some(Plant::ForgetsEndedLives) => io.second(),
            _ => self.manifest.settled_until(),
        };
        sealer.handle_cluster_version(if io.now < io.upgraded_at { 3 } else { 4 });
        let lives = hosts.iter().map(|host| (&host.name, host.lives(forgotten_before)));
        (*seal, *seal_at, *sealed) =
            (sealer.seal((io.now, io.second()), lives), io.now + SEAL_INTERVAL, *counted);
        if io.plant == Some(Plant::EarlyReceipts) {
            // A lone voter that is said to have the files lets the draft be applied at once, to a copy.
            let (draft, mut copy) = (seal.as_mut().unwrap(), self.manifest.clone());
            let (voter, files) = (name(99), Vec::from_iter(draft.files().iter().map(|it| it.0)));
            draft.handle_stored(&voter, &files);
            copy.apply(draft.proposal(&[voter]).unwrap()).unwrap();
            if let Outcome::Committed(receipts) = sealer.handle_manifest(&copy) {
                receipts.into_iter().for_each(|it| io.send(Packet::ToHost(it)));
            }
        }
        Ok(())
    }

    fn keep_up(
        &self,
        io: &mut Io,
        leading: &mut Leading,
        max_bytes: u64,
    ) -> Result<(), Unreadable> {
        leading.chore.take_if(|draft| draft.is_decided(&self.manifest));
        let Some(chore) = self.manifest.next_chore(max_bytes) else { return Ok(()) };
        if leading
            .chore
            .as_ref()
            .is_none_or(|draft| chore.only_drops() && !draft.files().is_empty())
        {
            io.note(if chore.only_drops() { "a drop" } else { "a rollup" });
            leading.chore = Some(chore.draft(leading.term, &self.manifest, &self.disk)?);
        }
        Ok(())
    }

    fn offer_and_propose(&self, io: &mut Io, leading: &Leading, voters: &[HostName]) {
        for draft in leading.seal.iter().chain(&leading.chore) {
            for (peer, _) in voters.iter().enumerate().filter(|(_, it)| draft.awaits(it)) {
                if io.random.random_bool(0.5) {
                    io.send_peer(self.index, peer, Message::Offer(draft.files().to_vec()));
                }
            }
            let alone = &voters[self.index..=self.index];
            let needed = if io.plant == Some(Plant::OneDiskSuffices) { alone } else { voters };
            if let Some(change) = draft.proposal(needed).filter(|_| io.random.random_bool(0.5)) {
                io.send(Packet::Propose(leading.term, Change::clone(change)));
            }
        }
    }
}
