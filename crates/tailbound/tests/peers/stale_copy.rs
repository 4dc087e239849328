//! A move to a copy of a PostgreSQL that has the sizes of its source, and lacks its last commit.

use std::{fs, path::Path, process::Command};

use tailbound_client::api::VolumeState;
use tailbound_devcluster::{Cluster, Config};

use crate::{
    common::{self, eventually, small_config},
    containers::{run, support::*},
};

const JOB: &str = r#"
name = "pg"
volumes = ["data"]
command = ["/bin/sh", "-ec", """
PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -n 1):$PATH
[ -d "$PGDATA" ] || initdb -N -U postgres -A trust
postgres -p $PORT -h 127.0.0.1 -k '' &
trap 'kill -INT $!' TERM
wait $! || wait $!
"""]
env = { PGDATA = "${VOLUME_DATA}/cluster" }
ready = { tcp = true }
"#;

/// Starts the database, runs these statements, stops it, and returns the last one's output.
async fn session(cluster: &Cluster, statements: &[&str]) -> String {
    common::submit(cluster, JOB).await;
    let address = ready_task(cluster, "pg").await.address.unwrap();
    let sql = |statement: &str| {
        let url = format!("postgresql://postgres@{address}");
        let output = Command::new("psql").args([&url, "-XAtqc", statement]).output().unwrap();
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    };
    eventually("the database", async || sql("select 1")).await;
    let mut outputs = Vec::from_iter(statements.iter().map(|it| sql(it).unwrap()));
    run(cluster.command().args(["stop", "pg", "--wait"]));
    outputs.pop().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_does_not_start_on_a_stale_copy_and_does_on_a_fresh_one() {
    let scratch = Scratch::new();
    let volumes = scratch.path("volumes");
    let agent_args = vec![format!("--volume-dir={}", volumes.display())];
    let cluster = common::start(Config { agent_args, ..small_config(2) }).await;
    let read = "select * from t";
    session(&cluster, &["create table t (balance int); insert into t values (100)", read]).await;
    // The same queries as below, so that the statistics file has the same size.
    session(&cluster, &["update t set balance = 100", read]).await;
    let source = cluster.client().volumes(None).await.unwrap().volumes.remove(0);
    let to = if source.host.as_str() == "host-1" { "host-2" } else { "host-1" };
    let folder = source.path.unwrap();
    let copy = volumes.join(to).join(Path::new(&folder).file_name().unwrap());
    fs::create_dir_all(volumes.join(to)).unwrap();
    run(Command::new("cp").args(["-aT", &folder]).arg(&copy));
    assert_eq!(session(&cluster, &["update t set balance = 250", read]).await, "250\n");

    run(cluster.command().args(["volume", "move", "pg", "--replica", "0", "--to", to]));
    run(cluster.command().args(["volume", "remove", "pg", "--unused"]));
    common::submit(&cluster, JOB).await;
    task_where(&cluster, "pg", |task| {
        assert!(task.pid.is_none(), "it was started");
        task.reason.as_ref().is_some_and(|it| it.contains("differs from its source"))
    })
    .await;

    run(cluster.command().args(["stop", "pg", "--wait"]));
    fs::remove_dir_all(&copy).unwrap();
    run(Command::new("cp").args(["-aT", &folder]).arg(&copy));
    assert_eq!(session(&cluster, &[read]).await, "250\n");
    eventually("the source to go", async || {
        let left = cluster.client().volumes(None).await.ok()?.volumes;
        left.iter().map(|it| it.state).eq([VolumeState::Kept]).then_some(())
    })
    .await;
}
