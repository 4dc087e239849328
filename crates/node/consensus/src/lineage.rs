//! What a server concludes when it meets one of another history.
//!
//! The disk of a server that was once alone is the same, bit for bit, whether or not others joined
//! later. So a server that passes the gate alone begins a history of its own, with a new
//! [`ClusterId`]. If its disk was an old one, the others then share no entry, vote or roll call with
//! it, and the first word between them proves what happened.

use serde::{Deserialize, Serialize};

use crate::{
    Hold, Member,
    disk::{End, Record},
    member::ClusterId,
    raft_types::StoredMembership,
    replica::Replica,
};

/// A server's history, and the latest membership that it knows to be committed in it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Lineage {
    cluster: ClusterId,
    index: u64,
    voters: Vec<Member>,
}

impl Lineage {
    pub fn of(replica: &Replica) -> Option<Self> {
        Self::new(replica.cluster()?, &replica.session().ok()?.committed_membership())
    }

    fn new(cluster: ClusterId, committed: &StoredMembership) -> Option<Self> {
        let voters = committed.voter_ids().filter_map(|id| committed.get_node(&id).cloned());
        Some(Self { cluster, index: committed.log_id().as_ref()?.index, voters: voters.collect() })
    }

    /// Whether this is a second continuation of the membership in which `record`'s owner was alone.
    ///
    /// Only that server could commit the next membership, and it does so under the cluster in its
    /// record. So a later one under another cluster was committed from another copy of its disk.
    /// Servers that it had removed before it was alone show an earlier membership.
    fn forks_from(&self, record: &Record) -> bool {
        record.cluster.is_some_and(|ours| ours.is_sibling_of(self.cluster))
            && record.alone_at.is_some_and(|alone_at| alone_at < self.index)
            && self.voters.len() > 1
            && self.voters.iter().any(|voter| voter.name == record.owner)
    }
}

/// Stops this replica if `peer`, with `theirs`, proves that its history has forked.
pub(crate) fn compare(replica: &Replica, peer: &Member, theirs: Option<&Lineage>) {
    let Some(theirs) = theirs.filter(|theirs| theirs.forks_from(&replica.record.borrow())) else {
        return;
    };
    if replica.is_only_voter() {
        let others = theirs.voters.iter().filter(|voter| voter.name != replica.me.name);
        replica.end(End::RolledBack { cluster: theirs.cluster, peers: others.cloned().collect() });
    } else {
        // Both sides have grown, and nothing on a disk says which the operator wants.
        replica.halt(Hold::Forked(peer.name.clone()));
    }
}

/// A server that had no vote yet when `leader` restarted alone holds the start of a history that
/// has been renamed since. It starts again.
pub(crate) fn follow(replica: &Replica, leader: &Member, theirs: ClusterId) {
    let renamed = replica.cluster().is_some_and(|ours| ours.is_sibling_of(theirs));
    let seats = replica.seats();
    let led_alone = seats.iter().all(|seat| !seat.voter || seat.member.name == leader.name);
    if renamed && led_alone && !replica.record.borrow().joined {
        replica.end(End::JoinInterrupted { leader: leader.clone() });
    }
}

/// Notes a call from `old`, a server of an epoch before this replica's, which is past its gate if
/// `running`. Returns why the caller must stand aside, if it must.
///
/// A restore that has yet to serve gives way to a running cluster. One that has served in the place
/// of one of that cluster's voters has its hosts, so what that cluster acknowledged would never be done.
pub(crate) fn meet_predecessor(
    replica: &Replica,
    (old, theirs): (&Member, Option<&Lineage>),
    running: bool,
) -> Option<Hold> {
    if replica.record.borrow().stops_old_servers {
        add_predecessors(replica, [old.clone()]);
        return None;
    }
    let session = replica.session().ok().filter(|_| running)?;
    if session.has_had_no_leader() && replica.is_only_voter() {
        replica.halt(Hold::OldServerRuns(old.name.clone()));
        return None;
    }
    let has_its_seat = theirs?.voters.iter().any(|it| it.peer_address == replica.me.peer_address);
    has_its_seat.then(|| Hold::Replaced(replica.me.name.clone()))
}

/// Notes servers that a restore is to stop.
pub(crate) fn add_predecessors(replica: &Replica, old: impl IntoIterator<Item = Member>) {
    replica.record.send_modify(|record| {
        for member in old {
            if !record.predecessors.contains(&member) {
                record.predecessors.push(member);
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_membership_of_a_sibling_history_that_counts_on_this_server_is_a_fork() {
        let cluster = Some(ClusterId { epoch: 7, nonce: 1 });
        let record = Record { owner: "a".into(), cluster, alone_at: Some(50), ..Record::default() };
        let theirs = |epoch, nonce, index, voters: &[&str]| {
            let voters =
                voters.iter().map(|&name| Member { name: name.into(), ..Member::default() });
            Lineage { cluster: ClusterId { epoch, nonce }, index, voters: voters.collect() }
        };
        let fork = theirs(7, 2, 51, &["a", "b"]);
        assert!(fork.forks_from(&record));
        assert!(!fork.forks_from(&Record { alone_at: None, ..record.clone() }));
        for (what, innocent) in [
            ("a server that joined this history", theirs(7, 1, 51, &["a", "b"])),
            ("a server that was removed while it was down", theirs(7, 2, 48, &["a", "b"])),
            ("a server from before a restore", theirs(6, 2, 51, &["a", "b"])),
            ("a restore", theirs(8, 2, 51, &["a", "b"])),
            ("a cluster that has no seat for this server", theirs(7, 2, 51, &["b", "c"])),
            ("a learner, which could not refill this server", theirs(7, 2, 51, &["a"])),
        ] {
            assert!(!innocent.forks_from(&record), "{what}");
        }
    }
}
