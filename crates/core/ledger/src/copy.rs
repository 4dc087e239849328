//! One folder of one replica, and the states that it goes through.
//!
//! ```text
//!  created --> Current <--> ScaledAway          on the old host of a move:
//!                 ^
//!  moved --> Arriving                           Source --(a task runs on the equal copy)--> Unused
//!                 ^                               |
//!  restored --> Unconfirmed                       +--(any other end of the move)--> Spare
//! ```
//!
//! An order to remove leads to `Removing`, and a restore takes every reason to delete away again.

use serde::{Deserialize, Serialize};
use tailbound_model::Version;
use tailbound_wire::{Evidence, Source, VolumeId};

use crate::HostId;

/// One replica's volumes on one host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Volume {
    /// The folder.
    pub id: VolumeId,
    /// Where it is.
    pub host: HostId,
    /// The volumes that any version of the job has had in it, in order.
    pub names: Vec<String>,
    pub(crate) on_disk: OnDisk,
    pub(crate) state: CopyState,
    /// The last epoch in which a task is known to have run on it, or on a folder that it replaced.
    /// Serials order the folders of one history only: after a restore a replica may go on under a low one.
    pub(crate) used_in: u64,
    /// What its host must find in it.
    #[serde(default)]
    pub(crate) evidence: Evidence,
    /// Whether its host once had it, and has since listed its folders without it.
    #[serde(default)]
    pub is_missing: bool,
}

/// What its host is known to have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum OnDisk {
    /// Nothing yet, so it may make an empty folder.
    Unmade,
    /// The folder, under its own name.
    Made,
    /// An operator's copy, which may still lie under these earlier serials, newest first.
    Copied(Vec<u64>),
}

/// What a folder is to its replica. A replica has at most one in the first four states, its home.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum CopyState {
    /// It holds the replica's latest data.
    Current,
    /// The same, but a user has lowered the job's count past this replica.
    ScaledAway,
    /// A move has named it, and no task is known to have run on it.
    Arriving(Move),
    /// It has not been used since a restore, so a newer copy may exist. It may also be arriving.
    Unconfirmed(Option<Move>),
    /// The home is arriving, and is to be verified against this. If it `is_removed`, it goes after that.
    Source { is_removed: bool },
    /// It may hold data that no other folder has, so only an order that names it deletes it.
    Spare,
    /// The replica has run on a verified copy of it, or an operator has abandoned it.
    Unused,
    /// Its host is told to delete it.
    Removing,
}

/// A move that has not ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Move {
    /// The serial and host of the folder that was copied, unless it was chosen where it lay.
    pub from: Option<(u64, HostId)>,
    pub source: Source,
    /// When it was last ordered. Earlier formats did not say.
    #[serde(default)]
    pub ordered: Version,
}

/// What a [`Volume`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VolumeRole {
    /// The replica runs here or nowhere. It has at most one such.
    Home,
    /// The replica has left it behind, or its host found it.
    Spare,
    /// It was removed, and its host has yet to delete it.
    Removing,
}

impl Volume {
    /// What it is for.
    pub fn role(&self) -> VolumeRole {
        use CopyState::*;
        match self.state {
            Current | ScaledAway | Arriving(_) | Unconfirmed(_) => VolumeRole::Home,
            Source { is_removed: false } | Spare | Unused => VolumeRole::Spare,
            Source { is_removed: true } | Removing => VolumeRole::Removing,
        }
    }

    /// Whether `volume remove --unused` takes it.
    pub fn is_unused(&self) -> bool {
        use CopyState::*;
        matches!(self.state, ScaledAway | Source { is_removed: false } | Unused)
    }

    /// Whether a move has named it, and no task is known to have run on it.
    pub fn is_arriving(&self) -> bool {
        self.arrival().is_some()
    }

    /// Whether it is arriving, and will be compared with nothing.
    pub fn is_unverified(&self) -> bool {
        self.arrival().is_some_and(|it| it.source == Source::Unverified)
    }

    /// Whether it only turned up on its host, and no task of this ledger was ever given it.
    pub(crate) fn was_found(&self) -> bool {
        self.names.is_empty()
    }

    pub(crate) fn is_unconfirmed(&self) -> bool {
        matches!(self.state, CopyState::Unconfirmed(_))
    }

    pub(crate) fn arrival(&self) -> Option<&Move> {
        match &self.state {
            CopyState::Arriving(arrival) | CopyState::Unconfirmed(Some(arrival)) => Some(arrival),
            _ => None,
        }
    }

    /// Whether a move that has not ended copied it from `source`.
    pub(crate) fn is_copy_of(&self, source: &Volume) -> bool {
        self.arrival().is_some_and(|it| it.from == Some((source.id.serial, source.host)))
    }

    pub(crate) fn moved_from(&self) -> &[u64] {
        match &self.on_disk {
            OnDisk::Copied(serials) => serials,
            OnDisk::Unmade | OnDisk::Made => &[],
        }
    }

    /// The names under which its host may have it, newest first.
    pub(crate) fn folders(&self) -> impl Iterator<Item = VolumeId> {
        let serials = std::iter::once(&self.id.serial).chain(self.moved_from());
        serials.map(|&serial| VolumeId { serial, ..self.id.clone() })
    }

    /// The name under which its host is taken to have it, which tells how recent its data is.
    pub(crate) fn folder(&self) -> VolumeId {
        self.folders().last().unwrap_or_else(|| self.id.clone())
    }

    pub(crate) fn in_state(&self, state: CopyState) -> Self {
        Self { state, ..self.clone() }
    }

    /// This home, with its move changed or ended.
    pub(crate) fn with_arrival(&self, arrival: Option<Move>) -> Self {
        self.in_state(match arrival {
            arrival if self.is_unconfirmed() => CopyState::Unconfirmed(arrival),
            Some(arrival) => CopyState::Arriving(arrival),
            None => CopyState::Current,
        })
    }

    /// This folder, taken for its replica's latest data if a restore had left that in doubt.
    pub(crate) fn confirmed(&self) -> Self {
        match &self.state {
            CopyState::Unconfirmed(arrival) => {
                self.in_state(arrival.clone().map_or(CopyState::Current, CopyState::Arriving))
            }
            _ => self.clone(),
        }
    }

    /// This folder after a restore. Anything may have happened to it since the backup.
    pub(crate) fn restored(&self) -> Self {
        self.unaccepted().in_state(match self.role() {
            VolumeRole::Home => CopyState::Unconfirmed(self.arrival().cloned()),
            VolumeRole::Spare | VolumeRole::Removing => CopyState::Spare,
        })
    }

    /// Without an operator's word, which was for the files that it had then.
    pub(crate) fn unaccepted(&self) -> Self {
        Self { evidence: Evidence { accepted: None, ..self.evidence.clone() }, ..self.clone() }
    }
}
