//! `snapshot`: backups and restores.

use std::{
    ffi::OsString,
    fs::File,
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process,
};

use serde_json::json;
use tailbound_model::Memory;
use tempfile::NamedTempFile;

use super::Reading;
use crate::failure::{Failure, Outcome};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the cluster's state to a file. It holds the cluster's keys and secrets
    Save {
        /// The file to write
        file: PathBuf,
        #[command(flatten)]
        reading: Reading,
    },
    /// Make a stopped server's data folder, or an empty one, the only member of a backup's cluster
    Restore {
        /// A file from `snapshot save`
        file: PathBuf,
        /// The flags that the server will run with, such as --data-dir and --advertise
        #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
        server_flags: Vec<OsString>,
    },
}

impl Command {
    pub async fn run(self) -> Outcome {
        match self {
            Self::Save { file, reading } => {
                check_destination(&file)?;
                let session = reading.connect()?;
                let bytes = session.client.snapshot().await?;
                save(&file, &bytes).map_err(|cause| {
                    Failure::bad_input(format!("cannot write {}: {cause:#}", file.display()))
                })?;
                let (file, size) = (file.display().to_string(), Memory(bytes.len() as u64));
                let saved = format!("Saved {size} to {file}, from {}", session.place());
                session.show(json!({"file": file, "bytes": size.0}), drop);
                session.remark(saved);
                Ok(())
            }
            Self::Restore { file, server_flags } => {
                let mut server = process::Command::new("/proc/self/exe");
                server.arg0("tailbound").args(["server", "--restore"]).arg(file).args(server_flags);
                Err(Failure::bad_input(format!("cannot run the server: {}", server.exec())))
            }
        }
    }
}

fn folder_of(file: &Path) -> &Path {
    file.parent().filter(|folder| *folder != "").unwrap_or(Path::new("."))
}

/// Others may be able to write to the folder, so the draft is a new private file with a random name.
fn save(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = NamedTempFile::new_in(folder_of(file))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    File::open(folder_of(file))?.sync_all()
}

/// A backup replaces whatever is at its path, which must not be a link or a device such as
/// /dev/stdout. A folder that is missing may be a disk that is not mounted, so it is not made.
fn check_destination(file: &Path) -> Outcome {
    let folder = folder_of(file);
    let fault = if file == "-" || file.symlink_metadata().is_ok_and(|found| !found.is_file()) {
        "give the name of an ordinary file".to_owned()
    } else if !folder.is_dir() {
        format!("there is no folder {}", folder.display())
    } else {
        return Ok(());
    };
    Err(Failure::bad_input(format!("cannot write {}: {fault}", file.display())))
}
