//! A job's `files` and `fetch`.

use std::{
    fs,
    io::{Read, Write},
    os::unix::fs::{MetadataExt, symlink},
    process::Command,
};

use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Secret, TaskState};

use crate::{
    common::{self, cli::run, eventually, small_config},
    separation::Guest,
    support::*,
};

async fn cluster() -> Cluster {
    common::start(Config { agent_args: vec!["--drain-delay=0s".into()], ..small_config(1) }).await
}

/// What `tar` makes with these arguments, in the scratch folder.
fn archive(scratch: &Scratch, arguments: &str) -> Vec<u8> {
    let mut tar = Command::new("tar");
    tar.current_dir(scratch.path("")).arg("-czf-").args(arguments.split(' '));
    tar.output().unwrap().stdout
}

#[tokio::test(flavor = "multi_thread")]
async fn files_belong_to_the_version() {
    let (cluster, scratch) = (cluster().await, Scratch::new());
    let tailbound = |line: &str| run(cluster.command(), line, "");
    let job = "\u{feff}name = 'app'\ncommand = ['./run']\nclass = 'reserved'\ncpu = 0.1\n[files]\n\
        run = { text = '''#!/bin/sh\nexec sleep 600\n''' }\n\
        'conf/app.conf' = { from = 'app.conf', expand = true }\nlogo = { from = 'logo.png' }\n";
    let binary = Vec::from_iter((0..=255).cycle().take(100_000));
    fs::write(scratch.path("app.toml"), job.replace('\n', "\r\n")).unwrap();
    fs::write(scratch.path("logo.png"), &binary).unwrap();
    let file = scratch.path("app.toml").display().to_string();
    tailbound(&format!("apply {file}")).exits(2).says("line 9").says("cannot read");

    let expect = async |mode: &str| {
        let task = ready_task(&cluster, "app").await;
        let (work, address) = (work_folder(&task), task.address.unwrap());
        let port = address.rsplit(':').next().unwrap();
        let conf = fs::read_to_string(work.join("conf/app.conf")).unwrap();
        assert_eq!(conf, format!("port {port} ${{HOME}}\r\nmode {mode}\r\n"));
        assert!(fs::read(work.join("logo")).unwrap() == binary);
        assert_eq!(work.join("logo").metadata().unwrap().uid(), work.metadata().unwrap().uid());
    };
    for mode in ["old", "new"] {
        let conf = format!("port ${{PORT}} ${{HOME}}\r\nmode {mode}\r\n");
        fs::write(scratch.path("app.conf"), conf).unwrap();
        let plan = tailbound(&format!("plan {file}")).exits(0).says(&format!("+ mode {mode}"));
        plan.says(if mode == "old" { "\"bytes\":100000" } else { "- mode old" });
        tailbound(&format!("apply {file} --wait")).exits(0);
        expect(mode).await;
    }
    tailbound(&format!("apply {file}")).exits(0).says("No change");
    tailbound("rollback app --wait").exits(0);
    expect("old").await;

    fs::write(scratch.path("logo.png"), vec![0; 1 << 20]).unwrap();
    tailbound(&format!("apply {file}")).exits(2).says("128 KiB");
    let sent = br#"{"name": "a", "command": ["true"], "files": {"it": {"from": "app.conf"}}}"#;
    let refusal = tailbound_jobfile::from_json(sent, None).unwrap_err();
    assert!(refusal.message.contains("never by a server"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_is_checked_shared_and_cached_for_its_team() {
    let (cluster, scratch) = (cluster().await, Scratch::new());
    fs::write(scratch.path("data"), "packed").unwrap();
    symlink(scratch.path(""), scratch.path("out")).unwrap();
    let (good, linked) = (archive(&scratch, "data"), archive(&scratch, "out out/data"));
    fs::remove_file(scratch.path("data")).unwrap();
    let (body, through_a_link) = (good.clone(), linked.clone());
    let origin = Origin::start(move |path, before, client| match (path, before) {
        ("/moved.tgz", _) => write!(client, "HTTP/1.0 302 Found\r\nLocation: /app.tgz\r\n\r\n"),
        ("/app.tgz", 0) | ("/short.tgz", _) => Origin::send(client, &body, 20),
        ("/app.tgz" | "/wrong.tgz", _) => Origin::send(client, &body, usize::MAX),
        ("/linked.tgz", _) => Origin::send(client, &through_a_link, usize::MAX),
        _ => write!(client, "HTTP/1.0 404 Not Found\r\n\r\n"),
    });
    let batch = |name: &str, more: &str, path: &str, body: &[u8]| {
        let job = format!(
            "name = '{name}'\ncommand = ['grep', 'packed', 'data']\ncpu = 0.01\nmemory = '32MiB'"
        );
        run(
            cluster.command(),
            "apply - --wait",
            format!("{job}\n{more}\nfetch = [{}]", origin.entry(path, body)),
        )
    };
    batch("first", "tasks = 10", "/moved.tgz", &good).exits(0);
    batch("second", "tasks = 1", "/gone.tgz", &good).exits(0);
    assert_eq!((origin.requests_for("/app.tgz"), origin.requests_for("/gone.tgz")), (2, 0));

    run(cluster.command(), "team set other", "").exits(0);
    let refused = batch("theirs", "tasks = 1\nteam = 'other'", "/gone.tgz?key=hush", &good);
    assert!(!refused.exits(4).says("404").err.contains("hush"));
    batch("wrong", "tasks = 1", "/wrong.tgz", b"other").exits(4).says("sha256 digest");
    batch("short", "tasks = 1", "/short.tgz", b"other").exits(4).says("cut short");
    batch("linked", "tasks = 1", "/linked.tgz", &linked).exits(4).says("outside the task's folder");
    assert!(!scratch.path("data").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_download_holds_up_no_other_task_and_the_next_agent_begins_it_again() {
    let (mut cluster, scratch) = (cluster().await, Scratch::new());
    let origin = Origin::start(|_, before, client| {
        Origin::send(client, b"all of it", if before == 0 { 3 } else { usize::MAX })?;
        client.read(&mut [0]).map(drop)
    });
    let fields = format!("tasks = 1\nfetch = {}", origin.entry("/data", b"all of it"));
    scratch.submit(&cluster, "slow", "grep 'all of it' data", &fields).await;
    eventually("the request", async || (origin.requests_for("/data") == 1).then_some(())).await;
    settle(&cluster, "host-1", "other").await;
    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    task_in(&cluster, "slow", TaskState::Succeeded).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_file_stays_off_the_disk_and_out_of_the_log_with_and_without_root() {
    let (cluster, scratch) = (cluster().await, Scratch::new());
    let _guest = Guest::without_root(&cluster, &scratch).await;
    cluster.client().set_secret("key", Secret::new("hunter22")).await.unwrap();
    let origin = Origin::start(|_, _, client| Origin::send(client, b"got ", usize::MAX));
    for host in ["guest", "host-1"].into_iter().take(if is_root() { 2 } else { 1 }) {
        let script =
            format!("until [ -e $S/go-{host} ]; do sleep 0.1; done; cat word tls/key; echo");
        let fields = format!("tasks = 1\nrequire.host = '{host}'\nfiles.'tls/key'.secret = 'key'");
        let fields = format!("{fields}\nfetch = {}", origin.entry("/word", b"got "));
        scratch.submit(&cluster, host, &script, &fields).await;
        let task = task_in(&cluster, host, TaskState::Running).await;
        let work = work_folder(&task);
        let key = work.join("tls/key").canonicalize().unwrap();
        let found = key.metadata().unwrap();
        assert_eq!((found.uid(), found.mode() & 0o777), (work.metadata().unwrap().uid(), 0o400));
        assert_eq!(rustix::fs::statfs(&key).unwrap().f_type, libc::TMPFS_MAGIC);
        let search = format!("-r -D skip hunter22 {}/../..", work.display());
        assert_eq!(run(Command::new("grep"), &format!("-l {search}"), "").out, "");
        cluster.client().delete_secret("key").await.unwrap_err();

        kill(keeper_of(&task)).await;
        settle(&cluster, host, &format!("settled-{host}")).await;
        scratch.touch(&format!("go-{host}"));
        logs_with(&cluster, host, "got [secret]").await;
        eventually("the file to go", async || (!key.exists()).then_some(())).await;
    }
}
