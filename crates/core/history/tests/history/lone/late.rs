//! Seconds that were sealed late, or whose requests came after their minute was rolled up.

use super::*;

fn minute(lone: &Lone, start: u64) -> Window {
    let account = lone.manifest.account(start..start + 60, None, &lone.disk).unwrap();
    account.services[0].2.clone()
}

#[test]
fn an_outage_is_unreachable_though_no_seal_was_made_in_it() {
    for (ready_since, marked) in [(EPOCH + 37, 25), (EPOCH, 0)] {
        let mut lone = Lone::new(u64::MAX);
        lone.run(10);
        for (seconds, running) in [(2, 1), (25, 0), (3, 1)] {
            lone.hosts.iter_mut().for_each(|host| host.running = running);
            lone.run_sealing(seconds, u64::MAX);
        }
        lone.sealer.handle_unreached(lone.second, [(JOB, 0..ready_since)].into_iter());
        lone.run(60);
        let report = minute(&lone, EPOCH);
        let unseen: f64 = report.gaps.iter().map(|it| it.seconds).sum();
        assert_eq!(report.unreachable_seconds, marked);
        assert_eq!(unseen >= 25.0, marked > 0, "{unseen}");
    }
}

/// Both hosts are cut off for an hour and a half, and are slow in the second minute of that. By then the first
/// minutes have lost their seconds.
fn after_a_long_silence() -> Lone {
    let mut lone = Lone::new(u64::MAX);
    lone.run(60);
    lone.hosts.iter_mut().for_each(|host| host.is_cut_off = true);
    for step in 0..540 {
        lone.hosts.iter_mut().for_each(|host| host.millis = if step / 6 == 1 { 90 } else { 3 });
        lone.run_sealing(9, u64::MAX);
        lone.sealer.handle_unreached(lone.second + 1, [(JOB, 0..u64::MAX)].into_iter());
        lone.run(1);
    }
    lone.hosts.iter_mut().for_each(|host| host.is_cut_off = false);
    lone
}

#[test]
fn requests_that_come_after_a_rollup_take_its_marks_back_and_add_its_bad_seconds() {
    let mut lone = after_a_long_silence();
    assert_eq!(minute(&lone, EPOCH + 120).unreachable_seconds, 60);
    // While they are in files of their own, and once they are in the rollup.
    for seconds in [20, 400] {
        lone.run(seconds);
        let late = minute(&lone, EPOCH + 120);
        assert_eq!((late.sketch.count(), late.unreachable_seconds), (120 * REQUESTS, 0));
        assert_eq!((late.verdicts.busy_seconds, late.verdicts.bad_seconds()), (60, 60));
    }
}

#[test]
fn a_late_hosts_misses_make_bad_seconds_beside_another_hosts_good_requests() {
    let mut lone = Lone::new(u64::MAX);
    lone.run(60);
    (lone.hosts[1].is_cut_off, lone.hosts[1].millis) = (true, 90);
    lone.run(20);
    lone.hosts[1].millis = 3;
    lone.run_sealing(5400, 10);
    lone.hosts[1].is_cut_off = false;
    lone.run(400);
    let late = minute(&lone, EPOCH + 60).verdicts;
    assert_eq!((late.busy_seconds, late.bad_seconds(), late.spells.len()), (60, 20, 1));
}

#[test]
fn a_second_that_is_counted_but_not_vouched_for_is_one_second_of_traffic() {
    let (mut lone, mut agent) = (Lone::new(u64::MAX), Outbox::new(Incarnation(2), 1 << 20));
    lone.hosts.iter_mut().for_each(|host| (host.running, host.granted) = (0, 0));
    for passed in 0..200 {
        let mut bundle = delta(&"c".parse().unwrap(), lone.second);
        let measured = if passed % 20 == 0 { 1000 } else { 0 };
        let cell = Cell { series: requests(50, 3), tasks: 1, measured, ..Cell::default() };
        bundle.cells.insert((lone.second, JOB), cell);
        lone.run(1);
        agent.push(lone.now, bundle, None);
        lone.sealer.handle_bundle(lone.now, due(&mut agent).next().unwrap());
    }
    let report = minute(&lone, EPOCH + 60);
    let most = tailbound_sketch::Bounds::of(report.seen(), None, false).unwrap().most;
    assert_eq!(most, 57 * 2 * 50);
}
