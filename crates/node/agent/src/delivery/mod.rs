//! Puts a job's `files` and `fetch` in a task's working folder.
//!
//! The agent fills the `cache` and the folder of `secrets`, which only it can write. The task's own
//! process does the rest before it runs the command: it is in the task's group by then, so unpacking is
//! throttled and counted as the task's work, and it has the job's user, so no link or path in an archive
//! can reach a file that the job could not write anyway.

pub mod cache;
mod download;
pub mod secrets;
mod unpack;

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tailbound_model::{Contents, Fetch, TaskId, Template};

use self::unpack::Destination;
use crate::folder::Folder;

const PLAIN: u32 = 0o644;
const PROGRAM: u32 = 0o755;

/// What one launch puts in the working folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delivery {
    /// Each with the place of its checked copy.
    downloads: Vec<(Fetch, PathBuf)>,
    files: Vec<(String, tailbound_codec::bytes::ByteBuf)>,
    /// The paths of the secret files, in the order in which `secrets` numbers them.
    secret_files: Vec<String>,
    /// The folder in memory that holds them.
    pub secrets: Option<PathBuf>,
}

fn mode(contents: &[u8]) -> u32 {
    let starts = [b"#!", "\u{feff}#!".as_bytes(), b"\x7fELF"];
    if starts.iter().any(|it| contents.starts_with(it)) { PROGRAM } else { PLAIN }
}

impl Delivery {
    /// `expand` fills in `${PORT}` and the like.
    pub fn new(
        (folder, task): (&Folder, TaskId),
        template: &Template,
        expand: impl Fn(&str) -> String,
    ) -> Self {
        let copy = |fetch: &Fetch| (fetch.clone(), folder.fetched(task, &fetch.sha256));
        let mut this =
            Self { downloads: template.fetch.iter().map(copy).collect(), ..Self::default() };
        for (path, contents) in template.files.clone() {
            match contents {
                Contents::Bytes(bytes) => this.files.push((path, bytes.into())),
                Contents::Expanded(text) => {
                    this.files.push((path, expand(&text).into_bytes().into()))
                }
                Contents::Secret(_) => this.secret_files.push(path),
            }
        }
        this.secrets = this.secret_files.first().and_then(|_| secrets::place(folder, task));
        this
    }

    pub fn is_empty(&self) -> bool {
        self.downloads.is_empty() && self.files.is_empty() && self.secret_files.is_empty()
    }

    /// The contents of one of the job's files, unless it is a secret.
    pub fn contents(&self, path: &str) -> Option<(&[u8], u32)> {
        self.files.iter().find(|it| it.0 == path).map(|(_, bytes)| (&bytes[..], mode(bytes)))
    }

    /// Where one of its secret files is kept.
    pub fn secret_file(&self, path: &str) -> Option<PathBuf> {
        let position = self.secret_files.iter().position(|it| it == path)?;
        secrets::files_in(self.secrets.as_ref()?).nth(position)
    }

    pub fn fetches(&self) -> impl Iterator<Item = &(Fetch, PathBuf)> {
        self.downloads.iter()
    }

    /// Opens what only the agent's user may, and returns the rest of the work, which is for the job's
    /// user to do in the working folder.
    pub fn open(&self) -> anyhow::Result<impl FnOnce() -> anyhow::Result<()>> {
        let copies = self.downloads.iter().map(|(fetch, copy)| Ok((fetch, File::open(copy)?)));
        let copies: Vec<_> = copies.collect::<anyhow::Result<_>>().context("a download is gone")?;
        Ok(move || {
            let work = Destination::open(Path::new("."))?;
            for (fetch, copy) in copies {
                let to = Path::new(&fetch.to);
                if fetch.unpack {
                    work.unpack(to, copy)
                } else {
                    work.file(to, PROGRAM, copy).map(drop)
                }
                .with_context(|| format!("cannot unpack {}", fetch.shown()))?;
            }
            for (path, bytes) in &self.files {
                (work.file(path.as_ref(), mode(bytes), &bytes[..]))
                    .with_context(|| format!("cannot write the file {path}"))?;
            }
            let places = self.secrets.iter().flat_map(|folder| secrets::files_in(folder));
            for (path, place) in self.secret_files.iter().zip(places) {
                (work.symlink(path.as_ref(), &place))
                    .with_context(|| format!("cannot write the file {path}"))?;
            }
            Ok(())
        })
    }
}
