//! What a job puts in each task's working folder.

use serde::{Deserialize, Serialize};

use crate::Template;

/// What one of a job's `files` holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    /// These bytes.
    Bytes(#[serde(with = "serde_bytes")] Vec<u8>),
    /// This text, once `${PORT}` and the like are filled in.
    Expanded(String),
    /// The value of the secret with this name.
    Secret(String),
}

/// What a container has at a path of its job's choice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mount {
    /// One of the job's volumes.
    Volume(String),
    /// One of the job's files, read-only.
    File(String),
    /// An empty folder in memory.
    Tmpfs,
}

/// A download that a task needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Begins with `http://` or `https://`.
    pub url: String,
    /// Its SHA-256 digest, in lower-case hex.
    pub sha256: String,
    /// Where it goes in the working folder: a file's path, or an archive's folder, which may be empty.
    pub to: String,
    /// Whether it is an archive to unpack.
    pub unpack: bool,
}

impl Fetch {
    /// The URL for messages, without the password or signed query that it may have.
    pub fn shown(&self) -> String {
        let plain = self.url.split(['?', '#']).next().unwrap_or_default();
        let (scheme, rest) = plain.split_once("://").unwrap_or_default();
        let authority = rest.split('/').next().unwrap_or_default();
        format!("{scheme}://{}", &rest[authority.rfind('@').map_or(0, |at| at + 1)..])
    }
}

impl Template {
    /// The path of each secret file, with the name of its secret.
    pub fn secret_files(&self) -> impl Iterator<Item = (&String, &String)> {
        self.files.iter().filter_map(|(path, contents)| match contents {
            Contents::Secret(name) => Some((path, name)),
            _ => None,
        })
    }

    /// The name of the secret behind each variable and file that has one.
    pub fn secret_names(&self) -> impl Iterator<Item = &String> {
        self.secrets.iter().chain(self.secret_files()).map(|(_, name)| name)
    }

    /// Whether its tasks are given any secret.
    pub fn has_secrets(&self) -> bool {
        self.secret_names().next().is_some()
    }
}
