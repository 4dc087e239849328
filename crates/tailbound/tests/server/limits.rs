//! A server past its stated limits says so, and serves again when the load has gone.

use serde_json::Value;
use tailbound_devcluster::Cluster;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    task::JoinSet,
};

use crate::{
    common, hollow_cluster,
    http::{Api, SERVICE},
};

/// Clients that each send `head`, and again after every answer but a 429, which they yield.
fn crowd(cluster: &Cluster, clients: usize, head: &str) -> JoinSet<String> {
    let address = cluster.node("server-1").api.as_ref().unwrap().replace("http://", "");
    let token = cluster.target().token.expose();
    let request = format!(
        "{head}\r\nHost: test\r\nAuthorization: Bearer {token}\r\nConnection: close\r\n\r\n"
    );
    let client = |(address, request): (String, String)| async move {
        loop {
            let mut answer = String::new();
            let exchange = async {
                let mut stream = TcpStream::connect(&address).await?;
                stream.write_all(request.as_bytes()).await?;
                stream.read_to_string(&mut answer).await
            };
            if exchange.await.is_ok() && answer.starts_with("HTTP/1.1 429") {
                return answer;
            }
        }
    };
    std::iter::repeat_n((address, request), clients).map(client).collect()
}

async fn assert_one_is_refused(crowd: &mut JoinSet<String>, cause: &str) {
    let has_cause = async || {
        std::iter::from_fn(|| crowd.try_join_next()).flatten().find(|it| it.contains(cause))
    };
    let refusal = common::eventually(cause, has_cause).await;
    assert!(refusal.contains("retry-after: ") && refusal.contains("overloaded"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn watchers_leave_room_for_writes_and_too_many_requests_get_429() {
    tailbound_transport::daemon::raise_file_limit().unwrap();
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");

    let mut watchers = crowd(&cluster, 5_001, "GET /v1/events?job=absent&wait=60 HTTP/1.1");
    assert_one_is_refused(&mut watchers, "watchers").await;
    api.until(200, "PUT /v1/jobs/web", SERVICE).await;

    let mut slow_writers =
        crowd(&cluster, 5_100, "PUT /v1/jobs/slow HTTP/1.1\r\nContent-Length: 9");
    assert_one_is_refused(&mut slow_writers, "requests in progress").await;

    drop((watchers, slow_writers));
    api.until(200, "GET /v1/events?job=absent&wait=1", "").await;
    api.until(200, "DELETE /v1/jobs/web", "").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_backup_at_once_gets_429() {
    let cluster = hollow_cluster(1, 1).await;
    let api = Api::of(&cluster, "server-1");
    let refusal = common::eventually("two backups at once", async || {
        let backup = || api.call("GET /v1/cluster/snapshot", "");
        let (first, second) = tokio::join!(backup(), backup());
        [first, second].into_iter().find(|answer| answer.status == 429)
    });
    assert_eq!(refusal.await.body["error"]["code"], "overloaded");
    api.get("/v1/cluster/snapshot").await;
}

fn first_sequence(page: &Value) -> u64 {
    page["events"][0]["sequence"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_gets_410_once_half_a_million_later_events_have_pushed_it_out() {
    let cluster = hollow_cluster(1, 100).await;
    let api = Api::of(&cluster, "server-1");
    let large = r#"{"command": ["serve"], "class": "reserved", "replicas": 10000, "cpu": 0.01, "memory": "16MiB"}"#;
    for round in 0.. {
        if first_sequence(&api.get("/v1/events?limit=1").await) > 1 {
            break;
        }
        assert!(round < 60, "each round adds at least 10,000 events");
        api.until(200, &format!("PUT /v1/jobs/large-{round}"), large).await;
        api.until(200, &format!("DELETE /v1/jobs/large-{round}"), "").await;
    }
    let none_left = async || {
        let tasks = cluster.client().cluster().await.ok()?.tasks;
        (tasks.placed + tasks.running == 0).then_some(())
    };
    common::eventually("the last events", none_left).await;

    let oldest = first_sequence(&api.get("/v1/events?limit=1").await);
    let latest = first_sequence(&api.get("/v1/events?last=1").await);
    assert!(latest - oldest + 1 >= 500_000, "{oldest} to {latest}");
    let kept = api.get(&format!("/v1/events?after={}", oldest - 1)).await;
    assert_eq!(first_sequence(&kept), oldest);
    for after in [0, oldest - 2] {
        let error = &api.expect(410, &format!("GET /v1/events?after={after}"), "").await["error"];
        assert_eq!(error["code"], "cursor_expired");
        assert!(error["message"].as_str().unwrap().contains(&oldest.to_string()), "{error}");
    }
}
