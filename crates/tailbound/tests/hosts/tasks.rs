//! How a host starts, watches and stops tasks.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use tailbound_client::api::LogQuery;
use tailbound_model::{Secret, TaskState};

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_task_gets_its_ports_and_folder_and_nothing_of_the_agent() {
    let cluster = common::start(small_config(2)).await;
    let job = "name = 'clean'\ncommand = ['sleep', '${PORT}']\nreplicas = 6\ncpu = 0.1\n\
               ports = { admin = 0 }\nenv = { URL = 'x:${PORT_ADMIN} $(id) ${HOME}' }";
    common::submit(&cluster, job).await;
    let (mut ports, mut folders) = (BTreeSet::new(), BTreeSet::new());
    for task in common::ready_tasks(&cluster, "clean", 6).await {
        let read =
            |file| fs::read_to_string(format!("/proc/{}/{file}", task.pid.unwrap())).unwrap();
        let environ = read("environ");
        let env: BTreeMap<_, _> = environ.split('\0').filter_map(|v| v.split_once('=')).collect();
        assert_eq!(read("cmdline"), format!("sleep\0{}\0", env["PORT"]));
        assert_eq!(task.address, Some(format!("127.0.0.1:{}", env["PORT"])));
        assert_eq!(env["URL"], format!("x:{} $(id) ${{HOME}}", task.ports["admin"]));
        assert_eq!(env["TAILBOUND_TASK_INDEX"], task.index.to_string());
        assert_eq!((env["TAILBOUND_TASK_COUNT"], env["TAILBOUND_CPU"]), ("6", "0.1"));
        assert_eq!(env["OTEL_EXPORTER_OTLP_PROTOCOL"], "http/protobuf");
        let own = ["PATH", "HOME", "TMPDIR", "LANG", "USER", "URL", "PORT", "OTEL_", "TAILBOUND_"];
        assert!(env.keys().all(|name| own.iter().any(|own| name.starts_with(own))), "{env:?}");
        assert!(env.keys().all(|name| !name.contains("TOKEN")), "{env:?}");
        let descriptors = format!("/proc/{}/fd", task.pid.unwrap());
        let three = async || (fs::read_dir(&descriptors).unwrap().count() == 3).then_some(());
        eventually("only stdin, stdout and stderr to be open", three).await;
        assert_eq!(status(task.pid.unwrap(), "SigIgn").unwrap(), "0000000000000000");
        assert_eq!(work_folder(&task).to_str(), Some(env["HOME"]));
        ports.extend([env["PORT"].to_owned(), env["PORT_ADMIN"].to_owned()]);
        folders.insert(work_folder(&task));
    }
    assert_eq!((ports.len(), folders.len()), (12, 6));

    cluster.client().stop("clean").await.unwrap();
    let deleted = async || folders.iter().all(|folder| !folder.exists()).then_some(());
    eventually("the working folders to be deleted", deleted).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_cannot_read_the_agent_or_another_job_unless_the_host_says_so() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "other", "echo private > file; exec sleep 600", "").await;
    let other = ready_task(&cluster, "other").await;
    let agent = cluster.node("host-1");
    let mut files = vec![work_folder(&other).join("file")];
    let pids = [other.pid.unwrap(), keeper_of(&other), agent.pid];
    files.extend(pids.map(|pid| format!("/proc/{pid}/environ").into()));
    files.extend(fs::read_dir(&agent.data_dir).unwrap().map(|entry| entry.unwrap().path()));
    files.push(work_folder(&other).join(format!("../../private/tasks/{}/record", other.id)));
    let files: Vec<_> = files.iter().map(|file| file.display().to_string()).collect();
    let script = format!(
        "for f in {}; do cat $f > /dev/null 2>&1 && echo read $f; done; \
         echo mine > $HOME/file && echo done > /dev/stdout",
        files.join(" ")
    );
    scratch.submit(&cluster, "curious", &script, "tasks = 1").await;

    let logs = logs_with(&cluster, "curious", "done").await;
    let missing = cluster.client().host("host-1").await.unwrap().missing_controls;
    let admitted = missing.iter().any(|control| control.contains("a user for each job"));
    assert_eq!((admitted, logs.contains("read")), (!is_root(), !is_root()), "{logs}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_batch_task_runs_once_and_leaves_no_process() {
    let (cluster, scratch) = (common::start(small_config(2)).await, Scratch::new());
    let script = "sleep 600 & echo ${TAILBOUND_TASK_INDEX} $! >> $S/runs";
    scratch.submit(&cluster, "many", script, "tasks = 60\nmemory = '32MiB'").await;
    eventually("all to succeed", async || {
        (cluster.client().cluster().await.ok()?.tasks.succeeded == 60).then_some(())
    })
    .await;
    let runs = scratch.lines("runs");
    let runs: Vec<_> = runs.iter().map(|run| run.split_once(' ').unwrap()).collect();
    assert_eq!((runs.len(), BTreeMap::from_iter(runs.clone()).len()), (60, 60));
    assert!(runs.iter().all(|(_, child)| !is_alive(child.parse().unwrap())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_names_its_cause() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = |name: &str, text: &str, mode: u32| {
        fs::write(scratch.path(name), text).unwrap();
        fs::set_permissions(scratch.path(name), Permissions::from_mode(mode)).unwrap();
        format!("['{}']", scratch.path(name).display())
    };
    let mut cases = vec![
        ("['sh', '-c', 'exit 7']".to_owned(), "exited with code 7"),
        ("['/no/such/program']".into(), "does not exist on this host"),
        ("['sleep 5']".into(), "no shell is involved"),
        (script("plain", "#!/bin/sh\n", 0o644), "may not run it"),
        (script("crlf", "#!/bin/sh\r\n", 0o755), r#"interpreter "/bin/sh\r" is not on this host"#),
        (script("marked", "\u{feff}#!/bin/false\ntrue\n", 0o755), "byte-order mark"),
    ];
    if is_root() {
        fs::create_dir(scratch.path("closed")).unwrap();
        fs::set_permissions(scratch.path("closed"), Permissions::from_mode(0o700)).unwrap();
        cases.push((script("closed/fine", "#!/bin/sh\n", 0o755), "may not enter"));
        // As in a Python virtual environment that was made from an interpreter under /root.
        std::os::unix::fs::symlink("closed/fine", scratch.path("link")).unwrap();
        let link = scratch.path("link").display().to_string();
        cases.push((format!("['{link}']"), "may not enter"));
        cases.push((script("venv", &format!("#!{link}\n"), 0o755), "may not enter"));
    }
    let missing = cluster.client().host("host-1").await.unwrap().missing_controls;
    if !missing.iter().any(|control| control.contains("memory limits")) {
        cases
            .push(("['tail', '/dev/zero']".into(), "out of memory: killed at its limit of 32 MiB"));
    }
    for (number, (command, cause)) in cases.into_iter().enumerate() {
        let job =
            format!("name = 'bad-{number}'\ntasks = 1\nmemory = '32MiB'\ncommand = {command}");
        if let Err(refusal) = tailbound_jobfile::from_toml(&job) {
            assert!(refusal.to_string().contains("shell"), "{command}: {refusal}");
            continue;
        }
        common::submit(&cluster, &job).await;
        let reason = task_in(&cluster, &format!("bad-{number}"), TaskState::Failed).await.reason;
        assert!(reason.as_ref().is_some_and(|said| said.contains(cause)), "{command}: {reason:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crashed_replica_restarts_in_place_and_keeps_its_logs() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script =
        "echo $PORT >> tries; n=$(wc -l < tries); echo try $n; [ $n -ge 3 ] && exec sleep 600";
    scratch.submit(&cluster, "flaky", script, "").await;
    let task = task_where(&cluster, "flaky", |task| task.ready && task.restarts == 2).await;
    assert_eq!(logs_with(&cluster, "flaky", "try 3").await, "try 1\ntry 2\ntry 3\n");
    let tries = fs::read_to_string(work_folder(&task).join("tries")).unwrap();
    assert_eq!(tries.lines().collect::<BTreeSet<_>>().len(), 1, "its port changed");
    let metrics = get(cluster.node("host-1").metrics.as_ref().unwrap()).await;
    assert!(metrics.contains("tailbound_agent_launches_total 3\n"), "{metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_that_ignores_sigterm_is_killed_with_its_children() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let script = "(trap '' TERM; exec sleep 600) & trap 'echo term >> $S/signals' TERM; \
                  echo $! > $S/child; while :; do sleep 0.1; done";
    scratch.submit(&cluster, "stubborn", script, "stop_timeout = '3s'\nclass = 'reserved'").await;
    let task = ready_task(&cluster, "stubborn").await;
    let child = eventually("its child", async || scratch.lines("child").pop()?.parse().ok()).await;
    cluster.client().stop("stubborn").await.unwrap();
    eventually("its reservation to be freed", async || {
        (cluster.client().host("host-1").await.ok()?.committed.memory == 0).then_some(())
    })
    .await;
    assert!(!is_alive(task.pid.unwrap()) && !is_alive(child));
    assert_eq!(scratch.lines("signals"), ["term"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn checks_gate_readiness_and_restart_a_hung_replica() {
    let cluster = common::start(small_config(1)).await;
    let job = "name = 'web'\nclass = 'reserved'\nstop_timeout = '1s'\n\
               command = ['tailbound', 'lab', 'service', '--ready-after', '2s']\n\
               ready = { http = '/ready' }\n\
               live = { http = '/key/1', interval = '200ms', timeout = '2s', failures = 2 }";
    common::submit(&cluster, job).await;
    task_where(&cluster, "web", |task| task.state == TaskState::Running && !task.ready).await;
    let first = ready_task(&cluster, "web").await;
    assert_eq!(first.restarts, 0);

    let pid = rustix::process::Pid::from_raw(first.pid.unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    let second = task_where(&cluster, "web", |task| task.ready && task.restarts == 1).await;
    assert_eq!((second.id, &second.address), (first.id, &first.address));
    assert!(!is_alive(first.pid.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_hide_secrets_and_can_be_followed_across_a_rotation() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    cluster.client().set_secret("password", Secret::new("correct horse")).await.unwrap();
    let script =
        "echo got $WORD ${#WORD}; until [ -e $S/go ]; do sleep 0.1; done; seq 500000; echo end";
    scratch.submit(&cluster, "talker", script, "tasks = 1\nsecrets = { WORD = 'password' }").await;
    assert_eq!(logs_with(&cluster, "talker", "13").await, "got [secret] 13\n");

    let logs = async |cursor| {
        cluster.client().logs("talker", LogQuery { cursor, ..LogQuery::default() }).await
    };
    let (mut cursor, mut text) = (logs(None).await.unwrap().cursor, String::new());
    scratch.touch("go");
    task_in(&cluster, "talker", TaskState::Succeeded).await;
    eventually("the last line", async || {
        let page = logs(Some(cursor.clone())).await.ok()?;
        cursor = page.cursor;
        text.extend(page.logs.into_iter().map(|log| log.text));
        text.ends_with("end\n").then_some(())
    })
    .await;
    let expected: String = (1..=500_000).map(|number| format!("{number}\n")).collect();
    assert!(text == expected + "end\n", "followed {} bytes", text.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn displaced_batch_work_saves_and_is_dead_before_committed_work_starts() {
    let mut config = small_config(1);
    config.agent_args.extend(["--memory", "1GiB"].map(Into::into));
    let (cluster, scratch) = (common::start(config).await, Scratch::new());
    let script = "trap 'sleep 2; echo saved; exit' TERM; echo $$ > $S/batch; sleep 600 & wait";
    scratch
        .submit(&cluster, "batch", script, "tasks = 1\nmemory = '700MiB'\nstop_timeout = '10m'")
        .await;
    eventually("the batch task", async || scratch.lines("batch").pop()).await;

    let script = "kill -0 $(cat $S/batch) 2>&1 | grep -q 'No such' && echo alone || echo crowded; \
                  exec sleep 600";
    scratch.submit(&cluster, "cache", script, "class = 'reserved'\nmemory = '700MiB'").await;
    assert_eq!(logs_with(&cluster, "cache", "\n").await, "alone\n");
    logs_with(&cluster, "batch", "saved").await;
}
