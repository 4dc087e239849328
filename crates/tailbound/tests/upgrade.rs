//! Upgrades between real builds, under traffic. `scripts/test-upgrade` supplies the other builds.

mod common;
#[path = "hosts/support.rs"]
mod support;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use common::{PROGRAM, eventually};
use rustix::process::Signal;
use support::{Scratch, logs_with, ready_task, settle, task_in, task_where, until_dead};
use tailbound_client::{
    Client,
    api::{EventQuery, LatencyQuery, Task},
};
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Secret, TaskState, cluster_version::LATEST};
use tailbound_transport::clock;
use tokio::{sync::oneshot, task::JoinHandle};

const SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];
const RELAYS: [&str; 2] = ["relay-1", "relay-2"];
const HOSTS: [&str; 2] = ["host-1", "host-2"];
const SERVICES: [&str; 3] = ["web", "traced", "store"];
const SPANS_PER_SECOND: u64 = 100;

fn build(variable: &str) -> PathBuf {
    std::env::var_os(variable).unwrap_or_else(|| panic!("{variable} must name a build")).into()
}

/// A cluster with one of each kind of work.
struct Rig {
    cluster: Cluster,
    scratch: Scratch,
    tasks: Vec<Task>,
    /// The first Unix second of which every span must be counted.
    began: f64,
    requests: Repeated,
}

/// Something that is done again and again, and must never fail.
struct Repeated(oneshot::Sender<()>, JoinHandle<u64>);

impl Repeated {
    fn start<F: Future<Output = ()> + Send>(step: impl Fn(u64) -> F + Send + 'static) -> Self {
        let (stop, mut stopped) = oneshot::channel();
        let repeat = async move {
            let mut count = 0;
            while stopped.try_recv() == Err(oneshot::error::TryRecvError::Empty) {
                step(count).await;
                count += 1;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            count
        };
        Self(stop, tokio::spawn(repeat))
    }

    async fn finish(self) -> u64 {
        let _failed = self.0.send(());
        self.1.await.unwrap()
    }
}

impl Rig {
    async fn start(program: PathBuf) -> Self {
        let mut config = Config { hosts: HOSTS.len(), ..common::config() };
        for node in [&SERVERS[..], &RELAYS, &HOSTS].concat() {
            config.nodes.entry(node.into()).or_default().program = Some(program.clone());
        }
        let (cluster, scratch) = (common::start(config).await, Scratch::new());
        cluster.client().set_secret("word", Secret::new("hunter22")).await.unwrap();
        let promised = "promise = 'p99 < 5s at 100 rps'\ncpu = 0.2\ncommand = ['tailbound', 'lab'";
        let on = |host| format!("require = {{ host = '{host}' }}");
        let web = format!("name = 'web'\n{promised}, 'service']\n{}", on("host-2"));
        common::submit(&cluster, &web).await;
        let spans = format!("'spans', '--rate', '{SPANS_PER_SECOND}'");
        common::submit(
            &cluster,
            &format!("name = 'traced'\n{promised}, {spans}]\n{}", on("host-1")),
        )
        .await;
        let store = "echo $WORD >> $VOLUME_DATA/rows; cp $VOLUME_DATA/rows $S/rows; \
                     n=0; while :; do n=$((n+1)); echo $n; sleep 0.1; done";
        scratch
            .submit(&cluster, "store", store, "volumes = ['data']\nsecrets = { WORD = 'word' }")
            .await;
        let batch =
            "echo $$ >> $S/batch; until [ -e $S/go ]; do sleep 0.1; done; echo last words; exit 7";
        scratch.submit(&cluster, "batch", batch, "tasks = 1\nretries = 0").await;

        let mut tasks = Vec::new();
        for job in SERVICES {
            tasks.push(ready_task(&cluster, job).await);
        }
        task_in(&cluster, "batch", TaskState::Running).await;
        let url = format!("http://{}/", tasks[0].address.as_ref().unwrap());
        let client = tailbound_transport::https::client(None).unwrap().build().unwrap();
        let requests = Repeated::start(move |_| {
            let answer = client.get(&url).send();
            async { drop(answer.await.unwrap().error_for_status().unwrap()) }
        });
        let rig =
            Self { cluster, scratch, tasks, began: clock::wall().seconds().ceil() + 1.0, requests };
        rig.until_counted(rig.began + 2.0).await;
        rig
    }

    async fn until_counted(&self, to: f64) {
        self.until_counted_at(self.cluster.client(), to).await;
    }

    async fn until_counted_at(&self, client: &Client, to: f64) {
        let query = || LatencyQuery { from: Some(self.began), to: Some(to), ..Default::default() };
        let (expected, mut last) = ((to - self.began) as u64 * SPANS_PER_SECOND, Vec::new());
        eventually(&format!("{expected} spans"), async || {
            let windows = client.latency("traced", query()).await.ok()?;
            let counts = Vec::from_iter(windows.iter().map(|window| window.count));
            if counts != last {
                eprintln!("spans in each second: {counts:?}");
                last.clone_from(&counts);
            }
            (counts.iter().sum::<u64>() == expected).then_some(())
        })
        .await;
    }

    async fn stop(&self, node: &str) {
        self.cluster.signal(node, Signal::TERM).unwrap();
        until_dead(self.cluster.node(node).pid).await;
    }

    fn start_as(&mut self, node: &str, program: impl Into<PathBuf>) {
        self.cluster.argv_mut(node)[0] = program.into().display().to_string();
        self.cluster.restart(node).unwrap();
    }

    /// Upgrades one node, and waits as the manual says.
    async fn upgrade(&mut self, node: &str, program: &Path) {
        self.stop(node).await;
        self.start_as(node, program);
        if HOSTS.contains(&node) {
            settle(&self.cluster, node, &format!("after-{node}")).await;
        }
        self.until_sound().await;
    }

    async fn until_sound(&self) {
        eventually("`doctor` to pass", async || {
            let mut command = tokio::process::Command::from(self.cluster.command());
            command.arg("doctor").output().await.unwrap().status.success().then_some(())
        })
        .await;
        self.until_fresh().await;
    }

    async fn until_fresh(&self) {
        for host in HOSTS {
            let age = async || {
                let leader = self.cluster.client_of(&self.cluster.leader().await.ok()?);
                leader.host(host).await.ok()?.measurement_age_ms.filter(|age| *age < 2000)
            };
            eventually("fresh measurements", age).await;
        }
    }

    /// Checks that no task was replaced, and that no request, count, output or exit code was lost.
    async fn assert_undisturbed(self) -> Cluster {
        self.until_counted(clock::wall().seconds().ceil()).await;
        let Self { cluster, scratch, .. } = &self;
        for (job, before) in SERVICES.iter().zip(&self.tasks) {
            let now = ready_task(cluster, job).await;
            assert_eq!((now.id, now.pid, now.restarts), (before.id, before.pid, 0), "{job}");
        }
        let printed = logs_with(cluster, "store", "1\n").await.lines().count();
        let logs = logs_with(cluster, "store", &format!("\n{}\n", printed + 3)).await;
        assert!(logs.lines().zip(1..).all(|(line, number)| line == number.to_string()), "{logs}");

        scratch.touch("go");
        let ended = task_in(cluster, "batch", TaskState::Failed).await;
        assert!(ended.reason.as_ref().is_some_and(|it| it.contains('7')), "{ended:?}");
        logs_with(cluster, "batch", "last words").await;
        assert_eq!(scratch.lines("batch").len(), 1);

        cluster.client().restart("store").await.unwrap();
        let rows = async || (scratch.lines("rows") == ["hunter22"; 2]).then_some(());
        eventually("the next replica to have the volume and the secret", rows).await;
        eprintln!("{} requests were answered", self.requests.finish().await);
        self.cluster
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs the last release, in TAILBOUND_OLD_BIN"]
async fn the_upgrade_from_positional_formats_replaces_no_task_and_loses_no_count() {
    let mut rig = Rig::start(build("TAILBOUND_OLD_BIN")).await;
    for server in SERVERS {
        rig.stop(server).await;
    }
    // The old agents then hold seconds that no server has.
    let unsent = support::work_folder(&rig.tasks[1]).join("../../private/unsent");
    eventually("a spill", async || std::fs::read_dir(&unsent).ok()?.next()).await.unwrap();
    for node in [RELAYS, HOSTS].concat() {
        rig.stop(node).await;
        rig.start_as(node, PROGRAM);
    }
    SERVERS.into_iter().for_each(|server| rig.start_as(server, PROGRAM));
    rig.until_fresh().await;
    for host in HOSTS {
        settle(&rig.cluster, host, &format!("after-{host}")).await;
    }
    let mut cluster = rig.assert_undisturbed().await;
    assert_refuses_the_folder(&mut cluster, &build("TAILBOUND_OLD_BIN")).await;
}

/// Upgrades from release 0.5 in these stages. After each, every server counts every span once.
async fn upgrade_in_stages(stages: [&[&str]; 4]) {
    let mut rig = Rig::start(build("TAILBOUND_LAST_BIN")).await;
    for stage in stages {
        for node in stage {
            rig.upgrade(node, PROGRAM.as_ref()).await;
        }
        let to = clock::wall().seconds().ceil() + 2.0;
        for server in SERVERS {
            rig.until_counted_at(&rig.cluster.client_of(server), to).await;
        }
    }
    for server in SERVERS {
        let old = rig.cluster.node(server).data_dir.join("history.redb");
        eventually("the imported file to go", async || (!old.exists()).then_some(())).await;
    }
    rig.assert_undisturbed().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs release 0.5, in TAILBOUND_LAST_BIN"]
async fn a_rolling_upgrade_that_begins_with_the_servers_loses_no_count() {
    upgrade_in_stages([&SERVERS[..2], &SERVERS[2..], &RELAYS, &HOSTS]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs release 0.5, in TAILBOUND_LAST_BIN"]
async fn a_rolling_upgrade_that_ends_with_the_servers_loses_no_count() {
    upgrade_in_stages([&RELAYS, &HOSTS, &SERVERS[..2], &SERVERS[2..]]).await;
}

/// Submits a job with the next release's field, and returns any complaint.
async fn submit_motto(rig: &Rig, host: &str) -> Result<(), String> {
    let folder = rig.scratch.path("");
    let body = format!(
        r#"{{"command": ["sh", "-c", "echo $MOTTO > {}/{host}; sleep 999"], "motto": "onward",
            "class": "reserved", "cpu": 0.1, "require": {{"host": "{host}"}}}}"#,
        folder.display()
    );
    let target = rig.cluster.target();
    let leader = rig.cluster.node(&rig.cluster.leader().await.unwrap()).api.clone().unwrap();
    let client =
        tailbound_transport::https::client(target.ca_pem.as_deref()).unwrap().build().unwrap();
    let request = client.put(format!("{leader}/v1/jobs/motto-{host}")).body(body);
    let answer = request.bearer_auth(target.token.expose()).send().await.unwrap();
    if answer.status().is_success() { Ok(()) } else { Err(answer.text().await.unwrap()) }
}

/// Undrains a host, and says if that took the new command.
async fn reopens(rig: &Rig) -> bool {
    rig.cluster.client().undrain("host-1").await.unwrap();
    has_event(rig, "reopened").await
}

async fn has_event(rig: &Rig, reason: &str) -> bool {
    let events = rig.cluster.client().events(EventQuery::default()).await.unwrap().events;
    events.iter().any(|event| event.reason.as_deref() == Some(reason))
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs what scripts/build-next-release makes, in TAILBOUND_NEXT_BIN"]
async fn nodes_upgrade_one_at_a_time_with_the_api_up() {
    let (mut rig, next) = (Rig::start(PROGRAM.into()).await, build("TAILBOUND_NEXT_BIN"));
    let client = rig.cluster.client().clone();
    let writes = Repeated::start(move |count| {
        let client = client.clone();
        async move {
            client
                .set_secret(&format!("s{}", count % 50), Secret::new(count.to_string()))
                .await
                .unwrap();
            client.job("web").await.unwrap();
        }
    });
    let caller =
        r"while :; do curl -so /dev/null -w '%{http_code}\n' $ADDRESS_WEB >> $S/calls; done";
    let fields = "class = 'reserved'\ncalls = ['web']\nrequire = { host = 'host-1' }";
    rig.scratch.submit(&rig.cluster, "caller", caller, fields).await;
    eventually("a call", async || rig.scratch.lines("calls").pop()).await;
    let backup = rig.cluster.dir().join("backup");
    std::fs::write(&backup, rig.cluster.client().snapshot().await.unwrap()).unwrap();
    let version = async |rig: &Rig| rig.cluster.client().cluster().await.unwrap().cluster_version;

    // A newer leader has one older follower, and hears a newer agent.
    rig.upgrade("server-1", &next).await;
    rig.upgrade("server-2", &next).await;
    while rig.cluster.leader().await.unwrap() == "server-3" {
        rig.upgrade("server-3", PROGRAM.as_ref()).await;
    }
    rig.upgrade("relay-1", &next).await;
    rig.upgrade("host-1", &next).await;
    let refusal = submit_motto(&rig, "host-1").await.unwrap_err();
    assert!(
        refusal.contains(&format!("`motto` needs cluster version {}", LATEST + 1)),
        "{refusal}"
    );
    assert!(!reopens(&rig).await);
    assert_eq!(version(&rig).await, LATEST);
    // A server answers a read only once it has applied the whole log.
    for server in SERVERS {
        rig.cluster.client_of(server).job("web").await.unwrap();
    }

    // A server that is down holds the version back, so another can still return to the old release.
    rig.stop("server-3").await;
    rig.until_counted(clock::wall().seconds().ceil() + 2.0).await;
    assert_eq!(version(&rig).await, LATEST);
    rig.start_as("server-3", PROGRAM);
    rig.until_sound().await;
    rig.upgrade("server-1", PROGRAM.as_ref()).await;
    rig.upgrade("server-3", &next).await;
    assert!(submit_motto(&rig, "host-1").await.unwrap_err().contains("motto"));
    assert_eq!(version(&rig).await, LATEST);

    rig.upgrade("server-1", &next).await;
    eventually("the next version", async || (version(&rig).await == LATEST + 1).then_some(()))
        .await;
    assert!(has_event(&rig, &format!("to version {}", LATEST + 1)).await);
    assert!(reopens(&rig).await);
    submit_motto(&rig, "host-1").await.unwrap();
    eventually("the field", async || (rig.scratch.lines("host-1") == ["onward"]).then_some(()))
        .await;
    let refusal = submit_motto(&rig, "host-2").await.unwrap_err();
    assert!(refusal.contains("its agent is too old for `motto`"), "{refusal}");

    rig.upgrade("relay-2", &next).await;
    rig.upgrade("host-2", &next).await;
    submit_motto(&rig, "host-2").await.unwrap();
    task_where(&rig.cluster, "motto-host-2", |task| task.ready).await;
    eprintln!("{} writes and reads were answered", writes.finish().await);
    let (calls, web) = (rig.scratch.lines("calls"), rig.tasks[0].pid);
    assert!(calls.iter().all(|status| status == "200"), "{calls:?}");
    eprintln!("{} calls were routed", calls.len());
    let mut cluster = rig.assert_undisturbed().await;
    assert_refuses_the_folder(&mut cluster, PROGRAM.as_ref()).await;

    // The way back is a restore.
    for server in SERVERS {
        cluster.kill(server).unwrap();
        cluster.argv_mut(server)[0] = PROGRAM.into();
    }
    let flags = ["--restore", backup.to_str().unwrap(), "--keep-authority"];
    let restored = common::run_offline(&cluster, "server-1", &flags);
    assert!(restored.status.success(), "{restored:?}");
    SERVERS[1..].iter().for_each(|server| cluster.wipe(server).unwrap());
    SERVERS.iter().for_each(|server| cluster.restart(server).unwrap());
    let status = eventually("the restored cluster", async || cluster.client().cluster().await.ok());
    assert_eq!(status.await.cluster_version, LATEST);
    settle(&cluster, "host-2", "after-the-restore").await;
    assert_eq!(ready_task(&cluster, "web").await.pid, web);
}

/// The `older` program must exit and say why, and the newer one must still find a server's data.
async fn assert_refuses_the_folder(cluster: &mut Cluster, older: &Path) {
    settle(cluster, "host-1", "last").await;
    cluster.client_of("server-3").job("last").await.unwrap();
    cluster.kill("server-3").unwrap();
    let logged = cluster.log("server-3").len();
    let newer =
        std::mem::replace(&mut cluster.argv_mut("server-3")[0], older.display().to_string());
    cluster.restart("server-3").unwrap();
    until_dead(cluster.node("server-3").pid).await;
    let said = &cluster.log("server-3")[logged..];
    assert!(said.contains("another version of Tailbound"), "{said}");

    // After a recovery it has no peer to copy from.
    cluster.argv_mut("server-3")[0] = newer;
    SERVERS[..2].iter().for_each(|server| cluster.kill(server).unwrap());
    let recovered = common::run_offline(cluster, "server-3", &["--recover", "--servers", "1"]);
    assert!(recovered.status.success(), "{recovered:?}");
    cluster.restart("server-3").unwrap();
    let read = async || cluster.client_of("server-3").job("last").await.ok();
    eventually("the last job to be known", read).await;
}
