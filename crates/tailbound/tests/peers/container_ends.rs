//! What goes in and out of a container, and what it leaves. These need root, podman, runc and Perl.

use std::process::Command;

use tailbound_model::TaskState;

use crate::{
    common::{self, eventually, small_config},
    confinement::perl_image,
    containers::{Image, install, run, support::*},
};

#[tokio::test(flavor = "multi_thread")]
async fn it_ends_with_its_command_and_has_one_stream_for_both_outputs() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let script = "print((stat STDOUT)[1] == (stat STDERR)[1] ? q(one) : q(two)); \
                  close STDOUT; fork or sleep 600; exit 7";
    let job = format!("name = 'it'\ntasks = 1\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-le', '{script}']")).await;
    let reason = task_in(&cluster, "it", TaskState::Failed).await.reason.unwrap();
    assert!(reason.contains("exited with code 7"), "{reason}");
    assert_eq!(logs_with(&cluster, "it", "\n").await, "one\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_filter_of_its_output_passes_on_the_last_lines() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let script = "pipe R, W; if (fork) { print W q(last words); exit 3 } \
                  close W; @lines = <R>; select undef, undef, undef, 0.1; print uc for @lines";
    let job = format!("name = 'it'\ntasks = 1\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-le', '{script}']")).await;
    task_in(&cluster, "it", TaskState::Failed).await;
    assert_eq!(logs_with(&cluster, "it", "").await.trim(), "LAST WORDS");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_its_command_leaves_at_a_stop_has_a_whole_stop_timeout() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let script = "$| = 1; $SIG{TERM} = q(IGNORE); fork or sleep 600; \
                  $SIG{TERM} = sub { sleep 3; exit }; print q(began); sleep 600";
    let job = format!("name = 'it'\ntasks = 1\nstop_timeout = '10s'\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-le', '{script}']")).await;
    logs_with(&cluster, "it", "began").await;
    let asked = std::time::Instant::now();
    cluster.client().stop("it").await.unwrap();
    task_in(&cluster, "it", TaskState::Stopped).await;
    assert!(asked.elapsed().as_secs() >= 13, "{:?}", asked.elapsed());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_images_own_collector_gets_neither_a_promises_traces_nor_the_token() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    install("/usr/bin/perl", &scratch.path("root"), "bin/perl");
    let changes = [
        "--change=ENV OTEL_EXPORTER_OTLP_TRACES_ENDPOINT=http://theirs.invalid/traces",
        "--change=ENV OTEL_EXPORTER_OTLP_LOGS_ENDPOINT=http://theirs.invalid/logs",
        "--change=ENV OTEL_EXPORTER_OTLP_ENDPOINT=http://overridden.invalid",
        "--change=ENV HTTP_PROXY=http://proxy.invalid",
    ];
    let image = Image::import(&scratch.path("root"), &changes);
    let script = "$| = 1; print qq($_=$ENV{$_}) for keys %ENV; print q(done); sleep 600";
    let job =
        format!("name = 'it'\npromise = 'p99 < 1s at 10 rps'\ncpu = 0.1\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-le', '{script}']")).await;
    let logs = logs_with(&cluster, "it", "done").await;
    for wanted in
        ["_TRACES_ENDPOINT=http://127.", "_TRACES_HEADERS=x-tail", "invalid/logs", "NO_PROXY=127."]
    {
        assert!(logs.contains(wanted), "{wanted}: {logs}");
    }
    for unwanted in ["OTLP_HEADERS", "LOGS_HEADERS", "overridden"] {
        assert!(!logs.contains(unwanted), "{unwanted}: {logs}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_removes_the_containers_that_the_last_one_left_and_no_other() {
    let (mut cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let job = format!("name = 'it'\nclass = 'reserved'\ncpu = 0.1\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-e', 'sleep 600']")).await;
    ready_task(&cluster, "it").await;
    let names = || image.container_names();
    let running = names();
    cluster.kill("host-1").unwrap();
    let left = format!("{}000", running[0]);
    run(Command::new("podman").args([
        "create",
        "--network=host",
        "--name",
        &left,
        &image.0,
        "perl",
    ]));
    cluster.restart("host-1").unwrap();
    eventually("it to be removed", async || (names() == running).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_its_command_leaves_in_a_stop_has_time_to_save() {
    let (cluster, image) = (common::start(small_config(1)).await, perl_image(|_| ()));
    let script = "$| = 1; fork and sleep 600; $SIG{TERM} = sub { sleep 1; print q(saved); exit }; \
                  print q(up); sleep 600";
    let job = format!("name = 'it'\nstop_timeout = '10m'\nimage = '{}'", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['perl', '-le', '{script}']")).await;
    logs_with(&cluster, "it", "up").await;
    let init = ready_task(&cluster, "it").await.pid.unwrap();
    cluster.client().stop("it").await.unwrap();
    until_dead(init).await;
    logs_with(&cluster, "it", "saved").await;
}
