//! What was counted stays counted, once, through crashes, weeks and damage.

mod clocks;
#[cfg(feature = "mounts")]
mod no_room;
mod rig;
mod stored;

use std::{fs, ops::Range};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rig::{EPOCH, Rig};
use tailbound_feed::{History, Snapshot, Tier};
use tailbound_model::Incarnation;

const DAY: u64 = 24 * 3600;

fn assert_every_second(rig: &Rig, job: u64, range: Range<u64>) {
    let windows = rig.windows(job, range.clone(), 1);
    let seen = windows.iter().map(|it| (it.start, it.seconds, it.sketch.count(), it.coverage));
    let wrong = seen.zip(range.clone()).find(|(seen, at)| *seen != (*at, 1, 200, 1.0));
    assert_eq!((wrong, windows.len() as u64), (None, range.end - range.start));
}

/// Runs for the first two minutes of each of some days, so that weeks pass quickly.
fn run_days(rig: &mut Rig, days: Range<u64>) {
    for day in days {
        rig.now = EPOCH + day * DAY;
        rig.run(120);
    }
}

#[test]
fn crashes_at_any_moment_lose_nothing_and_count_nothing_twice() {
    let (mut rig, mut random) = (Rig::new(3, u64::MAX), SmallRng::seed_from_u64(1));
    rig.run(30);
    for _ in 0..30 {
        rig.stay_down([0, 3, 40, 200][random.random_range(0..4)]);
        rig.restart();
        // As in a real outage, one host may be back before the other.
        rig.cut_off = vec![1];
        rig.run(random.random_range(1..9));
        for step in [1, 7, 3600] {
            for window in rig.windows(2, EPOCH..rig.now, step) {
                let share = window.sketch.count() as f64 / (200 * window.seconds) as f64;
                assert!(share <= 1.0 && window.coverage <= share, "at {}: {window:?}", rig.now);
            }
        }
        rig.cut_off.clear();
        rig.run(random.random_range(1..45));
    }
    assert_every_second(&rig, 2, EPOCH..rig.now);
}

#[test]
fn seconds_that_have_left_memory_are_read_from_disk_and_still_take_late_requests() {
    let mut rig = Rig::new(40, u64::MAX);
    rig.history.limit_memory(400_000);
    rig.run(100);
    rig.cut_off = vec![1];
    rig.run(400);
    let in_memory = rig.history.latency(tailbound_model::JobId(7), EPOCH..rig.now, 1);
    assert_eq!(in_memory[3].seconds, 60);
    assert_every_second(&rig, 7, EPOCH..EPOCH + 100);
    assert!(
        rig.windows(7, EPOCH + 100..EPOCH + 400, 1)
            .iter()
            .all(|it| (it.seconds, it.coverage) == (1, 0.5))
    );

    rig.cut_off.clear();
    rig.writes = false;
    rig.run(1);
    let minutes = rig.windows(7, EPOCH + 120..EPOCH + 240, 1);
    assert!(minutes.iter().map(|it| (it.seconds, it.sketch.count())).eq([(60, 12_000); 2]));
    rig.write();
    rig.restart();
    assert_every_second(&rig, 7, EPOCH..EPOCH + 490);
}

#[test]
fn a_host_that_returns_after_its_minutes_have_left_memory_is_counted() {
    let mut rig = Rig::new(40, u64::MAX);
    rig.history.limit_memory(20_000);
    rig.run(60);
    rig.cut_off = vec![1];
    rig.run(900);
    assert!(rig.history.latency(tailbound_model::JobId(7), EPOCH..EPOCH + 240, 1).is_empty());
    rig.cut_off.clear();
    rig.run(40);
    rig.restart();
    assert_every_second(&rig, 7, EPOCH..EPOCH + 990);
}

#[test]
fn late_requests_count_once_after_a_failed_write_whether_or_not_it_had_committed() {
    for had_committed in [false, true] {
        let mut rig = Rig::new(40, u64::MAX);
        rig.history.limit_memory(20_000);
        rig.run(60);
        rig.cut_off = vec![1];
        rig.run(900);
        (rig.cut_off, rig.writes) = (Vec::new(), false);
        rig.run(200);
        let checkpoint = rig.history.checkpoint();
        if had_committed {
            rig.archive.write(&checkpoint).unwrap();
        }
        rig.history.handle_write_failed(checkpoint);
        assert!(rig.history.has_news_in(EPOCH + 100..EPOCH + 101));
        rig.writes = true;
        rig.run(40);
        rig.restart();
        assert_every_second(&rig, 7, EPOCH..EPOCH + 1150);
    }
}

#[test]
fn a_file_that_cannot_be_opened_for_a_while_is_kept() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.run(100);
    let locked_out = tailbound_archive::Archive::new(rig.folder.path(), u64::MAX);
    assert!(matches!(locked_out.load(), Err(tailbound_archive::Error::Failed(_))));
    rig.restart();
    assert_every_second(&rig, 1, EPOCH..EPOCH + 90);
}

#[test]
fn a_task_that_ended_in_a_long_outage_is_not_missed_in_the_rest_of_it() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.replicas = 2;
    rig.run(40);
    rig.stay_down(10);
    rig.replicas = 1;
    rig.stay_down(70);
    rig.restart();
    rig.cut_off = vec![1];
    rig.run(10);
    let is_short = |it: &tailbound_feed::Window| it.coverage <= 0.5;
    assert!(rig.windows(1, EPOCH + 50..rig.now, 1).iter().all(is_short));
    rig.cut_off.clear();
    rig.run(10);
    assert_every_second(&rig, 1, EPOCH..rig.now);
}

#[test]
fn a_task_that_ended_in_a_long_outage_is_not_missed_after_a_copy_or_another_restart() {
    for copies in [true, false] {
        let mut rig = Rig::new(1, u64::MAX);
        rig.replicas = 2;
        rig.run(40);
        rig.stay_down(10);
        rig.replicas = 1;
        rig.stay_down(70);
        rig.restart();
        rig.cut_off = vec![0, 1];
        rig.run(10);
        if copies {
            let mut copy = Snapshot::default();
            assert!(rig.history.snapshot().into_pieces().any(|piece| {
                copy.push(tailbound_codec::decode(&tailbound_codec::encode(&piece)).unwrap())
            }));
            rig.history = History::resume(Incarnation(9), rig.now, None);
            rig.history.finish_refill(Some(copy)).unwrap();
        } else {
            rig.write();
            rig.restart();
        }
        rig.cut_off.clear();
        rig.run(10);
        assert_every_second(&rig, 1, EPOCH..rig.now);
    }
}

#[test]
fn more_late_cells_than_may_await_the_disk_still_fill_in_every_second() {
    let mut rig = Rig::new(1500, u64::MAX);
    rig.history.limit_memory(10 << 20);
    rig.run(5);
    rig.cut_off = vec![1];
    rig.run(245);
    rig.cut_off.clear();
    for _ in 0..2 {
        rig.run(1);
        rig.write();
    }
    [1, 1500].into_iter().for_each(|job| assert_every_second(&rig, job, EPOCH..EPOCH + 240));
}

#[test]
fn what_could_not_be_written_is_written_later() {
    let mut rig = Rig::new(2, u64::MAX);
    rig.run(40);
    rig.writes = false;
    for _ in 0..10 {
        rig.run(10);
        drop(rig.history.checkpoint());
    }
    rig.writes = true;
    rig.run(45);
    rig.restart();
    rig.run(1);
    assert_every_second(&rig, 1, EPOCH..rig.now);
}

#[test]
fn five_weeks_keep_exact_counts() {
    let mut rig = Rig::new(2, u64::MAX);
    run_days(&mut rig, 0..40);
    rig.restart();
    let account = rig.account(EPOCH + 4 * DAY..EPOCH + 39 * DAY);
    assert_eq!(account.seconds, EPOCH + 4 * DAY..EPOCH + 39 * DAY);
    assert_eq!(
        (account.attempts.finished, account.attempts.lost_cpu_us),
        (35 * 120, 35 * 120_000_000)
    );
    for (_, _, all) in &account.services {
        assert_eq!((all.sketch.count(), all.sketch.errors()), (35 * 120 * 200, 35 * 60));
        assert_eq!((all.verdicts.busy_seconds, all.verdicts.bad_seconds()), (35 * 120, 35 * 3));
        let spells = all.verdicts.spells.iter().map(|spell| (spell.start, spell.end, spell.failed));
        assert!(spells.eq((4..39).map(|day| (EPOCH + day * DAY, EPOCH + day * DAY + 3, 60))));
        assert!(all.coverage < 0.01, "the rest of each day was not measured: {}", all.coverage);
    }
    assert_eq!(account.services.len(), 2);
}

#[test]
fn seconds_and_minutes_expire_once_the_history_has_been_recorded_for_their_time() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.history.limit_memory(20_000);
    rig.writes = false;
    while rig.now < EPOCH + 2 * DAY + 3 * 3600 {
        rig.run(200);
        rig.write();
    }
    let lengths: Vec<_> =
        rig.windows(1, 0..rig.now - 2 * 3600, 1).iter().map(|it| it.seconds).collect();
    assert_eq!((lengths[0], lengths.last()), (3600, Some(&60)));
}

#[test]
fn a_report_on_one_job_is_its_part_of_the_report_on_all() {
    let mut rig = Rig::new(3, u64::MAX);
    run_days(&mut rig, 0..5);
    rig.restart();
    for from in [0, EPOCH + 17, EPOCH + DAY - 5, EPOCH + 4 * DAY + 61, rig.now - 30] {
        let all = rig.account(from..u64::MAX);
        assert_eq!(all.services.len(), 3);
        for service in &all.services {
            let part = tailbound_feed::Account { services: vec![service.clone()], ..all.clone() };
            assert_eq!(rig.account_of(from..u64::MAX, Some(&service.1.name)), part);
        }
    }
}

#[test]
fn hours_expire_once_five_weeks_of_them_are_kept() {
    let mut rig = Rig::new(1, u64::MAX);
    rig.writes = false;
    for hour in 0..38 * 24 {
        rig.now = EPOCH + hour * 3600;
        rig.run(2);
        rig.write();
    }
    let days = (rig.now - rig.account(0..u64::MAX).seconds.start) as f64 / DAY as f64;
    assert!((36.0..37.5).contains(&days), "{days}");
}

#[test]
fn a_clock_that_was_a_year_ahead_erases_no_week_and_keeps_nothing_out() {
    let mut rig = Rig::new(1, u64::MAX);
    run_days(&mut rig, 0..7);
    run_days(&mut rig, 365..368);
    run_days(&mut rig, 7..8);
    rig.restart();
    assert_eq!(rig.account(0..EPOCH + 7 * DAY).services[0].2.sketch.count(), 7 * 120 * 200);
    let latest = rig.windows(1, rig.now - 100..rig.now, 1);
    assert!(latest.iter().map(|it| it.sketch.count()).eq([200; 100]), "{latest:?}");
}

#[test]
fn past_its_size_it_gives_up_detail_first_and_then_the_oldest_hours() {
    // This keeps only what is in memory.
    let mut least = Rig::new(1, 0);
    run_days(&mut least, 0..12);
    let limit = least.archive.bytes() + 1500;
    let mut rig = Rig::new(1, limit);
    run_days(&mut rig, 0..12);
    assert!(rig.archive.bytes() <= limit);
    let oldest = rig.account(0..u64::MAX).seconds.start;
    assert!(EPOCH < oldest && oldest < least.account(0..u64::MAX).seconds.start);
    assert_eq!(rig.windows(1, oldest..oldest + 120, 1)[0].seconds, 3600);
    assert_eq!(
        rig.windows(1, EPOCH + 10 * DAY..EPOCH + 10 * DAY + 120, 1000)[0].sketch.count(),
        24_000
    );
}

#[test]
fn a_server_with_an_empty_disk_takes_the_recent_from_a_copy_and_the_rest_from_the_catalogue() {
    let (mut peer, mut empty) = (Rig::new(2, u64::MAX), Rig::new(2, u64::MAX));
    run_days(&mut peer, 0..6);
    empty.now = peer.now;
    empty.history.finish_refill(Some(peer.history.snapshot())).unwrap();
    empty.write();
    assert_ne!(empty.account(0..u64::MAX), peer.account(0..u64::MAX));

    let wanted = |of: &Rig, from: &Rig| {
        let (ours, header) = of.archive.view().catalogue().unwrap();
        ours.wanted(&from.archive.view().catalogue().unwrap().0, &header, false)
    };
    assert_eq!(wanted(&peer, &empty), []);
    let fetch =
        |(tier, start): (Tier, u64)| (tier, start, peer.archive.view().slice(tier, start).unwrap());
    empty.archive.adopt(&wanted(&empty, &peer).into_iter().map(fetch).collect::<Vec<_>>()).unwrap();
    empty.restart();
    assert_eq!(empty.account(0..u64::MAX), peer.account(0..u64::MAX));
    assert_eq!(wanted(&empty, &peer), []);
}

#[test]
fn a_damaged_file_never_stops_a_server_or_inflates_a_count() {
    let (mut rig, mut random) = (Rig::new(30, u64::MAX), SmallRng::seed_from_u64(2));
    rig.run(200);
    rig.restart();
    let sound = fs::read(rig.file()).unwrap();
    let used: Vec<_> = (0..sound.len()).filter(|at| sound[*at] != 0).collect();
    let mut harmed = 0;
    for _ in 0..40 {
        let mut bytes = sound.clone();
        bytes[used[random.random_range(0..used.len())]] ^= 1 << random.random_range(0..8);
        rig.folder = tempfile::tempdir().unwrap();
        fs::write(rig.file(), bytes).unwrap();
        rig.restart();
        let all = rig.windows(9, EPOCH..EPOCH + 190, 190);
        let (count, coverage) = all.first().map_or((0, 0.0), |it| (it.sketch.count(), it.coverage));
        assert!(count <= 190 * 200 && coverage <= count as f64 / (190.0 * 200.0), "{all:?}");
        harmed += u32::from(count < 190 * 200);
    }
    assert!(harmed > 0);
}
