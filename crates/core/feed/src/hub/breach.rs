//! Finds services that are over target as a whole for two windows in a row.
//!
//! Such a breach can hop between hosts, so that no host sees two bad windows of its own.

use std::collections::{BTreeMap, BTreeSet};

use tailbound_model::{HostName, JobId};

use super::{rosters::Rosters, store::Store};
use crate::{FloorOrder, bundle::MAX_AHEAD_SECONDS};

/// Orders for a window are repeated until it began this many seconds ago; that is their resend.
const ORDER_SECONDS: u64 = 5;
/// A window that lacks some hosts is judged on the rest once it began this many seconds ago.
const PATIENCE_SECONDS: u64 = 3;

/// The hosts that were bad in each recent window.
#[derive(Debug, Default)]
pub(super) struct Breaches {
    bad: BTreeMap<(u64, JobId), BTreeSet<HostName>>,
    /// The latest second that any host has called bad.
    latest: u64,
    /// Up to this second, a cell may be bad by old requests that a fast clock dated ahead.
    misdated_until: u64,
}

impl Breaches {
    pub fn handle_bad(&mut self, window: (u64, JobId), host: &HostName) {
        self.latest = self.latest.max(window.0);
        self.bad.entry(window).or_default().insert(host.clone());
    }

    pub fn poll(
        &mut self,
        now_second: u64,
        store: &Store,
        rosters: &Rosters,
    ) -> BTreeSet<(HostName, FloorOrder)> {
        let oldest = now_second.saturating_sub(ORDER_SECONDS);
        self.bad.retain(|&(second, _), _| (oldest..=now_second + 1).contains(&second));
        if (now_second + 2..=now_second + MAX_AHEAD_SECONDS).contains(&self.latest) {
            self.misdated_until = self.latest;
        }
        let is_bad = |second: u64, job: JobId| {
            let is_news = second > self.misdated_until || self.bad.contains_key(&(second, job));
            is_news
                && store.get(second, job).is_some_and(|stored| {
                    let complete = stored.cell.tasks >= rosters.tasks(job);
                    (complete || second + PATIENCE_SECONDS <= now_second) && stored.cell.is_bad()
                })
        };
        let mut orders = BTreeSet::new();
        for (&(window, job), hosts) in &self.bad {
            // The hosts' window is the earlier or the later of the two.
            for second in [window, window + 1] {
                if second > oldest && is_bad(second - 1, job) && is_bad(second, job) {
                    let order = FloorOrder { second, job };
                    orders.extend(hosts.iter().map(|host| (host.clone(), order)));
                }
            }
        }
        orders
    }
}
