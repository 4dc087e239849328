//! Whether the nodes' memory and disk stay flat.

use std::{collections::BTreeMap, time::Duration};

use serde_json::json;

use super::{Findings, usage::Usage};

/// By then ten minutes of finished tasks have accumulated, and the latency history has filled its budget.
const FILLED: Duration = Duration::from_secs(15 * 60);
/// A level is the median over this long, which spans several rollups and snapshots. A node that has
/// just restarted or changed its role gets as long to settle.
const LEVEL: Duration = Duration::from_secs(5 * 60);
/// A level is flat if it rises by no more than this share, or this amount where that is more.
const FLAT_PERCENT: u64 = 5;
const FLAT_MIB: u64 = 10;

/// One process in one role. A leader needs more memory than a follower, and a restart would hide a leak.
struct Stint {
    pid: u32,
    leads: bool,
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
    pub fn record(&mut self, at: Duration, leader: &str, nodes: BTreeMap<String, Usage>) {
        for (name, usage) in nodes {
            let (pid, leads) = (usage.pid, name == leader);
            let stints = self.0.entry(name).or_default();
            match stints.last_mut().filter(|last| (last.pid, last.leads) == (pid, leads)) {
                Some(stint) => stint.readings.push((at, usage)),
                None => stints.push(Stint { pid, leads, readings: vec![(at, usage)] }),
            }
        }
    }

    /// Compares the first and last level of every stint that is long enough.
    pub fn judge(&self, findings: &Findings) {
        let mut judged = Vec::new();
        for (node, stints) in &self.0 {
            for (stint, (from, to)) in stints.iter().filter_map(|it| Some((it, it.settled()?))) {
                let levels = |of| stint.level(from, of).zip(stint.level(to - LEVEL, of));
                let (memory, disk) = (levels(|it| Some(it.rss_mib)), levels(|it| it.disk_mib));
                let minutes = [from, to].map(|at| at.as_secs() / 60);
                let line = json!({
                    "node": node, "leads": stint.leads, "minutes": minutes,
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
        findings.figure("growth", judged);
    }
}

fn is_flat(first_mib: u64, last_mib: u64) -> bool {
    last_mib <= first_mib + FLAT_MIB.max(first_mib * FLAT_PERCENT / 100)
}

#[cfg(test)]
mod tests {
    use std::process::ExitCode;

    use super::*;

    /// Judges an hour of one server, given its pid, memory and disk in each minute.
    fn passes(server: impl Fn(u64) -> (u32, u64, u64)) -> bool {
        let (mut growth, findings) = (Growth::default(), Findings::default());
        for minute in 0..=60 {
            let (pid, rss_mib, disk_mib) = server(minute);
            let usage =
                Usage { pid, cores: 0.0, rss_mib, disk_mib: Some(disk_mib), history_mib: None };
            growth.record(Duration::from_secs(minute * 60), "", [("server".into(), usage)].into());
        }
        growth.judge(&findings);
        findings.conclude() == ExitCode::SUCCESS
    }

    #[test]
    fn filling_up_and_brief_peaks_are_not_growth() {
        assert!(passes(|minute| (1, minute.min(14) * 50, if minute % 4 == 0 { 150 } else { 90 })));
    }

    #[test]
    fn a_slow_leak_is_found_even_if_a_restart_undoes_it() {
        assert!(!passes(|minute| (1, 600 + minute, 90)));
        assert!(!passes(|minute| (1, 600, 90 + minute / 2)));
        assert!(!passes(|minute| (minute as u32 / 40, 600 + minute % 40 * 2, 90)));
    }
}
