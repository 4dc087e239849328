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
    /// One table, or a list of them.
    Tables(&'static [Field]),
    /// Tables under names that the user chooses.
    Named(&'static [Field]),
}

const fn field(name: &'static str, kind: Kind, description: &'static str) -> Field {
    Field { name, kind, description, known_as: &[] }
}

impl Field {
    pub fn is_numeric(&self) -> bool {
        matches!(self.kind, Kind::Count(..) | Kind::Signed(_) | Kind::Amount)
    }

    const fn known_as(mut self, names: &'static [&'static str]) -> Self {
        self.known_as = names;
        self
    }
}

#[rustfmt::skip]
pub(crate) const JOB: &[Field] = &[
    field("name", Kind::Text, "The job's name: letters, digits, '-', '_' and '.'.").known_as(&["job", "id"]),
    field("team", Kind::Text, "The team that owns the job. By default the token's team.").known_as(&["namespace", "owner", "tenant"]),
    field("command", Kind::List, "The program and its arguments. ${PORT} expands; no shell is involved.").known_as(&["cmd", "entrypoint", "exec"]),
    field("args", Kind::List, "In place of command: the arguments of the image's entry point."),
    field("image", Kind::Text, "An OCI image to run the command in.").known_as(&["container"]),
    field("promise", Kind::Text, "Makes the job guaranteed: \"p99 under 25 ms at 8,000 requests per second\".").known_as(&["slo", "sla", "latency", "target"]),
    field("class", Kind::Choice(&["guaranteed", "reserved", "best-effort"]), "Guaranteed if there is a promise, reserved if there are volumes, else best-effort unless set to reserved.").known_as(&["qos"]),
    field("replicas", Kind::Count(1, MAX_REPLICAS), "Copies that keep running. Default 1.").known_as(&["count", "instances", "scale"]),
    field("max_replicas", Kind::Count(1, MAX_REPLICAS), "The scheduler may add replicas up to this. By default it adds none."),
    field("every_host", Kind::Flag, "In place of replicas: one reserved replica on each host that has the required labels.").known_as(&["daemon", "daemonset", "global", "system"]),
    field("tasks", Kind::Count(1, MAX_TASKS), "In place of replicas: a batch job of this many tasks that run to completion.").known_as(&["completions"]),
    field("max_running", Kind::Count(1, MAX_TASKS), "The most tasks of a batch job that run at once. By default as many as there is room for.").known_as(&["parallelism", "concurrency", "max_parallel"]),
    field("after", Kind::List, "The jobs of its team that must succeed, or roll out if they are services, before this one starts.").known_as(&["afterok", "run_after", "wait_for"]),
    field("retries", Kind::Count(0, MAX_RETRIES), "How often a failed batch task is run again. Default 0.").known_as(&["attempts", "backoff_limit", "max_retries"]),
    field("schedule", Kind::Text, "A cron expression; each time that it names starts a run.").known_as(&["cron", "periodic"]),
    field("time_zone", Kind::Text, "The time zone of the schedule, such as \"Europe/Berlin\". Default UTC.").known_as(&["tz", "cron_tz"]),
    field("priority", Kind::Signed(MAX_PRIORITY), "Of a team's batch jobs, those with a higher one are placed first. Default 0."),
    field("timeout", Kind::Text, "How long each attempt of a batch task may run, such as \"2h\".").known_as(&["deadline", "time_limit", "active_deadline_seconds"]),
    field("cpu", Kind::Amount, "Cores per task, such as 2, 0.5 or \"500m\". Default 1.").known_as(&["cores", "cpus"]),
    field("memory", Kind::Amount, "A hard limit per task, such as \"1GiB\", or bytes. Default 512MiB.").known_as(&["mem", "ram"]),
    field("max_processes", Kind::Count(1, MAX_PROCESSES), "A hard limit on a task's processes and threads together. Default 16,384.").known_as(&["pids", "pids_limit", "nproc", "max_threads"]),
    field("volumes", Kind::List, "Lasting folders for each replica, on its host: \"data\" sets VOLUME_DATA.").known_as(&["storage", "disks"]),
    field("mounts", Kind::Named(MOUNT), "What a container sees at other paths, by absolute path.").known_as(&["volume_mounts"]),
    field("replace", Kind::Choice(&["stop-first", "start-first"]), "Whether a replica ends before its successor starts. Default stop-first for a reserved job or one with volumes.").known_as(&["strategy", "update", "order", "start_first", "stop_first"]),
    field("depends_on", Kind::List, "The jobs that its requests wait for.").known_as(&["dependencies", "needs", "upstreams"]),
    field("calls", Kind::List, "The jobs that it calls through its host's router: \"ledger\" sets ADDRESS_LEDGER."),
    field("protocol", Kind::Choice(&["http", "grpc", "tcp"]), "What its replicas speak. Default that of the ready check, else tcp."),
    field("idempotent", Kind::List, "The requests that a router may send it twice, such as \"GET /*\". Default none."),
    field("shed", Kind::Flag, "Whether proxies refuse traffic above the promised rate that would make the service late. Default true.").known_as(&["load_shedding", "shedding"]),
    field("expose", Kind::Tables(EXPOSE), "A route on the gateways, or a list of routes.").known_as(&["ingress", "route", "routes"]),
    field("load_test", Kind::Table(LOAD_TEST), "A request that may be sent at any rate, to prove a new version."),
    field("canary", Kind::Table(CANARY), "Runs a new program on a few replicas first, and rolls it back if it does worse.").known_as(&["canaries"]),
    field("allow_unverified", Kind::Flag, "Lets a promised version roll out though none of its answers can be seen to succeed."),
    field("require", Kind::Map, "Labels that a host must have.").known_as(&["constraints", "node_selector"]),
    field("spread", Kind::Text, "A host label, such as \"zone\", whose values the replicas are spread over."),
    field("env", Kind::Map, "Environment variables.").known_as(&["environment"]),
    field("secrets", Kind::Map, "Environment variables filled from the cluster's secrets: VARIABLE = \"secret-name\"."),
    field("files", Kind::Named(FILE), "Files for the task's working folder, by path.").known_as(&["template", "templates", "configs", "config_map"]),
    field("fetch", Kind::Tables(FETCH), "Downloads for the task's working folder. Archives are unpacked.").known_as(&["artifact", "artifacts", "download", "downloads"]),
    field("ports", Kind::Map, "More ports: admin = 0 picks a free one and sets PORT_ADMIN."),
    field("ready", Kind::Table(CHECK), "The check that decides whether a task gets traffic.").known_as(&["readiness", "readiness_probe", "health", "healthcheck", "check"]),
    field("live", Kind::Table(CHECK), "The check that decides whether a task is restarted.").known_as(&["liveness", "liveness_probe"]),
    field("warmup", Kind::Text, "Windows this soon after a start still throttle, but teach and decide nothing else."),
    field("stop_timeout", Kind::Text, "The time between SIGTERM and SIGKILL. Default 10s.").known_as(&["kill_timeout", "grace_period"]),
    field("spans", Kind::Table(SPANS), "Which requests the promise covers."),
    field("measure", Kind::Choice(&["requests", "spans"]), "With \"spans\", the promise covers the handler's time alone. Default requests: from arrival to answer."),
];

pub(crate) const CHECK: &[Field] = &[
    field("http", Kind::Text, "A GET of this path must answer 2xx or 3xx.").known_as(&["path"]),
    field("https", Kind::Text, "In place of http: the same over TLS, with any certificate."),
    field("grpc", Kind::Flag, "In place of http: grpc.health.v1 must answer SERVING."),
    field("service", Kind::Text, "With grpc: the service to ask about. Default the whole server."),
    field("tls", Kind::Flag, "With grpc: use TLS, with any certificate."),
    field("tcp", Kind::Flag, "In place of http: a connection must be accepted."),
    field("port", Kind::Text, "The name of the port to ask. Default PORT."),
    field("interval", Kind::Text, "The time between probes.").known_as(&["period", "every"]),
    field("timeout", Kind::Text, "How long one probe may take."),
    field("failures", Kind::Count(1, 1_000), "How many failures in a row fail the check.")
        .known_as(&["retries", "failure_threshold"]),
    field(
        "external",
        Kind::Flag,
        "For ready at a fixed port: a program outside the task may answer, as with docker run -p.",
    ),
];

pub(crate) const EXPOSE: &[Field] = &[
    field("host", Kind::Text, "The host name that requests carry.")
        .known_as(&["domain", "hostname"]),
    field("path", Kind::Text, "A prefix of whole segments. Default /.").known_as(&["prefix"]),
    field("tls", Kind::Text, "A secret with the PEM certificates and key.").known_as(&[
        "cert",
        "certificate",
        "secret",
    ]),
];

#[rustfmt::skip]
pub(crate) const FILE: &[Field] = &[
    field("text", Kind::Text, "The file's contents.").known_as(&["content", "contents", "data"]),
    field("from", Kind::Text, "In place of text: a path beside the job file. The API does not take it.").known_as(&["source", "path"]),
    field("base64", Kind::Text, "In place of text: binary contents, in base64."),
    field("secret", Kind::Text, "In place of text: the name of a secret. The file is kept in memory."),
    field("expand", Kind::Flag, "Whether ${PORT} and the like expand in the contents."),
];

pub(crate) const MOUNT: &[Field] = &[
    field("volume", Kind::Text, "A name in volumes."),
    field("file", Kind::Text, "In place of volume: a path in files. It is read-only."),
    field("tmpfs", Kind::Flag, "In place of volume: an empty folder in memory."),
];

#[rustfmt::skip]
pub(crate) const FETCH: &[Field] = &[
    field("url", Kind::Text, "An https:// or http:// URL that the hosts can reach.").known_as(&["source"]),
    field("sha256", Kind::Text, "The download's digest, as sha256sum prints it.").known_as(&["checksum", "digest", "hash"]),
    field("to", Kind::Text, "An archive's folder, or a file's path. Default the working folder, and the URL's file name.").known_as(&["destination", "dest", "path"]),
    field("unpack", Kind::Flag, "Whether it is an archive to unpack. Default true for .tar, .tar.gz, .tgz and .zip.").known_as(&["extract"]),
];

pub(crate) const LOAD_TEST: &[Field] =
    &[field("http", Kind::Text, "The path of a GET that is safe to repeat.").known_as(&["path"])];

pub(crate) const CANARY: &[Field] = &[
    field("replicas", Kind::Count(1, MAX_REPLICAS), "How many run the new program. Default 1.")
        .known_as(&["count"]),
    field(
        "hold",
        Kind::Text,
        "Promotes it after this long, such as \"10m\". By default it waits for `promote`.",
    )
    .known_as(&["duration", "pause", "wait", "auto_promote"]),
];

pub(crate) const SPANS: &[Field] = &[
    field("kinds", Kind::List, "The span kinds that count. Default [\"server\"]."),
    field("include", Kind::List, "Only these span names count. A final * matches any ending.")
        .known_as(&["names"]),
    field("exclude", Kind::List, "Span names that never count.").known_as(&["ignore"]),
];

/// Keys of other schedulers that resemble a field and mean something else, by the table that they are in.
#[rustfmt::skip]
const FALSE_FRIENDS: &[(&str, &[&str], &str)] = &[
    ("name", &["gpu", "gpus"], "GPUs are not scheduled; label the hosts that have one, and `require` that label"),
    ("name", &["min_replicas"], "`replicas` is the least number, and `max_replicas` lets the scheduler add more"),
    ("name", &["labels", "annotations", "meta"], "a job has no labels of its own; `require` picks hosts by theirs"),
    ("name", &["resources"], "give `cpu` and `memory` as fields of the job"),
    ("tcp", &["command", "cmd", "exec"], "a check cannot run a command; use `http`, `https`, `grpc` or `tcp`"),
];

/// What to write in place of the unknown `key`.
pub(crate) fn suggestion(key: &str, known: &[Field]) -> String {
    let key: String = key.chars().take(40).flat_map(char::to_lowercase).collect();
    let letters = |name: &str| name.replace(['_', '-'], "");
    let false_friend = FALSE_FRIENDS.iter().find(|(table, keys, _)| {
        known.iter().any(|field| field.name == *table)
            && keys.iter().any(|it| letters(it) == letters(&key))
    });
    if let Some((.., advice)) = false_friend {
        return (*advice).to_owned();
    }
    let slips = |field: &Field| {
        let names = field.known_as.iter().chain([&field.name]);
        names.filter_map(|name| slips(&letters(&key), &letters(name))).min()
    };
    if let Some((_, name)) = known.iter().filter_map(|it| Some((slips(it)?, it.name))).min() {
        return format!("did you mean `{name}`?");
    }
    let names = Vec::from_iter(known.iter().map(|field| field.name)).join(", ");
    match JOB.iter().any(|field| field.name == key) {
        true => format!(
            "the fields here are {names}; if you mean the job's `{key}`, move it above the first [section]"
        ),
        false => format!("the fields are {names}"),
    }
}

/// How many slips of the hand turn `name` into `typed`, if that is plausible. A short word with another
/// first letter is another word, and so is one with two wrong letters.
pub(crate) fn slips(typed: &str, name: &str) -> Option<usize> {
    let slips = strsim::damerau_levenshtein(typed, name);
    let replaces_letters = strsim::hamming(typed, name) == Ok(slips);
    let is_other_word = match slips {
        1 => name.len() <= 4 && replaces_letters && typed.chars().next() != name.chars().next(),
        _ => replaces_letters && slips > 0,
    };
    (slips <= 1 + name.len() / 7 && !is_other_word).then_some(slips)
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
        Kind::Named(fields) => {
            json!({"type": "object", "additionalProperties": table_schema(fields)})
        }
        Kind::Tables(fields) => {
            let one = table_schema(fields);
            json!({"oneOf": [one, {"type": "array", "items": one}]})
        }
    };
    schema["description"] = json!(field.description);
    schema
}
