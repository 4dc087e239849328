//! Roles, secrets and enrolment.

use std::{fs, process::Command};

use serde_json::{Value, json};
use tailbound_devcluster::Cluster;

use crate::{
    common,
    common::run_offline,
    hollow_cluster,
    http::{Api, SERVICE},
    job_names, ranked_servers,
};

async fn new_token(admin: &Api, token: Value) -> Api {
    let issued = admin.expect(200, "POST /v1/tokens", &token.to_string()).await;
    admin.token(issued["token"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_route_demands_the_role_that_the_document_gives_it() {
    let cluster = hollow_cluster(1, 1).await;
    let admin = Api::of(&cluster, "server-1");
    let reader = new_token(&admin, json!({"name": "look", "role": "reader"})).await;
    let deployer = new_token(&admin, json!({"name": "ci", "role": "deployer"})).await;
    let document = admin.without("authorization").get("/v1/openapi.json").await;

    let mut open = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let line = format!("{} {}", method.to_uppercase(), path.replace("{name}", "nothing"));
            let Some(role) = operation["x-role"].as_str() else {
                open.push(line);
                continue;
            };
            admin.without("authorization").expect(401, &line, "").await;
            admin.token("tb_wrong").expect(401, &line, "").await;
            for (api, allowed) in [(&reader, role == "reader"), (&deployer, role != "admin")] {
                assert_eq!(api.call(&line, "").await.status != 403, allowed, "{line}");
            }
            assert!(role != "reader" || method == "get" || path.ends_with("/plan"), "{line}");
        }
    }
    open.retain(|line| line.contains(" /v1/"));
    open.sort();
    assert_eq!(
        open,
        ["GET /v1/health", "GET /v1/openapi.json", "POST /v1/gateway-routes", "POST /v1/join"]
    );

    let text = document.to_string();
    for reference in text.split("\"$ref\":\"#").skip(1).filter_map(|rest| rest.split('"').next()) {
        assert!(document.pointer(reference).is_some(), "{reference} leads nowhere");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_works_everywhere_at_once_until_it_is_revoked_or_expires() {
    let cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let (leader, follower) = (Api::of(&cluster, &servers[0]), Api::of(&cluster, &servers[1]));
    let (keyed, ci) =
        (leader.header("idempotency-key", "ci"), r#"{"name": "ci", "role": "deployer"}"#);
    let issued = keyed.expect(200, "POST /v1/tokens", ci).await;
    assert_eq!(keyed.expect(200, "POST /v1/tokens", ci).await, issued);
    let deployer = follower.token(issued["token"].as_str().unwrap());

    deployer.expect(200, "PUT /v1/jobs/web", SERVICE).await;
    leader.expect(200, "DELETE /v1/tokens/ci", "").await;
    deployer.expect(401, "GET /v1/jobs", "").await;

    let brief =
        new_token(&follower, json!({"name": "brief", "role": "admin", "ttl_seconds": 1})).await;
    assert!(brief.until(401, "GET /v1/jobs", "").await.to_string().contains("expired"));
    let last = leader.expect(400, "DELETE /v1/tokens/admin", "").await;
    assert!(last.to_string().contains("last admin token"), "{last}");

    let rescue = run_offline(&cluster, &servers[1], &["--rescue-token"]).stdout;
    leader
        .token(String::from_utf8(rescue).unwrap().trim())
        .expect(200, "POST /v1/tokens", ci)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_reaches_its_task_and_nothing_else() {
    let cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    api.expect(200, "PUT /v1/secrets/db", r#"{"value": "hunter2"}"#).await;
    let mistyped = api.expect(400, "PUT /v1/secrets/pin", r#"{"value": 4711}"#).await;
    assert!(!mistyped.to_string().contains("4711"), "{mistyped}");
    let job = r#"{"command": ["sh", "-c", "echo $PASSWORD | tr a-z A-Z; sleep 600"],
                  "class": "reserved", "cpu": 0.1, "secrets": {"PASSWORD": "db"}}"#;
    api.until(200, "PUT /v1/jobs/app", job).await;
    common::eventually("the task's output", async || {
        api.get("/v1/jobs/app/logs").await.to_string().contains("HUNTER2").then_some(())
    })
    .await;

    api.expect(400, "DELETE /v1/secrets/db", "").await;
    for path in ["/v1/secrets", "/v1/jobs/app", "/v1/jobs/app/why", "/v1/events", "/metrics"] {
        assert!(!api.get(path).await.to_string().contains("hunter2"), "{path}");
    }
    for node in cluster.nodes() {
        assert!(!cluster.log(&node.name).contains("hunter2"), "{}", node.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_join_token_cannot_take_a_name_that_is_in_use() {
    let cluster = hollow_cluster(3, 1).await;
    let follower = ranked_servers(&cluster).await.remove(1);
    let (api, url) = (Api::of(&cluster, &follower), cluster.node(&follower).api.clone().unwrap());
    let open_token = async |role: &str| {
        let issued =
            api.expect(200, "POST /v1/join-tokens", &json!({"role": role}).to_string()).await;
        issued["token"].as_str().unwrap().to_owned()
    };
    let (urls, token) = ([url.parse().unwrap()], open_token("agent").await.parse().unwrap());
    let join = async |name: &str| {
        tailbound_transport::enrol::join_many(&urls, &token, &[name.parse().unwrap()]).await
    };
    assert!(join("fresh").await.is_ok());
    assert!(join("fresh").await.unwrap_err().to_string().contains("already enrolled"));
    assert!(join("hollow-1").await.unwrap_err().to_string().contains("already has agent hollow-1"));

    let impostor = Command::new(common::PROGRAM)
        .args(["server", "--name", "server-1", "--join", &url, "--data-dir"])
        .arg(cluster.dir().join("impostor"))
        .env("TAILBOUND_JOIN_TOKEN", open_token("server").await)
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&impostor.stderr).contains("already has server server-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_api_that_is_not_on_loopback_speaks_only_tls() {
    let mut cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let urls = ["server-1", "server-2", "server-3"].map(|server| {
        let argv = cluster.argv_mut(server);
        let api = argv.iter().position(|word| word == "--api").unwrap() + 1;
        let url = format!("https://{}", argv[api]);
        argv[api] = argv[api].replace("127.0.0.1", "0.0.0.0");
        // The server has enrolled, so the flag for its join token can make way.
        let spare = argv.iter().position(|word| word == "--join-token-file").unwrap();
        argv[spare..spare + 2].clone_from_slice(&["--advertise".into(), "127.0.0.1".into()]);
        url
    });
    for server in &servers {
        assert_eq!(job_names(&Api::of(&cluster, server)).await, [""; 0]);
    }
    servers.iter().for_each(|server| cluster.restart(server).unwrap());

    for (number, url) in urls.into_iter().enumerate() {
        let plain = Api::at(&cluster, url.replace("https", "http"));
        Api::at(&cluster, url).until(200, &format!("PUT /v1/jobs/job-{number}"), SERVICE).await;
        assert_eq!(plain.call("GET /v1/health", "").await.status, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forgotten_host_comes_back_only_with_a_new_join_token() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    let logged = async |cluster: &Cluster, text: &str| {
        common::eventually(text, async || cluster.log("host-1").contains(text).then_some(())).await;
    };
    cluster.kill("host-1").unwrap();
    api.expect(200, "POST /v1/hosts/host-1/forget", "").await;

    cluster.restart("host-1").unwrap();
    logged(&cluster, "remove tls/ from its data folder").await;
    cluster.kill("host-1").unwrap();
    fs::remove_dir_all(cluster.node("host-1").data_dir.join("tls")).unwrap();
    cluster.restart("host-1").unwrap();
    logged(&cluster, "the join tokens made until then").await;
    api.expect(404, "GET /v1/hosts/host-1", "").await;

    let issued =
        api.expect(200, "POST /v1/join-tokens", r#"{"role": "agent", "name": "host-1"}"#).await;
    fs::write(cluster.dir().join("join-tokens/host-1"), issued["token"].as_str().unwrap()).unwrap();
    cluster.restart("host-1").unwrap();
    api.until(
        200,
        "PUT /v1/jobs/web",
        r#"{"command": ["sleep", "600"], "class": "reserved", "cpu": 0.1}"#,
    )
    .await;
    common::ready_tasks(&cluster, "web", 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_token_fixes_a_hosts_labels() {
    let mut cluster = common::start(common::small_config(1)).await;
    let api = Api::of(&cluster, "server-1");
    for bad in [r#""relay", "labels": {"zone": "a"}"#, r#""agent", "labels": {"host": "vault"}"#] {
        api.expect(400, "POST /v1/join-tokens", &format!(r#"{{"role": {bad}}}"#)).await;
    }
    let request = r#"{"role": "agent", "name": "host-1", "labels": {"zone": "a"}}"#;
    let issued = api.expect(200, "POST /v1/join-tokens", request).await;
    cluster.kill("host-1").unwrap();
    fs::remove_dir_all(cluster.node("host-1").data_dir.join("tls")).unwrap();
    fs::write(cluster.dir().join("join-tokens/host-1"), issued["token"].as_str().unwrap()).unwrap();

    let argv = cluster.node("host-1").argv.clone();
    let mut claiming = std::process::Command::new(&argv[0]);
    let claiming = claiming.args(&argv[1..]).args(["--label", "secrets=yes"]).output().unwrap();
    let complaint = String::from_utf8_lossy(&claiming.stderr);
    assert!(complaint.contains("fixed its labels as zone=a"), "{complaint}");

    cluster.restart("host-1").unwrap();
    let labelled = async || {
        let labels = api.until(200, "GET /v1/hosts/host-1", "").await["labels"].clone();
        (labels == serde_json::json!({"host": "host-1", "zone": "a"})).then_some(())
    };
    common::eventually("the token's labels", labelled).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn events_name_the_token_that_made_each_change() {
    let cluster = common::start(common::small_config(1)).await;
    let admin = Api::of(&cluster, "server-1");
    let issued =
        admin.expect(200, "POST /v1/tokens", r#"{"name": "ci", "role": "deployer"}"#).await;
    let ci = Api::new(
        cluster.node("server-1").api.clone().unwrap(),
        None,
        issued["token"].as_str().unwrap(),
    );
    ci.expect(200, "PUT /v1/secrets/key", r#"{"value": "hunter2"}"#).await;
    ci.expect(200, "PUT /v1/jobs/once", r#"{"command": ["sleep", "600"]}"#).await;
    admin.expect(200, "DELETE /v1/jobs/once", "").await;

    let events = admin.expect(200, "GET /v1/events", "").await["events"].clone();
    let named = events.as_array().unwrap().iter();
    let named = named.filter_map(|event| Some((event["kind"].as_str()?, event["token"].as_str()?)));
    let named = Vec::from_iter(named.filter(|(kind, _)| *kind != "stopping"));
    let expected =
        [("access", "admin"), ("access", "ci"), ("submitted", "ci"), ("job_stopped", "admin")];
    assert_eq!(named, expected);
    assert!(!events.to_string().contains("hunter2"));
}
