//! The sources of a job's `mounts`.
//!
//! runc mounts as root, so no source is in the working folder, where the task could put a link to
//! any file of the host. A file is mounted from a copy in the bundle.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::Context;
use tailbound_model::{Mount, Template};

use crate::delivery::Delivery;

pub enum Source {
    Writable(PathBuf),
    ReadOnly(PathBuf),
    Memory,
}

/// Each mount's path and source, with a folder before what is inside it.
pub fn sources(
    bundle: &Path,
    template: &Template,
    volumes: &[(String, PathBuf)],
    delivery: &Delivery,
) -> anyhow::Result<Vec<(String, Source)>> {
    let source = |number: usize, mount: &Mount| match mount {
        Mount::Tmpfs => Ok(Source::Memory),
        Mount::Volume(name) => {
            let volume =
                volumes.iter().find(|it| it.0 == *name).context("it has no such volume")?;
            anyhow::Ok(Source::Writable(volume.1.clone()))
        }
        Mount::File(path) => {
            let Some((contents, mode)) = delivery.contents(path) else {
                return delivery
                    .secret_file(path)
                    .map(Source::ReadOnly)
                    .context("it has no such file");
            };
            let copy = bundle.join(format!("mount-{number}"));
            fs::write(&copy, contents)?;
            fs::set_permissions(&copy, fs::Permissions::from_mode(mode))?;
            Ok(Source::ReadOnly(copy))
        }
    };
    let sources = template.mounts.iter().enumerate().map(|(number, (path, mount))| {
        Ok((path.clone(), source(number, mount).with_context(|| format!("cannot mount {path}"))?))
    });
    sources.collect()
}
