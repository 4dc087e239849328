//! A client that is generated from the OpenAPI file. Needs `openapi-python-client` on the `PATH`.

use std::process::Command;

use crate::{
    common::{self, small_config},
    containers::{run, support::*},
};

const GENERATOR: &str = "openapi-python-client";

#[tokio::test(flavor = "multi_thread")]
async fn a_generated_client_submits_a_pipeline_with_files() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let [(_, address), _, (_, authority)] = cluster.environment();
    let mut curl = Command::new("curl");
    curl.args(["--fail", "--noproxy", "*", "--cacert", &authority, "--remote-name"]);
    run(curl.arg(format!("{address}/v1/openapi.json")).current_dir(scratch.path("")));
    let generate = "generate --path openapi.json --meta none --fail-on-warning";
    run(Command::new(GENERATOR).args(generate.split(' ')).current_dir(scratch.path("")));

    // The generator's own environment has the packages that its clients need.
    let path = std::env::var_os("PATH").unwrap();
    let tools =
        std::env::split_paths(&path).find(|folder| folder.join(GENERATOR).exists()).unwrap();
    let mut python = Command::new(tools.join("python"));
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/peers/python/generated_client.py"));
    run(python.envs(cluster.environment()).env("PYTHONPATH", scratch.path("")));
    logs_with(&cluster, "second", "hello from run 1").await;
}
