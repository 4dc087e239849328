//! Commands inside tasks.

use std::{
    fs::File,
    process::{Command, Stdio},
};

use rustix::process::Signal;
use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{
        self,
        cli::{Going, Ran, exec, run},
        small_config,
    },
    separation::Guest,
    support::*,
};

async fn start_service(cluster: &Cluster, job: &str, fields: &str) -> tailbound_client::api::Task {
    let name = job.rsplit('/').next().unwrap();
    let text = format!("name = '{name}'\ncommand = ['sleep', '600']\ncpu = 0.1\n{fields}");
    common::submit(cluster, &text).await;
    ready_task(cluster, job).await
}

/// A command that waits, and its process id.
async fn start_waiting(cluster: &Cluster, job: &str, first: &str) -> (Going, u32) {
    let mut going = Going::piped(exec(cluster, job, &format!("{first}; echo $$ waits; sleep 600")));
    let pid = going.until(" waits").await.split(' ').next().unwrap().parse().unwrap();
    (going, pid)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_has_its_tasks_user_group_and_files_with_and_without_root() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let _guest = Guest::without_root(&cluster, &scratch).await;
    for host in ["host-1", "guest"] {
        let fields = format!("require.host = '{host}'\nenv.MODE = 'live'\nfiles.conf.text = 'set'");
        let task = start_service(&cluster, host, &fields).await;
        let facts = |pid: &str| {
            format!(
                "$(cd /proc/{pid}; grep -E '^(Uid|Gid|CapEff|NoNew|Cpus_)' status; cat cgroup oom_score_adj; readlink ns/mnt ns/ipc cwd)"
            )
        };
        let (own, tasks) = (facts("$$"), facts(&task.pid.unwrap().to_string()));
        let script = format!(
            "test \"{own}\" = \"{tasks}\" && echo $MODE && cat conf > /dev/stderr; sleep 600 & exit 7"
        );
        let Ran { out, err, .. } = run(exec(&cluster, host, &script), "", "").exits(7);
        assert_eq!((&*out, &*err), ("live\n", "set"));

        let (going, pid) = start_waiting(&cluster, host, "trap '' TERM").await;
        assert_eq!(ready_task(&cluster, host).await.pid, task.pid);
        kill(task.pid.unwrap()).await;
        assert_eq!(going.exit_code().await, 137);
        until_dead(pid).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pipes_signals_and_terminals_reach_the_command() {
    let mut cluster = common::start(small_config(1)).await;
    let task = start_service(&cluster, "app", "class = 'reserved'").await;
    let large = String::from_iter((0..400_000).map(|line| format!("{line}\0\r\n")));
    assert!(run(cluster.command(), "exec app -- cat", &large).out == large);
    run(cluster.command(), "exec app -- head -c 1", &large).exits(0);
    run(cluster.command(), "exec -it app -- missing", "").exits(127).says("cannot run missing");
    run(cluster.command(), "exec app --task 999 -- true", "").exits(2).says("no running task 999");
    let answer =
        run(cluster.command(), &format!("exec app --json --task {} -- cat", task.id), "hi").json();
    assert_eq!((&answer["stdout"], &answer["exit_code"]), (&"hi".into(), &0.into()));

    for (signal, code) in [(Signal::INT, 9), (Signal::TERM, 143)] {
        let (going, pid) = start_waiting(&cluster, "app", "trap 'exit 9' INT").await;
        common::eventually("its sleep", async || {
            std::fs::read(format!("/proc/{pid}/wchan")).ok().filter(|it| it.starts_with(b"do_wait"))
        })
        .await;
        going.signal(signal);
        assert_eq!(going.exit_code().await, code);
        until_dead(pid).await;
    }
    Going::try_terminal(exec(&cluster, "app", Going::TERMINAL_SCRIPT)).await;

    let (going, pid) = start_waiting(&cluster, "app", "true").await;
    cluster.kill("host-1").unwrap();
    until_dead(pid).await;
    cluster.restart("host-1").unwrap();
    assert_eq!(going.exit_code().await, 3);
    assert!(is_alive(task.pid.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_outlives_the_leader_and_a_relay() {
    let mut cluster = common::start(Config { servers: 3, ..small_config(1) }).await;
    start_service(&cluster, "app", "class = 'reserved'").await;
    let mut going = Going::piped(exec(&cluster, "app", "cat"));
    going.types("one ");
    going.until("one ").await;
    cluster.kill(&cluster.leader().await.unwrap()).unwrap();
    cluster.kill("relay-1").unwrap();
    going.types("two");
    cluster.restart("relay-1").unwrap();
    assert_eq!(going.until("two").await, "one two");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_deployer_of_the_jobs_team_may_and_the_events_name_that_token() {
    let cluster = common::start(small_config(1)).await;
    let admin = |line: &str| run(cluster.command(), line, "").exits(0);
    let [pay, reader, ads] =
        [("pay", "deployer"), ("pay", "reader"), ("ads", "deployer")].map(|(team, role)| {
            admin(&format!("team set {team}"));
            let issued =
                admin(&format!("token create {team}-{role} --role {role} --team {team} --json"))
                    .json();
            issued["token"].as_str().unwrap().to_owned()
        });
    start_service(&cluster, "pay/app", "team = 'pay'\nclass = 'reserved'").await;
    let with = |token: &str| -> Command {
        let mut command = cluster.command();
        command.env("TAILBOUND_TOKEN", token);
        command
    };
    run(with(&reader), "exec app -- echo no", "").exits(1);
    run(with(&ads), "exec pay/app -- echo no", "").exits(1);
    assert_eq!(run(with(&pay), "exec app -- echo ads/app", "").exits(0).out, "ads/app\n");
    let events = cluster.client().events(Default::default()).await.unwrap().events;
    let told = events.into_iter().filter(|it| it.kind == "exec").map(|it| it.token.zip(it.reason));
    assert_eq!(Vec::from_iter(told), [Some(("pay-deployer".into(), "echo ads/app".into()))]);

    use tailbound_client::api::{ExecRead, NewExec};
    let (client, command) =
        (cluster.client().with_key("once"), ["sh", "-c", "echo ran >> count; cat count"]);
    let wanted = NewExec { command: command.map(Into::into).into(), task: None, terminal: None };
    let started = client.exec("pay/app", &wanted).await.unwrap();
    let read = ExecRead { session: started.session.clone(), stdout_offset: 0, stderr_offset: 0 };
    common::eventually("its end", async || {
        client.exec_output("pay/app", &read).await.ok()?.exit_code
    })
    .await;
    assert_eq!(client.exec("pay/app", &wanted).await.unwrap(), started);
    assert_eq!(client.exec_output("ads/app", &read).await.unwrap_err().status(), Some(409));
    assert_eq!(admin("exec pay/app -- cat count").out, "ran\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn input_that_is_cut_short_never_looks_whole() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    start_service(&cluster, "app", "class = 'reserved'").await;
    let whole = scratch.path("whole");
    let script = format!("echo $$ reads; read line; : > {}", whole.display());
    run(exec(&cluster, "app", &script), "", "").exits(0);
    std::fs::remove_file(&whole).unwrap();

    let mut going = Going::piped(exec(&cluster, "app", &script));
    let pid = going.until(" reads").await.split(' ').next().unwrap().parse().unwrap();
    cluster.kill("host-1").unwrap();
    until_dead(pid).await;
    assert!(!whole.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn input_that_is_cut_short_does_not_end_for_a_reader_that_outlives_the_command() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    start_service(&cluster, "app", "class = 'reserved'").await;
    let whole = scratch.path("whole");
    let reader = format!("echo $$ reads; read line; : > {}", whole.display());
    let script = format!("timeout 10 sh -c '{reader}'; echo copied");
    let mut going = Going::piped(exec(&cluster, "app", &script));
    let pid = going.until(" reads").await.split(' ').next().unwrap().parse().unwrap();
    cluster.kill("host-1").unwrap();
    until_dead(pid).await;
    assert!(!whole.exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn json_that_cannot_be_written_is_no_success() {
    let cluster = common::start(small_config(1)).await;
    start_service(&cluster, "app", "").await;
    for (output, program, code) in
        [("/dev/full", "true", 5), ("/dev/full", "false", 5), ("/dev/null", "false", 1)]
    {
        let mut command = cluster.command();
        command.args(["exec", "app", "--json", "--", program]).stdin(Stdio::null());
        command.stdout(File::options().write(true).open(output).unwrap());
        assert_eq!(command.status().unwrap().code(), Some(code), "{program} > {output}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_daemon_that_keeps_printing_does_not_hold_up_the_end() {
    let cluster = common::start(small_config(1)).await;
    start_service(&cluster, "app", "class = 'reserved'").await;
    for daemon in ["while echo .; do sleep 0.02; done", "yes"] {
        let script = format!(
            "setsid sh -c 'touch left; {daemon}' >&2 & until rm left; do sleep 0.1; done; echo over; exit 7"
        );
        let mut command = exec(&cluster, "app", &script);
        command.stderr(Stdio::null());
        let mut going = Going::piped(command);
        going.until("over").await;
        assert_eq!(going.exit_code().await, 7);
    }
}
