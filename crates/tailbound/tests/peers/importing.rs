//! An imported Compose application on a cluster. This needs root, podman and runc.

use std::{fs, net::TcpListener};

use tailbound_devcluster::Config;

use crate::{
    common::{self, cli::run, small_config},
    containers::{Image, install, support::*},
};

const PASSWORD: &str = "Tr0ub4dor";

const COMPOSE: &str = r#"
x-client: &client
  image: ${IMAGE}
  entrypoint: [sh, -ec]
  secrets: [password]
services:
  db:
    image: ${IMAGE}
    command: --port ${DB_PORT} --dir /data --appendonly yes --requirepass ${PASSWORD}
    volumes: ["data:/data"]
  migrate:
    <<: *client
    command: ['redis-cli --no-auth-warning -e -u "$$URL" ${MIGRATION}']
    environment: {URL: "redis://default:${PASSWORD}@db:${DB_PORT}"}
    depends_on: [db]
  web:
    <<: *client
    command: [/app/serve]
    environment: {DB_HOST: db, DB_PORT: "${DB_PORT}", RELEASE: "${RELEASE}"}
    volumes: ["./serve:/app/serve:ro"]
    tmpfs: [/var/cache]
    depends_on:
      migrate: {condition: service_completed_successfully}
secrets:
  password: {environment: PASSWORD}
"#;

const SERVE: &str = r#"#!/bin/sh -e
export REDISCLI_AUTH="$(cat /run/secrets/password)"
redis-cli -e -h "$DB_HOST" -p "$DB_PORT" get schema > /var/cache/schema
echo "release $RELEASE sees schema $(cat /var/cache/schema)"
exec sleep 1000
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_compose_application_starts_in_order_and_a_failed_migration_holds_its_service_back() {
    let agent_args = vec!["--drain-delay=200ms".into()];
    let cluster = common::start(Config { agent_args, ..small_config(1) }).await;
    let scratch = Scratch::new();
    let root = scratch.path("root");
    for program in ["sh", "cat", "sleep", "redis-server", "redis-cli"] {
        install(&format!("/usr/bin/{program}"), &root, &format!("bin/{program}"));
    }
    let image = Image::import(&root, &[r#"--change=ENTRYPOINT ["redis-server"]"#]);
    // Above the ports of local clusters, and below those of tasks.
    let is_free = |port: &u16| TcpListener::bind(("0.0.0.0", *port)).is_ok();
    let port = (15_000 + (std::process::id() % 900) as u16..).find(is_free).unwrap();
    fs::write(scratch.path("compose.yaml"), COMPOSE).unwrap();
    fs::write(scratch.path("serve"), SERVE).unwrap();

    let tailbound = |line: &str| {
        let mut command = cluster.command();
        command.current_dir(scratch.path("."));
        run(command, line, "")
    };
    let import = |release: u32, migration: &str| {
        let variables = format!(
            "IMAGE={}\nDB_PORT={port}\nPASSWORD={PASSWORD}\nRELEASE={release}\nMIGRATION={migration}\n",
            image.0
        );
        fs::write(scratch.path(".env"), variables).unwrap();
        let told =
            tailbound(&format!("import . --out {release}")).exits(0).says("db, migrate, web");
        assert!(!told.out.contains("to fix") && !told.out.contains(PASSWORD), "{told:#?}");
    };

    import(1, "set schema 1");
    tailbound("import . --out 1").exits(2).says("it exists, so nothing was written");
    let secret = fs::read(scratch.path("1/secrets/password")).unwrap();
    run(cluster.command(), "secret set password", secret).exits(0);
    tailbound("apply 1 --wait").exits(0).says("web version 1 is rolled out");
    logs_with(&cluster, "web", "release 1 sees schema 1").await;

    // This migration fails, once it is told to go on.
    import(2, "blpop go 0 && exit 7");
    tailbound("apply 2").exits(0).says("Accepted web version 2, to start after");
    tailbound("status web").exits(0).says("its version 2 waits for run 2 of migrate");
    let push = format!("exec db -- redis-cli -p {port} -a {PASSWORD} lpush go 1");
    tailbound(&push).exits(0);
    common::eventually("the version to be dropped", async || {
        tailbound("status web").out.contains("was dropped: run 2 of migrate failed").then_some(())
    })
    .await;
    assert_eq!(cluster.client().job("web").await.unwrap().summary.version, 1);

    // The data is in the volume, so it outlives the container.
    tailbound("restart db").exits(0);
    import(3, "incr schema");
    tailbound("apply 3 --wait").exits(0).says("web version 3 is rolled out");
    logs_with(&cluster, "web", "release 3 sees schema 2").await;
}
