use tailbound_requests::Piece;
use tailbound_sketch::Recorder;

use super::*;

const TICK: Duration = Duration::from_millis(100);
/// A second is closed this long after its end.
const GRACE: Duration = Duration::from_millis(250);
const SENDER: Sender = Sender {
    task: TaskId(1),
    job: JobId(1),
    basis: Basis::Spans,
    settled: u64::MAX,
    share: 1.0,
    flow: Flow::Timely,
    queue: 2048,
};

/// An agent with one task. Its monotonic seconds are the fleet's.
struct Host {
    reporter: Reporter,
    now: Mono,
    busy: bool,
    /// How old a span is that arrives at each tick, if one does.
    span_age: Option<Duration>,
    covered: BTreeSet<u64>,
}

impl Host {
    /// The task had been running for `age` when the agent started.
    fn new(age: Duration) -> Self {
        let now = Mono(0) + 1000 * WINDOW;
        let mut reporter = Reporter::new(now, 1000);
        reporter.watch(SENDER.task, now - age);
        Self { reporter, now, busy: true, span_age: Some(TICK), covered: BTreeSet::new() }
    }

    fn run(&mut self, ticks: u32) {
        let second = |at: Mono| at.since(Mono(0)).as_secs();
        let mut recorder = Recorder::default();
        recorder.record(Duration::from_millis(1), false);
        for _ in 0..ticks {
            self.now = self.now + TICK;
            self.reporter.tick(self.now);
            let ended = self.span_age.map(|age| self.now - age);
            let piece = ended.map(|at| Piece { second: second(at), at, spans: recorder.summary() });
            let records = Records { by_span: Vec::from_iter(piece), ..Records::default() };
            self.reporter.add((SENDER.task, SENDER.job), &records, self.busy);
            let closed = self.reporter.close(second(self.now - GRACE), || vec![SENDER]);
            let windows = closed.iter().flat_map(|(_, windows)| windows);
            self.covered.extend(windows.filter(|it| it.measured > 0.0).map(|it| it.second));
        }
    }

    /// The flow under which a window would be closed now.
    fn flow(&self) -> Flow {
        self.reporter.weigh(SENDER).0.flow
    }
}

#[test]
fn silence_is_unmeasured_when_busy_and_idle_otherwise() {
    for (busy, flow) in [(true, Flow::Silent), (false, Flow::Timely)] {
        let mut host = Host::new(Duration::ZERO);
        (host.busy, host.span_age) = (busy, None);
        host.run(200);
        assert_eq!((host.flow(), host.covered.contains(&1010)), (flow, !busy));
        host.span_age = Some(Duration::from_secs(5));
        host.run(100);
        assert_eq!(host.flow(), Flow::Late);
    }
}

#[test]
fn an_adopted_task_is_not_covered_until_its_exporter_has_caught_up() {
    let mut host = Host::new(60 * WINDOW);
    (host.busy, host.span_age) = (false, None);
    host.run(20);
    assert_eq!(host.flow(), Flow::Broken);
    host.span_age = Some(TICK);
    host.run(5);
    assert_eq!(host.flow(), Flow::Broken);
    host.run(10);
    assert_eq!(host.flow(), Flow::Timely);
    host.run(100);
    assert_eq!(host.covered.first(), Some(&1003));
}

#[test]
fn a_new_process_does_not_cover_the_first_second_of_an_agent_that_follows_another() {
    for (follows, first) in [(false, 1000), (true, 1001)] {
        let mut host = Host::new(Duration::ZERO);
        if follows {
            host.reporter.follow_another();
        }
        host.run(100);
        assert_eq!(host.covered.first(), Some(&first));
    }
}

#[test]
fn only_a_brief_pause_of_the_agent_is_trusted_to_have_lost_no_spans() {
    for (seconds, flow) in [(2, Flow::Late), (6, Flow::Broken)] {
        let mut host = Host::new(Duration::ZERO);
        host.run(50);
        host.now = host.now + seconds * WINDOW;
        host.run(5);
        assert_eq!(host.flow(), flow);
        host.run(100);
        assert_eq!(host.flow(), Flow::Timely);
    }
}

#[test]
fn the_second_in_which_the_agent_wakes_is_still_in_doubt_when_it_closes() {
    for woken_after in (10..1000).step_by(30).map(Duration::from_millis) {
        let mut host = Host::new(Duration::ZERO);
        host.run(50);
        let second = host.now + 2 * WINDOW;
        host.now = second + woken_after - TICK;
        while host.now < second + WINDOW + GRACE {
            host.run(1);
        }
        assert_eq!(host.flow(), Flow::Late, "{woken_after:?}");
    }
}

#[test]
fn after_a_step_of_fleet_time_it_closes_the_seconds_that_it_lives_and_no_others() {
    for step in [-600, -45, -5, 5, 45, 90] {
        let (mut reporter, mut closed) = (Reporter::new(Mono(0), 1000), Vec::new());
        for tenth in 1..=200 {
            reporter.tick(Mono(tenth * 100_000_000));
            let open =
                (1000 + tenth / 10).saturating_add_signed(if tenth > 105 { step } else { 0 });
            closed.extend(reporter.close(open, Vec::new).into_iter().map(|(second, _)| second));
        }
        let after = (1010..1020u64).map(|second| second.saturating_add_signed(step));
        assert_eq!(closed, Vec::from_iter((1000..1010).chain(after)), "{step} s");
    }
}
