//! Beginning a history: a new cluster, or one restored from a backup or a survivor's disk.

use std::{
    collections::BTreeMap,
    fs,
    net::{TcpStream, ToSocketAddrs},
    path::{Path, PathBuf},
    time::Duration,
};

use openraft::{RaftLogReader, storage::RaftStateMachine};
use tailbound_model::Version;
use tailbound_transport::clock;

use crate::{
    Applied, Member, StateMachine, StorageError,
    disk::{Disk, Folder, Image, Record},
    machine::{self, Machine},
    member::ClusterId,
    raft_types::{LogId, SnapshotMeta, StoredMembership, Vote},
};

/// Where a restored cluster's state comes from.
#[derive(Clone, Debug)]
pub enum Source {
    /// A file written by [`crate::Consensus::backup`].
    Backup(PathBuf),
    /// The folder's own snapshot and its whole log, whose end may have been committed elsewhere.
    OwnData,
}

/// What a restored cluster does about the servers of the one that it came from. Either way, one
/// that calls a server of the new cluster stops for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldServers {
    /// It never calls them, so it can be a rehearsal. It takes the address of one only if the
    /// others are down.
    LeaveAlone,
    /// It calls each until it has stopped it.
    Stop,
}

/// Makes `dir` the only member of a cluster in a new epoch, and returns the restored state, as
/// `amend` left it.
///
/// No server may be running in `dir`, whose previous contents are kept in `dir/replaced`. This blocks.
pub fn restore<S: StateMachine>(
    dir: &Path,
    source: &Source,
    me: &Member,
    old: OldServers,
    amend: impl FnOnce(&mut S),
) -> Result<Applied<S>, StorageError> {
    let folder = Folder::lock(dir)?;
    let Image { epoch, meta, mut state } = match source {
        Source::Backup(path) => {
            Image::<S>::decode(path, &fs::read(path).map_err(StorageError::io(path))?)?
        }
        Source::OwnData => salvage(&folder)?,
    };
    let local = folder.record().unwrap_or_default();
    // The clock keeps the epoch above those of earlier restores, of which a backup knows nothing.
    let known = epoch.max(local.cluster.map_or(0, |cluster| cluster.epoch));
    let epoch = (known + 1).max(clock::wall().0);
    state.begin_epoch(epoch);
    amend(&mut state);

    let version = Version { epoch, index: meta.last_log_id.map_or(0, |last| last.index) + 1 };
    let members = meta.last_membership.nodes().map(|(_, member)| member.clone());
    let mut predecessors: Vec<_> = members.chain(local.peers).collect();
    let is_me = |member: &Member| member.peer_address == me.peer_address;
    let takes_an_address = predecessors.iter().any(is_me);
    predecessors.retain(|member| !is_me(member));
    if old == OldServers::LeaveAlone {
        // They would call this address, and stop.
        let running = predecessors.drain(..).find(|member| takes_an_address && listens(member));
        running.map_or(Ok(()), |member| Err(StorageError::OldServerRuns(member.name)))?;
    }
    begin(&folder, me, version, state.clone(), predecessors)?;
    Ok(Applied { version, state })
}

fn listens(server: &Member) -> bool {
    let mut addresses = server.peer_address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, Duration::from_secs(1)).is_ok())
}

/// Makes `folder` the only member of a new cluster.
pub(crate) fn init<S: StateMachine>(folder: &Folder, me: &Member) -> Result<(), StorageError> {
    begin(folder, me, Version { epoch: 0, index: 1 }, S::default(), Vec::new())
}

fn begin<S: StateMachine>(
    folder: &Folder,
    me: &Member,
    version: Version,
    state: S,
    predecessors: Vec<Member>,
) -> Result<(), StorageError> {
    let record = Record {
        owner: me.name.clone(),
        cluster: Some(ClusterId { epoch: version.epoch, nonce: rand::random() }),
        joined: true,
        predecessors,
        ..Record::default()
    };
    folder.begin_history(&record, &image(version, vec![me.clone()], state))
}

/// A snapshot that belongs to no leader's term.
pub(crate) fn image<S>(version: Version, voters: Vec<Member>, state: S) -> Image<S> {
    let last_log_id = Some(LogId::new(Vote::new(0, 0).leader_id, version.index));
    let voters: BTreeMap<_, _> = voters.into_iter().map(|member| (member.id(), member)).collect();
    let last_membership = StoredMembership::new(last_log_id, voters.into());
    Image { epoch: version.epoch, meta: SnapshotMeta { last_log_id, last_membership }, state }
}

fn salvage<S: StateMachine>(folder: &Folder) -> Result<Image<S>, StorageError> {
    let Disk { mut log, snapshots, .. } = folder.open()?;
    let (empty, applied) = machine::watched::<S>();
    let mut machine = Machine::new(empty, snapshots.clone());
    let replay = async {
        let Some((meta, data)) = snapshots.current() else { return Ok(None) };
        machine.install_snapshot(&meta, data).await?;
        let start = meta.last_log_id.map_or(0, |last| last.index + 1);
        for entry in log.try_get_log_entries(start..).await? {
            machine.apply_entry(entry)?;
        }
        machine.publish();
        machine.applied_state().await.map(Some)
    };
    // A thread of its own, since the caller may already be inside a runtime.
    let replayed = std::thread::scope(|scope| {
        let run = || tokio::runtime::Builder::new_current_thread().build()?.block_on(replay);
        scope.spawn(run).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    log.close();
    let (last_log_id, last_membership) = replayed
        .map_err(StorageError::io(folder.path()))?
        .ok_or_else(|| StorageError::Empty(folder.path().into()))?;
    let Applied { version, state } = applied.borrow().clone();
    Ok(Image { epoch: version.epoch, meta: SnapshotMeta { last_log_id, last_membership }, state })
}
