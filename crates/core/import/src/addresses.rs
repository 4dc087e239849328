//! Replaces the names by which programs reached each other with the addresses that `calls` gives.

use std::{collections::BTreeMap, ops::Range, sync::LazyLock};

use regex_lite::Regex;
use toml::Table;

use crate::{
    Note,
    Weight::{Changed, Fix},
    job::{Application, Host, Job, Mounted, Route, pattern},
};

/// The ports of images that manifests seldom spell out.
#[rustfmt::skip]
const USUAL_PORTS: &[(&str, u16)] = &[
    ("postgres", 5432), ("postgresql", 5432), ("postgis", 5432), ("mysql", 3306), ("mariadb", 3306),
    ("redis", 6379), ("valkey", 6379), ("mongo", 27017), ("memcached", 11211), ("rabbitmq", 5672),
];
/// What a URL means if it names no port.
#[rustfmt::skip]
const SCHEME_PORTS: &[(&str, u16)] = &[
    ("http", 80), ("ws", 80), ("https", 443), ("wss", 443), ("amqp", 5672), ("amqps", 5671), ("redis", 6379),
    ("rediss", 6379), ("postgres", 5432), ("postgresql", 5432), ("mysql", 3306), ("mongodb", 27017),
];
/// A smaller number after a name is more likely a version, as in `postgres:16`.
const LEAST_PORT: u16 = 80;

static NAME: LazyLock<Regex> = LazyLock::new(|| pattern(r"([\w.-]+)(?::(\d+)\b)?"));
static HOST_VARIABLE: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?i)^(.*?)(HOST_?NAME|HOSTS?|SERVERS?|ADDR(?:ESS)?|ENDPOINT)$"));
static BEFORE_A_HOST: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r#"(?i)(-h|-z\w*|host|hostname|server|nslookup)["']?\s*[=:]?\s*["']?$"#)
});

/// A place where a text names a job.
struct Mention<'a> {
    span: Range<usize>,
    host: &'a Host,
    /// The job's own port that is meant.
    port: Option<u16>,
    /// Whether `host:port` may take its place.
    is_address: bool,
}

/// The names that mean something in the namespace of `job`, and those that do only in another.
///
/// A job with no namespace goes to whichever is given when it is applied, so it finds a name that only one has.
fn seen_from(hosts: &[Host], job: &Job) -> (Vec<Host>, Vec<Host>) {
    let mut namesakes = BTreeMap::<&str, u32>::new();
    hosts.iter().for_each(|it| *namesakes.entry(&it.name).or_default() += 1);
    let (mut seen, others): (Vec<_>, Vec<_>) = hosts.iter().cloned().partition(|it| {
        it.within.is_none()
            || it.within == job.namespace
            || job.namespace.is_none() && namesakes[&*it.name] == 1
    });
    seen.sort_by_key(|it| it.within != job.namespace);
    (seen, others)
}

/// Says which names in `job` are only those of `others`, in other namespaces.
fn strangers(job: &Job, seen: &[Host], others: &[Host]) -> Vec<Note> {
    let named = texts(job).flat_map(|text| mentions(others, text)).map(|it| it.host);
    let bare = job.env.iter().filter_map(|(name, value)| Some(bare_host(others, name, value)?.0));
    let note = |Host { name, .. }: &Host| {
        let text = format!(
            "names {name}, which is a Service only in another namespace, so it is left as it is and will not resolve"
        );
        job.note(Fix, "", text)
    };
    named.chain(bare).filter(|it| host_named(seen, &it.name).is_none()).map(note).collect()
}

fn host_named<'a>(hosts: &'a [Host], name: &str) -> Option<&'a Host> {
    // Case and a final dot mean nothing to DNS.
    let name = name.strip_suffix('.').unwrap_or(name).to_ascii_lowercase();
    let short = name.trim_end_matches(".cluster.local").trim_end_matches(".svc");
    hosts.iter().find(|it| it.name.eq_ignore_ascii_case(short))
}

/// For a text that ends with a scheme, such as `jdbc:postgresql` or `--db=mysql+pymysql`.
fn scheme_port(text: &str) -> Option<u16> {
    let scheme = text.rsplit(|it: char| !it.is_ascii_alphanumeric() && it != '+').next()?;
    let scheme = scheme.split('+').next()?;
    SCHEME_PORTS.iter().find(|it| it.0.eq_ignore_ascii_case(scheme)).map(|it| it.1)
}

fn mentions<'a>(hosts: &'a [Host], text: &str) -> Vec<Mention<'a>> {
    let mention = |found: regex_lite::Captures| {
        let (span, host) = (found.get(0)?.range(), host_named(hosts, &found[1])?);
        let (before, after) = (&text[..span.start], &text[span.end..]);
        let rest_of_authority = after.split(['/', ' ', '\n', ',', '?']).next().unwrap_or_default();
        if rest_of_authority.contains('@') || after.starts_with("://") {
            return None;
        }
        let port = found.get(2).and_then(|it| it.as_str().parse::<u16>().ok());
        let port = port.filter(|it| *it >= LEAST_PORT);
        let word = before.rsplit(char::is_whitespace).next().unwrap_or_default();
        let is_in_url = word.ends_with("://") || word.ends_with('@') && word.contains("://");
        let is_address = port.is_some() || is_in_url && !after.starts_with(':');
        let port = port.or_else(|| scheme_port(word.rsplit_once("://").filter(|_| is_address)?.0));
        let port = port.map(|port| host.own_port(port));
        let lead = &before[before.floor_char_boundary(before.len().saturating_sub(16))..];
        (is_address || is_in_url || BEFORE_A_HOST.is_match(lead)).then_some(Mention {
            span,
            host,
            port,
            is_address,
        })
    };
    NAME.captures_iter(text).filter_map(mention).collect()
}

/// The job that a variable such as `DB_HOST=db` names, and the variable that would hold its port.
fn bare_host<'a>(hosts: &'a [Host], variable: &str, value: &str) -> Option<(&'a Host, String)> {
    let (host, found) = (host_named(hosts, value)?, HOST_VARIABLE.captures(variable)?);
    let port = if found[2].chars().any(char::is_lowercase) { "port" } else { "PORT" };
    Some((host, format!("{}{port}", &found[1])))
}

fn texts(job: &Job) -> impl Iterator<Item = &str> {
    let files = job.mounts.values().filter_map(|it| match it {
        Mounted::File(bytes, _) => str::from_utf8(bytes).ok(),
        _ => None,
    });
    job.words.iter().chain(job.env.values()).map(String::as_str).chain(files)
}

/// A job has one address. It leads to `PORT`, or else to the port of its first route, or else to the one
/// that its callers name most.
fn choose_ports(Application { jobs, hosts, .. }: &mut Application) {
    let mut votes = BTreeMap::<String, BTreeMap<u16, u32>>::new();
    for job in jobs.iter() {
        let hosts = &seen_from(hosts, job).0;
        let named = texts(job).flat_map(|text| mentions(hosts, text)).map(|it| (it.host, it.port));
        let bare = job.env.iter().filter_map(|(name, value)| {
            let (host, port) = bare_host(hosts, name, value)?;
            let port = job.env.get(&port)?.parse().ok();
            Some((host, port.map(|port| host.own_port(port))))
        });
        for (host, port) in named.chain(bare).filter(|(host, _)| host.job != job.name) {
            port.into_iter().for_each(|it| {
                *votes.entry(host.job.clone()).or_default().entry(it).or_default() += 1
            });
        }
    }
    for job in jobs.iter_mut().filter(|job| !job.is_batch()) {
        let named = votes.get(&job.name).and_then(|it| it.iter().rev().max_by_key(|it| it.1));
        let image = job.fields.get("image").and_then(|it| it.as_str()?.rsplit('/').next());
        let image = image.and_then(|it| it.split([':', '@']).next());
        let usual = USUAL_PORTS.iter().find(|it| Some(it.0) == image).map(|it| it.1);
        let usual = usual.filter(|it| job.ports.is_empty() || job.ports.contains(it));
        let own = job.env.get("PORT").and_then(|it| it.parse().ok()).filter(|it| *it != 0);
        let routed = job.routes.first().map(|it| it.port);
        if let Some(port) = own.or(routed).or(named.map(|it| *it.0)).or(usual) {
            job.listen_first(port);
        }
    }
}

/// Keeps the routes that lead to the job's address. Any other would reach a port that it did not name.
fn expose(job: &mut Job, notes: &mut Vec<Note>) {
    let mut exposed = Vec::new();
    for Route { host, path, port } in std::mem::take(&mut job.routes) {
        if job.ports.first() == Some(&port) {
            exposed.push(Table::from_iter([
                ("host".into(), host.into()),
                ("path".into(), path.into()),
            ]));
        } else {
            let text = format!(
                "the route {host}{path} is left out, since it names port {port} and `expose` leads only to port {}",
                job.ports[0]
            );
            notes.push(job.note(Fix, "", text));
        }
    }
    if !exposed.is_empty() {
        job.set("expose", Some(exposed));
        job.set("protocol", Some("http"));
    }
}

pub(crate) fn connect(application: &mut Application) {
    choose_ports(application);
    let Application { jobs, hosts, notes, secrets } = application;
    jobs.iter_mut().for_each(|job| expose(job, notes));
    let served = jobs.iter().filter(|job| !job.is_batch());
    let ports = BTreeMap::from_iter(served.map(|job| (job.name.clone(), job.ports.clone())));
    hosts.retain(|host| ports.contains_key(&host.job));
    for job in jobs.iter_mut() {
        let (hosts, others) = &seen_from(hosts, job);
        notes.extend(strangers(job, hosts, others));
        let mut rewriter = Rewriter { hosts, ports: &ports, notes };
        rewriter.variables(job);
        let line = job.words.join(" ");
        let mut words = std::mem::take(&mut job.words);
        words.iter_mut().for_each(|word| *word = rewriter.text(job, "command", word));
        job.words = words;
        // A flag and its host may be two words.
        for it in mentions(hosts, &line).iter().filter(|it| !it.is_address) {
            rewriter.left(job, "command", it.host);
        }
        rewriter.files(job);
        for (variable, value) in job.secrets.clone().iter().map(|(name, it)| (name, &secrets[it])) {
            let value = value.as_deref().unwrap_or_default();
            let named = mentions(hosts, value).first().map(|it| it.host);
            let named = named.or(bare_host(hosts, variable, value).map(|it| it.0));
            named
                .into_iter()
                .for_each(|host| rewriter.left(job, &format!("the secret in {variable}"), host));
        }
        for other in job.after.difference(&job.calls).filter(|it| ports.contains_key(*it)) {
            let address = variable(other);
            notes.push(job.note(Fix, "", format!(
                "it follows {other}, and no variable names that. If the program has the name built in, that will \
                 not resolve: add calls = [\"{other}\"], and give the program ${{{address}}}"
            )));
        }
    }
    for job in jobs.iter().filter(|job| !job.fields.contains_key("expose")) {
        let is_reached =
            jobs.iter().any(|it| it.calls.contains(&job.name) || it.after.contains(&job.name));
        if !is_reached && hosts.iter().any(|it| it.job == job.name && !it.ports.is_empty()) {
            let text = "no variable names its Service. A program that has that name built in needs `calls`, since it will not resolve";
            notes.push(job.note(Changed, "", text));
        }
    }
}

fn variable(job: &str) -> String {
    tailbound_jobfile::address_variable(&job.parse().expect("a job's name is valid"))
}

struct Rewriter<'a> {
    hosts: &'a [Host],
    /// Each service's ports. It is called at the first.
    ports: &'a BTreeMap<String, Vec<u16>>,
    notes: &'a mut Vec<Note>,
}

impl Rewriter<'_> {
    fn left(&mut self, job: &mut Job, field: &str, Host { name, job: callee, .. }: &Host) {
        let address = variable(callee);
        let fix = match *callee == job.name {
            true => "a replica has no name of its own".into(),
            false => format!(
                "give the program ${{{address}.host}} and ${{{address}.port}}, or ${{{address}}} for both"
            ),
        };
        job.calls.extend((*callee != job.name).then(|| callee.clone()));
        self.notes.push(job.note(
            Fix,
            field,
            format!("names {name}, which will not resolve; {fix}"),
        ));
    }

    /// Whether the address of `host` surely leads to the `port` that is meant. If not, it is a point to fix.
    fn reaches(&mut self, job: &Job, field: &str, host: &Host, port: Option<u16>) -> bool {
        let which = match (port, &self.ports[&host.job][..]) {
            (None, [] | [_]) => return true,
            (Some(port), [main, ..]) if port == *main => return true,
            (Some(port), _) => format!("port {port}"),
            (None, _) => "none of the ports".into(),
        };
        let text =
            format!("names {which} of {}, but `calls` leads only to its main port", host.job);
        self.notes.push(job.note(Fix, field, text));
        false
    }

    fn text(&mut self, job: &mut Job, field: &str, text: &str) -> String {
        let mut rewritten = text.to_owned();
        for Mention { span, host, port, is_address } in mentions(self.hosts, text).into_iter().rev()
        {
            if !is_address || host.job == job.name {
                self.left(job, field, host);
            } else if self.reaches(job, field, host, port) {
                rewritten.replace_range(span, &format!("${{{}}}", variable(&host.job)));
                job.calls.insert(host.job.clone());
            }
        }
        rewritten
    }

    fn variables(&mut self, job: &mut Job) {
        for name in Vec::from_iter(job.env.keys().cloned()) {
            let value = job.env[&name].clone();
            let Some((host, port)) = bare_host(self.hosts, &name, &value) else {
                let value = self.text(job, &name, &value);
                job.env.insert(name, value);
                continue;
            };
            if host.job == job.name || port == "PORT" || job.secrets.contains_key(&port) {
                self.left(job, &name, host);
                continue;
            }
            let number = job.env.get(&port).and_then(|it| it.parse().ok());
            if !self.reaches(job, &port, host, number.map(|it| host.own_port(it))) {
                continue;
            }
            let address = variable(&host.job);
            job.calls.insert(host.job.clone());
            job.env.insert(name.clone(), format!("${{{address}.host}}"));
            if job.env.insert(port.clone(), format!("${{{address}.port}}")).is_none() {
                self.notes.push(job.note(Fix, &name, format!(
                    "{} is reached at another port than its own. If the program does not read {port}, give it ${{{address}}}, which has both",
                    host.job
                )));
            }
        }
    }

    fn files(&mut self, job: &mut Job) {
        let mut mounts = std::mem::take(&mut job.mounts);
        for (path, mounted) in &mut mounts {
            let Mounted::File(bytes, expands) = mounted else { continue };
            let Ok(text) = str::from_utf8(bytes) else { continue };
            if crate::secrets::is_in_file(text) {
                let named = mentions(self.hosts, text);
                named.iter().for_each(|it| self.left(job, path, it.host));
                continue;
            }
            let rewritten = self.text(job, path, text);
            (*expands, *bytes) = (rewritten != text, rewritten.into());
        }
        job.mounts = mounts;
    }
}
