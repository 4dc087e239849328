//! Whether a replica's folder still holds the replica's data.
//!
//! No mark can lie inside a volume, since programs such as `initdb` want it empty. So a host compares what
//! it sees with the latest [`Seal`], which the ledger holds too.

use std::collections::BTreeMap;

use tailbound_wire::{FolderId, Holds, Listing, Seal, Trace, VolumeId};

/// A volume as a host finds it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sight {
    /// Which folder it is.
    pub root: FolderId,
    /// Whether it has a disk of its own.
    pub is_mount: bool,
    /// If it is empty, the Unix nanosecond at which its folder's inode last changed.
    pub empty_since: Option<u64>,
    /// Present if all of it was walked.
    pub listing: Option<Listing>,
}

/// The volumes that were looked for, by name. One that is not there is `None`.
pub type Sights = BTreeMap<String, Option<Sight>>;

/// The seals that a folder is judged by.
#[derive(Clone, Debug, Default)]
pub struct Known {
    /// The replica's latest that is known anywhere.
    pub latest: Option<Seal>,
    /// The one in the folder, if that is the replica's.
    pub own: Option<Seal>,
    /// The one in the folder, if it was made for another.
    pub foreign: Option<Seal>,
}

/// Why a volume is not known to hold its replica's data.
#[derive(Clone, Debug, PartialEq)]
pub enum Doubt {
    /// It lies beside the seal of another folder, which has this name.
    Foreign(Option<VolumeId>),
    /// Its folder is gone.
    Missing,
    /// It had a disk of its own, and this is what lies beneath.
    Unmounted,
    /// The replica has run since the seal beside it was made.
    Outdated,
    /// It is another folder than the one in use, and there is no listing to compare it with.
    Replaced,
    /// Its files have gone, and no host saw its program delete them.
    Emptied,
    /// It was emptied, and has files again.
    Refilled,
    /// It had the first listing when its task ended, and has the second.
    Changed(Listing, Listing),
}

impl Doubt {
    /// Says it of the volume at `path`.
    pub fn describe(&self, path: &str) -> String {
        match self {
            Self::Foreign(Some(VolumeId { job, replica, serial })) => format!(
                "{path} is another folder's: it was sealed as copy {serial} of replica {replica} of {job}"
            ),
            Self::Foreign(None) => format!("{path} is another folder's: it came with another seal"),
            Self::Missing => format!("its volumes are missing from {path}"),
            Self::Unmounted => {
                format!("its files are missing from {path}, whose disk is not mounted")
            }
            Self::Outdated => format!(
                "{path} is an earlier copy, as from a snapshot or a clone: the replica has run since"
            ),
            Self::Replaced => format!(
                "{path} is not the folder that the replica last ran on, and files may be missing from it"
            ),
            Self::Emptied => format!("its files are missing from {path}, which has been emptied"),
            Self::Refilled => {
                format!("{path} was emptied, and its files may still be on their way")
            }
            Self::Changed(then, now) if (then.files, then.bytes) == (now.files, now.bytes) => {
                format!("files in {path} have other names or times than the replica left them with")
            }
            Self::Changed(then, now) => format!(
                "files have changed or are missing from {path}: the replica left {} files of {} bytes, \
                 and there are {} of {}",
                then.files, then.bytes, now.files, now.bytes
            ),
        }
    }
}

/// The first volume among `sights` that a replica must not start on, if there is one.
///
/// With no seal, the folder is new, or else it `must_exist` and nothing tells a new volume from one that
/// has gone.
pub fn find_doubt<'a>(
    Known { latest, own, foreign }: &Known,
    must_exist: bool,
    sights: &'a Sights,
) -> Option<(&'a str, Doubt)> {
    let is_behind = own.as_ref().map(Seal::rank) < latest.as_ref().map(Seal::rank);
    let seal = if is_behind { latest } else { own }.as_ref();
    let foreign = foreign.as_ref().map(|it| Doubt::Foreign(it.folder.clone()));
    sights.iter().find_map(|(name, sight)| {
        let doubt = match (seal.map(|it| it.volumes.get(name)), sight) {
            (Some(Some(trace)), Some(sight)) => compare(trace, sight, is_behind),
            (Some(Some(_)), None) => Some(Doubt::Missing),
            (None, None) if must_exist => Some(Doubt::Missing),
            (None | Some(None), Some(_)) => foreign.clone(),
            (None | Some(None), None) => None,
        }?;
        Some((name.as_str(), foreign.clone().unwrap_or(doubt)))
    })
}

fn compare(trace: &Trace, sight: &Sight, is_behind: bool) -> Option<Doubt> {
    Some(match (trace.holds, sight.empty_since) {
        _ if trace.is_mount && !sight.is_mount => Doubt::Unmounted,
        // These are the latest files, whichever folder or seal they come with.
        (Holds::Exactly(then), _) if sight.listing == Some(then) => return None,
        _ if is_behind => Doubt::Outdated,
        (Holds::Exactly(then), _) => Doubt::Changed(then, sight.listing.unwrap_or_default()),
        (Holds::Lost, None) => Doubt::Refilled,
        _ if sight.root.is_other_than(&trace.root) => Doubt::Replaced,
        (Holds::Files | Holds::Lost, Some(_)) => Doubt::Emptied,
        (Holds::NothingSince(then), Some(now)) if then != now => Doubt::Emptied,
        (Holds::Anything | Holds::Files | Holds::NothingSince(_), _) => return None,
    })
}

impl Sight {
    /// Its trace, for as long as no task has it.
    pub fn at_rest(&self) -> Trace {
        self.listing.map_or(self.at_launch(), |it| self.holding(Holds::Exactly(it)))
    }

    /// Its trace, for a task that is about to write to it.
    pub fn at_launch(&self) -> Trace {
        self.holding(self.empty_since.map_or(Holds::Files, Holds::NothingSince))
    }

    /// The trace that follows `last` while a task runs on it, so that any change is the task's own.
    /// A spool that `was_drained` a short while ago may be so again when its host fails.
    pub fn in_use(&self, last: Trace, was_drained: bool) -> Trace {
        match (last.holds, self.empty_since) {
            // The task still has the folder that it was given.
            _ if self.root.is_other_than(&last.root) || last.is_mount && !self.is_mount => last,
            (Holds::NothingSince(then), Some(now)) if then == now => last,
            (_, None) if !was_drained => self.holding(Holds::Files),
            _ => self.holding(Holds::Anything),
        }
    }

    /// The trace that follows `last`, if the volume was emptied before its task `ended`, at that Unix
    /// nanosecond. No agent need have seen that, since any change until then is the task's own.
    pub fn left_empty(&self, last: Trace, ended: u64) -> Option<Trace> {
        let was_in_use = matches!(last.holds, Holds::Files | Holds::NothingSince(_));
        let is_same = !self.root.is_other_than(&last.root) && self.is_mount == last.is_mount;
        let since = self.empty_since.filter(|it| was_in_use && is_same && *it <= ended)?;
        Some(self.holding(Holds::NothingSince(since)))
    }

    fn holding(&self, holds: Holds) -> Trace {
        Trace { root: self.root, is_mount: self.is_mount, holds }
    }
}

#[cfg(test)]
mod tests {
    use tailbound_model::Version;

    use super::{Doubt::*, *};

    fn listing(files: u64) -> Listing {
        Listing { files, bytes: files, digest: files }
    }

    /// A walk of the folder with this inode.
    fn seen(inode: u64, files: u64) -> Sight {
        let root = FolderId { born: None, inode: Some(inode), disk: None };
        let empty_since = (files == 0).then_some(9);
        Sight { root, is_mount: false, empty_since, listing: Some(listing(files)) }
    }

    fn seal(generation: u64, trace: Trace) -> Seal {
        Seal { generation, volumes: [("data".into(), trace)].into(), ..Seal::default() }
    }

    fn doubt(latest: Option<&Seal>, own: Option<&Seal>, sight: Option<Sight>) -> Option<Doubt> {
        let known = Known { latest: latest.cloned(), own: own.cloned(), foreign: None };
        find_doubt(&known, true, &[("data".into(), sight)].into()).map(|it| it.1)
    }

    fn doubt_of(trace: Trace, sight: Sight) -> Option<Doubt> {
        doubt(Some(&seal(3, trace)), Some(&seal(3, trace)), Some(sight))
    }

    #[test]
    fn after_a_stop_only_the_same_files_will_do_in_whichever_folder() {
        let left = seen(1, 2).at_rest();
        for inode in [1, 2] {
            assert_eq!(doubt_of(left, seen(inode, 2)), None);
            for files in [0, 1, 3] {
                let changed = Changed(listing(2), listing(files));
                assert_eq!(doubt_of(left, seen(inode, files)), Some(changed));
            }
        }
        assert_eq!(doubt(None, Some(&seal(3, left)), None), Some(Missing));
    }

    #[test]
    fn after_a_crash_only_the_same_folder_will_do_with_whichever_files() {
        let used = seen(1, 2).at_launch();
        assert_eq!([1, 2, 3].map(|files| doubt_of(used, seen(1, files))), [None, None, None]);
        assert_eq!(doubt_of(used, seen(1, 0)), Some(Emptied));
        assert_eq!(doubt_of(used, seen(2, 2)), Some(Replaced));
        assert_eq!(doubt_of(Trace { holds: Holds::Lost, ..used }, seen(1, 2)), Some(Refilled));
    }

    #[test]
    fn a_first_file_that_no_host_saw_is_missed_and_a_volume_that_never_had_one_is_not() {
        let new = seen(1, 0).at_launch();
        assert_eq!([0, 1].map(|files| doubt_of(new, seen(1, files))), [None, None]);
        assert_eq!(doubt_of(new, Sight { empty_since: Some(10), ..seen(1, 0) }), Some(Emptied));
        assert_eq!(seen(1, 0).in_use(new, false), new);
    }

    #[test]
    fn a_spool_that_its_program_drains_may_be_empty_and_a_stand_in_may_not() {
        let used = seen(1, 2).at_launch();
        let drained = seen(1, 0).in_use(used, false);
        for (was_drained, expected) in [(true, None), (false, Some(Emptied))] {
            assert_eq!(doubt_of(seen(1, 5).in_use(drained, was_drained), seen(1, 0)), expected);
        }
        assert_eq!(doubt_of(seen(2, 0).in_use(used, false), seen(2, 0)), Some(Replaced));
    }

    #[test]
    fn what_lies_beneath_a_mount_does_not_stand_in_for_it_even_if_both_are_empty() {
        let mounted = Sight { is_mount: true, ..seen(1, 0) };
        for trace in [mounted.at_rest(), seen(1, 0).in_use(mounted.at_launch(), false)] {
            assert_eq!(doubt_of(trace, seen(1, 0)), Some(Unmounted));
            assert_eq!(doubt_of(trace, mounted), None);
        }
    }

    #[test]
    fn a_folder_may_be_ahead_of_the_ledger_and_behind_it_only_with_the_latest_files() {
        let sight = seen(1, 2);
        let [earlier, later] = [3, 4].map(|generation| seal(generation, sight.at_launch()));
        assert_eq!(doubt(Some(&earlier), Some(&later), Some(sight)), None);
        for own in [Some(&earlier), None] {
            assert_eq!(doubt(Some(&later), own, Some(sight)), Some(Outdated));
            assert_eq!(doubt(Some(&seal(4, sight.at_rest())), own, Some(sight)), None);
            assert_eq!(
                doubt(Some(&seal(4, seen(1, 3).at_rest())), own, Some(sight)),
                Some(Outdated)
            );
        }
        let chosen = Seal { accepted: Version { epoch: 0, index: 7 }, ..earlier };
        assert_eq!(doubt(Some(&chosen), Some(&later), Some(sight)), Some(Outdated));
    }

    #[test]
    fn only_a_seal_tells_a_new_volume_from_one_that_has_gone() {
        let sights = [("new".into(), None)].into();
        let sealed = Known { own: Some(seal(1, Trace::default())), ..Known::default() };
        assert_eq!(find_doubt(&sealed, true, &sights), None);
        assert_eq!(find_doubt(&Known::default(), false, &sights), None);
        assert_eq!(find_doubt(&Known::default(), true, &sights), Some(("new", Missing)));
    }
}
