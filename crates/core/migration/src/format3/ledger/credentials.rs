use crate::format3::model::{Secret, Version};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::format3::ledger::{
    AccessChange, Ledger, Refusal, Steady, Token,
    access::MAX_TOKENS,
    keys::{KEY_RETENTION, MAX_KEYS},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Credentials {
    made: Vector<Made>,
    ordered: OrdMap<String, Version>,
    revoked_tokens: Vector<[u8; 32]>,
    rescue_key: Option<Secret>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Made {
    at: Steady,
    index: u64,
    token: Token,
}

impl Credentials {
    pub fn expire(&mut self, now: Steady) {
        while self.made.len() > MAX_KEYS
            || self.made.front().is_some_and(|made| now.since(made.at) > KEY_RETENTION)
        {
            self.made.pop_front();
        }
    }
}

impl Ledger {
    pub fn join_tokens_void_before(&self, node: &str) -> Version {
        let ordered = self.added.credentials.ordered.get(node).copied();
        ordered.or(self.access.node_revocation(node).map(|it| it.at)).unwrap_or_default()
    }
    pub fn replace_rescue_key(&mut self, key: Secret) {
        self.added.credentials.rescue_key = Some(key);
    }

    pub(crate) fn note_revoked(&mut self, node: &str) {
        self.added.credentials.ordered.remove(node);
        self.added.vouched.remove(node);
    }
    pub fn change_credentials(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        // A restored ledger does not know which names were taken after its backup.
        if let AccessChange::Enrol { node, key } = change
            && self.version.epoch > 0
            && !self.replays_format_2
            && !self.access.enrolled.contains_key(node)
            && !node.starts_with("server/")
        {
            return self
                .change_credentials(&AccessChange::Rekey { node: node.clone(), key: key.clone() });
        }
        if let AccessChange::Rekey { node, .. } = change {
            let ordered = self.join_tokens_void_before(node);
            self.added.credentials.ordered.insert(node.clone(), ordered);
        }
        let tokens = self.access.tokens.clone();
        self.access.apply(change, self.version)?;
        let credentials = &mut self.added.credentials;
        match change {
            AccessChange::AddToken(_, token) => {
                let (at, index) = (self.stamp.steady, self.version.index);
                credentials.made.push_back(Made { at, index, token: token.clone() });
            }
            AccessChange::RevokeToken(_) | AccessChange::KeepTokenRevoked(..) => {
                let gone = tokens.keys().filter(|hash| !self.access.tokens.contains_key(*hash));
                credentials.revoked_tokens.extend(gone.copied());
                if credentials.revoked_tokens.len() > MAX_TOKENS {
                    credentials.revoked_tokens.pop_front();
                }
            }
            AccessChange::Vouch { node, labels, .. } => {
                self.added.vouched.insert(node.clone(), labels.clone());
            }
            AccessChange::RevokeNode(node) => self.note_revoked(node),
            AccessChange::RevokeServer(node, rescue_key) => {
                self.note_revoked(node);
                self.replace_rescue_key(rescue_key.clone());
            }
            AccessChange::KeepNodeRevoked(node, at) => {
                if let Some(last) = credentials.ordered.get_mut(node) {
                    *last = *at.max(last);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
