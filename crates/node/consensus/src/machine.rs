//! The caller's state machine, and its adapter to openraft.

use std::{any::Any, io, path::Path, sync::Arc, time::Instant};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::SnapshotOf,
};
use serde::{Serialize, de::DeserializeOwned};
use tailbound_model::Version;
use tokio::{sync::watch, task::spawn_blocking};

use crate::{
    StorageError,
    disk::{Image, SnapshotData, Snapshots},
    raft_types::{
        COMMAND_MARK, Entry, LogId, Output, SnapshotMeta, StoredMembership, Types, entry_bytes,
        position,
    },
    removals::{self, Departures, Removals},
};

/// What the cluster replicates. It is cloned after every batch of entries, so cloning must be cheap.
pub trait StateMachine:
    Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static
{
    /// A change to the state.
    type Command: Serialize + DeserializeOwned;
    /// What the proposer of a command learns.
    type Output: Send + Sync + 'static;

    /// Applies the command at `index`, identically on every replica. Indexes rise, with gaps.
    fn apply(&mut self, index: u64, command: &Self::Command) -> Self::Output;

    /// Tells a restored state its new epoch. A new cluster is in epoch 0.
    fn begin_epoch(&mut self, epoch: u64);

    /// The index of the last entry that took something out of the state which must not stay on the
    /// disk, or 0. Each replica then soon rewrites its files without the entries up to there.
    fn erased_at(&self) -> u64 {
        0
    }

    /// Fails if this program cannot apply a command to the state as the other replicas do. The replica
    /// then stops.
    fn check_version(&self) -> io::Result<()> {
        Ok(())
    }

    /// Reads the state in a snapshot or backup from before fields were numbered.
    fn decode_earlier(format: u32, _state: &[u8]) -> io::Result<Self> {
        Err(io::Error::other(format!("it has format {format}")))
    }

    /// Applies a command of such a format, with its mark. None follows a command of today's format,
    /// and nobody waits for its output.
    fn apply_earlier(&mut self, _index: u64, _command: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// The state after some prefix of the log.
#[derive(Clone, Debug, Default)]
pub struct Applied<S> {
    /// The last entry that it reflects.
    pub version: Version,
    /// The state.
    pub state: S,
}

/// A state machine and its watchers, with the type erased so that openraft is compiled once.
pub(crate) trait Replicated: Send + Sync {
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Box<dyn Any + Send + Sync>>;
    fn publish(&self, version: Version);
    fn erased_at(&self) -> u64;
    fn duplicate(&self) -> Box<dyn Replicated>;
    fn save(&self, to: &Snapshots, header: Image<()>) -> io::Result<SnapshotData>;
    fn load(&self, path: &Path, bytes: &[u8]) -> Result<Image<Box<dyn Replicated>>, StorageError>;
}

#[derive(Clone)]
struct Watched<S> {
    state: S,
    watchers: watch::Sender<Applied<S>>,
}

/// An empty state, and a watch of what it and its duplicates go on to apply.
pub(crate) fn watched<S: StateMachine>() -> (Box<dyn Replicated>, watch::Receiver<Applied<S>>) {
    let (watchers, applied) = watch::channel(Applied::default());
    (Box::new(Watched { state: S::default(), watchers }), applied)
}

impl<S: StateMachine> Watched<S> {
    fn apply_current(
        &mut self,
        index: u64,
        command: &[u8],
    ) -> io::Result<Box<dyn Any + Send + Sync>> {
        let output = self.state.apply(index, &tailbound_codec::decode_whole(command)?);
        // The command may have raised the version.
        self.state.check_version()?;
        Ok(Box::new(output))
    }
}

impl<S: StateMachine> Replicated for Watched<S> {
    fn apply(&mut self, index: u64, command: &[u8]) -> io::Result<Box<dyn Any + Send + Sync>> {
        let output: io::Result<Box<dyn Any + Send + Sync>> = match command {
            [COMMAND_MARK, command @ ..] => self.apply_current(index, command),
            _ => self.state.apply_earlier(index, command).map(|()| Box::new(()) as _),
        };
        output.map_err(|error| {
            io::Error::other(format!("entry {index} is from another version of Tailbound: {error}"))
        })
    }

    fn publish(&self, version: Version) {
        // Storage that is reopened after a failure replays entries that watchers have seen.
        if version > self.watchers.borrow().version {
            self.watchers.send_replace(Applied { version, state: self.state.clone() });
        }
    }

    fn erased_at(&self) -> u64 {
        self.state.erased_at()
    }

    fn duplicate(&self) -> Box<dyn Replicated> {
        Box::new(self.clone())
    }

    fn save(&self, to: &Snapshots, header: Image<()>) -> io::Result<SnapshotData> {
        to.write(&header.map(|()| &self.state))
    }

    fn load(&self, path: &Path, bytes: &[u8]) -> Result<Image<Box<dyn Replicated>>, StorageError> {
        let watchers = self.watchers.clone();
        Ok(Image::decode(path, bytes)?.map(|state| Box::new(Self { state, watchers }) as _))
    }
}

/// What the applied entries say of the servers.
#[derive(Default)]
pub(crate) struct Seating {
    pub membership: StoredMembership,
    pub removals: Removals,
    pub departures: Departures,
}

/// The state lives in memory. A restart loads the snapshot and replays the log after it.
pub(crate) struct Machine {
    state: Box<dyn Replicated>,
    epoch: u64,
    meta: SnapshotMeta,
    removals: Removals,
    departures: Departures,
    seating: watch::Sender<Seating>,
    snapshots: Arc<Snapshots>,
}

impl Machine {
    pub fn new(empty: Box<dyn Replicated>, snapshots: Arc<Snapshots>) -> Self {
        Self {
            state: empty,
            epoch: 0,
            meta: SnapshotMeta::default(),
            removals: Removals::default(),
            departures: Departures::new(),
            seating: watch::Sender::default(),
            snapshots,
        }
    }

    /// It is never behind the published state.
    pub fn seating(&self) -> watch::Receiver<Seating> {
        self.seating.subscribe()
    }

    pub fn apply_entry(&mut self, entry: Entry) -> io::Result<Output> {
        self.meta.last_log_id = Some(entry.log_id);
        let (bytes, began) = (entry_bytes(&entry), Instant::now());
        let value = match entry.payload {
            EntryPayload::Blank => None,
            EntryPayload::Normal(command) => match removals::removed_by(&command) {
                Some(server) => {
                    self.removals.note(server, position(&entry.log_id));
                    let member = self.meta.last_membership.get_node(&server).cloned();
                    self.departures.extend(member.map(|it| (server, (it, entry.log_id.index))));
                    self.publish_seating();
                    None
                }
                None => Some(self.state.apply(entry.log_id.index, &command.0)?),
            },
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                self.publish_seating();
                None
            }
        };
        self.snapshots.note_applied(bytes, began.elapsed());
        Ok(Output { value })
    }

    pub fn publish(&self) {
        if let Some(last) = self.meta.last_log_id {
            self.state.publish(Version { epoch: self.epoch, index: last.index });
            self.snapshots.note_erased(self.state.erased_at());
        }
    }

    fn publish_seating(&self) {
        let (membership, removals) = (self.meta.last_membership.clone(), self.removals.clone());
        let departures = self.departures.clone();
        self.seating.send_replace(Seating { membership, removals, departures });
    }

    fn duplicate(&self) -> Self {
        Self {
            state: self.state.duplicate(),
            epoch: self.epoch,
            meta: self.meta.clone(),
            removals: self.removals.clone(),
            departures: self.departures.clone(),
            seating: self.seating.clone(),
            snapshots: self.snapshots.clone(),
        }
    }
}

type Snapshot = SnapshotOf<Types, SnapshotData>;

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<Entries>(&mut self, mut entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut replies = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            let output = self.apply_entry(entry)?;
            replies.extend(responder.map(|responder| (responder, output)));
            // A long replay must not keep heartbeats from this thread.
            tokio::task::consume_budget().await;
        }
        // A proposer that hears back must find its write in the watched state.
        self.publish();
        for (responder, output) in replies {
            responder.send(output);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.snapshots.note_covered();
        self.duplicate()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let mut next = self.duplicate();
        next.meta = meta.clone();
        *self = spawn_blocking(move || -> io::Result<_> {
            let bytes = next.snapshots.read(&data)?;
            let image = next.state.load(next.snapshots.path(), &bytes)?;
            (next.state, next.epoch, next.removals) = (image.state, image.epoch, image.removals);
            next.departures = image.departures;
            if next.snapshots.current().is_none_or(|(held, _)| held != next.meta) {
                next.snapshots.write_copy(&next.meta, &bytes)?;
            }
            Ok(next)
        })
        .await??;
        self.publish_seating();
        self.snapshots.note_covered();
        self.publish();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.current().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Self { state, epoch, meta, removals, departures, snapshots, .. } = self.duplicate();
        spawn_blocking(move || {
            let header = Image { epoch, meta: meta.clone(), removals, departures, state: () };
            Ok(Snapshot { snapshot: state.save(&snapshots, header)?, meta })
        })
        .await?
    }
}
