//! A small Raft that stands in for openraft, behind the real restart gate.
//!
//! It has pre-vote, leases and quorum checks with the real timers, but fixed members, no snapshots,
//! and a disk that is written at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use rand::RngExt;
use tailbound_gate::{Answer, Ballot, Gate, Pass, Position, Roster, Verdict};
use tailbound_ledger::{Entry, Ledger};

use crate::network::{Io, Node, Packet, Time, millis};

const LEASE: Duration = millis(400);
const ROLL_CALL_TIMEOUT: Duration = millis(300);
const MAX_BATCH: usize = 64;

/// A log entry. A blank one has no proposal.
#[derive(Clone)]
pub struct Record {
    pub ballot: Ballot,
    pub proposal: Option<Rc<Proposal>>,
}

pub struct Proposal {
    pub entry: Entry,
    /// The ledger as its author expected the entry to leave it.
    pub expected: Ledger,
    /// Whether nothing in it was planned for the sake of committed work.
    pub for_best_effort: bool,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub vote: Ballot,
    pub log: Vec<Record>,
}

#[derive(Clone)]
pub struct Envelope {
    /// The start of the server that asked. As on a connection, no later start gets the reply.
    asker: u64,
    message: Message,
}

#[derive(Clone)]
enum Message {
    RollCall {
        round: u64,
    },
    Present {
        round: u64,
        answer: Answer,
    },
    Rejoin,
    Rejoined(Position),
    Canvass {
        ballot: Ballot,
        last: Option<Position>,
        binding: bool,
    },
    Support {
        ballot: Ballot,
        binding: bool,
    },
    Append {
        ballot: Ballot,
        round: u64,
        after: Option<Position>,
        records: Vec<Record>,
        commit: usize,
    },
    /// With the length that matches the leader's log, or the length to try next.
    Appended {
        ballot: Ballot,
        round: u64,
        length: Result<usize, usize>,
    },
    Outranked(Ballot),
}

enum Role {
    Follower,
    Candidate { ballot: Ballot, binding: bool, supporters: BTreeSet<usize> },
    Leader(Leadership),
}

struct Leadership {
    /// The index of its first entry.
    began: usize,
    /// When each round of appends was sent.
    rounds: Vec<Time>,
    followers: Vec<Follower>,
    /// Who is owed an answer when which index commits.
    rejoining: Vec<(usize, u64, usize)>,
}

#[derive(Clone, Default)]
struct Follower {
    matched: usize,
    next: usize,
    round: u64,
}

pub struct Raft {
    me: usize,
    size: usize,
    incarnation: u64,
    pub disk: Disk,
    pub gate: Gate,
    pub commit: usize,
    role: Role,
    /// When it last heard from a leader, and from which.
    pub contact: Option<(Time, usize)>,
    stand_at: Time,
    roll_call: (u64, Time, BTreeMap<u64, Answer>),
}

fn position(log: &[Record], length: usize) -> Option<Position> {
    Some(Position { ballot: log.get(length.checked_sub(1)?)?.ballot, index: length as u64 })
}

impl Raft {
    pub fn new(io: &mut Io, me: usize, size: usize, disk: Disk) -> Self {
        Self {
            me,
            size,
            incarnation: io.random.random(),
            disk,
            gate: Gate::default(),
            commit: 0,
            role: Role::Follower,
            contact: None,
            stand_at: io.now + LEASE + io.between(200..400),
            roll_call: (0, io.now, BTreeMap::new()),
        }
    }

    /// Its ballot, if it leads and has committed an entry of its own.
    pub fn leading(&self) -> Option<Ballot> {
        matches!(&self.role, Role::Leader(lead) if self.commit >= lead.began)
            .then_some(self.disk.vote)
    }

    /// When the latest round that a quorum has answered was sent.
    pub fn confirmed(&self) -> Option<Time> {
        let Role::Leader(lead) = &self.role else { return None };
        let round = self.quorum(lead, |follower| follower.round as usize, lead.rounds.len());
        lead.rounds.get(round.checked_sub(1)?).copied()
    }

    /// Appends, unless it does not lead or its lease has run out. Returns the index.
    pub fn propose(&mut self, io: &mut Io, proposal: Option<Proposal>) -> Option<usize> {
        self.confirmed().filter(|&at| io.now < at + LEASE)?;
        self.disk.log.push(Record { ballot: self.disk.vote, proposal: proposal.map(Rc::new) });
        self.replicate(io);
        Some(self.disk.log.len())
    }

    pub fn tick(&mut self, io: &mut Io) {
        self.gate.handle_log(self.last());
        if !self.gate.is_caught_up() {
            self.call_roll(io);
        } else if matches!(self.role, Role::Leader(_)) {
            self.replicate(io);
        } else if io.now >= self.stand_at {
            self.stand(
                io,
                Ballot { term: self.disk.vote.term + 1, candidate: self.me as u64 },
                false,
            );
        }
    }

    pub fn handle(&mut self, io: &mut Io, from: usize, Envelope { asker, message }: Envelope) {
        let reply = match message {
            Message::RollCall { round } => Some(Message::Present { round, answer: self.answer() }),
            Message::Rejoin => {
                if let (Some(index), Role::Leader(lead)) = (self.propose(io, None), &mut self.role)
                {
                    lead.rejoining.push((from, asker, index));
                }
                None
            }
            Message::Canvass { ballot, last, binding } => self.consider(io, ballot, last, binding),
            Message::Append { .. } if !self.gate.is_open() => None,
            Message::Append { ballot, .. } if ballot < self.disk.vote => {
                Some(Message::Outranked(self.disk.vote))
            }
            Message::Append { ballot, round, after, records, commit } => {
                self.follow(io, ballot);
                self.contact = Some((io.now, from));
                let length = self.append(after, records);
                self.commit = self.commit.max(commit.min(length.unwrap_or(0)));
                Some(Message::Appended { ballot, round, length })
            }
            reply if asker == self.incarnation => return self.handle_reply(io, from, reply),
            _ => None,
        };
        reply.into_iter().for_each(|message| self.send(io, from, asker, message));
    }

    fn handle_reply(&mut self, io: &mut Io, from: usize, reply: Message) {
        match (reply, &mut self.role) {
            (Message::Present { round, answer }, _) if round == self.roll_call.0 => {
                self.roll_call.2.insert(from as u64, answer);
            }
            (Message::Rejoined(entry), _) if !self.gate.is_open() => {
                let pass = self.gate.handle_rejoin(entry);
                io.oracle.tally.count("gates passed by rejoin");
                self.take(io, pass);
            }
            (Message::Outranked(ballot), _) if ballot > self.disk.vote => self.follow(io, ballot),
            (
                Message::Support { ballot, binding },
                Role::Candidate { ballot: mine, binding: real, supporters },
            ) if (ballot, binding) == (*mine, *real) => {
                supporters.insert(from);
                self.count_support(io);
            }
            (Message::Appended { ballot, round, length }, Role::Leader(lead))
                if ballot == self.disk.vote =>
            {
                let follower = &mut lead.followers[from];
                follower.round = follower.round.max(round);
                (follower.matched, follower.next) = match length {
                    Ok(length) => (follower.matched.max(length), follower.next.max(length)),
                    Err(length) => (follower.matched.min(length), length),
                };
                self.advance_commit(io);
            }
            _ => {}
        }
    }

    fn last(&self) -> Option<Position> {
        position(&self.disk.log, self.disk.log.len())
    }

    fn send(&self, io: &mut Io, to: usize, asker: u64, message: Message) {
        io.send(Node::Server(self.me), Node::Server(to), Packet::Raft(Envelope { asker, message }));
    }

    fn ask_all(&self, io: &mut Io, message: &Message) {
        for to in (0..self.size).filter(|&to| to != self.me) {
            self.send(io, to, self.incarnation, message.clone());
        }
    }

    fn answer(&self) -> Answer {
        let members: BTreeSet<_> = (0..self.size as u64).collect();
        let roster = Roster { voters: vec![members.clone()], members };
        Answer { incarnation: self.incarnation, vote: self.disk.vote, last: self.last(), roster }
    }

    fn call_roll(&mut self, io: &mut Io) {
        let (round, deadline, answers) = &mut self.roll_call;
        if answers.len() + 1 < self.size && io.now < *deadline {
            return;
        }
        let (mut answers, round) = (std::mem::take(answers), *round + 1);
        answers.insert(self.me as u64, self.answer());
        let was_open = self.gate.is_open();
        match self.gate.handle_roll_call(&answers) {
            Verdict::Passed(pass) if !was_open => {
                io.oracle.tally.count("gates passed by roll call");
                self.take(io, pass);
            }
            Verdict::Missing(_) if !was_open && round > 1 => self.ask_all(io, &Message::Rejoin),
            _ => {}
        }
        self.roll_call = (round, io.now + ROLL_CALL_TIMEOUT, BTreeMap::new());
        self.ask_all(io, &Message::RollCall { round });
    }

    fn take(&mut self, io: &mut Io, pass: Pass) {
        self.follow(io, self.disk.vote.max(pass.vote));
    }

    fn follow(&mut self, io: &mut Io, ballot: Ballot) {
        (self.disk.vote, self.role) = (ballot, Role::Follower);
        self.stand_at = io.now + LEASE + io.between(200..400);
    }

    fn consider(
        &mut self,
        io: &mut Io,
        ballot: Ballot,
        last: Option<Position>,
        binding: bool,
    ) -> Option<Message> {
        let heard = self.contact.map(|(at, _)| at).max(self.confirmed());
        if !self.gate.supports(last)
            || last < self.last()
            || heard.is_some_and(|at| io.now < at + LEASE)
        {
            return None;
        }
        if ballot < self.disk.vote {
            return Some(Message::Outranked(self.disk.vote));
        }
        if binding && ballot > self.disk.vote {
            self.follow(io, ballot);
        }
        Some(Message::Support { ballot, binding })
    }

    fn stand(&mut self, io: &mut Io, ballot: Ballot, binding: bool) {
        if binding {
            self.disk.vote = ballot;
        }
        self.role = Role::Candidate { ballot, binding, supporters: [self.me].into() };
        self.stand_at = io.now + io.between(200..400);
        self.ask_all(io, &Message::Canvass { ballot, last: self.last(), binding });
        self.count_support(io);
    }

    fn count_support(&mut self, io: &mut Io) {
        let &Role::Candidate { ballot, binding, ref supporters } = &self.role else { return };
        if supporters.len() * 2 <= self.size {
            return;
        }
        if !binding {
            return self.stand(io, ballot, true);
        }
        io.trace(|| format!("server {} leads term {}", self.me, ballot.term));
        io.oracle.tally.count("elections");
        let followers =
            vec![Follower { next: self.disk.log.len(), ..Follower::default() }; self.size];
        self.disk.log.push(Record { ballot, proposal: None });
        let began = self.disk.log.len();
        self.role = Role::Leader(Leadership {
            began,
            rounds: Vec::new(),
            followers,
            rejoining: Vec::new(),
        });
        self.replicate(io);
    }

    fn replicate(&mut self, io: &mut Io) {
        let Role::Leader(lead) = &mut self.role else { return };
        lead.rounds.push(io.now);
        let (ballot, round, commit) = (self.disk.vote, lead.rounds.len() as u64, self.commit);
        let starts: Vec<_> = lead.followers.iter().map(|follower| follower.next).collect();
        for (to, start) in starts.into_iter().enumerate().filter(|(to, _)| *to != self.me) {
            let after = position(&self.disk.log, start);
            let records = self.disk.log[start..].iter().take(MAX_BATCH).cloned().collect();
            self.send(
                io,
                to,
                self.incarnation,
                Message::Append { ballot, round, after, records, commit },
            );
        }
        self.advance_commit(io);
    }

    fn append(&mut self, after: Option<Position>, records: Vec<Record>) -> Result<usize, usize> {
        let (log, start) = (&mut self.disk.log, after.map_or(0, |after| after.index as usize));
        if position(log, start) != after {
            return Err(start.saturating_sub(MAX_BATCH).min(log.len()));
        }
        let length = start + records.len();
        for (index, record) in (start..).zip(records) {
            if log.get(index).is_none_or(|held| held.ballot != record.ballot) {
                log.truncate(index);
                log.push(record);
            }
        }
        Ok(length)
    }

    /// The highest value that a majority has reached.
    fn quorum(&self, lead: &Leadership, of: impl Fn(&Follower) -> usize, own: usize) -> usize {
        let mut values: Vec<_> = lead.followers.iter().map(of).collect();
        values[self.me] = own;
        values.sort_unstable();
        values[(self.size - 1) / 2]
    }

    fn advance_commit(&mut self, io: &mut Io) {
        let Role::Leader(lead) = &self.role else { return };
        let stored = self.quorum(lead, |follower| follower.matched, self.disk.log.len());
        if stored >= lead.began {
            self.commit = self.commit.max(stored);
        }
        let Role::Leader(lead) = &mut self.role else { return };
        let due: Vec<_> =
            lead.rejoining.extract_if(.., |(.., index)| *index <= self.commit).collect();
        for (to, asker, index) in due {
            let entry = Position { ballot: self.disk.vote, index: index as u64 };
            self.send(io, to, asker, Message::Rejoined(entry));
        }
    }
}
