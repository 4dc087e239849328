//! A job while it is being imported.

use std::collections::{BTreeMap, BTreeSet};

use regex_lite::Regex;
use toml::{Table, Value};

use crate::{
    Note,
    Weight::{self, Changed, Fix},
    tree::Node,
    units,
};

/// Everything that the manifests describe.
#[derive(Default)]
pub(crate) struct Application {
    pub jobs: Vec<Job>,
    pub hosts: Vec<Host>,
    pub secrets: BTreeMap<String, Option<String>>,
    pub notes: Vec<Note>,
}

/// A name by which programs reached a job.
#[derive(Clone)]
pub(crate) struct Host {
    pub name: String,
    /// The namespace outside which the name means nothing.
    pub within: Option<String>,
    pub job: String,
    /// Each port at that name, with the job's port behind it. Any other is the job's own.
    pub ports: BTreeMap<u16, u16>,
}

impl Host {
    /// The job's port behind `port` at this name.
    pub fn own_port(&self, port: u16) -> u16 {
        self.ports.get(&port).copied().unwrap_or(port)
    }
}

#[derive(Default)]
pub(crate) struct Job {
    pub name: String,
    /// The object that it comes from.
    pub object: String,
    pub namespace: Option<String>,
    /// The fields that need no further work.
    pub fields: BTreeMap<&'static str, Value>,
    /// `command`, or `args` if the image's entry point stays.
    pub words: Vec<String>,
    pub replaces_entry_point: bool,
    pub env: BTreeMap<String, String>,
    pub secrets: BTreeMap<String, String>,
    /// The ports on which it listens. The first is the one at which it is called.
    pub ports: Vec<u16>,
    pub routes: Vec<Route>,
    pub checks: BTreeMap<&'static str, Check>,
    pub mounts: BTreeMap<String, Mounted>,
    pub after: BTreeSet<String>,
    pub calls: BTreeSet<String>,
    /// The seconds for which it may fail its checks after a start.
    pub warmup: f64,
    /// Whether its old replicas end before the new ones start.
    pub recreates: bool,
}

/// Traffic from outside that went to one of a job's own ports.
pub(crate) struct Route {
    pub host: String,
    pub path: String,
    pub port: u16,
}

pub(crate) struct Check {
    /// Without a port, it asks the job's first.
    pub port: Option<u16>,
    pub fields: Table,
}

pub(crate) enum Mounted {
    Volume(String),
    /// With whether variables expand in it.
    File(Vec<u8>, bool),
    Secret(String),
    Tmpfs,
}

/// `text` in the characters and the length that a name may have.
pub(crate) fn name(text: &str, most: usize) -> String {
    let name = text.replace(|it: char| !it.is_ascii_alphanumeric() && it != '_', "-");
    let name = String::from_iter(name.trim_matches(['-', '_']).chars().take(most));
    if name.is_empty() { "unnamed".into() } else { name }
}

/// `wanted`, with a number if that is taken.
pub(crate) fn unique(wanted: &str, most: usize, is_taken: impl Fn(&str) -> bool) -> String {
    let numbered = (2..).map(|number| format!("{}-{number}", name(wanted, most - 5)));
    let mut names = std::iter::once(name(wanted, most)).chain(numbered);
    names.find(|it| !is_taken(it)).expect("it is endless")
}

pub(crate) fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("the pattern is valid")
}

impl Application {
    /// A job with a name that no other has.
    pub fn new_job(&mut self, wanted: &str, node: &Node) -> Job {
        let name = unique(wanted, 63, |it| self.jobs.iter().any(|job| job.name == it));
        let (object, namespace) = (node.object().into(), node.at("metadata.namespace").peek());
        let job = Job { name, object, namespace, ..Job::default() };
        if job.name != wanted {
            self.notes.push(job.note(Changed, "", format!("its job is named {}", job.name)));
        }
        job
    }

    /// Keeps a secret, and returns its name. One value is one secret, so that it changes everywhere at once.
    pub fn secret(&mut self, wanted: &str, value: Option<String>) -> String {
        let wanted = name(&wanted.to_lowercase().replace('_', "-"), 63);
        let is_same = |(name, it): &(&String, &Option<String>)| {
            **it == value && (value.is_some() || **name == wanted)
        };
        if let Some((name, _)) = self.secrets.iter().find(is_same) {
            return name.clone();
        }
        let name = unique(&wanted, 63, |it| self.secrets.contains_key(it));
        self.secrets.insert(name.clone(), value);
        name
    }
}

impl Job {
    pub fn set(&mut self, field: &'static str, value: Option<impl Into<Value>>) {
        self.fields.extend(value.map(|it| (field, it.into())));
    }

    pub fn is_batch(&self) -> bool {
        self.fields.contains_key("tasks")
    }

    pub fn note(&self, weight: Weight, field: &str, text: impl Into<String>) -> Note {
        Note { object: self.object.clone(), weight, field: field.into(), text: text.into() }
    }

    /// Names the registry, which Docker takes for granted and podman does not.
    pub fn set_image(&mut self, image: &str) {
        let registry = match image.trim().split_once('/') {
            Some((first, _)) if first.contains(['.', ':']) || first == "localhost" => "",
            Some(_) => "docker.io/",
            None => "docker.io/library/",
        };
        self.set("image", Some(format!("{registry}{}", image.trim())));
    }

    pub fn set_cpu(&mut self, cores: Option<f64>) {
        self.set("cpu", cores.filter(|it| *it > 0.0).map(|it| (it * 1e3).round().max(1.0) / 1e3));
    }

    /// A job has one figure, which is a hard limit, so a mere request must not lower the default.
    pub fn set_memory(
        &mut self,
        limit: Option<f64>,
        request: &Node,
        bytes: fn(&str) -> Option<f64>,
    ) {
        let limit = limit.filter(|it| *it > 0.0);
        let default = tailbound_model::Template::new(Vec::new()).memory.0 as f64;
        let counts = |it: &f64| limit.map_or(*it >= default, |limit| limit == *it);
        let request = request.parse(|text| bytes(text).filter(counts));
        self.set("memory", limit.or(request).map(units::memory));
    }

    pub fn listen(&mut self, port: u16) {
        if port != 0 && !self.ports.contains(&port) {
            self.ports.push(port);
        }
    }

    /// Makes `port` the one at which it is called.
    pub fn listen_first(&mut self, port: u16) {
        self.ports.retain(|it| *it != port);
        self.ports.insert(0, port);
    }

    pub fn set_variable(&mut self, name: &str, value: String) {
        self.secrets.remove(name);
        self.env.insert(name.into(), value);
    }

    pub fn set_secret(&mut self, name: &str, secret: String) {
        self.env.remove(name);
        self.secrets.insert(name.into(), secret);
    }

    /// Mounts something at `path`, or says of `node` why it cannot.
    pub fn mount(&mut self, node: &Node, path: &str, mounted: Mounted) {
        let is_lasting = matches!(mounted, Mounted::Volume(_));
        match tailbound_jobfile::mount_point(path) {
            Ok(_) if is_lasting && (self.is_batch() || self.fields.contains_key("every_host")) => {
                node.note(Fix, format!("only a service with `replicas` can keep a volume, so what it writes to {path} is lost"));
            }
            Ok(path) => drop(self.mounts.insert(path, mounted)),
            Err(_) if matches!(mounted, Mounted::Tmpfs) && path == "/dev/shm" => node.pass(),
            Err(cause) => node.note(Fix, format!("{path} cannot be mounted: {cause}")),
        }
    }
}

impl Check {
    pub fn new(port: Option<u16>, kind: &str, value: impl Into<Value>) -> Self {
        Self { port, fields: Table::from_iter([(kind.into(), value.into())]) }
    }

    /// The request that a command such as `curl -f http://localhost:8080/health` makes.
    pub fn of_command(line: &str) -> Option<Self> {
        let url = r#"\b(?:curl|wget)\b.*?[\s"'](?:(https?)://)?(?:localhost|127\.0\.0\.1|0\.0\.0\.0)(?::(\d+))?(/[^\s"'|;$]*)?(?:[\s"'|;]|$)"#;
        let found = pattern(url).captures(line)?;
        let scheme = found.get(1).map_or("http", |it| it.as_str());
        let usual = if scheme == "http" { 80 } else { 443 };
        let port = found.get(2).map_or(Some(usual), |it| it.as_str().parse().ok())?;
        Some(Self::new(Some(port), scheme, found.get(3).map_or("/", |it| it.as_str())))
    }

    pub fn with_timing(
        mut self,
        [interval, timeout]: [Option<f64>; 2],
        failures: Option<u32>,
    ) -> Self {
        for (field, seconds) in [("interval", interval), ("timeout", timeout)] {
            let time = seconds.filter(|it| *it > 0.0).map(units::time);
            self.fields.extend(time.map(|it| (field.into(), it.into())));
        }
        self.fields.extend(failures.map(|it| ("failures".into(), it.clamp(1, 1000).into())));
        self
    }
}
