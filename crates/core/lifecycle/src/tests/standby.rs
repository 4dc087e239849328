//! Batch tasks that wait on the host for the room of another.

use super::*;

impl Host {
    fn held(&mut self, task: u64) -> String {
        assert!(self.life.launched().any(|it| it == (TaskId(task), 1)));
        self.life.handle_held(self.now, TaskId(task), 1);
        self.wait(0)
    }

    fn finish(&mut self, task: u64, exit: Exit) -> String {
        self.life.handle_exit(self.now, TaskId(task), 1, exit);
        assert!(!self.wait(0).contains("release"), "its processes may still hold their memory");
        self.life.handle_emptied(self.now, TaskId(task), false);
        self.wait(0)
    }
}

/// A host on which task 1 runs, 2 is held, and 3 and 4 stand by behind it.
fn queue() -> (Host, TaskAssignment, TaskAssignment) {
    let run = task(Class::BestEffort, true);
    let wait = TaskAssignment { desired: Desired::Standby, ..run.clone() };
    let mut host = Host::running(&run);
    assert_eq!(host.assign(&[&run, &wait, &wait, &wait]), "2 launch");
    assert_eq!(host.held(2), "");
    (host, run, wait)
}

#[test]
fn one_room_passes_from_task_to_task_however_far_the_servers_lag() {
    let (mut host, run, wait) = queue();
    assert_eq!(host.finish(1, Exit::Code(0)), "2 release, 1 Ended(Succeeded)");
    assert!(host.finish(2, Exit::Code(1)).ends_with("code 1\")), 3 launch"));
    assert!(!host.life.lacks_room(TaskId(3)));
    assert_eq!(host.assign_from(2, &[&run, &wait, &wait]), "1 forget");
    assert_eq!(host.assign_from(3, &[&run, &wait]), "2 forget");
    assert_eq!(host.finish(3, Exit::Code(0)), "3 Ended(Succeeded), 4 launch");
}

#[test]
fn the_next_agent_does_not_pass_the_same_room_on_again() {
    let (mut host, run, wait) = queue();
    host.finish(1, Exit::Code(0));
    let process = Process { pid: 9, started: host.now, ports: Ports::default() };
    host.life.handle_running(host.now, TaskId(2), 1, process);
    assert!(host.wait(0).ends_with("3 launch"));
    host.restart();
    host.held(3);
    host.finish(1, Exit::Code(0));
    assert_eq!(host.assign(&[&run, &wait, &wait, &wait]), "1 Ended(Succeeded)");
    assert!(host.finish(2, Exit::Code(0)).starts_with("3 release"));
}

#[test]
fn the_room_of_an_evicted_task_is_not_passed_on() {
    let (mut host, ..) = queue();
    host.life.handle_eviction(host.now, ONE, "it does harm".into());
    assert_eq!(host.finish(1, Exit::Code(0)), "1 Ended(Evicted(\"it does harm\"))");
}

#[test]
fn a_recall_spares_the_standby_that_has_started() {
    let (mut host, run, wait) = queue();
    host.finish(1, Exit::Code(0));
    let recalled = TaskAssignment { desired: Desired::Recalled, ..wait.clone() };
    assert_eq!(host.assign(&[&run, &recalled, &recalled, &wait]), "3 Ended(Stopped)");
    assert!(host.finish(2, Exit::Code(0)).starts_with("2 Ended(Succeeded)"));
}
