//! Brief batch tasks that wait on a real host.

use std::fs;

use crate::{
    common::{self, eventually},
    support::{Scratch, is_alive, keeper_of, kill, task_where},
};

/// Fails if another of its tasks is running. While told to hold, it names its keeper and waits.
const STEP: &str = "mkdir $S/lock || exit 1; sleep 0.1; \
    while [ -e $S/hold ]; do echo $PPID >> $S/keeper; sleep 0.02; done; \
    printenv TAILBOUND_TASK_INDEX >> $S/done; rmdir $S/lock";

#[tokio::test(flavor = "multi_thread")]
async fn tasks_follow_each_other_without_the_server_and_each_runs_once_and_alone() {
    let (mut cluster, scratch) = (common::start(common::small_config(1)).await, Scratch::new());
    let client = cluster.client().clone();
    scratch.submit(&cluster, "steps", STEP, "tasks = 60\nmax_running = 1\nretries = 0").await;
    let done = async |count| (scratch.lines("done").len() >= count).then_some(());
    // The server must die while the host has a standby, which a slow task or a slow commit leaves it without.
    for count in (15..).step_by(5) {
        eventually("the first tasks", async || done(count).await).await;
        let named = scratch.lines("keeper").len();
        scratch.touch("hold");
        let holds = async || scratch.lines("keeper").into_iter().nth(named);
        let keeper = eventually("a task to hold", holds).await;
        cluster.kill("server-1").unwrap();
        let children = fs::read_to_string(format!("/proc/{keeper}/task/{keeper}/children"));
        let children = children.unwrap();
        if children.split_whitespace().filter(|it| is_alive(it.parse().unwrap())).count() > 1 {
            break;
        }
        println!("the host had no standby after {count} tasks");
        fs::remove_file(scratch.path("hold")).unwrap();
        cluster.restart("server-1").unwrap();
    }
    let before = scratch.lines("done").len();
    fs::remove_file(scratch.path("hold")).unwrap();
    eventually("a start without the server", async || done(before + 2).await).await;
    cluster.restart("server-1").unwrap();
    eventually("more tasks", async || done(35).await).await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();

    let ended = async || {
        let counts = client.job("steps").await.ok()?.summary.counts;
        (counts.queued + counts.placed + counts.running == 0).then_some(counts)
    };
    assert_eq!(eventually("the end", ended).await.succeeded, 60);
    let mut ran = Vec::from_iter(scratch.lines("done").iter().map(|it| it.parse::<u32>().unwrap()));
    ran.sort_unstable();
    assert_eq!(ran, Vec::from_iter(0..60));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_process_never_runs_after_its_keepers_death() {
    let (cluster, scratch) = (common::start(common::small_config(1)).await, Scratch::new());
    let script = "printenv TAILBOUND_TASK_ID >> $S/began; sleep 0.1; \
                  if [ -e $S/stay ]; then printenv TAILBOUND_TASK_ID >> $S/staying; sleep 600; fi";
    scratch.submit(&cluster, "steps", script, "tasks = 9000\nmax_running = 1").await;
    eventually("the first tasks", async || scratch.lines("began").get(15).cloned()).await;
    scratch.touch("stay");
    let last = eventually("one that stays", async || scratch.lines("staying").pop()).await;
    let task =
        task_where(&cluster, "steps", |it| it.id.to_string() == last && it.pid.is_some()).await;
    kill(keeper_of(&task)).await;
    cluster.client().stop("steps").await.unwrap();
    let ended = async || {
        let counts = cluster.client().cluster().await.ok()?.tasks;
        (counts.queued + counts.placed + counts.running == 0).then_some(counts)
    };
    assert_eq!(eventually("the end", ended).await.failed, 0);
    assert_eq!(scratch.lines("began").pop(), Some(last));
}
