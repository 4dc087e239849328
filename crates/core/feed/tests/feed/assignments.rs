//! Hosts converge on their assignments, and the leader on their reports.

use std::{collections::BTreeMap, mem, sync::Arc};

use rand::RngExt;
use tailbound_feed::{FromHost, HostEvent, Request, ToHost, TrackerEvent, Up};
use tailbound_model::{Incarnation, JobId, Millicores, TaskId, Template, Version};
use tailbound_wire::{Assignment, Desired, Digest, Ending, Phase, TaskAssignment, TaskStatus};

use crate::fleet::{Fleet, digest};

/// As much of a ledger as one host needs.
#[derive(Default)]
struct Ledger {
    leader: usize,
    assignment: Option<Assignment>,
    published: Vec<Assignment>,
    last_report: u64,
    restarts: BTreeMap<TaskId, u32>,
}

impl Ledger {
    fn change(&mut self, fleet: &mut Fleet, change: impl FnOnce(&mut Assignment)) {
        let (version, incarnation, tasks) = (Version::default(), Incarnation(0), BTreeMap::new());
        let assignment = self.assignment.get_or_insert(Assignment {
            version,
            incarnation,
            tasks,
            removals: Vec::new(),
            sources: Vec::new(),
            roll_call: 0,
            freeze_batch: false,
            router_key: None,
            volume_disk: None,
        });
        assignment.version.index = self.published.len() as u64 + 1;
        change(assignment);
        self.published.push(assignment.clone());
        self.publish(fleet);
    }

    fn publish(&self, fleet: &mut Fleet) {
        let (tracker, host) =
            (&mut fleet.replicas[self.leader].tracker, &fleet.hosts[0].hello.host);
        self.assignment.iter().for_each(|latest| tracker.publish(fleet.now, host, latest.clone()));
    }

    fn run(&mut self, fleet: &mut Fleet, millis: u64) {
        for _ in 0..millis / 50 {
            fleet.run(50);
            for event in mem::take(&mut fleet.replicas[self.leader].events) {
                let registered = self.assignment.as_ref().map(|latest| latest.incarnation);
                match event {
                    TrackerEvent::Request(Request::Hello(hello))
                        if registered != Some(hello.incarnation) =>
                    {
                        self.change(fleet, |next| next.incarnation = hello.incarnation);
                    }
                    TrackerEvent::Request(Request::Report(report, _)) => {
                        if report.sequence > self.last_report {
                            self.last_report = report.sequence;
                            self.restarts.extend(report.tasks.iter().map(|t| (t.task, t.restarts)));
                        }
                        let (tracker, start) =
                            (&mut fleet.replicas[self.leader].tracker, Some(report.incarnation));
                        tracker.send(&report.host, start, ToHost::Confirmed(report.sequence));
                    }
                    _ => {}
                }
            }
        }
    }
}

fn task(cpu: u32) -> TaskAssignment {
    TaskAssignment {
        job: JobId(1),
        job_name: "job".parse().unwrap(),
        index: 0,
        count: 1,
        batch: false,
        timeout: None,
        volume: None,
        user: None,
        load_test: None,
        cpu: Millicores(cpu),
        template: Arc::new(Template::new(Vec::new())),
        secrets: BTreeMap::new(),
        desired: Desired::Run,
        priors: Vec::new(),
        reliance: None,
        despite: Vec::new(),
        share: Default::default(),
        may_have_moved: false,
        is_replaced: false,
        revision: 0,
        secret_files: Default::default(),
        run: 0,
    }
}

fn held(fleet: &Fleet) -> Vec<Assignment> {
    let assignment = |event: &HostEvent| match event {
        HostEvent::Assignment(assignment) => Some((**assignment).clone()),
        _ => None,
    };
    fleet.hosts[0].events.iter().filter_map(assignment).collect()
}

#[test]
fn through_loss_and_failovers_a_host_sees_only_published_assignments_in_order() {
    for seed in 0..100 {
        let (mut fleet, mut ledger, mut said) =
            (Fleet::new(seed, 1), Ledger::default(), BTreeMap::new());
        fleet.trouble = 0.15;
        for round in 0..100 {
            let id = TaskId(fleet.random.random_range(0..8));
            match fleet.random.random_range(0..10) {
                0 => {
                    fleet.replicas[ledger.leader].tracker.set_leading(fleet.now, false);
                    ledger.leader = (ledger.leader + 1) % 3;
                    fleet.replicas[ledger.leader].tracker.set_leading(fleet.now, true);
                    ledger.publish(&mut fleet);
                }
                1 => fleet.restart_relay(fleet.hosts[0].relay),
                2..5 => ledger.change(&mut fleet, |next| drop(next.tasks.insert(id, task(round)))),
                5 => ledger.change(&mut fleet, |next| drop(next.tasks.remove(&id))),
                _ => {
                    let phase = Phase::Backoff { reason: String::new() };
                    fleet.hosts[0].feed.push_status(TaskStatus {
                        task: id,
                        phase,
                        restarts: round,
                    });
                    said.insert(id, round);
                }
            }
            ledger.run(&mut fleet, 200);
        }
        fleet.trouble = 0.0;
        ledger.run(&mut fleet, 8000);

        let held = held(&fleet);
        assert!(held.is_sorted_by(|a, b| a.version < b.version), "seed {seed}");
        assert!(held.iter().all(|one| ledger.published.contains(one)), "seed {seed}");
        assert_eq!(held.last(), ledger.assignment.as_ref(), "seed {seed}");
        assert_eq!(ledger.restarts, said, "seed {seed}");
        fleet.run(3000);
        assert_eq!(fleet.replicas[ledger.leader].events, [], "seed {seed}: the host still repeats");
    }
}

#[test]
fn a_host_that_was_displaced_or_forgotten_introduces_itself_again() {
    let (mut fleet, mut ledger) = (Fleet::new(1, 1), Ledger::default());
    let hello = fleet.hosts[0].hello.clone();
    ledger.run(&mut fleet, 5000);

    ledger.change(&mut fleet, |next| next.incarnation = Incarnation(99));
    ledger.run(&mut fleet, 3000);
    ledger.assignment = None;
    fleet.replicas[0].tracker.forget(&hello.host);
    ledger.run(&mut fleet, 3000);

    let seen: Vec<_> =
        held(&fleet).iter().map(|one| (one.version.index, one.incarnation)).collect();
    assert_eq!(seen, [1, 3, 4].map(|index| (index, hello.incarnation)));
}

#[test]
fn a_leader_of_an_older_epoch_is_ignored_however_long_its_log() {
    let (mut fleet, mut ledger) = (Fleet::new(1, 1), Ledger::default());
    ledger.run(&mut fleet, 2000);
    let mut old = ledger.assignment.clone().unwrap();
    ledger.change(&mut fleet, |next| next.version.epoch = 1);
    ledger.run(&mut fleet, 1000);

    old.version.index = 1000;
    let (tracker, host) = (&mut fleet.replicas[1].tracker, &fleet.hosts[0].hello.host);
    tracker.set_leading(fleet.now, true);
    tracker.publish(fleet.now, host, old);
    ledger.run(&mut fleet, 3000);
    assert_eq!(held(&fleet).last(), ledger.assignment.as_ref());
}

/// An idle digest of the first host, as its feed sends it.
fn sent_digest(fleet: &mut Fleet) -> Arc<Digest> {
    let host = &mut fleet.hosts[0];
    host.feed.push_digest(digest(&host.hello), fleet.now);
    let sent = host.feed.poll(fleet.now).into_iter().find_map(|up| match up {
        Up::Host(.., FromHost::Digest { digest, .. }) => Some(digest),
        _ => None,
    });
    sent.unwrap()
}

#[test]
fn batch_churn_that_outruns_the_log_does_not_put_a_service_in_doubt() {
    let (mut fleet, mut ledger) = (Fleet::new(1, 1), Ledger::default());
    ledger.run(&mut fleet, 2000);
    let batch = (1..=10).map(|id| (TaskId(id), TaskAssignment { batch: true, ..task(1) }));
    ledger.change(&mut fleet, |next| next.tasks.extend(batch.chain([(TaskId(0), task(1))])));
    ledger.run(&mut fleet, 2000);
    let end = |fleet: &mut Fleet, id| {
        let phase = Phase::Ended(Ending::Succeeded);
        fleet.hosts[0].feed.push_status(TaskStatus { task: TaskId(id), phase, restarts: 0 });
    };
    for id in 1..=10 {
        end(&mut fleet, id);
        assert!(sent_digest(&mut fleet).awaited_report <= ledger.last_report, "task {id}");
        ledger.run(&mut fleet, 1000);
    }
    end(&mut fleet, 0);
    assert!(sent_digest(&mut fleet).awaited_report > ledger.last_report);
}

#[test]
fn digests_tell_of_an_agent_that_has_not_been_at_work_for_three_seconds() {
    let mut fleet = Fleet::new(1, 1);
    for (millis, blocked) in [(1000, false), (3000, false), (3050, true), (1000, false)] {
        fleet.hosts[0].feed.handle_at_work(fleet.now);
        fleet.run(millis);
        assert_eq!(sent_digest(&mut fleet).blocked, blocked, "after {millis} ms");
    }
}

#[test]
fn a_jobs_secrets_travel_and_are_held_once_however_many_of_its_tasks_a_host_has() {
    let secrets =
        BTreeMap::from([("KEY".into(), tailbound_model::Secret::new("x".repeat(60_000)))]);
    let tasks = (0..500).map(|index| {
        let desired = if index == 7 { Desired::Stop } else { Desired::Run };
        (
            TaskId(index.into()),
            TaskAssignment { index, desired, secrets: secrets.clone(), ..task(1) },
        )
    });
    let mut ledger = Ledger::default();
    ledger.change(&mut Fleet::new(1, 1), |next| next.tasks.extend(tasks));
    let bytes = tailbound_codec::encode(&ledger.assignment);
    assert!(bytes.len() < 130_000, "{} bytes", bytes.len());
    let decoded = tailbound_codec::decode::<Option<Assignment>>(&bytes).unwrap();
    assert!(decoded == ledger.assignment);
    for (assignment, copies) in [(ledger.assignment.unwrap(), 1), (decoded.unwrap(), 2)] {
        let texts = assignment.tasks.values().map(|task| task.secrets["KEY"].expose().as_ptr());
        assert_eq!(std::collections::BTreeSet::from_iter(texts).len(), copies);
    }
}

#[test]
fn digests_tell_for_how_long_an_exit_may_have_gone_unnoticed() {
    let mut fleet = Fleet::new(1, 1);
    fleet.run(1000);
    fleet.hosts[0].feed.handle_watched(
        fleet.now,
        vec![(TaskId(1), fleet.now - std::time::Duration::from_secs(1))],
    );
    fleet.run(2500);
    let unwatched = sent_digest(&mut fleet).unwatched.clone();
    assert_eq!([1, 2].map(|task| unwatched.of(TaskId(task)).as_millis()), [3500, 2500]);
}

#[test]
fn digests_carry_what_the_supervisor_has_seen() {
    let mut fleet = Fleet::new(1, 1);
    let seen = tailbound_wire::Supervised { lasted: vec![TaskId(1)], ..Default::default() };
    fleet.hosts[0].feed.handle_supervised(seen.clone());
    fleet.run(2500);
    assert_eq!(sent_digest(&mut fleet).supervised, seen);
}

#[test]
fn an_assignment_that_waits_in_a_queue_is_not_sent_again() {
    let (mut fleet, mut ledger) = (Fleet::new(1, 1), Ledger::default());
    ledger.run(&mut fleet, 5000);
    let before = fleet.assignments_sent;
    fleet.hosts[0].lag = std::time::Duration::from_secs(8);
    ledger.change(&mut fleet, |next| drop(next.tasks.insert(TaskId(1), task(1))));
    ledger.run(&mut fleet, 10_000);
    assert_eq!(held(&fleet).last(), ledger.assignment.as_ref());
    assert_eq!(fleet.assignments_sent, before);
}
