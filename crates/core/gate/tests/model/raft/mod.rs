//! A small Raft around the real gate, with disks that lose data.
//!
//! A vote or an acknowledgement is credited to its receiver when it is given, and stays credited
//! when its sender restarts. That covers every reply that is still in flight at a restart.

mod steps;

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Model, Property};
use tailbound_gate::{Answer, Ballot, Gate, Pass, Position, Roster, ServerId, Verdict};

use self::steps::Step;

/// The gate, or a weaker rule that the checker must fault.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rule {
    Gate,
    /// Stock Raft.
    NoGate,
    /// A roll call is complete when a majority of the others have answered.
    MajorityRollCall,
    /// A rejoin needs a heartbeat from a quorum, not a new entry.
    HeartbeatRejoin,
}

/// How often each event may happen in one run. Replica 0 leads at the start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub writes: u8,
    pub restarts: u8,
    pub rejoins: u8,
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub rule: Rule,
    pub budget: Budget,
    /// The memberships that leaders step through, in order.
    pub rosters: Vec<Roster>,
    /// Whether other events may come between the answers of a roll call.
    pub slow_roll_calls: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    ballot: Ballot,
    /// The membership in force from this entry on.
    roster: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    /// With the votes that it has.
    Candidate(BTreeSet<ServerId>),
    /// With those who have acknowledged each of its entries that is not yet committed.
    Leader(BTreeMap<usize, BTreeSet<ServerId>>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    vote: Ballot,
    log: Vec<Entry>,
    role: Role,
    incarnation: u64,
    gate: Gate,
    answers: BTreeMap<ServerId, Answer>,
    /// The entry that a leader appended for this start.
    ticket: Option<Position>,
    /// It has lost data, and not yet caught up.
    damaged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    budget: Budget,
    committed: Vec<Entry>,
    /// The latest ballot under which something was committed.
    committed_by: Ballot,
    lost_a_commit: bool,
    recovered_from_damage: bool,
}

fn last(log: &[Entry]) -> Option<Position> {
    log.last().map(|entry| Position { ballot: entry.ballot, index: log.len() as u64 })
}

fn is_quorum(roster: &Roster, ids: &BTreeSet<ServerId>) -> bool {
    roster.voters.iter().all(|voters| voters.intersection(ids).count() * 2 > voters.len())
}

impl Replica {
    fn follow(&mut self, ballot: Ballot) {
        if ballot > self.vote {
            (self.vote, self.role) = (ballot, Role::Follower);
        }
    }

    fn take(&mut self, pass: Pass) {
        self.follow(pass.vote);
        self.ticket = None;
    }

    fn open_gate(&mut self) {
        let start = Position { ballot: Ballot::default(), index: 0 };
        self.gate.handle_rejoin(start);
        self.gate.handle_log(Some(start));
    }

    fn append(&mut self, roster_steps: usize) {
        let roster = self.log.last().map_or(0, |entry| entry.roster) + roster_steps;
        self.log.push(Entry { ballot: self.vote, roster });
        if let Role::Leader(pending) = &mut self.role {
            pending.insert(self.log.len(), [self.vote.candidate].into());
        }
    }
}

impl Cluster {
    fn roster(&self, replica: &Replica) -> Option<&Roster> {
        replica.log.last().map(|entry| &self.rosters[entry.roster])
    }

    fn answer(&self, committed: &[Entry], replica: &Replica) -> Answer {
        let mut roster = self.roster(replica).cloned().unwrap_or_default();
        // At worst, a replica learns of a commit at once.
        let known =
            replica.log.iter().zip(committed).take_while(|(own, other)| own == other).last();
        if let Some(end) = replica
            .log
            .last()
            .filter(|end| known.is_none_or(|(known, _)| known.roster < end.roster))
        {
            roster.members.extend(&self.rosters[end.roster.saturating_sub(1)].members);
        }
        Answer {
            incarnation: replica.incarnation,
            vote: replica.vote,
            last: last(&replica.log),
            roster,
        }
    }

    fn judge(
        &self,
        committed: &[Entry],
        asker: &mut Replica,
        id: usize,
        mut answers: BTreeMap<ServerId, Answer>,
    ) {
        let own = self.answer(committed, asker);
        if self.rule == Rule::MajorityRollCall && answers.len() * 2 > self.rosters[0].members.len()
        {
            for &member in &self.rosters[0].members {
                answers.entry(member).or_insert_with(|| own.clone());
            }
        }
        answers.insert(id as ServerId, own);
        if let Verdict::Passed(pass) = asker.gate.handle_roll_call(&answers) {
            asker.take(pass);
        }
    }

    fn restart(&self, me: &mut Replica, keep: Option<usize>) {
        let Replica { vote, log, damaged, incarnation, .. } = std::mem::take(me);
        *me = Replica { vote, log, damaged, incarnation: incarnation + 1, ..Replica::default() };
        if let Some(keep) = keep {
            me.log.truncate(keep);
            me.vote = me.log.last().map_or_else(Ballot::default, |entry| entry.ballot);
            me.damaged = true;
        }
        if self.rule == Rule::NoGate {
            me.open_gate();
        }
    }

    fn replicate(state: &mut State, leader: usize, follower: usize) {
        let (ballot, log) = (state.replicas[leader].vote, state.replicas[leader].log.clone());
        state.replicas[follower].follow(ballot);
        if !state.replicas[follower].log.starts_with(&log) {
            state.replicas[follower].log = log;
        }
        if let Role::Leader(pending) = &mut state.replicas[leader].role {
            pending.values_mut().for_each(|holders| holders.extend([follower as ServerId]));
        }
    }

    fn ask_to_rejoin(&self, state: &mut State, asker: usize, leader: usize) -> Option<()> {
        state.budget.rejoins -= 1;
        if self.rule == Rule::HeartbeatRejoin {
            let leader = &state.replicas[leader];
            let follows = |other: &Replica| other.gate.is_open() && other.vote == leader.vote;
            let quorum = (0..).zip(&state.replicas).filter(|(_, other)| follows(other));
            is_quorum(self.roster(leader)?, &quorum.map(|(id, _)| id).collect()).then_some(())?;
        } else {
            state.replicas[leader].append(0);
        }
        state.replicas[asker].ticket = last(&state.replicas[leader].log);
        Some(())
    }

    fn take_step(&self, state: &mut State, step: Step) -> Option<()> {
        let (replicas, committed) = (&mut state.replicas, &state.committed);
        match step {
            Step::Stand(id) => {
                state.budget.elections -= 1;
                replicas[id].vote =
                    Ballot { term: replicas[id].vote.term + 1, candidate: id as ServerId };
                replicas[id].role = Role::Candidate([id as ServerId].into());
            }
            Step::Vote { voter, candidate } => {
                let ballot = replicas[candidate].vote;
                replicas[voter].follow(ballot);
                let Role::Candidate(votes) = &mut replicas[candidate].role else { return None };
                votes.insert(voter as ServerId);
            }
            Step::Write(id) => {
                state.budget.writes -= 1;
                replicas[id].append(0);
            }
            Step::ChangeMembers(id) => replicas[id].append(1),
            Step::Replicate { leader, follower } => Self::replicate(state, leader, follower),
            Step::Restart { replica, keep } => {
                state.budget.restarts -= 1;
                self.restart(&mut replicas[replica], keep);
            }
            Step::Ask { asker, other } => {
                let answer = self.answer(committed, &replicas[other]);
                replicas[asker].answers.insert(other as ServerId, answer);
            }
            Step::Judge(id) => {
                let answers = std::mem::take(&mut replicas[id].answers);
                self.judge(committed, &mut replicas[id], id, answers);
            }
            Step::RollCall { asker, absent } => {
                let present = (0..replicas.len()).filter(|&id| id != asker && Some(id) != absent);
                let answers: BTreeMap<_, _> = present
                    .map(|id| (id as ServerId, self.answer(committed, &replicas[id])))
                    .collect();
                self.judge(committed, &mut replicas[asker], asker, answers.clone());
                self.judge(committed, &mut replicas[asker], asker, answers);
                // Forget a round that failed, which would only multiply the states.
                replicas[asker].gate.handle_roll_call(&BTreeMap::new());
            }
            Step::AskToRejoin { asker, leader } => self.ask_to_rejoin(state, asker, leader)?,
            Step::Rejoin(id) => {
                let ticket = replicas[id].ticket?;
                let committed = committed.get(..ticket.index as usize)?;
                (last(committed) == Some(ticket)).then_some(())?;
                let pass = replicas[id].gate.handle_rejoin(ticket);
                replicas[id].take(pass);
            }
        }
        Some(())
    }

    /// Draws what follows from a step: elections won, entries committed and floors reached.
    fn settle(&self, state: &mut State) {
        for me in &mut state.replicas {
            me.gate.handle_log(last(&me.log));
            if me.gate.is_caught_up() && self.rule != Rule::NoGate {
                me.answers.clear();
                state.recovered_from_damage |= std::mem::take(&mut me.damaged);
            }
            let Some(roster) = self.roster(me) else { continue };
            if matches!(&me.role, Role::Candidate(votes) if is_quorum(roster, votes)) {
                me.role = Role::Leader(BTreeMap::new());
                me.append(0);
            }
            let Role::Leader(pending) = &mut me.role else { continue };
            state.lost_a_commit |=
                me.vote >= state.committed_by && !me.log.starts_with(&state.committed);
            if let Some((&end, _)) = pending.iter().rfind(|(_, holders)| is_quorum(roster, holders))
            {
                pending.retain(|&index, _| index > end);
                let log = &me.log[..end];
                state.lost_a_commit |=
                    log.iter().zip(&state.committed).any(|(new, old)| new != old);
                if end > state.committed.len() {
                    (state.committed, state.committed_by) = (log.to_vec(), me.vote);
                }
            }
        }
    }
}

pub const NO_COMMIT_IS_LOST: &str = "no commit is lost";

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let vote = Ballot { term: 1, candidate: 0 };
        let committed = vec![Entry { ballot: vote, roster: 0 }];
        let mut settled = Replica { vote, log: committed.clone(), ..Replica::default() };
        settled.open_gate();
        let everyone: BTreeSet<_> =
            self.rosters.iter().flat_map(|roster| &roster.members).collect();
        let start = |id| {
            if self.rosters[0].members.contains(id) { settled.clone() } else { Replica::default() }
        };
        let mut replicas: Vec<_> = everyone.into_iter().map(start).collect();
        replicas[0].role = Role::Leader(BTreeMap::new());
        vec![State {
            replicas,
            budget: self.budget,
            committed,
            committed_by: vote,
            lost_a_commit: false,
            recovered_from_damage: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        (0..state.replicas.len()).for_each(|id| self.steps_of(state, id, steps));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take_step(&mut next, step)?;
        self.settle(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            vec![Property::always(NO_COMMIT_IS_LOST, |_, state: &State| !state.lost_a_commit)];
        if self.rule == Rule::Gate {
            properties.push(Property::sometimes(
                "the cluster gets through it all",
                |cluster: &Self, state| {
                    let done = state
                        .committed
                        .last()
                        .is_some_and(|entry| entry.roster + 1 == cluster.rosters.len());
                    done && state.recovered_from_damage && state.committed_by.term > 1
                },
            ));
        }
        properties
    }
}

/// The rosters from `from` voters to `to`, which differ by one at most. A server is a learner as it
/// comes or goes, and it is the first leader that leaves.
pub fn rosters(from: ServerId, to: ServerId) -> Vec<Roster> {
    let roster = |voters: &[&BTreeSet<ServerId>], members: &BTreeSet<ServerId>| Roster {
        voters: voters.iter().copied().cloned().collect(),
        members: members.clone(),
    };
    let old: BTreeSet<_> = (0..from).collect();
    let new: BTreeSet<_> = if to < from { (1..from).collect() } else { (0..to).collect() };
    let mut steps = vec![roster(&[&old], &old)];
    steps.extend((to > from).then(|| roster(&[&old], &new)));
    if to != from {
        steps.extend([roster(&[&old, &new], &(&old | &new)), roster(&[&new], &(&old | &new))]);
    }
    steps.extend((to < from).then(|| roster(&[&new], &new)));
    steps
}
