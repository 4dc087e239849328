//! Beginning a history: a new cluster, or one restored from a backup or a survivor's disk.

use std::{
    collections::BTreeMap,
    fs,
    net::{TcpStream, ToSocketAddrs},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use openraft::{RaftLogReader, storage::RaftStateMachine};
use tailbound_model::Version;
use tailbound_transport::clock;

use crate::{
    Applied, Member, StateMachine, StorageError,
    disk::{Disk, Folder, Image, Log, Record, Snapshots, open_state},
    machine::{self, Machine},
    member::ClusterId,
    raft_types::{LogId, SnapshotMeta, StoredMembership, Vote},
    removals::{Departures, Removals},
};

/// Where a new cluster's first membership stands.
pub(crate) const FOUNDING: Version = Version { epoch: 0, index: 1 };

/// Where a restored cluster's state comes from.
#[derive(Clone, Debug)]
pub enum Source {
    /// A file written by [`crate::Consensus::backup`], or a state that a replica has kept aside.
    Backup(PathBuf),
    /// The folder's own snapshot and its whole log, whose end may have been committed elsewhere.
    OwnData,
}

/// What a restore does about the servers of the cluster that its data came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldServers {
    /// It is refused while one of them runs, and stops none.
    MustBeDown,
    /// Once started, it calls each until it has stopped it.
    Stop,
    /// It ignores them. The caller must see to it that the two clusters cannot talk.
    LeaveAlone,
    /// It does as the restore that made the folder was ordered to.
    AsBefore,
}

/// An order to restore.
#[derive(Clone, Debug)]
pub struct Restore {
    /// Where the state comes from.
    pub source: Source,
    /// What becomes of the servers that it names.
    pub old_servers: OldServers,
    /// An epoch that the new one must exceed, besides those in the source and in the folder.
    pub after_epoch: u64,
}

/// Makes `dir` the only member of a cluster in a new epoch, and returns the restored state, as
/// `amend` left it.
///
/// No server may be running in `dir`, whose previous contents are kept aside in it. This blocks.
pub fn restore<S: StateMachine>(
    dir: &Path,
    order: &Restore,
    me: &Member,
    amend: impl FnOnce(&mut S),
) -> Result<Applied<S>, StorageError> {
    let folder = Folder::lock(dir)?;
    let Image { epoch, meta, mut state, .. } = match &order.source {
        Source::Backup(path) => open_backup::<S>(path)?,
        Source::OwnData => salvage(folder.path(), folder.open_data()?)?,
    };
    let local = folder.record().unwrap_or_default();
    // The clock keeps the epoch above those of earlier restores, of which a backup knows nothing.
    let known = epoch.max(local.cluster.map_or(0, |cluster| cluster.epoch)).max(order.after_epoch);
    let epoch = known.saturating_add(1).max(clock::wall().0);
    state.begin_epoch(epoch);
    amend(&mut state);

    let version = Version { epoch, index: meta.last_log_id.map_or(0, |last| last.index) + 1 };
    let members = meta.last_membership.nodes().map(|(_, member)| member.clone());
    let mut old: Vec<_> = members.chain(local.peers.clone()).collect();
    let record = match order.old_servers {
        OldServers::MustBeDown => match old.into_iter().find(listens) {
            Some(running) => return Err(StorageError::OldServerRuns(running.name)),
            None => Record::default(),
        },
        OldServers::Stop => {
            old.retain(|member| member.peer_address != me.peer_address);
            Record { predecessors: old, stops_old_servers: true, ..Record::default() }
        }
        OldServers::LeaveAlone => Record::default(),
        OldServers::AsBefore => {
            let Record { predecessors, stops_old_servers, .. } = local;
            Record { predecessors, stops_old_servers, ..Record::default() }
        }
    };
    begin(&folder, me, version, state.clone(), record)?;
    Ok(Applied { version, state })
}

/// The epoch and the state that a [`Source::Backup`] holds. This blocks.
pub fn read_backup<S: StateMachine>(path: &Path) -> Result<(u64, S), StorageError> {
    open_backup(path).map(|image| (image.epoch, image.state))
}

fn open_backup<S: StateMachine>(path: &Path) -> Result<Image<S>, StorageError> {
    match path.is_dir() {
        true => salvage(path, open_state(path)?),
        false => Image::decode(path, &fs::read(path).map_err(StorageError::io(path))?),
    }
}

/// The server whose folder `dir` is, and the last entry that it knows to be committed, if the folder
/// is whole and belongs to a cluster. No server may be running in it. This blocks.
pub fn inspect(dir: &Path) -> Option<(String, Version)> {
    let Disk { record, log, .. } = dir.exists().then(|| Folder::lock(dir).ok())??.open().ok()?;
    log.close();
    let (epoch, index) = (record.cluster?.epoch, log.marks().committed?.index);
    Some((record.owner, Version { epoch, index }))
}

fn listens(server: &Member) -> bool {
    let mut addresses = server.peer_address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, Duration::from_secs(1)).is_ok())
}

/// Makes `folder` the only member of a new cluster.
pub(crate) fn init<S: StateMachine>(folder: &Folder, me: &Member) -> Result<(), StorageError> {
    begin(folder, me, FOUNDING, S::default(), Record::default())
}

fn begin<S: StateMachine>(
    folder: &Folder,
    me: &Member,
    version: Version,
    state: S,
    record: Record,
) -> Result<(), StorageError> {
    let record = Record {
        owner: me.name.clone(),
        cluster: Some(ClusterId::begin(version.epoch)),
        joined: true,
        ..record
    };
    folder.begin_history(&record, &image(version, vec![me.clone()], state))
}

/// A snapshot that belongs to no leader's term.
pub(crate) fn image<S>(version: Version, voters: Vec<Member>, state: S) -> Image<S> {
    let last_log_id = Some(LogId::new(Vote::new(0, 0).leader_id, version.index));
    let voters: BTreeMap<_, _> = voters.into_iter().map(|member| (member.id(), member)).collect();
    let last_membership = StoredMembership::new(last_log_id, voters.into());
    let meta = SnapshotMeta { last_log_id, last_membership };
    Image {
        epoch: version.epoch,
        meta,
        removals: Removals::default(),
        departures: Departures::new(),
        state,
    }
}

fn salvage<S: StateMachine>(
    path: &Path,
    (mut log, snapshots): (Log, Arc<Snapshots>),
) -> Result<Image<S>, StorageError> {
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
        .map_err(StorageError::io(path))?
        .ok_or_else(|| StorageError::Empty(path.into()))?;
    let Applied { version, state } = applied.borrow().clone();
    let meta = SnapshotMeta { last_log_id, last_membership };
    Ok(Image {
        epoch: version.epoch,
        meta,
        removals: Removals::default(),
        departures: Departures::new(),
        state,
    })
}
