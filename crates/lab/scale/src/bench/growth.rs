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
/// A level is flat if it rises by no more than this share, or this amount where that is more.
const FLAT_PERCENT: u64 = 5;
const FLAT_MIB: u64 = 10;
/// A relay has taken over from another once it carries this many times the hosts that it began with.
const TAKEN_OVER: f64 = 1.2;
/// The history's file may take this share more than the size that its server was given.
const HISTORY_SLACK_PERCENT: u64 = 10;
/// What the manual says that a job's record takes beside its own bytes: of memory, and of disk.
const RECORD_OVERHEAD: [u64; 2] = [300, 50];

/// The cluster at one reading.
pub(super) struct Moment<'a> {
    pub at: Duration,
    pub leader: &'a str,
    /// The hosts of each relay that said.
    pub carried: BTreeMap<String, u64>,
    /// The number of job records, and their bytes. They are kept for a week, up to limits of their own.
    pub records: (u64, u64),
}

/// A node's use, and the MiB of memory and of disk that job records are stated to take there.
type Reading = (Duration, Usage, [u64; 2]);

/// One process in one role. A leader needs more memory than a follower, and a relay more once it has
/// carried another's hosts. A restart would hide a leak.
struct Stint {
    pid: u32,
    leads: bool,
    /// The hosts that a relay carried at first. It keeps its role when it has fewer again.
    hosts: u64,
    readings: Vec<Reading>,
}

impl Stint {
    /// The part that is judged, unless it is too short to have two levels.
    fn settled(&self) -> Option<(Duration, Duration)> {
        let (from, to) = (FILLED.max(self.readings.first()?.0 + LEVEL), self.readings.last()?.0);
        (to >= from + 2 * LEVEL).then_some((from, to))
    }

    fn level(&self, from: Duration, of: fn(&Reading) -> Option<u64>) -> Option<u64> {
        let within = self.readings.iter().filter(|(at, ..)| (from..=from + LEVEL).contains(at));
        let mut values: Vec<u64> = within.filter_map(of).collect();
        values.sort_unstable();
        values.get(values.len() / 2).copied()
    }
}

/// Each node's use over a run.
#[derive(Default)]
pub(super) struct Growth(BTreeMap<String, Vec<Stint>>);

impl Growth {
    pub fn record(&mut self, moment: Moment, nodes: BTreeMap<String, Usage>) {
        let Moment { at, leader, carried, records: (count, bytes) } = moment;
        for (name, usage) in nodes {
            let is_server = usage.disk_mib.is_some();
            let records = RECORD_OVERHEAD
                .map(|each| if is_server { (bytes + count * each) >> 20 } else { 0 });
            let (pid, leads) = (usage.pid, name == leader);
            let hosts = carried.get(&name).copied().unwrap_or(0);
            let goes_on = |last: &&mut Stint| {
                (last.pid, last.leads) == (pid, leads)
                    && hosts as f64 <= TAKEN_OVER * last.hosts as f64
            };
            let stints = self.0.entry(name).or_default();
            match stints.last_mut().filter(goes_on) {
                Some(stint) => stint.readings.push((at, usage, records)),
                None => {
                    stints.push(Stint { pid, leads, hosts, readings: vec![(at, usage, records)] })
                }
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
            if let Some(largest) = readings.filter_map(|(_, usage, _)| usage.history_mib).max() {
                if largest > most_mib {
                    findings.wrong("history_too_large", format_args!("{node}: {largest} MiB"));
                }
                histories.insert(node.clone(), largest.into());
            }
            for (stint, (from, to)) in stints.iter().filter_map(|it| Some((it, it.settled()?))) {
                let levels = |of| stint.level(from, of).zip(stint.level(to - LEVEL, of));
                let (memory, disk) = (levels(|it| Some(it.1.rss_mib)), levels(|it| it.1.disk_mib));
                let records = [levels(|it| Some(it.2[0])), levels(|it| Some(it.2[1]))];
                let minutes = [from, to].map(|at| at.as_secs() / 60);
                let line = json!({
                    "node": node, "leads": stint.leads, "hosts": stint.hosts, "minutes": minutes,
                    "rss_mib": memory, "disk_mib": disk,
                    "records_rss_mib": records[0], "records_disk_mib": records[1],
                });
                for (what, levels, records) in
                    [("memory_grows", memory, records[0]), ("disk_grows", disk, records[1])]
                {
                    let added = records.map_or(0, |(first, last)| last.saturating_sub(first));
                    if levels
                        .is_some_and(|(first, last)| !is_flat(first, last.saturating_sub(added)))
                    {
                        findings.wrong(what, &line);
                    }
                }
                judged.push(line);
            }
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

    /// The same for any node, given the hosts that it carries and its use.
    fn node_passes(node: impl Fn(u64) -> (u64, Usage)) -> bool {
        passes_with_records(|_| (0, 0), node)
    }

    fn passes_with_records(
        records: fn(u64) -> (u64, u64),
        node: impl Fn(u64) -> (u64, Usage),
    ) -> bool {
        let (mut growth, findings) = (Growth::default(), Findings::default());
        for minute in 0..=60 {
            let (at, (hosts, usage)) = (Duration::from_secs(minute * 60), node(minute));
            let carried = [("node".into(), hosts)].into();
            let moment = Moment { at, leader: "", carried, records: records(minute) };
            growth.record(moment, [("node".into(), usage)].into());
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
    fn a_server_may_grow_by_the_stated_size_of_its_records_and_no_more() {
        // Each minute adds 2 MiB of memory and 1.05 of disk.
        let records = |minute| (minute * 4000, minute * 900_000);
        let grows = |memory: u64, disk: Option<u64>| {
            passes_with_records(records, |minute| {
                let disk_mib = disk.map(|disk| 90 + minute * disk / 2);
                (0, Usage { rss_mib: 500 + minute * memory, disk_mib, ..QUIET })
            })
        };
        assert!(grows(2, Some(2)));
        assert!(!grows(3, Some(2)) && !grows(2, Some(3)) && !grows(2, None));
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
