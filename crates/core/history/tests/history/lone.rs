//! One server and two hosts, through what takes too long for the simulation or is beyond its faults.

mod backlog;
mod clocks;
mod earlier;
mod late;
mod owing;
mod room;

use std::{ops::Range, time::Duration};

use tailbound_feed::{
    ALL_BATCH, Allowance, Attempts, Bundle, Cell, Outbox, Window, WindowQuery, called,
};
use tailbound_history::{
    Change, Chore, Draft, Life, Manifest, Means, Outcome, Sealer, Stale, Unreadable,
};
use tailbound_model::{
    HostName, Incarnation, JobId, JobKey, Mono, Promise, cluster_version::LATEST,
};

use crate::{
    disk::Disk,
    host::{TARGET, delta, requests},
    server::name,
};

const JOB: JobId = JobId(1);
/// A full hour.
const EPOCH: u64 = 1_800_000_000;
const DAY: u64 = 86_400;
/// Each host's, in each second.
const REQUESTS: u64 = 100;

struct Host {
    name: HostName,
    outbox: Outbox,
    /// Its tasks by the ledger, and in truth.
    granted: usize,
    running: u64,
    granted_for: Range<u64>,
    is_cut_off: bool,
    millis: u64,
}

struct Lone {
    now: Mono,
    second: u64,
    /// How far the server's clock is ahead of the hosts'.
    server_ahead: i64,
    means: Means,
    /// The cluster's.
    version: u32,
    manifest: Manifest,
    disk: Disk,
    sealer: Sealer,
    hosts: [Host; 2],
    resent: Vec<Bundle>,
    /// The job's name, while the ledger has it.
    service: Option<JobKey>,
}

fn due(outbox: &mut Outbox) -> impl Iterator<Item = Bundle> + use<> {
    outbox.poll(Mono(0), &mut Allowance::default()).into_iter().map(|(_, bundle)| bundle)
}

impl Lone {
    fn new(max_bytes: u64) -> Self {
        let (now, manifest, disk) = (Mono(0), Manifest::default(), Disk::default());
        let sealer = Sealer::open((now, 1), &manifest, &disk).unwrap();
        let hosts = ["a", "b"].map(|name| Host {
            name: name.parse().unwrap(),
            outbox: Outbox::new(Incarnation(1), 16 << 20),
            granted: 1,
            running: 1,
            granted_for: EPOCH..u64::MAX,
            is_cut_off: false,
            millis: 3,
        });
        Self {
            now,
            second: EPOCH,
            server_ahead: 0,
            means: max_bytes.into(),
            version: LATEST,
            manifest,
            disk,
            sealer,
            hosts,
            resent: Vec::new(),
            service: "web".parse().ok(),
        }
    }

    fn store(&mut self, draft: &mut Draft) -> Change {
        self.disk.0.extend(draft.files().iter().cloned());
        let files = Vec::from_iter(draft.files().iter().map(|it| it.0));
        draft.handle_stored(&name(0), &files);
        draft.proposal(&[name(0)]).unwrap().clone()
    }

    fn commit(&mut self, mut draft: Draft) {
        let change = self.store(&mut draft);
        self.manifest.apply(&change).unwrap();
    }

    fn draft_seal(&mut self) -> Draft {
        let promise = Promise { targets: vec![TARGET], rate: 200 };
        let second = self.second.saturating_add_signed(self.server_ahead);
        self.sealer.handle_cluster_version(self.version);
        self.sealer.handle_services(second, self.service.iter().map(|name| (JOB, name, &promise)));
        let life = |host: &Host| Life { job: JOB, seconds: host.granted_for.clone() };
        let lives = self.hosts.iter().map(|host| (&host.name, vec![life(host); host.granted]));
        self.sealer.seal((self.now, second), lives).unwrap()
    }

    fn seal(&mut self) {
        let draft = self.draft_seal();
        self.commit(draft);
        let Outcome::Committed(receipts) = self.sealer.handle_manifest(&self.manifest) else {
            panic!()
        };
        for receipt in receipts {
            let Some(host) = self.hosts.iter_mut().find(|host| host.name == receipt.host) else {
                continue;
            };
            host.outbox.handle_receipt(receipt.heard, &receipt.done);
            self.resent.extend(due(&mut host.outbox));
        }
        self.keep_up();
    }

    fn keep_up(&mut self) {
        while let Some(chore) = self.manifest.next_chore(self.means.clone()) {
            self.commit(chore.draft(1, &self.manifest, &self.disk).unwrap());
        }
    }

    fn reopen(&mut self) {
        self.sealer = Sealer::open((self.now, 1), &self.manifest, &self.disk).unwrap();
    }

    /// It seals at every `interval`.
    fn run_sealing(&mut self, seconds: u64, interval: u64) {
        for passed in 1..=seconds {
            (self.now, self.second) = (self.now + Duration::from_secs(1), self.second + 1);
            for host in &mut self.hosts {
                let (mut bundle, tasks) = (delta(&host.name, self.second - 1), host.running);
                bundle.contributors[0].closes = Some((self.second - 1, vec![JOB; tasks as usize]));
                let series = requests(REQUESTS * tasks, host.millis);
                let cell = Cell { series, tasks, measured: 1000 * tasks, ..Cell::default() };
                bundle.cells.insert((self.second - 1, JOB), cell);
                let attempts = Attempts::one(true, Duration::from_secs(1));
                bundle
                    .cells
                    .insert((self.second - 1, ALL_BATCH), Cell { attempts, ..Cell::default() });
                host.outbox.push(self.now, bundle, None);
                self.resent.extend(due(&mut host.outbox).filter(|_| !host.is_cut_off));
            }
            for bundle in std::mem::take(&mut self.resent) {
                self.sealer.handle_bundle(self.now, bundle);
            }
            if passed.is_multiple_of(interval) {
                self.seal();
            }
        }
        self.manifest.garbage(&self.disk.held()).iter().for_each(|it| drop(self.disk.0.remove(it)));
    }

    fn run(&mut self, seconds: u64) {
        self.run_sealing(seconds, 1);
    }

    /// No host reports, and the leader seals now and then.
    fn idle(&mut self, seconds: u64) {
        self.hosts.iter_mut().for_each(|host| host.granted = 0);
        for _ in 0..seconds / 3600 {
            (self.now, self.second) = (self.now + Duration::from_secs(3600), self.second + 3600);
            self.seal();
        }
        self.hosts.iter_mut().for_each(|host| host.granted = 1);
    }

    fn windows(&self, seconds: Range<u64>, step: u64) -> Vec<Window> {
        self.manifest.windows((&WindowQuery::requests(JOB, seconds, step), 0), &self.disk).unwrap()
    }

    /// The different lengths, counts and coverages of those windows.
    fn kinds(&self, seconds: Range<u64>, step: u64) -> Vec<(u64, u64, f64)> {
        let windows = self.windows(seconds, step).into_iter();
        let mut kinds =
            Vec::from_iter(windows.map(|it| (it.seconds, it.sketch.count(), it.coverage)));
        kinds.dedup();
        kinds
    }
}

const WHOLE: (u64, u64, f64) = (1, 2 * REQUESTS, 1.0);

#[test]
fn one_hosts_extra_task_does_not_fill_anothers_hole() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    (lone.hosts[0].running, lone.hosts[1].is_cut_off) = (2, true);
    lone.run(20);
    assert_eq!(lone.kinds(EPOCH + 10..EPOCH + 25, 1), [(1, 2 * REQUESTS, 2.0 / 3.0)]);
    lone.hosts[1].is_cut_off = false;
    lone.run(10);
    assert_eq!(lone.kinds(EPOCH + 10..EPOCH + 35, 1), [(1, 3 * REQUESTS, 1.0)]);
}

#[test]
fn the_tasks_of_an_agent_that_restarts_are_unmeasured_in_its_last_second_and_the_next_ones_first() {
    for (others, share) in [(0, 0.0), (2, 0.5), (6, 0.75)] {
        // A leader that takes over at any of these times never heard which tasks the agents listed.
        for new_leader_after in 0..8 {
            let mut lone = Lone::new(u64::MAX);
            for (host, tasks) in lone.hosts.iter_mut().zip([others, 2]) {
                (host.granted, host.running) = (tasks, tasks as u64);
            }
            lone.run(10);
            lone.hosts[1].outbox = Outbox::new(Incarnation(2), 16 << 20);
            let (edges, context) = (EPOCH + 9..EPOCH + 11, format!("{others}, {new_leader_after}"));
            for passed in 0..8 {
                if passed == new_leader_after {
                    lone.reopen();
                }
                lone.run(1);
                let query = WindowQuery::requests(JOB, edges.clone(), 1);
                let windows = lone.manifest.windows((&query, lone.second), &lone.disk).unwrap();
                assert!(windows.iter().map(|it| it.coverage).eq([share; 2]), "{context}");
                let recent = lone.manifest.excerpt(edges.clone(), None, &lone.disk).unwrap();
                assert_eq!(recent.of(JOB).coverage, share, "{context}");
            }
            // Long enough for the minute to be rolled up.
            lone.run(100);
            let all = lone.manifest.account(EPOCH..EPOCH + 60, None, &lone.disk).unwrap();
            // The first agents' first second is in doubt too.
            let (all, tasks) = (&all.services[0].2, others as f64 + 2.0);
            let measured = 59.0 * tasks - 4.0;
            assert_eq!(
                (all.measured, all.coverage),
                (measured, measured / (60.0 * tasks)),
                "{context}"
            );
        }
    }
}

#[test]
fn doubts_are_lifted_when_the_next_second_arrives_and_outlast_the_merging_of_holes() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    lone.hosts[1].is_cut_off = true;
    lone.run(40);
    assert_eq!(lone.kinds(EPOCH + 8..EPOCH + 10, 1), [WHOLE, (1, 2 * REQUESTS, 0.5)]);
    lone.reopen();
    lone.hosts[1].is_cut_off = false;
    lone.run(20);
    assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 65, 1), [WHOLE]);
    assert_eq!(lone.windows(EPOCH + 1..EPOCH + 61, 60)[0].measured, 120.0);
}

#[test]
fn accounts_that_adjoin_count_each_attempt_once() {
    let mut lone = Lone::new(u64::MAX);
    let (mut from, mut attempts) = (EPOCH, 0);
    for seconds in [2, 10, 1, 0, 30] {
        lone.run(seconds);
        let account = lone.manifest.account(from..lone.second + 1, None, &lone.disk).unwrap();
        (from, attempts) = (account.seconds.end, attempts + account.attempts.finished);
        assert_eq!(attempts, 2 * (from - EPOCH));
    }
    assert_eq!(from, EPOCH + 39);

    // Where only a rollup remains, the period says that all of it is counted.
    lone.idle(3 * 3600);
    let only = "other".parse().ok();
    let account = lone.manifest.account(EPOCH + 5..EPOCH + 9, only.as_ref(), &lone.disk).unwrap();
    assert_eq!((account.seconds, account.attempts.finished), (EPOCH..EPOCH + 60, 2 * 43));
}

#[test]
fn a_host_that_is_an_hour_late_catches_up_at_ten_times_and_its_bad_seconds_count() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(60);
    lone.hosts[1].is_cut_off = true;
    for millis in [3, 90, 3] {
        lone.hosts[1].millis = millis;
        lone.run_sealing(1200, 20);
    }
    // Long enough for the hour to be rolled up without it.
    lone.run_sealing(300, 20);
    assert_eq!(lone.kinds(EPOCH + 60..EPOCH + 3600, 60), [(60, 60 * REQUESTS, 0.5)]);
    lone.hosts[1].is_cut_off = false;
    let bad_seconds = |lone: &Lone, step| {
        let windows = lone.windows(EPOCH..EPOCH + 3600, step);
        windows.iter().map(|it| it.verdicts.bad_seconds()).sum::<u64>()
    };
    for _ in 0..13 {
        lone.run(30);
        assert_eq!([60, 3600].map(|step| bad_seconds(&lone, step)), [bad_seconds(&lone, 1); 2]);
    }
    assert_eq!(lone.kinds(EPOCH + 600..lone.second - 5, 1), [WHOLE]);
    assert_eq!(bad_seconds(&lone, 3600), 1200);
}

#[test]
fn seconds_become_minutes_and_hours_by_the_time_that_has_passed_and_keep_their_counts() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    lone.hosts[0].millis = 90;
    lone.run(5);
    lone.hosts[0].millis = 3;
    lone.run(165);
    for (idle, length) in [(3600, 1), (3600, 60), (DAY, 60), (DAY, 3600), (33 * DAY, 3600)] {
        lone.idle(idle);
        let windows = lone.windows(EPOCH..EPOCH + 3600, 1);
        assert_eq!(windows.last().unwrap().seconds, length);
        assert_eq!(windows.iter().map(|it| it.sketch.count()).sum::<u64>(), 180 * 2 * REQUESTS);
        assert_eq!(windows.iter().map(|it| it.verdicts.bad_seconds()).sum::<u64>(), 5);
        let all = lone.manifest.excerpt(0..u64::MAX, None, &lone.disk).unwrap().0;
        let totals =
            Vec::from_iter(all.iter().map(|(job, it)| (*job, it.series.requests().count())));
        assert_eq!(totals, [(ALL_BATCH, 0), (JOB, 180 * 2 * REQUESTS)]);
    }
    lone.idle(2 * DAY);
    assert!(lone.windows(EPOCH..EPOCH + 3600, 1).iter().all(|it| it.coverage == 0.0));
    assert!(lone.manifest.room() <= 8 * 4096, "{}", lone.manifest.room());
}

#[test]
fn an_account_has_a_stopped_service_by_its_name_and_none_of_another_job_with_its_number() {
    let mut lone = Lone::new(u64::MAX);
    lone.second += 7;
    lone.run(100);
    lone.service = None;
    lone.reopen();
    lone.run(3);
    let read = |lone: &Lone, only: &str| {
        let only = only.parse().ok();
        let all = lone.manifest.account(0..u64::MAX, only.as_ref(), &lone.disk).unwrap();
        let services =
            all.services.iter().map(|(_, it, all)| (it.name.to_string(), all.sketch.count()));
        (all.seconds.clone(), all.attempts.finished, Vec::from_iter(services))
    };
    for only in ["", "web"] {
        assert_eq!(
            read(&lone, only),
            (EPOCH + 7..EPOCH + 106, 198, vec![("web".into(), 198 * REQUESTS)])
        );
    }
    assert_eq!(read(&lone, "other").2, []);
    lone.service = "other".parse().ok();
    lone.run(14);
    assert_eq!(read(&lone, "").2, [("other".into(), 18 * REQUESTS)]);
}

#[test]
fn a_second_is_unreachable_unless_it_had_requests_or_its_callers_were_answered() {
    let mut lone = Lone::new(u64::MAX);
    let mut router = Outbox::new(Incarnation(2), 1 << 20);
    for (running, is_answered) in [(1, false), (0, true), (0, false), (0, false), (1, false)] {
        lone.hosts.iter_mut().for_each(|host| host.running = running);
        lone.sealer.handle_unreached(lone.second, [(JOB, lone.second..u64::MAX)].into_iter());
        let mut calls = delta(&lone.hosts[0].name, lone.second);
        let cell = Cell { series: requests(is_answered.into(), 3), ..Cell::default() };
        calls.cells.insert((lone.second, called(JOB)), cell);
        lone.run(1);
        router.push(lone.now, calls, None);
        lone.sealer.handle_bundle(lone.now, due(&mut router).next().unwrap());
    }
    // Once from the seconds, and once from their rollup.
    for _ in 0..2 {
        lone.run(100);
        let account = lone.manifest.account(EPOCH..EPOCH + 60, None, &lone.disk).unwrap();
        assert_eq!(account.services[0].2.unreachable_seconds, 2);
    }
}

#[test]
fn a_small_limit_costs_detail_and_no_count_even_of_a_late_host() {
    let limit = 700 << 10;
    let mut lone = Lone::new(limit);
    for hour in 0..4 {
        lone.hosts[1].is_cut_off = hour == 1;
        for _ in 0..12 {
            lone.run_sealing(300, if hour == 2 { 1 } else { 10 });
            assert!(lone.disk.room() <= 3 * limit, "{}", lone.disk.room());
        }
    }
    assert!(lone.disk.room() <= limit, "{}", lone.disk.room());
    assert_eq!(lone.kinds(EPOCH + 3600..EPOCH + 3 * 3600, 3600), [(3600, 7200 * REQUESTS, 1.0)]);
}

#[test]
fn a_long_outage_is_uncovered_and_takes_few_windows() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(60);
    (lone.now, lone.second) = (lone.now + Duration::from_secs(DAY), lone.second + DAY);
    lone.reopen();
    lone.run(60);
    let outage = lone.windows(EPOCH + 60..EPOCH + 60 + DAY, 1);
    assert!(outage.len() <= 3600 && outage.iter().all(|it| it.coverage == 0.0), "{}", outage.len());
    assert_eq!(outage.iter().map(|it| it.seconds).sum::<u64>(), DAY);
}

#[test]
fn a_wrong_clock_erases_nothing_and_what_comes_after_it_is_whole() {
    for off in [12, 90, 5 * 3600, 1000 * DAY].into_iter().flat_map(|it| [it as i64, -(it as i64)]) {
        let mut lone = Lone::new(u64::MAX);
        lone.run(300);
        let right = lone.second;
        lone.second = right.saturating_add_signed(off);
        lone.run(5);
        lone.second = right + 5;
        lone.run(300);
        let all = lone.windows(0..u64::MAX, u64::MAX);
        assert_eq!(all[0].sketch.count(), 605 * 2 * REQUESTS, "{off}");
        assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 200, 1), [WHOLE], "{off}");
        assert_eq!(lone.kinds(right + 100..lone.second - 5, 1), [WHOLE], "{off}");
        assert!(lone.windows(right..right + 5, 1).iter().all(|it| it.coverage == 0.0), "{off}");
    }
}

#[test]
fn no_damaged_bit_reaches_an_answer() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(6);
    let (query, sound) = (WindowQuery::requests(JOB, 0..u64::MAX, 1), lone.disk.clone());
    for file in sound.held() {
        for at in 0..file.bytes as usize {
            lone.disk = sound.clone();
            lone.disk.damage(file, at);
            let read = lone.manifest.windows((&query, 0), &lone.disk).err();
            let opened = Sealer::open((lone.now, 1), &lone.manifest, &lone.disk).err();
            assert_eq!(read.or(opened), Some(Unreadable::Damaged(file)), "byte {at}");
        }
    }
}

#[test]
fn the_loss_of_any_file_on_all_servers_shows_as_coverage_and_counts_nothing_twice() {
    let begin = || {
        let mut lone = Lone::new(u64::MAX);
        lone.second += 3480;
        lone.run_sealing(60, 30);
        lone.hosts[1].is_cut_off = true;
        lone.run_sealing(390, 30);
        lone
    };
    for file in begin().manifest.files() {
        let mut lone = begin();
        // The hosts never hear that the last deltas were counted.
        lone.run_sealing(5, 60);
        let held = lone.disk.clone();
        lone.commit(Chore::lose(vec![file]).draft(1, &lone.manifest, &Disk::default()).unwrap());
        assert!(lone.manifest.files().all(|it| it != file && held.0.contains_key(&it)));
        lone.disk.0.remove(&file);
        lone.reopen();
        lone.hosts[1].is_cut_off = false;
        lone.run(100);
        for window in
            [1, 60].into_iter().flat_map(|step| lone.windows(EPOCH + 3480..lone.second, step))
        {
            let (count, served) = (window.sketch.count(), window.seconds * 2 * REQUESTS);
            assert!(
                count <= served && (window.coverage < 1.0 || count == served),
                "{file}: {window:?}"
            );
        }
        assert_eq!(lone.kinds(lone.second - 60..lone.second - 5, 1), [WHOLE], "{file}");
    }
}

#[test]
fn a_fence_voids_a_draft_that_a_server_may_no_longer_hold_and_its_deltas_count_once() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    lone.run_sealing(5, 60);
    let mut draft = lone.draft_seal();
    let change = lone.store(&mut draft);
    assert!(lone.manifest.garbage(&lone.disk.held()).is_empty());
    lone.manifest.apply(&Change::fence()).unwrap();
    assert_eq!(lone.manifest.apply(&change), Err(Stale));
    assert_eq!(lone.manifest.garbage(&lone.disk.held()).len(), draft.files().len());
    assert_eq!(lone.sealer.handle_manifest(&lone.manifest), Outcome::Superseded);
    lone.reopen();
    lone.run(20);
    assert_eq!(lone.kinds(EPOCH + 1..EPOCH + 30, 1), [WHOLE]);
}

#[test]
fn the_newest_seconds_have_coverage_at_once_and_a_silent_host_is_missed_in_them() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(10);
    let mut newest_after = |is_cut_off| {
        lone.hosts[1].is_cut_off = is_cut_off;
        lone.run(1);
        let query = WindowQuery::requests(JOB, lone.second - 3..lone.second, 1);
        let windows = lone.manifest.windows((&query, lone.second), &lone.disk).unwrap();
        Vec::from_iter(windows.iter().map(|it| it.coverage))
    };
    assert_eq!(newest_after(false), [1.0; 3]);
    assert_eq!(newest_after(true), [1.0, 0.5, 0.5]);
    assert_eq!(newest_after(true), [0.5; 3]);
}

#[test]
fn a_silent_gateway_is_missed_in_what_it_last_called_though_the_ledger_does_not_list_it() {
    let mut lone = Lone::new(u64::MAX);
    let gateway = "edge".parse::<HostName>().unwrap().of_gateway().unwrap();
    let mut outbox = Outbox::new(Incarnation(2), 1 << 20);
    for passed in 0..30 {
        let mut calls = delta(&gateway, lone.second);
        calls.contributors[0].closes = Some((lone.second, vec![called(JOB)]));
        let cell = Cell { series: requests(1, 3), tasks: 1, measured: 1000, ..Cell::default() };
        calls.cells.insert((lone.second, called(JOB)), cell);
        outbox.push(lone.now, calls, None);
        lone.resent.extend(due(&mut outbox).filter(|_| passed < 10));
        lone.run(1);
    }
    let query = WindowQuery::requests(called(JOB), EPOCH + 7..EPOCH + 27, 1);
    let windows = lone.manifest.windows((&query, 0), &lone.disk).unwrap();
    let coverage = Vec::from_iter(windows.iter().map(|it| it.coverage));
    assert_eq!(coverage, [&[1.0, 1.0][..], &[0.0; 18]].concat());
}

#[test]
fn a_gateway_is_missed_in_what_it_called_by_an_imported_history_until_it_reports() {
    use tailbound_history::{Counted, Exported};
    let mut lone = Lone::new(u64::MAX);
    let counted = Counted {
        sender: (Incarnation(2), "edge".parse::<HostName>().unwrap().of_gateway().unwrap()),
        floor: 11,
        sequences: Vec::new(),
        closed: Vec::from_iter(EPOCH - 10..EPOCH),
        jobs: vec![called(JOB)],
    };
    lone.sealer.adopt(Exported::Counted(vec![counted]));
    let (names, known) = Default::default();
    lone.sealer.adopt(Exported::End { names, known, until: EPOCH });
    lone.run_sealing(30, 30);
    let query = WindowQuery::requests(called(JOB), EPOCH..EPOCH + 20, 1);
    let windows = lone.manifest.windows((&query, 0), &lone.disk).unwrap();
    assert_eq!(Vec::from_iter(windows.iter().map(|it| it.coverage)), [0.0; 20]);
}

#[test]
fn a_routers_calls_are_missed_until_its_next_agent_has_closed_a_second_even_if_that_lists_none() {
    let mut lone = Lone::new(u64::MAX);
    let host = "edge".parse::<HostName>().unwrap().of_gateway().unwrap();
    let mut starts = [2, 3].map(|start| Outbox::new(Incarnation(start), 1 << 20));
    for passed in 0..30 {
        let mut calls = delta(&host, lone.second);
        if passed < 10 {
            calls.contributors[0].closes = Some((lone.second, vec![called(JOB)]));
            let cell = Cell { series: requests(1, 3), tasks: 1, measured: 1000, ..Cell::default() };
            calls.cells.insert((lone.second, called(JOB)), cell);
        }
        if !(10..12).contains(&passed) {
            let outbox = &mut starts[usize::from(passed > 10)];
            outbox.push(lone.now, calls, None);
            lone.resent.extend(due(outbox));
        }
        lone.run(1);
    }
    let query = WindowQuery::requests(called(JOB), EPOCH + 8..EPOCH + 27, 1);
    let windows = lone.manifest.windows((&query, 0), &lone.disk).unwrap();
    assert_eq!(Vec::from_iter(windows.iter().map(|it| it.coverage)), [1.0, 0.0, 0.0, 0.0, 0.0]);
}
