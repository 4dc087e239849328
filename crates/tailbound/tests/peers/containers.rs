//! Jobs with an `image`. These need root, podman and runc.

#[path = "../hosts/support.rs"]
pub mod support;

use std::{fs, os::unix::fs::symlink, path::Path, process::Command};

use support::*;
use tailbound_client::api::LatencyQuery;
use tailbound_model::TaskState;

use crate::common::{self, PROGRAM, eventually, small_config};

/// An image of this machine's `sh`, `cat`, `sleep` and `stty`, and of the program under test, in podman's store.
pub struct Image(pub String);

impl Image {
    fn build(stop_signal: &str) -> Self {
        let scratch = Scratch::new();
        let root = scratch.path("root");
        for (program, name) in [
            ("/bin/sh", "sh"),
            ("/bin/cat", "cat"),
            ("/bin/sleep", "sleep"),
            ("/bin/stty", "stty"),
            (PROGRAM, "tailbound"),
        ] {
            install(program, &root, &format!("bin/{name}"));
        }
        symlink("bin", root.join("only-in-the-image")).unwrap();
        let changes = [
            &format!("--change=STOPSIGNAL {stop_signal}"),
            "--change=ENV FROM=image",
            "--change=ENV KEPT=yes",
            r#"--change=CMD ["sh", "-c", "echo $FROM $KEPT $PWD /only*; exit 3"]"#,
        ];
        Self::import(&root, &changes)
    }

    /// Takes in `root`, which is in a scratch folder.
    pub fn import(root: &Path, changes: &[&str]) -> Self {
        let unique = root.parent().unwrap().file_name().unwrap().to_string_lossy().to_lowercase();
        let name = format!("localhost/tailbound-test{unique}");
        // podman keeps equal contents as one image, which another test could rename or remove.
        fs::write(root.join("name"), &name).unwrap();
        let archive = root.with_extension("tar");
        run(Command::new("tar").arg("-C").arg(root).arg("-cf").arg(&archive).arg("."));
        run(Command::new("podman").arg("import").args(changes).arg(&archive).arg(&name));
        Self(name)
    }

    fn containers(&self) -> usize {
        self.container_names().len()
    }

    /// The list fails while another test removes a container.
    pub fn container_names(&self) -> Vec<String> {
        let mut list = Command::new("podman");
        list.args(["ps", "--all", "--external", "--format={{.Names}} {{.Image}}"]);
        let listed = (0..20).find_map(|_| list.output().ok().filter(|it| it.status.success()));
        let listed = String::from_utf8(listed.unwrap().stdout).unwrap();
        let own = listed
            .lines()
            .filter_map(|it| it.split_once(' '))
            .filter(|it| it.1.starts_with(&self.0));
        own.map(|it| it.0.to_owned()).collect()
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        let _ = Command::new("podman").args(["rmi", "--force", &self.0]).output();
    }
}

/// Copies a program to `place` in `root`, and its libraries to theirs.
pub fn install(program: &str, root: &Path, place: &str) {
    copy(program, &root.join(place));
    // A static program runs instead, and names none.
    let traced = Command::new(program).env("LD_TRACE_LOADED_OBJECTS", "1").output();
    let libraries = String::from_utf8(traced.unwrap().stdout).unwrap();
    for library in libraries.split_whitespace().filter(|word| word.starts_with('/')) {
        copy(library, &root.join(&library[1..]));
    }
}

fn copy(from: &str, to: &Path) {
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    fs::copy(from, to).unwrap();
}

pub fn run(command: &mut Command) -> Vec<u8> {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    output.stdout
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_runs_its_images_command_and_its_failures_are_named() {
    let cluster = common::start(small_config(1)).await;
    let image = Image::build("SIGTERM");
    let cases = [
        (image.0.as_str(), "env = { FROM = 'job' }", "exited with code 3"),
        (&image.0, "command = ['/bin/missing']", "/bin/missing: no such file"),
        (&image.0, "command = ['sh', '-c', 'cat /dev/zero > /tmp/all']", "out of memory"),
        ("oci-archive:/tmp/image.tar", "", "not a file"),
    ];
    for (number, (name, field, cause)) in cases.into_iter().enumerate() {
        let job =
            format!("name = 'c{number}'\nimage = '{name}'\ntasks = 1\nmemory = '64MiB'\n{field}");
        common::submit(&cluster, &job).await;
        let reason = task_in(&cluster, &format!("c{number}"), TaskState::Failed).await.reason;
        assert!(reason.as_ref().is_some_and(|said| said.contains(cause)), "{field}: {reason:?}");
    }
    assert_eq!(logs_with(&cluster, "c0", "\n").await, "job yes /task /only-in-the-image\n");
    eventually("the containers to be removed", async || (image.containers() == 0).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_starts_at_the_root_only_if_its_dockerfile_said_so() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let root = scratch.path("root");
    install("/bin/sh", &root, "bin/sh");
    // As from a builder that writes `/` unasked: the configuration has it, and no step does.
    let unasked = Image::import(&root, &["--change=WORKDIR /"]);
    let build = |name: &str, instruction: &str| {
        let image = Image(format!("{}-{name}", unasked.0));
        fs::write(root.join("Dockerfile"), format!("FROM {}\n{instruction} /\n", unasked.0))
            .unwrap();
        // A search for cached layers would read other tests' images, which come and go.
        let build = ["build", "--pull=never", "--layers=false", "--tag", &image.0];
        run(Command::new("podman").args(build).arg(&root));
        image
    };
    let (upper, lower) = (build("upper", "WORKDIR"), build("lower", "workdir\t"));
    let cases =
        [("unasked", &unasked, "/task\n"), ("upper", &upper, "/\n"), ("lower", &lower, "/\n")];
    for (name, Image(image), folder) in cases {
        let job =
            format!("name = '{name}'\nimage = '{image}'\ntasks = 1\ncommand = ['sh', '-c', 'pwd']");
        common::submit(&cluster, &job).await;
        task_in(&cluster, name, TaskState::Succeeded).await;
        assert_eq!(logs_with(&cluster, name, "\n").await, folder);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_sees_its_user_and_its_limit_and_gets_an_init_and_its_stop_signal() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let image = Image::build("SIGWINCH");
    let script = "cat /etc/passwd /etc/group; cd /sys/fs/cgroup; \
                  cat memory.max memory/memory.limit_in_bytes 2>&-; \
                  orphan=$(sleep 0.1 >&- & echo $!); while [ -e /proc/$orphan ]; do sleep 0.1; done; \
                  trap 'echo asked; exit' WINCH; echo reaped; while :; do sleep 0.1; done";
    let fields = format!("image = '{}'\nmemory = '64MiB'\nstop_timeout = '10m'", image.0);
    scratch.submit(&cluster, "inside", script, &fields).await;
    let logs = logs_with(&cluster, "inside", "reaped").await;
    let lines: Vec<_> = logs.lines().collect();
    assert!(lines[0].starts_with("inside:x:") && lines[0].contains(":/task:"), "{logs}");
    assert!(lines[1].starts_with("inside:x:") && lines[2] == "67108864", "{logs}");
    cluster.client().stop("inside").await.unwrap();
    logs_with(&cluster, "inside", "asked").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_is_grouped_measured_adopted_and_stopped_like_any_task() {
    let mut cluster = common::start(small_config(1)).await;
    let image = Image::build("SIGTERM");
    let job = format!(
        "name = 'web'\nimage = '{}'\ncommand = ['tailbound', 'lab', 'service']\ncpu = 0.2\n\
         promise = 'p99 < 1s at 10 rps'\nready = {{ http = '/ready' }}\nstop_timeout = '10m'",
        image.0
    );
    common::submit(&cluster, &job).await;
    let task = ready_task(&cluster, "web").await;
    let init = task.pid.unwrap();
    let threads = fs::read_dir(format!("/proc/{init}/task")).unwrap().flatten();
    let children =
        threads.map(|thread| fs::read_to_string(thread.path().join("children")).unwrap());
    let inner: u32 = children.collect::<String>().trim().parse().unwrap();
    let groups = |pid| fs::read_to_string(format!("/proc/{pid}/cgroup")).unwrap();
    assert!(groups(inner).contains(&format!("/task-{}\n", task.id)), "{}", groups(inner));
    assert_eq!(groups(inner), groups(init));
    assert_eq!(status(inner, "CapEff").unwrap(), "0000000000000000");
    assert!(!status(inner, "Uid").unwrap().starts_with('0'));

    cluster.kill("host-1").unwrap();
    cluster.restart("host-1").unwrap();
    settle(&cluster, "host-1", "adopted").await;
    eventually("its spans", async || {
        get(&format!("http://{}/key/1", task.address.as_ref().unwrap())).await;
        let windows = cluster.client().latency("web", LatencyQuery::default()).await.ok()?;
        windows.iter().any(|window| window.count > 0).then_some(())
    })
    .await;
    assert_eq!(ready_task(&cluster, "web").await.pid, task.pid);

    cluster.client().stop("web").await.unwrap();
    until_dead(inner).await;
    eventually("the container to be removed", async || (image.containers() == 0).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_is_throttled_and_torn_down_like_any_task() {
    let cluster = common::start(small_config(1)).await;
    let image = Image::build("SIGTERM");
    let hog = Hog::start(&cluster, &format!("image = '{}'", image.0)).await;
    hog.until_free().await;
    cluster.pause("host-1").unwrap();
    hog.until_floored().await;
    cluster.stop().unwrap();
    assert_eq!(image.containers(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_still_finds_its_volume_at_the_path_that_an_earlier_release_gave_it() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let image = Image::build("SIGKILL");
    let fields = format!("image = '{}'\nmemory = '64MiB'\nvolumes = ['data']", image.0);
    let script = "echo precious > $VOLUME_DATA/rows; echo $VOLUME_DATA; exec sleep 600";
    scratch.submit(&cluster, "db", script, &fields).await;
    let logs = logs_with(&cluster, "db", "/data\n").await;
    let volume = Path::new(logs.trim());
    let parent = volume.ancestors().nth(2).unwrap();
    // The link that the upgrade leaves beside the task folder.
    let tasks = fs::read_to_string(parent.join(".tasks")).unwrap();
    let former = Path::new(&tasks).with_added_extension("volumes");
    symlink(parent, &former).unwrap();

    let stored = former.join(volume.strip_prefix(parent).unwrap());
    let script = format!("echo \"read: $(cat {}/rows).\"; exec sleep 600", stored.display());
    scratch.submit(&cluster, "db", &script, &fields).await;
    let logs = logs_with(&cluster, "db", "read: ").await;
    assert!(logs.contains("read: precious."), "{logs}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_gets_its_files_downloads_and_secret_files() {
    let (cluster, image) = (common::start(small_config(1)).await, Image::build("SIGTERM"));
    cluster.client().set_secret("key", tailbound_model::Secret::new("hunter22")).await.unwrap();
    const SCRIPT: &[u8] =
        b"#!/bin/sh\nread key < key.pem; echo $(cat /task/conf/app) ${#key} $key done";
    let origin = Origin::start(|_, _, client| Origin::send(client, SCRIPT, usize::MAX));
    let files = "files = { 'conf/app' = { text = 'set' }, 'key.pem' = { secret = 'key' } }";
    let (image, fetch) = (&image.0, origin.entry("/run", SCRIPT));
    let job =
        format!("name = 'c'\nimage = '{image}'\ncommand = ['./run']\ntasks = 1\nfetch = {fetch}");
    common::submit(&cluster, &format!("{job}\n{files}")).await;
    assert_eq!(logs_with(&cluster, "c", "done").await, "set 8 [secret] done\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_in_a_container_is_confined_as_its_task_is() {
    use common::cli::{self, Going, exec};
    let (cluster, image) = (common::start(small_config(1)).await, Image::build("SIGTERM"));
    let facts = "while read name rest; do case $name in Uid:|CapEff:|NoNewPrivs:|Seccomp:) echo $name $rest; esac; \
        done < /proc/self/status; cat /proc/self/cgroup; echo $FROM $PORT $PWD /only* told";
    let job = format!("name = 'c'\nimage = '{}'\nclass = 'reserved'\ncpu = 0.1", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['sh', '-c', '{facts}; exec sleep 600']"))
        .await;
    let (told, _) = (logs_with(&cluster, "c", "told\n").await, ready_task(&cluster, "c").await);
    let ran = cli::run(
        exec(&cluster, "c", &format!("{facts}; cat >&2; sleep 600 & exit 7")),
        "",
        "input",
    );
    assert_eq!((ran.code, ran.out, &*ran.err), (7, told, "input"));
    Going::try_terminal(exec(&cluster, "c", Going::TERMINAL_SCRIPT)).await;
    let others = "for it in /proc/[0-9]*; do [ $it = /proc/$$ ] || cat $it/cmdline; done; : needle";
    let seen = cli::run(exec(&cluster, "c", others), "", "").out;
    assert!(seen.contains("sleep") && !seen.contains("needle"), "{seen}");

    let mut going = Going::piped(exec(&cluster, "c", "echo $$ > pid; echo waits; exec sleep 600"));
    going.until("waits").await;
    going.signal(rustix::process::Signal::TERM);
    assert_eq!(going.exit_code().await, 143);
    let look = || cli::run(exec(&cluster, "c", "test ! -e /proc/$(cat pid)"), "", "").code;
    eventually("the command to be killed", async || (look() == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_in_a_container_has_its_terminals_size_from_the_start() {
    let (cluster, image) = (common::start(small_config(1)).await, Image::build("SIGTERM"));
    let job = format!("name = 'c'\nimage = '{}'\nclass = 'reserved'\ncpu = 0.1", image.0);
    common::submit(&cluster, &format!("{job}\ncommand = ['sh', '-c', 'echo up; exec sleep 600']"))
        .await;
    logs_with(&cluster, "c", "up").await;
    ready_task(&cluster, "c").await;
    for _ in 0..10 {
        let mut command = cluster.command();
        command.args(["exec", "c", "--", "stty", "size"]);
        let (mut going, _terminal) = common::cli::Going::at_terminal(command);
        assert_eq!(going.until("\n").await.trim(), "30 90");
        assert_eq!(going.exit_code().await, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cut_input_does_not_end_for_a_reader_that_outlives_its_command() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let root = scratch.path("root");
    for name in ["sh", "sleep", "timeout"] {
        install(&format!("/bin/{name}"), &root, &format!("bin/{name}"));
    }
    let image = Image::import(&root, &[]);
    let job = format!(
        "name = 'app'\nclass = 'reserved'\ncpu = 0.1\nimage = '{}'\ncommand = ['sleep', '999']",
        image.0
    );
    common::submit(&cluster, &job).await;
    let task = ready_task(&cluster, "app").await;
    scratch.submit(&cluster, "plain", "exec sleep 999", "").await;
    let work =
        work_folder(&ready_task(&cluster, "plain").await).with_file_name(task.id.to_string());

    // The task is ready once runc has started, which is before its container takes commands.
    let runs = || cluster.command().args(["exec", "app", "--", "sh", "-c", ":"]).output().unwrap();
    eventually("the container", async || runs().status.success().then_some(())).await;

    let reader = ": > reads; read line; : > whole";
    let script = format!("cd; echo $$ > pid; timeout 999 sh -c '{reader}' > log 2>&1; echo copied");
    let mut client = cluster.command();
    client.args(["exec", "app", "--", "sh", "-c", &script]).stdin(std::process::Stdio::piped());
    let mut client = client.spawn().unwrap();
    eventually("the reader", async || work.join("reads").exists().then_some(())).await;
    let command = fs::read_to_string(work.join("pid")).unwrap();
    let command = format!("/proc/{}/root/proc/{}", task.pid.unwrap(), command.trim());
    assert!(Path::new(&command).exists());
    cluster.signal("host-1", rustix::process::Signal::KILL).unwrap();
    eventually("the command's end", async || (!Path::new(&command).exists()).then_some(())).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(!work.join("whole").exists());
    client.kill().unwrap();
    client.wait().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_in_a_container_may_close_its_input_or_leave_it_to_a_reader() {
    use common::cli::{self, exec};
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let root = scratch.path("root");
    for name in ["sh", "sleep", "setsid"] {
        install(&format!("/bin/{name}"), &root, &format!("bin/{name}"));
    }
    let image = Image::import(&root, &[]);
    let fields = format!("image = '{}'\nclass = 'reserved'\nmemory = '64MiB'", image.0);
    scratch.submit(&cluster, "c", "echo up; exec sleep 600", &fields).await;
    ready_task(&cluster, "c").await;
    let passes = |script| cli::run(exec(&cluster, "c", script), "", "").code == 0;
    eventually("the container", async || passes(":").then_some(())).await;

    // The command ends as soon as the reader has begun, and the input never does.
    let reader = "setsid sh -c ': > reads; read line; : > whole' <&3 > log 2>&1";
    let script = format!("exec 3<&0; {reader} & until [ -e reads ]; do :; done");
    let mut client = exec(&cluster, "c", &script);
    let mut client = client.stdin(std::process::Stdio::piped()).spawn().unwrap();
    let _unfinished = client.stdin.take();
    assert!(client.wait().unwrap().success());

    fs::write(scratch.path("input"), "x".repeat(300_000)).unwrap();
    let mut client = exec(&cluster, "c", "exec < /dev/null; sleep 1; echo done");
    let ran = client.stdin(fs::File::open(scratch.path("input")).unwrap()).output().unwrap();
    let reader_waits = passes("test ! -e whole");
    assert_eq!((ran.status.code(), &*ran.stdout, reader_waits), (Some(0), &b"done\n"[..], true));
}
