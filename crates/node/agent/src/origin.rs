//! Keeps a clone of a host from taking its place, even while the original is down or cut off.
//!
//! The servers cannot tell such a clone from a reboot. But a copy of the key brings along this note of
//! where the key was, and is itself somewhere else.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tailbound_wire::FolderId;

use crate::volumes::{folder_id, write_or_warn};

/// A hypervisor gives each clone a new one. Only root can read it.
const FIRMWARE_ID: &str = "/sys/class/dmi/id/product_uuid";

/// A data folder's note of which machine and which folders its host had.
pub struct Origin {
    data_dir: PathBuf,
    firmware: Option<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Whereabouts {
    firmware: Option<String>,
    /// The data folder and the task folder.
    folders: [FolderId; 2],
}

impl Origin {
    pub fn of(data_dir: &Path) -> Self {
        let firmware = fs::read_to_string(FIRMWARE_ID).ok().map(|it| it.trim().to_lowercase());
        Self { data_dir: data_dir.into(), firmware }
    }

    /// Beside the key, so that it goes when the host enrols afresh.
    fn file(&self) -> PathBuf {
        self.data_dir.join("tls/origin")
    }

    fn noted(&self) -> Option<Whereabouts> {
        serde_json::from_slice(&fs::read(self.file()).ok()?).ok()
    }

    /// Fails if the host's key was copied here. An operator may move the data folder to another disk, or
    /// empty the folder of the `tasks`.
    pub fn check(&self, tasks: &Path) -> anyhow::Result<()> {
        let Some(Whereabouts { firmware, folders }) = self.noted() else { return Ok(()) };
        let is_other = |now, then| folder_id(now).ok().is_none_or(|now| now.is_other_than(then));
        ensure!(
            !(firmware.zip(self.firmware.as_ref()).is_some_and(|(then, now)| then != *now)
                || is_other(&self.data_dir, &folders[0]) && is_other(tasks, &folders[1])),
            "this host's key seems to have been copied or moved here, so the original may still \
             run its tasks. If this is the original, or replaces one that you have made sure is \
             off, delete {} and start again. If it is a clone that is to run beside the original, \
             enrol it with another --name and a new --data-dir",
            self.file().display()
        );
        Ok(())
    }

    pub fn note(&self, tasks: &Path) {
        let (Ok(data), Ok(tasks)) = (folder_id(&self.data_dir), folder_id(tasks)) else { return };
        let now = Whereabouts { firmware: self.firmware.clone(), folders: [data, tasks] };
        if self.noted().as_ref() != Some(&now)
            && let Ok(text) = serde_json::to_vec(&now)
        {
            write_or_warn(&self.file(), &text);
        }
    }
}

#[test]
fn a_key_is_a_clones_on_other_firmware_or_if_both_folders_are_copies() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name| scratch.path().join(name);
    for folder in ["data/tls", "data-2/tls", "tasks", "tasks-2"] {
        fs::create_dir_all(path(folder)).unwrap();
        // Files' times move in ticks, and no two of these may share one.
        let made = path(folder).metadata().unwrap().modified().unwrap();
        let now = || tempfile::tempfile_in(&scratch)?.metadata()?.modified();
        while now().unwrap() == made {}
    }
    let on = |firmware: Option<&str>, data| Origin {
        data_dir: path(data),
        firmware: firmware.map(Into::into),
    };
    on(Some("a"), "data").note(&path("tasks"));
    fs::copy(path("data/tls/origin"), path("data-2/tls/origin")).unwrap();
    for (firmware, data, tasks, may_start) in [
        (Some("a"), "data", "tasks", true),
        (None, "data", "tasks", true),
        (Some("a"), "data-2", "tasks", true),
        (Some("a"), "data", "tasks-2", true),
        (Some("a"), "data", "none", true),
        (Some("a"), "data-2", "none", false),
        (Some("a"), "data-2", "tasks-2", false),
        (Some("b"), "data", "tasks", false),
    ] {
        let checked = on(firmware, data).check(&path(tasks));
        assert_eq!(checked.is_ok(), may_start, "{firmware:?} {data} {tasks}");
    }
}
