//! A change on its way to a majority's disks.

use std::collections::BTreeSet;

use bytes::Bytes;
use tailbound_model::HostName;

use crate::{Change, File, Manifest};

/// A change, and the files that it adds. Offer those to every server until [`Draft::is_decided`].
#[derive(Debug)]
pub struct Draft {
    pub(crate) change: Change,
    files: Vec<(File, Bytes)>,
    stored_by: BTreeSet<HostName>,
}

impl Draft {
    pub(crate) fn new(change: Change, files: Vec<(File, Bytes)>) -> Self {
        Self { change, files, stored_by: BTreeSet::new() }
    }

    /// The files.
    pub fn files(&self) -> &[(File, Bytes)] {
        &self.files
    }

    /// Whether `server` has yet to say that it has them.
    pub fn awaits(&self, server: &HostName) -> bool {
        !self.files.is_empty() && !self.stored_by.contains(server)
    }

    /// `server` has synced these `files`, and their names in its folder.
    pub fn handle_stored(&mut self, server: &HostName, files: &[File]) {
        if self.files.iter().map(|(file, _)| file).eq(files) {
            self.stored_by.insert(server.clone());
        }
    }

    /// The change, once a majority of the `voters` has its files. Propose it only in the term in which it was
    /// drafted. While the membership changes, ask for the old voters and for the new.
    pub fn proposal(&self, voters: &[HostName]) -> Option<&Change> {
        let holders = voters.iter().filter(|server| !self.awaits(server)).count();
        (2 * holders > voters.len()).then_some(&self.change)
    }

    /// Whether the manifest has taken this change, or another in its place.
    pub fn is_decided(&self, manifest: &Manifest) -> bool {
        manifest.number(self.change.lane()) >= self.change.number
    }
}
