//! Stops and time limits while the agent is held up, replaced or going down.

use super::*;

/// A replica whose main process has just been sent SIGTERM.
fn asked_to_stop() -> Host {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.assign(&[&stopped(&service)]);
    assert_eq!(host.wait(DRAIN.as_millis() as u64) + &host.wait(0), "1 terminate");
    host
}

#[test]
fn the_time_to_stop_runs_from_the_signal_however_late_that_is() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.assign(&[&stopped(&service)]);
    assert_eq!(host.wait(60_000), "1 terminate");
    host.now = host.now + Duration::from_secs(30);
    host.life.handle_terminated(host.now, ONE);
    assert_eq!(host.wait(9999), "");
    assert_eq!(host.wait(1), "1 kill");
}

#[test]
fn the_next_agent_sends_no_second_signal_and_keeps_to_the_time() {
    let mut host = asked_to_stop();
    host.wait(4000);
    host.restart();
    assert_eq!(host.started(1) + &host.wait(5999), "");
    assert_eq!(host.wait(1), "1 kill");
}

#[test]
fn what_a_shell_left_behind_is_asked_once_and_keeps_its_time_under_the_next_agent() {
    let mut host = asked_to_stop();
    host.life.handle_exit(host.now, ONE, 1, Exit::Signal(15));
    assert_eq!(host.wait(0), "1 terminate the rest, 1 reap");
    host.wait(4000);
    host.restart();
    host.life.handle_exit(host.now, ONE, 1, Exit::Signal(15));
    assert_eq!(host.wait(5999), "1 reap");
    assert_eq!(host.wait(1), "1 kill, 1 reap");
}

#[test]
fn what_a_shell_left_behind_during_a_pause_is_asked_before_it_is_killed() {
    let mut host = asked_to_stop();
    host.weather.exited = true;
    assert_eq!(host.wait(60_000), "");
    host.life.handle_exit(host.now, ONE, 1, Exit::Signal(15));
    assert_eq!(host.wait(0), "1 terminate the rest, 1 reap");
    assert_eq!(host.wait(9999), "1 reap");
    assert_eq!(host.wait(1), "1 kill, 1 reap");
}

#[test]
fn a_restart_for_a_failed_check_goes_on_under_the_next_agent() {
    let service = with_check(task(Class::Reserved, false), Purpose::Live);
    let mut host = Host::running(&service);
    host.wait(60_000);
    host.answer(Purpose::Live, Reply::Refused);
    assert_eq!(host.answer(Purpose::Live, Reply::Refused), "1 terminate, 1 unready");
    host.wait(0);
    host.restart();
    assert_eq!(host.started(1) + &host.assign(&[&service]), "1 unready");
    assert_eq!(host.wait(10_000), "1 kill");
    host.exited(1, Exit::Signal(9), false);
    assert_eq!(host.wait(250), "1 launch");
    assert_eq!(host.started(2), "1 probe Live, 1 ready");
}

#[test]
fn the_time_that_a_hung_replica_takes_to_end_is_no_life() {
    for (life, has_lasted) in [(5000, false), (11_000, true)] {
        let mut host = Host::running(&with_check(task(Class::Reserved, false), Purpose::Live));
        host.answer(Purpose::Live, Reply::Passed);
        host.wait(life);
        host.answer(Purpose::Live, Reply::Refused);
        assert_eq!(host.answer(Purpose::Live, Reply::Refused), "1 terminate, 1 unready");
        assert_eq!(host.wait(10_000), "1 kill");
        host.life.handle_watched(host.now);
        host.exited(1, Exit::Signal(9), false);
        assert_eq!(host.wait(250), "1 launch");
        host.started(2);
        assert_eq!(host.life.supervised().lasted.contains(&ONE), has_lasted, "{life}");
    }
}

#[test]
fn a_check_that_the_host_could_not_make_counts_neither_way() {
    let mut host = Host::running(&with_check(task(Class::Reserved, false), Purpose::Live));
    host.wait(60_000);
    host.answer(Purpose::Live, Reply::Refused);
    assert_eq!(host.answer(Purpose::Live, Reply::Unasked("no files".into())), "");
    assert_eq!(host.answer(Purpose::Live, Reply::Refused), "1 terminate, 1 unready");
}

#[test]
fn a_shutdown_drains_a_replica_which_starts_again_only_after_it() {
    let service = task(Class::Reserved, false);
    let mut host = Host::running(&service);
    host.life.handle_shutdown();
    assert_eq!(host.wait(0), "1 probe Listening, 1 unready");
    assert_eq!(host.wait(DRAIN.as_millis() as u64), "1 terminate");
    assert!(!host.life.has_shut_down());
    assert!(host.exited(1, Exit::Code(0), false).contains("its host shut down"));
    assert!(host.wait(60_000).is_empty() && host.life.has_shut_down());
    host.restart();
    host.exited(1, Exit::Code(0), false);
    assert!(host.assign(&[&service]).contains("Backoff"));
    assert_eq!(host.wait(250), "1 launch");
}

#[test]
fn a_shutdown_lasts_until_the_servers_have_heard_of_a_replicas_end() {
    for class in [Class::Reserved, Class::BestEffort] {
        let service = task(class, false);
        let mut host = Host::running(&service);
        host.life.handle_shutdown();
        host.wait(0);
        host.wait(DRAIN.as_millis() as u64);
        host.exited(1, Exit::Code(0), false);
        let said = host.wait(5500) + &host.assign(&[&stopped(&service)]);
        assert!(said.contains("Stopped") || said.contains("Evicted"), "{said}");
        assert!(!host.life.has_shut_down() && !host.life.is_at_rest());
        host.assign(&[]);
        assert!(host.life.has_shut_down());
    }
}

#[test]
fn a_batch_task_that_is_stopped_for_its_check_fails_even_if_it_exits_cleanly() {
    let mut host = Host::running(&with_check(task(Class::BestEffort, true), Purpose::Live));
    host.wait(60_000);
    host.answer(Purpose::Live, Reply::Refused);
    assert_eq!(host.answer(Purpose::Live, Reply::Refused), "1 terminate");
    assert!(host.exited(1, Exit::Code(0), false).contains("Failed(\"failed its `live` check"));
}

#[test]
fn a_task_that_is_ended_for_room_fails_only_if_its_job_is_to_blame() {
    for (is_to_blame, ending) in [(true, "Failed"), (false, "Evicted")] {
        let mut host = Host::running(&task(Class::BestEffort, true));
        host.life.handle_overflow(host.now, ONE, "too big".into(), is_to_blame);
        assert_eq!(host.wait(0), "1 terminate");
        assert!(host.exited(1, Exit::Signal(15), false).contains(ending));
    }
}

#[test]
fn a_batch_task_that_had_exited_is_not_failed_by_its_check() {
    let mut host = Host::running(&with_check(task(Class::BestEffort, true), Purpose::Live));
    host.wait(60_000);
    host.weather.exited = true;
    host.answer(Purpose::Live, Reply::Refused);
    host.answer(Purpose::Live, Reply::Refused);
    assert!(host.exited(1, Exit::Code(0), false).contains("Succeeded"));
}

#[test]
fn what_a_containers_command_left_behind_has_a_whole_stop_timeout() {
    let mut host = asked_to_stop();
    host.wait(8000);
    host.weather.outlived_command = true;
    assert_eq!(host.wait(0) + &host.wait(9999), "");
    assert_eq!(host.wait(1), "1 kill");
}

#[test]
fn a_job_that_was_sent_back_for_room_is_named_until_the_disk_has_its_reserve() {
    let mut host = Host::running(&TaskAssignment { revision: 3, ..task(Class::BestEffort, true) });
    host.life.handle_overflow(host.now, ONE, "too big".into(), false);
    assert_eq!(host.life.supervised().too_large, [(JobId(1), 3)].into());
    host.life.handle_disk_reserve();
    assert!(host.life.supervised().too_large.is_empty());
}

/// A replica with a `live` check that got `first` as its answer, and that a new agent adopts 12 s later.
fn adopted_after(first: Reply) -> (Host, Mono) {
    let task = with_check(task(Class::Reserved, false), Purpose::Live);
    let mut host = Host::running(&task);
    let started = host.now;
    host.answer(Purpose::Live, first);
    host.now = started + Duration::from_secs(12);
    host.restart();
    host.life.handle_running(
        host.now,
        ONE,
        1,
        Process { pid: 9, started, ports: Ports::default() },
    );
    host.assign(&[&task]);
    (host, started)
}

#[test]
fn a_new_agent_excuses_a_live_check_only_if_it_never_passed_in_this_launch() {
    for (first, is_stopped) in [(Reply::Passed, true), (Reply::Refused, false)] {
        let (mut host, _) = adopted_after(first);
        host.answer(Purpose::Live, Reply::TimedOut);
        assert_eq!(host.answer(Purpose::Live, Reply::TimedOut).contains("terminate"), is_stopped);
        host.exited(1, Exit::Signal(9), false);
        assert_eq!(host.wait(250), "1 launch");
        host.started(2);
        for _ in 0..3 {
            let answer = Answer { purpose: Purpose::Live, reply: Reply::Refused };
            host.life.handle_answer(host.now, ONE, 2, answer);
            assert_eq!(host.wait(1000), "1 probe Live");
            assert_eq!(host.life.unconfirmed(), []);
        }
    }
}

#[test]
fn the_time_for_which_a_replica_may_have_hung_is_no_life() {
    for (reply, is_alive) in [(Reply::TimedOut, false), (Reply::Passed, true)] {
        let (mut host, started) = adopted_after(Reply::Passed);
        assert_eq!(host.life.unconfirmed(), [(ONE, started)]);
        host.answer(Purpose::Live, reply.clone());
        assert_eq!(host.life.unconfirmed().is_empty(), is_alive);
        host.answer(Purpose::Live, reply);
        host.life.handle_watched(host.now);
        host.exited(1, Exit::Code(1), false);
        let Supervised { lasted, crashes, .. } = host.life.supervised();
        assert_eq!((lasted.contains(&ONE), crashes[&ONE]), (is_alive, 1));
    }
}
