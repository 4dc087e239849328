//! What the simulator cannot see, since its clock stands still during a turn, and repeats.

use std::{cell::Cell, iter::empty, time::Duration};

use tailbound_feed::Request as FromHost;
use tailbound_lanes::{AdmissionLane, BatchLane, Outlook, Reply, Write};
use tailbound_ledger::{
    AccessChange, Conflict, Draft, Ledger, Outcome, Refusal, RequestKey, Role, Token,
};
use tailbound_model::{Incarnation, Memory, Millicores, Mono, Resources, Secret, UnixMillis};
use tailbound_planner::{Fleet, Request, Tenure};
use tailbound_wire::{Hello, Report};

/// A leader whose clock moves on by `step` whenever it is read.
#[derive(Default)]
struct Leader {
    ledger: Ledger,
    now: Cell<Mono>,
    step: Duration,
}

impl Outlook for Leader {
    fn ledger(&self) -> Ledger {
        self.ledger.clone()
    }

    fn fleet(&self) -> Fleet {
        Fleet::default()
    }

    fn now(&self) -> Mono {
        self.now.replace(self.now.get() + self.step)
    }

    fn wall(&self) -> UnixMillis {
        UnixMillis(0)
    }
}

impl Leader {
    fn tenure(&self) -> Tenure {
        Tenure::begin(&self.ledger, self.now())
    }

    fn commit(&mut self, draft: Option<Draft>) -> Vec<Outcome> {
        self.ledger.apply(self.ledger.version().index + 1, &draft.unwrap().finish())
    }
}

fn write(client: u128) -> Write<u128> {
    let request =
        Request::Access(AccessChange::SetSecret("name".parse().unwrap(), Secret::new("value")));
    Write::new(request, None, Some(RequestKey { id: client, fingerprint: 0 }), client)
}

fn clients(writes: &[Write<u128>]) -> Vec<u128> {
    writes.iter().map(|write| write.client).collect()
}

#[test]
fn a_slow_turn_plans_one_write_and_leaves_the_rest_unclaimed() {
    let leader = Leader { step: Duration::from_millis(10), ..Leader::default() };
    let (mut lane, mut queue) = (AdmissionLane::begin(leader.tenure(), 1), (1..=3).map(write));
    assert_eq!(clients(&lane.plan(&leader, queue.by_ref(), empty()).waiting), [1]);
    assert_eq!(queue.count(), 2);
}

#[test]
fn turns_take_more_writes_for_as_long_as_some_are_left_waiting() {
    let leader = Leader { step: Duration::from_millis(2), ..Leader::default() };
    let mut lane = AdmissionLane::begin(leader.tenure(), 1);
    let mut taken = |arrived| lane.plan(&leader, (0..arrived).map(write), empty()).waiting.len();
    let crowded = [100; 5].map(&mut taken);
    assert!(crowded[3] >= 4 * crowded[0] && crowded[4] == crowded[3], "{crowded:?}");
    assert_eq!([1, 100].map(taken), [1, crowded[0]]);
}

#[test]
fn a_burst_of_large_writes_is_shared_between_entries_and_one_of_small_writes_is_not() {
    for (bytes, writes_per_entry) in [(10, 900), (60_000, 18)] {
        let mut leader = Leader::default();
        let mut lane = AdmissionLane::begin(leader.tenure(), 1);
        let secret =
            AccessChange::SetSecret("name".parse().unwrap(), Secret::new("x".repeat(bytes)));
        let write = |client| Write::new(Request::Access(secret.clone()), None, None, client);
        let (mut queue, mut answered) = ((0..900).map(write), Vec::new());
        while answered.len() < 900 {
            let turn = lane.plan(&leader, queue.by_ref(), empty());
            assert_eq!(turn.waiting.len(), writes_per_entry);
            answered.extend(lane.settle(turn.waiting, leader.commit(turn.draft)));
        }
        assert!(answered.iter().filter(|it| it.1.is_ok()).map(|it| it.0).eq(0..900));
    }
}

#[test]
fn a_write_that_met_a_conflict_goes_first_unless_it_is_withdrawn() {
    let leader = Leader::default();
    let mut lane = AdmissionLane::begin(leader.tenure(), 1);
    let turn = lane.plan(&leader, (1..=2).map(write), empty());
    assert!(lane.settle(turn.waiting, vec![Outcome::Conflict(Conflict::Premise); 2]).is_empty());
    assert_eq!(lane.withdraw(|&client| client == 1), [1]);
    assert_eq!(clients(&lane.plan(&leader, [write(3)].into_iter(), empty()).waiting), [2, 3]);
}

#[test]
fn a_repeated_write_gets_its_first_answer_without_an_entry() {
    let mut leader = Leader::default();
    let mut lane = AdmissionLane::begin(leader.tenure(), 1);
    let first = lane.plan(&leader, [write(1)].into_iter(), empty());
    let answers = lane.settle(first.waiting, leader.commit(first.draft));
    let repeat = lane.plan(&leader, [write(1)].into_iter(), empty());
    assert!(repeat.draft.is_none() && answers[0].1.is_ok());
    assert_eq!(repeat.replies, answers);
}

#[test]
fn a_repeat_waits_until_its_first_attempt_has_committed() {
    let mut leader = Leader::default();
    let mut lane = AdmissionLane::begin(leader.tenure(), 1);
    let first = lane.plan(&leader, [write(1), write(1)].into_iter(), empty());
    assert_eq!(clients(&first.waiting), [1]);
    let answers = lane.settle(first.waiting, leader.commit(first.draft));
    assert_eq!(lane.plan(&leader, empty(), empty()).replies, answers);
}

#[test]
fn a_write_behind_the_revocation_of_its_token_is_refused_once_that_has_committed() {
    let mut leader = Leader::default();
    let mut lane = AdmissionLane::begin(leader.tenure(), 1);
    let change = |change| Write::new(Request::Access(change), None, None, 0);
    let token = Token {
        name: "ci".into(),
        role: Role::Deployer,
        created: UnixMillis(0),
        expires: None,
        team: None,
    };
    let made =
        lane.plan(&leader, [change(AccessChange::AddToken([7; 32], token))].into_iter(), empty());
    leader.commit(made.draft);

    let [mut before, mut after] = [write(1), write(2)];
    (before.token, after.token) = (Some([7; 32]), Some([7; 32]));
    let writes = [before, change(AccessChange::RevokeToken("ci".into())), after];
    let turn = lane.plan(&leader, writes.into_iter(), empty());
    assert_eq!((clients(&turn.waiting), turn.replies), (vec![1, 0], vec![]));
    leader.commit(turn.draft);
    let turn = lane.plan(&leader, empty(), empty());
    assert!(turn.draft.is_none());
    assert_eq!(turn.replies, [(2, Err(Refusal::Revoked))]);
}

fn hello(start: u64) -> FromHost {
    FromHost::Hello(Hello {
        host: "h1".parse().unwrap(),
        incarnation: Incarnation(start),
        address: "127.0.0.1".into(),
        capacity: Resources { cpu: Millicores(1000), memory: Memory::mib(1024) },
        labels: Default::default(),
        threads_per_core: None,
        missing_controls: vec![],
        virtio: false,
        version: tailbound_model::cluster_version::LATEST,
        router_port: 0,
        may_be_copy: false,
        alive: Some(Default::default()),
    })
}

/// The first report of a start that holds the newest assignment.
fn report(start: u64, ledger: &Ledger) -> FromHost {
    let (host, incarnation) = ("h1".parse().unwrap(), Incarnation(start));
    let report = Report {
        host,
        incarnation,
        sequence: 1,
        tasks: vec![],
        notices: vec![],
        strays: None,
        cpu_times: Vec::new(),
        seals: Vec::new(),
    };
    FromHost::Report(report, ledger.version())
}

fn serve(leader: &mut Leader, lane: &mut BatchLane, request: FromHost) -> Vec<Reply> {
    let turn = lane.plan(leader, [request].into_iter());
    assert_eq!(turn.replies, []);
    let outcomes = turn.draft.map(|draft| leader.commit(Some(draft))).unwrap_or_default();
    BatchLane::settle(turn.waiting, &outcomes, &leader.ledger)
}

#[test]
fn a_report_is_confirmed_once_it_is_committed_and_again_without_an_entry() {
    let mut leader = Leader::default();
    let mut lane = BatchLane::begin(leader.tenure(), 1, leader.now());
    assert_eq!(serve(&mut leader, &mut lane, hello(7)), []);
    let report = report(7, &leader.ledger);
    let confirmed = [Reply::Confirm("h1".parse().unwrap(), Incarnation(7), 1)];
    assert_eq!(serve(&mut leader, &mut lane, report.clone()), confirmed);
    let repeat = lane.plan(&leader, [report].into_iter());
    assert!(repeat.draft.is_none());
    assert_eq!(repeat.replies, confirmed);
}

#[test]
fn a_dead_start_that_is_registered_again_does_not_get_its_old_reports_in() {
    let mut leader = Leader::default();
    let mut lane = BatchLane::begin(leader.tenure(), 1, leader.now());
    serve(&mut leader, &mut lane, hello(7));
    let delayed = report(7, &leader.ledger);
    for request in [hello(8), hello(7), delayed] {
        assert_eq!(serve(&mut leader, &mut lane, request), []);
    }
    assert_eq!(leader.ledger.host_named("h1").unwrap().report_sequence, 0);
}
