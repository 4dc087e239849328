//! What may happen next.

use tailbound_gate::ServerId;

use super::{Cluster, Role, State, last};

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Stand(usize),
    Vote {
        voter: usize,
        candidate: usize,
    },
    Write(usize),
    ChangeMembers(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    /// Keeps the whole disk, or so many entries and no later vote.
    Restart {
        replica: usize,
        keep: Option<usize>,
    },
    /// Hears one answer of a slow roll call.
    Ask {
        asker: usize,
        other: usize,
    },
    Judge(usize),
    /// Two instant rounds, which one replica may miss.
    RollCall {
        asker: usize,
        absent: Option<usize>,
    },
    AskToRejoin {
        asker: usize,
        leader: usize,
    },
    Rejoin(usize),
}

impl Cluster {
    /// The gate's premise: those who have lost data are a minority of every membership.
    fn may_lose_data(&self, state: &State, id: usize) -> bool {
        let damaged =
            |voter: &&ServerId| **voter as usize == id || state.replicas[**voter as usize].damaged;
        let mut sets = self.rosters.iter().flat_map(|roster| &roster.voters);
        sets.all(|voters| voters.iter().filter(damaged).count() * 2 < voters.len())
    }

    pub(super) fn steps_of(&self, state: &State, id: usize, steps: &mut Vec<Step>) {
        let (me, budget) = (&state.replicas[id], state.budget);
        let others = || state.replicas.iter().enumerate().filter(move |(other, _)| *other != id);
        // openraft lets a voter stand until it knows that its demotion is committed.
        let recent =
            me.log.last().map(|end| &self.rosters[end.roster.saturating_sub(1)..=end.roster]);
        let mut voters = recent.into_iter().flatten().flat_map(|roster| &roster.voters);
        let votes = voters.any(|voters| voters.contains(&(id as ServerId)));
        if budget.elections > 0
            && me.gate.is_caught_up()
            && votes
            && !matches!(me.role, Role::Leader(_))
        {
            steps.push(Step::Stand(id));
        }
        if budget.restarts > 0 {
            steps.push(Step::Restart { replica: id, keep: None });
            if self.may_lose_data(state, id) {
                steps.extend(
                    (0..=me.log.len()).map(|keep| Step::Restart { replica: id, keep: Some(keep) }),
                );
            }
        }
        let members = self.roster(me).map(|roster| &roster.members);
        let peers = others()
            .filter(|(other, _)| members.is_some_and(|all| all.contains(&(*other as ServerId))));
        let peers = peers.filter(|(_, peer)| peer.gate.is_open() && peer.vote <= me.vote);
        match &me.role {
            Role::Follower => {}
            Role::Candidate(_) => {
                let end = last(&me.log);
                let willing =
                    peers.filter(|(_, voter)| last(&voter.log) <= end && voter.gate.supports(end));
                steps.extend(willing.map(|(voter, _)| Step::Vote { voter, candidate: id }));
            }
            Role::Leader(pending) => {
                steps.extend(peers.map(|(follower, _)| Step::Replicate { leader: id, follower }));
                steps.extend((budget.writes > 0).then_some(Step::Write(id)));
                let next = me.log.last().and_then(|entry| self.rosters.get(entry.roster + 1));
                let more = next.is_some_and(|roster| roster.members.contains(&(id as ServerId)));
                steps.extend((more && pending.is_empty()).then_some(Step::ChangeMembers(id)));
                let waiting =
                    others().filter(|(_, asker)| !asker.gate.is_open() && asker.ticket.is_none());
                steps.extend(
                    waiting
                        .map(|(asker, _)| Step::AskToRejoin { asker, leader: id })
                        .filter(|_| budget.rejoins > 0),
                );
            }
        }
        if me.gate.is_caught_up() {
            return;
        }
        steps.extend(me.ticket.map(|_| Step::Rejoin(id)));
        if self.slow_roll_calls {
            let unasked =
                others().filter(|(other, _)| !me.answers.contains_key(&(*other as ServerId)));
            steps.extend(unasked.map(|(other, _)| Step::Ask { asker: id, other }));
            steps.push(Step::Judge(id));
        } else {
            let absent = others().map(|(other, _)| Some(other)).chain([None]);
            steps.extend(absent.map(|absent| Step::RollCall { asker: id, absent }));
        }
    }
}
