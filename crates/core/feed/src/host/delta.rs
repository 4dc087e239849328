//! Makes one delta of what a host has measured.

use std::{collections::BTreeMap, iter, mem};

use tailbound_model::{HostName, Incarnation, Mono};

use super::lived::Lived;
use crate::{
    ALL_BATCH, Attempts, Bundle, Cell, Contributor, FleetClock, JobWindow, Vouch,
    bundle::MAX_AHEAD_SECONDS, callee_of,
};

#[derive(Debug, Default)]
pub(super) struct Maker {
    pub lived: Lived,
    /// By the second in which they ended, until the next delta takes them.
    pub attempts: BTreeMap<u64, Attempts>,
}

impl Maker {
    /// The outbox numbers it. An idle second has one too, since it tells that no task ran.
    pub fn make(
        &mut self,
        (now, clock): (Mono, &FleetClock),
        host: &HostName,
        closed: Option<u64>,
        windows: Vec<JobWindow>,
    ) -> Option<Bundle> {
        if let Some(second) = closed.filter(|_| clock.learned().is_some()) {
            self.lived.close(second);
        }
        if windows.is_empty() && self.attempts.is_empty() && closed.is_none() {
            return None;
        }
        let (mut bundle, mut roster, mut vouches) = (Bundle::default(), Vec::new(), Vec::new());
        for JobWindow { job, second, series, tasks, measured, spans_measured } in windows {
            if closed == Some(second) {
                roster.extend(iter::repeat_n(job, tasks as usize));
            }
            let tasks = u64::from(tasks);
            let shares = [measured, spans_measured].map(|share| (share * 1000.0).round() as u64);
            let shares = if self.lived.is_repeated(second) { [0, 0] } else { shares };
            if tasks == 0 && shares != [0, 0] {
                let [measured, spans_measured] = shares;
                vouches.push(Vouch { second, job, measured, spans_measured });
            }
            if tasks > 0 || !series.is_empty() {
                let [measured, spans_measured] = shares.map(|share| share.min(tasks * 1000));
                let mut cell = Cell { series, tasks, measured, spans_measured, ..Cell::default() };
                if callee_of(job).is_some() && cell.is_bad() {
                    cell.worst_caller = cell.series.requests().tallies().into();
                }
                bundle.add((second, job), cell);
            }
        }
        // A proxy's second comes in several windows, and a host's tasks fall silent together.
        for cell in bundle.cells.values_mut() {
            let each = cell.series.requests().count().div_ceil(cell.tasks.max(1));
            cell.busiest = if cell.tasks > 1 { each } else { 0 };
        }
        for (second, attempts) in mem::take(&mut self.attempts) {
            bundle.add((second, ALL_BATCH), Cell { attempts, ..Cell::default() });
        }

        // Throttling a caller's host does nothing for the job that it calls.
        let bad =
            bundle.cells.iter().filter(|(key, cell)| callee_of(key.1).is_none() && cell.is_bad());
        let present = clock.time().second(now);
        let name = Contributor {
            host: host.clone(),
            incarnation: Incarnation(0),
            sequence: 0,
            kept_from: 0,
            made: present,
            closes: closed.map(|second| (second, roster)),
            bad: bad.map(|(key, _)| *key).collect(),
            vouches,
            holds: None,
        };
        bundle.contributors.push(name);
        bundle.dated = clock.learned().map_or(0, |time| time.second(now));
        // Such seconds were numbered just before fleet time stepped back.
        bundle.redate(|second| if second > present + MAX_AHEAD_SECONDS { present } else { second });
        Some(bundle)
    }
}
