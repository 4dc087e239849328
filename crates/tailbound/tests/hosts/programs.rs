//! What programs expect of whatever runs them, and what their limits do to their outcome.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Stdio,
};

use rustix::process::{Pid, Signal, kill_process};
use tailbound_client::api::{EventQuery, Task};
use tailbound_devcluster::Cluster;
use tailbound_model::{Secret, TaskState};

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// Whether the host says that it has a control, as it must under root.
async fn has(cluster: &Cluster, control: &str) -> bool {
    let missing = cluster.client().host("host-1").await.unwrap().missing_controls;
    let lacks =
        missing.iter().any(|gap| gap.contains(control) || gap.contains("no writable cgroup"));
    assert!(!(lacks && is_root()), "{missing:?}");
    !lacks
}

async fn reason_with(cluster: &Cluster, job: &str, state: TaskState, text: &str) {
    let says = |reason: &Option<String>| reason.as_ref().is_some_and(|said| said.contains(text));
    task_where(cluster, job, |task| task.state == state && says(&task.reason)).await;
    let query = EventQuery { job: Some(job.parse().unwrap()), ..EventQuery::default() };
    let events = cluster.client().events(query).await.unwrap().events;
    assert!(events.iter().any(|event| says(&event.reason)), "{events:?}");
}

pub fn output(cluster: &Cluster, arguments: &[&str]) -> (bool, String) {
    let output = cluster.command().args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_task_has_a_name_and_shared_memory_of_its_own() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    if !has(&cluster, "shared memory").await {
        return;
    }
    let file = format!("/dev/shm/tailbound-test-{}", std::process::id());
    let script = format!(
        "echo left > {file} && ipcmk -M 4096 >/dev/null; \
         echo $(id -un) $(id -gn) $(getent passwd root | cut -d: -f3) $(umask) \
         $(wc -l < /proc/sysvipc/shm) $(ls -A /dev/shm | wc -l) $(cd ~who && [ $PWD = $HOME ] && echo home)"
    );
    scratch.submit(&cluster, "who", &script, "tasks = 1").await;
    assert_eq!(logs_with(&cluster, "who", "\n").await, "who who 0 0022 2 1 home\n");
    assert!(!Path::new(&file).exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn reapers_free_a_batch_tasks_mounts_in_place_of_the_task_and_its_keepers() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    if !has(&cluster, "shared memory").await {
        return;
    }
    scratch.submit(&cluster, "service", "exec sleep 600", "class = 'reserved'").await;
    let script = "sleep 600 & until [ -e $S/go ]; do sleep 0.1; done";
    scratch.submit(&cluster, "batch", script, "tasks = 1").await;
    let task = task_in(&cluster, "batch", TaskState::Running).await;
    let mounts = fs::read_link(format!("/proc/{}/ns/mnt", task.pid.unwrap())).unwrap();
    let holds = |pid: u32| {
        let mut open = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        open.any(|file| fs::read_link(file.path()).is_ok_and(|target| target == mounts))
    };
    let (mut keeper, mut reapers) = (keeper_of(&task), Vec::new());
    for is_adopted in [false, true] {
        if is_adopted {
            kill(keeper).await;
            keeper = successor_of(&task, keeper).await;
        }
        let reaper = status(keeper, "PPid").unwrap().parse().unwrap();
        let is_handed_over = async || (holds(reaper) && !holds(keeper)).then_some(());
        eventually("only the reaper to hold them", is_handed_over).await;
        reapers.push(reaper);
    }
    assert!(reapers.iter().copied().all(holds));
    scratch.touch("go");
    eventually("both to let go", async || (!reapers.iter().copied().any(holds)).then_some(()))
        .await;
}

/// The keeper that has followed `dead`.
async fn successor_of(task: &Task, dead: u32) -> u32 {
    let work = work_folder(task);
    let host = work.ancestors().find(|it| it.join("private/keeper.lock").exists()).unwrap();
    let line = format!("tailbound\0agent-keeper\0{}\0", host.display());
    eventually("another keeper", async || {
        let all = fs::read_dir("/proc").unwrap().flatten();
        let mut all = all.filter_map(|it| it.file_name().to_str()?.parse().ok());
        let says = |pid| fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        all.find(|pid| *pid != dead && says(*pid) == line.as_bytes())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_is_replaced_while_the_agents_main_loop_stands_still() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    scratch.submit(&cluster, "service", "exec sleep 600", "class = 'reserved'").await;
    let task = task_in(&cluster, "service", TaskState::Running).await;
    let (keeper, main_thread) = (keeper_of(&task), cluster.node("host-1").pid);
    // SAFETY: these requests take no address.
    let trace = |request| assert_eq!(unsafe { libc::ptrace(request, main_thread, 0, 0) }, 0);
    trace(libc::PTRACE_SEIZE);
    trace(libc::PTRACE_INTERRUPT);
    let is_stopped = async || status(main_thread, "State")?.starts_with('t').then_some(());
    eventually("the loop to stop", is_stopped).await;
    kill(keeper).await;
    successor_of(&task, keeper).await;
    trace(libc::PTRACE_DETACH);
    scratch.submit(&cluster, "next", "echo ran", "tasks = 1").await;
    logs_with(&cluster, "next", "ran").await;
    assert_eq!(task_in(&cluster, "service", TaskState::Running).await.pid, task.pid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stop_spares_the_workers_of_a_parent_that_waits_and_reaches_those_of_one_that_dies() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let warm = "(echo started; until [ -e $S/asked ]; do sleep 0.1; done; echo finished) & \
                trap 'touch $S/asked' TERM; echo trapped; wait; wait";
    let wrapped = "(trap 'echo saved; exit' TERM; echo started; while :; do sleep 0.1; done); :";
    for (job, script, last) in [("warm", warm, "finished"), ("wrapped", wrapped, "saved")] {
        scratch.submit(&cluster, job, script, "tasks = 1\nstop_timeout = '10m'").await;
        logs_with(&cluster, job, "started").await;
        logs_with(&cluster, "warm", "trapped").await;
        cluster.client().stop(job).await.unwrap();
        logs_with(&cluster, job, last).await;
        task_in(&cluster, job, TaskState::Stopped).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_limit_or_a_check_does_to_a_task_is_told() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let unready = "name = 'unready'\ncpu = 0.1\nready = { http = '/ready' }\n\
                   command = ['tailbound', 'lab', 'service', '--ready-after', '1h']";
    common::submit(&cluster, unready).await;
    let slow = "trap 'exit 0' TERM; sleep 600 & wait";
    scratch.submit(&cluster, "slow", slow, "tasks = 1\ntimeout = '1s'").await;
    if has(&cluster, "memory limits").await && has(&cluster, "process limits").await {
        let (small, greedy) = ("memory = '32MiB'", "tail /dev/zero | cat");
        scratch.submit(&cluster, "pipeline", greedy, &format!("tasks = 1\n{small}")).await;
        scratch.submit(&cluster, "pool", &format!("{greedy}; exec sleep 600"), small).await;
        let forks = "(for n in $(seq 40); do sleep 600 & done); exec sleep 600";
        scratch.submit(&cluster, "forks", forks, "max_processes = 20").await;
        reason_with(&cluster, "pipeline", TaskState::Failed, "out of memory").await;
        reason_with(&cluster, "pool", TaskState::Running, "or more killed at its limit").await;
        reason_with(&cluster, "forks", TaskState::Running, "limit of 20 processes").await;
        assert!(output(&cluster, &["why", "pool"]).1.contains("runs, but out of memory"));
    }
    reason_with(&cluster, "slow", TaskState::Failed, "`timeout` of 1s").await;
    reason_with(&cluster, "unready", TaskState::Running, "GET /ready answered 503").await;
    assert!(output(&cluster, &["status", "unready"]).1.contains("answered 503"));
}

#[tokio::test(flavor = "multi_thread")]
async fn logs_has_every_task_or_fails_and_a_small_port_range_costs_no_retry() {
    let mut config = small_config(1);
    config.agent_args.extend(["--ports", "9900-9929"].map(Into::into));
    let (mut cluster, scratch) = (common::start(config).await, Scratch::new());
    let fields = "tasks = 70\nmemory = '16MiB'\nports = { second = 0 }";
    scratch.submit(&cluster, "many", "echo port $PORT; sleep 0.3", fields).await;
    assert!(output(&cluster, &["wait", "many"]).0);
    for flags in [&[][..], &["--all"], &["--json"]] {
        let (done, text) = output(&cluster, &[&["logs", "many"], flags].concat());
        assert!(done && text.matches("port 99").count() == 70, "{flags:?}: {text}");
    }

    scratch.submit(&cluster, "one", "echo hello", "tasks = 1").await;
    task_in(&cluster, "one", TaskState::Succeeded).await;
    cluster.kill("host-1").unwrap();
    let (done, text) = output(&cluster, &["logs", "one"]);
    assert!(!done && text.contains("the output of 1 task is missing"), "{text}");
}

#[tokio::test(flavor = "multi_thread")]
async fn secrets_that_no_task_could_take_are_refused_whichever_comes_last() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let set =
        async |name, bytes| cluster.client().set_secret(name, Secret::new("x".repeat(bytes))).await;
    set("large", 60_000).await.unwrap();
    set("small", 10).await.unwrap();
    let fields = "A = 'large', B = 'large', C = 'large', D = 'large'";
    let job = format!("name = 'fat'\ncommand = ['true']\nsecrets = {{ {fields}, E = 'large' }}");
    let refusal = cluster.client().apply(&common::job(&cluster, &job), None).await.unwrap_err();
    assert!(refusal.to_string().contains("a job may have 256 KiB"), "{refusal}");

    let fields = format!("secrets = {{ {fields}, E = 'small' }}");
    scratch.submit(&cluster, "fits", "echo ${#D} $D; exec sleep 600", &fields).await;
    logs_with(&cluster, "fits", "60000 [secret]\n").await;
    let refusal = set("small", 60_000).await.unwrap_err();
    assert!(refusal.to_string().contains("job fits has other secrets"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_parent_of_the_task_folder_is_reported() {
    let (scratch, mut config) = (Scratch::new(), small_config(1));
    let closed = scratch.path("closed");
    fs::create_dir(&closed).unwrap();
    fs::set_permissions(&closed, fs::Permissions::from_mode(0o700)).unwrap();
    config.agent_args.push(format!("--task-dir={}/new/tasks", closed.display()));
    let cluster = common::start(config).await;
    let missing = eventually("the host", async || cluster.client().host("host-1").await.ok()).await;
    let named = format!("{} is closed", closed.display());
    assert_eq!(missing.missing_controls.iter().any(|gap| gap.contains(&named)), is_root());
}

#[tokio::test(flavor = "multi_thread")]
async fn run_reports_its_own_run_though_another_has_followed() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let (file, folder) = (scratch.path("job.toml"), scratch.path(""));
    let script =
        format!("cd {}; until [ -e go ]; do sleep 0.1; done; test -e mended", folder.display());
    fs::write(
        &file,
        format!("name = 'twice'\ntasks = 1\nretries = 0\ncommand = ['sh', '-c', '{script}']"),
    )
    .unwrap();
    let run = || {
        let mut command = cluster.command();
        command.arg("run").arg(&file).arg("--wait");
        command
    };
    let mut first = run().stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // Its first word of progress shows that its write was answered.
    let mut progress = BufReader::new(first.stderr.take().unwrap()).lines();
    progress.find(|line| line.as_ref().unwrap().contains("0s  ")).unwrap().unwrap();
    let signal = |signal| kill_process(Pid::from_child(&first), signal).unwrap();
    signal(Signal::STOP);
    scratch.touch("go");
    task_in(&cluster, "twice", TaskState::Failed).await;
    scratch.touch("mended");
    let second = run().output().unwrap();
    signal(Signal::CONT);
    assert_eq!((first.wait().unwrap().code(), second.status.code()), (Some(4), Some(0)));

    let file = file.to_str().unwrap();
    assert!(output(&cluster, &["stop", "twice", "--wait"]).0);
    assert!(output(&cluster, &["plan", file]).1.contains("No change"));
    assert!(output(&cluster, &["apply", file, "--wait"]).0);
}
