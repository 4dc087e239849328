//! Task statuses and notices, repeated until the leader confirms their commit.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tailbound_model::{Mono, TaskId};
use tailbound_wire::{CpuTime, Hello, Notice, Report, Seal, Strays, TaskStatus, VolumeId};

/// Far above a commit's usual time. A change of leader or relay does not wait for it.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// Notices explain and decide nothing, so a host that is cut off keeps only the latest.
const MAX_NOTICES: usize = 256;

/// Each item is kept with the sequence of the first report that carries it.
///
/// One report is in flight at a time. Each repeats all that is unconfirmed, so sending one for every
/// change would give the leader more to do the further it fell behind.
#[derive(Debug, Default)]
pub(super) struct Reports {
    tasks: BTreeMap<TaskId, (u64, TaskStatus)>,
    notices: VecDeque<(u64, Notice)>,
    strays: Option<(u64, Strays)>,
    cpu_times: BTreeMap<(TaskId, u32), (u64, CpuTime)>,
    seals: BTreeMap<VolumeId, (u64, Seal)>,
    last_sequence: u64,
    changed: bool,
    resend_at: Mono,
}

impl Reports {
    pub fn push_status(&mut self, status: TaskStatus) {
        self.tasks.insert(status.task, (self.last_sequence + 1, status));
        self.changed = true;
    }

    pub fn push_cpu_time(&mut self, time: CpuTime) {
        self.cpu_times.insert((time.task, time.launch), (self.last_sequence + 1, time));
        self.changed = true;
    }

    pub fn push_seal(&mut self, id: VolumeId, seal: Seal) {
        self.seals.insert(id, (self.last_sequence + 1, seal));
        self.changed = true;
    }

    pub fn push_strays(&mut self, strays: Strays) {
        self.strays = Some((self.last_sequence + 1, strays));
        self.changed = true;
    }

    pub fn push_notice(&mut self, notice: Notice) {
        if self.notices.len() == MAX_NOTICES {
            self.notices.pop_front();
        }
        self.notices.push_back((self.last_sequence + 1, notice));
        self.changed = true;
    }

    pub fn handle_confirmed(&mut self, sequence: u64) {
        let sequence = sequence.min(self.last_sequence);
        self.tasks.retain(|_, (first, _)| *first > sequence);
        self.notices.retain(|(first, _)| *first > sequence);
        self.cpu_times.retain(|_, (first, _)| *first > sequence);
        self.seals.retain(|_, (first, _)| *first > sequence);
        self.strays.take_if(|(first, _)| *first <= sequence);
        if sequence == self.last_sequence {
            self.hurry();
        }
    }

    /// The first report that holds every unconfirmed status that `matters`, or 0 if there is none.
    pub fn awaited(&self, matters: impl Fn(&TaskId) -> bool) -> u64 {
        let statuses = self.tasks.iter().filter(|(task, _)| matters(task));
        statuses.map(|(_, (first, _))| *first).max().unwrap_or(0)
    }

    /// Stops waiting for the last report.
    pub fn hurry(&mut self) {
        self.resend_at = Mono(0);
    }

    pub fn poll(&mut self, now: Mono, sender: &Hello, slowdown: u32) -> Option<Report> {
        let is_empty = self.tasks.is_empty()
            && self.notices.is_empty()
            && self.strays.is_none()
            && self.seals.is_empty()
            && self.cpu_times.is_empty();
        if now < self.resend_at || is_empty {
            return None;
        }
        self.last_sequence += u64::from(self.changed);
        self.changed = false;
        self.resend_at = now + RESEND_AFTER * slowdown;
        Some(Report {
            host: sender.host.clone(),
            incarnation: sender.incarnation,
            sequence: self.last_sequence,
            tasks: self.tasks.values().map(|(_, status)| status.clone()).collect(),
            notices: self.notices.iter().cloned().collect(),
            cpu_times: self.cpu_times.values().map(|(_, time)| *time).collect(),
            seals: self.seals.iter().map(|(id, (_, seal))| (id.clone(), seal.clone())).collect(),
            strays: self.strays.map(|(_, strays)| strays),
        })
    }
}

#[cfg(test)]
mod tests {
    use tailbound_wire::{Ending, Phase};

    use super::*;

    #[test]
    fn a_status_is_awaited_from_before_it_is_sent_until_it_is_confirmed() {
        let mut reports = Reports { last_sequence: 4, ..Reports::default() };
        let phase = Phase::Ended(Ending::Stopped);
        reports.push_status(TaskStatus { task: TaskId(1), phase, restarts: 0 });
        reports.handle_confirmed(4);
        assert_eq!(reports.awaited(|_| true), 5);
        reports.last_sequence = 5;
        reports.handle_confirmed(5);
        assert_eq!(reports.awaited(|_| true), 0);
    }
}
