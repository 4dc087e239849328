//! A promise reaches the reserved task that it has a connection to, with nothing declared.

use std::{net::SocketAddr, time::Duration};

use tailbound_client::api::WhyQuery;
use tailbound_devcluster::{Cluster, Config};
use tailbound_model::TaskState;
use tailbound_workloads::{
    load::{Client, Plan},
    service::set_delay,
};

use crate::{
    common::{self, eventually},
    support::{Hog, ready_task, task_in},
};

const DB: &str = r#"
    name = "db"
    class = "reserved"
    command = ["$TAILBOUND", "lab", "service"]
    cpu = 0.2
    ready = { http = "/ready" }
    require = { host = "host-2" }
"#;

/// Waits for `text` in what `why` says of a job, events included.
async fn until_why_says(cluster: &Cluster, job: &str, text: &str) {
    eventually(&format!("{text:?} in the why of {job}"), async || {
        let why = cluster.client().why(job, WhyQuery::default()).await.ok()?;
        format!("{why:?}").contains(text).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_host_of_a_dependency_acts_on_its_slowness_after_the_leader_has_changed() {
    let mut cluster = common::start(Config { hosts: 2, ..common::config() }).await;
    common::submit(&cluster, DB).await;
    let db: SocketAddr = ready_task(&cluster, "db").await.address.unwrap().parse().unwrap();
    let _load = Client::start(Plan::steady(100.0, Vec::new()), vec![db]);
    let script = format!("exec 3<>/dev/tcp/{}/{}; exec $TAILBOUND lab service", db.ip(), db.port());
    let front = format!(
        "name = 'front'\ncommand = ['bash', '-c', '{script}']\ncpu = 0.2\n\
         promise = 'p99 under 300 ms at 50 rps'\nrequire = {{ host = 'host-1' }}"
    );
    common::submit(&cluster, &front).await;
    let _hog = Hog::start(&cluster, "cpu = 0.1\nrequire = { host = 'host-2' }").await;
    task_in(&cluster, "hog", TaskState::Running).await;
    until_why_says(&cluster, "front", "it waits for db, which its hosts protect").await;

    let leader = cluster.leader().await.unwrap();
    cluster.kill(&leader).unwrap();
    until_why_says(&cluster, "db", "since front waits for it").await;
    let front = eventually("the job", async || cluster.client().job("front").await.ok()).await;
    assert_eq!(front.waits_for, ["db".parse().unwrap()]);
    set_delay(db, Duration::from_millis(350), None).unwrap();
    until_why_says(&cluster, "hog", "db's tail was at").await;
    let db = cluster.client().job("db").await.unwrap();
    assert_eq!(db.summary.promise_state, None);
}
