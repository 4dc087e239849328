//! The fields of a job file. The reader's list of known keys and the JSON Schema both come from here.

use serde_json::{Map, Value, json};

use crate::limits::{MAX_PRIORITY, MAX_PROCESSES, MAX_REPLICAS, MAX_RETRIES, MAX_TASKS};

pub(crate) struct Field {
    pub name: &'static str,
    kind: Kind,
    description: &'static str,
    /// What other schedulers call it, for the error's suggestion.
    known_as: &'static [&'static str],
}

enum Kind {
    Text,
    Flag,
    Choice(&'static [&'static str]),
    Count(u32, u32),
    Signed(u32),
    Amount,
    List,
    Map,
    Table(&'static [Field]),
}

const fn field(name: &'static str, kind: Kind, description: &'static str) -> Field {
    Field { name, kind, description, known_as: &[] }
}

impl Field {
    const fn known_as(mut self, names: &'static [&'static str]) -> Self {
        self.known_as = names;
        self
    }
}

#[rustfmt::skip]
pub(crate) const JOB: &[Field] = &[
    field("name", Kind::Text, "The job's name: letters, digits, '-', '_' and '.'.").known_as(&["job", "id"]),
    field("command", Kind::List, "The program and its arguments. ${PORT} expands; no shell is involved.").known_as(&["cmd", "args", "entrypoint", "exec"]),
    field("image", Kind::Text, "An OCI image to run the command in.").known_as(&["container"]),
    field("promise", Kind::Text, "Makes the job guaranteed: \"p99 under 25 ms at 8,000 requests per second\".").known_as(&["slo", "sla", "latency", "target"]),
    field("class", Kind::Choice(&["guaranteed", "reserved", "best-effort"]), "Guaranteed if there is a promise, reserved if there are volumes, else best-effort unless set to reserved.").known_as(&["qos"]),
    field("replicas", Kind::Count(1, MAX_REPLICAS), "Copies that keep running. Default 1.").known_as(&["count", "instances", "scale"]),
    field("max_replicas", Kind::Count(1, MAX_REPLICAS), "The scheduler may add replicas up to this. By default it adds none."),
    field("tasks", Kind::Count(1, MAX_TASKS), "In place of replicas: a batch job of this many tasks that run to completion.").known_as(&["completions", "parallelism"]),
    field("retries", Kind::Count(0, MAX_RETRIES), "How often a failed batch task is run again. Default 0.").known_as(&["attempts", "backoff_limit", "max_retries"]),
    field("schedule", Kind::Text, "A cron expression in UTC; each time that it names starts a run.").known_as(&["cron", "periodic"]),
    field("priority", Kind::Signed(MAX_PRIORITY), "Batch jobs with a higher one are placed first. Default 0."),
    field("timeout", Kind::Text, "How long each attempt of a batch task may run, such as \"2h\".").known_as(&["deadline", "time_limit", "active_deadline_seconds"]),
    field("cpu", Kind::Amount, "Cores per task, such as 2, 0.5 or \"500m\". Default 1.").known_as(&["cores", "cpus", "resources"]),
    field("memory", Kind::Amount, "A hard limit per task, such as \"1GiB\", or bytes. Default 512MiB.").known_as(&["mem", "ram"]),
    field("max_processes", Kind::Count(1, MAX_PROCESSES), "A hard limit on a task's processes and threads together. Default 16,384.").known_as(&["pids", "pids_limit", "nproc", "max_threads"]),
    field("volumes", Kind::List, "Lasting folders for each replica, on its host: \"data\" sets VOLUME_DATA.").known_as(&["mounts", "storage", "disks"]),
    field("replace", Kind::Choice(&["stop-first", "start-first"]), "Whether a replica ends before its successor starts. Default stop-first for a reserved job or one with volumes.").known_as(&["strategy", "update", "order", "start_first", "stop_first"]),
    field("depends_on", Kind::List, "The jobs that its requests wait for.").known_as(&["dependencies", "needs", "upstreams"]),
    field("load_test", Kind::Table(LOAD_TEST), "A request that may be sent at any rate, to prove a new version."),
    field("require", Kind::Map, "Labels that a host must have.").known_as(&["constraints", "node_selector", "labels"]),
    field("spread", Kind::Text, "A host label, such as \"zone\", whose values the replicas are spread over."),
    field("env", Kind::Map, "Environment variables.").known_as(&["environment"]),
    field("secrets", Kind::Map, "Environment variables filled from the cluster's secrets: VARIABLE = \"secret-name\"."),
    field("ports", Kind::Map, "More ports: admin = 0 picks a free one and sets PORT_ADMIN."),
    field("ready", Kind::Table(CHECK), "The check that decides whether a task gets traffic.").known_as(&["readiness", "readiness_probe", "health", "healthcheck", "check"]),
    field("live", Kind::Table(CHECK), "The check that decides whether a task is restarted.").known_as(&["liveness", "liveness_probe"]),
    field("warmup", Kind::Text, "Windows this soon after a start still throttle, but teach and decide nothing else."),
    field("stop_timeout", Kind::Text, "The time between SIGTERM and SIGKILL. Default 10s.").known_as(&["kill_timeout", "grace_period"]),
    field("spans", Kind::Table(SPANS), "Which spans the promise measures."),
];

pub(crate) const CHECK: &[Field] = &[
    field("http", Kind::Text, "A GET of this path must answer 2xx or 3xx.").known_as(&["path"]),
    field("tcp", Kind::Flag, "In place of http: a connection must be accepted."),
    field("port", Kind::Text, "The name of the port to ask. Default PORT."),
    field("interval", Kind::Text, "The time between probes.").known_as(&["period", "every"]),
    field("timeout", Kind::Text, "How long one probe may take."),
    field("failures", Kind::Count(1, 1_000), "How many failures in a row fail the check.")
        .known_as(&["retries", "failure_threshold"]),
];

pub(crate) const LOAD_TEST: &[Field] =
    &[field("http", Kind::Text, "The path of a GET that is safe to repeat.").known_as(&["path"])];

pub(crate) const SPANS: &[Field] = &[
    field("kinds", Kind::List, "The span kinds that count. Default [\"server\"]."),
    field("include", Kind::List, "Only these span names count. A final * matches any ending.")
        .known_as(&["names"]),
    field("exclude", Kind::List, "Span names that never count.").known_as(&["ignore"]),
];

/// What to write in place of the unknown `key`.
pub(crate) fn suggestion(key: &str, known: &[Field]) -> String {
    let key: String = key.chars().take(40).flat_map(char::to_lowercase).collect();
    let likeness = |field: &Field| {
        let names = field.known_as.iter().chain([&field.name]);
        names.map(|name| strsim::normalized_damerau_levenshtein(&key, name)).fold(0.0, f64::max)
    };
    let closest = known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b)));
    match closest.filter(|field| likeness(field) >= 0.6) {
        Some(field) => format!("did you mean `{}`?", field.name),
        None if JOB.iter().any(|field| field.name == key) => {
            "it belongs to the job, so move it above the first [section]".to_owned()
        }
        None => {
            let names: Vec<&str> = known.iter().map(|field| field.name).collect();
            format!("the fields are {}", names.join(", "))
        }
    }
}

/// The JSON Schema of a job file, for editors. It describes the clean spellings.
pub fn schema() -> Value {
    let mut schema = table_schema(JOB);
    schema["$schema"] = json!("https://json-schema.org/draft/2020-12/schema");
    schema["title"] = json!("Tailbound job");
    schema["required"] = json!(["name"]);
    schema["anyOf"] = json!([{"required": ["command"]}, {"required": ["image"]}]);
    schema
}

fn table_schema(fields: &[Field]) -> Value {
    let properties: Map<String, Value> =
        fields.iter().map(|field| (field.name.to_owned(), field_schema(field))).collect();
    json!({"type": "object", "properties": properties, "additionalProperties": false})
}

fn field_schema(field: &Field) -> Value {
    let scalar = json!({"type": ["string", "number", "boolean"]});
    let mut schema = match field.kind {
        Kind::Text => json!({"type": "string"}),
        Kind::Flag => json!({"type": "boolean"}),
        Kind::Choice(choices) => json!({"enum": choices}),
        Kind::Count(least, most) => json!({"type": "integer", "minimum": least, "maximum": most}),
        Kind::Signed(most) => {
            json!({"type": "integer", "minimum": -i64::from(most), "maximum": most})
        }
        Kind::Amount => json!({"type": ["number", "string"], "exclusiveMinimum": 0}),
        Kind::List => json!({"type": "array", "items": scalar}),
        Kind::Map => json!({"type": "object", "additionalProperties": scalar}),
        Kind::Table(fields) => table_schema(fields),
    };
    schema["description"] = json!(field.description);
    schema
}
