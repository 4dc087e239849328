//! What a replica's tasks share for as long as the process runs.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use tailbound_gate::{Position, ServerId};
use tailbound_transport::Identity;
use tokio::{sync::watch, time::Instant};

use crate::{
    Config, Hold, Leader, Member, Seat, Seeds,
    disk::{End, Log, Record},
    member::ClusterId,
    raft_types::{Raft, StoredMembership, position},
    session::Session,
};

pub(crate) struct Replica {
    pub me: Member,
    /// Tells this process from another with the same name and address.
    pub process: u64,
    pub started: Instant,
    /// Why it takes no further part until it is restarted.
    pub halted: watch::Sender<Option<Hold>>,
    /// The address of another process with this one's name, once a peer has told of one.
    pub namesake: watch::Sender<Option<String>>,
    pub identity: Identity,
    pub seeds: watch::Receiver<Seeds>,
    pub leader: watch::Sender<Option<Leader>>,
    /// The record as it should be. The session writes it to the disk.
    pub record: watch::Sender<Record>,
    pub word: Mutex<crate::Word>,
    state: Mutex<State>,
    elections: AtomicU64,
}

struct State {
    hold: Option<Hold>,
    session: Option<Arc<Session>>,
    /// The last session's log, which still says how far the disk got when that session has ended.
    log: Option<Log>,
    membership: StoredMembership,
    /// Where each server was last heard to be. The log may be out of date on that, and cannot be
    /// corrected until the servers have found each other.
    directory: BTreeMap<ServerId, Member>,
}

impl Replica {
    pub fn new(config: &Config) -> Self {
        let state = State {
            hold: Some(Hold::Starting),
            session: None,
            log: None,
            membership: StoredMembership::default(),
            directory: BTreeMap::new(),
        };
        Self {
            me: config.me.clone(),
            process: rand::random(),
            started: Instant::now(),
            halted: watch::Sender::default(),
            namesake: watch::Sender::default(),
            identity: config.identity.clone(),
            seeds: config.seeds.clone(),
            leader: watch::Sender::default(),
            record: watch::Sender::default(),
            word: Mutex::default(),
            state: Mutex::new(state),
            elections: AtomicU64::new(0),
        }
    }

    pub fn hold(&self) -> Option<Hold> {
        self.state.lock().hold.clone()
    }

    pub fn set_hold(&self, hold: Option<Hold>) {
        let before = std::mem::replace(&mut self.state.lock().hold, hold.clone());
        match hold {
            _ if before == hold => {}
            None => tracing::info!("passed the restart gate"),
            Some(Hold::Starting | Hold::Stopped) => {}
            Some(hold) => tracing::warn!("{hold}"),
        }
    }

    pub fn set_session(&self, session: Option<Arc<Session>>) {
        let state = &mut *self.state.lock();
        state.log = session.as_ref().map(|session| session.log.clone()).or(state.log.take());
        state.session = session;
    }

    /// Releases the last session's log file.
    pub fn close_log(&self) {
        let log = self.state.lock().log.clone();
        log.inspect(Log::close);
    }

    /// The end of the log on the disk, even while the folder is closed.
    pub fn log_end(&self) -> Option<Position> {
        self.state.lock().log.as_ref()?.durable().as_ref().map(position)
    }

    /// The open data folder, whether or not the gate has been passed.
    pub fn session(&self) -> Result<Arc<Session>, Hold> {
        let state = self.state.lock();
        state.session.clone().ok_or_else(|| state.hold.clone().unwrap_or(Hold::Starting))
    }

    /// Raft, once the gate has been passed.
    pub fn running(&self) -> Result<(Arc<Session>, Raft), Hold> {
        let session = self.session()?;
        let raft = session.raft.get().cloned();
        Ok((session, raft.ok_or_else(|| self.hold().unwrap_or(Hold::Starting))?))
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.record.borrow().cluster
    }

    /// Ends its part with this log, across restarts too. The first reason stands.
    pub fn end(&self, end: End) {
        self.record.send_modify(|record| _ = record.end.get_or_insert(end));
    }

    /// Ends its part until it is restarted. The first reason stands.
    pub fn halt(&self, hold: Hold) {
        self.halted.send_modify(|halted| _ = halted.get_or_insert(hold));
    }

    pub fn is_only_voter(&self) -> bool {
        self.state.lock().membership.voter_ids().eq([self.me.id()])
    }

    /// This server as its log has it, if that is at another address.
    pub fn former_self(&self) -> Option<Member> {
        let listed = self.state.lock().membership.get_node(&self.me.id()).cloned();
        listed.filter(|listed| listed.peer_address != self.me.peer_address)
    }

    pub fn set_leader(&self, leader: Option<Leader>) {
        self.leader.send_if_modified(|known| {
            let term = |leader: &Option<Leader>| leader.as_ref().map(|leader| leader.term);
            if let Some(new) = leader.as_ref().filter(|_| term(known) != term(&leader)) {
                tracing::info!(term = new.term, "{} leads", new.member.name);
                self.elections.fetch_add(1, Ordering::Relaxed);
            }
            std::mem::replace(known, leader) != *known
        });
    }

    pub fn elections(&self) -> u64 {
        self.elections.load(Ordering::Relaxed)
    }

    /// Raft's word of a membership can come after the state that follows it has been published.
    pub fn latest_membership(&self) -> StoredMembership {
        let applied = self.session().map(|session| session.seating.borrow().membership.clone());
        let logged = self.state.lock().membership.clone();
        applied.ok().filter(|it| it.log_id() > logged.log_id()).unwrap_or(logged)
    }

    pub fn seats(&self) -> Vec<Seat> {
        let membership = self.latest_membership();
        let seat = |(id, member): (&ServerId, &Member)| Seat {
            member: member.clone(),
            voter: membership.voter_ids().any(|voter| voter == *id),
        };
        let mut seats: Vec<_> = membership.nodes().map(seat).collect();
        seats.sort_by(|a, b| a.member.name.cmp(&b.member.name));
        seats
    }

    /// Follows the log's membership, leaving alone the addresses that it has no news of.
    pub fn set_membership(&self, membership: &StoredMembership) {
        let state = &mut *self.state.lock();
        let before = std::mem::replace(&mut state.membership, membership.clone());
        state
            .directory
            .retain(|id, _| before.get_node(id).is_none() || membership.get_node(id).is_some());
        for (&id, member) in membership.nodes() {
            let moved = before.get_node(&id).is_some_and(|known| known != member);
            if moved || !state.directory.contains_key(&id) {
                state.directory.insert(id, member.clone());
            }
        }
    }

    pub fn learn(&self, member: Member) {
        self.state.lock().directory.insert(member.id(), member);
    }

    pub fn locate(&self, id: ServerId) -> Option<Member> {
        self.state.lock().directory.get(&id).cloned()
    }

    /// Fails if the server is now known elsewhere, so that whoever is at `address` no longer counts.
    pub fn check_address(&self, id: ServerId, address: &str) -> io::Result<()> {
        match self.state.lock().directory.get(&id).filter(|known| known.peer_address != address) {
            Some(known) => Err(io::Error::other(format!("{} has left {address}", known.name))),
            None => Ok(()),
        }
    }

    /// Every other server that this one has heard of.
    pub fn acquaintances(&self) -> Vec<Member> {
        let state = self.state.lock();
        state.directory.values().filter(|member| member.name != self.me.name).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use tailbound_transport::{Role, testing::TestAuthority};

    use super::*;
    use crate::{
        disk::{
            Folder,
            tests::{Sum, entry},
        },
        machine,
        raft_types::Entry,
    };

    #[tokio::test]
    async fn it_knows_of_the_members_that_it_has_applied_before_raft_reports_them() {
        let dir = tempfile::tempdir().unwrap();
        let [me, leader] = ["a", "b"].map(|name| Member { name: name.into(), ..Member::default() });
        let replica = Replica::new(&Config {
            dir: dir.path().into(),
            identity: TestAuthority::default().identity(Role::Server, &me.name),
            me,
            listen: ([127, 0, 0, 1], 0).into(),
            seeds: watch::channel(Seeds::default()).1,
            init: false,
        });
        let folder = Arc::new(Folder::lock(dir.path()).unwrap());
        let opened = Session::open(&replica, &folder, machine::watched::<Sum>().0).await;
        let (session, mut machine) = opened.unwrap();
        replica.set_session(Some(session));

        let members = BTreeMap::from([(leader.id(), leader.clone())]);
        let payload = EntryPayload::Membership(members.into());
        machine.apply_entry(Entry { payload, ..entry(1, 1, 0) }).unwrap();
        assert_eq!(replica.seats(), [Seat { member: leader, voter: true }]);
    }
}
