//! A host's disk of volumes, and what its agent does with it around the real check of copies.

use std::collections::BTreeMap;

use tailbound_lifecycle::{CopyCheck, Lifecycle, check_copy};
use tailbound_model::TaskId;
use tailbound_wire::{
    Assignment, Checksum, Checksums, Holdings, Notice, NoticeKind, Source, VolumeId, VolumeUse,
};

use super::Machine;
use crate::network::{Io, Time, millis};

/// An order that still stands after this is answered once more.
const RETRY_AFTER: Time = millis(10_000);

/// One replica's folder.
#[derive(Clone, Default)]
pub struct Folder {
    /// The number of the replica's last write that it holds, or `None` in a copy that broke off.
    pub data: Option<u64>,
    /// Whether a task has started on it here, so that it is no copy.
    pub is_original: bool,
    /// The name under which a task was let start on it after a move.
    pub arrived: Option<VolumeId>,
}

impl Folder {
    fn checksums(&self) -> Checksums {
        let sha256 = format!("{:?}", self.data);
        [("data".into(), Checksum { sha256, files: 1, bytes: 1 })].into()
    }
}

/// It outlasts agents and reboots.
pub type Disk = BTreeMap<VolumeId, Folder>;

/// Readies the folder of a launch, or says why there can be none.
pub fn open(disk: &mut Disk, volume: &VolumeUse) -> Result<(), String> {
    let id = &volume.id;
    let serials = std::iter::once(&id.serial).chain(&volume.moved_from);
    let name =
        serials.map(|&serial| VolumeId { serial, ..id.clone() }).find(|it| disk.contains_key(it));
    let found = name.as_ref().map(|name| &disk[name]);
    let has_arrived = found.is_some_and(|it| it.arrived.as_ref() == Some(id));
    let checksums = found.map(Folder::checksums).unwrap_or_default();
    if let CopyCheck::Refused(reason) = check_copy(volume, has_arrived, ("its folder", &checksums))
    {
        return Err(reason);
    }
    let mut folder = match name.and_then(|name| disk.remove(&name)) {
        None if volume.must_exist => return Err("its volumes are missing".into()),
        None => Folder { data: Some(0), ..Folder::default() },
        Some(folder) => folder,
    };
    folder.is_original = true;
    if volume.source.is_some() {
        folder.arrived = Some(id.clone());
    }
    disk.insert(id.clone(), folder);
    Ok(())
}

/// What one start of an agent knows of volumes.
#[derive(Default)]
pub struct Volumes {
    epoch: Option<u64>,
    running: Vec<VolumeId>,
    removals: Vec<VolumeId>,
    /// Each with when it is next to be read.
    sources: BTreeMap<VolumeId, Time>,
    /// The last report, and when it was made.
    told: Option<(Holdings, Time)>,
}

impl Volumes {
    pub fn handle_assignment(&mut self, io: &mut Io, machine: &Machine, assignment: &Assignment) {
        if self.epoch.replace(assignment.version.epoch) != self.epoch {
            self.running = machine.volumes_in_use().map(|(_, id)| id.clone()).collect();
        }
        self.removals = assignment.removals.iter().map(|it| it.id.clone()).collect();
        self.sources.retain(|id, _| assignment.sources.contains(id));
        for id in &assignment.sources {
            self.sources.entry(id.clone()).or_insert_with(|| io.now + io.between(0..1500));
        }
    }

    /// Deletes and reads what is ordered, and returns what the servers should be told.
    pub fn tend(
        &mut self,
        io: &mut Io,
        machine: &mut Machine,
        lifecycle: &Lifecycle,
    ) -> Vec<Notice> {
        let (Some(epoch), Some(disk)) = (self.epoch, &mut machine.disk) else { return Vec::new() };
        let mut given = machine.memos.values().filter_map(|it| it.assignment.volume.as_ref());
        let given = Vec::from_iter(given.by_ref().map(|it| &it.id));
        let mut news = Vec::new();
        for (id, due) in
            self.sources.iter_mut().filter(|(id, due)| **due <= io.now && !given.contains(id))
        {
            *due = io.now + RETRY_AFTER;
            let source = match disk.get(id).filter(|it| it.is_original) {
                Some(folder) => Source::Read(folder.checksums()),
                None => {
                    Source::Unreadable("it is not the folder that the replica last ran on".into())
                }
            };
            news.push(NoticeKind::SourceRead(Box::new((id.clone(), source))));
        }
        let deleted =
            Vec::from_iter(self.removals.iter().filter(|id| !given.contains(id)).cloned());
        for _ in deleted.iter().filter_map(|id| disk.remove(id)) {
            io.oracle.tally.count("volumes: folders deleted");
        }
        let holdings = Holdings {
            epoch,
            parent: "/volumes".into(),
            volumes: disk.keys().cloned().collect(),
            deleted,
            running: self.running.clone(),
            lingering: lifecycle.lingering(),
            ..Holdings::default()
        };
        let is_told = |(told, at): &(Holdings, Time)| {
            *told == holdings && (told.deleted.is_empty() || io.now < *at + RETRY_AFTER)
        };
        if !self.told.as_ref().is_some_and(is_told) {
            self.told = Some((holdings.clone(), io.now));
            news.push(NoticeKind::Holdings(Box::new(holdings)));
        }
        news.into_iter().map(|kind| Notice { kind, job: None, evidence: String::new() }).collect()
    }
}

impl Machine {
    /// The folder of each process that has one.
    pub fn volumes_in_use(&self) -> impl Iterator<Item = (&TaskId, &VolumeId)> {
        self.living().filter_map(|(task, it)| Some((task, &it.assignment.volume.as_ref()?.id)))
    }
}
