//! The lasting folders of replicas.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tailbound_model::{JobKey, Mono, Version};

/// The folder that holds all the volumes of one replica. Its text is the folder's name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VolumeId {
    /// A name outlives its job's id.
    pub job: JobKey,
    /// The replica's position in the job.
    pub replica: u32,
    /// The Unix millisecond of its creation. It sets a folder apart from any that the same replica
    /// had before, in this cluster or another.
    pub serial: u64,
}

impl VolumeId {
    /// Whether both are folders of one replica.
    pub fn has_replica_of(&self, other: &Self) -> bool {
        (&self.job, self.replica) == (&other.job, other.replica)
    }
}

impl fmt::Display for VolumeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.job.file_name(), self.replica, self.serial)
    }
}

impl FromStr for VolumeId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let mut parts = text.rsplitn(3, '.');
        let mut read = || {
            let (serial, replica) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some(Self { job: JobKey::from_file_name(parts.next()?).ok()?, replica, serial })
        };
        read().filter(|id| id.to_string() == text).ok_or(())
    }
}

/// The folder that a task is given.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeUse {
    /// Which.
    pub id: VolumeId,
    /// Whether it may hold data. If so, an empty one must never be made in its place.
    pub must_exist: bool,
    /// Earlier serials under which a folder that an operator copied here may still lie, newest first.
    #[serde(default)]
    pub moved_from: Vec<u64>,
    /// The cluster was restored, and a newer copy may exist. A process goes on, but none is launched.
    #[serde(default)]
    pub held: bool,
    /// Set from a move until a task has run on the copy.
    #[serde(default)]
    pub source: Option<Source>,
    /// What the folder must agree with.
    #[serde(default)]
    pub evidence: crate::Evidence,
}

/// An order to delete a folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    /// Which.
    pub id: VolumeId,
    /// The last [`Holdings::question`] that the servers have had. The order stood after that.
    pub answers: Mono,
}

/// An order to checksum the source of a move.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReadOrder {
    /// The folder.
    pub id: VolumeId,
    /// When the move was last ordered. A reading that began before that does not answer this order.
    pub ordered: Version,
    /// What the folder must agree with.
    #[serde(default)]
    pub evidence: crate::Evidence,
}

/// What the copy that a move names must be equal to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    /// The old host is reading its folder, and nothing is launched meanwhile.
    Reading,
    /// The old host's folder holds this.
    Read(Checksums),
    /// The old host cannot say, for this reason. Nothing is launched until an operator decides.
    Unreadable(String),
    /// An operator has said to take the copy as it is.
    Unverified,
    /// It is no copy, but a spare that was chosen where it lies. Its host is told of no source, and so
    /// checks it against its seal as at any start.
    InPlace,
}

/// What each volume of one replica holds, by name.
pub type Checksums = BTreeMap<String, Checksum>;

/// Identifies the contents of a volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checksum {
    /// Over its sorted paths, with their types, permissions, link targets and bytes.
    pub sha256: String,
    /// How many plain files it has, which helps an operator to find a difference.
    pub files: u64,
    /// Their total length.
    pub bytes: u64,
}

/// What a host knows of the folders on its disk. One that it does not list may still exist.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holdings {
    /// The epoch of the assignment that it holds.
    pub epoch: u64,
    /// The path of the folder that holds them. It is empty if the host has no place for any.
    pub parent: String,
    /// The mark that it leaves in a folder when it runs a task there, which stands for the authority.
    pub cluster: String,
    /// Those that it sees, in order.
    pub volumes: Vec<VolumeId>,
    /// Those of them that have another mark, each with that mark, which is empty if there is none.
    pub foreign: Vec<(VolumeId, String)>,
    /// Those that it was told to delete, and knows to be gone.
    pub deleted: Vec<VolumeId>,
    /// Those on which a task's process lived when the host first heard of this epoch.
    pub running: Vec<VolumeId>,
    /// Those on which a task that is not in its assignment still has a process.
    pub lingering: Vec<VolumeId>,
    /// Those that a task has run on since some restore, each with the last epoch in which one did.
    pub used_in: Vec<(VolumeId, u64)>,
    /// When it last asked whether its orders to delete still stand, by its own clock.
    pub question: Mono,
    /// Where the disk that holds `parent` is mounted. Earlier releases did not say.
    #[serde(default)]
    pub mount_point: String,
    /// Those that are empty and have nothing mounted on them, and so may be waiting for their disks.
    #[serde(default)]
    pub bare: Vec<VolumeId>,
}

/// Where a host last said that it keeps its volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolumeDisk {
    /// See [`Holdings::parent`].
    pub parent: String,
    /// See [`Holdings::mount_point`].
    pub mount_point: String,
}
