//! What one team's token can do and see of another's.

use serde_json::{Value, json};
use tailbound_devcluster::Cluster;

use crate::{
    common::eventually,
    hollow_cluster,
    http::{Api, SERVICE},
};

/// Is in the name of everything that the victim owns.
const MARK: &str = "zebra";

pub async fn issue(admin: &Api, name: &str, role: &str, team: &str) -> String {
    admin.expect(200, &format!("PUT /v1/teams/{team}"), "").await;
    let body = json!({"name": name, "role": role, "team": team}).to_string();
    admin.expect(200, "POST /v1/tokens", &body).await["token"].as_str().unwrap().into()
}

/// Gives `team` a token, a secret, a service with a volume, a refusal and a job that fills the host.
async fn furnish(admin: &Api, team: &str) -> Api {
    let victim = admin.token(&issue(admin, MARK, "deployer", team).await);
    victim.expect(200, "PUT /v1/secrets/zebra", r#"{"value": "1"}"#).await;
    let mut service: Value = SERVICE.parse().unwrap();
    service["volumes"] = json!(["data"]);
    victim.expect(200, "PUT /v1/jobs/zebra", &service.to_string()).await;
    service["cpu"] = json!(500);
    victim.expect(409, "PUT /v1/jobs/zebra-huge", &service.to_string()).await;
    let filler = r#"{"command": ["scan"], "tasks": 9, "memory": "60GiB"}"#;
    victim.expect(200, "PUT /v1/jobs/zebra-scan", filler).await;
    eventually("its tasks", async || {
        (admin.get("/v1/cluster").await["tasks"]["running"] == 3).then_some(())
    })
    .await;
    victim
}

/// A valid body for the route, by the name of its schema.
fn body_for(operation: &Value, victim: &str) -> String {
    let schema = &operation["requestBody"]["content"]["application/json"]["schema"]["$ref"];
    let body = match schema.as_str().and_then(|path| path.rsplit('/').next()) {
        Some("JobFile") => json!({"command": ["x"], "class": "reserved", "memory": "100GiB"}),
        Some("JobFiles") => json!({"jobs": [{"name": MARK, "team": victim, "command": ["x"]}]}),
        Some("FailedApply") => json!({"jobs": [{"name": format!("{victim}/{MARK}")}]}),
        Some("Scale") => json!({"replicas": 2}),
        Some("NewSecret") => json!({"value": "2"}),
        Some("NewToken") => json!({"name": "spare", "role": "admin", "team": victim}),
        Some("VolumeAbandonment") => json!({"replica": 0}),
        Some("VolumeMove") => json!({"replica": 0, "to": "elsewhere"}),
        _ => json!({}),
    };
    body.to_string()
}

async fn try_every_route(intruder_team: &str, victim_team: &str) {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let victim = furnish(&admin, victim_team).await;
    let intruder = admin.token(&issue(&admin, "intruder", "admin", intruder_team).await);
    intruder.expect(200, "PUT /v1/jobs/own", SERVICE).await;
    let host = admin.get("/v1/hosts").await["hosts"][0]["name"].as_str().unwrap().to_owned();
    let (document, mut telling) = (admin.get("/v1/openapi.json").await, Vec::new());
    let paths = document["paths"].as_object().unwrap();
    let routes = paths.iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().iter().map(move |(method, it)| (method, path, it))
    });
    for (method, path, operation) in routes.filter(|(.., it)| it["x-role"].is_string()) {
        let route = format!("{} {path}", method.to_uppercase());
        let body = body_for(operation, victim_team);
        let named = |name: &str| route.replace("{name}", name);
        intruder.expect(403, &format!("{}?team={victim_team}", named(MARK)), &body).await;
        let is_owned = ["jobs", "secrets", "volumes"].map(|it| path.contains(&format!("/{it}/")));
        if is_owned.contains(&true) {
            intruder.expect(403, &named(&format!("{victim_team}%2F{MARK}")), &body).await;
        } else if method != "get" {
            intruder.expect(403, &named(MARK), &body).await;
        }
        let filters = operation["parameters"].as_array().unwrap().iter();
        for filter in filters.filter_map(|it| it["name"].as_str()).filter(|it| it.contains("job")) {
            intruder.expect(403, &format!("{route}?{filter}={victim_team}/{MARK}"), "").await;
        }
        if method == "get" || operation["x-role"] == "reader" {
            let own = format!("{intruder_team}%2Fown");
            let line = named(if path.starts_with("/v1/hosts") { &host } else { &own });
            let answer = intruder.call(&line, &body).await;
            assert!([200, 403].contains(&answer.status), "{line}: {answer:?}");
            assert!(!answer.body.to_string().contains(MARK), "{line}: {}", answer.body);
            if admin.call(&line, &body).await.body.to_string().contains(MARK) {
                telling.push(route);
            }
        }
    }
    for route in ["GET /metrics", "GET /v1/hosts/{name}/usage", "POST /v1/jobs/{name}/plan"] {
        assert!(telling.contains(&route.into()), "an operator learns nothing from {route}");
    }
    let job = victim.get("/v1/jobs/zebra").await;
    assert_eq!((&job["version"], &job["ready"]), (&json!(1), &json!(1)));
    for path in ["/metrics", "/v1/fleet", "/v1/events", "/v1/secrets", "/v1/volumes", "/v1/jobs"] {
        assert!(victim.get(path).await.to_string().contains(MARK), "{path}");
        let narrowed = admin.get(&format!("{path}?team={intruder_team}")).await;
        assert!(!narrowed.to_string().contains(MARK), "{path}: {narrowed}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_lets_a_token_read_or_change_another_teams_things() {
    for (intruder, victim) in [("ads", "pay"), ("ads", "default"), ("default", "pay")] {
        try_every_route(intruder, victim).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn teams_have_their_own_names_keys_and_secrets_and_a_quota_outlasts_the_leader() {
    let mut cluster = hollow_cluster(3, 2).await;
    let servers = crate::ranked_servers(&cluster).await;
    let admin = Api::of(&cluster, &servers[1]);
    let pay = admin.token(&issue(&admin, "pay-ci", "deployer", "pay").await);
    let ads = admin.token(&issue(&admin, "ads-ci", "deployer", "ads").await);
    let keyed = async |api: &Api| {
        api.header("idempotency-key", "1").until(200, "PUT /v1/jobs/web", SERVICE).await
    };
    assert_ne!(keyed(&pay).await["index"], keyed(&ads).await["index"]);
    assert_eq!(crate::job_names(&admin).await, ["ads/web", "pay/web"]);

    pay.expect(200, "PUT /v1/secrets/key", r#"{"value": "1"}"#).await;
    for secret in ["key", "pay/key"] {
        let job = json!({"command": ["x"], "secrets": {"KEY": secret}});
        ads.expect(400, "PUT /v1/jobs/thief", &job.to_string()).await;
    }
    let for_pay = r#"{"command": ["x", "ads/web"], "team": "pay", "calls": ["ads/web"]}"#;
    ads.expect(403, "PUT /v1/jobs/caller", for_pay).await;
    admin.expect(400, "PUT /v1/jobs/caller?team=ads", for_pay).await;
    admin.expect(200, "PUT /v1/jobs/caller", for_pay).await;
    let spec = &pay.get("/v1/jobs/caller").await["spec"];
    assert_eq!([&spec["command"][1], &spec["calls"][0]], ["ads/web"; 2]);
    admin.expect(404, "PUT /v1/jobs/web?team=pey", SERVICE).await;
    admin.expect(409, "DELETE /v1/teams/pay", "").await;

    admin.expect(200, "PUT /v1/teams/pay", r#"{"cpu": 1.5}"#).await;
    cluster.kill(&servers[0]).unwrap();
    let refusal = pay.until(409, "PUT /v1/jobs/second", SERVICE).await;
    assert_eq!(refusal["error"]["code"], "over_quota");
    admin.expect(200, "PUT /v1/teams/pay", r#"{"cpu": null}"#).await;
    pay.until(200, "PUT /v1/jobs/second", SERVICE).await;
}

/// The exit code of a command, and what it printed.
fn run(cluster: &Cluster, token: &str, line: &str) -> (i32, String) {
    let output = cluster.command().env("TAILBOUND_TOKEN", token).args(line.split(' ')).output();
    let output = output.unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_name_in_a_command_or_a_file_is_of_the_tokens_team_and_default_means_default() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = |line: &str| run(&cluster, cluster.target().token.expose(), line);
    assert_eq!(admin("team set pay --cpu 2500 --memory 2TiB --weight 3").0, 0);
    let token = admin("token create ci --role deployer --team pay").1;
    let pay = |line: &str| run(&cluster, token.trim(), line);
    let folder = tempfile::tempdir().unwrap();
    let apply = |team: &str| {
        let file = folder.path().join("web.toml");
        std::fs::write(&file, format!("name = 'web'\ncommand = ['x']\n{team}")).unwrap();
        format!("apply {} --wait", file.display())
    };
    assert_eq!((pay(&apply("")).0, admin(&apply("")).0), (0, 0));
    for line in [&apply("team = 'default'"), "stop default/web", "events --job default/web"] {
        assert_ne!(pay(line).0, 0, "{line}");
    }
    for line in ["status web", "why pay/web", "events --job web", "volume list web", "report web"] {
        assert_eq!(pay(line).0, 0, "{line}");
    }
    assert!(admin("status pay/web").1.contains("pay/web"));
    assert!(pay("team list").1.contains("0 of 2500"));
    for line in ["stop pay/web --wait", "token revoke ci", "team remove pay"] {
        assert_eq!(admin(line).0, 0, "{line}");
    }
    assert!(admin("status web").1.contains("running"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_teams_history_keeps_its_own_text_and_the_audit_line_names_the_team() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let pay = admin.token(&issue(&admin, "ci", "deployer", "pay").await);
    admin.expect(200, "PUT /v1/teams/data", "").await;
    for env in [json!({}), json!({"INPUT": "data/input.csv"})] {
        let job = json!({"command": ["x"], "team": "pay", "env": env});
        admin.expect(200, "PUT /v1/jobs/etl", &job.to_string()).await;
    }
    let history = pay.get("/v1/jobs/etl/history").await;
    assert!(history["versions"][0]["changes"].to_string().contains("data/input.csv"), "{history}");
    let line = "PUT /v1/jobs/etl?team=pay ";
    eventually(line, async || cluster.log("server-1").contains(line).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_teams_refusal_is_listed_however_many_another_team_has_had_since() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let pay = admin.token(&issue(&admin, "pay", "deployer", "pay").await);
    let huge = r#"{"command": ["x"], "class": "reserved", "cpu": 500}"#;
    pay.expect(409, "PUT /v1/jobs/huge", huge).await;
    for number in 0..10 {
        admin.expect(409, &format!("PUT /v1/jobs/huge-{number}"), huge).await;
    }
    assert_eq!(pay.get("/v1/fleet").await["refusals"][0]["job"], "pay/huge");
    assert_eq!(admin.get("/v1/fleet").await["refusals"][9]["job"], "huge-0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_team_is_told_the_name_of_a_job_that_it_calls_and_of_no_other() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let [pay, ads] = ["pay", "ads"].map(|team| issue(&admin, team, "deployer", team));
    let (pay, ads) = (admin.token(&pay.await), admin.token(&ads.await));
    let calling = |callee: &str| {
        let promise = "p99 under 900 ms at 70 rps";
        json!({"command": ["x"], "cpu": 0.1, "promise": promise, "calls": [callee]}).to_string()
    };
    ads.until(200, "PUT /v1/jobs/index", &calling("nothing")).await;
    ads.until(200, "PUT /v1/jobs/search", &calling("index")).await;
    let planned = pay.expect(200, "POST /v1/jobs/web/plan", &calling("ads/search")).await;
    let [call] = &planned["calls"].as_array().unwrap()[..] else { panic!("{planned}") };
    assert_eq!([&call["to"], &call["verdict"]], ["ads/search", "not_known"]);
    assert!(call["promised_rate"].is_null());
    pay.until(200, "PUT /v1/jobs/web", &calling("ads/search")).await;
    let why = pay.get("/v1/jobs/web/why").await.to_string();
    assert!(why.contains("it waits for ads/search") && !why.contains("ads/index"), "{why}");
    assert!(why.contains("it waits for (another team's job)"), "{why}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_team_is_shown_nothing_of_a_removed_one_of_its_name() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let keyed = |api: &Api| api.header("Idempotency-Key", "deploy-1");
    let old = admin.token(&issue(&admin, MARK, "deployer", "pay").await);
    keyed(&old).expect(200, "PUT /v1/jobs/zebra", SERVICE).await;
    let is_measured = |report: Value| report["promises"][0]["requests"].as_u64() > Some(0);
    eventually("its requests", async || is_measured(old.get("/v1/report").await).then_some(()))
        .await;
    old.expect(200, "DELETE /v1/jobs/zebra", "").await;
    admin.expect(200, "DELETE /v1/tokens/zebra?team=pay", "").await;
    admin.until(200, "DELETE /v1/teams/pay", "").await;

    let new = admin.token(&issue(&admin, "ci", "deployer", "pay").await);
    for path in ["jobs", "jobs?all=true", "events", "report", "incidents", "tokens"] {
        let answer = new.call(&format!("GET /v1/{path}"), "").await.body;
        assert!(!answer.to_string().contains(MARK), "{path}: {answer}");
    }
    for path in ["jobs/zebra", "jobs/zebra/history", "jobs/zebra/latency", "report?job=zebra"] {
        new.expect(404, &format!("GET /v1/{path}"), "").await;
    }
    assert_eq!(new.get("/v1/usage").await["teams"][0]["committed_core_hours"], 0.0);
    let metrics = new.get("/metrics").await.to_string();
    let total = r#"core_seconds_total{team=\"pay\",class=\"committed\"} 0\n"#;
    assert!(metrics.contains(total), "{metrics}");
    // An operator still has the record, and the new team has its own.
    assert!(admin.get("/v1/events").await.to_string().contains(MARK));
    assert!(admin.get("/v1/usage?team=pay").await["teams"][0]["committed_core_hours"] != 0.0);
    keyed(&new).expect(200, "PUT /v1/jobs/zebra", SERVICE).await;
    assert_eq!(new.get("/v1/jobs/zebra").await["version"], 1);
    assert!(new.get("/v1/events").await.to_string().contains(MARK));
    eventually("its requests", async || is_measured(new.get("/v1/report").await).then_some(()))
        .await;
}
