//! What a secret leaves on the servers' disks, and where a backup is saved.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use tailbound_devcluster::{Cluster, Config};
use tailbound_model::Secret;

use crate::common::{self, eventually};

const SERVERS: [&str; 3] = ["server-1", "server-2", "server-3"];

fn holds(cluster: &Cluster, server: &str, value: &str) -> bool {
    let mut search = Command::new("grep");
    // It also fails if a file was replaced under it, and is then asked again.
    search.args(["-rqsF", value]).arg(&cluster.node(server).data_dir).status().unwrap().code()
        != Some(1)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_or_replaced_secret_leaves_every_servers_files_even_if_it_was_down() {
    let mut cluster =
        common::start(Config { hosts: 0, hollow: 1, relays: 1, ..common::config() }).await;
    let client = cluster.client().clone();
    for (name, value) in [("a", "deleted-value"), ("b", "replaced-value"), ("c", "kept-value")] {
        client.set_secret(name, Secret::new(value)).await.unwrap();
    }
    let all_hold = |value| SERVERS.iter().all(|server| holds(&cluster, server, value));
    eventually("its replication", async || all_hold("kept-value").then_some(())).await;
    client.delete_secret("a").await.unwrap();
    let none_holds = |cluster: &Cluster, value| SERVERS.iter().all(|it| !holds(cluster, it, value));
    eventually("the deletion", async || none_holds(&cluster, "deleted-value").then_some(())).await;

    // By now the other values are in snapshots too.
    let leader = cluster.leader().await.unwrap();
    let absent = SERVERS.into_iter().find(|server| *server != leader).unwrap();
    cluster.kill(absent).unwrap();
    client.set_secret("b", Secret::new("new-value")).await.unwrap();
    let others = || {
        SERVERS.iter().filter(|it| **it != absent).all(|it| !holds(&cluster, it, "replaced-value"))
    };
    eventually("the replacement", async || others().then_some(())).await;
    cluster.restart(absent).unwrap();
    eventually("the third server", async || none_holds(&cluster, "replaced-value").then_some(()))
        .await;

    SERVERS.iter().for_each(|server| cluster.kill(server).unwrap());
    SERVERS.iter().for_each(|server| cluster.restart(server).unwrap());
    let names = eventually("a leader", async || client.secrets().await.ok()).await.secrets;
    assert!(names.iter().map(|secret| secret.name.as_str()).eq(["b", "c"]));
    assert!(SERVERS.iter().all(|server| holds(&cluster, server, "new-value")));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_is_private_and_goes_through_no_file_that_was_there() {
    let cluster = crate::hollow_cluster(1, 1).await;
    let folder = tempfile::tempdir().unwrap();
    let [backup, other] = ["backup", "backup.new"].map(|name| folder.path().join(name));
    fs::write(&other, "someone's").unwrap();
    let saved = cluster.command().args(["snapshot", "save"]).arg(&backup).output().unwrap();
    assert!(saved.status.success(), "{saved:?}");
    assert_eq!(fs::metadata(backup).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_to_string(other).unwrap(), "someone's");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_never_has_a_name_in_the_servers_folder_and_old_ones_are_removed() {
    let mut cluster = crate::hollow_cluster(1, 1).await;
    let (client, dir) = (cluster.client().clone(), cluster.node("server-1").data_dir.clone());
    let drafts = || {
        let names =
            fs::read_dir(&dir).unwrap().map(|it| it.unwrap().file_name().display().to_string());
        Vec::from_iter(names.filter(|name| name.contains("backup") || name.contains("staging")))
    };
    for number in 0..50 {
        client.set_secret(&format!("s{number}"), Secret::new("x".repeat(60_000))).await.unwrap();
    }
    for _ in 0..3 {
        let client = client.clone();
        let backup = tokio::spawn(async move { client.snapshot().await });
        while !backup.is_finished() {
            assert_eq!(drafts(), [""; 0]);
        }
        assert!(backup.await.unwrap().unwrap().len() > 3_000_000);
    }

    for name in ["backup.partial", ".stagingAb12Cd"] {
        fs::write(dir.join(name), "secrets").unwrap();
    }
    cluster.restart("server-1").unwrap();
    eventually("their removal", async || drafts().is_empty().then_some(())).await;
}
