//! The evidence by which a host knows that a replica's folder still holds the replica's data.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tailbound_model::Version;

use crate::VolumeId;

/// What a host last knew of a replica's folder. It stores this in the folder, and then reports it, so
/// the folder's own is never behind the ledger's unless the disk has gone back.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seal {
    /// The last [`Evidence::accepted`] that was acted on. A copy that lacks it is of a history that
    /// the operator has given up, however far its generation has come.
    pub accepted: Version,
    /// Rises with each new seal.
    pub generation: u64,
    /// Each volume that the replica has had here, by name.
    pub volumes: BTreeMap<String, Trace>,
    /// The folder that it was made in, and so the job and the replica. Release 0.6 did not say.
    pub folder: Option<VolumeId>,
}

impl Seal {
    /// A volume that is in use gets a new seal this often, so that an older snapshot of it is known.
    /// That is one small entry in the log for each host with such volumes.
    pub const INTERVAL: Duration = Duration::from_secs(60);

    /// The later of two seals has the higher rank.
    pub fn rank(&self) -> (Version, u64) {
        (self.accepted, self.generation)
    }
}

/// What the ledger holds of one folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Evidence {
    /// The latest that its host has reported.
    pub seal: Option<Box<Seal>>,
    /// When an operator said to take the folder as it is, until a seal shows that this was done.
    pub accepted: Option<Version>,
}

impl Evidence {
    /// Whether `seal` was made for another folder than `id`, which had the `earlier` serials. It then says
    /// nothing of this replica, however high it ranks.
    ///
    /// One without a name is another's if it tells of none of the volumes that the known seal does, unless
    /// an operator has had them replaced.
    pub fn disowns(&self, seal: &Seal, id: &VolumeId, earlier: &[u64]) -> bool {
        match (&seal.folder, &self.seal) {
            (Some(it), _) => it != id && !(it.has_replica_of(id) && earlier.contains(&it.serial)),
            (None, None) => false,
            (None, Some(known)) => {
                let is_same = |(name, then): (&String, &Trace)| {
                    seal.volumes.get(name).is_some_and(|now| !now.root.is_other_than(&then.root))
                };
                !(known.volumes.is_empty()
                    || known.volumes.iter().any(is_same)
                    || self.accepted == Some(seal.accepted))
            }
        }
    }
}

/// One volume in a [`Seal`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Trace {
    /// Which folder it was.
    pub root: FolderId,
    /// Whether it had a disk of its own.
    pub is_mount: bool,
    /// What was in it.
    pub holds: Holds,
}

/// What a volume is known to hold. Only the last two are said of one that no task may have written to since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Holds {
    /// It may be empty, since its own program empties it.
    #[default]
    Anything,
    /// Some files.
    Files,
    /// Nothing, as long as its folder's inode was last changed at this Unix nanosecond.
    NothingSince(u64),
    /// These files and no others.
    Exactly(Listing),
    /// It was found emptied, so whatever appears in it is somebody's copy, which may not be whole.
    Lost,
}

/// Sums up a volume's files without reading them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listing {
    /// How many plain files it has.
    pub files: u64,
    /// Their total length.
    pub bytes: u64,
    /// Over every path and type, and each plain file's length and time of modification.
    pub digest: u64,
}

/// What a folder keeps through a reboot and a copy lacks, as far as its file system tells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FolderId {
    /// When it was made, from the Unix epoch.
    pub born: Option<Duration>,
    /// Its inode's number.
    pub inode: Option<u64>,
    /// Its file system's id, if that lasts. Disks that were formatted in one second differ only in this.
    pub disk: Option<u64>,
}

impl FolderId {
    /// Whether the two are known to differ. The inode comes second, since the first folders of any two
    /// disks have the same ones.
    pub fn is_other_than(&self, other: &Self) -> bool {
        let by_birth = self.born.zip(other.born).map(|(own, other)| own != other);
        by_birth.or(self.inode.zip(other.inode).map(|(own, other)| own != other)) == Some(true)
            || self.disk.zip(other.disk).is_some_and(|(own, other)| own != other)
    }
}

#[test]
fn a_folder_is_known_by_its_birth_and_only_failing_that_by_its_inode() {
    let id = |(born, inode): (Option<u64>, _)| FolderId {
        born: born.map(Duration::from_secs),
        inode,
        disk: None,
    };
    for (then, now, is_copy) in [
        ((Some(5), Some(2)), (Some(5), Some(3)), false),
        ((Some(5), Some(2)), (Some(6), Some(2)), true),
        ((None, Some(2)), (Some(6), Some(2)), false),
        ((Some(5), Some(2)), (None, Some(3)), true),
        ((None, None), (None, None), false),
    ] {
        assert_eq!(id(now).is_other_than(&id(then)), is_copy, "{then:?} {now:?}");
    }
}

#[test]
fn folders_of_one_birth_differ_by_their_disks_if_both_are_known() {
    let on = |disk| FolderId { born: Some(Duration::from_secs(5)), inode: Some(2), disk };
    assert_eq!(
        [Some(1), Some(2), None].map(|it| on(it).is_other_than(&on(Some(1)))),
        [false, true, false]
    );
}
