//! What one node holds, and who below it wants what.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use tailbound_model::{JobKey, Mono};

use crate::listing::{Contents, Edition, Listing, Stamp, Update};

/// A node repeats its wants this often, which mends any that a full queue dropped.
const REPEAT: Duration = Duration::from_secs(5);

/// Every job that a node wants, and the edition that it holds.
pub type Wants = BTreeMap<JobKey, Option<Edition>>;

#[derive(Debug)]
struct Topic<L> {
    /// With the edition that each has, or has been sent.
    followers: BTreeMap<L, Option<Edition>>,
    listing: Option<Listing>,
    /// What led to the listing, which is all that most followers need.
    change: Option<Arc<Update>>,
}

/// The listings at one node. `L` names a link from below, and a host has only its own.
#[derive(Debug)]
pub struct Directory<L> {
    /// Only jobs that have a follower, so nothing is kept that no parent updates.
    topics: BTreeMap<JobKey, Topic<L>>,
    links: BTreeMap<L, BTreeSet<JobKey>>,
    /// Jobs of which a follower may lack the latest.
    due: BTreeSet<JobKey>,
    /// Jobs of which the parent has to be told something new.
    news: BTreeSet<JobKey>,
    /// When the parent was last told everything, unless it should be told again at once.
    told: Option<Mono>,
}

impl<L> Default for Directory<L> {
    fn default() -> Self {
        let (topics, links, due, news) = Default::default();
        Self { topics, links, due, news, told: Some(Mono(0)) }
    }
}

impl<L: Copy + Ord> Directory<L> {
    /// Replaces what a link wants. A link that has closed wants nothing.
    pub fn handle_wants(&mut self, link: L, wants: Wants) {
        let mut jobs = self.links.remove(&link).unwrap_or_default();
        let is_same = jobs.iter().eq(wants.keys());
        for job in jobs.extract_if(.., |job| !is_same && !wants.contains_key(job)) {
            let Some(topic) = self.topics.get_mut(&job) else { continue };
            topic.followers.remove(&link);
            if topic.followers.is_empty() {
                self.topics.remove(&job);
                self.news.insert(job);
            }
        }
        if !jobs.is_empty() {
            self.links.insert(link, jobs);
        }
        self.handle_more_wants(link, wants);
    }

    /// Adds to what a link wants, or corrects what it holds.
    pub fn handle_more_wants(&mut self, link: L, wants: Wants) {
        for (job, held) in wants {
            let topic = self.topics.entry(job.clone()).or_insert_with(|| {
                self.news.insert(job.clone());
                Topic { followers: BTreeMap::new(), listing: None, change: None }
            });
            if topic.followers.insert(link, held).is_none() {
                self.links.entry(link).or_default().insert(job.clone());
            }
            if topic.listing.as_ref().is_some_and(|listing| lacks(held, listing.edition)) {
                self.due.insert(job);
            }
        }
    }

    /// The node has a new parent, which knows nothing of it.
    pub fn handle_attached(&mut self) {
        self.told = self.told.filter(|_| self.topics.is_empty());
    }

    /// What to tell the parent, if that is due.
    pub fn poll_wants(&mut self, now: Mono) -> Option<Wants> {
        let is_told = |told| self.topics.is_empty() || now.since(told) < REPEAT;
        if self.news.is_empty() && self.told.is_some_and(is_told) {
            return None;
        }
        self.told = Some(now);
        self.news.clear();
        Some(self.topics.iter().map(|(job, topic)| (job.clone(), topic.held())).collect())
    }

    /// For a relay, which wants thousands of jobs: only what is new, for [`Directory::handle_more_wants`].
    /// Call it before [`Directory::poll_wants`], which drops the jobs that are no longer wanted in its own time.
    pub fn poll_more_wants(&mut self) -> Option<Wants> {
        if self.topics.is_empty() || self.told.is_none() {
            return None;
        }
        let held = |job: JobKey| self.topics.get(&job).map(|topic| (job, topic.held()));
        let more = Wants::from_iter(mem::take(&mut self.news).into_iter().filter_map(held));
        (!more.is_empty()).then_some(more)
    }

    /// The jobs that some link wants.
    pub fn wanted(&self) -> impl Iterator<Item = &JobKey> {
        self.topics.keys()
    }

    /// What is held of a job.
    pub fn contents(&self, job: &JobKey) -> Option<&Contents> {
        Some(&self.topics.get(job)?.listing.as_ref()?.contents)
    }

    /// For a leader: sets a job's listing. Only one that is new, or from an earlier term, is signed.
    pub fn publish<E>(
        &mut self,
        job: &JobKey,
        (stamp, contents): (Stamp, Contents),
        sign: impl FnOnce(&Edition) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let Some(topic) = self.topics.get_mut(job) else { return Ok(()) };
        let is_current = |held: &Listing| {
            held.edition.stamp >= Stamp { count: 0, ..stamp } && held.contents == contents
        };
        if !topic.listing.as_ref().is_some_and(is_current) {
            let edition = Edition { stamp, digest: contents.digest() };
            let listing = Listing { signature: sign(&edition)?, edition, contents };
            topic.replace(job, listing);
            self.due.insert(job.clone());
        }
        Ok(())
    }

    /// Takes an update from a parent, and returns whether the listing changed.
    pub fn handle_update(&mut self, update: &Update) -> bool {
        let Some(topic) = self.topics.get_mut(&update.job) else { return false };
        if topic.listing.as_ref().is_some_and(|held| held.edition.stamp >= update.edition.stamp) {
            return false;
        }
        let Some(listing) = Listing::after(topic.listing.as_ref(), update) else {
            self.news.insert(update.job.clone());
            return false;
        };
        topic.replace(&update.job, listing);
        self.due.insert(update.job.clone());
        true
    }

    /// Offers each link what it lacks. What `send` has no room for is offered again at the next poll.
    pub fn poll_updates(&mut self, mut send: impl FnMut(L, Arc<Update>) -> bool) {
        for job in mem::take(&mut self.due) {
            let Some(Topic { followers, listing: Some(listing), change }) =
                self.topics.get_mut(&job)
            else {
                continue;
            };
            let (latest, mut whole) = (listing.edition, None);
            for (link, held) in followers {
                if !lacks(*held, latest) {
                    continue;
                }
                let fits = |change: &&Arc<Update>| change.base == held.map(|held| held.digest);
                let update = change.as_ref().filter(fits).unwrap_or_else(|| {
                    whole.get_or_insert_with(|| Arc::new(listing.since(&job, None)))
                });
                if send(*link, update.clone()) {
                    *held = Some(latest);
                } else {
                    self.due.insert(job.clone());
                }
            }
        }
    }
}

fn lacks(held: Option<Edition>, latest: Edition) -> bool {
    held.is_none_or(|it| it.stamp < latest.stamp && it.digest != latest.digest)
}

impl<L> Topic<L> {
    fn held(&self) -> Option<Edition> {
        self.listing.as_ref().map(|listing| listing.edition)
    }

    fn replace(&mut self, job: &JobKey, listing: Listing) {
        self.change = Some(Arc::new(listing.since(job, self.listing.as_ref())));
        self.listing = Some(listing);
    }
}
