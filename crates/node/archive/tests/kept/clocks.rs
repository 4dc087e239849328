//! Whatever fleet time does, all is well once it is right again.

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tailbound_archive::Archive;
use tailbound_feed::History;
use tailbound_model::{Incarnation, JobId};

use crate::{
    DAY, assert_every_second,
    rig::{EPOCH, Rig, served},
    run_days,
};

/// Starts with its clock `off` for some `seconds`, in which it writes, and then goes on with the true time.
fn start_with_wrong_clock(rig: &mut Rig, off: i64, seconds: u64, restarts: bool) {
    let right = rig.now;
    rig.now = right.saturating_add_signed(off);
    rig.restart();
    rig.run(seconds);
    rig.write();
    if restarts {
        rig.restart();
    }
    rig.now = right + seconds;
    rig.run(200);
}

#[test]
fn a_slow_clock_erases_nothing_however_long_it_lasts() {
    for off in [-5 * 3600, -2 * DAY as i64 - 600, 1000 - EPOCH as i64] {
        for (seconds, restarts) in [(2, false), (2, true), (200, false), (200, true)] {
            let mut rig = Rig::new(1, u64::MAX);
            run_days(&mut rig, 0..4);
            let last = EPOCH + 3 * DAY;
            start_with_wrong_clock(&mut rig, off, seconds, restarts);
            let context = format!("{off} s for {seconds} s, restarting: {restarts}");
            for day in (0..4).map(|day| EPOCH + day * DAY) {
                let (_, _, all) = &rig.account(day..day + 120).services[0];
                let got = (all.sketch.count(), all.sketch.errors(), all.verdicts.spells.len());
                assert_eq!(got, (120 * 200, 60, 1), "{context}");
            }
            // Hosts may be missed in the last, which were not settled.
            assert_every_second(&rig, 1, last..last + 116);
            assert_every_second(&rig, 1, rig.now - 100..rig.now);
        }
    }
}

#[test]
fn a_clock_that_stays_behind_until_it_repeats_recorded_minutes_erases_none() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.history.limit_memory(0);
    rig.run(600);
    rig.now -= 1200;
    rig.run(1500);
    rig.write();
    assert_eq!(requests(&rig), 2100 * 200);
}

#[test]
fn a_repeated_second_in_which_requests_were_served_is_not_unreachable() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.history.limit_memory(0);
    rig.run(600);
    rig.now -= 1200;
    rig.run(700);
    rig.history.handle_unreached(rig.now, [JobId(1)].into_iter());
    rig.run(800);
    rig.write();
    assert!(rig.windows(1, EPOCH..rig.now, 60).iter().all(|it| it.unreachable_seconds == 0));
}

/// All that are dated before the present.
fn requests(rig: &Rig) -> u64 {
    rig.windows(1, EPOCH - DAY..rig.now, 60).iter().map(|it| it.sketch.count()).sum()
}

fn assert_shows(rig: &mut Rig, seconds: u64) {
    rig.write();
    assert_eq!(requests(rig), seconds * 200);
}

#[test]
fn repeated_minutes_and_hours_count_once_through_crashes_copies_and_failed_writes() {
    for (seed, memory) in [(1, 0), (2, 30_000), (3, usize::MAX / 4)] {
        let (mut rig, mut random) = (Rig::new(1, u64::MAX), SmallRng::seed_from_u64(seed));
        let mut ran = 0;
        rig.writes = false;
        for (from, to) in [(0, 8000), (1000, 9000), (2000, 17_000)] {
            rig.now = EPOCH + from;
            while rig.now < EPOCH + to {
                let seconds = random.random_range(100..400);
                rig.history.limit_memory(memory);
                rig.run(seconds);
                rig.write();
                rig.run(30);
                ran += seconds + 30;
                match random.random_range(0..4) {
                    0 => rig.restart(),
                    1 => drop(rig.history.finish_refill(Some(rig.history.snapshot())).unwrap()),
                    fault => {
                        let checkpoint = rig.history.checkpoint();
                        if fault == 2 {
                            rig.archive.write(&checkpoint).unwrap();
                        }
                        rig.history.handle_write_failed(checkpoint);
                        rig.write();
                    }
                }
            }
            rig.run(1);
            rig.write();
            ran += 1;
        }
        assert_shows(&mut rig, ran);
    }
}

#[test]
fn a_copy_that_brings_back_the_minutes_from_before_a_step_counts_none_twice() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.history.limit_memory(30_000);
    rig.run(4000);
    let peers = rig.history.snapshot();
    rig.now = EPOCH - 300;
    (rig.now - 100..rig.now).for_each(|second| rig.history.poll(second));
    rig.write();
    assert!(rig.archive.view().catalogue().unwrap().1.rolled_until < EPOCH);
    rig.history.finish_refill(Some(peers)).unwrap();
    rig.write();
    rig.restart();
    rig.history.limit_memory(30_000);
    rig.run(4800);
    assert_shows(&mut rig, 8800);
}

#[test]
fn a_repeated_hour_keeps_the_requests_of_minutes_that_had_made_way() {
    let mut rig = Rig::new(1, 20_000);
    rig.history.limit_memory(0);
    rig.run(4000);
    assert_eq!(rig.windows(1, EPOCH..EPOCH + 60, 60)[0].seconds, 3600);
    rig.archive = Archive::new(rig.folder.path(), u64::MAX);
    rig.now = EPOCH + 600;
    rig.run(4000);
    assert_shows(&mut rig, 8000);
}

#[test]
fn a_repeated_minute_keeps_the_incidents_of_both_times() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.history.limit_memory(0);
    rig.run(600);
    rig.now -= 1200;
    rig.serve = Box::new(|second, _| served(second - 45));
    rig.run(1500);
    let (_, _, all) = &rig.account(EPOCH..EPOCH + 60).services[0];
    let spells = all.verdicts.spells.iter().map(|it| (it.start - EPOCH, it.failed));
    assert_eq!(Vec::from_iter(spells), [(0, 60), (45, 60)]);
}

#[test]
fn a_fast_clock_counts_nothing_twice_and_deletes_no_second() {
    for days in [2, 3, 1000] {
        let mut rig = Rig::new(1, u64::MAX);
        rig.run(307);
        // The hosts still hold what this has.
        rig.write();
        let right = rig.now;
        rig.now += days * DAY;
        rig.restart();
        for _ in 0..10 {
            rig.now += 1;
            rig.history.poll(rig.now);
            rig.write();
        }
        rig.now = right;
        rig.run(200);
        rig.write();
        assert_every_second(&rig, 1, EPOCH..rig.now);
    }
}

#[test]
fn a_host_that_falls_silent_after_a_step_back_is_missed() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.run(20);
    rig.now += 900;
    rig.run(5);
    rig.now -= 900;
    rig.run(20);
    rig.cut_off = vec![1];
    rig.run(30);
    let windows = rig.windows(1, rig.now - 25..rig.now - 5, 1);
    assert_eq!(Vec::from_iter(windows.iter().map(|it| it.coverage)), [0.5; 20]);
}

#[test]
fn a_host_that_is_late_with_seconds_that_a_short_leap_had_skipped_owes_them_once() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.run(20);
    rig.now += 40;
    rig.run(5);
    rig.now -= 40;
    rig.run(5);
    let cut = rig.now + 1..rig.now + 16;
    rig.cut_off = vec![1];
    rig.run(15);
    rig.cut_off = vec![];
    rig.run(10);
    let windows = rig.windows(1, cut, 1);
    let got = Vec::from_iter(windows.iter().map(|it| (it.sketch.count(), it.coverage)));
    assert_eq!(got, [(200, 1.0); 15]);
}

#[test]
fn the_seconds_just_before_a_step_back_stay_covered_when_time_leaps_forward_again() {
    for (cut_off, expected) in [(vec![], (200, 1.0)), (vec![1], (100, 0.5))] {
        let mut rig = Rig::new(1, u64::MAX);
        rig.run(30);
        rig.cut_off = cut_off;
        rig.run(5);
        let before = rig.now - 5..rig.now;
        rig.now -= 20;
        rig.run(5);
        rig.now += 20;
        rig.run(10);
        let windows = rig.windows(1, before, 1);
        let got = Vec::from_iter(windows.iter().map(|it| (it.sketch.count(), it.coverage)));
        assert_eq!(got, [expected; 5]);
    }
}

#[test]
fn a_copy_from_a_server_whose_clock_was_fast_holds_all_that_it_names() {
    for seconds in [30, 300] {
        let mut rig = Rig::new(1, u64::MAX);
        rig.run(25);
        rig.server_ahead = 2 * DAY as i64;
        rig.run(seconds);
        rig.server_ahead = 0;
        rig.run(100);
        let mut peer = History::new(Incarnation(9), rig.now);
        peer.finish_refill(Some(rig.history.snapshot()));
        let windows = peer.latency(JobId(1), EPOCH..rig.now, 1);
        let counted = windows.iter().map(|it| it.sketch.count()).sum::<u64>();
        assert_eq!(counted, (rig.now - EPOCH) * 200, "fast for {seconds} s");
    }
}

#[test]
fn a_server_whose_clock_is_slow_counts_what_it_confirms() {
    for behind in [40, 70, 900] {
        let mut rig = Rig::new(1, u64::MAX);
        rig.run(1007);
        rig.stay_down(15);
        rig.server_ahead = -behind;
        rig.restart();
        rig.run(30);
        rig.server_ahead = 0;
        rig.run(100);
        let counted =
            rig.windows(1, EPOCH..rig.now, 1).iter().map(|it| it.sketch.count()).sum::<u64>();
        assert_eq!(counted, (rig.now - EPOCH) * 200, "{behind} s behind");
    }
}

#[test]
fn a_clock_that_was_days_ahead_erases_nothing_of_the_hour_in_which_it_leapt() {
    let mut rig = Rig::new(40, u64::MAX);
    rig.history.limit_memory(20_000);
    rig.run(120);
    rig.now += 3 * DAY;
    rig.run(900);
    rig.now -= 3 * DAY;
    rig.run(900);
    let (_, _, all) = &rig.account(EPOCH..EPOCH + 120).services[0];
    assert_eq!((all.sketch.count(), all.sketch.errors()), (120 * 200, 60));
}

#[test]
fn a_clock_that_was_days_ahead_erases_no_older_minute_or_second() {
    let mut rig = Rig::new(40, u64::MAX);
    rig.history.limit_memory(20_000);
    rig.run(4500);
    let right = rig.now;
    rig.now += 3 * DAY;
    rig.run(900);
    rig.now = right + 900;
    rig.run(200);
    assert!(rig.windows(1, EPOCH..EPOCH + 600, 60).iter().map(|it| it.seconds).eq([60; 10]));
    assert_every_second(&rig, 1, right - 600..right - 60);
}
