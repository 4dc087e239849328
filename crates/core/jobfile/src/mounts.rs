//! Reads and writes what a container sees at paths of its job's choice.

use std::{collections::BTreeMap, path::Path};

use serde_json::{Value, json};
use tailbound_model::{Contents, Mount};

use crate::{
    Error,
    error::quoted,
    fields,
    files::inner_path,
    limits::MAX_FILES,
    tree::{self, Node},
};

const FORMS: &str = "write { volume = \"data\" }, { file = \"app.conf\" } or { tmpfs = true }";
/// The host puts things of its own here.
const TAKEN: [&str; 8] = [
    "/proc",
    "/sys",
    "/dev",
    "/task",
    "/etc/passwd",
    "/etc/group",
    "/etc/hosts",
    "/etc/resolv.conf",
];

pub(crate) fn mounts(
    node: &Node,
    volumes: &[String],
    files: &BTreeMap<String, Contents>,
) -> Result<BTreeMap<String, Mount>, Error> {
    let mut mounts = BTreeMap::new();
    for entry in node.entries(MAX_FILES)? {
        let path = mount_point(&entry.key).map_err(|cause| entry.key_error(cause))?;
        if !matches!(entry.node.value, tree::Value::Table(_)) {
            return Err(entry.node.error(format!("is a table; {FORMS}")));
        }
        let source = entry.node.fields(fields::MOUNT)?;
        let volume = |name: &str| match volumes.iter().any(|it| it == name) {
            true => Ok(Mount::Volume(name.into())),
            false => Err(format!("{} is not a name in `volumes`", quoted(name))),
        };
        let file = |name: &str| match inner_path(name) {
            Ok(path) if files.contains_key(&path) => Ok(Mount::File(path)),
            _ => Err(format!("{} is not a path in `files`", quoted(name))),
        };
        let given = [
            source.read("volume", |it| it.parse(volume))?,
            source.read("file", |it| it.parse(file))?,
            source.read("tmpfs", |it| it.flag(""))?.filter(|is| *is).map(|_| Mount::Tmpfs),
        ];
        let mut given = given.into_iter().flatten();
        let mount = given.next().filter(|_| given.next().is_none());
        let mount = mount.ok_or_else(|| entry.node.error(format!("needs one source; {FORMS}")))?;
        if mounts.insert(path, mount).is_some() {
            return Err(entry.key_error("is given twice; keep only one"));
        }
    }
    Ok(mounts)
}

/// The plain form of a path at which a job may mount something.
pub fn mount_point(text: &str) -> Result<String, String> {
    let inner = text.strip_prefix('/').and_then(|it| inner_path(it.trim_start_matches('/')).ok());
    let Some(path) = inner.filter(|it| !it.is_empty()).map(|it| format!("/{it}")) else {
        return Err("expected an absolute path below /, such as \"/var/lib/app\"".into());
    };
    match TAKEN
        .iter()
        .find(|it| Path::new(&path).starts_with(it) || Path::new(it).starts_with(&path))
    {
        Some(taken) => Err(format!("the host provides {taken}; choose another path")),
        None => Ok(path),
    }
}

pub(crate) fn to_json(mount: &Mount) -> Value {
    match mount {
        Mount::Volume(name) => json!({"volume": name}),
        Mount::File(path) => json!({"file": path}),
        Mount::Tmpfs => json!({"tmpfs": true}),
    }
}
