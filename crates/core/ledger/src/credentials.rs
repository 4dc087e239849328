//! What the ledger remembers of tokens and nodes beside [`crate::Access`].

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use tailbound_model::{Secret, UnixMillis, Version};

use crate::{
    AccessChange, Ledger, Refusal, Steady, Token,
    access::MAX_TOKENS,
    keys::{KEY_RETENTION, MAX_KEYS},
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Credentials {
    /// Oldest first, for as long as the requests that made them can be repeated.
    made: Vector<Made>,
    /// For each name whose latest revocation is a change of key, which voids no join token, the last
    /// that was ordered.
    ordered: OrdMap<String, Version>,
    /// The hashes of the latest tokens to be revoked, oldest first, which a backup may still hold.
    revoked_tokens: Vector<[u8; 32]>,
    /// Set anew whenever a server is left behind.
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
    /// The token that the entry at `index` made under `name`, even if it has been revoked since.
    pub fn token_made(&self, index: u64, name: &str) -> Option<&Token> {
        let newest_first = self.credentials.made.iter().rev();
        let made = newest_first.take_while(|made| made.index >= index);
        made.filter(|made| made.index == index).map(|made| &made.token).find(|it| it.name == name)
    }

    /// Leaves a restored backup with no API token but this one, given with the hash of its text.
    pub fn replace_tokens(&mut self, hash: [u8; 32], token: Token) {
        self.access.tokens = OrdMap::unit(hash, token);
    }

    /// Adds an API token to a ledger that is being restored.
    pub(crate) fn grant_token(&mut self, hash: [u8; 32], token: Token) {
        self.access.tokens.insert(hash, token);
    }

    /// Changes how many servers a restored backup is meant to have.
    pub fn expect_servers(&mut self, count: std::num::NonZeroU32) {
        self.access.servers = Some(count);
    }

    /// Join tokens from before this cannot take the name of `node`.
    pub fn join_tokens_void_before(&self, node: &str) -> Version {
        let ordered = self.credentials.ordered.get(node).copied();
        ordered.or(self.access.node_revocation(node).map(|it| it.at)).unwrap_or_default()
    }

    /// What a rescue token needs beside the authority's key.
    pub fn rescue_key(&self) -> &str {
        self.credentials.rescue_key.as_ref().map_or("", Secret::expose)
    }

    /// Keeps the servers that a restore leaves behind from making rescue tokens.
    pub fn replace_rescue_key(&mut self, key: Secret) {
        self.credentials.rescue_key = Some(key);
    }

    /// The hashes of the tokens that were revoked last, oldest first.
    pub fn revoked_tokens(&self) -> impl DoubleEndedIterator<Item = [u8; 32]> {
        self.credentials.revoked_tokens.iter().copied()
    }

    /// The changes that would bring back those of these revocations that a restore has undone. Each node may
    /// come with its [`Self::join_tokens_void_before`].
    pub fn undone(
        &self,
        (nodes, join_tokens): (&[(String, Version)], &[Version]),
        tokens: &[[u8; 32]],
    ) -> Vec<AccessChange> {
        let is_news = |(_, (node, at)): &(usize, &(String, Version))| {
            self.access.node_revocation(node).is_none_or(|known| known.at < *at)
        };
        let tokens = tokens.iter().filter_map(|hash| {
            Some(AccessChange::KeepTokenRevoked(*hash, self.access.tokens.get(hash)?.name.clone()))
        });
        let nodes = nodes.iter().enumerate().filter(is_news).map(|(place, revoked)| {
            let (node, at) = revoked.clone();
            match join_tokens.get(place) {
                Some(&ordered) if ordered < at && self.cluster_version() >= 2 => {
                    AccessChange::KeepNodeRekeyed { node, at, ordered }
                }
                _ => AccessChange::KeepNodeRevoked(node, at),
            }
        });
        tokens.chain(nodes).collect()
    }

    /// Format 2 kept no list of revoked tokens. If the backup is that old, these are its tokens that
    /// were not among the sorted `live` ones at a later `time`.
    pub fn vanished_tokens(&self, live: &[[u8; 32]], time: UnixMillis) -> Vec<[u8; 32]> {
        let tokens = self.access.tokens.iter().take_while(|_| self.serials_may_repeat());
        let older = tokens.filter(|(_, token)| token.created <= time).map(|(hash, _)| *hash);
        older.filter(|hash| live.binary_search(hash).is_err()).collect()
    }

    pub(crate) fn note_revoked(&mut self, node: &str) {
        self.credentials.ordered.remove(node);
        self.vouched.remove(node);
    }

    /// Applies a change to anything but secrets. Only a restore may call it outside the log.
    pub fn change_credentials(&mut self, change: &AccessChange) -> Result<(), Refusal> {
        // A restored ledger does not know which names were taken after its backup.
        if let AccessChange::Enrol { node, key } = change
            && self.version.epoch > 0
            && !self.access.enrolled.contains_key(node)
            && !node.starts_with("server/")
        {
            return self
                .change_credentials(&AccessChange::Rekey { node: node.clone(), key: key.clone() });
        }
        if let AccessChange::Rekey { node, .. } = change {
            let ordered = self.join_tokens_void_before(node);
            self.credentials.ordered.insert(node.clone(), ordered);
        }
        if let AccessChange::KeepNodeRekeyed { node, ordered, .. } = change {
            let ordered = self.join_tokens_void_before(node).max(*ordered);
            self.credentials.ordered.insert(node.clone(), ordered);
        }
        let tokens = self.access.tokens.clone();
        self.access.apply(change, self.version)?;
        let credentials = &mut self.credentials;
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
                self.vouched.insert(node.clone(), labels.clone());
            }
            AccessChange::RevokeNode(node) => {
                self.note_revoked(node);
                self.strike_relay(node.strip_prefix("relay/"));
            }
            AccessChange::Recover(step) => self.recover(step),
            AccessChange::RevokeServer(node, rescue_key) => {
                self.note_revoked(node);
                self.replace_rescue_key(rescue_key.clone());
            }
            // A relay's list is still awaited: it may only have changed its key, and know the most.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Role, recovery::Search};

    #[test]
    fn a_token_of_a_format_2_backup_is_revoked_if_a_later_roster_lacks_it() {
        for (search, revoked) in
            [(Search::ClosedAtUpgrade(0), &[[2; 32]][..]), (Search::Closed, &[])]
        {
            let mut ledger = Ledger::default();
            ledger.recovery.search = search;
            for n in 1..=3_u8 {
                let (name, created) = (n.to_string(), UnixMillis(u64::from(n)));
                let token = Token { name, role: Role::Admin, created, expires: None, team: None };
                ledger.access.tokens.insert([n; 32], token);
            }
            ledger.begin_epoch(1);
            assert_eq!(ledger.vanished_tokens(&[[1; 32]], UnixMillis(2)), revoked);
        }
    }
}
