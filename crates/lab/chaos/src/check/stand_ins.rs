//! Which extra replicas rightly stood in for those on a host that was cut off.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

use super::{
    facts::{Facts, text},
    log::index,
    sickness::{REDIAL_SECONDS, cuts},
};
use crate::history::Time;

/// Each such task, and when its original's cut ended. An original gets one for each cut, apart from
/// those that their hosts declined.
pub fn find(facts: &Facts) -> BTreeMap<u64, Time> {
    let mut served = BTreeSet::new();
    let judge = |event: &Value| {
        let job = facts.jobs.get(text(&event["job"])).filter(|job| job.is_guaranteed())?;
        let named = text(&event["reason"]).strip_prefix("replaces task ")?.split_once(':')?.0;
        let original: u64 = named.parse().ok()?;
        let host = text(&job.placements().iter().find(|it| it["task"] == original)?["host"]);
        let placed = facts.log.committed(index(event));
        let begun = cuts(facts, host).enumerate().filter(|(_, cut)| cut.start < placed.end);
        let (number, cut) = begun.last()?;
        let is_declined = facts.log.of_kind("declined").any(|it| it["task"] == event["task"]);
        let is_due = event["host"] != host
            && placed.start < cut.end + REDIAL_SECONDS
            && (is_declined || served.insert((original, number)));
        Some((event["task"].as_u64().filter(|_| is_due)?, cut.end))
    };
    facts.log.of_kind("reserved").filter_map(judge).collect()
}
