//! Writes a job back as JSON, and compares two versions of it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde_json::{Value, json};
use tailbound_model::{Check, JobSpec, Measure, Probe, Shape, SpanFilter, Template};

use crate::{fetch, files, mounts};

/// One field that differs between two versions of a job.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    /// The field's dotted name, such as `env.MODE`.
    pub field: String,
    /// The old value as it would be written in a job file, if there was one.
    pub old: Option<Value>,
    /// The new value, unless the field was removed.
    pub new: Option<Value>,
}

/// The JSON form, which reads back as the same job. CPU is in cores and memory in bytes.
///
/// A stored idempotency key holds a hash of it, so a new field is left out while it has its default.
pub fn to_json(spec: &JobSpec) -> Value {
    let template = &spec.template;
    let mut job = json!({
        "name": spec.name.name(),
        "team": Some(spec.name.team()).filter(|team| *team != tailbound_model::DEFAULT_TEAM),
        "class": template.class,
        "promise": template.promise.as_ref().map(ToString::to_string),
        "command": (!template.args).then_some(&template.command),
        "image": template.image,
        "cpu": spec.cpu.cores(),
        "memory": template.memory.0,
        "require": spec.require,
        "spread": spec.spread,
        "env": template.env,
        "secrets": template.secrets,
        "ports": template.ports,
        "ready": template.ready.as_deref().map(check),
        "live": template.live.as_deref().map(check),
        "volumes": template.volumes,
        "max_processes": Some(template.max_processes).filter(|most| *most != Template::DEFAULT_MAX_PROCESSES),
        "replace": spec.replace,
        "calls": template.calling.calls,
        "protocol": template.calling.protocol,
        "idempotent": template.calling.idempotent,
        "expose": match &spec.expose[..] {
            [only] => without_gaps(json!(only)),
            routes => routes.iter().map(|route| without_gaps(json!(route))).collect(),
        },
        "depends_on": spec.depends_on,
        "load_test": spec.load_test.as_ref().map(|test| json!({"http": test.http})),
        "canary": spec.canary.map(|it| without_gaps(json!({"replicas": it.replicas, "hold": it.hold.map(time)}))),
        "allow_unverified": spec.allow_unverified.then_some(true),
        "priority": (spec.priority != 0).then_some(spec.priority),
        "max_running": spec.max_running,
        "timeout": spec.timeout.map(time),
        "warmup": time(template.warmup),
        "stop_timeout": time(template.stop_timeout),
    });
    job["shed"] = json!(spec.never_sheds.then_some(false));
    job["args"] = json!(template.args.then_some(&template.command));
    job["time_zone"] = json!(spec.time_zone);
    job["mounts"] = template.mounts.iter().map(|(path, it)| (path, mounts::to_json(it))).collect();
    job["after"] = json!(spec.after);
    job["files"] = template.files.iter().map(|(path, it)| (path, files::to_json(it))).collect();
    job["fetch"] = template.fetch.iter().map(fetch::to_json).collect();
    match &spec.shape {
        Shape::Service { .. } if template.every_host => job["every_host"] = json!(true),
        Shape::Service { replicas, max_replicas } => {
            job["replicas"] = json!(replicas);
            job["max_replicas"] =
                json!((max_replicas != replicas || spec.keeps_max).then_some(max_replicas));
        }
        Shape::Batch { tasks, retries, schedule } => {
            job["tasks"] = json!(tasks);
            job["retries"] = json!(retries);
            job["schedule"] = json!(schedule);
        }
    }
    if template.spans != SpanFilter::default() {
        let SpanFilter { kinds, include, exclude } = &template.spans;
        job["spans"] =
            without_gaps(json!({"kinds": kinds, "include": include, "exclude": exclude}));
    }
    job["measure"] = json!((template.measure != Measure::default()).then_some(template.measure));
    without_gaps(job)
}

fn check(check: &Check) -> Value {
    let mut table = json!({
        "port": check.port,
        "interval": time(check.interval),
        "timeout": time(check.timeout),
        "failures": check.failures,
        "external": check.external.then_some(true),
    });
    match &check.probe {
        Probe::Http(path) => table["http"] = json!(path),
        Probe::Https(path) => table["https"] = json!(path),
        Probe::Grpc { service, tls } => {
            table["grpc"] = json!(true);
            table["service"] = json!((!service.is_empty()).then_some(service));
            table["tls"] = json!(tls.then_some(true));
        }
        Probe::Tcp => table["tcp"] = json!(true),
    }
    without_gaps(table)
}

fn time(duration: Duration) -> String {
    match duration.subsec_nanos() {
        0 => format!("{}s", duration.as_secs()),
        _ => format!("{}ms", duration.as_nanos() as f64 / 1e6),
    }
}

/// Leaves out the fields that say nothing.
fn without_gaps(mut table: Value) -> Value {
    if let Value::Object(fields) = &mut table {
        fields.retain(|_, value| !(value.is_null() || *value == json!([]) || *value == json!({})));
    }
    table
}

/// The fields that differ, in order of name. Against no old version, every field is new.
pub fn diff(old: Option<&JobSpec>, new: &JobSpec) -> Vec<Change> {
    let (old, new) = (old.map(flatten).unwrap_or_default(), flatten(new));
    let fields: BTreeSet<&String> = old.keys().chain(new.keys()).collect();
    fields
        .into_iter()
        .map(|field| Change {
            field: field.clone(),
            old: old.get(field).cloned(),
            new: new.get(field).cloned(),
        })
        .filter(|change| change.old != change.new)
        .collect()
}

/// What differs between two versions, in a short line. Long values are left out, and so are many fields.
pub fn summarise_diff(old: &JobSpec, new: &JobSpec) -> String {
    const FIELDS_NAMED: usize = 5;
    const LONGEST_VALUE: usize = 60;
    let changes = diff(Some(old), new);
    let mut parts =
        Vec::from_iter(changes.iter().take(FIELDS_NAMED).map(|Change { field, new, .. }| {
            match new.as_ref().map(Value::to_string) {
                None => format!("no {field:.LONGEST_VALUE$}"),
                Some(value) if value.len() <= LONGEST_VALUE => {
                    format!("{field:.LONGEST_VALUE$} = {value}")
                }
                Some(_) => format!("{field:.LONGEST_VALUE$}"),
            }
        }));
    if let more @ 1.. = changes.len() - parts.len() {
        parts.push(format!("and {more} more"));
    }
    parts.join(", ")
}

fn flatten(spec: &JobSpec) -> BTreeMap<String, Value> {
    let mut flat = BTreeMap::new();
    for (key, value) in to_json(spec).as_object().into_iter().flatten() {
        match value {
            Value::Object(table) => flat.extend(
                table.iter().map(|(inner, value)| (format!("{key}.{inner}"), value.clone())),
            ),
            value => flat.extend([(key.clone(), value.clone())]),
        }
    }
    let files = spec.template.files.iter();
    flat.extend(files.map(|(path, it)| (format!("files.{path}"), files::to_summary(it))));
    let memory = spec.template.memory.0;
    if memory.is_multiple_of(1 << 20) {
        flat.insert("memory".to_owned(), format!("{}MiB", memory >> 20).into());
    }
    flat
}
