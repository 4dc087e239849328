//! The last entry that this server has applied, kept in its machine's memory.
//!
//! That outlasts the process, and no copy of the disk has it. So it is a witness that cannot be down.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
};

use rustix::fs::OFlags;
use tailbound_gate::Mark;

use crate::credentials;

/// One server's place in that memory.
pub struct Memory {
    /// What it is called as a witness.
    pub name: String,
    file: File,
    /// What the server's last start left there.
    pub found: Option<Mark>,
    written: Option<Mark>,
}

impl Memory {
    /// The place goes by the cluster's `secret` and not by the folder, so that every copy of one server shares it.
    pub fn open(secret: &str, server: &str) -> io::Result<Self> {
        let name = credentials::hash(tailbound_codec::encode(&("last entry", secret, server)));
        let path = format!("/dev/shm/tailbound-server-{}", hex::encode(&name[..16]));
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let mut options = File::options();
        let mut file = options
            .read(true)
            .write(true)
            .create(true)
            .mode(0o600)
            .custom_flags(flags)
            .open(&path)?;
        if file.metadata()?.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::Error::other("its file in /dev/shm is another user's"));
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let found = tailbound_codec::take(&bytes).ok().map(|(mark, _)| mark);
        Ok(Self { name: format!("this machine ({path})"), file, found, written: None })
    }

    /// Takes back what this start has written, which has turned out to be of a fork.
    pub fn retract(&mut self) {
        if self.written.take().is_some() {
            let _ = self.file.set_len(0);
        }
    }

    pub fn keep(&mut self, mark: Mark) {
        if self.written != Some(mark) {
            self.written = Some(mark);
            // An earlier mark would vouch for an old disk.
            if self.file.write_all_at(&tailbound_codec::encode(&mark), 0).is_err() {
                let _ = self.file.set_len(0);
            }
        }
    }
}
