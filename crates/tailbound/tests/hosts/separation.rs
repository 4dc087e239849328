//! What keeps a job's secrets from other jobs, from hosts that it did not ask for, and from its log.

use std::fs;

use tailbound_client::api::{NewJoinToken, NodeRole};
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::{Secret, TaskState};
use tailbound_wire::UserNumber;

use crate::{
    common::{self, small_config},
    support::*,
};

#[tokio::test(flavor = "multi_thread")]
async fn two_names_with_the_same_usual_user_get_different_ones_and_keep_them() {
    if !is_root() {
        return;
    }
    let mut seen = std::collections::HashMap::new();
    let clash = |name: String| Some([seen.insert(UserNumber::usual(&name).0, name.clone())?, name]);
    let names = (0..).map(|number| format!("job-{number}")).find_map(clash).unwrap();
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    let mut users = Vec::new();
    for version in 0..2 {
        for name in &names {
            let script = format!("id -u; echo version {version}; exec sleep 600");
            scratch.submit(&cluster, name, &script, "class = 'reserved'\nvolumes = ['data']").await;
            let logs = logs_with(&cluster, name, &format!("version {version}")).await;
            let lines = Vec::from_iter(logs.lines());
            let said = lines.windows(2).find(|pair| pair[1] == format!("version {version}"));
            users.push(said.unwrap()[0].parse::<u64>().unwrap());
        }
    }
    assert_eq!(users[0], 0x7000_0000 + UserNumber::usual(&names[0]).0);
    assert_ne!(users[0], users[1]);
    assert_eq!(users[..2], users[2..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_with_secrets_heeds_only_the_labels_of_a_join_token() {
    let config = Config { agent_args: vec!["--label=tier=payments".into()], ..small_config(1) };
    let (mut cluster, scratch) = (common::start(config).await, Scratch::new());
    cluster.client().set_secret("key", Secret::new("hunter22")).await.unwrap();
    let require = "tasks = 1\nrequire = { tier = 'payments' }";
    scratch.submit(&cluster, "plain", "true", require).await;
    task_in(&cluster, "plain", TaskState::Succeeded).await;

    let with_secret = format!("{require}\nsecrets = {{ KEY = 'key' }}");
    scratch.submit(&cluster, "pay", "true", &with_secret).await;
    settle(&cluster, "host-1", "later").await;
    assert_eq!(cluster.client().job("pay").await.unwrap().summary.counts.queued, 1);

    enrol_again(&mut cluster, "host-1", &[("tier", "payments")]).await;
    task_in(&cluster, "pay", TaskState::Succeeded).await;

    enrol_again(&mut cluster, "host-1", &[]).await;
    scratch.submit(&cluster, "named", "true", &with_secret).await;
    task_in(&cluster, "named", TaskState::Succeeded).await;

    enrol_again(&mut cluster, "host-*", &[]).await;
    settle(&cluster, "host-1", "taken").await;
    scratch.submit(&cluster, "any", "true", &with_secret).await;
    settle(&cluster, "host-1", "last").await;
    assert_eq!(cluster.client().job("any").await.unwrap().summary.counts.queued, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_enrols_again_keeps_the_labels_of_its_earlier_token() {
    let (mut cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    for (name, labels) in [("first", &[("tier", "payments")][..]), ("again", &[])] {
        enrol_again(&mut cluster, "host-1", labels).await;
        settle(&cluster, "host-1", &format!("back-{name}")).await;
        scratch.submit(&cluster, name, "true", "tasks = 1\nrequire = { tier = 'payments' }").await;
        task_in(&cluster, name, TaskState::Succeeded).await;
    }
}

/// Starts `host-1` afresh, with a new token for `name`.
async fn enrol_again(cluster: &mut Cluster, name: &str, labels: &[(&str, &str)]) {
    let labels = labels.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    let name = Some(name.into());
    let wanted = NewJoinToken { role: NodeRole::Agent, name, labels, ttl_seconds: None };
    let issued = cluster.client().create_join_token(&wanted).await.unwrap();
    cluster.wipe("host-1").unwrap();
    fs::write(cluster.dir().join("join-tokens/host-1"), issued.token).unwrap();
    cluster.restart("host-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_secret_that_straddles_a_change_of_keeper_is_masked() {
    let (cluster, scratch) = (common::start(small_config(1)).await, Scratch::new());
    cluster.client().set_secret("key", Secret::new("hunter22")).await.unwrap();
    let script =
        "printf DB=hun; until [ -e $S/go ]; do sleep 0.1; done; echo ter22; exec sleep 600";
    scratch.submit(&cluster, "app", script, "class = 'reserved'\nsecrets = { KEY = 'key' }").await;
    logs_with(&cluster, "app", "DB=").await;
    kill(keeper_of(&ready_task(&cluster, "app").await)).await;
    scratch.touch("go");
    assert_eq!(logs_with(&cluster, "app", "\n").await, "DB=[secret]\n");
}
