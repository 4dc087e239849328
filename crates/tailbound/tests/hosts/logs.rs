//! `logs --all` ends, and `logs --follow` prints each line once and whole, or says what it missed.

use std::{
    io::{BufRead, BufReader, Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    process::{Child, Stdio},
    time::{Duration, Instant},
};

use tailbound_client::api::LogQuery;
use tailbound_devcluster::Cluster;
use tailbound_model::TaskState;

use crate::{
    common::{self, small_config},
    programs::output,
    support::*,
};

fn logs(cluster: &Cluster, arguments: &[&str]) -> Child {
    let mut command = cluster.command();
    command.arg("logs").args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
    command.spawn().unwrap()
}

fn lines(child: &mut Child) -> impl Iterator<Item = String> + use<> {
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    lines.map(|line| line.split_once(" | ").unwrap().1.to_owned())
}

/// Ends it, and gives its warnings.
fn end(mut child: Child) -> String {
    child.kill().unwrap();
    child.wait().unwrap();
    let mut warnings = String::new();
    child.stderr.unwrap().read_to_string(&mut warnings).unwrap();
    warnings
}

#[tokio::test(flavor = "multi_thread")]
async fn all_ends_with_what_was_kept_when_it_began() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let go = scratch.path("go");
    let go = go.display();
    let script = format!(
        "seq 200000; until [ -e {go} ]; do sleep 0.05; done; seq 200001 900000; exec sleep 600"
    );
    scratch.submit(&cluster, "talker", &script, "").await;
    logs_with(&cluster, "talker", "200000").await;

    // The reader's pipe is full, and so it waits, while the task writes more.
    let mut child = logs(&cluster, &["talker", "--all"]);
    let mut printed = lines(&mut child);
    assert_eq!(printed.next().unwrap(), "1");
    scratch.touch("go");
    logs_with(&cluster, "talker", "900000").await;
    let rest = Vec::from_iter(printed);
    assert!(child.wait().unwrap().success());
    // The last answer may reach a little further.
    assert!((199_999..210_000).contains(&rest.len()), "{:?}", rest.last());
    assert!(rest.iter().zip(2..).all(|(line, number)| line.parse() == Ok(number)));
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_holds_a_line_until_it_or_its_task_ends() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let go = scratch.path("go");
    let script = format!(
        r#"printf "first\nsec"; until [ -e {} ]; do sleep 0.05; done; sleep 3; printf "ond\nlast""#,
        go.display()
    );
    scratch.submit(&cluster, "halting", &script, "tasks = 1").await;
    logs_with(&cluster, "halting", "sec").await;
    let mut child = logs(&cluster, &["halting", "--follow"]);
    let mut printed = lines(&mut child);
    assert_eq!(printed.next().unwrap(), "first");
    scratch.touch("go");
    assert_eq!(Vec::from_iter(printed.take(2)), ["second", "last"]);
    assert_eq!(end(child), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn follow_prints_a_progress_bar_that_never_ends_its_line() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "bar", "printf '%0100000d' 7; sleep 3600", "tasks = 1").await;
    logs_with(&cluster, "bar", "7").await;
    let mut child = logs(&cluster, &["bar", "--all", "--follow"]);
    assert!(lines(&mut child).next().unwrap().len() > 64 << 10);
    assert!(end(child).contains("split a line"));
}

#[tokio::test(flavor = "multi_thread")]
async fn all_prints_a_line_whole_that_takes_several_answers() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "wide", "printf '%0400000d\\n' 1 2 3", "tasks = 1").await;
    task_in(&cluster, "wide", TaskState::Succeeded).await;
    let mut child = logs(&cluster, &["wide", "--all"]);
    assert_eq!(Vec::from_iter(lines(&mut child).map(|line| line.len())), [400_000; 3]);
    assert_eq!(end(child), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_falls_behind_is_told_how_much_it_missed() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "flood", "seq 2500000", "tasks = 1").await;
    task_in(&cluster, "flood", TaskState::Succeeded).await;
    let query = LogQuery { task: None, tasks: None, cursor: Some("start".into()) };
    let log = cluster.client().logs("flood", query).await.unwrap().logs.remove(0);
    assert!(log.skipped > 0 && log.skipped + log.text.len() as u64 == log.offset);

    let mut child = logs(&cluster, &["flood", "--all", "--follow"]);
    let mut printed = lines(&mut child);
    let [first, second] = [(); 2].map(|()| printed.next().unwrap().parse::<u32>().unwrap());
    assert_eq!(first + 1, second);
    assert!(end(child).contains("which its host no longer has"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_keeps_the_place_of_a_task_that_an_answer_leaves_out() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "pair", "echo hello; exec sleep 600", "replicas = 2").await;
    let read = async |task, cursor| {
        cluster.client().logs("pair", LogQuery { task, tasks: None, cursor }).await.unwrap()
    };
    let both = common::eventually("both have printed", async || {
        let answer = read(None, None).await;
        (answer.logs.iter().filter(|log| log.text == "hello\n").count() == 2).then_some(answer)
    })
    .await;
    let one = read(Some(both.logs[0].task), Some(both.cursor)).await;
    let again = read(None, Some(one.cursor)).await;
    assert_eq!(Vec::from_iter(again.logs.iter().map(|log| log.text.as_str())), ["", ""]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_has_every_line_once_and_no_secret_however_often_its_keeper_is_killed() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let mut put = cluster.command();
    let mut put = put.args(["secret", "set", "key"]).stdin(Stdio::piped()).spawn().unwrap();
    put.stdin.take().unwrap().write_all(b"hunter22").unwrap();
    assert!(put.wait().unwrap().success());
    // It prints whenever the test is about to kill, so that the log is never rotated.
    let script = "n=0; until [ -e $S/end ]; do \
                  if [ -e $S/go ]; then rm $S/go; seq -f \"%.0f $KEY\" $n $((n + 9999)); n=$((n + 10000)); fi; \
                  sleep 0.01; done; echo $n > $S/count";
    let fields = "tasks = 1\n[secrets]\nKEY = 'key'";
    scratch.submit(&cluster, "count", script, fields).await;
    let task = task_where(&cluster, "count", |task| task.pid.is_some()).await;
    let private = work_folder(&task).join("../../private");
    let size = || {
        let segments = private.join(format!("logs/{}", task.id)).read_dir().into_iter().flatten();
        segments.map(|it| it.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    let mut killed = 0;
    for _ in 0..40 {
        let next = async || keeper_in(&private).filter(|keeper| *keeper != killed);
        killed = common::eventually("a keeper", next).await;
        let (before, began) = (size(), Instant::now());
        scratch.touch("go");
        while size() == before {
            assert!(began.elapsed() < Duration::from_secs(60), "nothing is copied");
        }
        kill(killed).await;
    }
    scratch.touch("end");
    task_in(&cluster, "count", TaskState::Succeeded).await;
    let count: usize = scratch.lines("count")[0].parse().unwrap();
    let mut all = logs(&cluster, &["count", "--all"]);
    let checked =
        lines(&mut all).zip(0..).map(|(line, n)| assert_eq!(line, format!("{n} [secret]")));
    assert_eq!(checked.count(), count);
    assert_eq!(end(all), "");
}

/// The keeper that holds the lock in this `private` folder.
fn keeper_in(private: &Path) -> Option<u32> {
    let file = private.join("keeper.lock").metadata().ok()?;
    let (major, minor) = (rustix::fs::major(file.dev()), rustix::fs::minor(file.dev()));
    let lock = format!(" {major:02x}:{minor:02x}:{} ", file.ino());
    let locks = std::fs::read_to_string("/proc/locks").unwrap();
    let pid =
        locks.lines().find(|it| it.contains(&lock))?.split_whitespace().nth(4)?.parse().ok()?;
    let command = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    command.contains("agent-keeper").then_some(pid)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_gone_is_not_taken_for_an_empty_one() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "web", "exec sleep 600", "").await;
    let work = work_folder(&ready_task(&cluster, "web").await).parent().unwrap().to_owned();
    let until_forgotten = async |job, script| {
        scratch.submit(&cluster, job, script, "tasks = 1").await;
        let task = task_in(&cluster, job, TaskState::Succeeded).await.id.to_string();
        let is_forgotten = async || (!work.join(&task).exists()).then_some(());
        common::eventually("the host forgets the task", is_forgotten).await;
        task
    };
    until_forgotten("silent", "true").await;
    let task = until_forgotten("billing", "echo charged twice").await;
    std::fs::remove_dir_all(work.join("../private/logs").join(task)).unwrap();

    let silent = logs(&cluster, &["silent"]).wait_with_output().unwrap();
    assert!(silent.status.success() && silent.stderr.is_empty(), "{silent:?}");
    let gone = logs(&cluster, &["billing"]).wait_with_output().unwrap();
    assert_eq!(gone.status.code(), Some(1), "{gone:?}");
    assert!(String::from_utf8_lossy(&gone.stderr).contains("the log was dropped"), "{gone:?}");
}

const SLOW_TO_STOP: &str = "trap '' TERM; echo up; until [ -e $S/go ]; do sleep 0.1; done";

#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_ended_before_its_launch_has_no_missing_output() {
    let mut config = small_config(1);
    config.agent_args.extend(["--ports", "9900-9915"].map(Into::into));
    let (cluster, scratch) = (common::start(config).await, Scratch::new());
    let ports = Vec::from_iter((0..8).map(|number| format!("p{number} = 0"))).join(",");
    let ports = format!("ports = {{ {ports} }}");
    scratch
        .submit(&cluster, "hog", SLOW_TO_STOP, &format!("tasks = 1\nstop_timeout = '1m'\n{ports}"))
        .await;
    logs_with(&cluster, "hog", "up").await;
    scratch
        .submit(&cluster, "web", "exec sleep 600", &format!("class = 'reserved'\n{ports}"))
        .await;
    task_where(&cluster, "web", |it| {
        it.reason.as_ref().is_some_and(|it| it.contains("their ports"))
    })
    .await;
    assert!(output(&cluster, &["stop", "web", "--wait"]).0);
    let (done, text) = output(&cluster, &["logs", "web"]);
    scratch.touch("go");
    assert!(done, "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_withdrawn_before_its_turn_has_no_missing_output() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let fields =
        |version| format!("volumes = ['data']\nstop_timeout = '5m'\nenv = {{ V = '{version}' }}");
    scratch.submit(&cluster, "db", SLOW_TO_STOP, &fields(1)).await;
    logs_with(&cluster, "db", "up").await;
    scratch.submit(&cluster, "db", SLOW_TO_STOP, &fields(2)).await;
    let waits = async || (cluster.client().job("db").await.ok()?.tasks.len() == 2).then_some(());
    common::eventually("the successor", waits).await;
    assert!(output(&cluster, &["stop", "db"]).0);
    task_in(&cluster, "db", TaskState::Stopped).await;
    let (done, text) = output(&cluster, &["logs", "db"]);
    scratch.touch("go");
    assert!(done, "{text}");
}
