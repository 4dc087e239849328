use std::collections::BTreeMap;

use crate::format3::model::{HostName, Memory, Secret, Template, UnixMillis, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format3::ledger::Refusal;
pub(crate) const MAX_TOKENS: usize = 10_000;
const MAX_SECRETS: usize = 10_000;
const MAX_SECRETS_OF_JOB: Memory = Memory(256 << 10);
const MAX_NODES: usize = 200_000;
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Reader,
    Deployer,
    Admin,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Token {
    pub name: String,
    pub role: Role,
    pub created: UnixMillis,
    pub expires: Option<UnixMillis>,
}
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Access {
    pub authority: Option<Secret>,
    pub tokens: OrdMap<[u8; 32], Token>,
    pub enrolled: OrdMap<String, String>,
    pub secrets: OrdMap<String, Secret>,
    revoked: OrdMap<String, Revocation>,
}
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    pub at: Version,
    pub barred: bool,
}
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessChange {
    SetAuthority(Secret),
    AddToken([u8; 32], Token),
    RevokeToken(String),
    Enrol { node: String, key: String },
    RevokeNode(String),
    SetSecret(String, Secret),
    RemoveSecret(String),
    Rekey { node: String, key: String },
    Vouch { node: String, key: String, labels: BTreeMap<String, String> },
    RevokeServer(String, Secret),
    KeepNodeRevoked(String, Version),
    KeepTokenRevoked([u8; 32], String),
}

impl AccessChange {
    pub fn told(&self) -> String {
        match self {
            Self::SetAuthority(_) => "the certificate authority was set".into(),
            Self::AddToken(_, token) => format!("the token {} was made", token.name),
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
            Self::KeepNodeRevoked(node, _) => {
                format!("a certificate of {node} was revoked after the backup, and stays so")
            }
            Self::KeepTokenRevoked(_, name) => {
                format!("the token {name} was revoked after the backup, and stays so")
            }
            Self::SetSecret(name, _) => format!("the secret {name} was set"),
            Self::RemoveSecret(name) => format!("the secret {name} was removed"),
        }
    }
}

impl Access {
    pub fn revocation(&self, host: &HostName) -> Option<Revocation> {
        self.node_revocation(&format!("agent/{host}"))
    }
    pub fn node_revocation(&self, node: &str) -> Option<Revocation> {
        self.revoked.get(node).copied()
    }

    pub(crate) fn check_secrets(&self, template: &Template) -> Result<(), Refusal> {
        let missing = template.secrets.iter().find(|(_, name)| !self.secrets.contains_key(*name));
        if let Some((key, name)) = missing {
            return Err(Refusal::Invalid(format!(
                "secrets.{key}: there is no secret named {name}; run `tailbound secret set {name}`"
            )));
        }
        self.check_size(template, None)
            .map_err(|excess| Refusal::Invalid(format!("secrets: {excess}")))
    }
    pub(crate) fn check_size(
        &self,
        template: &Template,
        new: Option<(&String, &Secret)>,
    ) -> Result<(), String> {
        let value =
            |name| new.filter(|new| new.0 == name).map(|new| new.1).or(self.secrets.get(name));
        let sizes = template.secrets.values().filter_map(value).map(|it| it.expose().len() as u64);
        match Memory(sizes.sum()) {
            total if total > MAX_SECRETS_OF_JOB => Err(format!(
                "together they come to {total}, and a job may have {MAX_SECRETS_OF_JOB}"
            )),
            _ => Ok(()),
        }
    }
    pub(crate) fn revoke_host(&mut self, host: &HostName, at: Version) {
        self.revoke_node(format!("agent/{host}"), at);
    }

    fn revoke_node(&mut self, node: String, at: Version) {
        self.enrolled.remove(&node);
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
                self.tokens.insert(*hash, token.clone());
            }
            AccessChange::RevokeToken(name) => self.revoke(name)?,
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
            AccessChange::KeepNodeRevoked(node, then) => {
                // The name may have enrolled again since, so it is not barred.
                let kept = Revocation { at: *then, barred: false };
                if self.node_revocation(node).is_none_or(|known| known.at < *then) {
                    self.revoked.insert(node.clone(), kept);
                }
            }
            AccessChange::KeepTokenRevoked(hash, _) => drop(self.tokens.remove(hash)),
            AccessChange::SetSecret(name, value) => {
                check_room(&self.secrets, name, MAX_SECRETS, "secrets")?;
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
        let lasting_admin = |token: &Token| token.role == Role::Admin && token.expires.is_none();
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
