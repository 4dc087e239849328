//! A Compose service's volumes, bind mounts, configs and secrets.

use std::path::Path;

use tailbound_jobfile::limits::{MAX_FILES, MAX_FILES_BYTES};

use super::Project;
use crate::{
    Weight::{Changed, Fix},
    job::{self, Application, Job, Mounted},
    tree::Node,
};

/// Files that only keep a folder in Git, or that a desktop leaves there.
const PLACEHOLDERS: [&str; 4] = [".gitkeep", ".keep", ".gitignore", ".DS_Store"];

pub(super) fn read(
    project: &Project,
    service: &Node,
    job: &mut Job,
    application: &mut Application,
) {
    for node in service.key("volumes").items() {
        volume(project, &node, job);
    }
    for node in service.key("tmpfs").items() {
        let Some(text) = node.text() else { continue };
        let (path, options) = text.split_once(':').unwrap_or((&text, ""));
        job.mount(&node, path, Mounted::Tmpfs);
        if !options.is_empty() {
            node.remark(Changed, "its options are left out");
        }
    }
    for (kind, folder) in [("configs", ""), ("secrets", "/run/secrets")] {
        for node in service.key(kind).items() {
            let Some(name) = node.text().or_else(|| node.key("source").text()) else { continue };
            let target = node.key("target").text().unwrap_or(name.clone());
            let target =
                if target.starts_with('/') { target } else { format!("{folder}/{target}") };
            let contents = contents(project, &project.top.key(kind).key(&name));
            let mounted = match (kind, contents) {
                ("configs", Some(bytes)) => Mounted::File(bytes, false),
                ("configs", None) => {
                    node.note(Fix, format!("the contents of {name} were not found"));
                    continue;
                }
                (_, bytes) => {
                    let value = bytes.and_then(|it| String::from_utf8(it).ok());
                    Mounted::Secret(application.secret(&name, value.filter(|it| !it.is_empty())))
                }
            };
            job.mount(&node, &target, mounted);
        }
    }
}

/// Of a config or a secret.
fn contents(project: &Project, source: &Node) -> Option<Vec<u8>> {
    let file = || source.key("file").parse(|it| project.around.read(&project.folder.join(it)).ok());
    let variable = || source.key("environment").parse(project.lookup);
    source.key("content").text().or_else(variable).map(Vec::from).or_else(file)
}

fn volume(project: &Project, node: &Node, job: &mut Job) {
    let (source, target) = match node.peek() {
        Some(text) => match text.split(':').collect::<Vec<_>>()[..] {
            [target] => (None, target.to_owned()),
            [source, target] | [source, target, _] if target.starts_with('/') => {
                (Some(source.to_owned()), target.to_owned())
            }
            _ => return node.note(Fix, "this mount cannot be read, and is left out"),
        },
        None => (node.key("source").text(), node.key("target").text().unwrap_or_default()),
    };
    if node.text().is_some_and(|it| it.ends_with(":ro") && !it.starts_with(['.', '/', '~'])) {
        node.remark(Changed, "a volume is never read-only");
    }
    if node.key("type").is(&["tmpfs"]) {
        return job.mount(node, &target, Mounted::Tmpfs);
    }
    node.key("type").is(&["volume", "bind"]);
    match source.as_deref() {
        None => {
            let text = "a volume with no name gets no copy of the image's files here, so it is left out, and what is written there is lost";
            node.note(Fix, text);
        }
        Some(path) if path.starts_with(['/', '~']) => {
            node.note(
                Fix,
                format!(
                    "a container cannot see its host's {path}; use `files`, `fetch` or `volumes`"
                ),
            );
        }
        Some(path) if path.starts_with('.') || path.contains('/') => {
            bind(project, node, job, (path, &target))
        }
        Some(name) => {
            let name = job::unique(name, 32, |it| {
                job.mounts
                    .values()
                    .any(|other| matches!(other, Mounted::Volume(other) if other == it))
            });
            lasting(node, job, name, &target);
        }
    }
}

fn lasting(node: &Node, job: &mut Job, name: String, target: &str) {
    job.mount(node, target, Mounted::Volume(name));
    if !job.is_batch() {
        node.remark(Changed, "each replica gets a volume of its own, which starts empty");
    }
}

fn bind(project: &Project, node: &Node, job: &mut Job, (source, target): (&str, &str)) {
    let path = project.folder.join(source);
    let names = project.around.list(&path);
    let is_to_be_made = project.around.read(&path).is_err()
        && names.iter().flatten().all(|it| PLACEHOLDERS.contains(&&**it));
    if is_to_be_made
        && Path::new(source).extension().is_none()
        && Path::new(source).file_name().is_some()
    {
        return lasting(node, job, job::name(source, 32), target);
    }
    let mut files = Vec::new();
    match gather(project, (&path, target), &mut files) {
        Ok(()) if !files.is_empty() => {
            let has_option = |it: String| it.split([':', ',']).skip(2).any(|it| it == "ro");
            if names.is_none()
                || node.peek().is_some_and(has_option)
                || node.key("read_only").is(&["true"])
            {
                node.remark(Changed, "the job has a read-only copy of these files");
            } else {
                let text = "the job has a read-only copy of these files; if it writes to this folder, mount one of its `volumes` there";
                node.remark(Fix, text);
            }
            files
                .into_iter()
                .for_each(|(path, bytes)| job.mount(node, &path, Mounted::File(bytes, false)));
        }
        outcome => {
            let cause = outcome.err().unwrap_or("it is empty".into());
            node.note(
                Fix,
                format!(
                    "{source} is not mounted: {cause}. Put code in the image, and data in `volumes`"
                ),
            );
        }
    }
}

/// Reads a file, or all that are below a folder, if a job can hold them.
fn gather(
    project: &Project,
    (path, target): (&Path, &str),
    files: &mut Vec<(String, Vec<u8>)>,
) -> Result<(), String> {
    match project.around.list(path) {
        Some(names) => names.iter().try_for_each(|name| {
            let target = format!("{}/{name}", target.trim_end_matches('/'));
            match name == ".git" || name == ".env" {
                true => Err("it holds a whole project".into()),
                false => gather(project, (&path.join(name), &target), files),
            }
        })?,
        None => files.push((target.into(), project.around.read(path)?)),
    }
    let bytes: usize = files.iter().map(|it| it.1.len()).sum();
    match files.len() <= MAX_FILES && bytes <= MAX_FILES_BYTES {
        true => Ok(()),
        false => {
            Err(format!("a job holds at most {MAX_FILES} files and {} KiB", MAX_FILES_BYTES >> 10))
        }
    }
}
