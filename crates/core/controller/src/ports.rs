//! Which best-effort task gives way when the host's outgoing ports run short.
//!
//! Each connection to one address and port takes an ephemeral port. Throttling frees none, so a task
//! that holds too many is evicted while some are still left for the services.

use std::collections::BTreeMap;

use tailbound_model::TaskId;

/// A task with less than one part in this many of the ports is not why they are short.
const LEAST_PART: usize = 16;

/// Whether so many connections leave too few of so many `ports`.
pub fn are_ports_short(connections: usize, ports: usize) -> bool {
    connections > ports / 4 * 3
}

/// The tasks to evict, with the reasons. Each of the host's `connections` has its far end, and the
/// best-effort task that holds it, if any does.
pub fn port_hoarders<A: Ord + std::fmt::Display>(
    connections: impl IntoIterator<Item = (A, Option<TaskId>)>,
    ports: usize,
) -> Vec<(TaskId, String)> {
    let mut counts = BTreeMap::<A, BTreeMap<_, usize>>::new();
    for (to, holder) in connections {
        *counts.entry(to).or_default().entry(holder).or_default() += 1;
    }
    counts.retain(|_, holders| are_ports_short(holders.values().sum(), ports));
    let largest = |(to, holders): (A, BTreeMap<Option<TaskId>, usize>)| {
        let (held, task) =
            holders.into_iter().filter_map(|(task, held)| Some((held, task?))).max()?;
        let reason = format!("it held {held} of the host's {ports} outgoing ports to {to}");
        (held >= ports / LEAST_PART).then_some((task, reason))
    };
    counts.into_iter().filter_map(largest).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn evicted(held: &[(&str, Option<u64>, usize)]) -> Vec<u64> {
        let all = held.iter().flat_map(|&(to, task, count)| vec![(to, task.map(TaskId)); count]);
        port_hoarders(all, 1000).into_iter().map(|(task, _)| task.0).collect()
    }

    #[test]
    fn only_the_largest_batch_holder_of_ports_that_are_short_is_evicted() {
        assert_eq!(evicted(&[("db", Some(1), 100), ("db", Some(2), 300), ("db", None, 400)]), [2]);
        assert!(evicted(&[("db", Some(1), 700), ("cache", Some(1), 700)]).is_empty());
        assert!(evicted(&[("db", Some(1), 20), ("db", None, 900)]).is_empty());
    }
}
