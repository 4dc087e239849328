use std::sync::Arc;

use tailbound_model::{Incarnation, JobId, Millicores, Probe, Template};
use tailbound_wire::{Phase, VolumeUse};

use super::*;

mod addresses;
mod room;
mod standby;
mod stopping;

const DRAIN: Duration = Duration::from_secs(6);
/// Room for one task of the default size, and not for two.
const MEMORY: Memory = Memory::mib(1000);
const ONE: TaskId = TaskId(1);

#[derive(Default)]
struct Weather {
    objection: Option<String>,
    breaching: Option<JobId>,
    ports: BTreeMap<TaskId, Vec<u16>>,
    /// How many ports the host has, if they can run out.
    port_range: Option<usize>,
    throttling: bool,
    exited: bool,
    outlived_command: bool,
}

impl Conditions for Weather {
    fn objection(&self, minds: &dyn Fn(JobId) -> bool) -> Option<String> {
        self.objection.clone().or(self.breaching.filter(|job| minds(*job)).map(|_| "hot".into()))
    }

    fn ports(&self, task: TaskId) -> Vec<u16> {
        self.ports.get(&task).cloned().unwrap_or_default()
    }

    fn free_ports(&self, most: usize) -> usize {
        self.port_range.map_or(most, |all| most.min(all - self.ports.len()))
    }

    fn has_spans(&self, _: TaskId) -> bool {
        false
    }

    fn is_throttling(&self) -> bool {
        self.throttling
    }

    fn has_exited(&self, _: TaskId) -> bool {
        self.exited
    }

    fn has_outlived_command(&self, _: TaskId) -> bool {
        self.outlived_command
    }
}

struct Host {
    life: Lifecycle,
    now: Mono,
    weather: Weather,
    epoch: u64,
    roll_call: u64,
    version: u64,
    memos: BTreeMap<TaskId, Memo>,
}

fn task(class: Class, batch: bool) -> TaskAssignment {
    TaskAssignment {
        job: JobId(1),
        job_name: "job".parse().unwrap(),
        index: 0,
        count: 1,
        batch,
        timeout: None,
        volume: None,
        user: None,
        load_test: None,
        cpu: Millicores(1000),
        template: Arc::new(Template { class, ..Template::new(vec!["run".into()]) }),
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

fn stopped(task: &TaskAssignment) -> TaskAssignment {
    TaskAssignment { desired: Desired::Stop, ..task.clone() }
}

fn with_check(mut task: TaskAssignment, purpose: Purpose) -> TaskAssignment {
    let (interval, timeout) = (Duration::from_secs(1), Duration::from_secs(1));
    let check = Some(Check {
        probe: Probe::Tcp,
        port: None,
        interval,
        timeout,
        failures: 2,
        external: false,
    });
    let template = Arc::make_mut(&mut task.template);
    *(if purpose == Purpose::Ready { &mut template.ready } else { &mut template.live }) =
        check.map(Box::new);
    task
}

impl Host {
    fn new() -> Self {
        let life = Lifecycle::new(MEMORY, DRAIN);
        Self {
            life,
            now: Mono(1),
            weather: Weather::default(),
            epoch: 0,
            roll_call: 0,
            version: 0,
            memos: BTreeMap::new(),
        }
    }

    /// A host on which `task` has just begun to run.
    fn running(task: &TaskAssignment) -> Self {
        let mut host = Self::new();
        assert_eq!(host.assign(&[task]), "1 launch");
        host.started(1);
        host
    }

    /// The same host under a new agent.
    fn restart(&mut self) {
        self.life = Lifecycle::new(MEMORY, DRAIN);
        self.memos.iter().for_each(|(id, memo)| self.life.adopt(*id, memo.clone()));
    }

    /// Assigns tasks with ids from 1.
    fn assign(&mut self, tasks: &[&TaskAssignment]) -> String {
        self.assign_from(1, tasks)
    }

    fn assign_from(&mut self, first: u64, tasks: &[&TaskAssignment]) -> String {
        self.version += 1;
        self.life.handle_assignment(Assignment {
            removals: Vec::new(),
            sources: Vec::new(),
            version: Version { epoch: self.epoch, index: self.version },
            incarnation: Incarnation(1),
            tasks: (first..).map(TaskId).zip(tasks.iter().copied().cloned()).collect(),
            roll_call: self.roll_call,
            freeze_batch: false,
            router_key: None,
            volume_disk: None,
        });
        self.wait(0)
    }

    fn started(&mut self, attempt: u32) -> String {
        let process = Process { pid: 9, started: self.now, ports: Ports::default() };
        self.life.handle_running(self.now, ONE, attempt, process);
        self.wait(0)
    }

    fn exited(&mut self, attempt: u32, exit: Exit, out_of_memory: bool) -> String {
        self.life.handle_exit(self.now, ONE, attempt, exit);
        let before = self.wait(0);
        assert!(before.contains("reap") && !before.contains("Ended"), "{before}");
        self.life.handle_emptied(self.now, ONE, out_of_memory);
        self.wait(0)
    }

    fn answer(&mut self, purpose: Purpose, reply: Reply) -> String {
        self.life.handle_answer(self.now, ONE, 1, Answer { purpose, reply });
        self.wait(0)
    }

    /// Lets time pass, and returns a transcript of the actions.
    fn wait(&mut self, millis: u64) -> String {
        self.now = self.now + Duration::from_millis(millis);
        let mut said = Vec::new();
        for (id, action) in self.life.advance(self.now, &self.weather) {
            let text = match action {
                Action::Remember(memo) => {
                    self.memos.insert(id, *memo);
                    continue;
                }
                Action::Launch { .. } => "launch".into(),
                Action::Release { .. } => "release".into(),
                Action::Probe { purpose, .. } => format!("probe {purpose:?}"),
                Action::Terminate { main: None } => "terminate the rest".into(),
                Action::Terminate { .. } => "terminate".into(),
                Action::Kill { .. } => "kill".into(),
                Action::Report(status) => match status.phase {
                    Phase::Running { trouble: Some(trouble), .. } => trouble,
                    Phase::Running { ready, .. } => if ready { "ready" } else { "unready" }.into(),
                    phase => format!("{phase:?}"),
                },
                action => format!("{action:?}").to_lowercase(),
            };
            said.push(format!("{id} {text}"));
        }
        said.join(", ")
    }
}

#[test]
fn a_batch_result_is_reported_once_and_never_rerun_even_by_the_next_agent() {
    let batch = task(Class::BestEffort, true);
    let mut host = Host::running(&batch);
    assert_eq!(host.exited(1, Exit::Code(0), false), "1 Ended(Succeeded)");
    assert_eq!(host.assign(&[&batch]) + &host.wait(60_000), "");

    host.restart();
    assert_eq!(host.exited(1, Exit::Code(0), false), "");
    assert_eq!(host.assign(&[&batch]), "1 Ended(Succeeded)");
    assert_eq!(host.assign(&[]), "1 forget");
}

#[test]
fn an_evicted_task_that_exits_cleanly_is_no_success_even_across_a_restart() {
    let batch = task(Class::BestEffort, true);
    let mut host = Host::running(&batch);
    host.life.handle_eviction(host.now, ONE, "noisy".into());
    assert_eq!(host.wait(0), "1 terminate");
    host.restart();
    host.exited(1, Exit::Code(0), false);
    assert_eq!(host.assign(&[&batch]), r#"1 Ended(Evicted("noisy"))"#);
}

#[test]
fn committed_work_is_never_evicted() {
    let mut host = Host::running(&task(Class::Reserved, false));
    host.life.handle_eviction(host.now, ONE, "noisy".into());
    assert_eq!(host.wait(60_000), "");
}

#[test]
fn an_unseen_exit_costs_no_retry_and_an_oom_kill_is_named() {
    let batch = task(Class::BestEffort, true);
    assert!(Host::running(&batch).exited(1, Exit::Unseen, false).contains("Evicted"));
    let said = Host::running(&batch).exited(1, Exit::Signal(9), true);
    assert!(said.contains("Failed(\"out of memory") && said.contains("512 MiB"), "{said}");
}

#[test]
fn backoff_doubles_up_to_a_limit_and_starts_afresh_after_a_stable_run() {
    let mut host = Host::running(&task(Class::Reserved, false));
    let waits = [250, 500, 1000, 2000, 4000, 8000, 16_000, 30_000, 30_000, 250];
    for (attempt, wait) in (1..).zip(waits) {
        host.wait(if attempt == 10 { 60_000 } else { 0 });
        assert!(host.exited(attempt, Exit::Code(3), false).contains("exited with code 3"));
        assert_eq!(host.wait(wait - 1), "");
        assert_eq!(host.wait(1), "1 launch");
        assert_eq!(host.started(attempt + 1), "1 ready");
    }
}

#[test]
fn a_stop_withdraws_then_drains_then_terminates_then_kills() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    assert_eq!(host.assign(&[&stopped(&service)]), "1 probe Listening, 1 unready");
    assert_eq!(host.answer(Purpose::Listening, Reply::Passed) + &host.wait(5999), "");
    assert_eq!(host.wait(1), "1 terminate");
    assert_eq!(host.wait(9999), "");
    assert_eq!(host.wait(1), "1 kill");
    assert_eq!(host.exited(1, Exit::Signal(9), false), "1 Ended(Stopped)");
}

#[test]
fn a_replica_that_does_not_listen_needs_no_drain_and_its_children_keep_their_time() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.assign(&[&stopped(&service)]);
    assert_eq!(host.answer(Purpose::Listening, Reply::Refused), "1 terminate");
    host.life.handle_exit(host.now, ONE, 1, Exit::Signal(15));
    assert_eq!(host.wait(0), "1 terminate the rest, 1 reap");
    assert_eq!(host.wait(9999), "1 reap");
    assert_eq!(host.wait(1), "1 kill, 1 reap");
}

#[test]
fn an_agent_restart_does_not_cut_a_drain_short() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.assign(&[&stopped(&service)]);
    host.restart();
    assert_eq!(host.started(1) + &host.wait(5999), "1 probe Listening");
    assert_eq!(host.wait(1), "1 terminate");
}

#[test]
fn a_task_that_never_started_is_reported_stopped_at_once() {
    let never = stopped(&task(Class::Guaranteed, false));
    assert_eq!(Host::new().assign(&[&never]), "1 Ended(Stopped)");
}

#[test]
fn guaranteed_work_waits_for_healthy_measurements_but_its_restart_does_not() {
    let mut host = Host::new();
    host.weather.objection = Some("stale".into());
    let said = host.assign(&[&task(Class::Guaranteed, false)]);
    assert_eq!(said, r#"1 Declined { reason: "stale" }"#);
    assert_eq!((host.wait(9000), host.life.settled()), (String::new(), None));
    host.weather.objection = None;
    assert_eq!(host.wait(0), "1 launch");
    assert_eq!(host.started(1), "1 probe Ready, 1 unready");
    assert_eq!(host.answer(Purpose::Ready, Reply::Passed), "1 ready");

    host.weather.objection = Some("stale".into());
    host.exited(1, Exit::Code(1), false);
    assert_eq!(host.wait(250), "1 launch");
    host.started(2);
    assert_eq!(host.wait(4999), "");
    assert_eq!(host.wait(1), "1 ready");
}

#[test]
fn displaced_batch_work_is_gone_before_guaranteed_work_starts() {
    let batch = task(Class::BestEffort, true);
    let mut host = Host::running(&batch);
    assert_eq!(host.assign(&[&stopped(&batch), &task(Class::Guaranteed, false)]), "1 terminate");
    assert!(host.wait(2000).starts_with("2 Backoff"));
    assert_eq!(host.wait(7999), "");
    assert_eq!(host.wait(1), "1 kill");
    assert_eq!(host.exited(1, Exit::Signal(9), false), "2 launch, 1 Ended(Stopped)");
}

#[test]
fn committed_work_does_not_wait_for_memory_that_it_does_not_need() {
    let (batch, mut small) = (task(Class::BestEffort, true), task(Class::Reserved, false));
    Arc::make_mut(&mut small.template).memory = Memory::mib(400);
    assert_eq!(Host::running(&batch).assign(&[&stopped(&batch), &small]), "2 launch, 1 terminate");
}

#[test]
fn an_evicted_task_has_its_whole_time_to_save_unless_it_is_filling_the_disk() {
    let mut host = Host::running(&task(Class::BestEffort, true));
    host.life.handle_eviction(host.now, ONE, "noisy".into());
    assert_eq!(host.wait(0) + &host.wait(5000), "1 terminate");
    host.life.handle_eviction(host.now, ONE, "still noisy".into());
    assert_eq!(host.wait(3999), "");
    host.life.handle_overflow(host.now, ONE, "too big".into(), true);
    assert_eq!(host.wait(1000), "1 kill");
}

#[test]
fn a_kill_for_the_hosts_lack_of_memory_is_not_blamed_on_the_task() {
    let reached = Reached { killed: 1, lack: crate::Lack::Hosts, refused: 0 };
    for (task, end) in
        [(task(Class::BestEffort, true), "Evicted"), (task(Class::Reserved, false), "Backoff")]
    {
        let mut host = Host::running(&task);
        host.life.handle_limits(host.now, ONE, reached);
        let said = host.exited(1, Exit::Signal(9), true);
        assert!(said.contains(end) && said.contains("its host ran out of memory"), "{said}");
        assert!(!said.contains("raise"), "{said}");
    }
}

#[test]
fn a_kill_for_an_unknown_lack_of_memory_blames_nobody() {
    let mut host = Host::running(&task(Class::BestEffort, true));
    let reached = Reached { killed: 1, lack: crate::Lack::Unknown, refused: 0 };
    host.life.handle_limits(host.now, ONE, reached);
    let said = host.exited(1, Exit::Signal(9), true);
    assert!(said.contains("Evicted") && said.contains("or for its host's lack"), "{said}");
}

#[test]
fn any_oom_kill_fails_a_batch_task_even_if_its_agent_dies_on_removing_its_group() {
    let batch = task(Class::BestEffort, true);
    assert!(Host::running(&batch).exited(1, Exit::Code(0), true).contains("Failed(\"out of mem"));

    let mut host = Host::running(&batch);
    host.life.handle_limits(host.now, ONE, Reached { killed: 1, ..Reached::default() });
    assert_eq!(host.wait(0), "1 terminate");
    host.restart();
    host.exited(1, Exit::Code(0), false);
    assert!(host.assign(&[&batch]).contains("Failed(\"out of memory"));
}

#[test]
fn a_host_with_an_obstacle_restarts_replicas_and_takes_no_new_task() {
    let (service, batch) = (task(Class::Reserved, false), task(Class::BestEffort, true));
    let mut host = Host::running(&service);
    host.life.handle_obstacle(Some("full".into()));
    assert_eq!(host.assign(&[&service, &service, &batch]), r#"2 Declined { reason: "full" }"#);
    host.exited(1, Exit::Code(1), false);
    assert_eq!(host.wait(1000), r#"1 launch, 3 Ended(Evicted("full"))"#);
    host.life.handle_obstacle(None);
    assert_eq!(host.wait(0), "2 launch");
}

#[test]
fn a_batch_task_that_its_host_hindered_costs_no_retry_and_goes_back_after_a_pause() {
    let mut host = Host::running(&task(Class::BestEffort, true));
    assert_eq!(host.exited(1, Exit::Hindered("no port".into()), false), "");
    assert_eq!(host.wait(1000), r#"1 Ended(Evicted("no port"))"#);
}

#[test]
fn stuck_best_effort_launches_do_not_hold_up_committed_ones() {
    let (batch, reserved) = (task(Class::BestEffort, true), task(Class::Reserved, false));
    let mut host = Host::new();
    let said = host.assign(&[&batch, &batch, &batch, &batch, &batch, &reserved]);
    assert_eq!(said, "6 launch, 1 launch, 2 launch, 3 launch, 4 launch");
    assert_eq!(host.wait(1000), "5 launch");
}

#[test]
fn readiness_follows_the_check_and_survives_an_agent_restart() {
    let service = with_check(task(Class::Reserved, false), Purpose::Ready);
    let mut host = Host::running(&service);
    assert_eq!(host.answer(Purpose::Ready, Reply::Refused), "");
    assert_eq!(host.wait(200), "1 probe Ready");
    assert_eq!(host.answer(Purpose::Ready, Reply::Passed), "1 ready");

    host.restart();
    assert_eq!(host.started(1), "1 probe Ready");
    assert_eq!(host.assign(&[&service]), "1 ready");
    assert_eq!(host.answer(Purpose::Ready, Reply::TimedOut), "");
    assert_eq!(host.wait(1000), "1 probe Ready");
    assert_eq!(host.answer(Purpose::Ready, Reply::TimedOut), "1 unready");
}

#[test]
fn a_ready_check_that_keeps_failing_says_why_and_seldom_changes_its_word() {
    let mut host = Host::running(&with_check(task(Class::Reserved, false), Purpose::Ready));
    let mut said = Vec::new();
    for second in 0..30 {
        said.push(host.answer(Purpose::Ready, Reply::Failed(format!("answered {second}"))));
        host.wait(1000);
    }
    said.retain(|text| !text.is_empty());
    assert_eq!(said, [5, 25].map(|at| format!("1 its `ready` check fails: answered {at}")));
    assert_eq!(host.answer(Purpose::Ready, Reply::Passed), "1 ready");
}

#[test]
fn a_services_killed_workers_are_told_as_they_double_and_do_not_end_it() {
    let mut host = Host::running(&task(Class::Reserved, false));
    let mut told = Vec::new();
    for killed in 0..=9 {
        host.life.handle_limits(host.now, ONE, Reached { killed, ..Reached::default() });
        told.extend(host.wait(1000).starts_with("1 out of memory").then_some(killed));
    }
    assert_eq!(told, [1, 2, 4, 8]);
    assert!(host.exited(1, Exit::Code(3), true).contains("exited with code 3; out of memory"));
    host.wait(250);
    assert_eq!(host.started(2), "1 ready");
}

#[test]
fn an_attempt_that_outlives_its_timeout_fails_even_if_it_then_exits_cleanly() {
    let timeout = Some(Duration::from_secs(30));
    let mut host = Host::running(&TaskAssignment { timeout, ..task(Class::BestEffort, true) });
    assert!(!host.life.is_at_rest());
    assert_eq!(host.wait(29_999), "");
    assert_eq!(host.wait(1), "1 terminate");
    assert!(host.exited(1, Exit::Code(0), false).contains("Failed(\"timed out"));
}

#[test]
fn liveness_spares_a_starting_or_throttled_task() {
    let mut host = Host::running(&with_check(task(Class::BestEffort, false), Purpose::Live));
    for second in 0..60 {
        host.weather.throttling = second >= 20;
        assert_eq!(host.answer(Purpose::Live, Reply::TimedOut), "");
        assert_eq!(host.wait(1000), "1 probe Live");
    }
    host.weather.throttling = false;
    for _ in 0..2 {
        assert_eq!(host.answer(Purpose::Live, Reply::TimedOut), "");
        host.wait(1000);
    }
    assert_eq!(host.answer(Purpose::Live, Reply::Refused), "1 terminate, 1 unready");
    assert!(host.exited(1, Exit::Signal(15), false).contains("failed its `live` check 2 times"));
}

#[test]
fn a_new_agent_changes_nothing_until_its_first_assignment() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.restart();
    assert_eq!(host.started(1) + &host.wait(600_000), "");
    host.exited(1, Exit::Code(1), false);
    assert_eq!(host.wait(600_000), "");
    assert_eq!(host.assign(&[&service]), "1 launch");
}

#[test]
fn an_older_assignment_is_ignored() {
    let mut host = Host::running(&task(Class::Reserved, false));
    host.assign(&[&task(Class::Reserved, false)]);
    host.version = 0;
    assert_eq!(host.assign(&[]), "");
}

#[test]
fn an_id_that_was_given_to_other_work_starts_only_once_the_old_task_is_gone() {
    let batch = task(Class::BestEffort, true);
    let mut host = Host::running(&batch);
    assert_eq!(host.assign(&[&TaskAssignment { job: JobId(2), ..batch }]), "1 terminate");
    assert_eq!(host.exited(1, Exit::Code(0), false), "1 forget");
    assert_eq!(host.wait(0), "1 launch");
}

#[test]
fn a_host_is_at_rest_only_while_time_alone_can_make_nothing_due() {
    let plain = task(Class::Reserved, false);
    let mut host = Host::running(&plain);
    assert!(host.life.is_at_rest());
    assert_eq!(host.wait(3_600_000), "");
    host.exited(1, Exit::Code(1), false);
    assert!(!host.life.is_at_rest(), "a restart is to come");

    let mut host = Host::running(&plain);
    host.assign(&[&stopped(&plain)]);
    assert!(!host.life.is_at_rest(), "a signal is to come");
    assert!(!Host::running(&with_check(plain, Purpose::Live)).life.is_at_rest());
    assert!(!Host::running(&task(Class::Guaranteed, false)).life.is_at_rest());
}

#[test]
fn restored_servers_hear_again_of_an_end_that_only_the_old_ones_confirmed() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.assign(&[&stopped(&service)]);
    host.wait(DRAIN.as_millis() as u64);
    let ended = host.exited(1, Exit::Signal(15), false);
    assert!(ended.contains("Ended") && host.assign(&[&stopped(&service)]).is_empty(), "{ended}");
    host.epoch += 1;
    assert_eq!(host.assign(&[&service]), ended);
}

fn with_volume(held: bool) -> TaskAssignment {
    let id = "job.0.7".parse().unwrap();
    let volume = Some(VolumeUse {
        id,
        must_exist: true,
        moved_from: Vec::new(),
        held,
        source: None,
        evidence: Default::default(),
    });
    TaskAssignment { volume, ..task(Class::Reserved, false) }
}

#[test]
fn a_held_volume_stops_no_process_and_lets_none_start() {
    let mut host = Host::new();
    assert!(host.assign(&[&with_volume(true)]).contains("volume resume"));
    assert!(host.wait(60_000).is_empty() && host.life.settled().is_some());
    assert_eq!(host.assign(&[&with_volume(false)]), "1 launch");
    host.started(1);
    assert_eq!(host.assign(&[&with_volume(true)]), "");
    assert!(host.exited(1, Exit::Code(1), false).contains("volume resume"));
    assert_eq!(host.wait(60_000), "");
    assert_eq!(host.assign(&[&with_volume(false)]), "1 launch");
}

#[test]
fn a_replica_that_waits_for_its_earlier_copy_says_so() {
    let replica = with_volume(false);
    let mut host = Host::running(&replica);
    let said = host.assign(&[&stopped(&replica), &replica]);
    assert!(said.contains("2 Backoff { reason: \"it waits for its earlier copy"), "{said}");
    assert!(host.life.settled().is_some());
    assert_eq!(host.exited(1, Exit::Code(0), false), "1 Ended(Stopped), 2 launch");
}

#[test]
fn a_replica_that_may_run_elsewhere_is_kept_but_not_started() {
    let replica = task(Class::Reserved, false);
    let moved = TaskAssignment { may_have_moved: true, ..replica.clone() };
    let withheld = format!("1 {:?}", Phase::Backoff { reason: Phase::MAY_RUN_ELSEWHERE.into() });
    assert_eq!(Host::new().assign(&[&moved]), withheld);
    let replaced = TaskAssignment { is_replaced: true, ..replica.clone() };
    for (assigned, restarts) in [(moved, true), (replaced, false)] {
        let mut host = Host::running(&replica);
        assert_eq!(host.assign(&[&assigned]), "");
        // A reboot, of which its host learns before it hears the servers.
        let mut host = Host::running(&replica);
        host.restart();
        let said = host.exited(1, Exit::Unseen, false) + &host.wait(1000);
        let said = said + &host.assign(&[&assigned]) + &host.wait(1000);
        assert_eq!((said.contains("launch"), said.contains(&withheld)), (restarts, !restarts));
    }
}

#[test]
fn restored_servers_hear_that_a_replica_whose_launch_is_under_way_has_no_process() {
    let (service, mut host) = (task(Class::Reserved, false), Host::new());
    assert_eq!(host.assign(&[&service]), "1 launch");
    host.epoch += 1;
    assert!(host.assign(&[&service]).contains("Starting"));
    assert_eq!(host.assign(&[&service]), "");
}

#[test]
fn a_roll_call_has_every_task_and_the_strays_reported_again() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    let strays = |host: &mut Host| host.life.take_strays().map(|it| it.count);
    assert_eq!([strays(&mut host), strays(&mut host)], [Some(0), None]);
    assert_eq!(host.assign(&[&service]), "");
    host.roll_call += 1;
    assert_ne!(host.assign(&[&service]), "");
    assert_eq!(strays(&mut host), Some(0));
    host.assign(&[]);
    assert_eq!(strays(&mut host), Some(1));
    let under = Version { epoch: host.epoch, index: host.version };
    assert_eq!(host.life.supervised().strays, Some((under, [service.job_name].into())));
    host.exited(1, Exit::Code(0), false);
    assert_eq!(strays(&mut host), Some(0));
    assert_eq!(host.life.supervised().strays, None);
}

#[test]
fn a_replica_has_lasted_only_if_it_was_watched_for_ten_seconds_of_its_last_life() {
    let mut host = Host::running(&task(Class::Reserved, false));
    let lives = [(9100, 900, true), (8000, 0, false), (10_000, 5000, true), (9500, 5000, false)];
    for (attempt, (watched, unwatched, has_lasted)) in (1..).zip(lives) {
        host.wait(watched);
        host.life.handle_watched(host.now);
        host.wait(unwatched);
        host.exited(attempt, Exit::Code(1), false);
        assert_eq!(host.wait(30_000), "1 launch");
        host.started(attempt + 1);
        assert_eq!(host.life.supervised().lasted.contains(&ONE), has_lasted, "life {attempt}");
    }
}

#[test]
fn a_hello_names_an_adopted_replica_only_while_its_process_lives() {
    let mut host = Host::running(&task(Class::Reserved, false));
    let alive = host.life.alive();
    assert!(alive[&ONE].ready);
    host.restart();
    assert!(host.life.alive().is_empty());
    host.started(1);
    assert_eq!(host.life.alive(), alive);
    host.exited(1, Exit::Unseen, false);
    assert!(host.life.alive().is_empty());
}

#[test]
fn a_host_knows_that_a_task_never_ran_unless_it_may_have_lost_the_record() {
    let batch = task(Class::BestEffort, true);
    let (mut host, stopped) = (Host::new(), stopped(&batch));
    host.assign(&[&stopped, &batch]);
    host.life.handle_obstacle(Some("full".into()));
    host.assign(&[&stopped, &batch, &batch, &stopped]);
    assert_eq!(
        [1, 2, 3, 4].map(|id| host.life.has_never_run(TaskId(id))),
        [false, false, true, true]
    );
}

#[test]
fn only_a_programs_own_failures_after_a_spell_of_work_count_as_crashes() {
    let mut host = Host::running(&task(Class::Reserved, false));
    let lives = [
        (2, Exit::Code(1), None),
        (12, Exit::Code(1), Some(&1)),
        (12, Exit::Signal(9), Some(&1)),
        (12, Exit::Signal(11), Some(&2)),
        (70, Exit::Code(1), Some(&3)),
        (12, Exit::Code(0), None),
        (12, Exit::Code(124), None),
    ];
    for (attempt, (seconds, exit, crashes)) in (1..).zip(lives) {
        host.wait(seconds * 1000);
        host.life.handle_watched(host.now);
        host.exited(attempt, exit, false);
        assert_eq!(host.wait(30_000), "1 launch");
        host.started(attempt + 1);
        assert_eq!(host.life.supervised().crashes.get(&ONE), crashes, "life {attempt}");
    }
}
