//! Finds a job's field that was written below a `[section]`.
//!
//! TOML gives such a line to the section. A `promise` added at the end of a file that ends in
//! `[env]` would be a variable, and the service would run unprotected.

use crate::{
    Error, fields, read,
    tree::{Entry, Node, Value},
};

/// Refuses an entry of a section that would be valid as a field of the job, or a variable that is named
/// like one, unless its name is in quotes. A wrong entry of the other sections does not go unnoticed.
/// `root` must be a valid job, so it has its `name`, and any other is an entry.
pub(crate) fn check(root: &Node, text: &str) -> Result<(), Error> {
    let Value::Table(job) = &root.value else { return Ok(()) };
    let is_stray = |section: &Entry, entry: &Entry| {
        let written = &text[entry.key_span.clone()];
        written != "name" && fields::JOB.iter().any(|field| field.name == written) && {
            let others = job.iter().filter(|field| field.key != entry.key);
            let value = Value::Table(others.chain([entry]).cloned().collect());
            &*section.key == "env"
                || read::job(&Node { path: String::new(), span: root.span.clone(), value }, None)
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
