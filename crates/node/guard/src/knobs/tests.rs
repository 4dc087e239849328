//! Against a real process, held back with process controls.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{Child, Command},
};

use tailbound_isolation::{Config, Isolation, Signal, TaskKey};
use tailbound_model::{JobId, Resources};
use tailbound_patience::eventually_blocking as eventually;

use super::*;

const TASK: TaskKey = TaskKey { task: TaskId(1), job: JobId(7), committed: false };

struct Host {
    isolation: Isolation,
    child: Child,
}

impl Host {
    fn start(name: &str) -> Self {
        let key = format!("knobs-{}-{name}", std::process::id());
        let isolation =
            Isolation::open_without_cgroups(&Config { key, cpus: None, link: None }).unwrap();
        isolation.task(TASK).create(Resources::default()).unwrap();
        let (joiner, mut command) = (isolation.task(TASK).joiner().unwrap(), Command::new("sleep"));
        // SAFETY: `join` is async-signal-safe.
        unsafe { command.pre_exec(move || joiner.join()) };
        Self { isolation, child: command.arg("600").spawn().unwrap() }
    }

    /// Unless the freezer `works`, its writes reach nothing.
    fn knobs(&self, is_new: bool, works: bool) -> Enforcer {
        let group = self.isolation.batch_job(TASK.job);
        let own = group.clone();
        let write = move |_, frozen| if works { own.set_frozen(frozen) } else { Ok(()) };
        let chores = Chores::start(self.isolation.clone(), "/dev/null".into()).unwrap();
        let mut knobs = Enforcer::new(group, (&Freezer::start(write).unwrap().0, &chores), is_new);
        knobs.add(TASK.task);
        knobs
    }

    fn status(&self, field: &str) -> String {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        status.lines().find_map(|line| line.strip_prefix(field)).unwrap().trim().into()
    }

    fn await_stopped(&self, stopped: bool) {
        let what = if stopped { "it to stop" } else { "it to run" };
        eventually(what, || self.status("State:").starts_with('T') == stopped);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.isolation.teardown().unwrap();
        self.child.wait().unwrap();
    }
}

#[test]
fn a_job_that_another_has_thawed_is_frozen_again() {
    let host = Host::start("overtaken");
    let mut knobs = host.knobs(true, true);
    for _ in 0..2 {
        knobs.brake.freeze();
        host.await_stopped(true);
        host.isolation.batch_job(TASK.job).set_frozen(false).unwrap();
    }
}

#[test]
fn a_group_that_outlived_its_last_task_is_rid_of_its_limits() {
    let host = Host::start("inherited");
    let mut earlier = host.knobs(true, true);
    earlier.brake.freeze();
    earlier.apply(Limits { frozen: true, cores: Some(1), ..Limits::default() });
    host.await_stopped(true);
    drop(earlier);

    let mut knobs = host.knobs(false, true);
    knobs.apply(Limits::default());
    host.await_stopped(false);
    assert_eq!(host.status("Cpus_allowed_list:"), host.isolation.cpus().to_string());
}

#[test]
fn processes_that_an_earlier_agent_stopped_are_continued() {
    let host = Host::start("stopped");
    host.isolation.task(TASK).signal(Signal::STOP).unwrap();
    host.await_stopped(true);
    let mut knobs = host.knobs(false, false);
    knobs.brake.take_over();
    knobs.apply(Limits::default());
    host.await_stopped(false);
}

#[test]
fn a_process_that_takes_every_core_after_the_cap_was_set_is_confined_again() {
    let host = Host::start("affinity");
    let (mut knobs, capped) =
        (host.knobs(true, true), Limits { cores: Some(1), ..Limits::default() });
    knobs.apply(capped);
    host.isolation.batch_job(TASK.job).set_cores(None).unwrap();
    eventually("one core", || {
        knobs.apply(capped);
        host.status("Cpus_allowed_list:") == host.isolation.cpus().last(1).to_string()
    });
}
