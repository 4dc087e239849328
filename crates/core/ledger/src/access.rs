//! Who may do what, and the secrets that jobs use.

use std::{collections::BTreeMap, num::NonZeroU32};

use imbl::{OrdMap, OrdSet, ordmap::DiffItem};
use serde::{Deserialize, Serialize};
use tailbound_model::{
    DEFAULT_TEAM, HostName, JobKey, Memory, Secret, SecretKey, TeamName, Template, UnixMillis,
    Version, counted,
};

use crate::Refusal;

/// Far more than people and their tools need, so only a script in a loop gets here.
pub(crate) const MAX_TOKENS: usize = 10_000;
const MAX_SECRETS: usize = 10_000;
/// Of either, so that one team's script cannot use up the table.
const MAX_OF_A_TEAM: usize = 1_000;
/// They travel to each host of the job, and into the environment of each of its tasks.
const MAX_SECRETS_OF_JOB: Memory = Memory(256 << 10);
/// Twice the host names that a cluster can know. One join token may enrol any number of nodes.
const MAX_NODES: usize = 200_000;

/// What an API token allows. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Reads.
    Reader,
    /// Also changes jobs.
    Deployer,
    /// Also changes hosts, servers and tokens.
    Admin,
}

/// An API token, without its text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    /// Unique among tokens.
    pub name: String,
    /// What it allows.
    pub role: Role,
    /// When it was made.
    pub created: UnixMillis,
    /// When it stops working.
    pub expires: Option<UnixMillis>,
    /// The team to which it is confined, or `None` if it acts for all.
    pub team: Option<TeamName>,
}

impl Token {
    pub(crate) fn is_of(&self, team: &str) -> bool {
        self.team.as_ref().is_some_and(|own| own.as_str() == team)
    }
}

/// The cluster's credentials.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    /// The certificate authority, in the transport's own text form.
    pub authority: Option<Secret>,
    /// API tokens, by the SHA-256 of their text.
    pub tokens: OrdMap<[u8; 32], Token>,
    /// The key that claimed each node name, such as `agent/web-1`.
    pub enrolled: OrdMap<String, String>,
    /// Secrets, by team and name.
    pub secrets: OrdMap<SecretKey, Secret>,
    /// How many servers the cluster is meant to have, if that was said.
    pub servers: Option<NonZeroU32>,
    /// The API addresses of removed servers that may still have the cluster's keys, by name.
    #[serde(default)]
    pub unerased: OrdMap<String, String>,
    /// The hosts whose present key their tasks have been able to read, named as in `enrolled`.
    #[serde(default)]
    pub(crate) exposed: OrdSet<String>,
    /// The nodes that were ever revoked, named as in `enrolled`.
    revoked: OrdMap<String, Revocation>,
}

/// What forgetting a host, revoking another node or giving its name away did to its credentials.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    /// Certificates of an earlier generation are void.
    pub at: Version,
    /// Whether the name is still shut out, because it has not enrolled again.
    pub barred: bool,
}

/// A change to [`Access`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessChange {
    /// Sets the certificate authority.
    SetAuthority(Secret),
    /// Adds a token under the SHA-256 of its text.
    AddToken([u8; 32], Token),
    /// Removes the token of this name.
    RevokeToken(String),
    /// Claims a node name; refused if another key has it. It lets a forgotten host back in.
    Enrol {
        /// The node's role and name.
        node: String,
        /// Names the node's key.
        key: String,
    },
    /// Frees a node name, and voids its certificates and the join tokens made so far.
    RevokeNode(String),
    /// Creates or changes a secret. Tasks see a change at their next start.
    SetSecret(SecretKey, Secret),
    /// Removes a secret that no job uses.
    RemoveSecret(SecretKey),
    /// Gives a node name to a key, and voids the certificates of whichever had it before.
    Rekey {
        /// The node's role and name.
        node: String,
        /// Names the node's key.
        key: String,
    },
    /// Records the labels that a host's join token gave it, if this key still has its name.
    Vouch {
        /// The node's role and name.
        node: String,
        /// Names the node's key.
        key: String,
        /// The labels.
        labels: BTreeMap<String, String>,
    },
    /// As [`Self::RevokeNode`], with a new key for rescue tokens, which that server's folder lacks.
    RevokeServer(String, Secret),
    /// Voids a node's certificates from before this version, as was done after a restored backup.
    KeepNodeRevoked(String, Version),
    /// Removes the token of this hash and name, as was done after a restored backup.
    KeepTokenRevoked([u8; 32], String),
    /// Says how many servers the cluster is meant to have.
    ExpectServers(NonZeroU32),
    /// Notes a removed server, which has the cluster's keys until it erases them.
    AwaitErasure {
        /// Its name.
        server: String,
        /// The URL of its API.
        address: String,
    },
    /// The disk of this removed server no longer has the cluster's keys.
    Erased(String),
    /// Tells a restored cluster something that its backup lacks.
    Recover(crate::RecoveryStep),
    /// As [`Self::KeepNodeRevoked`], for a change of key, which voids no join token.
    KeepNodeRekeyed {
        /// The node's role and name.
        node: String,
        /// When it got its new key.
        at: Version,
        /// When it was last revoked on an order, which does void them.
        ordered: Version,
    },
    /// Dates a join token that expires then, so that a repeat of its request gets the same one.
    MakeJoinToken(UnixMillis),
}

impl AccessChange {
    /// What it does, without anything secret.
    pub fn told(&self) -> String {
        match self {
            Self::SetAuthority(_) => "the certificate authority was set".into(),
            Self::AddToken(_, token) => format!("the token {} was made", token.name),
            Self::MakeJoinToken(_) => "a join token was made".into(),
            Self::RevokeToken(name) => format!("the token {name} was revoked"),
            Self::Enrol { node, .. } => format!("{node} enrolled"),
            Self::Rekey { node, .. } => format!("{node} enrolled anew, which voids its old key"),
            Self::Vouch { node, labels, .. } if labels.is_empty() => {
                format!("the join token of {node} gave it no labels")
            }
            Self::Vouch { node, labels, .. } => {
                let labels = labels.iter().map(|(key, value)| format!(" {key}={value}"));
                format!("the join token of {node} gave it the labels{}", String::from_iter(labels))
            }
            Self::RevokeNode(node) | Self::RevokeServer(node, _) => format!("{node} was revoked"),
            Self::KeepNodeRevoked(node, _) | Self::KeepNodeRekeyed { node, .. } => {
                format!("a certificate of {node} was revoked after the backup, and stays so")
            }
            Self::Recover(step) => step.told(),
            Self::KeepTokenRevoked(_, name) => {
                format!("the token {name} was revoked after the backup, and stays so")
            }
            Self::ExpectServers(count) => {
                format!("the cluster is meant to have {}", counted(count.get(), "server"))
            }
            Self::AwaitErasure { server, .. } => format!("the server {server} was removed"),
            Self::Erased(server) => format!("the removed server {server} is erased"),
            Self::SetSecret(name, _) => format!("the secret {name} was set"),
            Self::RemoveSecret(name) => format!("the secret {name} was removed"),
        }
    }
}

impl Access {
    /// The enrolled nodes whose names begin with `role`.
    pub fn enrolled_as(&self, role: &'static str) -> impl Iterator<Item = &String> {
        let nodes = self.enrolled.range(role.to_owned()..).map(|(node, _)| node);
        nodes.take_while(move |node| node.starts_with(role))
    }

    /// What is held against a host's name.
    pub fn revocation(&self, host: &HostName) -> Option<Revocation> {
        self.node_revocation(&format!("agent/{host}"))
    }

    /// What is held against a node, named as in `enrolled`.
    pub fn node_revocation(&self, node: &str) -> Option<Revocation> {
        self.revoked.get(node).copied()
    }

    /// The nodes that were revoked since `earlier`, and when. Its cost is that of the difference.
    pub fn revoked_since(&self, earlier: &Self) -> Vec<(String, Version)> {
        let newer = earlier.revoked.diff(&self.revoked).filter_map(|change| match change {
            DiffItem::Add(node, now) | DiffItem::Update { new: (node, now), .. } => {
                Some((node.clone(), now.at))
            }
            DiffItem::Remove(..) => None,
        });
        newer.collect()
    }

    /// The team whose token or secret `change` is about. Any other change is about the whole cell.
    pub fn owner<'a>(&'a self, change: &'a AccessChange) -> Option<&'a str> {
        let token = match change {
            AccessChange::SetSecret(key, _) | AccessChange::RemoveSecret(key) => {
                return Some(key.team());
            }
            AccessChange::AddToken(_, token) => token,
            AccessChange::RevokeToken(name) | AccessChange::KeepTokenRevoked(_, name) => {
                self.tokens.values().find(|token| token.name == *name)?
            }
            _ => return None,
        };
        token.team.as_ref().map(TeamName::as_str)
    }

    pub(crate) fn check_secrets(&self, job: &JobKey, template: &Template) -> Result<(), Refusal> {
        let variables = template.secrets.iter().map(|entry| ("secrets", entry));
        let missing = (variables.chain(template.secret_files().map(|entry| ("files", entry))))
            .find(|(_, (_, name))| !self.secrets.contains_key(&job.secret(name)));
        if let Some((field, (key, name))) = missing {
            let name = job.secret(name);
            return Err(Refusal::Invalid(format!(
                "{field}.{key}: there is no secret named {name}; run `tailbound secret set {name}`"
            )));
        }
        self.check_size(job, template, None)
            .map_err(|excess| Refusal::Invalid(format!("secrets: {excess}")))
    }

    /// Whether a job's secrets fit a task, once the one named has been given its `new` value.
    pub(crate) fn check_size(
        &self,
        job: &JobKey,
        template: &Template,
        new: Option<(&SecretKey, &Secret)>,
    ) -> Result<(), String> {
        let value =
            |key| new.filter(|new| *new.0 == key).map(|new| new.1).or(self.secrets.get(&key));
        let sizes = template
            .secret_names()
            .filter_map(|name| value(job.secret(name)))
            .map(|it| it.expose().len() as u64);
        match Memory(sizes.sum()) {
            total if total > MAX_SECRETS_OF_JOB => Err(format!(
                "together they come to {total}, and a job may have {MAX_SECRETS_OF_JOB}"
            )),
            _ => Ok(()),
        }
    }

    /// Frees a host's name, and shuts it out until it enrols again.
    pub(crate) fn revoke_host(&mut self, host: &HostName, at: Version) {
        self.revoke_node(format!("agent/{host}"), at);
    }

    fn revoke_node(&mut self, node: String, at: Version) {
        self.enrolled.remove(&node);
        self.exposed.remove(&node);
        self.revoked.insert(node, Revocation { at, barred: true });
    }

    pub(crate) fn apply(&mut self, change: &AccessChange, at: Version) -> Result<(), Refusal> {
        let invalid = |text: String| Err(Refusal::Invalid(text));
        match change {
            AccessChange::SetAuthority(authority) => self.authority = Some(authority.clone()),
            AccessChange::AddToken(hash, token) => {
                if self.tokens.values().any(|held| held.name == token.name) {
                    return invalid(format!(
                        "a token named {} exists; pick another name",
                        token.name
                    ));
                }
                check_room(&self.tokens, hash, MAX_TOKENS, "tokens")?;
                if let Some(team) = token.team.as_ref().map(TeamName::as_str) {
                    check_share(team, self.tokens.values().filter(|it| it.is_of(team)), "tokens")?;
                }
                self.tokens.insert(*hash, token.clone());
            }
            AccessChange::RevokeToken(name) => self.revoke(name)?,
            AccessChange::ExpectServers(count) => self.servers = Some(*count),
            AccessChange::AwaitErasure { server, address } => {
                self.unerased.insert(server.clone(), address.clone());
            }
            AccessChange::Erased(server) => {
                if self.unerased.remove(server).is_none() {
                    return invalid(format!("no removed server named {server} is left to erase"));
                }
            }
            AccessChange::Enrol { node, key } => {
                check_room(&self.enrolled, node, MAX_NODES, "enrolled nodes")?;
                if self.enrolled.entry(node.clone()).or_insert_with(|| key.clone()) != key {
                    return invalid(format!(
                        "{node} is already enrolled; use a join token made for that name"
                    ));
                }
                if let Some(revocation) = self.revoked.get_mut(node) {
                    revocation.barred = false;
                }
            }
            AccessChange::Rekey { node, key } => {
                check_room(&self.enrolled, node, MAX_NODES, "enrolled nodes")?;
                if self.enrolled.insert(node.clone(), key.clone()).as_ref() != Some(key) {
                    self.revoked.insert(node.clone(), Revocation { at, barred: false });
                    self.exposed.remove(node);
                }
            }
            AccessChange::Vouch { node, key, .. } => {
                if self.enrolled.get(node) != Some(key) {
                    return invalid(format!("another key has taken the name of {node}"));
                }
            }
            AccessChange::RevokeNode(node) | AccessChange::RevokeServer(node, _) => {
                self.revoke_node(node.clone(), at);
            }
            AccessChange::KeepNodeRevoked(node, then)
            | AccessChange::KeepNodeRekeyed { node, at: then, .. } => {
                // The name may have enrolled again since, so it is not barred.
                let kept = Revocation { at: *then, barred: false };
                if self.node_revocation(node).is_none_or(|known| known.at < *then) {
                    self.revoked.insert(node.clone(), kept);
                }
            }
            AccessChange::KeepTokenRevoked(hash, _) => drop(self.tokens.remove(hash)),
            AccessChange::Recover(_) | AccessChange::MakeJoinToken(_) => {}
            AccessChange::SetSecret(name, value) => {
                check_room(&self.secrets, name, MAX_SECRETS, "secrets")?;
                let others =
                    self.secrets.keys().filter(|it| it.team() == name.team() && *it != name);
                check_share(name.team(), others, "secrets")?;
                self.secrets.insert(name.clone(), value.clone());
            }
            AccessChange::RemoveSecret(name) => {
                if self.secrets.remove(name).is_none() {
                    return invalid(format!("there is no secret named {name}"));
                }
            }
        }
        Ok(())
    }

    fn revoke(&mut self, name: &str) -> Result<(), Refusal> {
        let Some((&hash, token)) = self.tokens.iter().find(|(_, token)| token.name == name) else {
            return Err(Refusal::Invalid(format!("there is no token named {name}")));
        };
        let lasting_admin = |token: &Token| {
            token.role == Role::Admin && token.expires.is_none() && token.team.is_none()
        };
        if lasting_admin(token) && self.tokens.values().filter(|it| lasting_admin(it)).count() == 1
        {
            return Err(Refusal::Invalid(format!(
                "{name} is the last admin token that never expires; create another one first"
            )));
        }
        self.tokens.remove(&hash);
        Ok(())
    }
}

fn check_share(team: &str, held: impl Iterator, what: &str) -> Result<(), Refusal> {
    if team != DEFAULT_TEAM && held.count() >= MAX_OF_A_TEAM {
        let text = format!("a team keeps at most {MAX_OF_A_TEAM} {what}; remove some");
        return Err(Refusal::Limit(text));
    }
    Ok(())
}

fn check_room<K: Ord, V>(
    table: &OrdMap<K, V>,
    key: &K,
    limit: usize,
    what: &str,
) -> Result<(), Refusal> {
    if table.len() >= limit && !table.contains_key(key) {
        return Err(Refusal::Limit(format!("a cluster keeps at most {limit} {what}; remove some")));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_table_takes_changes_but_no_new_names() {
        let secret = |n: usize| {
            AccessChange::SetSecret(n.to_string().parse().unwrap(), Secret::new("value"))
        };
        let node = |n: usize| AccessChange::Enrol { node: n.to_string(), key: "key".into() };
        for (limit, change) in [(MAX_SECRETS, secret as fn(usize) -> _), (MAX_NODES, node)] {
            let mut access = Access::default();
            let mut apply = |n| access.apply(&change(n), Version::default());
            assert_eq!((0..limit).try_for_each(&mut apply), Ok(()));
            assert!(matches!(apply(limit), Err(Refusal::Limit(_))));
            assert_eq!(apply(0), Ok(()));
        }
    }
}
