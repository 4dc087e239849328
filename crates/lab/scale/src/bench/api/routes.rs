//! Times every route and every client command, on the largest service.

use std::{
    process::Stdio,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tailbound_devcluster::Cluster;
use tailbound_transport::https;

use super::admission::small_job;
use crate::bench::Findings;

/// In an order in which each can be repeated. `JOB` stands for a small guaranteed job.
const REQUESTS: &[(&str, &str)] = &[
    ("GET /v1/health", ""),
    ("GET /v1/openapi.json", ""),
    ("GET /v1/cluster", ""),
    ("GET /v1/fleet", ""),
    ("GET /metrics", ""),
    ("GET /v1/jobs", ""),
    ("GET /v1/jobs/service-0", ""),
    ("GET /v1/jobs/service-0/why", ""),
    ("GET /v1/jobs/service-0/latency", ""),
    ("GET /v1/jobs/service-0/logs", ""),
    ("GET /v1/jobs/service-0/endpoints", ""),
    ("GET /v1/jobs/service-0/capacity", ""),
    ("GET /v1/jobs?all=true", ""),
    ("GET /v1/report", ""),
    ("GET /v1/report?job=service-0", ""),
    ("GET /v1/incidents", ""),
    ("GET /v1/hosts/hollow-1/usage", ""),
    ("GET /v1/events?since=4000000000", ""),
    ("GET /v1/discovery/traefik", ""),
    ("GET /v1/discovery/prometheus", ""),
    ("GET /v1/hosts", ""),
    ("GET /v1/hosts/hollow-1", ""),
    ("GET /v1/events", ""),
    ("GET /v1/events?job=service-0&last=100", ""),
    ("GET /v1/cluster/snapshot", ""),
    ("POST /v1/jobs/timed/plan", "JOB"),
    ("PUT /v1/jobs/timed", "JOB"),
    ("POST /v1/jobs/timed/scale", r#"{"replicas": 4}"#),
    ("POST /v1/jobs/timed/restart", ""),
    ("DELETE /v1/jobs/timed", ""),
    ("PUT /v1/jobs/too-large", r#"{"command": ["x"], "class": "reserved", "cpu": 100}"#),
    ("POST /v1/jobs/timed-run/run", r#"{"command": ["sleep", "0"], "tasks": 10}"#),
    ("POST /v1/hosts/hollow-1/undrain", ""),
    ("POST /v1/tokens", r#"{"name": "timed", "role": "reader"}"#),
    ("GET /v1/tokens", ""),
    ("DELETE /v1/tokens/timed", ""),
    ("PUT /v1/secrets/timed", r#"{"value": "v"}"#),
    ("GET /v1/secrets", ""),
    ("DELETE /v1/secrets/timed", ""),
    ("POST /v1/join-tokens", r#"{"role": "agent"}"#),
];

/// Run in the cluster's folder, which holds `timed.json`.
const COMMANDS: &[&str] = &[
    "status",
    "status service-0",
    "why service-0",
    "logs service-0",
    "hosts",
    "host show hollow-1",
    "events",
    "events --since 1s",
    "report",
    "report service-0",
    "capacity service-0",
    "top --json",
    "cluster members",
    "plan timed.json",
    "apply timed.json",
    "scale timed 4",
    "restart timed",
    "stop timed",
];

/// As often as a keen Prometheus scrapes.
const SCRAPE_INTERVAL: Duration = Duration::from_secs(5);

struct Server<'a> {
    http: reqwest::Client,
    url: &'a str,
    token: &'a str,
}

impl<'a> Server<'a> {
    fn new(cluster: &'a Cluster, name: &str) -> Result<Self> {
        let target = cluster.target();
        let url = cluster.node(name).api.as_deref().context("a server has an API")?;
        let http = https::client(target.ca_pem.as_deref())?.build()?;
        Ok(Self { http, url, token: target.token.expose() })
    }

    async fn call(&self, line: &str, body: &str) -> Result<(u16, Vec<u8>)> {
        let (method, path) = line.split_once(' ').context("a method and a path")?;
        let request = self.http.request(method.parse()?, format!("{}{path}", self.url));
        let response = request.bearer_auth(self.token).body(body.to_owned()).send().await?;
        Ok((response.status().as_u16(), response.bytes().await?.into()))
    }
}

/// Asks a follower, which must also confirm the quorum through the leader and forward writes.
pub(super) async fn time_all(cluster: &Cluster, samples: usize, findings: &Findings) -> Result<()> {
    let leader = cluster.leader().await?;
    let server = Server::new(cluster, if leader == "server-1" { "server-2" } else { "server-1" })?;
    let job = tailbound_jobfile::to_json(&small_job("timed".into(), 3)).to_string();
    std::fs::write(cluster.dir().join("timed.json"), &job)?;
    for _ in 0..samples {
        for &(line, body) in REQUESTS {
            let began = Instant::now();
            let (status, answer) =
                server.call(line, if body == "JOB" { &job } else { body }).await?;
            findings.time(line, began.elapsed());
            if status != if line.ends_with("too-large") { 409 } else { 200 } {
                findings.wrong(
                    "route_failed",
                    format_args!("{line}: {}", String::from_utf8_lossy(&answer)),
                );
            }
        }
        for &line in COMMANDS {
            let mut command = tokio::process::Command::from(cluster.command());
            command.args(line.split(' ')).current_dir(cluster.dir()).stdin(Stdio::null());
            let began = Instant::now();
            let output = command.output().await?;
            findings.time(line, began.elapsed());
            if !output.status.success() {
                findings.wrong(
                    "command_failed",
                    format_args!("{line}: {}", String::from_utf8_lossy(&output.stderr)),
                );
            }
        }
    }
    Ok(())
}

/// Scrapes the leader for `length`, as a Prometheus would.
pub(super) async fn scrape_leader(cluster: &Cluster, length: Duration) -> Result<()> {
    let (server, began) = (Server::new(cluster, &cluster.leader().await?)?, Instant::now());
    while began.elapsed() < length {
        let (status, _) = server.call("GET /metrics", "").await?;
        ensure!(status == 200, "a scrape got status {status}");
        tokio::time::sleep(SCRAPE_INTERVAL).await;
    }
    Ok(())
}
