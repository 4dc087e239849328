//! Finds a job's field that was written below a `[section]`.
//!
//! TOML gives such a line to the section. A `promise` added at the end of a file that ends in
//! `[env]` would be a variable, and the service would run unprotected.

use crate::{
    Error, fields, read,
    tree::{Entry, Node, Value},
};

/// The schema calls these text. A time that lacks its unit is no valid field, but is a valid port.
const TIMES: [&str; 3] = ["timeout", "warmup", "stop_timeout"];

/// Refuses an entry of a section that would be valid as a field of the job, a variable that is named like one,
/// or a port that is named like a numeric one, unless its name is in quotes.
/// A wrong entry of the other sections does not go unnoticed.
/// `root` must be a valid job, so it has its `name`, and any other is an entry.
/// `team` is a common label, and a job that requires it by mistake is told that no host has it.
pub(crate) fn check(root: &Node, text: &str) -> Result<(), Error> {
    let Value::Table(job) = &root.value else { return Ok(()) };
    let is_stray = |section: &Entry, entry: &Entry| {
        let written = &text[entry.key_span.clone()];
        let is_own = section.key == "canary" && fields::CANARY.iter().any(|it| it.name == written);
        let is_label = section.key == "require" && written == "team";
        !(written == "name" || is_own || is_label)
            && fields::JOB.iter().any(|field| field.name == written)
            && {
                let others = job.iter().filter(|field| field.key != entry.key);
                let value = Value::Table(others.chain([entry]).cloned().collect());
                &*section.key == "env"
                    || (&*section.key == "ports" && takes_a_number(written))
                    || read::job(
                        &Node { path: String::new(), span: root.span.clone(), value },
                        None,
                    )
                    .is_ok()
            }
    };
    let sections = job.iter().filter(|field| text[field.node.span.clone()].starts_with('['));
    // A check has a `timeout` of its own, and no field of the job is valid in it otherwise.
    for section in sections.filter(|section| !matches!(&*section.key, "ready" | "live")) {
        if let Value::Table(entries) = &section.node.value
            && let Some(stray) = entries.iter().find(|entry| is_stray(section, entry))
        {
            let (section, key) = (&section.key, &stray.key);
            return Err(stray.key_error(format!(
                "a line below [{section}] belongs to `{section}`, not to the job; move it above \
                 the first [section], or write \"{key}\" in quotes if it belongs here"
            )));
        }
    }
    Ok(())
}

fn takes_a_number(name: &str) -> bool {
    TIMES.contains(&name) || fields::JOB.iter().any(|it| it.name == name && it.is_numeric())
}

/// A field below `[files]` is no valid file either, so it is looked for before the job is read.
pub(crate) fn check_files(root: &Node, text: &str) -> Result<(), Error> {
    fn entries(node: &Node) -> &[Entry] {
        if let Value::Table(entries) = &node.value { entries } else { &[] }
    }
    let is_among =
        |known: &[fields::Field], entry: &Entry| known.iter().any(|it| it.name == entry.key);
    let is_section = |it: &&Entry| it.key == "files" && text[it.node.span.clone()].starts_with('[');
    let mut files = entries(root).iter().filter(is_section).flat_map(|it| entries(&it.node));
    let stray = files.find(|file| {
        is_among(fields::JOB, file)
            && !entries(&file.node).iter().any(|it| is_among(fields::FILE, it))
    });
    let fix = "a line below [files] names a file, not a field of the job; move it above the first [section]";
    stray.map_or(Ok(()), |stray| Err(stray.key_error(fix)))
}
