//! What an agent has learned at a task's ports, and the next one could not learn again.

use serde::{Deserialize, Serialize};

use super::{Key, Ports};
use crate::protocol::Channel;

/// The most connections of one task that are passed on. Each takes some hundred bytes.
const MAX_CHANNELS: usize = 1024;

/// What is passed on of one task. It does no harm if it is out of date.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Legacy {
    has_listened: bool,
    channels: Vec<(Key, Channel)>,
    /// The connections that always have several requests in flight.
    #[serde(default)]
    deep: Vec<Key>,
    /// The ports on which it has listened. Its connections there go on after it has closed them.
    #[serde(default)]
    pub listening: Vec<u16>,
}

impl Ports {
    /// What the next agent should know.
    pub fn legacy(&self) -> Legacy {
        let live = self.connections.iter().filter_map(|(&(key, _), it)| Some((key, it.channel()?)));
        // The next agent could not tell which of two connections a shared key means.
        let sharers = |key| {
            self.addresses.iter().filter(move |&&it| self.connections.contains_key(&(key, it)))
        };
        let live = live.filter(|(key, _)| sharers(*key).count() == 1);
        let silent = self.inherited.iter().map(|(&key, channel)| (key, channel.clone()));
        let channels = live.chain(silent).take(MAX_CHANNELS).collect();
        let (has_listened, deep) = (self.shared.has_listened, self.deep_keys().collect());
        Legacy { has_listened, channels, deep, listening: Vec::new() }
    }

    pub(super) fn deep_keys(&self) -> impl Iterator<Item = Key> {
        let live = self.connections.iter().filter(|(_, it)| it.is_deep()).map(|(ends, _)| ends.0);
        live.chain(self.deep.iter().copied()).take(MAX_CHANNELS)
    }

    /// Takes what the last agent knew.
    pub fn inherit(&mut self, Legacy { has_listened, channels, deep, .. }: Legacy) {
        self.shared.has_listened |= has_listened;
        for key in deep {
            match self.at_any_address(key).and_then(|ends| self.connections.get_mut(&ends)) {
                Some(connection) => connection.was_deep(),
                None => _ = self.deep.insert(key),
            }
        }
        for (key, channel) in channels {
            match self.at_any_address(key).and_then(|ends| self.connections.get_mut(&ends)) {
                Some(connection) => connection.inherit(channel),
                None => _ = self.inherited.insert(key, channel),
            }
        }
    }
}
