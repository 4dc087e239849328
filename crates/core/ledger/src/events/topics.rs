//! What a block of events is about, so that a search can pass it by unopened.

use std::hash::{DefaultHasher, Hash, Hasher};

use super::{EventKind, EventRef};

/// Something that events can be looked up by.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Topic<'a> {
    /// The job with this name.
    Job(&'a str),
    /// A refusal of the job with this name.
    Refusal(&'a str),
    /// The host with this name.
    Host(&'a str),
    /// Any event of this kind.
    Kind(EventKind),
    /// Any event from this Unix millisecond on.
    Since(u64),
}

impl Topic<'_> {
    fn fingerprint(self) -> u32 {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        hasher.finish() as u32
    }
}

/// The topics of some events.
#[derive(Clone, Debug)]
pub(super) struct Topics {
    /// Sorted.
    fingerprints: Box<[u32]>,
    /// Not always the last event's time, since leaders' clocks differ.
    latest: Option<u64>,
}

impl Topics {
    pub(super) fn of<'a>(events: impl Iterator<Item = EventRef<'a>>) -> Self {
        let mut latest = None;
        let topics = events.flat_map(|EventRef { kind, job, host, time, .. }| {
            latest = latest.max(Some(time.0));
            let refusal = job.filter(|_| kind == EventKind::Refused).map(Topic::Refusal);
            [Some(Topic::Kind(kind)), job.map(Topic::Job), host.map(Topic::Host), refusal]
        });
        let mut fingerprints: Vec<_> = topics.flatten().map(Topic::fingerprint).collect();
        fingerprints.sort_unstable();
        fingerprints.dedup();
        Self { fingerprints: fingerprints.as_slice().into(), latest }
    }

    pub(super) fn may_include(&self, topic: Topic) -> bool {
        match topic {
            Topic::Since(time) => self.latest >= Some(time),
            _ => self.fingerprints.binary_search(&topic.fingerprint()).is_ok(),
        }
    }
}
