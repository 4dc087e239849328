//! The services that this router knows, kept in step with its folder.

use std::{
    collections::{BTreeSet, HashMap},
    io,
    mem::MaybeUninit,
    net::Ipv4Addr,
    os::fd::OwnedFd,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use tailbound_model::Mono;
use tailbound_routing::Jobs;
use tailbound_transport::clock;
use tailbound_wire::Callee;
use tokio::io::unix::AsyncFd;

use crate::{Destination, Folder, gate::Gate, service::Service};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// By then a second has been reported, and its host has closed it.
const LAST_SECOND: Duration = Duration::from_secs(2);

/// Whether a service has a part of the proxy's reserve.
pub(crate) type IsGuaranteed = fn(&Destination, &Callee) -> bool;

pub(crate) struct Table {
    pub folder: Folder,
    pub gate: Arc<Gate>,
    is_guaranteed: IsGuaranteed,
    jobs: Mutex<Jobs>,
    changes: AsyncFd<OwnedFd>,
    services: RwLock<HashMap<Ipv4Addr, Arc<Service>>>,
    /// The services that have gone from the folder, each with when it last had a call open.
    removed: Mutex<Vec<(Arc<Service>, Mono)>>,
}

impl Table {
    pub fn load(folder: Folder, gate: Arc<Gate>, is_guaranteed: IsGuaranteed) -> io::Result<Self> {
        let changes = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        inotify::add_watch(&changes, folder.services(), WatchFlags::MOVED_TO | WatchFlags::DELETE)?;
        // SAFETY: an `OwnedFd` stays open and the same for as long as it is owned.
        let changes = unsafe { AsyncFd::register(changes) }?;
        let (jobs, services, removed) = Default::default();
        let table = Self { folder, gate, is_guaranteed, jobs, changes, services, removed };
        table.folder.addresses()?.into_iter().for_each(|address| table.reload(address));
        Ok(table)
    }

    pub fn service(&self, address: Ipv4Addr) -> Option<Arc<Service>> {
        let known = || self.services.read().get(&address).cloned();
        // A new task may call before the notice of its file has been read.
        known().or_else(|| {
            self.reload(address);
            known()
        })
    }

    /// The services that may have calls to report. One that was removed stays until its last call has been reported.
    pub fn reported(&self) -> Vec<Arc<Service>> {
        // No service moves from the one list to the other meanwhile.
        let (services, mut removed, now) =
            (self.services.read(), self.removed.lock(), clock::now());
        removed.retain_mut(|(service, used)| {
            let is_due = now.since(*used) < LAST_SECOND;
            *used = if Arc::strong_count(service) > 1 { now } else { *used };
            is_due || *used == now
        });
        removed.iter().map(|(service, _)| service).chain(services.values()).cloned().collect()
    }

    /// Follows the folder, and closes idle connections.
    pub async fn follow(&self) -> io::Result<()> {
        let mut sweeps = tokio::time::interval(SWEEP_INTERVAL);
        let (mut unwritten, mut before) = (self.folder.unwritten.changes(), BTreeSet::new());
        loop {
            tokio::select! {
                Ok(()) = unwritten.changed() => {
                    let now = BTreeSet::from_iter(unwritten.borrow_and_update().keys().copied());
                    now.union(&before).for_each(|it| self.reload(*it));
                    before = now;
                }
                changed = self.changed() => changed?.into_iter().for_each(|it| self.reload(it)),
                _ = sweeps.tick() => self.services.read().values().for_each(|it| it.sweep()),
            }
        }
    }

    async fn changed(&self) -> io::Result<BTreeSet<Ipv4Addr>> {
        let mut ready = self.changes.readable().await?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut changed) =
            (inotify::Reader::new(self.changes.get_ref(), &mut buffer), BTreeSet::new());
        while let Ok(event) = events.next() {
            if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                changed.extend(self.folder.addresses()?);
                changed.extend(self.services.read().keys());
            }
            changed.extend(
                event.file_name().and_then(|it| it.to_str().ok()?.parse::<Ipv4Addr>().ok()),
            );
        }
        ready.clear_ready();
        Ok(changed)
    }

    fn reload(&self, address: Ipv4Addr) {
        // Held while the file is read, so that an older text never replaces a newer one. Calls need
        // only the other lock, and so never wait for the disk.
        let mut jobs = self.jobs.lock();
        let old = self.services.read().get(&address).cloned();
        count(&mut jobs, old.as_deref(), -1);
        let new = match self.folder.entry(address) {
            Ok(entry) => {
                let kept = old.filter(|it| it.to == entry.to);
                let service = kept.unwrap_or_else(|| Service::new(entry.to));
                if let Some(callee) = entry.callee {
                    service
                        .is_guaranteed
                        .store((self.is_guaranteed)(&service.to, &callee), Relaxed);
                    service.update(callee);
                }
                Some(service)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            Err(error) => {
                tracing::warn!(%address, %error, "keeping a service's last endpoints");
                old
            }
        };
        count(&mut jobs, new.as_deref(), 1);
        self.gate.set_jobs(*jobs);
        let mut services = self.services.write();
        let replaced = match &new {
            Some(service) => services.insert(address, service.clone()),
            None => services.remove(&address),
        };
        let removed = replaced.filter(|old| !new.is_some_and(|new| Arc::ptr_eq(old, &new)));
        self.removed.lock().extend(removed.map(|service| (service, clock::now())));
    }
}

fn count(Jobs { guaranteed, others }: &mut Jobs, service: Option<&Service>, step: isize) {
    let Some(service) = service else { return };
    let class = if service.is_guaranteed.load(Relaxed) { guaranteed } else { others };
    *class = class.strict_add_signed(step);
}
