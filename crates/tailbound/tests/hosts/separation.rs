//! What keeps a job's secrets from other jobs, from hosts that it did not ask for, and from its log.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command},
};

use tailbound_client::api::{NewJoinToken, NodeRole};
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Secret, TaskState};
use tailbound_wire::UserNumber;

use crate::{
    common::{self, small_config},
    support::*,
};

const NOBODY: u32 = 65_534;

#[tokio::test(flavor = "multi_thread")]
async fn two_names_with_the_same_usual_user_get_different_ones_and_keep_them() {
    if !is_root() {
        return;
    }
    let mut seen = std::collections::HashMap::new();
    let clash = |name: String| Some([seen.insert(UserNumber::usual(&name).0, name.clone())?, name]);
    let names = (0..).map(|number| format!("job-{number}")).find_map(clash).unwrap();
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let mut users = Vec::new();
    for version in 0..2 {
        for name in &names {
            let script = format!("id -u; echo version {version}; exec sleep 600");
            scratch.submit(&cluster, name, &script, "class = 'reserved'\nvolumes = ['data']").await;
            let logs = logs_with(&cluster, name, &format!("version {version}")).await;
            let lines = Vec::from_iter(logs.lines());
            let said = lines.windows(2).find(|pair| pair[1] == format!("version {version}"));
            users.push(said.unwrap()[0].parse::<u64>().unwrap());
        }
    }
    assert_eq!(users[0], 0x7000_0000 + UserNumber::usual(&names[0]).0);
    assert_ne!(users[0], users[1]);
    assert_eq!(users[..2], users[2..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_secrets_heeds_only_the_labels_of_a_join_token() {
    let config = Config { agent_args: vec!["--label=tier=payments".into()], ..small_config(1) };
    let (mut cluster, scratch) = (common::start(config).await, Scratch::new());
    cluster.client().set_secret("key", Secret::new("hunter22")).await.unwrap();
    let require = "tasks = 1\nrequire = { tier = 'payments' }";
    scratch.submit(&cluster, "plain", "true", require).await;
    task_in(&cluster, "plain", TaskState::Succeeded).await;

    let with_secret = format!("{require}\nsecrets = {{ KEY = 'key' }}");
    scratch.submit(&cluster, "pay", "true", &with_secret).await;
    settle(&cluster, "host-1", "later").await;
    assert_eq!(cluster.client().job("pay").await.unwrap().summary.counts.queued, 1);

    enrol_again(&mut cluster, "host-1", &[("tier", "payments")]).await;
    task_in(&cluster, "pay", TaskState::Succeeded).await;

    enrol_again(&mut cluster, "host-1", &[]).await;
    scratch.submit(&cluster, "named", "true", &with_secret).await;
    task_in(&cluster, "named", TaskState::Succeeded).await;

    enrol_again(&mut cluster, "host-*", &[]).await;
    settle(&cluster, "host-1", "taken").await;
    scratch.submit(&cluster, "any", "true", &with_secret).await;
    settle(&cluster, "host-1", "last").await;
    assert_eq!(cluster.client().job("any").await.unwrap().summary.counts.queued, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_enrols_again_keeps_the_labels_of_its_earlier_token() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    for (name, labels) in [("first", &[("tier", "payments")][..]), ("again", &[])] {
        enrol_again(&mut cluster, "host-1", labels).await;
        settle(&cluster, "host-1", &format!("back-{name}")).await;
        scratch.submit(&cluster, name, "true", "tasks = 1\nrequire = { tier = 'payments' }").await;
        task_in(&cluster, name, TaskState::Succeeded).await;
    }
}

/// An agent named `guest` that the harness does not run.
pub struct Guest {
    process: Child,
    agent: Command,
    teardown: Command,
}

impl Guest {
    /// Starts one that has no root, and may have secrets all the same.
    pub async fn without_root(cluster: &Cluster, scratch: &Scratch) -> Self {
        let labels = [("secrets".into(), "without-root".into())].into();
        let name = Some("guest".into());
        let wanted = NewJoinToken { role: NodeRole::Agent, name, labels, ttl_seconds: None };
        let token = cluster.client().create_join_token(&wanted).await.unwrap().token;
        let user = if is_root() { NOBODY } else { rustix::process::geteuid().as_raw() };
        Self::start(cluster, scratch.path("guest"), user, &token)
    }

    fn start(cluster: &Cluster, folder: PathBuf, user: u32, token: &str) -> Self {
        let tasks = folder.with_extension(format!("tasks-{user}"));
        Self::start_in(cluster, &folder, Some(&tasks), user, token)
    }

    fn start_in(
        cluster: &Cluster,
        folder: &Path,
        tasks: Option<&Path>,
        user: u32,
        token: &str,
    ) -> Self {
        let relay = &cluster.node("relay-1").argv;
        let listen = &relay[relay.iter().position(|word| word == "--listen").unwrap() + 1];
        let [mut agent, teardown] = ["agent", "agent-teardown"].map(|verb| {
            let mut command = Command::new(cluster.task_program());
            if is_root() {
                command.uid(user).gid(user);
            }
            command.args([verb, "--name", "guest", "--data-dir"]).arg(folder);
            command.args(tasks.into_iter().flat_map(|it| [Path::new("--task-dir"), it]));
            command
        });
        agent.args(["--relays", listen, "--join", cluster.node("server-1").api.as_ref().unwrap()]);
        agent.arg("--volume-dir").arg(folder.with_extension(format!("volumes-{user}")));
        agent.args(["--label", &format!("user={user}")]).env("TAILBOUND_JOIN_TOKEN", token);
        Self { process: agent.spawn().unwrap(), agent, teardown }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        drop(self.process.kill().and_then(|()| self.process.wait()));
        drop(self.teardown.status());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_tasks_could_read_its_key_gets_secrets_only_if_its_join_token_allows() {
    if !is_root() {
        return;
    }
    let (cluster, scratch) = (common::start(small_config(0)).await, Scratch::new());
    let client = cluster.client();
    client.set_secret("key", Secret::new("hunter22")).await.unwrap();
    let token = async |labels: &[(&str, &str)]| {
        let labels = labels.iter().map(|&(key, value)| (key.into(), value.into())).collect();
        let name = Some("guest".into());
        let wanted = NewJoinToken { role: NodeRole::Agent, name, labels, ttl_seconds: None };
        client.create_join_token(&wanted).await.unwrap().token
    };
    let with_secret = "class = 'reserved'\nsecrets = { KEY = 'key' }";
    let spec = common::job(&cluster, &format!("name = 'pay'\ncommand = ['true']\n{with_secret}"));

    // With the same key, root comes too late.
    for user in [NOBODY, 0] {
        let _guest = Guest::start(&cluster, scratch.path("first"), user, &token(&[]).await);
        let plain = format!("tasks = 1\nrequire = {{ user = '{user}' }}");
        scratch.submit(&cluster, &format!("plain-{user}"), "true", &plain).await;
        task_in(&cluster, &format!("plain-{user}"), TaskState::Succeeded).await;
        let refusal = format!("{:?}", client.apply(&spec, None).await.unwrap_err());
        assert!(refusal.contains("join-token --label secrets=without-root"), "{refusal}");
    }

    for (user, labels) in [(0, &[][..]), (NOBODY, &[("secrets", "without-root")])] {
        let name = format!("pay-{user}");
        let _guest = Guest::start(&cluster, scratch.path(&name), user, &token(labels).await);
        // The permission fixes none of its labels.
        let labelled = async || {
            let host = client.host("guest").await.ok()?;
            (host.labels.get("user") == Some(&user.to_string())).then_some(())
        };
        common::eventually("its own label", labelled).await;
        scratch
            .submit(&cluster, &name, "echo got $KEY", "tasks = 1\nsecrets = { KEY = 'key' }")
            .await;
        logs_with(&cluster, &name, "got [secret]").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_changes_its_user_only_once_the_old_users_tasks_have_ended() {
    if !is_root() {
        return;
    }
    let changes = [(NOBODY, 0, "old"), (NOBODY, 0, "new"), (0, NOBODY, "old"), (0, NOBODY, "new")];
    let moves = [(NOBODY, 0, "new"), (0, NOBODY, "new")].map(|it| (it, true));
    for ((before, after, data_dir), moves_tasks) in
        changes.map(|it| (it, false)).into_iter().chain(moves)
    {
        let (cluster, scratch) = (common::start(small_config(0)).await, Scratch::new());
        let token = async || {
            let (name, labels) = (Some("guest".into()), Default::default());
            let wanted = NewJoinToken { role: NodeRole::Agent, name, labels, ttl_seconds: None };
            cluster.client().create_join_token(&wanted).await.unwrap().token
        };
        let start = async |data_dir, user| {
            let tasks = moves_tasks.then(|| scratch.path(&format!("tasks-{user}")));
            Guest::start_in(
                &cluster,
                &scratch.path(data_dir),
                tasks.as_deref(),
                user,
                &token().await,
            )
        };
        let mut old = start("old", before).await;
        scratch.submit(&cluster, "db", "exec sleep 600", "").await;
        let pid = ready_task(&cluster, "db").await.pid.unwrap();
        old.process.kill().and_then(|()| old.process.wait()).unwrap();
        fs::remove_dir_all(scratch.path("old")).unwrap();

        let mut refused = start(data_dir, after).await;
        let exit = common::eventually("its refusal", async || refused.process.try_wait().unwrap());
        assert!(!exit.await.success() && is_alive(pid));
        drop((old, refused));
        until_dead(pid).await;
        let _new = start(data_dir, after).await;
        task_where(&cluster, "db", |task| task.pid.is_some_and(|it| it != pid)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn roots_teardown_of_another_users_host_says_that_its_volumes_stay() {
    if !is_root() {
        return;
    }
    let (cluster, scratch) = (common::start(small_config(0)).await, Scratch::new());
    let mut guest = Guest::without_root(&cluster, &scratch).await;
    scratch.submit(&cluster, "db", "exec sleep 600", "").await;
    let pid = ready_task(&cluster, "db").await.pid.unwrap();
    guest.process.kill().and_then(|()| guest.process.wait()).unwrap();
    for _also_with_no_task_folder in 0..2 {
        let ran = cluster
            .command()
            .args(guest.teardown.get_args())
            .arg("--with-volumes")
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&ran.stderr);
        assert!(!ran.status.success() && said.contains("ran as user 65534"), "{said}");
    }
    until_dead(pid).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn without_root_a_task_ends_with_its_daemons_whatever_becomes_of_the_temporary_folder() {
    let (cluster, scratch) = (common::start(small_config(0)).await, Scratch::new());
    let mut guest = Guest::without_root(&cluster, &scratch).await;
    let daemon = "echo $(env -i setsid sh -c 'echo $$; exec sleep 600 >&- 2>&-' &)";
    let script = format!("trap 'echo >> $S/asked; exit' TERM; {daemon}; sleep 600 & wait");
    scratch.submit(&cluster, "db", &script, "").await;
    ready_task(&cluster, "db").await;
    let own = logs_with(&cluster, "db", "\n").await;
    let left = common::cli::run(common::cli::exec(&cluster, "db", daemon), "", "").out;
    let daemons = [own, left].map(|pid| pid.trim().parse().unwrap());

    guest.process.kill().and_then(|()| guest.process.wait()).unwrap();
    guest.process = guest.agent.env("TMPDIR", scratch.path("")).spawn().unwrap();
    settle(&cluster, "guest", "back").await;
    assert!(daemons.into_iter().all(is_alive));
    assert!(cluster.command().args(["stop", "db", "--wait"]).status().unwrap().success());
    assert!(scratch.lines("asked").len() == 1 && !daemons.into_iter().any(is_alive));
}

/// Starts `host-1` afresh, with a new token for `name`.
async fn enrol_again(cluster: &mut Cluster, name: &str, labels: &[(&str, &str)]) {
    let labels = labels.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    let name = Some(name.into());
    let wanted = NewJoinToken { role: NodeRole::Agent, name, labels, ttl_seconds: None };
    let issued = cluster.client().create_join_token(&wanted).await.unwrap();
    cluster.wipe("host-1").unwrap();
    fs::write(cluster.dir().join("join-tokens/host-1"), issued.token).unwrap();
    cluster.restart("host-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_that_straddles_a_change_of_keeper_is_masked() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    cluster.client().set_secret("key", Secret::new("hunter22")).await.unwrap();
    let script =
        "printf DB=hun; until [ -e $S/go ]; do sleep 0.1; done; echo ter22; exec sleep 600";
    scratch.submit(&cluster, "app", script, "class = 'reserved'\nsecrets = { KEY = 'key' }").await;
    logs_with(&cluster, "app", "DB=").await;
    kill(keeper_of(&ready_task(&cluster, "app").await)).await;
    scratch.touch("go");
    assert_eq!(logs_with(&cluster, "app", "\n").await, "DB=[secret]\n");
}
