//! Whether the nodes' memory and disk stay flat.

use std::{collections::BTreeMap, time::Duration};

use serde_json::json;
use tailbound_model::Memory;

use super::{Findings, usage::Usage};

/// By then ten minutes of finished tasks have accumulated, and the latency history has filled its budget.
const FILLED: Duration = Duration::from_secs(15 * 60);
/// A level is the median over this long, which spans several rollups and snapshots. A node that has
/// just restarted or changed its role gets as long to settle.
const LEVEL: Duration = Duration::from_secs(5 * 60);
/// A run of this length has two levels.
pub(super) const SHORTEST_JUDGED: Duration = FILLED.saturating_add(LEVEL.saturating_mul(2));
/// In a run of this length, the faults leave some relay that carries hosts in one role for long enough.
const RELAYS_JUDGED: Duration = Duration::from_secs(55 * 60);
/// A level is flat if it rises by no more than this share, or this amount where that is more.
const FLAT_PERCENT: u64 = 5;
const FLAT_MIB: u64 = 10;
/// A relay has taken over from another once it carries this many times the hosts that it began with.
const TAKEN_OVER: f64 = 1.2;
/// The history's file may take this share more than the size that its server was given.
const HISTORY_SLACK_PERCENT: u64 = 10;

/// One process in one role. A leader needs more memory than a follower, and a relay more once it has
/// carried another's hosts. A restart would hide a leak.
struct Stint {
    pid: u32,
    leads: bool,
    /// The hosts that a relay carried at first. It keeps its role when it has fewer again.
    hosts: u64,
    readings: Vec<(Duration, Usage)>,
}

impl Stint {
    /// The part that is judged, unless it is too short to have two levels.
    fn settled(&self) -> Option<(Duration, Duration)> {
        let (from, to) = (FILLED.max(self.readings.first()?.0 + LEVEL), self.readings.last()?.0);
        (to >= from + 2 * LEVEL).then_some((from, to))
    }

    fn level(&self, from: Duration, of: fn(&Usage) -> Option<u64>) -> Option<u64> {
        let within = self.readings.iter().filter(|(at, _)| (from..=from + LEVEL).contains(at));
        let mut values: Vec<u64> = within.filter_map(|(_, usage)| of(usage)).collect();
        values.sort_unstable();
        values.get(values.len() / 2).copied()
    }
}

/// Each node's use over a run.
#[derive(Default)]
pub(super) struct Growth(BTreeMap<String, Vec<Stint>>);

impl Growth {
    /// `carried` has the hosts of each relay that said.
    pub fn record(
        &mut self,
        at: Duration,
        (leader, carried): (&str, &BTreeMap<String, u64>),
        nodes: BTreeMap<String, Usage>,
    ) {
        for (name, usage) in nodes {
            let (pid, leads) = (usage.pid, name == leader);
            let hosts = carried.get(&name).copied().unwrap_or(0);
            let goes_on = |last: &&mut Stint| {
                (last.pid, last.leads) == (pid, leads)
                    && hosts as f64 <= TAKEN_OVER * last.hosts as f64
            };
            let stints = self.0.entry(name).or_default();
            match stints.last_mut().filter(goes_on) {
                Some(stint) => stint.readings.push((at, usage)),
                None => stints.push(Stint { pid, leads, hosts, readings: vec![(at, usage)] }),
            }
        }
    }

    /// Compares the first and last level of every stint that is long enough, and every reading of a
    /// history's file with the size that it was given.
    pub fn judge(&self, history_size: Memory, findings: &Findings) {
        let (mut judged, mut histories) = (Vec::new(), serde_json::Map::new());
        let most_mib = (history_size.0 >> 20) * (100 + HISTORY_SLACK_PERCENT) / 100;
        for (node, stints) in &self.0 {
            let readings = stints.iter().flat_map(|stint| &stint.readings);
            if let Some(largest) = readings.filter_map(|(_, usage)| usage.history_mib).max() {
                if largest > most_mib {
                    findings.wrong("history_too_large", format_args!("{node}: {largest} MiB"));
                }
                histories.insert(node.clone(), largest.into());
            }
            for (stint, (from, to)) in stints.iter().filter_map(|it| Some((it, it.settled()?))) {
                let levels = |of| stint.level(from, of).zip(stint.level(to - LEVEL, of));
                let (memory, disk) = (levels(|it| Some(it.rss_mib)), levels(|it| it.disk_mib));
                let minutes = [from, to].map(|at| at.as_secs() / 60);
                let line = json!({
                    "node": node, "leads": stint.leads, "hosts": stint.hosts, "minutes": minutes,
                    "rss_mib": memory, "disk_mib": disk,
                });
                for (what, levels) in [("memory_grows", memory), ("disk_grows", disk)] {
                    if levels.is_some_and(|(first, last)| !is_flat(first, last)) {
                        findings.wrong(what, &line);
                    }
                }
                judged.push(line);
            }
        }
        let stints = || self.0.values().flatten();
        let loaded = || stints().filter(|stint| stint.hosts > 0);
        let is_long =
            stints().flat_map(|it| it.readings.last()).any(|(at, _)| *at >= RELAYS_JUDGED);
        if is_long && loaded().all(|stint| stint.settled().is_none()) {
            findings.wrong("no_loaded_relay_judged", format_args!("{} stints", loaded().count()));
        }
        findings.figure("growth", judged);
        findings.figure("largest_history_mib", histories);
    }
}

fn is_flat(first_mib: u64, last_mib: u64) -> bool {
    last_mib <= first_mib + FLAT_MIB.max(first_mib * FLAT_PERCENT / 100)
}

#[cfg(test)]
mod tests {
    use std::process::ExitCode;

    use super::*;

    const QUIET: Usage =
        Usage { pid: 1, cores: 0.0, rss_mib: 0, disk_mib: None, history_mib: None };

    /// Judges an hour of one server, given its pid, memory and disk in each minute.
    fn passes(server: impl Fn(u64) -> (u32, u64, u64)) -> bool {
        node_passes(|minute| {
            let (pid, rss_mib, disk_mib) = server(minute);
            (0, Usage { pid, rss_mib, disk_mib: Some(disk_mib), ..QUIET })
        })
    }

    /// The same for any node, given the hosts that it carries and its use. One that carries none has a steady relay beside it.
    fn node_passes(node: impl Fn(u64) -> (u64, Usage)) -> bool {
        let (mut growth, findings) = (Growth::default(), Findings::default());
        for minute in 0..=60 {
            let (at, (hosts, usage)) = (Duration::from_secs(minute * 60), node(minute));
            let carried = [("node".into(), hosts), ("relay".into(), u64::from(hosts == 0))].into();
            growth.record(
                at,
                ("", &carried),
                [("node".into(), usage), ("relay".into(), QUIET)].into(),
            );
        }
        growth.judge(Memory::mib(200), &findings);
        findings.conclude() == ExitCode::SUCCESS
    }

    #[test]
    fn filling_up_and_brief_peaks_are_not_growth() {
        assert!(passes(|minute| (1, minute.min(14) * 50, if minute % 4 == 0 { 150 } else { 90 })));
    }

    #[test]
    fn a_relay_may_grow_when_it_takes_over_and_at_no_other_time() {
        let relay = |takeovers: &'static [u64], rss_mib: fn(u64) -> u64| {
            node_passes(|minute| {
                let hosts = if takeovers.contains(&minute) { 4000 } else { 1000 };
                (hosts, Usage { rss_mib: rss_mib(minute), ..QUIET })
            })
        };
        let step = |minute| if minute < 31 { 25 } else { 39 };
        assert!(relay(&[31], step));
        assert!(!relay(&[], step) && !relay(&[10, 31], step));
        assert!(!relay(&[31], |minute| 25 + minute.min(31) * 3 / 2));
        assert!(!relay(&[31], |minute| 25 + minute.saturating_sub(31)));
    }

    #[test]
    fn an_hour_fails_if_no_relay_with_hosts_kept_its_role_for_long_enough() {
        assert!(!node_passes(|minute| (100 << (minute / 12), QUIET)));
    }

    #[test]
    fn the_history_may_grow_up_to_its_size_and_never_past_it() {
        let history = |mib: fn(u64) -> u64| {
            node_passes(|minute| (0, Usage { history_mib: Some(mib(minute)), ..QUIET }))
        };
        assert!(history(|minute| (minute * 5).min(210)));
        assert!(!history(|minute| if minute == 7 { 221 } else { 100 }));
    }

    #[test]
    fn a_slow_leak_is_found_even_if_a_restart_undoes_it() {
        assert!(!passes(|minute| (1, 600 + minute, 90)));
        assert!(!passes(|minute| (1, 600, 90 + minute / 2)));
        assert!(!passes(|minute| (minute as u32 / 40, 600 + minute % 40 * 2, 90)));
    }
}
