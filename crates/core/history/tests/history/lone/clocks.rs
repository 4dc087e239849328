//! Whatever fleet time does, all is well once it is right again.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tailbound_feed::Window;

use super::{DAY, EPOCH, JOB, Lone, REQUESTS, WHOLE};

impl Lone {
    /// For how many of the hosts' seconds it has the requests, whatever their dates.
    fn seconds_counted(&self) -> f64 {
        self.windows(0..u64::MAX, u64::MAX)[0].sketch.count() as f64 / (2 * REQUESTS) as f64
    }

    /// Runs for two minutes from `start`, with three bad seconds in them.
    fn run_with_incident(&mut self, start: u64) {
        self.second = start;
        for (millis, seconds) in [(90, 3), (3, 117)] {
            self.hosts[0].millis = millis;
            self.run(seconds);
        }
    }

    fn reported(&self, start: u64, seconds: u64) -> Window {
        let account = self.manifest.account(start..start + seconds, None, &self.disk);
        account.unwrap().services.remove(0).2
    }

    fn assert_has_incident(&self, start: u64, context: &str) {
        let all = self.reported(start, 120);
        let got = (all.sketch.count(), all.verdicts.bad_seconds(), all.verdicts.spells.len());
        assert_eq!(got, (120 * 2 * REQUESTS, 3, 1), "{context}");
    }
}

#[test]
fn a_slow_clock_erases_nothing_however_long_it_lasts() {
    for behind in [5 * 3600, 2 * DAY + 600, EPOCH - 1000] {
        for (seconds, has_new_leader) in [(2, false), (2, true), (200, false), (200, true)] {
            let (mut lone, days) = (Lone::new(u64::MAX), [0, 1, 2, 3].map(|day| EPOCH + day * DAY));
            days.into_iter().for_each(|day| lone.run_with_incident(day));
            let right = lone.second;
            lone.second -= behind;
            lone.reopen();
            lone.run(seconds);
            if has_new_leader {
                lone.reopen();
            }
            lone.second = right + seconds;
            lone.run(200);
            let context = format!("{behind} s for {seconds} s, new leader: {has_new_leader}");
            days.into_iter().for_each(|day| lone.assert_has_incident(day, &context));
            assert_eq!(lone.kinds(days[3] + 1..right - 1, 1), [WHOLE], "{context}");
            assert_eq!(lone.kinds(lone.second - 190..lone.second - 3, 1), [WHOLE], "{context}");
        }
    }
}

#[test]
fn repeated_minutes_and_hours_count_once_through_new_leaders_and_void_seals() {
    for (seed, limit) in [(1, u64::MAX), (2, 700 << 10)] {
        let (mut lone, mut random) = (Lone::new(limit), Xoshiro256PlusPlus::seed_from_u64(seed));
        let mut ran = 0;
        for (from, to) in [(0, 8000), (1000, 9000), (2000, 11_000)] {
            lone.second = EPOCH + from;
            while lone.second < EPOCH + to {
                let seconds = 20 * random.random_range(5..20);
                lone.run_sealing(seconds, 20);
                lone.run_sealing(5, 60);
                ran += seconds + 5;
                if random.random_bool(0.5) {
                    let mut void = lone.draft_seal();
                    lone.store(&mut void);
                    lone.manifest.apply(&tailbound_history::Change::fence()).unwrap();
                }
                lone.reopen();
                lone.run(5);
                ran += 5;
            }
        }
        assert_eq!(lone.seconds_counted(), ran as f64, "seed {seed}");
    }
}

#[test]
fn a_repeated_second_in_which_requests_were_served_is_not_unreachable() {
    // The first time's seconds are still kept, or only their minute is.
    for idle in [0, 3 * 3600] {
        let mut lone = Lone::new(u64::MAX);
        lone.run(300);
        lone.idle(idle);
        lone.second = EPOCH + 100;
        lone.sealer.handle_unreached(lone.second, [(JOB, lone.second..u64::MAX)].into_iter());
        lone.run(300);
        assert_eq!(lone.reported(EPOCH, 360).unreachable_seconds, 0, "{idle} s later");
    }
}

#[test]
fn a_repeated_hour_keeps_the_requests_of_minutes_that_had_made_way() {
    let mut lone = Lone::new(u64::MAX);
    lone.run_sealing(1000, 20);
    lone.idle(3 * DAY);
    assert_eq!(lone.windows(EPOCH..EPOCH + 60, 60)[0].seconds, 3600);
    lone.second = EPOCH + 600;
    lone.run_sealing(4000, 20);
    assert_eq!(lone.seconds_counted(), 5000.0);
}

#[test]
fn a_repeated_minute_keeps_the_incidents_of_both_times() {
    let mut lone = Lone::new(u64::MAX);
    lone.run_with_incident(EPOCH);
    lone.run(200);
    lone.run_with_incident(EPOCH + 45);
    lone.run(200);
    let spells = lone.reported(EPOCH, 60).verdicts.spells;
    let spells = spells.iter().map(|it| (it.start - EPOCH, it.missed));
    assert_eq!(Vec::from_iter(spells), [(0, 3 * REQUESTS), (45, 3 * REQUESTS)]);
}

#[test]
fn a_server_whose_clock_is_wrong_counts_every_second_once() {
    let day = DAY as i64;
    for ahead in [-900, -70, -40, 40, 2 * day, 1000 * day] {
        for seconds in [10, 300] {
            let mut lone = Lone::new(u64::MAX);
            lone.run(1007);
            lone.server_ahead = ahead;
            // A leap of over a day leaves these unsettled, and the ledger then forgets who ran in them.
            let skipped = lone.second - 3..lone.second + seconds - 2;
            lone.reopen();
            lone.run(seconds);
            lone.server_ahead = 0;
            lone.run(100);
            let seconds = EPOCH + 1..lone.second - 3;
            let is_covered = |second| ahead < day || !skipped.contains(&second);
            let wanted = seconds.clone().map(|it| (it, 2 * REQUESTS, f64::from(is_covered(it))));
            let windows = lone.windows(seconds, 1);
            let got = windows.iter().map(|it| (it.start, it.sketch.count(), it.coverage));
            assert_eq!(Vec::from_iter(got), Vec::from_iter(wanted), "{ahead} s ahead");
        }
    }
}

#[test]
fn a_host_that_falls_silent_after_a_step_back_is_missed() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(20);
    lone.second += 900;
    lone.run(5);
    lone.second -= 900;
    lone.run(20);
    lone.hosts[1].is_cut_off = true;
    lone.run(30);
    assert_eq!(lone.kinds(lone.second - 30..lone.second - 3, 1), [(1, REQUESTS, 0.5)]);
}

#[test]
fn a_host_that_is_late_with_seconds_that_a_short_leap_had_skipped_owes_them_once() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(20);
    lone.second += 40;
    lone.run(5);
    lone.second -= 40;
    lone.run(5);
    let cut = lone.second..lone.second + 15;
    lone.hosts[1].is_cut_off = true;
    lone.run(15);
    assert_eq!(lone.kinds(cut.start..cut.end - 3, 1), [(1, REQUESTS, 0.5)]);
    lone.hosts[1].is_cut_off = false;
    lone.run(10);
    assert_eq!(lone.kinds(cut, 1), [WHOLE]);
}

#[test]
fn the_seconds_just_before_a_step_back_stay_covered_when_time_leaps_forward_again() {
    for (is_cut_off, expected) in [(false, WHOLE), (true, (1, REQUESTS, 0.5))] {
        for step in [20, 200] {
            let mut lone = Lone::new(u64::MAX);
            lone.run(300);
            lone.hosts[1].is_cut_off = is_cut_off;
            lone.run(5);
            // The very last lacks the next, which would have brought its late requests.
            let before = lone.second - 5..lone.second - 1;
            lone.second -= step;
            lone.run(5);
            lone.second += step;
            lone.run(10);
            assert_eq!(lone.kinds(before, 1), [expected], "{step} s");
        }
    }
}

#[test]
fn a_clock_that_was_days_ahead_erases_no_older_minute_or_second() {
    let mut lone = Lone::new(u64::MAX);
    lone.run_with_incident(EPOCH);
    lone.run_sealing(4380, 20);
    let right = lone.second;
    lone.second += 3 * DAY;
    lone.run_sealing(900, 20);
    lone.second = right + 900;
    lone.run(200);
    lone.assert_has_incident(EPOCH, "");
    assert!(lone.windows(EPOCH..EPOCH + 600, 60).iter().map(|it| it.seconds).eq([60; 10]));
    assert_eq!(lone.kinds(right - 600..right - 3, 1), [WHOLE]);
}

#[test]
fn a_clock_that_was_a_year_ahead_erases_no_week_and_keeps_nothing_out() {
    let mut lone = Lone::new(u64::MAX);
    for day in (0..7).chain(365..368).chain([7]) {
        lone.run_with_incident(EPOCH + day * DAY);
    }
    lone.reopen();
    assert_eq!(lone.reported(EPOCH, 7 * DAY).sketch.count(), 7 * 120 * 2 * REQUESTS);
    assert_eq!(lone.kinds(lone.second - 100..lone.second - 3, 1), [WHOLE]);
}
