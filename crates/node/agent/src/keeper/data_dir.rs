//! Tells an agent's data folder that was deleted from one that is out of reach.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf};

pub struct DataDir {
    path: PathBuf,
    /// The device that held it when its agent was last there.
    device: Option<u64>,
}

impl DataDir {
    pub fn seen(path: PathBuf) -> Self {
        Self { device: fs::metadata(&path).ok().map(|found| found.dev()), path }
    }

    /// Whether its disk is there without it.
    pub fn was_deleted(&self) -> bool {
        let mut above = self.path.ancestors().skip(1);
        let nearest = above.find_map(|path| fs::metadata(path).ok()).map(|found| found.dev());
        self.path.try_exists().is_ok_and(|exists| !exists) && nearest == self.device
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_deleted_only_if_its_disk_is_there() {
        let scratch = tempfile::tempdir().unwrap();
        let seen = DataDir::seen(scratch.path().into());
        assert!(!seen.was_deleted());
        scratch.close().unwrap();
        assert!(seen.was_deleted());
        let unmounted = DataDir { device: seen.device.map(|device| device + 1), ..seen };
        assert!(!unmounted.was_deleted());
    }
}
