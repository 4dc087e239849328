//! Writes the job files, and the notes that go with them.

use std::collections::{BTreeMap, BTreeSet};

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use toml::{Table, Value};

use crate::{
    Imported, Note,
    Weight::{self, Changed, Fix},
    job::{Application, Check, Job, Mounted, pattern},
    units,
};

/// What a job reserves if its manifest says nothing. The usual core would keep a small application off a small cluster.
const SMALL_CPU: f64 = 0.1;
/// Only root may listen below this.
const FIRST_OPEN_PORT: u16 = 1024;

#[rustfmt::skip]
const ORDER: &[&str] = &[
    "name", "image", "command", "args", "class", "replicas", "every_host", "replace", "tasks", "max_running",
    "retries", "timeout", "schedule", "time_zone", "after", "calls", "cpu", "memory", "max_processes", "require",
    "spread", "volumes", "ports", "protocol", "ready", "live", "warmup", "stop_timeout", "expose",
];
const SECTIONS: [&str; 4] = ["env", "secrets", "mounts", "files"];

pub(crate) fn finish(Application { mut jobs, secrets, mut notes, .. }: Application) -> Imported {
    let mut bodies = Vec::new();
    for job in &mut jobs {
        settle_shape(job, &mut notes);
        settle_ports(job, &mut notes);
        settle_mounts(job);
        let body = body(job);
        if let Err(error) = tailbound_jobfile::parse(&body) {
            let text =
                format!("{}.toml is not valid yet: `{}` {}", job.name, error.field, error.message);
            notes.push(job.note(Fix, "", text));
        }
        bodies.push(body);
    }
    notes.extend(jobs.iter().flat_map(|job| clashes(job, &jobs)));
    notes.sort();
    notes.dedup();
    let file = |(job, body): (&Job, String)| {
        let own = Vec::from_iter(notes.iter().filter(|note| note.object == job.object));
        let comments =
            lines(&own).into_iter().map(|(_, weight, line)| format!("{}: {line}", weight.label()));
        let comments = std::iter::once(format!("Imported from {}.", job.object)).chain(comments);
        let comment = |line: String| format!("# {}\n", line.replace(char::is_control, " "));
        (job.name.clone(), String::from_iter(comments.map(comment)) + &body)
    };
    Imported { jobs: jobs.iter().zip(bodies).map(file).collect(), secrets, notes }
}

/// One line for each note, but that an object's fields of which the same is said share a line.
pub(crate) fn lines<'a>(notes: &[&'a Note]) -> Vec<(&'a str, Weight, String)> {
    let mut fields = BTreeMap::<_, Vec<&str>>::new();
    for note in notes {
        let named = fields.entry((&*note.object, note.weight, &*note.text)).or_default();
        named.extend((!note.field.is_empty()).then_some(&*note.field));
    }
    let line = |((object, weight, text), fields): ((&'a str, Weight, &str), Vec<&str>)| {
        let colon = if text.is_empty() || fields.is_empty() { "" } else { ": " };
        (object, weight, format!("{}{colon}{text}", fields.join(", ")))
    };
    fields.into_iter().map(line).collect()
}

fn settle_shape(job: &mut Job, notes: &mut Vec<Note>) {
    let has_volumes = job.mounts.values().any(|it| matches!(it, Mounted::Volume(_)));
    if !job.is_batch() && !job.fields.contains_key("every_host") {
        job.set("class", Some("reserved"));
        job.set("replace", (!has_volumes && !job.recreates).then_some("start-first"));
    }
    let mut guessed = Vec::new();
    if !job.is_batch() && !job.fields.contains_key("cpu") {
        job.set("cpu", Some(SMALL_CPU));
        guessed.push(format!("reserves {SMALL_CPU} cores"));
    }
    if !job.fields.contains_key("memory") {
        job.set("memory", Some("512MiB"));
        guessed.push("is killed if it uses over 512 MiB".into());
    }
    if !guessed.is_empty() {
        notes.push(job.note(
            Changed,
            "",
            format!("for want of a figure, it {}", guessed.join(" and ")),
        ));
    }
    job.set("warmup", (job.warmup > 0.0).then(|| units::time(job.warmup)));
    // A command may repeat the number in `PORT`, which is about to change.
    if let Some(port) = job.env.get("PORT").and_then(|it| it.parse::<u16>().ok()) {
        let own = pattern(&format!(r"(^|[\s=])((?:0\.0\.0\.0|\[::\]|\*)?:)?{port}\b"));
        job.words.iter_mut().for_each(|it| *it = own.replace_all(it, "$1$2$${PORT}").into());
    }
    if job.words.iter().any(|it| it.contains('\u{a0}')) {
        let text =
            "its command has a no-break space, as pasted text often does, and that parts no words";
        notes.push(job.note(Fix, "", text));
    }
    let words = (!job.words.is_empty()).then(|| job.words.clone());
    job.set(if job.replaces_entry_point { "command" } else { "args" }, words);
    for (field, names) in [("after", job.after.clone()), ("calls", job.calls.clone())] {
        job.set(field, (!names.is_empty()).then(|| Vec::from_iter(names)));
    }
}

fn settle_ports(job: &mut Job, notes: &mut Vec<Note>) {
    for port in Vec::from_iter(job.checks.values().filter_map(|it| it.port)) {
        job.listen(port);
    }
    // A program that reads `PORT` can have any, and so needs no host to itself.
    let movable = job.env.remove("PORT").map(|it| it.parse::<u16>().unwrap_or_default());
    if let Some(port) = movable {
        job.listen(port);
        notes.push(job.note(
            Changed,
            "PORT",
            "its host chooses the port; to reach it from outside, add `expose`",
        ));
    }
    let main = job.ports.first().copied();
    if !job.is_batch() && main.is_some() {
        job.checks.entry("ready").or_insert_with(|| Check::new(None, "tcp", true));
    }
    // With these names, the job's address has its main port.
    let checked = job.checks.get("ready").and_then(|it| it.port);
    let name = |port| match Some(port) {
        it if it == movable => None,
        it if it == main => Some("main".to_owned()),
        it if it == checked => Some("health".to_owned()),
        _ => Some(format!("port-{port}")),
    };
    for (field, Check { port, mut fields }) in std::mem::take(&mut job.checks) {
        let Some(port) = port.or(main) else {
            notes.push(job.note(
                Fix,
                "",
                format!("no port of it is known, so it has no `{field}` check"),
            ));
            continue;
        };
        if field == "ready" && Some(port) == main && fields.contains_key("http") {
            job.set("protocol", Some("http"));
        }
        fields.extend(name(port).map(|it| ("port".into(), it.into())));
        job.set(field, Some(fields));
    }
    job.ports.retain(|port| Some(*port) != movable);
    let ports = Table::from_iter(
        job.ports.iter().filter_map(|port| Some((name(*port)?, u32::from(*port).into()))),
    );
    job.set("ports", (!ports.is_empty()).then_some(ports));
    for port in job.ports.iter().filter(|it| **it < FIRST_OPEN_PORT) {
        let text = format!(
            "no task may listen on port {port}; have it listen on ${{PORT}} or above 1023, or use the image's unprivileged variant"
        );
        notes.push(job.note(Fix, "", text));
    }
    let replicas = job.fields.get("replicas").and_then(Value::as_integer).unwrap_or(1);
    if replicas > 1 && !job.ports.is_empty() {
        let text = format!(
            "its ports are its host's, so it needs {replicas} hosts unless it listens on ${{PORT}}"
        );
        notes.push(job.note(Changed, "", text));
    }
}

/// What `job` cannot share with the others.
fn clashes(job: &Job, jobs: &[Job]) -> Vec<Note> {
    let volumes = |job: &Job| {
        let names = job.fields.get("volumes").and_then(Value::as_array).into_iter().flatten();
        BTreeSet::from_iter(names.map(Value::to_string))
    };
    let others = || jobs.iter().filter(|it| it.name != job.name);
    let ports = job.ports.iter().filter_map(|port| {
        let other = &others().find(|it| it.ports.contains(port))?.name;
        Some(job.note(
            Changed,
            "",
            format!("{other} has port {port} too, so they need different hosts"),
        ))
    });
    let shared = volumes(job)
        .into_iter()
        .filter(|_| !job.object.starts_with("StatefulSet"))
        .filter_map(|name| {
            let other = &others().find(|it| volumes(it).contains(&name))?.name;
            Some(job.note(
                Fix,
                "",
                format!("it cannot share the volume {name} with {other}; each has its own"),
            ))
        });
    ports.chain(shared).collect()
}

fn settle_mounts(job: &mut Job) {
    let (mut mounts, mut files, mut volumes) = (Table::new(), Table::new(), BTreeSet::new());
    let one = |key: &str, value: Value| Table::from_iter([(key.to_owned(), value)]);
    for (path, mounted) in std::mem::take(&mut job.mounts) {
        let mut file = |source: Table| {
            files.insert(path[1..].into(), source.into());
            one("file", path[1..].into())
        };
        let mount = match mounted {
            Mounted::Tmpfs => one("tmpfs", true.into()),
            Mounted::Volume(name) => {
                volumes.insert(name.clone());
                one("volume", name.into())
            }
            Mounted::Secret(name) => file(one("secret", name.into())),
            Mounted::File(bytes, expands) => file(match String::from_utf8(bytes) {
                Ok(text) if !text.contains('\0') => {
                    let mut source = one("text", text.into());
                    source.extend(expands.then(|| ("expand".into(), true.into())));
                    source
                }
                binary => {
                    let bytes = binary.map_or_else(|it| it.into_bytes(), String::into_bytes);
                    one("base64", BASE64.encode(bytes).into())
                }
            }),
        };
        mounts.insert(path, mount.into());
    }
    job.set("volumes", (!volumes.is_empty()).then(|| Vec::from_iter(volumes)));
    job.set("mounts", Some(mounts));
    job.set("files", Some(files));
}

fn body(job: &mut Job) -> String {
    job.set("name", Some(job.name.clone()));
    job.set("env", Some(job.env.clone()));
    job.set("secrets", Some(job.secrets.clone()));
    let (mut text, mut fields) = (String::new(), job.fields.clone());
    for (field, value) in ORDER.iter().filter_map(|it| fields.remove_entry(it)) {
        text += &format!("{field} = {value}\n");
    }
    for section in SECTIONS {
        let Some(Value::Table(entries)) = fields.remove(section) else { continue };
        text += &if entries.is_empty() { String::new() } else { format!("\n[{section}]\n") };
        for (key, value) in entries {
            // Below a heading, a bare name in lower case could be taken for one of the job's fields.
            let is_bare = !key.is_empty()
                && key
                    .chars()
                    .all(|it| it.is_ascii_uppercase() || it.is_ascii_digit() || it == '_');
            let key = if is_bare { key } else { serde_json::Value::from(key).to_string() };
            text += &format!("{key} = {value}\n");
        }
    }
    assert!(fields.is_empty(), "{:?} have no place in the file", fields.keys());
    text
}
