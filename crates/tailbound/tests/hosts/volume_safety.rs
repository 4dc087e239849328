//! A host starts a replica once, on its own data, or says why it does not.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::mount::{self, UnmountFlags};
use tailbound_client::api::Task;
use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually, small_config},
    support::*,
};

/// Notes each start in its volume and, with the volume's path, in `$S/starts`.
const WRITER: &str = "echo $$ >> ${VOLUME_DATA}/rows; echo ${VOLUME_DATA} >> $S/starts; \
    exec sleep 999";

struct Host {
    cluster: Cluster,
    scratch: Scratch,
    task: Task,
    volume: PathBuf,
}

impl Host {
    async fn start() -> Self {
        Self::start_in(Scratch::new()).await
    }

    async fn start_in(scratch: Scratch) -> Self {
        let folder = |flag: &str| format!("--{flag}-dir={}", scratch.path(flag).display());
        let agent_args = vec![folder("task"), folder("volume")];
        let cluster = common::start(Config { agent_args, ..small_config(1) }).await;
        scratch.submit(&cluster, "db", WRITER, "volumes = ['data']").await;
        let task = ready_task(&cluster, "db").await;
        let volume = eventually("the start", async || scratch.lines("starts").pop()).await.into();
        Self { cluster, scratch, task, volume }
    }

    /// Ends the replica's process, waits for its restart to be refused, and gives the reason.
    async fn refusal(&self, words: &str) -> String {
        kill(self.task.pid.unwrap()).await;
        self.until_told(words).await
    }

    async fn until_told(&self, words: &str) -> String {
        let is_told = |task: &Task| task.reason.as_ref().is_some_and(|it| it.contains(words));
        let task = task_where(&self.cluster, "db", |task| {
            assert_eq!(self.scratch.lines("starts").len(), 1, "it was started");
            is_told(task)
        });
        task.await.reason.unwrap()
    }

    async fn until_back_on_its_data(&self) {
        let starts = async || (self.scratch.lines("starts").len() == 2).then_some(());
        eventually("the second start", starts).await;
        assert_eq!(fs::read_to_string(self.volume.join("rows")).unwrap().lines().count(), 2);
    }

    fn accept(&self) {
        run(self.cluster.command().args(["volume", "accept", "db", "--replica=0"]));
    }

    /// Ends every process at once, as a power cut does.
    async fn crash(&mut self) {
        self.cluster.kill("host-1").unwrap();
        kill(keeper_of(&self.task)).await;
        kill(self.task.pid.unwrap()).await;
    }

    fn stop(&self) {
        run(self.cluster.command().args(["stop", "db", "--wait"]));
    }

    async fn apply(&self) {
        self.scratch.submit(&self.cluster, "db", WRITER, "volumes = ['data']").await;
    }

    /// Follows the manual's steps. The agent enrols with `data_dir`, which may be the one that it had.
    async fn replace_authority(&mut self, data_dir: &Path) {
        let cluster = &mut self.cluster;
        cluster.kill("server-1").unwrap();
        let nodes = [("relay", "relay-1"), ("agent", "host-1")];
        nodes.iter().for_each(|(_, name)| cluster.wipe(name).unwrap());
        let recovered = common::run_offline(cluster, "server-1", &["--recover", "--new-authority"]);
        assert!(recovered.status.success(), "{recovered:?}");
        let (tokens, server) =
            (cluster.dir().join("join-tokens"), cluster.node("server-1").data_dir.clone());
        fs::remove_file(tokens.join("server-1")).unwrap();
        cluster.restart("server-1").unwrap();
        for (role, name) in nodes {
            let token = eventually("a join token", async || {
                let mut command = cluster.command();
                command.env("TAILBOUND_CACERT", server.join("ca.pem"));
                command.env(
                    "TAILBOUND_TOKEN",
                    fs::read_to_string(server.join("admin.token")).unwrap().trim(),
                );
                let output = command.args(["join-token", role, "--name", name]).output().unwrap();
                output.status.success().then_some(output.stdout)
            });
            fs::write(tokens.join(name), token.await).unwrap();
        }
        cluster.restart("relay-1").unwrap();
        let old = cluster.node("host-1").data_dir.clone();
        let earlier =
            fs::read_dir(self.scratch.path("task")).unwrap().next().unwrap().unwrap().path();
        self.restart_with(&old, data_dir);
        let is_up = async || {
            (self.cluster.log("host-1").matches("host-1 offers").count() == 2).then_some(())
        };
        eventually("the agent", is_up).await;
        let has_keeper = async || {
            let folders = fs::read_dir(self.scratch.path("task")).unwrap().flatten();
            let mut new =
                folders.map(|it| it.path()).filter(|it| old == data_dir || *it != earlier);
            new.find(|it| it.join("private/keeper.sock").exists())
        };
        eventually("its keeper", has_keeper).await;
    }

    fn restart_with(&mut self, from: &Path, to: &Path) {
        restart_with(&mut self.cluster, from, to);
    }
}

/// Replaces text in the agent's command line, and starts it again.
fn restart_with(cluster: &mut Cluster, from: &Path, to: &Path) {
    for word in cluster.argv_mut("host-1") {
        *word = word.replace(from.to_str().unwrap(), to.to_str().unwrap());
    }
    cluster.restart("host-1").unwrap();
}

fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_whose_data_folder_was_moved_adopts_its_replica() {
    let mut host = Host::start().await;
    let (old, new) = (host.cluster.node("host-1").data_dir.clone(), host.scratch.path("moved"));
    host.cluster.kill("host-1").unwrap();
    run(Command::new("mv").args([&old, &new]));
    host.restart_with(&old, &new);
    settle(&host.cluster, "host-1", "after").await;
    assert_eq!(ready_task(&host.cluster, "db").await.pid, host.task.pid);
    assert_eq!(host.scratch.lines("starts").len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_does_not_start_beside_tasks_that_have_its_volumes() {
    let mut host = Host::start().await;
    let (old, new) = (host.scratch.path("task"), host.scratch.path("elsewhere"));
    host.restart_with(&old, &new);
    eventually("the refusal", async || {
        assert!(is_alive(host.task.pid.unwrap()) && host.scratch.lines("starts").len() == 1);
        host.cluster.log("host-1").contains("are in use by the tasks of").then_some(())
    })
    .await;
    host.restart_with(&new, &old);
    settle(&host.cluster, "host-1", "after").await;
    assert_eq!(ready_task(&host.cluster, "db").await.pid, host.task.pid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_agent_on_the_same_machine_is_refused_before_it_takes_the_name() {
    let host = Host::start().await;
    let (node, typo) = (host.cluster.node("host-1"), host.scratch.path("typo"));
    let words = node.argv.iter().map(Path::new);
    let words = words.map(|word| if word == node.data_dir { &typo } else { word });
    let output = Command::new(&node.argv[0]).args(words.skip(1)).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("another agent is using") && !said.contains("enrolled as"), "{said}");
    settle(&host.cluster, "host-1", "after").await;
    assert_eq!(ready_task(&host.cluster, "db").await.pid, host.task.pid);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_that_enrols_afresh_with_a_token_from_a_pipe_adopts_its_replica() {
    let mut host = Host::start().await;
    let argv = &host.cluster.node("host-1").argv;
    let file = &argv[argv.iter().position(|word| word == "--join-token-file").unwrap() + 1];
    let (file, pipe) = (PathBuf::from(file), host.scratch.path("pipe"));
    run(Command::new("mkfifo").arg(&pipe));
    let (token, end) = (fs::read(&file).unwrap(), pipe.clone());
    std::thread::spawn(move || fs::write(end, token));
    host.cluster.wipe("host-1").unwrap();
    host.restart_with(&file, &pipe);
    settle(&host.cluster, "host-1", "after").await;
    assert_eq!(ready_task(&host.cluster, "db").await.pid, host.task.pid);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_refuses_a_record_of_a_later_format_and_kills_nothing() {
    let mut host = Host::start().await;
    host.cluster.kill("host-1").unwrap();
    let record =
        work_folder(&host.task).join(format!("../../private/tasks/{}/record", host.task.id));
    fs::write(record, [u8::MAX]).unwrap();
    host.cluster.restart("host-1").unwrap();
    eventually("the refusal", async || {
        assert!(is_alive(host.task.pid.unwrap()));
        host.cluster.log("host-1").contains("a later release wrote it").then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_start_on_a_bare_mount_point_and_does_once_its_data_is_back() {
    let host = Host::start().await;
    let away = host.scratch.path("away");
    fs::rename(&host.volume, &away).unwrap();
    fs::create_dir(&host.volume).unwrap();
    host.refusal("may be missing from it").await;
    fs::rename(&away, &host.volume).unwrap();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_data_was_missing_starts_on_a_copy_only_when_told_that_it_is_whole() {
    let host = Host::start().await;
    let (folder, backup) = (host.volume.parent().unwrap(), host.scratch.path("backup"));
    fs::rename(folder, &backup).unwrap();
    host.refusal("are missing from").await;
    fs::create_dir_all(&host.volume).unwrap();
    fs::write(host.volume.join("first-file"), "").unwrap();
    host.until_told("is an earlier copy").await;
    run(Command::new("cp").arg("-aT").args([&backup, folder]));
    host.accept();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_goes_on_waiting_for_that_word_after_its_host_loses_both_its_folders() {
    let mut host = Host::start().await;
    host.crash().await;
    let (rows, backup) = (host.volume.join("rows"), host.scratch.path("backup"));
    fs::rename(&rows, &backup).unwrap();
    host.cluster.restart("host-1").unwrap();
    host.until_told("has been emptied").await;
    host.cluster.kill("host-1").unwrap();
    let mut teardown = host.cluster.command();
    teardown.args(["agent-teardown", "--name=host-1", "--task-dir"]).arg(host.scratch.path("task"));
    run(teardown.arg("--data-dir").arg(&host.cluster.node("host-1").data_dir));
    host.cluster.wipe("host-1").unwrap();
    fs::rename(&backup, &rows).unwrap();
    host.cluster.restart("host-1").unwrap();
    host.until_told("may still be on their way").await;
    host.accept();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_authority_keeps_a_wait_and_the_note_of_a_disk_that_is_away() {
    for has_new_folder in [false, true] {
        let mut host = Host::start().await;
        let (folder, old) =
            (host.volume.parent().unwrap(), host.cluster.node("host-1").data_dir.clone());
        let wait = Path::new("missing").join(folder.file_name().unwrap());
        let note =
            work_folder(&host.task).join("../../private/volume-disk").canonicalize().unwrap();
        fs::rename(folder, host.scratch.path("backup")).unwrap();
        host.refusal("are missing from").await;
        host.cluster.kill("host-1").unwrap();
        // As release 0.5 left it.
        tailbound_transport::write_private(&note.with_file_name(&wait), b"").unwrap();
        let away = serde_json::json!({"parent": folder.parent(), "mount_point": host.scratch.path("volume")});
        fs::write(note, away.to_string()).unwrap();
        let data = if has_new_folder { host.scratch.path("new") } else { old };
        host.replace_authority(&data).await;
        host.cluster.kill("host-1").unwrap();
        // The cluster's own teardown knows only the old data folder.
        let mut teardown = host.cluster.command();
        teardown.args(["agent-teardown", "--name=host-1", "--data-dir"]).arg(&data);
        run(teardown.arg("--task-dir").arg(host.scratch.path("task")));
        assert!(host.cluster.log("host-1").contains("is not mounted at"), "{has_new_folder}");
        assert!(data.join(wait).exists(), "{has_new_folder}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_start_on_files_of_another_user() {
    if !is_root() {
        return;
    }
    let host = Host::start().await;
    run(Command::new("chown").args(["-R", "4711"]).arg(&host.volume));
    let reason = host.refusal("belong to user 4711").await;
    run(Command::new("sh").args(["-c", reason.split('`').nth(1).unwrap()]));
    host.until_back_on_its_data().await;
}

pub struct Mounted(pub PathBuf);

impl Mounted {
    fn new(disk: &Path, point: &Path) -> Self {
        for folder in [disk, point] {
            fs::create_dir_all(folder).unwrap();
        }
        mount::mount_bind(disk, point).map(|()| Self(point.into())).unwrap()
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = mount::unmount(&self.0, UnmountFlags::DETACH);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_volume_is_made_beneath_a_disk_that_is_not_mounted() {
    if !is_root() {
        return;
    }
    let scratch = Scratch::new();
    let (disk, point) = (scratch.path("disk"), scratch.path("volume"));
    let mount = || Mounted::new(&disk, &point);
    let mounted = mount();
    let host = Host::start_in(scratch).await;
    drop(mounted);
    host.scratch.submit(&host.cluster, "new", "exec sleep 999", "volumes = ['data']").await;
    let is_refused = |task: &Task| {
        assert!(fs::read_dir(&point).unwrap().next().is_none());
        task.reason.as_ref().is_some_and(|it| it.contains("is not mounted at"))
    };
    task_where(&host.cluster, "new", is_refused).await;
    let _mounted = mount();
    ready_task(&host.cluster, "new").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_removal_of_a_folder_that_is_a_mount_point_ends_once_it_is_empty() {
    if !is_root() {
        return;
    }
    let host = Host::start().await;
    let folder = host.volume.parent().unwrap();
    mount::mount("disk", folder, "tmpfs", mount::MountFlags::empty(), c"size=1m").unwrap();
    let _mounted = Mounted(folder.into());
    fs::create_dir(&host.volume).and_then(|()| fs::write(host.volume.join("rows"), "row")).unwrap();
    run(host.cluster.command().args(["stop", "db", "--wait"]));
    run(host.cluster.command().args(["volume", "remove", "db"]));
    let is_refused = async || host.cluster.log("host-1").contains("unmount or empty").then_some(());
    eventually("the refusal", is_refused).await;
    fs::remove_file(host.volume.join("rows")).and_then(|()| fs::remove_dir(&host.volume)).unwrap();
    eventually("the end of the removal", async || {
        let list = host.cluster.command().args(["volume", "list"]).output().unwrap();
        list.stdout.starts_with(b"No volumes").then_some(())
    })
    .await;
    assert!(fs::read_dir(folder).unwrap().next().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_start_on_an_empty_disk_that_hides_its_files() {
    if !is_root() {
        return;
    }
    let host = Host::start().await;
    let mounted = Mounted::new(&host.scratch.path("disk"), &host.volume);
    host.refusal("may be missing from it").await;
    drop(mounted);
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_whose_files_were_deleted_while_it_was_stopped_waits_until_all_are_back() {
    let host = Host::start().await;
    fs::write(host.volume.join("other"), "").unwrap();
    let refused = host.cluster.command().args(["volume", "accept", "db", "--replica=0"]).output();
    assert_eq!(refused.unwrap().status.code(), Some(1));
    host.stop();
    let (rows, backup) = (host.volume.join("rows"), host.scratch.path("backup"));
    fs::rename(&rows, &backup).unwrap();
    host.apply().await;
    host.until_told("the replica left 2 files").await;
    fs::rename(&backup, &rows).unwrap();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_waits_for_another_writer_though_its_agent_knows_it_and_it_was_accepted() {
    for is_accepted in [false, true] {
        let host = Host::start().await;
        host.stop();
        let writer = fs::File::options().append(true).open(host.volume.join("rows")).unwrap();
        if is_accepted {
            host.accept();
        }
        host.apply().await;
        host.until_told("open for writing").await;
        drop(writer);
        host.until_back_on_its_data().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_are_missed_though_no_agent_saw_their_last_task_end() {
    let mut host = Host::start().await;
    host.cluster.kill("host-1").unwrap();
    kill(host.task.pid.unwrap()).await;
    run(host.cluster.command().args(["stop", "db"]));
    host.cluster.restart("host-1").unwrap();
    settle(&host.cluster, "host-1", "after").await;
    let measured = async || host.cluster.client().host("host-1").await.ok()?.measurement_age_ms;
    eventually("the new agent's measurements", measured).await;
    host.stop();
    fs::remove_file(host.volume.join("rows")).unwrap();
    // The new agent may have started it once more before it heard of the stop.
    fs::write(host.scratch.path("starts"), "once\n").unwrap();
    host.apply().await;
    host.until_told("are missing from").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_waits_on_a_disk_that_has_gone_back_and_not_after_a_plain_crash() {
    let mut host = Host::start().await;
    let (folder, snapshot) = (host.volume.parent().unwrap().to_owned(), host.scratch.path("then"));
    run(Command::new("cp").arg("-a").args([&folder, &snapshot]));
    host.crash().await;
    host.cluster.restart("host-1").unwrap();
    host.until_back_on_its_data().await;
    host.task = task_where(&host.cluster, "db", |it| it.ready && it.pid != host.task.pid).await;

    host.crash().await;
    run(Command::new("cp").arg("-aT").args([&snapshot, &folder]));
    fs::write(host.scratch.path("starts"), "once\n").unwrap();
    host.cluster.restart("host-1").unwrap();
    host.until_told("is an earlier copy").await;
    host.accept();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_empties_its_volume_as_it_ends_needs_no_operator_though_no_agent_ran() {
    let script = "trap 'rm ${VOLUME_DATA}/rows; exit 0' TERM; echo $$ >> ${VOLUME_DATA}/rows; \
        echo started >> $S/starts; sleep 999 & wait";
    let (mut cluster, scratch) = crate::volumes::start(1).await;
    scratch.submit(&cluster, "db", script, "volumes = ['data']").await;
    let task = ready_task(&cluster, "db").await;
    eventually("the start", async || scratch.lines("starts").pop()).await;
    let keeper = keeper_of(&task);
    cluster.kill("host-1").unwrap();
    run(Command::new("kill").arg(task.pid.unwrap().to_string()));
    until_dead(keeper).await;
    cluster.restart("host-1").unwrap();
    eventually("the second start", async || (scratch.lines("starts").len() == 2).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_were_deleted_while_no_agent_ran_are_missed() {
    let mut host = Host::start().await;
    let keeper = keeper_of(&host.task);
    host.cluster.kill("host-1").unwrap();
    kill(host.task.pid.unwrap()).await;
    // It leaves once it has written down its last task's end.
    until_dead(keeper).await;
    fs::remove_file(host.volume.join("rows")).unwrap();
    fs::File::open(&host.volume).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    host.cluster.restart("host-1").unwrap();
    host.until_told("has been emptied").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_task_starts_while_a_dying_agent_may_still_write_a_seal() {
    let host = Host::start().await;
    let writer = fs::File::open(host.volume.parent().unwrap()).unwrap();
    writer.lock().unwrap();
    kill(host.task.pid.unwrap()).await;
    for job in ["one", "two", "three"] {
        settle(&host.cluster, "host-1", job).await;
    }
    assert_eq!(host.scratch.lines("starts").len(), 1);
    writer.unlock().unwrap();
    host.until_back_on_its_data().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_with_no_volume_yet_misses_a_disk_that_also_held_its_task_folder() {
    if !is_root() {
        return;
    }
    let scratch = Scratch::new();
    let point = scratch.path("point");
    let mounted = Mounted::new(&scratch.path("disk"), &point);
    let folder = |flag: &str| format!("--{flag}-dir={}", point.join(flag).display());
    let agent_args = vec![folder("task"), folder("volume")];
    let mut cluster = common::start(Config { agent_args, ..small_config(1) }).await;
    cluster.kill("host-1").unwrap();
    // This ends the keeper, as a reboot would.
    let mut teardown = cluster.command();
    teardown.args(["agent-teardown", "--name=host-1", &folder("task"), "--data-dir"]);
    run(teardown.arg(&cluster.node("host-1").data_dir));
    drop(mounted);
    cluster.restart("host-1").unwrap();
    settle(&cluster, "host-1", "after").await;
    let measured = async || cluster.client().host("host-1").await.ok()?.measurement_age_ms;
    eventually("the new agent's measurements", measured).await;
    scratch.submit(&cluster, "db", WRITER, "volumes = ['data']").await;
    task_where(&cluster, "db", |task| {
        assert!(!point.join("volume").exists());
        task.reason.as_ref().is_some_and(|it| it.contains("is not mounted at"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_teardown_without_the_agents_task_dir_ends_and_deletes_nothing() {
    let scratch = Scratch::new();
    let agent_args = vec![format!("--task-dir={}", scratch.path("task").display())];
    let mut cluster = common::start(Config { agent_args, ..small_config(1) }).await;
    scratch.submit(&cluster, "db", WRITER, "volumes = ['data']").await;
    let pid = ready_task(&cluster, "db").await.pid.unwrap();
    let volume = eventually("the start", async || scratch.lines("starts").pop()).await;
    let mut teardown = cluster.command();
    teardown.args(["agent-teardown", "--with-volumes", "--name=host-1", "--data-dir"]);
    teardown.arg(&cluster.node("host-1").data_dir);
    let mut assert_refused = |words: &str| {
        let output = teardown.output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(words), "{output:?}");
        assert!(is_alive(pid) && Path::new(&volume).join("rows").exists());
    };
    assert_refused("is still running");
    cluster.kill("host-1").unwrap();
    assert_refused("are in use by the tasks of");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_teardown_deletes_the_volumes_of_a_moved_data_folder_but_not_for_its_copy() {
    for is_torn_down_for_the_move in [true, false] {
        let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
        scratch.submit(&cluster, "db", WRITER, "volumes = ['data']").await;
        let volume = eventually("the start", async || scratch.lines("starts").pop()).await;
        let tears_down = |cluster: &Cluster, data: &Path, flags: &[&str]| {
            let mut teardown = cluster.command();
            teardown.args(["agent-teardown", "--name=host-1", "--data-dir"]).arg(data);
            teardown.args(flags).status().unwrap().success()
        };
        let old = cluster.node("host-1").data_dir.clone();
        let [moved, copy] = ["moved", "copy"].map(|name| scratch.path(name));
        cluster.kill("host-1").unwrap();
        assert!(!is_torn_down_for_the_move || tears_down(&cluster, &old, &[]));
        run(Command::new("mv").args([&old, &moved]));
        restart_with(&mut cluster, &old, &moved);
        settle(&cluster, "host-1", "after").await;
        cluster.kill("host-1").unwrap();
        assert!(tears_down(&cluster, &moved, &[]));

        run(Command::new("cp").arg("-a").args([&moved, &copy]));
        let is_copy_refused = !tears_down(&cluster, &copy, &["--with-volumes"]);
        assert!(Path::new(&volume).join("rows").exists());
        for _repeated in 0..2 {
            assert!(tears_down(&cluster, &moved, &["--with-volumes"]));
            assert!(!Path::new(&volume).exists());
        }
        assert!(is_copy_refused);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_lost_its_task_folder_is_killed_before_it_starts_again() {
    if !is_root() {
        return;
    }
    let mut host = Host::start().await;
    let (old, new) = (host.cluster.node("host-1").data_dir.clone(), host.scratch.path("moved"));
    host.cluster.kill("host-1").unwrap();
    // It would kill the replica too, at its next look.
    kill(keeper_of(&host.task)).await;
    fs::rename(host.scratch.path("task"), host.scratch.path("lost")).unwrap();
    run(Command::new("mv").args([&old, &new]));
    host.restart_with(&old, &new);
    host.until_back_on_its_data().await;
    assert!(!is_alive(host.task.pid.unwrap()));

    // The cluster's own teardown knows only the old data folder.
    host.cluster.kill("host-1").unwrap();
    let mut teardown = host.cluster.command();
    teardown.args(["agent-teardown", "--name=host-1", "--data-dir"]).arg(&new);
    run(teardown.arg("--task-dir").arg(host.scratch.path("task")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_volume_disk_that_stalls_at_a_replicas_end_holds_up_no_other_job() {
    let host = Host::start().await;
    // Opening it blocks, as on a frozen disk.
    run(Command::new("mkfifo").arg(host.volume.with_file_name(".seal.new")));
    kill(host.task.pid.unwrap()).await;
    host.scratch.submit(&host.cluster, "other", "exec sleep 999", "class = 'reserved'").await;
    ready_task(&host.cluster, "other").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keeper_whose_folder_is_deleted_kills_a_process_in_a_session_of_its_own() {
    let mut host = Host::start().await;
    let script = "setsid sh -c \"echo > $S/left; exec sleep 999\" & echo $! > $S/pid; wait";
    host.scratch.submit(&host.cluster, "init", script, "volumes = ['data']").await;
    let pid = async || host.scratch.lines("left").pop().and(host.scratch.lines("pid").pop());
    let pid = eventually("the new session", pid).await.parse().unwrap();
    host.cluster.kill("host-1").unwrap();
    assert!(is_alive(pid));
    fs::remove_file(work_folder(&host.task).join("../../private/keeper.lock")).unwrap();
    until_dead(pid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_daemon_whose_parent_has_exited_is_killed_before_its_replica_starts_in_a_new_folder() {
    let mut host = Host::start().await;
    let script =
        "(setsid sh -c \"echo \\$\\$ >> $S/daemons; exec env -i sleep 999\" &); exec sleep 999";
    host.scratch.submit(&host.cluster, "init", script, "volumes = ['data']").await;
    let daemon = async |at: usize| host.scratch.lines("daemons").get(at)?.parse::<u32>().ok();
    let first = eventually("the daemon", async || daemon(0).await).await;
    host.cluster.kill("host-1").unwrap();
    kill(keeper_of(&host.task)).await;
    fs::rename(host.scratch.path("task"), host.scratch.path("lost")).unwrap();
    host.cluster.restart("host-1").unwrap();
    let second = eventually("the next daemon", async || daemon(1).await).await;
    assert!(!is_alive(first) && is_alive(second));
    host.cluster.stop().unwrap();
    until_dead(second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_of_a_host_that_is_down_serves_its_copy_only_on_an_operators_word() {
    let mut host = Host::start().await;
    host.crash().await;
    let data = host.cluster.node("host-1").data_dir.clone();
    fs::rename(host.scratch.path("task"), host.scratch.path("lost")).unwrap();
    for folder in [&data, &host.scratch.path("volume")] {
        let copy = folder.with_extension("copy");
        run(Command::new("cp").arg("-a").args([folder, &copy]));
        let (here, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(here, folder, here, &copy, swap).unwrap();
    }
    host.cluster.restart("host-1").unwrap();
    let is_refused = || host.cluster.log("host-1").contains("the original may still run");
    eventually("the clone's refusal", async || is_refused().then_some(())).await;

    fs::remove_file(data.join("tls/origin")).unwrap();
    host.cluster.restart("host-1").unwrap();
    host.until_told("is not the folder that the replica last ran on").await;
    host.accept();
    host.until_back_on_its_data().await;
}
