//! Servers that have lost their certificate, or their whole disk.

use std::fs;

use tailbound_transport::Role;

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
    job_names,
    membership::wait_for_voters,
    old_disks::{copy, health_when},
    revocation::enrol_again,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_server_under_a_name_that_was_once_removed_can_renew_a_lost_certificate() {
    let mut cluster = hollow_cluster(3, 1).await;
    let [api, third] = ["server-1", "server-3"].map(|server| Api::of(&cluster, server));
    cluster.wipe("server-3").unwrap();
    api.until(200, "DELETE /v1/cluster/members/server-3", "").await;
    enrol_again(&mut cluster, &api, Role::Server, "server-3").await;
    wait_for_voters(&api, 3).await;
    let data = cluster.node("server-3").data_dir.clone();
    let has_key = async || data.join("authority.key").exists().then_some(());
    common::eventually("its copy of the authority", has_key).await;
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;
    assert_eq!(job_names(&third).await, ["web"]);

    cluster.kill("server-3").unwrap();
    fs::remove_dir_all(data.join("tls")).unwrap();
    cluster.restart("server-3").unwrap();
    assert_eq!(job_names(&third).await, ["web"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn root_does_not_restore_into_the_folder_of_another_users_server() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let mut cluster = hollow_cluster(1, 1).await;
    let (data, backup) = (cluster.node("server-1").data_dir.clone(), cluster.dir().join("backup"));
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    cluster.kill("server-1").unwrap();
    std::os::unix::fs::chown(&data, Some(4711), None).unwrap();
    for owner in [4711, 0] {
        std::os::unix::fs::chown(data.join("tls/ca.crt"), Some(owner), None).unwrap();
        for flags in [&["--restore", backup.to_str().unwrap()][..], &["--recover"]] {
            let output = common::run_offline(&cluster, "server-1", flags);
            let is_told = String::from_utf8_lossy(&output.stderr).contains("belongs to user 4711");
            assert_eq!((output.status.success(), is_told), (owner == 0, owner != 0), "{output:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn root_makes_no_data_folder_inside_another_users_folder() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let mut cluster = hollow_cluster(1, 1).await;
    let (home, backup) = (cluster.dir().join("home"), cluster.dir().join("backup"));
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    cluster.kill("server-1").unwrap();
    fs::create_dir(&home).unwrap();
    for owner in [4711, 0] {
        std::os::unix::fs::chown(&home, Some(owner), None).unwrap();
        let output = std::process::Command::new(&cluster.node("server-1").argv[0])
            .args(["snapshot", "restore", backup.to_str().unwrap(), "--keep-authority"])
            .args(["--data-dir", "new/data", "--advertise", "127.0.0.1"])
            .current_dir(&home)
            .output()
            .unwrap();
        let is_told = String::from_utf8_lossy(&output.stderr).contains("belongs to user 4711");
        assert_eq!((output.status.success(), is_told), (owner == 0, owner != 0), "{output:?}");
        assert_eq!(home.join("new").exists(), owner == 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_authority_that_was_cut_short_must_be_repeated() {
    let mut cluster = hollow_cluster(1, 1).await;
    let (tls, old) = (cluster.node("server-1").data_dir.join("tls"), cluster.dir().join("old"));
    cluster.kill("server-1").unwrap();
    copy(&tls, &old);
    assert!(
        common::run_offline(&cluster, "server-1", &["--recover", "--new-authority"])
            .status
            .success()
    );
    copy(&old, &tls);
    cluster.restart("server-1").unwrap();
    let refuses = async || cluster.log("server-1").contains("run that command again").then_some(());
    common::eventually("it to refuse to start", refuses).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_bring_a_replaced_authority_back() {
    let mut cluster = hollow_cluster(1, 1).await;
    let (backup, ca) =
        (cluster.dir().join("backup"), cluster.node("server-1").data_dir.join("ca.pem"));
    fs::write(&backup, cluster.client().snapshot().await.unwrap()).unwrap();
    cluster.kill("server-1").unwrap();
    let run = |flags: &[&str]| {
        let output = common::run_offline(&cluster, "server-1", flags);
        println!("{output:?}");
        (output.status.success(), fs::read_to_string(&ca).unwrap())
    };
    let (backup, retired) = (backup.to_str().unwrap(), fs::read_to_string(&ca).unwrap());
    let (_, present) = run(&["--recover", "--new-authority"]);
    assert_ne!(present, retired);
    fs::remove_file(cluster.dir().join("join-tokens/server-1")).unwrap();
    assert_eq!(run(&["--restore", backup]), (false, present));
    let (succeeded, next) = run(&["--restore", backup, "--new-authority"]);
    assert!(succeeded && next != retired);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rescue_token_gets_a_member_its_join_token_while_the_others_wait_for_it() {
    let mut cluster = hollow_cluster(3, 1).await;
    let api = Api::of(&cluster, "server-1");
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;
    ["server-1", "server-2"].iter().for_each(|server| cluster.kill(server).unwrap());
    cluster.wipe("server-3").unwrap();
    ["server-1", "server-2"].iter().for_each(|server| cluster.restart(server).unwrap());
    health_when(&api, "hold", "must hear from server-3").await;

    let rescue = common::run_offline(&cluster, "server-1", &["--rescue-token"]).stdout;
    let rescuer = api.token(String::from_utf8(rescue).unwrap().trim());
    let ask = async |api: &Api, role: &str, name: &str| {
        let body = format!(r#"{{"role": "{role}", "name": "{name}"}}"#);
        api.call("POST /v1/join-tokens", &body).await.status
    };
    assert_eq!(ask(&api, "server", "server-3").await, 503, "its token may have been revoked");
    assert_eq!(ask(&rescuer, "server", "server-4").await, 503);
    assert_eq!(ask(&rescuer, "agent", "server-3").await, 503);
    enrol_again(&mut cluster, &rescuer, Role::Server, "server-3").await;
    assert_eq!(job_names(&api).await, ["web"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_holds_nothing_that_a_token_comes_from_and_a_new_authority_voids_the_token() {
    let mut cluster = hollow_cluster(1, 1).await;
    let (admin, key) = (cluster.target().token.expose().to_owned(), "the-idempotency-key");
    let api = Api::of(&cluster, "server-1");
    let new = r#"{"name": "ci", "role": "admin"}"#;
    let made = api.header("idempotency-key", key).expect(200, "POST /v1/tokens", new).await;
    let made = made["token"].as_str().unwrap();
    let backup = cluster.client().snapshot().await.unwrap();
    let backup = String::from_utf8_lossy(&backup);
    assert!(backup.contains("PRIVATE KEY"), "the search sees what the backup holds");
    assert!([&admin, key, made].iter().all(|text| !backup.contains(text)));
    // Knowing the key and the request is not enough either.
    let repeat = api.token(made).header("idempotency-key", key).call("POST /v1/tokens", new).await;
    assert!(!repeat.body.to_string().contains(made), "{repeat:?}");

    cluster.kill("server-1").unwrap();
    let recovered = common::run_offline(&cluster, "server-1", &["--recover", "--new-authority"]);
    assert!(recovered.status.success(), "{recovered:?}");
    std::fs::remove_file(cluster.dir().join("join-tokens/server-1")).unwrap();
    cluster.restart("server-1").unwrap();
    api.token(made).until(401, "GET /v1/jobs", "").await;
}
