//! What the ledger remembers of tokens and nodes beside [`crate::Access`].

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use tailbound_model::Version;

use crate::{
    AccessChange, Ledger, Refusal, Steady, Token,
    keys::{KEY_RETENTION, MAX_KEYS},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Credentials {
    /// Oldest first, for as long as the requests that made them can be repeated.
    made: Vector<Made>,
    /// For each name whose latest revocation is a change of key, which voids no join token, the last
    /// that was ordered.
    ordered: OrdMap<String, Version>,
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

    pub fn note_revoked(&mut self, node: &str) {
        self.ordered.remove(node);
    }
}

impl Ledger {
    /// The token that the entry at `index` made under `name`, even if it has been revoked since.
    pub fn token_made(&self, index: u64, name: &str) -> Option<&Token> {
        let newest_first = self.added.credentials.made.iter().rev();
        let made = newest_first.take_while(|made| made.index >= index);
        made.filter(|made| made.index == index).map(|made| &made.token).find(|it| it.name == name)
    }

    /// Leaves a restored backup with no API token but this one, given with the hash of its text.
    pub fn replace_tokens(&mut self, hash: [u8; 32], token: Token) {
        self.access.tokens = OrdMap::unit(hash, token);
    }

    /// Join tokens from before this cannot take the name of `node`.
    pub fn join_tokens_void_before(&self, node: &str) -> Version {
        let ordered = self.added.credentials.ordered.get(node).copied();
        ordered.or(self.access.node_revocation(node).map(|it| it.at)).unwrap_or_default()
    }

    /// Applies a change to anything but secrets.
    pub(crate) fn change_credentials(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        if let AccessChange::Rekey { node, .. } = change {
            let ordered = self.join_tokens_void_before(node);
            self.added.credentials.ordered.insert(node.clone(), ordered);
        }
        self.access.apply(change, self.version)?;
        match change {
            AccessChange::AddToken(_, token) => {
                let (at, index) = (self.stamp.steady, self.version.index);
                self.added.credentials.made.push_back(Made { at, index, token: token.clone() });
            }
            AccessChange::RevokeNode(node) => self.added.credentials.note_revoked(node),
            _ => {}
        }
        Ok(())
    }
}
