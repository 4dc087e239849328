//! One job's endpoints, and the changes to them.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tailbound_model::{JobKey, TaskId};
use tailbound_wire::Callee;

/// Orders what leaders have published. Silence changes a listing with no log entry, so the log's
/// index cannot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Rises with each restore.
    pub epoch: u64,
    /// Rises with each leader.
    pub term: u64,
    /// Rises with each of that leader's publications.
    pub count: u64,
}

/// Names one state of a listing. With the job's name it is what a server signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// When it was published.
    pub stamp: Stamp,
    /// Of its [`Contents`].
    pub digest: u128,
}

/// A [`Callee`] in encoded parts, so that a relay passes on the fields that it does not know.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    manner: Bytes,
    endpoints: BTreeMap<TaskId, Bytes>,
}

impl From<Callee> for Contents {
    fn from(mut callee: Callee) -> Self {
        let endpoints = std::mem::take(&mut callee.endpoints).into_iter();
        let endpoints = endpoints.map(|it| (it.task, tailbound_codec::encode(&it).into()));
        Self { endpoints: endpoints.collect(), manner: tailbound_codec::encode(&callee).into() }
    }
}

impl Contents {
    /// What it says.
    pub fn decode(&self) -> tailbound_codec::Result<Callee> {
        let endpoints = self.endpoints.values().map(|bytes| tailbound_codec::decode(bytes));
        let endpoints = endpoints.collect::<Result<_, _>>()?;
        Ok(Callee { endpoints, ..tailbound_codec::decode(&self.manner)? })
    }

    pub(crate) fn digest(&self) -> u128 {
        let mut hash = Sha256::new();
        for part in [&self.manner].into_iter().chain(self.endpoints.values()) {
            hash.update((part.len() as u64).to_le_bytes());
            hash.update(part);
        }
        u128::from_le_bytes(*hash.finalize().first_chunk().expect("a digest has 32 bytes"))
    }
}

/// A whole listing, or the change from one edition of it to a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    /// Whose it is.
    pub job: JobKey,
    /// What it leads to.
    pub edition: Edition,
    /// A server's, of those two. It is the same for the whole and for a change.
    pub signature: Bytes,
    /// The digest of what it changes, unless it is whole.
    pub(crate) base: Option<u128>,
    manner: Bytes,
    changed: Vec<(TaskId, Bytes)>,
    removed: Vec<TaskId>,
}

impl Update {
    /// How to call the job, without its endpoints.
    pub fn manner(&self) -> tailbound_codec::Result<Callee> {
        tailbound_codec::decode(&self.manner)
    }

    /// Whether it is whole, or a change to the edition that is `held`.
    pub fn follows(&self, held: Option<Edition>) -> bool {
        self.base.is_none_or(|base| held.is_some_and(|held| held.digest == base))
    }

    /// How many endpoints it names.
    pub fn size(&self) -> usize {
        self.changed.len() + self.removed.len()
    }
}

/// An edition with its contents.
#[derive(Debug)]
pub(crate) struct Listing {
    pub edition: Edition,
    pub signature: Bytes,
    pub contents: Contents,
}

impl Listing {
    /// The update that leads here from `base`, or from nothing.
    pub fn since(&self, job: &JobKey, base: Option<&Self>) -> Update {
        let (nothing, new) = (BTreeMap::new(), &self.contents.endpoints);
        let old = base.map_or(&nothing, |base| &base.contents.endpoints);
        let changed = new.iter().filter(|(task, bytes)| old.get(task) != Some(bytes));
        Update {
            job: job.clone(),
            edition: self.edition,
            signature: self.signature.clone(),
            base: base.map(|base| base.edition.digest),
            manner: self.contents.manner.clone(),
            changed: changed.map(|(task, bytes)| (*task, bytes.clone())).collect(),
            removed: old.keys().filter(|task| !new.contains_key(task)).copied().collect(),
        }
    }

    /// What `update` makes of `held`, if that is what the update's edition names.
    pub fn after(held: Option<&Self>, update: &Update) -> Option<Self> {
        let mut endpoints = match update.base {
            Some(_) => held?.contents.endpoints.clone(),
            None => BTreeMap::new(),
        };
        update.removed.iter().for_each(|task| drop(endpoints.remove(task)));
        endpoints.extend(update.changed.iter().cloned());
        let contents = Contents { manner: update.manner.clone(), endpoints };
        let (edition, signature) = (update.edition, update.signature.clone());
        (contents.digest() == edition.digest).then_some(Self { edition, signature, contents })
    }
}
