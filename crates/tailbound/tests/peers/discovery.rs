//! A real Traefik and a real Prometheus, fed by the API.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use serde_json::{Value, json};
use tailbound_client::api::{HostState, LatencyQuery, NewToken, Role, RolloutState};
use tailbound_devcluster::{Cluster, Config};
use tokio::{
    net::TcpSocket,
    process::{Child, Command},
};

use crate::common;

const SERVICE: &str = r#"
    name = "web"
    command = ["$TAILBOUND", "lab", "service", "--delay", "20ms"]
    promise = "p99 under 900 ms at 500 rps"
    replicas = 2
    cpu = 0.5
    ready = { http = "/ready" }
    spans = { exclude = ["GET /ready"] }
"#;

fn free_address() -> (TcpSocket, String) {
    let port = common::hold_a_port();
    let address = port.local_addr().unwrap().to_string();
    (port, address)
}

fn http() -> reqwest::Client {
    tailbound_transport::https::client(None).unwrap().build().unwrap()
}

pub fn monitoring_file(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/monitoring").join(name)
}

async fn reader_token(cluster: &Cluster) -> String {
    let token = NewToken {
        name: "peer".into(),
        role: Role::Reader,
        ttl_seconds: None,
        team: None,
        all_teams: false,
    };
    cluster.client().create_token(&token).await.unwrap().token
}

/// Writes `config`, as JSON that reads as YAML, and returns its path.
fn write_config(cluster: &Cluster, name: &str, config: &Value) -> String {
    let path = cluster.dir().join(name);
    fs::write(&path, config.to_string()).unwrap();
    path.display().to_string()
}

fn start(program: &str, args: &[String]) -> Child {
    let mut command = Command::new(program);
    command.args(args).stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true);
    command.spawn().unwrap_or_else(|error| panic!("starting {program}: {error}"))
}

async fn start_traefik(cluster: &Cluster, address: &str) -> Child {
    let routers =
        json!({"http": {"routers": {"web": {"rule": "PathPrefix(`/`)", "service": "web@http"}}}});
    let config = json!({
        "global": {"checkNewVersion": false, "sendAnonymousUsage": false},
        "entryPoints": {"web": {"address": address}},
        "providers": {
            "file": {"filename": write_config(cluster, "routers.yml", &routers)},
            "http": {
                "endpoint": format!("{}/v1/discovery/traefik", cluster.target().addresses[0]),
                "pollInterval": "1s",
                "headers": {"Authorization": format!("Bearer {}", reader_token(cluster).await)},
            },
        },
    });
    start("traefik", &[format!("--configFile={}", write_config(cluster, "traefik.yml", &config))])
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_through_traefik_fails_during_a_deploy_or_a_drain() {
    let cluster = common::start(Config { servers: 1, relays: 1, ..common::config() }).await;
    let (client, (_port, address), http) = (cluster.client(), free_address(), http());
    let _traefik = start_traefik(&cluster, &address).await;
    common::submit(&cluster, SERVICE).await;
    let first_tasks = common::ready_tasks(&cluster, "web", 2).await;
    let request = async || {
        Some(http.get(format!("http://{address}/key/1")).send().await.ok()?.status().as_u16())
    };
    common::eventually("a route", async || request().await.filter(|status| *status == 200)).await;

    let done = AtomicBool::new(false);
    let keep_asking = async || {
        let mut statuses = Vec::new();
        while !done.load(Relaxed) {
            statuses.push(request().await);
        }
        statuses
    };
    let changes = async {
        common::submit(&cluster, &format!("{SERVICE}\nenv = {{ RELEASE = \"2\" }}")).await;
        let job = common::eventually("the deploy", async || {
            let job = client.job("web").await.ok()?;
            let mut old =
                job.tasks.iter().filter(|task| first_tasks.iter().any(|first| first.id == task.id));
            let gone = old.all(|task| task.pid.is_none());
            (gone && job.rollout.as_ref()?.state == RolloutState::Complete).then_some(job)
        })
        .await;
        let host = job.tasks.iter().find(|task| task.ready).unwrap().host.clone().unwrap();
        client.drain(host.as_str()).await.unwrap();
        common::eventually("the drain", async || {
            (client.host(host.as_str()).await.ok()?.state == HostState::Drained).then_some(())
        })
        .await;
        done.store(true, Relaxed);
    };
    let (a, b, c, ()) = tokio::join!(keep_asking(), keep_asking(), keep_asking(), changes);

    let statuses = [a, b, c].concat();
    let failures: Vec<_> = statuses.iter().filter(|status| **status != Some(200)).collect();
    assert!(statuses.len() > 100 && failures.is_empty(), "of {}: {failures:?}", statuses.len());
}

struct Prometheus {
    address: String,
    _process: Child,
    _port: TcpSocket,
}

impl Prometheus {
    async fn start(cluster: &Cluster) -> Self {
        let (api, (_port, address)) = (&cluster.target().addresses[0], free_address());
        // Prometheus 2.42 leaves the scheme out of discovery requests unless it is named.
        let authorization = json!({"type": "Bearer", "credentials": reader_token(cluster).await});
        let discovery = json!({
            "url": format!("{api}/v1/discovery/prometheus"),
            "refresh_interval": "1s",
            "authorization": authorization,
        });
        let config = json!({
            "global": {"scrape_interval": "1s"},
            "rule_files": [monitoring_file("alerts.yml")],
            "scrape_configs": [
                {
                    "job_name": "servers",
                    "authorization": authorization,
                    "static_configs": [{"targets": [api.trim_start_matches("http://")]}],
                },
                {"job_name": "tasks", "metrics_path": "/ready", "http_sd_configs": [discovery]},
            ],
        });
        let args = [
            format!("--config.file={}", write_config(cluster, "prometheus.yml", &config)),
            format!("--storage.tsdb.path={}", cluster.dir().join("prometheus").display()),
            format!("--web.listen-address={address}"),
            "--enable-feature=native-histograms".into(),
        ];
        Self { _process: start("prometheus", &args), _port, address }
    }

    /// The series that `query` yields.
    async fn query(&self, query: &str) -> Option<Vec<Value>> {
        let request = http().get(format!("http://{}/api/v1/query", self.address));
        let answer: Value =
            request.query(&[("query", query)]).send().await.ok()?.json().await.ok()?;
        assert_eq!(answer["status"], "success", "{query}: {answer}");
        answer["data"]["result"].as_array().cloned()
    }

    async fn value(&self, query: &str) -> Option<f64> {
        self.query(query).await?.first()?["value"][1].as_str()?.parse().ok()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prometheus_finds_the_tasks_and_agrees_with_the_api_on_their_latency() {
    let cluster = common::start(common::small_config(2)).await;
    common::submit(&cluster, SERVICE).await;
    let tasks = common::ready_tasks(&cluster, "web", 2).await;
    let nightly = "name = 'nightly'\ncommand = ['true']\ntasks = 1\nschedule = '0 0 29 2 *'";
    common::submit(&cluster, nightly).await;
    let prometheus = Prometheus::start(&cluster).await;
    let http = http();
    for task in tasks.iter().cycle().take(200) {
        let url = format!("http://{}/key/1", task.address.as_ref().unwrap());
        http.get(url).send().await.unwrap().error_for_status().unwrap();
    }

    let histogram = "tailbound_service_latency_seconds{service='web'}";
    for (query, expected) in [
        ("count(up{job='tasks', tailbound_job='web'})", 2.0),
        ("tailbound_promise_requests_total{service='web', target='p99'}", 200.0),
        (&format!("histogram_count({histogram})"), 200.0),
    ] {
        common::eventually(query, async || {
            prometheus.value(query).await.filter(|it| *it == expected)
        })
        .await;
    }
    let whole = LatencyQuery { step: Some(600), ..LatencyQuery::default() };
    let window = cluster.client().latency("web", whole).await.unwrap().remove(0);
    let good = prometheus.value("tailbound_promise_good_requests_total").await.unwrap();
    assert_eq!((window.count, good as u64), (200, 200 - window.targets[0].over));
    let median = prometheus.value(&format!("histogram_quantile(0.5, {histogram})")).await.unwrap();
    assert!((median * 1e3 / window.p50_ms.unwrap() - 1.0).abs() < 0.022, "{median} s, {window:?}");

    check_monitoring_files(&prometheus).await;
}

/// Every metric that the shipped files name is exported, and every panel's query runs.
async fn check_monitoring_files(prometheus: &Prometheus) {
    let grafana = fs::read_to_string(monitoring_file("grafana.json")).unwrap();
    let text = grafana.clone() + &fs::read_to_string(monitoring_file("alerts.yml")).unwrap();
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    for name in
        words.filter(|word| word.strip_prefix("tailbound_").is_some_and(|rest| !rest.is_empty()))
    {
        // A sound service has no notes. The gateway's test looks for its own metric.
        let is_exported = ["tailbound_promise_note", crate::gateway::EXPIRY].contains(&name)
            || !prometheus.query(name).await.unwrap().is_empty();
        assert!(is_exported, "{name} is not exported");
    }
    let dashboard: Value = serde_json::from_str(&grafana).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let query = target["expr"].as_str().unwrap().replace("$service", ".*");
            prometheus.query(&query.replace("$__rate_interval", "1m")).await.unwrap();
        }
    }
}

#[tokio::test]
async fn the_alert_rules_pass_their_own_tests() {
    let mut promtool = Command::new("promtool");
    let output = promtool
        .args(["test", "rules"])
        .arg(monitoring_file("alerts.test.yml"))
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn promtool_accepts_the_metrics_of_every_kind_of_node() {
    let cluster = common::start(common::small_config(1)).await;
    common::submit(&cluster, SERVICE).await;
    common::ready_tasks(&cluster, "web", 2).await;
    for name in ["server-1", "relay-1", "host-1"] {
        let request = http().get(cluster.node(name).metrics.as_ref().unwrap());
        let page = request.bearer_auth(cluster.target().token.expose()).send().await.unwrap();
        let text = page.text().await.unwrap();
        assert!(text.contains("\ntailbound_"), "{name}: {text}");

        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        let mut promtool = Command::new("promtool");
        let check = promtool.args(["check", "metrics"]).stdin(file.reopen().unwrap()).output();
        let output = check.await.unwrap();
        assert!(output.status.success(), "{name}: {output:?}");
    }
}
