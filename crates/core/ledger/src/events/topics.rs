//! What a block of events is about, so that a search can pass it by unopened.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::{EventKind, EventRef};

/// Something that events can be looked up by.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Topic<'a> {
    /// The job with this name.
    Job(&'a str),
    /// The host with this name.
    Host(&'a str),
    /// Any event of this kind.
    Kind(EventKind),
}

impl Topic<'_> {
    fn fingerprint(self) -> u32 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() as u32
    }
}

/// The sorted fingerprints of some events' topics.
#[derive(Clone, Debug)]
pub(super) struct Topics(Box<[u32]>);

impl Topics {
    pub(super) fn of<'a>(events: impl Iterator<Item = EventRef<'a>>) -> Self {
        let topics = events.flat_map(|EventRef { kind, job, host, .. }| {
            [Some(Topic::Kind(kind)), job.map(Topic::Job), host.map(Topic::Host)]
        });
        let mut fingerprints: Vec<_> = topics.flatten().map(Topic::fingerprint).collect();
        fingerprints.sort_unstable();
        fingerprints.dedup();
        Self(fingerprints.as_slice().into())
    }

    pub(super) fn may_include(&self, topic: Topic) -> bool {
        self.0.binary_search(&topic.fingerprint()).is_ok()
    }
}
