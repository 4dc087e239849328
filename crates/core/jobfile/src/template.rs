//! Reads what each task runs, and how it is checked and measured.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{
    Check, Class, Contents, JobRef, Measure, Name, Probe, SpanFilter, SpanKind, Template,
};

use crate::{
    Error, address_parts, address_variable, calling,
    error::quoted,
    fetch, fields, files,
    limits::{
        MAX_COMMAND_BYTES, MAX_DURATION, MAX_ENTRIES, MAX_ENV_BYTES, MAX_PROCESSES,
        MAX_SHORT_ENTRIES, MAX_TEXT_BYTES, MIN_CHECK_INTERVAL,
    },
    promise::parse_promise,
    quantity::{parse_duration, parse_memory},
    tree::{Entry, Fields, Node, Value},
};

type Ports = BTreeMap<String, u16>;
type Variables = BTreeMap<String, String>;

/// What the host fills variables in for.
#[derive(Clone, Copy)]
struct Given<'a> {
    ports: &'a Ports,
    volumes: &'a [String],
    calls: &'a [JobRef],
}

impl Given<'_> {
    fn sets(self, variable: &str) -> bool {
        let ports = self.ports.keys().map(|port| port_variable(port));
        ports
            .chain(self.volumes.iter().map(|name| volume_variable(name)))
            .chain(self.calls.iter().map(address_variable))
            .any(|set| set == variable)
            || self.calls.iter().any(|job| {
                address_parts(&address_variable(job), "").iter().any(|it| it.0 == variable)
            })
    }
}

/// Quick, because a deploy waits for it and traffic should leave a sick task soon.
const READY: Check = default_check(1, 1);
/// Patient, because a task that is only slow must not be restarted.
const LIVE: Check = default_check(10, 5);

const fn default_check(interval_seconds: u64, timeout_seconds: u64) -> Check {
    Check {
        probe: Probe::Tcp,
        port: None,
        interval: Duration::from_secs(interval_seconds),
        timeout: Duration::from_secs(timeout_seconds),
        failures: 3,
        external: false,
    }
}

pub(crate) fn template(job: &Fields) -> Result<Template, Error> {
    let defaults = Template::new(Vec::new());
    let ports = job.read("ports", ports)?.unwrap_or_default();
    let volumes = job.read("volumes", volumes)?.unwrap_or_default();
    let calling = calling::calling(job)?;
    let given = Given { ports: &ports, volumes: &volumes, calls: &calling.calls };
    let env = job.read("env", |node| env(node, given))?.unwrap_or_default();
    let secrets = job.read("secrets", |node| secrets(node, given, &env))?.unwrap_or_default();
    let image = job.read("image", |node| node.parse(image))?;
    let command = job.read("command", |node| command(node, given, &env))?;
    let args = job.read("args", |node| match (&image, &command) {
        (Some(_), None) => words(node, given, &env),
        (None, None) => Err(node.error("is for an `image`'s entry point; did you mean `command`?")),
        (_, Some(_)) => Err(node.error("is in place of `command`; add these words to that")),
    })?;
    let has_args = args.as_ref().is_some_and(|it| !it.is_empty());
    let command = command.or(args).unwrap_or_default();
    if command.is_empty() && image.is_none() {
        let span = job.get("command").map(|node| node.span.clone());
        let fix = "is missing or empty; add command = [\"/path/to/program\", \"argument\"]";
        return Err(Error::new("command", span, fix));
    }
    let check_expanded = |text: &Node| check_references(text, given, |name| env.contains_key(name));
    let files = job.read("files", |node| files::files(node, check_expanded))?.unwrap_or_default();
    let promise = job.read("promise", |node| node.parse(parse_promise))?;
    if let (Some(spans), None) = (job.get("spans").or(job.get("measure")), &promise) {
        return Err(spans.error("only a promise measures spans; add `promise` or remove this"));
    }
    let mounts =
        job.read("mounts", |node| match image {
            Some(_) => crate::mounts::mounts(node, &volumes, &files),
            None => Err(node
                .error("is for an `image`; without one, use `volumes` and `files` where they are")),
        })?;
    let every_host = job.read("every_host", |node| node.flag(" or false"))? == Some(true);
    let class = match (class(job.get("class"), promise.is_some())?, job.get("class")) {
        (class, _) if class.is_committed() || job.get("tasks").is_some() => class,
        (_, None) if every_host => Class::Reserved,
        (class, _) if volumes.is_empty() => class,
        (_, None) => Class::Reserved,
        (_, Some(node)) => {
            return Err(node.error(
                "best-effort work is moved and evicted, which a replica with `volumes` cannot be; \
                 remove `class`, which makes it reserved",
            ));
        }
    };
    let time = |key| job.read(key, |node| duration(node, Duration::ZERO));
    let template = Template {
        every_host,
        args: has_args,
        mounts: mounts.unwrap_or_default(),
        dotted_variables: false,
        class,
        promise,
        spans: job.read("spans", spans)?.unwrap_or(defaults.spans),
        measure: job.read("measure", |node| node.parse(measure))?.unwrap_or(defaults.measure),
        command,
        image,
        memory: job.read("memory", |node| node.parse(parse_memory))?.unwrap_or(defaults.memory),
        env,
        secrets,
        ready: job.read("ready", |node| check(node, &ports, READY))?.map(Box::new),
        live: job.read("live", |node| check(node, &ports, LIVE))?.map(Box::new),
        ports,
        warmup: time("warmup")?.unwrap_or(defaults.warmup),
        stop_timeout: time("stop_timeout")?.unwrap_or(defaults.stop_timeout),
        volumes,
        calling,
        files,
        fetch: job.read("fetch", fetch::fetches)?.unwrap_or_default(),
        max_processes: job
            .read("max_processes", |node| node.count(1..=MAX_PROCESSES))?
            .unwrap_or(defaults.max_processes),
    };
    Ok(Template { dotted_variables: has_dotted_variables(&template), ..template })
}

/// What `command` and `env` write between `${` and `}` for the value of the variable `name` in `secrets`.
pub fn secret_variable(name: &str) -> String {
    format!("secret.{name}")
}

fn has_dotted_variables(job: &Template) -> bool {
    let addresses =
        job.calling.calls.iter().flat_map(|it| address_parts(&address_variable(it), ""));
    let mut names =
        addresses.map(|it| it.0).chain(job.secrets.keys().map(|it| secret_variable(it)));
    let expanded = job.files.values().filter_map(|it| match it {
        Contents::Expanded(text) => Some(text),
        _ => None,
    });
    let texts = job.command.iter().chain(job.env.values()).chain(expanded);
    let texts = Vec::from_iter(texts.filter(|it| it.contains("${")));
    names.any(|name| texts.iter().any(|text| text.contains(&format!("${{{name}}}"))))
}

fn class(node: Option<&Node>, has_promise: bool) -> Result<Class, Error> {
    let Some(node) = node else {
        return Ok(if has_promise { Class::Guaranteed } else { Class::BestEffort });
    };
    node.parse(|text| {
        match (text.to_lowercase().replace(['-', '_', ' '], "").as_str(), has_promise) {
            ("guaranteed", true) => Ok(Class::Guaranteed),
            ("reserved", false) => Ok(Class::Reserved),
            ("besteffort", false) => Ok(Class::BestEffort),
            ("guaranteed", false) => Err("a guaranteed job needs a `promise`; add one, or write \
                                      class = \"reserved\" for a commitment without one"
                .to_owned()),
            ("reserved" | "besteffort", true) => {
                Err("a job with a `promise` is guaranteed; remove `class` or `promise`".to_owned())
            }
            _ => Err(format!(
                "expected \"guaranteed\", \"reserved\" or \"best-effort\", not {}",
                quoted(text)
            )),
        }
    })
}

fn duration(node: &Node, least: Duration) -> Result<Duration, Error> {
    let duration = node.parse(parse_duration)?;
    if !(least..=MAX_DURATION).contains(&duration) {
        return Err(node.error(format!("expected a time from {least:?} to {MAX_DURATION:?}")));
    }
    Ok(duration)
}

fn command(node: &Node, given: Given, env: &Variables) -> Result<Vec<String>, Error> {
    let words = words(node, given, env)?;
    match node.items(MAX_ENTRIES)?.first().filter(|_| words[0].trim().is_empty()) {
        Some(item) => Err(item.error("starts with an empty word; name the program first")),
        None => Ok(words),
    }
}

fn words(node: &Node, given: Given, env: &Variables) -> Result<Vec<String>, Error> {
    if let Value::Text(line) = &node.value {
        let words: Vec<String> = line.split_whitespace().take(8).map(quoted).collect();
        return Err(node.error(format!(
            "is a list of words, since no shell is involved; write [{}], or [\"/bin/sh\", \"-c\", {}]",
            words.join(", "),
            quoted(line)
        )));
    }
    if !matches!(node.value, Value::List(_)) {
        return Err(node.error("expected a list such as [\"/path/to/program\", \"argument\"]"));
    }
    let mut words = Vec::new();
    for item in node.items(MAX_ENTRIES)? {
        check_references(item, given, |name| env.contains_key(name))?;
        words.push(item.verbatim()?.to_owned());
    }
    check_size(node, words.iter().map(String::len).sum(), MAX_COMMAND_BYTES)?;
    Ok(words)
}

fn check_size(node: &Node, bytes: usize, limit: usize) -> Result<(), Error> {
    if bytes > limit {
        let fix = "put long scripts and data in `files` or `fetch`";
        return Err(node.error(format!("has {bytes} bytes, over the limit of {limit}; {fix}")));
    }
    Ok(())
}

fn image(text: &str) -> Result<String, String> {
    let valid = text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-/:@".contains(&byte));
    if !valid {
        let example = "registry.example.com/shop/checkout:1.4";
        return Err(format!("expected an image such as \"{example}\", not {}", quoted(text)));
    }
    Ok(text.to_owned())
}

/// The environment variable that holds the port called `name`.
pub fn port_variable(name: &str) -> String {
    format!("PORT_{}", name.to_ascii_uppercase().replace('-', "_"))
}

fn ports(node: &Node) -> Result<Ports, Error> {
    let mut ports = Ports::new();
    for entry in node.entries(MAX_SHORT_ENTRIES)? {
        if !is_short_name(&entry.key) {
            return Err(entry.key_error("a port's name has 1 to 32 letters, digits, '-' or '_'"));
        }
        let number = entry.node.count(0..=u16::MAX.into())? as u16;
        let variable = port_variable(&entry.key);
        for (other, other_number) in &ports {
            if port_variable(other) == variable {
                return Err(entry.key_error(format!("`{other}` sets {variable} too; rename one")));
            }
            if number != 0 && number == *other_number {
                let fix = "change one, or write 0 for a free port";
                return Err(entry.node.error(format!("`{other}` is port {number} too; {fix}")));
            }
        }
        ports.insert(entry.key.clone(), number);
    }
    Ok(ports)
}

/// The environment variable that holds the path of the volume called `name`.
pub fn volume_variable(name: &str) -> String {
    format!("VOLUME_{}", name.to_ascii_uppercase().replace('-', "_"))
}

fn volumes(node: &Node) -> Result<Vec<String>, Error> {
    const FIX: &str = "write volumes = [\"data\"], and point the program at ${VOLUME_DATA}";
    if matches!(node.value, Value::Table(_)) {
        return Err(node.error(format!("is a list of names; {FIX}")));
    }
    let names = set(node, |name| match is_short_name(name) {
        true => Ok(name.to_owned()),
        false => Err(format!("a volume's name has 1 to 32 letters, digits, '-' or '_'; {FIX}")),
    })?;
    for (at, name) in names.iter().enumerate() {
        let variable = volume_variable(name);
        if let Some(other) = names[..at].iter().find(|other| volume_variable(other) == variable) {
            return Err(
                node.error(format!("`{other}` and `{name}` both set {variable}; rename one"))
            );
        }
    }
    Ok(names)
}

fn is_short_name(name: &str) -> bool {
    (1..=32).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
}

/// An undeclared `${PORT_X}` or `${VOLUME_X}` would reach the program unexpanded.
fn check_references(
    node: &Node,
    given: Given,
    is_own_variable: impl Fn(&str) -> bool,
) -> Result<(), Error> {
    let names = node.verbatim()?.split("${").skip(1).filter_map(|after| after.split_once('}'));
    for (name, _) in names {
        let Some((kind, short)) = name.split_once('_') else { continue };
        // A job that calls none may leave `${ADDRESS_X}` to its program.
        if !(matches!(kind, "PORT" | "VOLUME") || kind == "ADDRESS" && !given.calls.is_empty()) {
            continue;
        }
        if is_variable_name(name) && !is_own_variable(name) && !given.sets(name) {
            let short = quoted(&short.to_lowercase());
            return Err(node.error(match kind {
                "PORT" => format!("uses an undeclared port; add ports = {{ {short} = 0 }}"),
                "ADDRESS" => format!("uses an undeclared call; add {short} to `calls`"),
                _ => format!("uses an undeclared volume; add volumes = [{short}]"),
            }));
        }
    }
    Ok(())
}

fn is_variable_name(name: &str) -> bool {
    name.len() <= MAX_TEXT_BYTES
        && name.starts_with(|first: char| first.is_ascii_alphabetic() || first == '_')
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(&byte))
}

fn variable_name(entry: &Entry, given: Given) -> Result<String, Error> {
    const SET_BY_THE_AGENT: [&str; 4] =
        ["PORT", "TAILBOUND_TASK_INDEX", "TAILBOUND_TASK_COUNT", "TAILBOUND_CPU"];
    let name = entry.key.as_str();
    if !is_variable_name(name) {
        let rule = "a variable's name has letters, digits, '_' or '.', and starts with a letter";
        return Err(entry.key_error(rule));
    }
    if SET_BY_THE_AGENT.contains(&name) || given.sets(name) {
        return Err(entry.key_error("is set for each task by its host; remove it"));
    }
    Ok(name.to_owned())
}

fn env(node: &Node, given: Given) -> Result<Variables, Error> {
    let mut env = Variables::new();
    for entry in node.entries(MAX_ENTRIES)? {
        check_references(&entry.node, given, |_| false)?;
        env.insert(variable_name(entry, given)?, entry.node.verbatim()?.to_owned());
    }
    check_size(
        node,
        env.iter().map(|(name, value)| name.len() + value.len()).sum(),
        MAX_ENV_BYTES,
    )?;
    Ok(env)
}

fn secrets(node: &Node, given: Given, env: &Variables) -> Result<Variables, Error> {
    let mut secrets = Variables::new();
    for entry in node.entries(MAX_ENTRIES)? {
        if env.contains_key(&entry.key) {
            return Err(entry.key_error("is also set in `env`; keep only one"));
        }
        // The error must not repeat the value, which may be the secret itself.
        let secret: Name = entry.node.parse(|text| {
            text.parse().map_err(|_| "expected the name of a secret; see `tailbound secret set`")
        })?;
        secrets.insert(variable_name(entry, given)?, secret.to_string());
    }
    Ok(secrets)
}

const PROBES: &str =
    "write { http = \"/path\" }, { https = \"/path\" }, { grpc = true } or { tcp = true }";

fn probe(node: &Node, check: &Fields) -> Result<Probe, Error> {
    let is_set = |key, fix: &str| {
        let flag = check.read(key, |node| node.flag(fix))?;
        Ok::<_, Error>(flag == Some(true))
    };
    let path = |key| check.read(key, |node| node.parse(http_path));
    let is_grpc = is_set("grpc", "; name a service with `service`")?;
    let stray = check.get("service").or(check.get("tls")).filter(|_| !is_grpc);
    if let Some(stray) = stray {
        return Err(
            stray.error("goes with grpc = true; for HTTP over TLS write { https = \"/path\" }")
        );
    }
    let service = check.read("service", Node::short_text)?.unwrap_or_default().to_owned();
    let probes = [
        path("http")?.map(Probe::Http),
        path("https")?.map(Probe::Https),
        is_grpc.then_some(Probe::Grpc { service, tls: is_set("tls", " or false")? }),
        is_set("tcp", "; name another port with `port`")?.then_some(Probe::Tcp),
    ];
    let mut probes = probes.into_iter().flatten();
    probes.next().filter(|_| probes.next().is_none()).ok_or_else(|| {
        node.error(format!("needs exactly one of `http`, `https`, `grpc` and `tcp`; {PROBES}"))
    })
}

fn check(node: &Node, ports: &Ports, defaults: Check) -> Result<Check, Error> {
    if !matches!(node.value, Value::Table(_)) {
        return Err(node.error(format!("is a table; {PROBES}")));
    }
    let check = node.fields(fields::CHECK)?;
    let probe = probe(node, &check)?;
    let port = check.read("port", |node| {
        node.parse(|name| match ports.get_key_value(name) {
            Some((name, _)) => Ok(name.clone()),
            None => {
                Err(format!("{} is not a name in `ports`; leave it out for PORT", quoted(name)))
            }
        })
    })?;
    let time = |key| check.read(key, |node| duration(node, MIN_CHECK_INTERVAL));
    Ok(Check {
        probe,
        port,
        interval: time("interval")?.unwrap_or(defaults.interval),
        timeout: time("timeout")?.unwrap_or(defaults.timeout),
        failures: check
            .read("failures", |node| node.count(1..=1_000))?
            .unwrap_or(defaults.failures),
        external: check.read("external", |node| node.flag(" or false"))? == Some(true),
    })
}

pub(crate) fn http_path(text: &str) -> Result<String, String> {
    if !text.starts_with('/') || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
        let rule = "a path such as \"/ready\", with no host and no spaces";
        return Err(format!("expected {rule}, not {}", quoted(text)));
    }
    Ok(text.to_owned())
}

fn measure(text: &str) -> Result<Measure, String> {
    serde_json::from_value(text.trim().to_lowercase().into())
        .map_err(|_| format!("expected \"requests\" or \"spans\", not {}", quoted(text)))
}

fn spans(node: &Node) -> Result<SpanFilter, Error> {
    let spans = node.fields(fields::SPANS)?;
    let names = |key| spans.read(key, |node| set(node, span_name)).map(Option::unwrap_or_default);
    let kinds = spans.read("kinds", |node| match set(node, span_kind)? {
        kinds if kinds.is_empty() => Err(node.error("is empty, so nothing would count; remove it")),
        kinds => Ok(kinds),
    })?;
    Ok(SpanFilter {
        kinds: kinds.unwrap_or(SpanFilter::default().kinds),
        include: names("include")?,
        exclude: names("exclude")?,
    })
}

/// Sorted, so that reordering a list does not make a new version.
pub(crate) fn set<T: Ord>(
    node: &Node,
    parse: fn(&str) -> Result<T, String>,
) -> Result<Vec<T>, Error> {
    let items = node.items(MAX_SHORT_ENTRIES)?.iter().map(|item| item.parse(parse));
    let mut items = items.collect::<Result<Vec<T>, Error>>()?;
    items.sort();
    items.dedup();
    Ok(items)
}

fn span_name(text: &str) -> Result<String, String> {
    // A star may be part of a blank, as in `{name:.*}`, `:name(.*)` and `/*name`, and is no glob.
    let (start, mut depth) = (text.trim_end_matches('*'), 0);
    let is_glob = |(at, it): (usize, char)| {
        depth += i32::from("{(".contains(it)) - i32::from("})".contains(it));
        let is_name = |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || it == '_');
        let is_blank = || start[..at].ends_with('/') && is_name(&text[at + 1..]);
        it == '*' && !(depth > 0 && start[..at].contains('/') || is_blank())
    };
    if start.char_indices().any(is_glob) {
        return Err("`*` only matches an ending; write a name such as \"GET /health*\"".into());
    }
    Ok(text.to_owned())
}

fn span_kind(text: &str) -> Result<SpanKind, String> {
    let name = text.to_lowercase();
    serde_json::from_value(name.trim_start_matches("span_kind_").into()).map_err(|_| {
        format!("expected server, client, internal, producer or consumer, not {}", quoted(text))
    })
}
