//! Seconds that a host never delivers, or delivers out of turn, never look whole without it.

use std::ops::Range;

use tailbound_feed::{Bundle, Cell, Contributor, History};
use tailbound_model::{HostName, Incarnation, JobId};
use tailbound_sketch::Series;

use crate::fleet::{EPOCH, JOB, name, requests};

const OTHER: JobId = JobId(77);

/// One start of a host's agent, whose tasks each serve one request a second.
struct Agent {
    host: HostName,
    start: u64,
    sequence: u64,
}

impl Agent {
    fn new(host: &str, start: u64) -> Self {
        Self { host: name(host.into()), start, sequence: 0 }
    }

    fn close(&mut self, second: u64, jobs: &[JobId]) -> Bundle {
        self.sequence += 1;
        let cell = |job: &JobId| {
            let tasks = jobs.iter().filter(|other| *other == job).count() as u64;
            let series = Series::of_spans(requests(tasks, 0));
            ((second, *job), Cell { series, tasks, measured: 1000 * tasks, ..Cell::default() })
        };
        let name = Contributor {
            host: self.host.clone(),
            incarnation: Incarnation(self.start),
            sequence: self.sequence,
            kept_from: 1,
            made: second + 1,
            closes: Some((second, jobs.to_vec())),
            bad: Vec::new(),
            vouches: Vec::new(),
        };
        let cells = jobs.iter().map(cell).collect();
        Bundle { contributors: vec![name], cells, dated: second + 1, ..Bundle::default() }
    }
}

/// Each agent closes each of `seconds`, and is heard in the next.
fn run(history: &mut History, seconds: Range<u64>, agents: &mut [(&mut Agent, &[JobId])]) {
    for second in seconds {
        for (agent, jobs) in agents.iter_mut() {
            history.handle_bundle(second + 1, agent.close(second, jobs));
        }
        history.poll(second + 1);
    }
}

/// What an agent measured while it was not heard arrives in `now`.
fn deliver(
    history: &mut History,
    now: u64,
    agent: &mut Agent,
    seconds: Range<u64>,
    jobs: &[JobId],
) {
    seconds.for_each(|second| drop(history.handle_bundle(now, agent.close(second, jobs))));
}

fn restart(history: &History, now: u64) -> History {
    let mut next = History::resume(Incarnation(now), now, Some(history.snapshot()));
    next.poll(now);
    next
}

fn coverage(history: &History, seconds: Range<u64>) -> Vec<f64> {
    history.latency(JOB, seconds, 1).iter().map(|window| window.coverage).collect()
}

#[test]
fn an_old_agents_task_is_missed_in_the_next_ones_first_second_whenever_that_arrives() {
    for late in [0, 1, 10] {
        let mut history = History::new(Incarnation(1), EPOCH);
        let (steady, old, new) =
            (&mut Agent::new("a", 1), &mut Agent::new("b", 2), &mut Agent::new("b", 3));
        run(&mut history, EPOCH..EPOCH + 10, &mut [(steady, &[JOB]), (old, &[JOB])]);
        let first = EPOCH + 12;
        run(&mut history, EPOCH + 10..first + 1, &mut [(steady, &[JOB])]);
        let (delayed, heard) = (new.close(first, &[]), first + 1 + late);
        run(&mut history, first + 1..heard, &mut [(steady, &[JOB]), (new, &[])]);
        history.handle_bundle(heard, delayed);
        run(&mut history, heard..first + 30, &mut [(steady, &[JOB]), (new, &[])]);
        assert_eq!(coverage(&history, first - 1..first + 3), [0.5, 0.5, 1.0, 1.0], "{late} s late");
    }
}

#[test]
fn a_task_that_only_the_ledger_knew_before_an_outage_is_missed_in_it() {
    for outage in [25, 400, 5000] {
        let mut history = History::new(Incarnation(1), EPOCH);
        let (steady, lost) = (&mut Agent::new("a", 1), &mut Agent::new("b", 2));
        let (stop, back) = (EPOCH + 10, EPOCH + 10 + outage);
        run(&mut history, EPOCH..stop, &mut [(steady, &[JOB]), (lost, &[])]);
        let mut history = restart(&history, back);
        deliver(&mut history, back, steady, stop..back, &[JOB]);
        for second in back..back + 10 {
            assert!(history.has_just_missed_seconds());
            history.handle_started(&lost.host, vec![(JOB, stop + 1)]);
            history.handle_started(&steady.host, vec![(JOB, EPOCH)]);
            run(&mut history, second..second + 1, &mut [(steady, &[JOB])]);
        }
        let wanted = [vec![1.0], vec![0.5; outage as usize - 1]].concat();
        assert!(coverage(&history, stop..back) == wanted, "{outage} s");

        deliver(&mut history, back + 10, lost, stop..stop + 1, &[]);
        deliver(&mut history, back + 10, lost, stop + 1..back - 5, &[JOB]);
        deliver(&mut history, back + 10, lost, back - 5..back, &[]);
        assert!(coverage(&history, stop..back) == vec![1.0; outage as usize], "{outage} s");
    }
}

#[test]
fn a_task_that_a_host_began_in_an_outage_is_missed_in_all_of_it_even_after_another_outage() {
    let mut history = History::new(Incarnation(1), EPOCH);
    let (steady, late) = (&mut Agent::new("a", 1), &mut Agent::new("b", 2));
    let (stop, back, again) = (EPOCH + 10, EPOCH + 5000, EPOCH + 5200);
    run(&mut history, EPOCH..stop, &mut [(steady, &[JOB, JOB]), (late, &[])]);
    let mut history = restart(&restart(&history, back), again);
    deliver(&mut history, again, steady, stop..back, &[JOB]);
    assert!(coverage(&history, stop..back).iter().all(|it| *it == 1.0), "one task had ended");
    deliver(&mut history, again, late, stop..stop + 2, &[JOB]);
    let rest = coverage(&history, stop + 2..back);
    assert!(rest.len() as u64 == back - stop - 2 && rest.iter().all(|it| *it == 0.5));
}

#[test]
fn a_join_claims_no_deltas_whose_requests_it_lost_although_their_tasks_have_ended() {
    let sides = [("a", &[JOB][..]), ("b", &[JOB, JOB])].map(|(host, jobs)| {
        let (mut history, agent) = (History::new(Incarnation(1), EPOCH), &mut Agent::new(host, 1));
        run(&mut history, EPOCH..EPOCH + 10, &mut [(agent, jobs)]);
        let then: &[JobId] = if host == "a" { &[OTHER] } else { &[] };
        run(&mut history, EPOCH + 10..EPOCH + 20, &mut [(agent, then)]);
        history
    });
    let [mut joined, mut peer] = sides;
    assert!(joined.finish_refill(Some(peer.snapshot())).is_none());
    (EPOCH + 20..EPOCH + 700).for_each(|second| peer.poll(second));
    assert!(joined.finish_refill(Some(peer.snapshot())).is_some());
    assert_eq!(joined.progress().admitted, peer.progress().admitted);
    let windows = joined.latency(JOB, EPOCH..EPOCH + 10, 1);
    assert!(windows.iter().all(|it| it.sketch.count() == 2 && it.coverage < 1.0), "{windows:?}");
}
