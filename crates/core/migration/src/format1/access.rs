//! Who may do what, and the secrets that jobs use.

use crate::format1::model::{HostName, Secret, Template, UnixMillis, Version};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::format1::Refusal;
const MAX_TOKENS: usize = 10_000;
const MAX_SECRETS: usize = 10_000;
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
}

impl Access {
    pub(crate) fn revocation(&self, host: &HostName) -> Option<Revocation> {
        self.node_revocation(&format!("agent/{host}"))
    }

    pub(crate) fn node_revocation(&self, node: &str) -> Option<Revocation> {
        self.revoked.get(node).copied()
    }

    pub(crate) fn check_secrets(&self, template: &Template) -> Result<(), Refusal> {
        let missing = template.secrets.iter().find(|(_, name)| !self.secrets.contains_key(*name));
        missing.map_or(Ok(()), |(key, name)| {
            Err(Refusal::Invalid(format!(
                "secrets.{key}: there is no secret named {name}; run `tailbound secret set {name}`"
            )))
        })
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
            AccessChange::RevokeNode(node) => self.revoke_node(node.clone(), at),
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
