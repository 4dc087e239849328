//! The PostgreSQL and Redis of `examples/`, bare and as images, while clients write to them.

use std::{
    collections::BTreeSet,
    fs,
    path::Path,
    process::Command,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tailbound_client::api::RolloutState;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{JobSpec, Secret};

use crate::{
    common::{self, eventually, small_config},
    containers::{Image, install, run, support::*},
};

const PASSWORD: &str = "correct horse";
const WRITERS: usize = 2;
/// Each database must acknowledge this many more writes after each disturbance.
const PROGRESS: usize = 20;

/// A counter in a database, and every value that its clients were given.
struct Database {
    spec: JobSpec,
    acknowledged: Arc<Mutex<Vec<u64>>>,
}

impl Database {
    /// The example, with another name and a free port.
    fn new(example: &str, image: Option<&Image>) -> Self {
        let path = format!("{}/../../examples/{example}.toml", env!("CARGO_MANIFEST_DIR"));
        let mut spec = tailbound_jobfile::parse(fs::read(path).unwrap()).unwrap();
        spec.name = format!("{example}{}", image.map_or("", |_| "-image")).parse().unwrap();
        spec.cpu.0 = 100;
        // Above the ports of local clusters, and below those of tasks.
        let is_free = |port: &u16| std::net::TcpListener::bind(("0.0.0.0", *port)).is_ok();
        let first =
            16_000 + 2000 * u16::from(example == "redis") + 1000 * u16::from(image.is_some());
        let port = (first + (std::process::id() % 900) as u16..).find(is_free).unwrap();
        let template = Arc::make_mut(&mut spec.template);
        template.image = image.map(|image| image.0.clone());
        template.ports.values_mut().for_each(|fixed| *fixed = port);

        let acknowledged = Arc::new(Mutex::new(Vec::new()));
        for _ in 0..WRITERS {
            let (list, mut client) = (Arc::downgrade(&acknowledged), increment(example, port));
            thread::spawn(move || {
                while let Some(list) = list.upgrade() {
                    let answer = client.output().unwrap();
                    match String::from_utf8_lossy(&answer.stdout).trim().parse() {
                        Ok(value) if answer.status.success() => list.lock().unwrap().push(value),
                        _ => thread::sleep(Duration::from_millis(50)),
                    }
                }
            });
        }
        Self { spec, acknowledged }
    }

    fn name(&self) -> &str {
        self.spec.name.as_str()
    }

    /// Waits for more writes. Had one been lost, its value would then have been given twice.
    async fn assert_whole(&self, after: &str) {
        let values = || self.acknowledged.lock().unwrap().clone();
        let before = values().len();
        let what = format!("{} to take writes after {after}", self.name());
        let all =
            eventually(&what, async || Some(values()).filter(|all| all.len() >= before + PROGRESS))
                .await;
        let distinct = BTreeSet::from_iter(&all).len();
        assert_eq!(all.len(), distinct, "{} lost writes in {after}", self.name());
    }
}

fn increment(example: &str, port: u16) -> Command {
    let port = port.to_string();
    let mut client = Command::new(if example == "redis" { "redis-cli" } else { "psql" });
    client.envs([("REDISCLI_AUTH", PASSWORD), ("PGPASSWORD", PASSWORD)]);
    client.args(["-h", "127.0.0.1", "-p", &port]).args(match example {
        "redis" => &["incr", "counter"][..],
        _ => &[
            "-XqtAU",
            "postgres",
            "-c",
            "create table if not exists counter (id int primary key, n bigint); \
             insert into counter values (1, 1) on conflict (id) do update set n = counter.n + 1 returning n",
        ],
    });
    client
}

/// This machine's PostgreSQL and Redis, unchanged.
fn image() -> Image {
    let scratch = Scratch::new();
    let root = scratch.path("root");
    let versions = fs::read_dir("/usr/lib/postgresql").unwrap();
    let postgres = versions.map(|version| version.unwrap().path()).max().unwrap();
    let tools = ["sh", "ls", "tail", "rm", "mv", "sync", "redis-server"]
        .map(|it| Path::new("/bin").join(it));
    for program in
        tools.into_iter().chain(["initdb", "postgres"].map(|it| postgres.join("bin").join(it)))
    {
        install(program.to_str().unwrap(), &root, &program.to_str().unwrap()[1..]);
    }
    let modules = ["dict_snowball.so", "plpgsql.so"].map(|it| postgres.join("lib").join(it));
    let data = ["/usr/share/postgresql", "/usr/share/zoneinfo"];
    run(Command::new("cp")
        .current_dir("/")
        .args(["-a", "--parents"])
        .args(data)
        .args(modules)
        .arg(&root));
    Image::import(&root, &[])
}

async fn assert_all_whole(cluster: &Cluster, databases: &[Database], after: &str) {
    for database in databases {
        eventually(&format!("the rollout of {} after {after}", database.name()), async || {
            let job = cluster.client().job(database.name()).await.ok()?;
            assert_ne!(job.rollout.as_ref()?.state, RolloutState::Failed, "{job:#?}");
            job.tasks.iter().any(|task| task.ready && !task.outdated).then_some(())
        })
        .await;
        database.assert_whole(after).await;
    }
}

fn descendants(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let children =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let children: String = children.collect();
    let below = children.split_whitespace().flat_map(|child| descendants(child.parse().unwrap()));
    [pid].into_iter().chain(below).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn postgres_and_redis_keep_every_acknowledged_write() {
    let agent_args = vec!["--drain-delay=200ms".into()];
    let mut cluster = common::start(Config { agent_args, ..small_config(2) }).await;
    let (client, image) = (cluster.client().clone(), image());
    let mut databases = Vec::new();
    for example in ["postgres", "redis"] {
        client.set_secret(example, Secret::new(PASSWORD)).await.unwrap();
        databases.extend([None, Some(&image)].map(|image| Database::new(example, image)));
    }
    for database in &databases {
        client.apply(&database.spec, None).await.unwrap();
    }
    assert_all_whole(&cluster, &databases, "the first start").await;
    let volumes = client.volumes(None).await.unwrap();

    for database in &databases {
        client.restart(database.name()).await.unwrap();
    }
    assert_all_whole(&cluster, &databases, "a restart").await;

    for database in &mut databases {
        Arc::make_mut(&mut database.spec.template).memory.0 += 1 << 20;
        client.apply(&database.spec, None).await.unwrap();
    }
    assert_all_whole(&cluster, &databases, "a deploy").await;

    for database in &databases {
        let pid = ready_task(&cluster, database.name()).await.pid.unwrap();
        client.stop(database.name()).await.unwrap();
        // The others are applied again while they are still stopping.
        if database.name() == "postgres" || database.name() == "redis-image" {
            until_dead(pid).await;
        }
        client.apply(&database.spec, None).await.unwrap();
    }
    assert_all_whole(&cluster, &databases, "a stop and an apply").await;

    let hosts = ["host-1", "host-2"];
    for host in hosts {
        cluster.kill(host).unwrap();
        cluster.restart(host).unwrap();
        settle(&cluster, host, &format!("after-{host}")).await;
    }
    assert_all_whole(&cluster, &databases, "a crash of the agents").await;

    let mut processes = BTreeSet::new();
    for database in &databases {
        processes.extend(descendants(keeper_of(&ready_task(&cluster, database.name()).await)));
    }
    hosts.iter().for_each(|host| cluster.kill(host).unwrap());
    // Some, such as those that served one client, have gone already.
    let _ = Command::new("sh")
        .args(["-c", "kill -9 \"$@\"", "sh"])
        .args(processes.iter().map(u32::to_string))
        .output();
    hosts.iter().for_each(|host| cluster.restart(host).unwrap());
    assert_all_whole(&cluster, &databases, "a reboot").await;
    assert_eq!(client.volumes(None).await.unwrap(), volumes);
}
