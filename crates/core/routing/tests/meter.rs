//! What a router tells the servers of its attempts.

use std::time::Duration;

use tailbound_model::{JobId, Mono, Quantile, Target, TaskId};
use tailbound_routing::{
    Attempt, Balancer, Candidate, Counting, Ending, Meter, Policy, RouterReport, Ticket, Wait,
};
use tailbound_wire::Callee;

fn ticket() -> Ticket {
    let mut balancer = Balancer::new(0);
    let only = Candidate { task: TaskId(1), host: "h".parse().unwrap(), handle: () };
    balancer.update(Mono(0), Policy::default(), vec![only]);
    balancer.pick(Mono(0), Attempt::First, true, &[]).unwrap().ticket
}

#[test]
fn an_attempt_that_a_hedge_cuts_short_is_no_miss_and_is_never_left_out_during_a_canary() {
    let (ms, task, ticket) = (Duration::from_millis, TaskId(1), ticket());
    for (canaries, is_sample) in [(vec![task], false), (vec![], true)] {
        let mut meter = Meter::new(Mono(0), false);
        let targets = vec![Target { quantile: Quantile::P99, latency: ms(100) }];
        meter.update(&Callee { job: Some(JobId(1)), targets, canaries, ..Callee::default() });
        meter.handle_answer(Mono(0), ticket);
        for took in [ms(10), ms(60)] {
            let wait = Wait { counting: Counting::Request, took, round_trip: Duration::ZERO };
            meter.handle_unanswered_end(Mono(0) + took, ticket, wait, Ending::Cancelled);
        }
        let mut report = RouterReport { through: Mono(0) + ms(1000), ..RouterReport::default() };
        meter.poll(&mut report);
        let stats = &report.calls.replicas[&task];
        assert_eq!((stats.total().overtaken, stats.total().missed(0)), (1, 0));
        assert_eq!(stats.is_sample, is_sample);
    }
}

#[test]
fn an_attempt_at_a_replica_on_trial_has_failed_if_it_was_awaited_in_vain() {
    let (took, ticket) = (Duration::from_secs(2), ticket());
    for (on_trial, failed) in [(vec![ticket.task], true), (vec![], false)] {
        let mut meter = Meter::new(Mono(0), false);
        let targets = vec![Target { quantile: Quantile::P99, latency: took / 2 }];
        meter.update(&Callee { job: Some(JobId(1)), targets, on_trial, ..Callee::default() });
        meter.handle_answer(Mono(0), ticket);
        let end = Mono(0) + took;
        assert_eq!(meter.awaited_until(ticket), failed.then_some(end));
        let wait = Wait { counting: Counting::Request, took, round_trip: Duration::ZERO };
        meter.handle_unanswered_end(end, ticket, wait, Ending::Cancelled);
        let mut report = RouterReport { through: end, ..RouterReport::default() };
        meter.poll(&mut report);
        assert_eq!(report.calls.replicas[&ticket.task].total().failed, u64::from(failed));
    }
}

#[test]
fn a_request_that_hangs_is_a_miss_although_its_job_excludes_a_span_by_name() {
    let (took, mut meter) = (Duration::from_secs(8), Meter::new(Mono(0), false));
    let targets = vec![Target { quantile: Quantile::P99, latency: took / 8 }];
    meter.update(&Callee { job: Some(JobId(1)), targets, ..Callee::default() });
    let wait = Wait { counting: Counting::Unnamed, took, round_trip: Duration::ZERO };
    meter.handle_abandoned(Mono(0) + took, wait, true);
    let mut report = RouterReport { through: Mono(0) + 2 * took, ..RouterReport::default() };
    meter.poll(&mut report);
    assert_eq!(report.windows.iter().map(|(.., requests)| requests.errors()).sum::<u64>(), 1);
}

#[test]
fn one_hang_among_many_answers_breaks_no_promise_whose_filter_names_a_span() {
    let (second, mut meter) = (Duration::from_secs(1), Meter::new(Mono(0), false));
    let target = Target { quantile: Quantile::P99, latency: second / 10 };
    meter.update(&Callee { job: Some(JobId(1)), targets: vec![target], ..Callee::default() });
    let wait = |took| Wait { counting: Counting::Unnamed, took, round_trip: Duration::ZERO };
    let now = Mono(0) + second / 2;
    meter.handle_answer(now, ticket());
    (0..999).for_each(|_| meter.handle_request(now, wait(second / 20), false));
    meter.handle_request(now, wait(second / 20), true);
    meter.handle_request(now, wait(second / 2), false);
    meter.handle_abandoned(now, wait(second / 2), true);
    let mut report = RouterReport { through: Mono(0) + second, ..RouterReport::default() };
    meter.poll(&mut report);
    let tally = report.windows[0].2.tally(target).unwrap();
    assert_eq!((tally.judged, tally.missed), (1000, 1));
    assert_eq!(report.calls.services[&JobId(1)].total().missed(0), 1);
}

#[test]
fn only_failures_that_a_replica_answered_and_a_target_judged_are_failed_answers() {
    let (took, mut meter) = (Duration::from_millis(10), Meter::new(Mono(0), false));
    let targets = vec![Target { quantile: Quantile::P99, latency: took / 2 }];
    meter.update(&Callee { job: Some(JobId(1)), targets, ..Callee::default() });
    let (now, wait) =
        (Mono(0) + took, |counting| Wait { counting, took, round_trip: Duration::ZERO });
    for counting in [Counting::Request, Counting::Connection, Counting::Excluded, Counting::Unnamed]
    {
        [true, false]
            .into_iter()
            .for_each(|failed| meter.handle_request(now, wait(counting), failed));
    }
    meter.handle_failure(now, wait(Counting::Request), true);
    meter.handle_abandoned(now, wait(Counting::Request), true);
    meter.handle_cut(now, wait(Counting::Request));
    let mut report = RouterReport { through: Mono(0) + 100 * took, ..RouterReport::default() };
    meter.poll(&mut report);
    let (at, job, requests) = &report.windows[0];
    assert_eq!((requests.errors(), &report.failed_answers[..]), (6, &[(*at, *job, 1)][..]));
}

#[test]
fn a_request_that_its_caller_leaves_is_never_good_and_is_unknown_at_the_proxy_or_at_its_host() {
    let ms = Duration::from_millis;
    let targets = [(Quantile(500_000), 10), (Quantile::P99, 100)]
        .map(|(quantile, latency)| Target { quantile, latency: ms(latency) });
    for (took, missed) in [(5, [0, 0]), (50, [1, 0]), (500, [1, 1])] {
        for is_at_host in [false, true] {
            let mut meter = Meter::new(Mono(0), false);
            meter.update(&Callee {
                job: Some(JobId(1)),
                targets: targets.into(),
                ..Callee::default()
            });
            let wait = Wait { counting: Counting::Request, took: ms(took), round_trip: ms(0) };
            meter.handle_abandoned(Mono(0) + ms(600), wait, is_at_host);
            meter.handle_answer(Mono(0) + ms(700), ticket());
            let mut report =
                RouterReport { through: Mono(0) + ms(1000), ..RouterReport::default() };
            meter.poll(&mut report);
            let tallies = targets.map(|it| {
                let tally = report.windows.first().and_then(|window| window.2.tally(it));
                tally.map_or((0, 0), |it| (it.judged, it.missed))
            });
            assert_eq!(tallies, missed.map(|it| (it, it)), "{took}");
            let unknown = u64::from(missed[1] == 0 && !is_at_host);
            assert_eq!(report.unknown.iter().map(|it| it.2).sum::<u64>(), unknown);
            assert_eq!(report.calls.services[&JobId(1)].total().unknown, unknown);
        }
    }
}
