//! Whether a replica may start on the copy of its volumes that a move has named.

use std::{collections::BTreeSet, path::Path};

use tailbound_wire::{Checksum, Checksums, Source, VolumeId, VolumeUse};

/// The result of [`check_copy`].
#[derive(Debug, PartialEq)]
pub enum CopyCheck {
    /// The folder is no fresh copy, or an operator has waived the comparison.
    NotDue,
    /// It holds exactly what its source does.
    Equal,
    /// Nothing may start on it. The text gives the cause and the cure.
    Refused(String),
}

/// Compares the folder at `path`, which has these `checksums`, with the source of its move.
///
/// `has_arrived` says that a task was already let start on it, so that it is newer than its source.
/// Its absence proves the opposite only of a folder that still has its source's name: releases up to 0.3
/// kept no such note, and a full disk may refuse it.
pub fn check_copy(
    volume: &VolumeUse,
    has_arrived: bool,
    (path, checksums): (&str, &Checksums),
) -> CopyCheck {
    let VolumeId { job, replica, .. } = &volume.id;
    let order = format!("`tailbound volume move {job} --replica {replica} --to HOST`");
    let waiver = format!("To start on it unchecked, repeat {order} with --unverified");
    CopyCheck::Refused(match volume.source.as_ref().filter(|_| !has_arrived) {
        None | Some(Source::Unverified | Source::InPlace) => return CopyCheck::NotDue,
        Some(Source::Read(source)) if source == checksums => return CopyCheck::Equal,
        Some(Source::Read(_)) if checksums.is_empty() => format!(
            "its volumes are missing from {path}; copy them there from their old host, and it \
             starts once the copy is whole"
        ),
        Some(Source::Read(source)) if Path::new(path).ends_with(volume.id.to_string()) => format!(
            "{path} differs from its source, and may be the newer one: if the replica has run on it \
             since the move, do not overwrite it. {waiver}. If it never ran there, finish the copy: {}",
            differences(checksums, source)
        ),
        Some(Source::Read(source)) => format!(
            "the copy in {path} differs from its source: {}. Copy it again with `rsync -a --delete \
             --checksum`, and the replica starts once they are equal. {waiver}",
            differences(checksums, source)
        ),
        Some(Source::Unreadable(cause)) => {
            format!(
                "the copy in {path} cannot be verified, since on its old host {cause}. {waiver}"
            )
        }
        Some(Source::Reading) => AWAITS_SOURCE.into(),
    })
}

pub(crate) const AWAITS_SOURCE: &str = "it waits for the checksum of its volumes on their old host; \
    if that host is gone, repeat `tailbound volume move` with --unverified";

fn differences(copy: &Checksums, source: &Checksums) -> String {
    let size = |it: Option<&Checksum>| match it {
        None => "is absent".into(),
        Some(Checksum { files, bytes, .. }) => format!("has {files} files of {bytes} bytes"),
    };
    let names = BTreeSet::from_iter(copy.keys().chain(source.keys())).into_iter();
    let each = names.filter(|name| copy.get(*name) != source.get(*name)).map(|name| {
        match (size(copy.get(name)), size(source.get(name))) {
            (here, there) if here == there => {
                format!("{name} has other contents, names or permissions than on its old host")
            }
            (here, there) => format!("{name} {here} here, and {there} on its old host"),
        }
    });
    Vec::from_iter(each).join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checksums(volumes: &[(&str, &str)]) -> Checksums {
        let checksum = |sha256: &str| Checksum { sha256: sha256.into(), files: 1, bytes: 3 };
        volumes.iter().map(|(name, sha256)| ((*name).into(), checksum(sha256))).collect()
    }

    fn moved(source: Source) -> VolumeUse {
        let (id, source) = ("db.0.7".parse().unwrap(), Some(source));
        VolumeUse {
            id,
            must_exist: true,
            moved_from: vec![6],
            held: false,
            source,
            evidence: Default::default(),
        }
    }

    fn check(source: Source, has_arrived: bool, copy: &Checksums) -> CopyCheck {
        check_copy(&moved(source), has_arrived, ("/v/db.0.6", copy))
    }

    #[test]
    fn nobody_is_told_to_overwrite_a_folder_that_the_replica_may_have_run_on() {
        let volume = moved(Source::Read(checksums(&[("data", "before the move")])));
        let held = checksums(&[("data", "after it")]);
        for (path, may_have_run) in [("/v/db.0.6", false), ("/v/db.0.7", true)] {
            let CopyCheck::Refused(told) = check_copy(&volume, false, (path, &held)) else {
                panic!()
            };
            assert_eq!(told.contains("rsync"), !may_have_run, "{told}");
            assert_eq!(told.contains("may be the newer one"), may_have_run, "{told}");
        }
    }

    #[test]
    fn every_volume_that_differs_is_named() {
        let source = checksums(&[("cache", "1"), ("data", "2"), ("logs", "3")]);
        let copy = checksums(&[("data", "stale"), ("extra", "4"), ("logs", "3")]);
        let CopyCheck::Refused(told) = check(Source::Read(source), false, &copy) else { panic!() };
        let named = ["cache", "data", "extra", "logs"].map(|name| told.contains(name));
        assert_eq!(named, [true, true, true, false]);
    }

    #[test]
    fn without_its_sources_checksum_a_copy_needs_a_waiver_or_an_earlier_start() {
        let copy = checksums(&[("data", "1")]);
        for source in [Source::Reading, Source::Unreadable("it is gone".into())] {
            assert!(matches!(check(source.clone(), false, &copy), CopyCheck::Refused(_)));
            assert_eq!(check(source, true, &copy), CopyCheck::NotDue);
        }
        assert_eq!(check(Source::Unverified, false, &copy), CopyCheck::NotDue);
        assert_eq!(check(Source::Read(copy.clone()), false, &copy), CopyCheck::Equal);
    }
}
