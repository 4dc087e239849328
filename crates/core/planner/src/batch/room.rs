//! How much room a host has for best-effort work, and how fast one more task would run there.
//!
//! Use is counted for each task that the ledger has there now, so a task's end makes room at once,
//! and a start takes it, although the host's measurements follow a second or two later.

use std::time::Duration;

use tailbound_ledger::{Forecast, Host, Job, PerResource, Task};
use tailbound_model::{JobId, Memory, Millicores, Resource, Resources};
use tailbound_wire::{BatchUse, Throttle};

use super::{
    forecast::{LEAST_OCCUPIED, expected, occupied},
    harm::{LIKELY, proof, restraint, risk},
};
use crate::{Survey, measured::HostView};

/// A task counts at its forecast until it is this old and a digest covers it.
const RAMP_UP: Duration = Duration::from_secs(3);
/// Until then it counts at no less than this share of its declared `cpu`, in case it starts slowly.
const UNPROVEN_SHARE: f32 = 0.25;
/// The seconds from the end of one task to the start of the next. Brief tasks overlap to fill them.
pub(super) const TURNAROUND: f32 = 0.2;
/// A task fits if this share of the CPU that it wants is idle.
const MIN_IDLE_SHARE: f32 = 0.25;
/// Tasks that wait for a device may ask for it this many times over, since one rarely fills it.
const DEVICE_DEPTH: f32 = 1.6;
/// A host whose committed tasks use more than this share of its CPU takes no work beyond its idle CPU.
const HOT: f32 = 0.75;
/// Past this share, idle-priority work hardly runs at all.
pub(super) const SATURATED: f64 = 0.9;
/// On a virtual machine, heavy disk work can stall the network outside the guest, where no measurement
/// of the host shows it. So this much harm to any promise is assumed, and never unlearned.
const UNSEEN_HARM: f32 = 0.8;
/// What an idle host is worth beside a full one that runs a task as fast. Services do better on it.
const IDLE_WORTH: f32 = 0.2;
/// Under a millicore.
const ROUNDING: f32 = 5e-4;
/// A job that is allowed this share of its use runs freely.
pub(super) const FREE: f32 = 0.95;
const DEVICES: [Resource; 2] = [Resource::Disk, Resource::Network];

/// What one task of a job would use if it got all the CPU that it wants.
pub(super) struct PerTask {
    pub cores: f32,
    pub disk: f32,
    pub network: f32,
}

impl PerTask {
    /// Nothing, while the job has been there for under half of the measured time.
    pub(super) fn of(used: &BatchUse) -> Option<Self> {
        let wanted = cores(used.cpu + used.waiting_cpu);
        (used.tasks >= 0.5).then(|| Self {
            cores: wanted / used.tasks,
            disk: used.disk_bytes as f32 / used.tasks,
            network: used.network_bytes as f32 / used.tasks,
        })
    }

    /// The same without a cap that allows it this share of its use. A frozen job shows nothing.
    pub(super) fn uncapped(self, allowed: f32) -> Option<Self> {
        (allowed > 0.01).then(|| Self {
            // A cap on a device may leave its computing as it was.
            cores: (self.cores / allowed).min(self.cores.max(1.0)),
            disk: self.disk / allowed,
            network: self.network / allowed,
        })
    }
}

/// What one task takes of a host: cores, and shares of its devices.
#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    pub forecast: Forecast,
    pub cores: f32,
    pub declared: f32,
    pub memory: Memory,
}

impl Need {
    /// Of the job's next task.
    pub(super) fn of(job: &Job) -> Self {
        Self::sized(job, job.next_release().size())
    }

    /// Of a task that has yet to be measured where it runs.
    pub(super) fn of_task(job: &Job, task: &Task) -> Self {
        Self::sized(job, task.size)
    }

    fn writes(&self) -> bool {
        self.forecast.presses[Resource::Disk] >= LIKELY
    }

    fn sized(job: &Job, size: Resources) -> Self {
        let (forecast, declared) = (expected(job), cores(size.cpu));
        let running = forecast.seconds.map_or(1.0, |it| (1.0 - TURNAROUND / it).max(0.5));
        let cores = (forecast.cores * running).max(UNPROVEN_SHARE * declared);
        Self { forecast, cores, declared, memory: size.memory }
    }
}

fn cores(cpu: Millicores) -> f32 {
    cpu.cores() as f32
}

/// A host's CPU, in cores, with charges for what no digest covers yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room<'a> {
    pub(super) host: &'a Host,
    capacity: f32,
    /// Used by committed tasks; at least their reservations if the measurements are stale.
    committed: f32,
    foreign: f32,
    /// Wanted by best-effort tasks, and the shares of the devices that they ask for.
    wanted: f32,
    occupied: PerResource<f32>,
    /// Declared by best-effort tasks.
    declared: f32,
    pub(super) memory: Memory,
    /// How many more tasks its agent has open files for.
    pub(super) places: i64,
    /// Of its most exposed service.
    pub(super) exposure: PerResource<f32>,
    /// Whether heavy disk work may stall committed work here unseen.
    stalls: bool,
    floored: bool,
    /// Whether all best-effort work together was lately held to fewer cores.
    capped: bool,
    /// The share of each CPU that other work leaves. The kernel wakes that work beside a best-effort
    /// task as readily as on an idle CPU, so even a lone task runs no faster.
    undisturbed: f32,
    saturated: bool,
    /// Under a shield: the tasks that share its cap on the disk.
    writers: Option<u32>,
    lag: f32,
}

impl<'a> Room<'a> {
    pub(super) fn measure(survey: &Survey<'a>, host: &'a Host) -> Self {
        let view = survey.fresh(host).map(|(view, _)| view);
        let last_used = survey.digest(host).map(|digest| digest.committed_cpu).unwrap_or_default();
        let most = survey.digest(host).and_then(|digest| digest.supervised.most_best_effort);
        let placed = || host.tasks.values().filter(|task| !task.class.is_committed()).count();
        let mut room = Self {
            host,
            capacity: cores(host.hello.capacity.cpu).max(0.001),
            committed: cores(host.committed.cpu.max(last_used)),
            foreign: 0.0,
            wanted: cores(host.best_effort.cpu),
            occupied: PerResource::default(),
            declared: cores(host.best_effort.cpu),
            memory: host.spare_memory(),
            places: most.map_or(u32::MAX.into(), |most| i64::from(most) - placed() as i64),
            exposure: survey.exposure_of(host),
            stalls: host.hello.virtio && host.tasks.values().any(|task| task.class.is_committed()),
            floored: false,
            capped: false,
            undisturbed: 1.0,
            saturated: Self::is_saturated(survey, host),
            writers: survey.fleet.is_shielded.then_some(0),
            lag: survey.lag(host),
        };
        if let Some(view) = view {
            room.count_tasks(survey, view);
        }
        room
    }

    fn count_tasks(&mut self, survey: &Survey, view: &HostView) {
        let digest = &view.digest;
        (self.committed, self.wanted) = (cores(digest.committed_cpu), 0.0);
        (self.foreign, self.floored) = (view.foreign_cores, digest.throttle == Throttle::Floor);
        let covered = |task: &Task| {
            task.assigned_index <= digest.reflects.index && survey.since(task.assigned) >= RAMP_UP
        };
        self.undisturbed = self.supply() / self.capacity;
        if let Some((cap, _)) = view.batch_cap {
            // What the host keeps idle for its services' sake is as good as taken.
            self.foreign = self.foreign.max(self.capacity - self.committed - cap);
            self.capped = true;
        }
        let (mut last, mut any_unlisted) = (None::<(JobId, Need)>, false);
        let (mut measured, mut foreseen) = (0.0, 0.0);
        for task in self.host.tasks.values() {
            if task.class.is_committed() {
                self.committed += if covered(task) { 0.0 } else { cores(task.charge.cpu) };
                continue;
            }
            last = last.filter(|(job, _)| *job == task.job).or_else(|| {
                survey.ledger.job(task.job).map(|job| (job.id, Need::of_task(job, task)))
            });
            let Some((_, need)) = &last else { continue };
            let is_shielded = self.count_writer(need, 1);
            match covered(task).then(|| digest.batch.iter().find(|it| it.job == task.job)) {
                Some(None) => any_unlisted = true,
                Some(Some(used))
                    if let Some(own) = PerTask::of(used).filter(|_| used.allowed >= FREE) =>
                {
                    (measured, foreseen) = (measured + own.cores, foreseen + need.forecast.cores);
                    self.occupied[Resource::Disk] += occupied(own.disk, own.cores);
                    self.occupied[Resource::Network] += occupied(own.network, own.cores);
                }
                // A shield's cap rises only by steps, so the CPU that it frees can be used.
                Some(Some(used)) if is_shielded && !self.floored => self.add(need, used.allowed),
                // A culprit's cut may be lifted at any moment, so it frees no more than half.
                Some(Some(used)) if restraint(used).is_some() => {
                    self.add(need, used.allowed.max(0.5))
                }
                _ => self.add(need, 1.0),
            }
        }
        // Tasks that are crowded or stalled show less than they want, and one such second would let another in.
        self.wanted += f32::max(measured, foreseen);
        if any_unlisted {
            let listed: Millicores = digest.batch.iter().map(|used| used.cpu).sum();
            self.wanted += cores(digest.best_effort_cpu - listed);
        }
    }

    fn add(&mut self, need: &Need, share: f32) {
        self.wanted += share * need.cores;
        DEVICES.into_iter().for_each(|it| self.occupied[it] += share * need.forecast.occupies[it]);
    }

    /// Counts a task that comes or goes if it shares a shield's cap, and says whether it does.
    fn count_writer(&mut self, need: &Need, change: i32) -> bool {
        let writers = self.writers.as_mut().filter(|_| need.writes());
        writers.map(|count| *count = count.saturating_add_signed(change)).is_some()
    }

    pub(super) fn charge(&mut self, need: &Need) {
        self.count_writer(need, 1);
        self.add(need, 1.0);
        self.declared += need.declared;
        self.memory -= need.memory;
        self.places -= 1;
    }

    /// Takes a task off, as if it had ended.
    pub(super) fn release(&mut self, need: &Need) {
        // One that is measured to use little does not count at a part of its declared `cpu`.
        self.add(&Need { cores: need.forecast.cores.min(self.wanted), ..*need }, -1.0);
        self.count_writer(need, -1);
        self.declared -= need.declared;
        self.memory += need.memory;
        self.places += 1;
    }

    /// The cores that best-effort work can share.
    fn supply(&self) -> f32 {
        (self.capacity - self.committed - self.foreign).max(0.01)
    }

    fn idle(&self) -> f32 {
        self.supply() - self.wanted
    }

    /// Whether committed tasks are measured to leave next to no CPU.
    pub(super) fn is_saturated(survey: &Survey, host: &Host) -> bool {
        let used = survey.fresh(host).map(|(view, _)| view.digest.committed_cpu.cores());
        used.is_some_and(|used| used >= SATURATED * host.hello.capacity.cpu.cores())
    }

    /// Whether a task that wants `cores` finds enough of them idle. Under the floor, idle CPU is an
    /// effect of the throttle and no sign of room.
    pub(super) fn has_idle(&self, cores: f32) -> bool {
        let wants = cores.min(self.capacity);
        // A task is interrupted on its own CPU while another is idle, so it cannot use all that is left.
        let has_own_cpu = !self.capped
            && self.idle() >= 0.0
            && self.capacity - self.wanted >= (1.0 - MIN_IDLE_SHARE) * wants;
        !self.saturated && !self.floored && (has_own_cpu || self.idle() >= MIN_IDLE_SHARE * wants)
    }

    /// Whether it has room for one more task.
    pub(super) fn takes(&self, need: &Need) -> bool {
        self.holds(need) && self.has_idle(need.cores) && self.has_devices(need)
    }

    /// About how many such tasks it would take, one after another.
    pub(super) fn count(&self, need: &Need) -> f32 {
        let by_memory = self.memory.0 as f32 / need.memory.0.max(1) as f32;
        if self.takes(need) {
            by_memory.min(self.places as f32).min(self.idle() / need.cores).floor().max(1.0)
        } else {
            0.0
        }
    }

    /// Whether it has what tasks cannot share: memory and open files.
    pub(super) fn holds(&self, need: &Need) -> bool {
        need.memory <= self.memory && self.places > 0
    }

    /// Whether a task would only crawl beside another, under a shield's cap.
    fn has_its_writer(&self, need: &Need) -> bool {
        need.writes() && self.writers > Some(0)
    }

    /// Whether the devices that a task waits for can serve another.
    pub(super) fn has_devices(&self, need: &Need) -> bool {
        !self.has_its_writer(need)
            && DEVICES.into_iter().all(|it| {
                let own = need.forecast.occupies[it];
                own < LEAST_OCCUPIED || self.occupied[it] + own <= DEVICE_DEPTH
            })
    }

    /// Whether one more task may share busy CPU, while all declare at most `times` its cores.
    pub(super) fn shares(&self, need: &Need, times: f32) -> bool {
        self.holds(need)
            && !self.has_its_writer(need)
            && self.committed <= HOT * self.capacity
            && self.declared + need.declared.min(self.capacity) <= times * self.capacity + ROUNDING
    }

    /// The chance that a task runs here without hurting a service.
    pub(super) fn safety(&self, need: &Need) -> f32 {
        1.0 - risk(&need.forecast, &self.exposure)
    }

    /// How far a task is welcome: its safety, less for heavy disk work beside any promise on a virtual machine.
    pub(super) fn welcome(&self, need: &Need) -> f32 {
        let Forecast { occupies, presses, .. } = need.forecast;
        let heavy =
            (occupies[Resource::Disk] / LEAST_OCCUPIED).min(1.0) * proof(presses[Resource::Disk]);
        let unseen = if self.stalls { UNSEEN_HARM * heavy } else { 0.0 };
        self.safety(need) * (1.0 - unseen)
    }

    /// The CPU that best-effort tasks can have, over what they want with `more` like this one.
    pub(super) fn share(&self, need: &Need, more: f32) -> f32 {
        self.supply() / (self.wanted + more * need.cores).max(0.001)
    }

    /// The share of its full speed at which a task runs, if `more` like it are added.
    pub(super) fn speed(&self, need: &Need, more: f32) -> f32 {
        let by_device = |it| {
            let own: f32 = need.forecast.occupies[it];
            1.0 / (1.0 + own * (self.occupied[it] + (more - 1.0) * own).max(0.0))
        };
        DEVICES
            .into_iter()
            .map(by_device)
            .fold(self.share(need, more).min(self.undisturbed), f32::min)
    }

    /// How good a place this is for one more task.
    pub(super) fn appeal(&self, need: &Need) -> f32 {
        let trust = (1.0 - 0.8 * self.lag) * if self.floored { 0.5 } else { 1.0 };
        trust * self.welcome(need) * self.speed(need, 1.0)
            + IDLE_WORTH * self.welcome(need) * (self.idle() / self.capacity).max(0.0)
    }

    /// The numbers behind [`Room::takes`].
    pub(super) fn describe(&self) -> String {
        format!(
            "{} has {:.2} of {} cores idle, {} declared by best-effort tasks, and {} of memory to spare{}",
            self.host.name(),
            self.idle().max(0.0),
            self.capacity,
            self.declared,
            self.memory,
            if self.floored { ", and is throttling best-effort work" } else { "" },
        )
    }
}
