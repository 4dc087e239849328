//! Replacing servers, backups, and recovery from a lost quorum.

use std::fs;

use tailbound_transport::Role;

use crate::{
    common::{self, run_offline},
    hollow_cluster,
    http::{Api, SERVICE},
    job_names, ranked_servers,
    revocation::enrol_again,
};

pub async fn wait_for_voters(api: &Api, count: usize) {
    common::eventually(&format!("{count} voters"), async || {
        let answer = api.call("GET /v1/cluster", "").await.body;
        let members = answer["members"].as_array()?;
        (members.len() == count && members.iter().all(|it| it["voter"] == true)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_replaced_without_losing_a_job() {
    let mut cluster = hollow_cluster(3, 2).await;
    let servers = ranked_servers(&cluster).await;
    let api = Api::of(&cluster, &servers[1]);
    api.expect(200, "PUT /v1/jobs/web", SERVICE).await;

    api.expect(404, "DELETE /v1/cluster/members/server-9", "").await;
    cluster.wipe(&servers[0]).unwrap();
    api.until(200, &format!("DELETE /v1/cluster/members/{}", servers[0]), "").await;
    wait_for_voters(&api, 2).await;
    enrol_again(&mut cluster, &api, Role::Server, &servers[0]).await;
    wait_for_voters(&api, 3).await;

    let newcomer = Api::of(&cluster, &servers[0]);
    assert_eq!(job_names(&newcomer).await, ["web"]);
    cluster.kill(&servers[1]).unwrap();
    newcomer.until(200, "PUT /v1/jobs/later", SERVICE).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_asked_to_remove_itself_has_its_successor_do_it() {
    let cluster = hollow_cluster(3, 1).await;
    let servers = ranked_servers(&cluster).await;
    let removal = format!("DELETE /v1/cluster/members/{}", servers[0]);
    Api::of(&cluster, &servers[0]).expect(200, &removal, "").await;
    wait_for_voters(&Api::of(&cluster, &servers[1]), 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_that_also_empties_one_disk_loses_nothing() {
    let mut cluster = hollow_cluster(3, 2).await;
    let servers = ranked_servers(&cluster).await;
    let api = Api::of(&cluster, &servers[0]);
    api.expect(200, "PUT /v1/jobs/web", SERVICE).await;
    for server in &servers {
        assert_eq!(job_names(&Api::of(&cluster, server)).await, ["web"]);
    }

    servers.iter().for_each(|server| cluster.kill(server).unwrap());
    cluster.wipe(&servers[0]).unwrap();
    servers.iter().for_each(|server| cluster.restart(server).unwrap());

    api.until(200, "PUT /v1/jobs/later", SERVICE).await;
    assert_eq!(job_names(&api).await, ["later", "web"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_brings_back_a_cluster_whose_servers_are_all_gone() {
    let mut cluster = hollow_cluster(3, 2).await;
    let (api, servers) = (Api::of(&cluster, "server-2"), ranked_servers(&cluster).await);
    api.expect(200, "PUT /v1/jobs/kept", SERVICE).await;
    let tasks = common::ready_tasks(&cluster, "kept", 1).await;
    let mut backup = cluster.client().snapshot().await.unwrap().to_vec();
    api.expect(200, "PUT /v1/jobs/too-late", SERVICE).await;
    servers.iter().for_each(|server| cluster.wipe(server).unwrap());

    let path = cluster.dir().join("backup");
    let mut restore = |flipped_bit: u8| {
        let middle = backup.len() / 2;
        backup[middle] ^= flipped_bit;
        fs::write(&path, &backup).unwrap();
        backup[middle] ^= flipped_bit;
        run_offline(
            &cluster,
            "server-2",
            &["--restore", path.to_str().unwrap(), "--keep-authority"],
        )
    };
    assert!(String::from_utf8_lossy(&restore(1).stderr).contains("damaged"));
    let restored = restore(0);
    assert!(restored.status.success(), "{restored:?}");
    servers.iter().for_each(|server| cluster.restart(server).unwrap());

    wait_for_voters(&api, 3).await;
    assert_eq!(job_names(&api).await, ["kept"]);
    api.until(200, "PUT /v1/jobs/new", SERVICE).await;
    common::ready_tasks(&cluster, "new", 1).await;
    assert_eq!(common::ready_tasks(&cluster, "kept", 1).await, tasks);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_survivor_is_recovered_and_fences_the_old_servers() {
    let mut cluster = hollow_cluster(3, 2).await;
    let [api, old] = ["server-1", "server-2"].map(|server| Api::of(&cluster, server));
    api.expect(200, "PUT /v1/jobs/web", SERVICE).await;
    assert_eq!(job_names(&api).await, ["web"]);
    cluster.kill("server-1").unwrap();
    let refused = run_offline(&cluster, "server-1", &["--recover"]);
    assert!(String::from_utf8_lossy(&refused.stderr).contains("is still running"), "{refused:?}");
    ["server-2", "server-3"].iter().for_each(|server| cluster.kill(server).unwrap());

    let recovered = run_offline(&cluster, "server-1", &["--recover", "--servers", "1"]);
    assert!(recovered.status.success(), "{recovered:?}");
    cluster.restart("server-1").unwrap();
    api.until(200, "PUT /v1/jobs/later", SERVICE).await;
    assert_eq!(job_names(&api).await, ["later", "web"]);

    ["server-2", "server-3"].iter().for_each(|server| cluster.restart(server).unwrap());
    common::eventually("the old server to stand down", async || {
        let health = old.call("GET /v1/health", "").await.body;
        health["hold"].as_str()?.contains("replaced by a restore").then_some(())
    })
    .await;
    assert_eq!(old.call("PUT /v1/jobs/split", SERVICE).await.status, 503);
}
