//! What the leader does: it seals and keeps up, and brings each draft to a majority and into the log.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;

use tailbound_history::{Chore, Draft, File, Manifest, Means, Outcome, Sealer};
use tailbound_model::HostName;
use tailbound_transport::clock;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{Cluster, Historian, Intake, RETRY, count::Counter, follow::batches, peers::Peer};

const SEAL_INTERVAL: Duration = Duration::from_secs(1);
/// A leader whose own disk takes no files for so long asks another to lead, since upkeep reads them.
const TROUBLE_BORNE: Duration = Duration::from_secs(5);

/// Tells the intake when a term as leader is over.
struct Counting<'a>(&'a Intake);

impl Drop for Counting<'_> {
    fn drop(&mut self) {
        self.0.stop_counting();
    }
}

type Offer = Arc<[(File, Bytes)]>;
/// A server, and the files of an offer that it has synced.
type Stored = (HostName, Vec<File>);

/// For one lane, a task for each server that stores the latest offer there. One that is slow holds up no other,
/// and copies later what it has skipped.
pub(crate) struct Couriers {
    tasks: JoinSet<()>,
    offers: HashMap<HostName, watch::Sender<Offer>>,
    stored: (mpsc::UnboundedSender<Stored>, mpsc::UnboundedReceiver<Stored>),
}

impl Couriers {
    pub fn new() -> Self {
        Self { tasks: JoinSet::new(), offers: HashMap::new(), stored: mpsc::unbounded_channel() }
    }
}

impl<C: Cluster> Historian<C> {
    /// Call it once this server leads in `term` and has applied all of the earlier terms, and drop it when that ends.
    pub async fn lead(self: &Arc<Self>, term: u64) -> Infallible {
        let _counting = Counting(&self.intake);
        tokio::select! {
            never = self.keep_sealing(term) => never,
            never = self.keep_up(term) => never,
            never = self.keep_importing(term) => never,
            never = self.step_aside_when_full() => never,
        }
    }

    /// It stays if the others' disks are no better, which shows in that nothing is committed.
    async fn step_aside_when_full(&self) -> Infallible {
        loop {
            let had_trouble = self.folder.trouble().is_some();
            sleep(TROUBLE_BORNE).await;
            let lacks_files = self.pin().wanted(&self.folder.held()).next().is_some();
            if had_trouble && self.folder.trouble().is_some() && lacks_files {
                tracing::warn!(
                    "this server cannot write the latency history; asking another to lead"
                );
                self.cluster.hand_over().await;
            }
        }
    }

    /// It has what a majority's disks can take, unless no drop would make room on those.
    pub(crate) fn means(&self) -> Means {
        let (limits, members) = (self.limits.lock().clone(), self.cluster.members());
        let limit = |name: &HostName| limits.get(name).copied().unwrap_or(u64::MAX);
        let mut all = Vec::from_iter(members.iter().map(limit));
        all.sort_unstable();
        let disks = all.get(all.len().saturating_sub(1) / 2).copied().filter(|it| *it > 0);
        let lacking = self.pin().wanted(&self.folder.held()).collect();
        Means { size: self.max_bytes, disks: disks.unwrap_or(u64::MAX), lacking }
    }

    async fn carry(
        self: Arc<Self>,
        mut peer: Peer,
        mut offers: watch::Receiver<Offer>,
        stored: mpsc::UnboundedSender<Stored>,
    ) {
        loop {
            let files = offers.borrow_and_update().clone();
            let names = files.iter().map(|(file, _)| *file).collect();
            let answer = match peer.name == self.name {
                true => Ok(self.store(files).await),
                false => peer.store(&self.cluster, &files).await,
            };
            let result = answer.and_then(|(result, limit)| {
                self.limits.lock().insert(peer.name.clone(), limit);
                result
            });
            let is_over = match result {
                Ok(()) => {
                    stored.send((peer.name.clone(), names)).is_err()
                        || offers.changed().await.is_err()
                }
                Err(_) => matches!(timeout(RETRY, offers.changed()).await, Ok(Err(_))),
            };
            if is_over {
                return;
            }
        }
    }

    /// Returns once a majority has the draft's files, or it is decided without them.
    async fn spread(self: &Arc<Self>, draft: &mut Draft, couriers: &mut Couriers) {
        let offer = Offer::from(draft.files());
        couriers
            .offers
            .values()
            .filter(|_| !offer.is_empty())
            .for_each(|it| drop(it.send_replace(offer.clone())));
        while !self.cluster.voters().iter().all(|voters| draft.proposal(voters).is_some())
            && !draft.is_decided(&self.pin())
        {
            let members = self.cluster.members();
            couriers.offers.retain(|name, _| members.contains(name));
            while couriers.tasks.try_join_next().is_some() {}
            for name in members {
                couriers.offers.entry(name.clone()).or_insert_with(|| {
                    let (sender, offers) = watch::channel(offer.clone());
                    couriers.tasks.spawn(self.clone().carry(
                        Peer::new(name),
                        offers,
                        couriers.stored.0.clone(),
                    ));
                    sender
                });
            }
            if let Ok(Some((server, files))) = timeout(RETRY, couriers.stored.1.recv()).await {
                draft.handle_stored(&server, &files);
            }
        }
    }

    /// Returns the first manifest that it sees with the draft decided, which may be for another change.
    pub(crate) async fn commit(
        self: &Arc<Self>,
        term: u64,
        mut draft: Draft,
        couriers: &mut Couriers,
    ) -> Arc<Manifest> {
        loop {
            self.spread(&mut draft, couriers).await;
            let mut changes = self.cluster.manifest();
            let voters = self.cluster.voters();
            let proposals = voters.iter().map(|voters| draft.proposal(voters));
            if let Some(Some(change)) = proposals.min_by_key(Option::is_some) {
                drop(self.cluster.propose(term, change).await);
            }
            if let Ok(Ok(manifest)) =
                timeout(RETRY, changes.wait_for(|it| draft.is_decided(it))).await
            {
                return manifest.clone();
            }
        }
    }

    async fn keep_sealing(self: &Arc<Self>, term: u64) -> Infallible {
        // The inbox's bundles before this number are in committed seals.
        let (mut couriers, mut committed) = (Couriers::new(), 0);
        loop {
            let manifest = self.pin();
            let opened = match manifest.awaits_import() {
                true => self.import(term, &mut couriers).await,
                false => self.open_sealer(term).await,
            };
            drop(manifest);
            let Some(mut sealer) = opened else {
                sleep(RETRY).await;
                continue;
            };
            let (mut counter, mut due) =
                (Counter::new(self.intake.clone(), committed), Instant::now());
            let mut drafting = Duration::ZERO;
            loop {
                // Seals get dearer as hosts seem later, so they may never take most of the time from a backlog.
                sealer = counter.until(due, drafting.max(SEAL_INTERVAL), sealer).await;
                while self.pin().is_full(self.means()) {
                    sleep(RETRY).await;
                }
                let (began, sealed) = (Instant::now(), counter.counted());
                due = began + self.cluster.until_seal();
                let draft;
                (draft, sealer) =
                    self.aside(move |this| (this.cluster.seal(&mut sealer), sealer)).await;
                let Some(draft) = draft else { continue };
                drafting = began.elapsed();
                let bytes = draft.files().iter().map(|it| it.0.bytes).sum::<u64>();
                // What is counted meanwhile is for the next seal. This one's files and receipts are made already.
                let manifest;
                (manifest, sealer) =
                    counter.during(self.commit(term, draft, &mut couriers), sealer).await;
                let Outcome::Committed(receipts) = sealer.handle_manifest(&manifest) else { break };
                drop(manifest);
                committed = sealed;
                let committing = began.elapsed() - drafting;
                ((), sealer) =
                    counter.during(self.aside(|this| this.cluster.send(receipts)), sealer).await;
                tracing::debug!(
                    "a seal of {bytes} bytes took {drafting:.0?} to draft, {committing:.0?} to commit and {:.0?} in all; {} bytes wait",
                    began.elapsed(),
                    self.intake.waiting_bytes(),
                );
            }
        }
    }

    pub(crate) async fn open_sealer(self: &Arc<Self>, term: u64) -> Option<Sealer> {
        match self
            .aside(move |this| Sealer::open((clock::now(), term), &this.pin(), &this.folder))
            .await
        {
            Ok(sealer) => Some(sealer),
            Err(error) => {
                tracing::debug!("cannot seal yet: {}", self.give_up_on(error).await);
                None
            }
        }
    }

    async fn keep_up(self: &Arc<Self>, term: u64) -> Infallible {
        let (mut couriers, mut peers, mut changes) =
            (Couriers::new(), Vec::new(), self.cluster.manifest());
        loop {
            changes.mark_unchanged();
            let manifest = self.pin();
            let chore = match self.find_lost(&manifest, &mut peers).await {
                Some(files) => {
                    tracing::warn!(
                        "no server has {} of the history's files; coverage will show what they held",
                        files.len()
                    );
                    let noted = files.clone();
                    drop(self.aside(move |this| this.folder.note_loss(&noted)).await);
                    Some(match self.cluster.is_upgraded() {
                        true => Chore::give_up(files),
                        false => Chore::lose(files),
                    })
                }
                None if manifest.awaits_import() => None,
                None => manifest.next_chore(self.means()),
            };
            let Some(chore) = chore else {
                drop((manifest, timeout(SEAL_INTERVAL, changes.changed()).await));
                continue;
            };
            let only_drops = chore.only_drops();
            match self.aside(move |this| chore.draft(term, &manifest, &this.folder)).await {
                Ok(draft) => tokio::select! {
                    _ = self.commit(term, draft, &mut couriers) => {}
                    // The draft may be waiting for room on the disks.
                    () = self.drop_is_due(), if !only_drops => {}
                },
                Err(error) => {
                    tracing::debug!(
                        "cannot keep the history up yet: {}",
                        self.give_up_on(error).await
                    );
                    sleep(RETRY).await;
                }
            }
        }
    }

    async fn drop_is_due(&self) {
        loop {
            sleep(SEAL_INTERVAL).await;
            if self.pin().next_chore(self.means()).is_some_and(|chore| chore.only_drops()) {
                return;
            }
        }
    }

    /// Files that this server lacks, and of which every other says the same. Silence does not count.
    async fn find_lost(
        self: &Arc<Self>,
        manifest: &Manifest,
        peers: &mut Vec<Peer>,
    ) -> Option<Vec<File>> {
        let wanted = Vec::from_iter(manifest.wanted(&self.folder.held()));
        let batch = batches(&wanted).next()?;
        // A peer that has one of them sends it, so wait for the copy that is probably under way.
        sleep(RETRY).await;
        let held = self.folder.held();
        let mut lost = Vec::from_iter(batch.iter().copied().filter(|file| !held.contains(file)));
        lost.first()?;
        self.update(peers);
        for peer in peers {
            let copies = peer.fetch(&self.cluster, &lost).await.ok()?;
            lost.retain(|file| copies.iter().all(|(copied, _)| copied != file));
        }
        let checking = self.aside(move |this| {
            let named = BTreeSet::from_iter(this.pin().files());
            lost.retain(|file| named.contains(file) && matches!(this.folder.load(*file), Ok(None)));
            lost
        });
        Some(checking.await).filter(|lost| !lost.is_empty())
    }
}
