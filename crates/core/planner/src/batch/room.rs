//! How much room a host has for best-effort work.

use std::time::Duration;

use tailbound_ledger::Host;
use tailbound_model::{JobId, Memory, Resource, Resources};
use tailbound_wire::Throttle;

use super::sharing::Sharing;
use crate::{Survey, measured::HostView};

/// A task counts at its declared CPU until it is this old and a digest covers it.
pub(super) const RAMP_UP: Duration = Duration::from_secs(3);
/// A task fits in measured idle CPU if that is at least this share of what it declared.
const MIN_IDLE_SHARE: f32 = 0.25;
/// A host whose committed tasks use more than this share of its CPU takes no work beyond its idle CPU.
const HOT: f32 = 0.75;
/// Past this share, idle-priority work hardly runs at all.
const SATURATED: f64 = 0.9;

/// A host's CPU, in cores, with charges for what no digest covers yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Room<'a> {
    pub(super) host: &'a Host,
    pub(super) view: Option<&'a HostView>,
    capacity: f32,
    /// Used by committed tasks; at least their reservations if the measurements are stale.
    committed: f32,
    foreign: f32,
    /// Used by best-effort tasks.
    busy: f32,
    /// Declared by best-effort tasks.
    declared: f32,
    pub(super) memory: Memory,
    floored: bool,
    saturated: bool,
    lag: f32,
}

impl<'a> Room<'a> {
    pub(super) fn measure(survey: &Survey<'a>, host: &'a Host) -> Self {
        let cores = |cpu: tailbound_model::Millicores| cpu.cores() as f32;
        let view = survey.fresh(host).map(|(view, _)| view);
        let last_used = survey.digest(host).map(|digest| digest.committed_cpu).unwrap_or_default();
        let mut room = Self {
            host,
            view,
            capacity: cores(host.budget.cpu).max(0.001),
            committed: cores(host.committed.cpu.max(last_used)),
            foreign: 0.0,
            busy: cores(host.best_effort.cpu),
            declared: cores(host.best_effort.cpu),
            memory: host.spare_memory(),
            floored: false,
            saturated: Self::is_saturated(survey, host),
            lag: survey.lag(host),
        };
        let Some(HostView { digest, foreign_cores, .. }) = view else { return room };
        (room.committed, room.busy) = (cores(digest.committed_cpu), 0.0);
        (room.foreign, room.floored) = (*foreign_cores, digest.throttle == Throttle::Floor);
        let mut any_measured = false;
        for task in host.tasks.values() {
            let covered = task.assigned_index <= digest.reflects.index
                && survey.since(task.assigned) >= RAMP_UP;
            match (task.class.is_committed(), covered) {
                (true, false) => room.committed += cores(task.charge.cpu),
                (false, false) => room.busy += cores(task.size.cpu),
                (false, true) => any_measured = true,
                (true, true) => {}
            }
        }
        if any_measured {
            room.busy += cores(digest.best_effort_cpu);
        }
        room
    }

    fn idle(&self) -> f32 {
        self.capacity - self.committed - self.foreign - self.busy
    }

    /// The cores that best-effort work can share.
    pub(super) fn supply(&self) -> f32 {
        (self.capacity - self.committed - self.foreign).max(0.01)
    }

    /// Whether it would give more best-effort work its share of [`Room::supply`].
    pub(super) fn is_open(&self) -> bool {
        !self.floored && self.committed <= HOT * self.capacity
    }

    /// Whether committed tasks are measured to leave next to no CPU.
    pub(super) fn is_saturated(survey: &Survey, host: &Host) -> bool {
        let used = survey.fresh(host).map(|(view, _)| view.digest.committed_cpu.cores());
        used.is_some_and(|used| used >= SATURATED * host.budget.cpu.cores())
    }

    /// Whether one more task of `size` may go here.
    pub(super) fn takes(&self, size: Resources, sharing: Sharing) -> bool {
        let cpu = (size.cpu.cores() as f32).min(self.capacity);
        // Under the floor, idle CPU is an effect of the throttle and no sign of room.
        let has_idle = !self.floored && self.idle() >= MIN_IDLE_SHARE * cpu;
        let shares = self.committed <= HOT * self.capacity
            && self.declared + cpu <= sharing.times_cores() * self.capacity;
        size.memory <= self.memory && !self.saturated && (has_idle || shares)
    }

    /// The share of its declared CPU that one more task of `size` would get.
    pub(super) fn share(&self, size: Resources) -> f32 {
        let wanted = self.busy + (size.cpu.cores() as f32).min(self.capacity);
        (self.supply() / wanted.max(0.001)).clamp(0.01, 1.0)
    }

    /// The progress that a task of `size` would make, if it keeps the share `kept` beside the host's
    /// services. Idle CPU breaks ties.
    pub(super) fn appeal(&self, size: Resources, kept: f32) -> f32 {
        let trust = (1.0 - 0.8 * self.lag) * if self.floored { 0.5 } else { 1.0 };
        trust * kept * self.share(size) + 0.05 * (self.idle() / self.capacity).max(0.0)
    }

    /// The device that `job` keeps busy here.
    pub(super) fn device_of(&self, job: JobId) -> Option<Resource> {
        Some(self.view?.allowance(job)?.device?.0)
    }

    /// The share of `device` that one more job gets here, with the job `leaving` gone.
    pub(super) fn device_share(&self, device: Option<Resource>, leaving: Option<JobId>) -> f32 {
        let jobs =
            self.view.iter().flat_map(|view| &view.allowances).map(|allowance| allowance.job);
        let rivals = jobs.filter(|job| {
            Some(*job) != leaving && device.is_some() && self.device_of(*job) == device
        });
        1.0 / (1 + rivals.count()) as f32
    }

    pub(super) fn charge(&mut self, size: Resources) {
        self.busy += size.cpu.cores() as f32;
        self.declared += size.cpu.cores() as f32;
        self.memory -= size.memory;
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
            if self.floored { ", and is throttling best-effort work" } else { "" }
        )
    }
}
