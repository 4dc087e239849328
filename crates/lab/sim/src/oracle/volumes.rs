//! A replica with volumes never runs twice, runs only on its latest data, and never loses the last
//! folder that holds that data.

use std::collections::BTreeSet;

use tailbound_wire::VolumeId;

use super::Oracle;
use crate::host::{Machine, volumes::Folder};

impl Oracle {
    /// Whether the folder `id` has its replica's last write.
    pub fn is_latest(&self, (id, folder): (&VolumeId, &Folder)) -> bool {
        folder.data == Some(self.written.get(&id.replica).copied().unwrap_or(0))
    }

    /// Has each process write to its volumes, and checks the three rules.
    pub fn write_volumes(&mut self, machines: &mut [Machine]) {
        let mut running = BTreeSet::new();
        for machine in machines.iter_mut() {
            let (host, used) = (machine.index, machine.volumes_in_use().map(|(_, id)| id.clone()));
            for id in Vec::from_iter(used) {
                let is_alone = running.insert(id.replica);
                self.require(is_alone, || format!("replica {} runs twice", id.replica));
                let folder = machine.disk.as_mut().and_then(|disk| disk.get_mut(&id));
                let Some(folder) = folder.filter(|folder| self.is_latest((&id, folder))) else {
                    return self.require(false, || {
                        format!("{id} on host {host} runs without its latest data")
                    });
                };
                let written = self.written.entry(id.replica).or_default();
                *written += 1;
                folder.data = Some(*written);
            }
        }
        let folders = machines.iter().flat_map(|machine| machine.disk.iter().flatten());
        let kept =
            BTreeSet::from_iter(folders.filter(|it| self.is_latest(*it)).map(|it| it.0.replica));
        if let Some(&lost) = self.written.keys().find(|replica| !kept.contains(replica)) {
            self.require(false, || format!("the only copy of replica {lost} was deleted"));
        }
    }
}
