//! Finds the cluster that a command is meant for.

use std::path::PathBuf;

use serde::Serialize;
use tailbound_client::{ADDRESS_VARIABLE, Client, TOKEN_VARIABLE, Target, api::Health};
use tailbound_devcluster::{Manifest, registry};
use tailbound_model::{JobKey, JobRef, Secret, TeamName};

use crate::{
    failure::{Failure, Outcome},
    terminal::{self, DIM, Text, note, say, say_json},
};

/// The flags of every command that reads from a cluster.
#[derive(clap::Args)]
pub struct Reading {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

/// The flags of every command that changes a cluster.
#[derive(clap::Args)]
pub struct Writing {
    /// Repeat an earlier write whose outcome was unknown: it is applied at most once
    #[arg(long, value_name = "KEY", visible_alias = "idempotency-key", value_parser = parse_key)]
    key: Option<String>,
    #[command(flatten)]
    reading: Reading,
}

/// A key travels in an HTTP header.
fn parse_key(text: &str) -> Result<String, &'static str> {
    match text.trim() {
        "" => Err("a key cannot be empty"),
        key if key.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic()) => Ok(key.into()),
        _ => Err("a key has only printable ASCII characters"),
    }
}

impl Reading {
    pub fn connect(&self) -> Outcome<Session> {
        Session::open(self.json)
    }
}

impl Writing {
    /// The key that was given, or else one that nothing has used.
    pub fn key_or_new(&self) -> String {
        self.key.clone().unwrap_or_else(Client::new_key)
    }

    /// A client whose writes carry `key`, which derives from [`Self::key_or_new`].
    pub fn keyed(&self, client: &Client, key: String) -> Client {
        if self.key.is_some() { client.repeating(key) } else { client.with_key(key) }
    }

    pub fn connect(&self) -> Outcome<Session> {
        let mut session = self.reading.connect()?;
        if let Some(key) = &self.key {
            session.client = session.client.repeating(key);
        }
        Ok(session)
    }
}

pub struct Session {
    pub client: Client,
    pub target: Target,
    pub json: bool,
    /// Present if the environment names no cluster.
    dev_dir: Option<PathBuf>,
}

impl Session {
    /// Asks the one server at `address`, once.
    pub async fn health_of(&self, address: &str) -> Result<Health, tailbound_client::Error> {
        let target = Target { addresses: vec![address.to_owned()], ..self.target.clone() };
        Client::new(target)?.single_attempt().health().await
    }

    pub fn open(json: bool) -> Outcome<Self> {
        let (target, dev_dir) = match Target::from_env()? {
            Some(target) => (target, None),
            None => dev_cluster().map(|(target, dir)| (target, Some(dir)))?,
        };
        Ok(Self { client: Client::new(target.clone())?, target, json, dev_dir })
    }

    /// Makes every later request one about the team of `job`, and gives the job as a query names it.
    pub fn select(&mut self, job: Option<&JobRef>) -> Option<JobKey> {
        self.enter(job?.team());
        job.map(|job| job.key_in(&TeamName::default()))
    }

    /// Makes every later request one about `team`, if that is given.
    pub fn enter(&mut self, team: Option<&str>) {
        if team.is_some() {
            self.client = self.client.in_team(team);
        }
    }

    /// The cluster, as a phrase.
    pub fn place(&self) -> String {
        let server = self.client.server();
        match &self.dev_dir {
            Some(dir) => format!("the dev cluster in {} ({server})", dir.display()),
            None => format!("the cluster at {server}"),
        }
    }

    /// Prints an answer as JSON, or else with `for_people`.
    pub fn show<T: Serialize>(&self, answer: T, for_people: impl FnOnce(T)) {
        if self.json { say_json(&answer) } else { for_people(answer) }
    }

    /// Prints what a write did, and to which cluster.
    pub fn confirm(&self, answer: &impl Serialize, what: impl Into<Text>) {
        let line = self.receipt(what);
        if self.json {
            say_json(answer);
            note(line);
        } else {
            say(line);
        }
    }

    /// The same for a revocation, which fails if a restore could undo it.
    pub fn confirm_revoked(
        &self,
        answer: &tailbound_client::api::Committed,
        what: Text,
    ) -> Outcome {
        if !answer.needs_backup {
            self.confirm(answer, what);
            return Ok(());
        }
        note(self.receipt(what));
        let message = "the revocation is in force, but no relay has stored it, so restoring an earlier \
            backup could undo it. Run `tailbound snapshot save`, or start a relay";
        Err(Failure::new(crate::failure::Exit::Failed, "needs_backup", message))
    }

    pub fn receipt(&self, what: impl Into<Text>) -> Text {
        what.into().then(Text::styled(DIM, format!(" on {}", self.place())))
    }

    /// Prints a remark that `--json` keeps off standard output.
    pub fn remark(&self, text: impl Into<Text>) {
        if self.json { note(text) } else { say(text) }
    }
}

fn dev_cluster() -> Outcome<(Target, PathBuf)> {
    let running = registry::running();
    let Some(dir) = running.first() else {
        return Err(Failure::bad_input(format!(
            "no cluster to talk to; set {ADDRESS_VARIABLE} and {TOKEN_VARIABLE}, \
             or start a local one with `tailbound dev --dir DIR`"
        )));
    };
    if running.len() > 1 {
        let (count, dir) = (running.len(), dir.display());
        let text = format!("{count} dev clusters are running; using the newest, in {dir}");
        terminal::note(Text::styled(DIM, text));
    }
    let target = Manifest::read(dir).and_then(|manifest| manifest.target());
    let mut target = target.map_err(|cause| Failure::bad_input(format!("{cause:#}")))?;
    // A token with fewer rights must not silently become the admin's.
    if let Some(token) = std::env::var(TOKEN_VARIABLE).ok().filter(|token| !token.is_empty()) {
        target.token = Secret::new(token.trim());
    }
    Ok((target, dir.clone()))
}
