//! Data written by released versions opens whole. `scripts/store-data-folder` makes the archives.

use std::{fs, path::Path, process::Command};

use serde_json::Value;
use tokio::{net::TcpSocket, process::Child};

use crate::{common, http::Api};

const RESTORE: &[&str] = &["--restore", "backup", "--keep-authority"];

/// Asserts that `now` has all that `then` had. A later version may add fields and events.
fn assert_kept(then: &Value, now: &Value, place: &str) {
    // No host runs here to say that the replicas of a rollout which had only just ended have lasted.
    let is_unheard = now["reason"].as_str().is_some_and(|it| it.contains("has not said how task"));
    match then {
        _ if place.ends_with(".rollout") && then["state"] == "complete" && is_unheard => {
            assert_eq!(then["version"], now["version"], "{place}");
        }
        Value::Object(fields) => fields
            .iter()
            .for_each(|(name, value)| assert_kept(value, &now[name], &format!("{place}.{name}"))),
        Value::Array(items) => (0..)
            .zip(items)
            .for_each(|(at, item)| assert_kept(item, &now[at], &format!("{place}[{at}]"))),
        // The archive spells 32.0 as 32.
        Value::Number(number) => assert_eq!(number.as_f64(), now.as_f64(), "{place}"),
        _ => assert_eq!(then, now, "{place}"),
    }
}

fn unpack(archive: &Path) -> tempfile::TempDir {
    let stored = tempfile::tempdir().unwrap();
    let unpacked = Command::new("tar").arg("-xzf").arg(archive).current_dir(&stored).status();
    assert!(unpacked.unwrap().success());
    stored
}

/// `first` holds the flags of a run that prepares the data folder, if one is needed.
fn serve(stored: &Path, folder: &str, first: &[&str]) -> (Child, [TcpSocket; 3], Api) {
    let ports = [(); 3].map(|()| common::hold_a_port());
    let [api, peer, feed] = ports.each_ref().map(|port| port.local_addr().unwrap().to_string());
    let server = || {
        let mut server = Command::new(common::PROGRAM);
        server.args([
            "server", "--name", "server-1", "--api", &api, "--peer", &peer, "--feed", &feed,
        ]);
        // Its settings may have named a server that never joined.
        server.args(["--join", "127.0.0.1:1"]);
        server.arg("--data-dir").arg(stored.join(folder));
        server
    };
    if !first.is_empty() {
        // Another test may be listening at the address that the stored server had.
        assert!(
            server()
                .args(first)
                .arg("--stop-old-servers")
                .current_dir(stored)
                .status()
                .unwrap()
                .success()
        );
    }
    let server = tokio::process::Command::from(server()).kill_on_drop(true).spawn().unwrap();

    let token = fs::read_to_string(stored.join("token")).unwrap();
    (server, ports, Api::new(format!("http://{api}"), None, &token))
}

/// A server of release 0.6 or later that restarts would wait to hear from it.
async fn give_up_the_relay(api: &Api) {
    api.until(200, "POST /v1/revocations", r#"{"role": "relay", "name": "relay-1"}"#).await;
}

/// The archives of releases since 0.5 have the windows that their server showed.
async fn assert_has_history(stored: &Path, api: &Api) {
    let Ok(answers) = fs::read(stored.join("history.json")) else { return };
    for (path, then) in serde_json::from_slice::<Value>(&answers).unwrap().as_object().unwrap() {
        let (line, first) = (format!("GET {path}"), &then["windows"][0]);
        assert!(first["count"].as_u64() > Some(0));
        // A server does not show what is dated after its own clock.
        if first["start"].as_u64().unwrap() + 60 < tailbound_transport::clock::wall().0 / 1000 {
            let imported = async || {
                let now = api.until(200, &line, "").await;
                (now["windows"][0]["count"] == first["count"]).then_some(now)
            };
            assert_kept(then, &common::eventually("the history", imported).await, path);
        }
    }
}

async fn assert_opens_whole(stored: &Path, folder: &str, first: &[&str]) {
    let (_server, _ports, api) = serve(stored, folder, first);
    if first.is_empty() && stored.join("history.json").exists() {
        give_up_the_relay(&api).await;
    }
    if !first.is_empty() {
        // No relay is left to say which tokens were revoked.
        let admin = fs::read_to_string(stored.join(folder).join("admin.token")).unwrap();
        api.token(admin.trim()).until(200, "POST /v1/cluster/resume-tokens", "").await;
    }
    if !first.is_empty() {
        let tokens = api.until(200, "GET /v1/tokens", "").await;
        let names =
            tokens["tokens"].as_array().unwrap().iter().filter_map(|it| it["name"].as_str());
        // The stored cluster has been recovered before, in an earlier epoch.
        let known = fs::read_to_string(stored.join("answers.json")).unwrap();
        let is_new = |name: &&str| name.starts_with("restore-") && !known.contains(name);
        let new = Vec::from_iter(names.filter(is_new));
        api.expect(200, &format!("DELETE /v1/tokens/{}", new[0]), "").await;
    }
    let mut answers: Value =
        serde_json::from_slice(&fs::read(stored.join("answers.json")).unwrap()).unwrap();
    // After a restore a host is drained only once it has reported, and none runs here.
    for host in answers["/v1/hosts"]["hosts"].as_array_mut().unwrap() {
        if host["state"] == "drained" && !first.is_empty() {
            host["state"] = "draining".into();
        }
    }
    // A restore also holds every volume that is in use, until an operator resumes, and makes unused ones plain spares.
    let is_resumed = answers.get("/v1/volumes").is_some_and(|it| it["awaits_resume"] == false);
    if !first.is_empty() && is_resumed {
        answers["/v1/volumes"]["awaits_resume"] = true.into();
        for volume in answers["/v1/volumes"]["volumes"].as_array_mut().unwrap() {
            volume["held"] = (volume["state"] == "in_use").into();
            volume["unused"] = false.into();
        }
    }
    for (path, then) in answers.as_object().unwrap() {
        assert_kept(then, &api.until(200, &format!("GET {path}"), "").await, path);
    }
    if first != RESTORE {
        assert_has_history(stored, &api).await;
    }
    let keyed = api.header("Idempotency-Key", "stored");
    let replayed =
        keyed.until(200, "PUT /v1/jobs/cache", r#"{"command": ["cache"], "class": "reserved"}"#);
    assert_eq!(replayed.await["changed"], true, "the first outcome is repeated");
    api.expect(200, "PUT /v1/jobs/new", r#"{"command": ["true"], "tasks": 1}"#).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stored_folder_and_backup_opens_whole() {
    let archives = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/server/stored");
    let archives: Vec<_> =
        fs::read_dir(archives).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let stored = unpack(&archive);
        let copy =
            Command::new("cp").args(["-a", "data", "recovered"]).current_dir(&stored).status();
        assert!(copy.unwrap().success());
        assert_opens_whole(stored.path(), "data", &[]).await;
        assert_opens_whole(stored.path(), "recovered", &["--recover"]).await;
        assert_opens_whole(stored.path(), "restored", RESTORE).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_moves_to_a_restored_server_whenever_it_is_copied() {
    for (release, history) in [("0.5.0", "history.redb"), ("0.6.0", "history")] {
        for starts_before_the_copy in [0, 1] {
            let archive = format!("tests/server/stored/release-{release}.tar.gz");
            let stored = unpack(&Path::new(env!("CARGO_MANIFEST_DIR")).join(archive));
            let (stored, new) = (stored.path(), stored.path().join("new"));
            fs::create_dir(&new).unwrap();
            let copy = || {
                let from = stored.join("data").join(history);
                assert!(
                    Command::new("cp").arg("-a").arg(from).arg(&new).status().unwrap().success()
                );
            };
            if starts_before_the_copy == 0 {
                copy();
            }
            let (mut server, mut _ports, mut api) = serve(stored, "new", RESTORE);
            let admin = fs::read_to_string(new.join("admin.token")).unwrap();
            api.token(admin.trim()).until(200, "POST /v1/cluster/resume-tokens", "").await;
            if starts_before_the_copy == 1 {
                api.until(200, "GET /v1/report", "").await;
                server.kill().await.unwrap();
                copy();
                (server, _ports, api) = serve(stored, "new", &[]);
                give_up_the_relay(&api).await;
            }
            assert_has_history(stored, &api).await;
            server.kill().await.unwrap();
        }
    }
}

/// `scripts/store-stopped-job` makes the archive.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_of_which_only_a_record_is_left_still_has_its_latency() {
    let stored =
        unpack(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/server/stopped-job.tar.gz"));
    let report: Value =
        serde_json::from_slice(&fs::read(stored.path().join("report.json")).unwrap()).unwrap();
    let (_server, _ports, api) = serve(stored.path(), "data", &[]);
    api.until(200, "GET /v1/jobs/web", "").await;
    let line = format!("GET /v1/jobs/web/latency?from={}&to={}", report["from"], report["to"]);
    let answer = api.until(200, &line, "").await;
    let counts = answer["windows"].as_array().unwrap().iter().map(|it| it["count"].as_u64());
    // A server does not show what is dated after its own clock.
    if report["to"].as_u64() < Some(tailbound_transport::clock::wall().0 / 1000) {
        assert_eq!(counts.sum::<Option<u64>>(), report["promises"][0]["requests"].as_u64());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_is_not_reported_for_the_time_before_a_release_that_metered_it() {
    let stored =
        unpack(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/server/stopped-job.tar.gz"));
    let (_server, _ports, api) = serve(stored.path(), "data", &[]);
    let first = &api.until(200, "GET /v1/events?job=web&limit=1", "").await["events"][0];
    let from = api.get("/v1/usage?from=1").await["from"].as_f64();
    assert!(from.unwrap() > first["time"].as_f64().unwrap(), "{from:?} {first}");

    let new = crate::hollow_cluster(1, 1).await;
    let api = Api::of(&new, "server-1");
    api.until(200, "PUT /v1/jobs/web", crate::http::SERVICE).await;
    assert_eq!(api.get("/v1/usage?from=1").await["from"], 1.0);
}
