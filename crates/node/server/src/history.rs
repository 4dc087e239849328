//! Joins the latency history to the log, the hub and the ledger's word on which tasks should report.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use rayon::iter::Either;
use tailbound_consensus::{Consensus, Source};
use tailbound_hierarchy::Receipt;
use tailbound_historian::{Cluster, Folder, Historian};
use tailbound_history::{Change, Draft, Manifest, Sealer};
use tailbound_ledger::{self as ledger, ClusterChange, Host, Job, Ledger, Task};
use tailbound_model::{HostName, JobId, UnixMillis, WINDOW};
use tailbound_planner::Tenure;
use tailbound_transport::{Connection, clock};
use tailbound_wire::{Absence, Absences, Phase};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    lanes::Lead,
    replica::{Replica, Replicated},
    views,
};

/// A task's first window may be this long after the one in which its start was committed.
const FIRST_WINDOW_SECONDS: u64 = 2;
/// Hosts send their deltas a quarter into each second, and relays hold them for a tenth or two.
const SEALED_AT_MS: u64 = 600;
/// The time between looks at whether this server still leads.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// The wait for another server's word on its history.
const ANSWER_AWAITED: Duration = Duration::from_secs(1);

/// One server's latency history.
pub type History = Arc<Historian<Seat>>;

/// The rest of the server, as its history sees it.
pub struct Seat {
    replica: Weak<Replica>,
    manifest: watch::Sender<Arc<Manifest>>,
    /// While this server leads.
    tenure: Mutex<Option<(u64, Tenure)>>,
}

impl Seat {
    pub fn new(replica: Weak<Replica>) -> Self {
        Self { replica, manifest: watch::Sender::default(), tenure: Mutex::default() }
    }

    fn replica(&self) -> Arc<Replica> {
        self.replica.upgrade().expect("a running server is never dropped")
    }
}

impl Cluster for Seat {
    fn manifest(&self) -> watch::Receiver<Arc<Manifest>> {
        let applied = self.replica().consensus.applied();
        self.manifest.send_if_modified(|known| {
            let latest = applied.borrow().state.0.ledger().manifest().clone();
            !Arc::ptr_eq(&std::mem::replace(known, latest), known)
        });
        self.manifest.subscribe()
    }

    async fn propose(&self, term: u64, change: &Change) -> io::Result<()> {
        let (replica, lead) = (self.replica(), self.tenure.lock().filter(|(led, _)| *led == term));
        let (_, tenure) = lead.ok_or_else(|| io::Error::other("this server does not lead"))?;
        let mut draft = tenure.draft(replica.applied(), clock::now(), replica.time());
        draft.push_last(ledger::Change::Cluster(ClusterChange::Latency(change.clone())).into());
        replica.propose_in(term, draft.finish()).await.map(drop).map_err(io::Error::other)
    }

    fn leader(&self) -> Option<(HostName, u64)> {
        let leader = self.replica().consensus.leader().borrow().clone()?;
        Some((leader.member.name.parse().ok()?, leader.term))
    }

    async fn catch_up(&self) -> io::Result<()> {
        self.replica().consensus.read().await.map(drop).map_err(io::Error::other)
    }

    fn is_upgraded(&self) -> bool {
        self.replica().applied().cluster_version() >= 4
    }

    async fn hand_over(&self) {
        self.replica().consensus.hand_over().await;
    }

    fn until_seal(&self) -> Duration {
        WINDOW - Duration::from_millis((self.replica().hub.now().0 + 1000 - SEALED_AT_MS) % 1000)
    }

    fn members(&self) -> Vec<HostName> {
        let seats = self.replica().consensus.members();
        seats.iter().filter_map(|seat| seat.member.name.parse().ok()).collect()
    }

    fn voters(&self) -> Vec<Vec<HostName>> {
        let sets = self.replica().consensus.voter_sets();
        sets.iter().map(|set| set.iter().filter_map(|name| name.parse().ok()).collect()).collect()
    }

    async fn dial(&self, server: &HostName) -> io::Result<Connection> {
        self.replica().hub.dial_for_files(server).await
    }

    fn seal(&self, sealer: &mut Sealer) -> Option<Draft> {
        let replica = self.replica();
        // The ledger has every life that began before this.
        let (now, second, ledger) = (clock::now(), replica.hub.now().0 / 1000, replica.applied());
        let (absences, services) = (replica.hub.absences(), || views::services(&ledger));
        if sealer.is_idle()
            && ledger.hosts_after("").next().is_none()
            && !ledger.manifest().awaits_import()
        {
            return None;
        }
        let promises = services()
            .filter_map(|job| Some((job.id, job.name(), job.spec().template.promise.as_ref()?)));
        sealer.handle_cluster_version(ledger.cluster_version());
        sealer.handle_services(second, promises);
        let begun =
            services().filter(|it| it.spec().template.promise.is_some() && !it.is_starting());
        let unreached = begun.flat_map(|job| {
            let present = is_unreached(&ledger, job, &absences).then_some(second..u64::MAX);
            let Range { start, end } = ledger.unready_seconds(job);
            [present, Some(start..end.min(second))].into_iter().flatten().map(|it| (job.id, it))
        });
        sealer.handle_unreached(second, unreached);
        let gateways = ledger.gateway_lives().map(|(name, it)| (name, Either::Right(it)));
        let hosts = ledger.all_lives().map(|(name, it)| (name, Either::Left(it)));
        sealer.seal((now, second), hosts.chain(gateways))
    }

    fn started(&self) -> BTreeMap<JobId, Vec<u64>> {
        let ledger = self.replica().applied();
        views::services(&ledger).map(|job| (job.id, started(&ledger, job))).collect()
    }

    fn send(&self, receipts: Vec<Receipt>) {
        self.replica().hub.send_receipts(receipts);
    }
}

/// The files in a server's `data` folder, and the latest time that it has a record of.
pub fn open(
    data: &Path,
    consensus: &Consensus<Replicated>,
) -> Result<(Folder, Option<UnixMillis>)> {
    let files = Folder::open(data).context("opening the latency history")?;
    let logged = consensus.applied().borrow().state.0.ledger().stamp().wall;
    // The log may not have been replayed yet.
    let sealed = files.saved().ok().flatten().map_or(0, |it| it.settled_until());
    Ok((files, Some(logged.max(UnixMillis(sealed * 1000))).filter(|it| it.0 > 0)))
}

/// What takes the place of a backup's manifest, whose files are long gone. The folder may have later ones.
pub fn after_restore(data: &Path, source: &Source) -> Result<Option<Manifest>> {
    let Source::Backup(_) = source else { return Ok(None) };
    match Folder::open(data).and_then(|it| it.saved()) {
        // The backup's names the older rollups, and the first start sets the other files aside.
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        saved => Ok(Some(saved.context("reading the latency history")?.unwrap_or_default())),
    }
}

/// Runs the history for as long as the server runs, from when the cluster's version lets it.
pub async fn run(replica: Arc<Replica>, mut peers: mpsc::Receiver<Connection>) {
    let (history, mut applied) = (&replica.history, replica.consensus.applied());
    let serve = async {
        let mut conversations = JoinSet::new();
        while let Some(peer) = peers.recv().await {
            let history = history.clone();
            conversations.spawn(async move { drop(history.serve(peer).await) });
            while conversations.try_join_next().is_some() {}
        }
    };
    let keep = async {
        drop(applied.wait_for(|it| it.state.0.ledger().keeps_manifest()).await);
        let watch = async {
            while applied.changed().await.is_ok() {
                history.cluster().manifest();
            }
            std::future::pending().await
        };
        tokio::select! {
            never = history.follow() => match never {},
            () = lead(&replica) => {}
            () = watch => {}
        }
    };
    tokio::select! {
        () = serve => {}
        () = keep => {}
    }
}

/// Serves each term in which this replica leads.
async fn lead(replica: &Replica) {
    let seat = replica.history.cluster();
    loop {
        let lead = Lead::begin(replica).await;
        *seat.tenure.lock() = Some((lead.term, lead.tenure));
        let ended = async {
            while lead.is_current() {
                sleep(LOOK_AGAIN).await;
            }
        };
        tokio::select! {
            never = replica.history.lead(lead.term) => match never {},
            () = ended => *seat.tenure.lock() = None,
        }
    }
}

impl Replica {
    /// Whether the history would be on too few disks if `leaving` left.
    pub async fn lacks_history_without(&self, leaving: &str) -> bool {
        let Ok(name) = leaving.parse() else { return false };
        let has_others =
            self.consensus.members().iter().any(|it| it.voter && it.member.name != leaving);
        has_others && self.applied().keeps_manifest() && !self.history.is_kept_without(&name).await
    }

    /// Whether the cluster might never get an earlier history if `leaving` left. Silence shows no copy, and no lack.
    pub async fn needs_history_of(&self, leaving: &str) -> bool {
        let Ok(name) = leaving.parse() else { return false };
        if !self.applied().manifest().awaits_import() {
            return timeout(ANSWER_AWAITED, self.history.is_owed_by(&name)).await == Ok(true);
        }
        let has_copy = async |seat: tailbound_consensus::Seat| {
            let name = seat.member.name.parse().ok()?;
            match timeout(ANSWER_AWAITED, self.history.weight_of(&name)).await {
                Ok(Some(weight)) => Some(weight > 0),
                // A server of release 0.5 or earlier gives no weight, and keeps a history.
                _ => (self.consensus.version_of(&seat).await? < 3).then_some(true),
            }
        };
        let (own, others): (Vec<_>, Vec<_>) =
            self.consensus.members().into_iter().partition(|seat| seat.member.name == leaving);
        let (own, others) = tokio::join!(
            join_all(own.into_iter().map(has_copy)),
            join_all(others.into_iter().map(has_copy))
        );
        !own.contains(&Some(false)) && !others.contains(&Some(true))
    }

    /// Whether other servers may have history that this one's disk lacks, since it was down or cut off.
    pub fn is_copying_history(&self) -> bool {
        let is_behind =
            self.history.findings().is_behind && self.history.folder().trouble().is_none();
        (is_behind || !self.history.is_whole())
            && self.consensus.members().len() > 1
            && self.applied().keeps_manifest()
    }
}

/// Whether the job has no replica that is ready on a host that is heard.
fn is_unreached(ledger: &Ledger, job: &Job, absences: &Absences) -> bool {
    let is_heard = |host: &Host| matches!(absences.get(host.name()), None | Some(Absence::Over));
    !ledger.tasks_of(job).any(|(task, host)| task.is_ready(host) && is_heard(host))
}

fn is_measured(task: &Task) -> bool {
    task.class.is_committed()
        && !task.batch
        && task.trial.is_none()
        && matches!(task.phase, Some(Phase::Running { .. }))
}

/// For each measured task of the job, a second from which it has surely run.
pub fn started(ledger: &Ledger, job: &Job) -> Vec<u64> {
    ledger.tasks_of(job).filter_map(|(task, _)| since(ledger, task)).collect()
}

fn since(ledger: &Ledger, task: &Task) -> Option<u64> {
    let stamp = ledger.stamp();
    // An outage makes this one too late, and a leader with a fast clock the other.
    let by_steady = stamp.wall.0.saturating_sub(stamp.steady.since(task.since).as_millis() as u64);
    let since = task.since_wall.map_or(by_steady, |wall| wall.0.min(by_steady));
    (is_measured(task) && !task.is_stopping()).then_some(since / 1000 + FIRST_WINDOW_SECONDS)
}

/// The first second that is surely of the job's present version, or 0 if it has had no other.
pub fn changed(ledger: &Ledger, job: &Job) -> u64 {
    let stamp = ledger.stamp();
    let declared = stamp.wall.0.saturating_sub(stamp.steady.since(job.declared).as_millis() as u64);
    if job.current.version > 1 { declared.div_ceil(1000) } else { 0 }
}
