//! Tasks are judged by what they did, although their agent was paused, replaced or going down.

use std::{fs, time::Duration};

use rustix::process::Signal;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::TaskState;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::sleep,
};

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// Notes each SIGTERM, and then saves for as long as the test has it wait.
const SAVER: &str = "trap 'echo >> $S/asked' TERM; echo >> $S/up; \
    until [ -e $S/asked -a -e $S/go ]; do sleep 0.05; done; echo >> $S/saved";
/// Ends well when the test says so.
const WAITER: &str = "echo >> $S/up; until [ -e $S/go ]; do sleep 0.05; done";

async fn start() -> (Cluster, Scratch) {
    let agent_args = vec!["--drain-delay=0s".into()];
    (common::start(Config { agent_args, ..small_config(1) }).await, Scratch::new())
}

async fn until_lines(scratch: &Scratch, name: &str, count: usize) {
    eventually(name, async || (scratch.lines(name).len() >= count).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_is_saving_gets_one_signal_and_its_time_through_a_restart_of_its_agent() {
    let (mut cluster, _) = start().await;
    let (bare, wrapped) = (Scratch::new(), Scratch::new());
    let fields = "class = 'reserved'\nstop_timeout = '5m'";
    bare.submit(&cluster, "bare", SAVER, fields).await;
    wrapped.submit(&cluster, "wrapped", &format!("({SAVER}); true"), fields).await;
    for (job, scratch) in [("bare", &bare), ("wrapped", &wrapped)] {
        ready_task(&cluster, job).await;
        until_lines(scratch, "up", 1).await;
        cluster.client().stop(job).await.unwrap();
        until_lines(scratch, "asked", 1).await;
    }
    settle(&cluster, "host-1", "before").await;
    cluster.restart("host-1").unwrap();
    settle(&cluster, "host-1", "after").await;
    for scratch in [&bare, &wrapped] {
        scratch.touch("go");
        until_lines(scratch, "saved", 1).await;
        assert_eq!(scratch.lines("asked").len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shutdown_lets_every_task_save_and_they_run_again_after_it() {
    let (mut cluster, replica) = start().await;
    let batch = Scratch::new();
    replica.submit(&cluster, "db", SAVER, "volumes = ['data']\nstop_timeout = '5m'").await;
    batch.submit(&cluster, "sums", SAVER, "tasks = 1\nretries = 0\nstop_timeout = '5m'").await;
    ready_task(&cluster, "db").await;
    for scratch in [&replica, &batch] {
        until_lines(scratch, "up", 1).await;
    }
    cluster.signal("host-1", Signal::USR1).unwrap();
    task_where(&cluster, "db", |task| !task.ready).await;
    for scratch in [&replica, &batch] {
        until_lines(scratch, "asked", 1).await;
        assert!(cluster.reap().is_empty(), "the agent left before its tasks");
        scratch.touch("go");
    }
    let (_, status) = eventually("the agent's exit", async || cluster.reap().pop()).await;
    assert!(status.success());
    for scratch in [&replica, &batch] {
        assert_eq!((scratch.lines("saved").len(), scratch.lines("up").len()), (1, 1));
        fs::remove_file(scratch.path("go")).unwrap();
    }
    cluster.restart("host-1").unwrap();
    for scratch in [&replica, &batch] {
        until_lines(scratch, "up", 2).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_fails_the_task_that_outlived_it_with_no_keeper_alive() {
    const LIMIT: Duration = Duration::from_secs(10);
    let (mut cluster, scratch) = start().await;
    let fields = format!("tasks = 1\nretries = 0\ntimeout = '{LIMIT:?}'");
    scratch.submit(&cluster, "slow", WAITER, &fields).await;
    let running = task_in(&cluster, "slow", TaskState::Running).await;
    let keeper = keeper_of(&running);
    let overran = work_folder(&running).join(format!("../../private/tasks/{}/overran", running.id));
    // In this order neither applies the floor, which would leave the task frozen.
    let pid = rustix::process::Pid::from_raw(keeper as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    cluster.pause("host-1").unwrap();
    kill(keeper).await;
    cluster.kill("host-1").unwrap();
    eventually("the reaper's word", async || overran.exists().then_some(())).await;
    scratch.touch("go");
    until_dead(running.pid.unwrap()).await;
    cluster.restart("host-1").unwrap();
    let reason = task_in(&cluster, "slow", TaskState::Failed).await.reason.unwrap();
    assert!(reason.contains("timed out"), "{reason}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_fails_the_task_that_outlived_it_while_the_agent_was_paused_and_no_other() {
    const LIMIT: Duration = Duration::from_secs(10);
    let (cluster, quick) = start().await;
    let slow = Scratch::new();
    let fields = format!("tasks = 1\nretries = 0\ntimeout = '{LIMIT:?}'");
    quick.submit(&cluster, "quick", WAITER, &fields).await;
    slow.submit(&cluster, "slow", WAITER, &fields).await;
    let slow_pid = task_in(&cluster, "slow", TaskState::Running).await.pid.unwrap();
    let running = task_in(&cluster, "quick", TaskState::Running).await;
    let (keeper, overran) =
        (keeper_of(&running), work_folder(&running).join("../../private/tasks"));
    cluster.pause("host-1").unwrap();
    quick.touch("go");
    until_dead(running.pid.unwrap()).await;
    sleep(LIMIT).await;
    eventually("the keeper's word", async || {
        assert!(is_alive(keeper));
        fs::read_dir(&overran).unwrap().flatten().find(|task| task.path().join("overran").exists())
    })
    .await;
    slow.touch("go");
    until_dead(slow_pid).await;
    cluster.resume("host-1").unwrap();
    let reason = task_in(&cluster, "slow", TaskState::Failed).await.reason.unwrap();
    assert!(reason.contains("timed out"), "{reason}");
    task_in(&cluster, "quick", TaskState::Succeeded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_fails_the_task_that_outlived_it_while_the_keeper_was_paused_too_and_no_other() {
    use rustix::process::{Pid, Signal, kill_process};
    const LIMIT: Duration = Duration::from_secs(10);
    let ((cluster, quick), slow) = (start().await, Scratch::new());
    let fields = format!("tasks = 1\nretries = 0\ntimeout = '{LIMIT:?}'");
    quick.submit(&cluster, "quick", WAITER, &fields).await;
    slow.submit(&cluster, "slow", WAITER, &fields).await;
    let slow_pid = task_in(&cluster, "slow", TaskState::Running).await.pid.unwrap();
    let running = task_in(&cluster, "quick", TaskState::Running).await;
    let keeper = Pid::from_raw(keeper_of(&running) as i32).unwrap();
    kill_process(keeper, Signal::STOP).unwrap();
    cluster.pause("host-1").unwrap();
    quick.touch("go");
    until_dead(running.pid.unwrap()).await;
    sleep(LIMIT).await;
    slow.touch("go");
    until_dead(slow_pid).await;
    kill_process(keeper, Signal::CONT).unwrap();
    cluster.resume("host-1").unwrap();
    let reason = task_in(&cluster, "slow", TaskState::Failed).await.reason.unwrap();
    assert!(reason.contains("timed out"), "{reason}");
    task_in(&cluster, "quick", TaskState::Succeeded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_keeper_stops_a_task_at_its_timeout_while_the_agent_is_down() {
    let (mut cluster, scratch) = start().await;
    let fields = "tasks = 1\nretries = 0\ntimeout = '10s'\nstop_timeout = '5s'";
    scratch.submit(&cluster, "slow", SAVER, fields).await;
    scratch.submit(&cluster, "timely", "exec sleep 600", "tasks = 1\ntimeout = '1h'").await;
    let slow = task_in(&cluster, "slow", TaskState::Running).await.pid.unwrap();
    let timely = task_in(&cluster, "timely", TaskState::Running).await.pid.unwrap();
    cluster.kill("host-1").unwrap();
    until_dead(slow).await;
    assert!(scratch.lines("asked").len() == 1 && is_alive(timely));
    cluster.restart("host-1").unwrap();
    let reason = task_in(&cluster, "slow", TaskState::Failed).await.reason.unwrap();
    assert!(reason.contains("timed out"), "{reason}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_exit_that_nobody_saw_on_either_side_of_the_timeout_is_no_success() {
    use rustix::process::{Pid, kill_process};
    const LIMIT: Duration = Duration::from_secs(10);
    let (mut cluster, scratch) = start().await;
    let fields = format!("tasks = 1\nretries = 0\ntimeout = '{LIMIT:?}'");
    scratch.submit(&cluster, "slow", WAITER, &fields).await;
    let running = task_in(&cluster, "slow", TaskState::Running).await;
    let keeper = keeper_of(&running);
    let reaper = status(keeper, "PPid").unwrap().parse().unwrap();
    let signal =
        |pid: u32, signal| kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    // In this order nobody applies the floor, which would leave the task frozen.
    [reaper, keeper].into_iter().for_each(|pid| signal(pid, Signal::STOP));
    cluster.kill("host-1").unwrap();
    kill(keeper).await;
    sleep(LIMIT).await;
    scratch.touch("go");
    until_dead(running.pid.unwrap()).await;
    signal(reaper, Signal::CONT);
    cluster.restart("host-1").unwrap();
    assert_ne!(task_in(&cluster, "slow", TaskState::Succeeded).await.id, running.id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_whose_answer_waited_for_a_paused_agent_does_not_fail() {
    let (cluster, scratch) = start().await;
    let live = "live = { http = '/', interval = '100ms', timeout = '5s', failures = 1 }";
    let fields = format!("class = 'reserved'\n{live}");
    scratch.submit(&cluster, "web", "echo $PORT >> $S/up; exec sleep 999", &fields).await;
    until_lines(&scratch, "up", 1).await;
    // The test answers in the task's place, so that it knows when a check is under way.
    let listener =
        TcpListener::bind(format!("127.0.0.1:{}", scratch.lines("up")[0])).await.unwrap();
    for check in 0..4 {
        let accepted = tokio::time::timeout(Duration::from_secs(60), listener.accept()).await;
        let (mut stream, _) = accepted.unwrap().unwrap();
        // An answer that comes before its question fails the check.
        let mut request = Vec::new();
        while !request.ends_with(b"\r\n\r\n") {
            assert_ne!(stream.read_buf(&mut request).await.unwrap(), 0);
        }
        if check == 1 {
            cluster.pause("host-1").unwrap();
        }
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        if check == 1 {
            sleep(Duration::from_secs(6)).await;
            cluster.resume("host-1").unwrap();
        }
    }
    assert_eq!(ready_task(&cluster, "web").await.restarts, 0);
    assert_eq!(scratch.lines("up").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_can_start_no_keeper_loses_its_replica_to_another() {
    let cluster = common::start(small_config(2)).await;
    let scratch = Scratch::new();
    scratch.submit(&cluster, "web", "exec sleep 999", "class = 'reserved'").await;
    let first = ready_task(&cluster, "web").await;
    let log = work_folder(&first).join("../../private/keeper.log");
    fs::remove_file(&log).and_then(|()| fs::create_dir(&log)).unwrap();
    kill(keeper_of(&first)).await;
    kill(first.pid.unwrap()).await;
    task_where(&cluster, "web", |task| task.ready && task.host != first.host).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_with_a_stray_that_will_not_die_loses_its_replica_to_another() {
    let mut cluster = common::start(small_config(2)).await;
    let scratch = Scratch::new();
    scratch.submit(&cluster, "web", "exec sleep 999", "class = 'reserved'").await;
    let first = ready_task(&cluster, "web").await;
    let (host, pid) = (first.host.clone().unwrap(), first.pid.unwrap() as libc::pid_t);
    let record = work_folder(&first).join(format!("../../private/tasks/{}/record", first.id));
    // For as long as this thread lives, even SIGKILL only takes the process as far as its exit.
    let (release, released) = std::sync::mpsc::channel::<()>();
    let (seized, is_seized) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let options = libc::PTRACE_O_TRACEEXIT as usize;
        // SAFETY: this request takes no pointers.
        seized.send(unsafe { libc::ptrace(libc::PTRACE_SEIZE, pid, 0usize, options) }).unwrap();
        released.recv()
    });
    if is_seized.recv().unwrap() != 0 && !is_root() {
        return println!("skipped: only root may trace the task here");
    }
    cluster.kill(host.as_str()).unwrap();
    fs::remove_file(record).unwrap();
    cluster.restart(host.as_str()).unwrap();
    task_where(&cluster, "web", |task| task.ready && task.host != first.host).await;
    drop(release);
    settle(&cluster, host.as_str(), "after").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_is_going_down_gives_up_its_stopped_replicas_and_takes_no_work() {
    let agent_args = vec!["--drain-delay=0s".into()];
    let cluster = common::start(Config { agent_args, ..small_config(2) }).await;
    let scratch = Scratch::new();
    let slow = "class = 'reserved'\nreplicas = 2\nspread = 'host'\nstop_timeout = '5m'";
    scratch.submit(&cluster, "slow", SAVER, slow).await;
    scratch.submit(&cluster, "web", "exec sleep 999", "class = 'reserved'").await;
    until_lines(&scratch, "up", 2).await;
    let leaving = ready_task(&cluster, "web").await.host;
    cluster.signal(leaving.as_ref().unwrap().as_str(), Signal::USR1).unwrap();
    task_where(&cluster, "web", |task| task.ready && task.host != leaving).await;

    scratch.submit(&cluster, "sums", "exec sleep 999", "tasks = 4").await;
    task_in(&cluster, "sums", TaskState::Running).await;
    let tasks = cluster.client().job("sums").await.unwrap().tasks;
    assert!(tasks.iter().all(|task| task.host != leaving), "{tasks:?}");
    assert!(scratch.lines("saved").is_empty());
    scratch.touch("go");
}
