//! Paced writeback: keeping batch writers' dirty data small, and the disk's queue short.
//!
//! A service that syncs waits behind whatever is queued at the disk, so it is hurt by the size of a
//! writer's bursts and hardly by its rate. The host therefore writes each job's data back as it is
//! made, one small flush at a time, and pauses a job that gets ahead. The job's own `fsync` then has
//! next to nothing left to send.

use std::{collections::BTreeMap, time::Duration};

use tailbound_model::{JobId, Mono, WINDOW};

use crate::{Limits, TICK};

/// The fewest and the most bytes in one flush.
const FLUSH_BYTES: (f64, f64) = (65_536.0, 8_388_608.0);
/// The size of a flush follows the time that the last one took, by at most this factor.
const STEP: f64 = 1.4;
/// A job is paused while it has this many flushes' worth of dirty data.
const DIRTY_FLUSHES: u64 = 2;
/// A commit goes to the disk about four times, and may find a flush there each time. That should take
/// no more than a quarter of its target.
const FLUSHES_IN_TARGET: u32 = 16;
/// The most of the disk's time that is left to a service because its tail is high, and because it is busy.
const LEFT_FOR_TAIL: f64 = 0.8;
const LEFT_FOR_LOAD: f64 = 0.5;

/// How much of the disk paced writeback may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pace {
    /// How long one flush should keep the disk busy.
    pub flush: Duration,
    /// The most of the disk's time that flushes take, in percent. The services have it in between.
    pub percent: u32,
}

impl Pace {
    /// For a service with this `target`, whose `tail` is that share of it, and which has so many
    /// requests `in_hand` on average.
    pub(crate) fn beside(target: Duration, tail: f64, in_hand: f64) -> Self {
        let left = tail.min(LEFT_FOR_TAIL).max(in_hand.min(LEFT_FOR_LOAD));
        Self { flush: target.min(WINDOW) / FLUSHES_IN_TARGET, percent: 100 - (100.0 * left) as u32 }
    }

    /// For a service on another host. The shield's cap spaces the flushes out.
    pub(crate) fn afar(target: Duration) -> Self {
        Self::beside(target, 0.0, 0.0)
    }

    pub(crate) fn gentler(self, other: Self) -> Self {
        Self { flush: self.flush.min(other.flush), percent: self.percent.min(other.percent) }
    }
}

/// Decides whose data is written next, and which jobs wait. One flush is under way at a time.
#[derive(Debug, Default)]
pub struct Writeback {
    writers: BTreeMap<JobId, Writer>,
    /// When the disk has rested from the last flush.
    rested: Mono,
}

/// One job's meter.
#[derive(Debug)]
struct Writer {
    pace: Pace,
    bytes_per_second: Option<u64>,
    /// What it has written and may not have reached the disk. Direct and synced writes count too.
    written: u64,
    /// How much of that is known to be dirty.
    dirty: u64,
    flush_bytes: f64,
    /// When its cap allows the next flush.
    due: Mono,
    /// When its last one began. Of the jobs that are due, the one that has waited longest goes first.
    served: Mono,
}

impl Writer {
    fn limit(&self) -> u64 {
        DIRTY_FLUSHES * self.flush_bytes as u64
    }
}

impl Writeback {
    /// Follows the controller's latest decision.
    pub fn set_limits(&mut self, limits: &BTreeMap<JobId, Limits>) {
        let mut earlier = std::mem::take(&mut self.writers);
        for (&job, &Limits { writeback, disk_rate: bytes_per_second, .. }) in limits {
            let Some(pace) = writeback else { continue };
            let (flush_bytes, due) = (FLUSH_BYTES.0, Mono(0));
            let new = Writer {
                pace,
                bytes_per_second,
                written: 0,
                dirty: 0,
                flush_bytes,
                due,
                served: due,
            };
            let writer = Writer { pace, bytes_per_second, ..earlier.remove(&job).unwrap_or(new) };
            self.writers.insert(job, writer);
        }
    }

    /// Whether this job's writes are paced.
    pub fn paces(&self, job: JobId) -> bool {
        self.writers.contains_key(&job)
    }

    /// Takes note that a job has written at most so many bytes more.
    pub fn wrote(&mut self, job: JobId, bytes: u64) {
        self.writers.entry(job).and_modify(|it| it.written = it.written.saturating_add(bytes));
    }

    /// Has a job's dirty bytes counted, if that could change anything. `count` may stop at the number
    /// that it is given.
    pub fn recount(&mut self, job: JobId, count: impl FnOnce(u64) -> u64) {
        let Some(writer) = self.writers.get_mut(&job) else { return };
        let enough = writer.written.min(writer.limit());
        if enough >= writer.flush_bytes as u64 && writer.dirty < enough {
            writer.dirty = count(enough);
            let is_all = writer.dirty < enough;
            writer.written = if is_all { writer.dirty } else { writer.written.max(writer.dirty) };
        }
    }

    /// The bytes of a job that are taken to be waiting for a flush.
    pub fn backlog(&self, job: JobId) -> u64 {
        self.writers.get(&job).filter(|it| it.dirty > 0).map_or(0, |it| it.written)
    }

    /// Whether a job has to wait for its data to be written.
    pub fn pauses(&self, job: JobId) -> bool {
        self.writers.get(&job).is_some_and(|it| it.dirty >= it.limit())
    }

    /// When the next flush is due, whose it is, and of how many bytes.
    pub fn next_flush(&self) -> Option<(Mono, JobId, u64)> {
        let ready = self.writers.iter().filter(|(_, it)| it.dirty >= it.flush_bytes as u64);
        let (&job, writer) = ready.min_by_key(|(_, it)| (it.due.max(self.rested), it.served))?;
        Some((writer.due.max(self.rested), job, writer.flush_bytes as u64))
    }

    /// Takes note of a flush that was `started` earlier, and has ended `now`.
    pub fn flushed(&mut self, job: JobId, bytes: u64, started: Mono, now: Mono) {
        let Some(writer) = self.writers.get_mut(&job) else { return };
        let (took, Pace { flush, percent }) = (now.since(started), writer.pace);
        // One flush that a stall of the disk held up is no reason for a long rest.
        self.rested = now + (took * (100 - percent) / percent).min(TICK);
        let at_cap = writer.bytes_per_second.map_or(0.0, |rate| bytes as f64 / rate as f64);
        // A short wait for its turn takes nothing from its cap.
        writer.due = writer.due.max(started - TICK / 10) + Duration::from_secs_f64(at_cap);
        writer.served = started;
        let fitting = bytes as f64 * flush.div_duration_f64(took);
        if fitting > 0.0 {
            let fitting = fitting.clamp(writer.flush_bytes / STEP, writer.flush_bytes * STEP);
            writer.flush_bytes = fitting.clamp(FLUSH_BYTES.0, FLUSH_BYTES.1);
        }
        // The job may have synced or deleted the rest, so that is counted again.
        (writer.written, writer.dirty) = (writer.written.saturating_sub(bytes), 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACE: Pace = Pace { flush: Duration::from_millis(2), percent: 50 };
    const DISK: f64 = 4e8;

    /// The bytes a second of writers that always have more, under these caps, and the longest flush.
    fn rates<const N: usize>(caps: [Option<u64>; N]) -> ([f64; N], Duration) {
        let limits =
            caps.map(|disk_rate| Limits { disk_rate, writeback: Some(PACE), ..<_>::default() });
        let limits = BTreeMap::from_iter((0..).map(JobId).zip(limits));
        let (mut writeback, mut now) = (Writeback::default(), Mono(0));
        let (mut rates, mut longest) = ([0.0; N], Duration::ZERO);
        writeback.set_limits(&limits);
        while now < Mono(0) + 10 * WINDOW {
            for &job in limits.keys() {
                writeback.wrote(job, 1 << 30);
                writeback.recount(job, |enough| enough);
                assert!(writeback.pauses(job));
            }
            let (due, job, bytes) = writeback.next_flush().unwrap();
            let took = Duration::from_secs_f64(bytes as f64 / DISK);
            now = now.max(due) + took;
            writeback.flushed(job, bytes, now - took, now);
            rates[job.0 as usize] += bytes as f64 / 10.0;
            longest = longest.max(took);
        }
        (rates, longest)
    }

    #[test]
    fn writers_share_their_part_of_the_disk_in_short_flushes_and_within_their_caps() {
        let (rates, longest) = rates([None, None, Some(20_000_000)]);
        assert!(longest <= PACE.flush, "{longest:?}");
        assert!(rates[..2].iter().all(|rate| (8.8e7..9.3e7).contains(rate)), "{rates:?}");
        assert!((1.7e7..2.02e7).contains(&rates[2]), "{rates:?}");
    }

    #[test]
    fn a_job_that_syncs_its_own_writes_is_not_paused() {
        let (mut writeback, job) = (Writeback::default(), JobId(1));
        writeback.set_limits(&[(job, Limits { writeback: Some(PACE), ..<_>::default() })].into());
        writeback.wrote(job, 1 << 30);
        writeback.recount(job, |_| 4096);
        assert!(!writeback.pauses(job) && writeback.next_flush().is_none());
    }
}
