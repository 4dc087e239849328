//! The servers, as real processes behind their HTTP API.

#[path = "../common/mod.rs"]
mod common;

mod access;
mod checks;
mod clocks;
mod copied_host;
mod coverage;
mod epochs;
mod failover;
mod forecasts;
mod formation;
mod freshness;
mod held;
mod history;
mod http;
mod limits;
mod membership;
mod old_disks;
mod reading;
mod rehearsal;
mod repairs;
mod requests;
mod revocation;
mod revoked_before_a_restore;
mod secrets;
mod stored;
mod teams;
mod unread_log;
mod witnesses;

use tailbound_devcluster::{Cluster, Config};

/// `servers` servers and `hollow` simulated hosts, for tests that need no real tasks.
async fn hollow_cluster(servers: usize, hollow: usize) -> Cluster {
    common::start(Config { servers, relays: 1, hosts: 0, hollow, ..common::config() }).await
}

/// The leader's name, and then the followers'.
async fn ranked_servers(cluster: &Cluster) -> Vec<String> {
    let answer =
        common::eventually("a leader", async || cluster.client().cluster().await.ok()).await;
    let mut names: Vec<_> = answer.members.into_iter().map(|member| member.name).collect();
    names.sort_by_key(|name| *name != answer.leader);
    names
}

/// The names of the jobs that one server lists, once it answers.
async fn job_names(api: &http::Api) -> Vec<String> {
    let list = api.until(200, "GET /v1/jobs", "").await;
    let jobs = list["jobs"].as_array().unwrap().iter();
    jobs.map(|job| job["name"].as_str().unwrap().to_owned()).collect()
}
