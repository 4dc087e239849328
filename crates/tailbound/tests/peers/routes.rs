//! Finding what broke a promise: `routes`, `why`, `top` and the agents' metrics.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use tailbound_client::api::{JobUsage, RouteList, Task};
use tailbound_devcluster::Cluster;

use crate::common::{self, eventually};

pub fn shop(more: &str) -> String {
    let program = include_str!("python/routed_shop.py");
    format!(
        "name = 'shop'\ncommand = ['/usr/bin/python3', '-c', '''{program}''']\nreplicas = 2\ncpu = 0.1\n\
         promise = 'p99 under 500 ms at 100 rps'\nwarmup = '0s'\nready = {{ http = '/ready' }}\n{more}"
    )
}

fn get(address: &str, path: &str) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut answer).unwrap();
    answer
}

/// Sends each replica ten quick requests and an odd one, and the first replica a slow one.
pub fn browse(tasks: &[Task]) {
    for address in tasks.iter().filter_map(|it| it.address.as_ref()) {
        (0..10).for_each(|id| drop(get(address, &format!("/items/{id}?key=secret"))));
        get(address, "/<img>\"x\\");
    }
    get(tasks[0].address.as_ref().unwrap(), "/search?q=secret");
}

fn run(cluster: &Cluster, line: &str) -> String {
    let output = cluster.command().args(line.split(' ')).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn routes(cluster: &Cluster, flags: &str) -> RouteList {
    serde_json::from_str(&run(cluster, &format!("routes shop --json{flags}"))).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slow_route_and_its_replica_are_named_and_a_silent_host_is_unknown() {
    let mut cluster = common::start(common::small_config(2)).await;
    common::submit(&cluster, &shop("")).await;
    let tasks = common::ready_tasks(&cluster, "shop", 2).await;
    let (replica, mut rounds) = (format!("task {} has 100% of the late", tasks[0].id), 0);
    eventually("the culprits", async || {
        browse(&tasks);
        rounds += 1;
        let why = run(&cluster, "why shop");
        (why.contains("route GET /search has 100% of the late") && why.contains(&replica))
            .then_some(())
    })
    .await;
    let list = eventually("every request to be counted once", async || {
        let list = routes(&cluster, " --since 10m");
        list.routes.iter().map(|it| it.count).eq([rounds, 20 * rounds, 2 * rounds]).then_some(list)
    })
    .await;
    let (slow, quick) = (&list.routes[0], &list.routes[1]);
    assert_eq!(
        (&*quick.route, slow.late, slow.share_of_misses, list.coverage),
        ("GET /items/:id", rounds, Some(1.0), 1.0)
    );
    assert!(slow.p99_ms > Some(590.0) && quick.rate > slow.rate);
    let of_second = run(&cluster, &format!("routes shop --version 1 --task {}", tasks[1].id));
    assert!(of_second.contains("GET /items/:id") && !of_second.contains("search"), "{of_second}");
    assert!(run(&cluster, "routes shop --since 1h").contains("900 seconds"));

    cluster.kill("host-1").unwrap();
    let partial = routes(&cluster, "");
    assert_eq!((partial.answered, partial.coverage), (1, 0.5));
    assert!(run(&cluster, "top shop").contains("the use of 1 task is unknown"));
    let usage: JobUsage = serde_json::from_str(&run(&cluster, "top shop --json")).unwrap();
    for task in usage.tasks {
        let is_known = task.cpu_used.is_some() && task.memory_used > Some(60 << 20);
        assert_eq!(is_known, task.host.as_str() == "host-2", "{task:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agents_metrics_have_each_task_and_route() {
    let cluster = common::start(common::small_config(1)).await;
    let url = cluster.node("host-1").metrics.as_ref().unwrap();
    let metrics = url.split('/').nth(2).unwrap();
    common::submit(&cluster, &shop("")).await;
    let tasks = common::ready_tasks(&cluster, "shop", 2).await;
    let page = eventually("the metrics", async || {
        browse(&tasks);
        Some(get(metrics, "/metrics"))
            .filter(|it| it.contains("route=\"GET /<img>\u{fffd}x\u{fffd}\"}"))
    })
    .await;
    for name in ["cpu_seconds_total", "memory_bytes", "restarts_total"] {
        assert!(page.contains(&format!("tailbound_agent_task_{name}{{service=\"shop\"")), "{page}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_service_that_is_measured_by_spans_has_their_routes() {
    let cluster = common::start(common::small_config(1)).await;
    let job = "name = 'shop'\ncommand = ['$TAILBOUND', 'lab', 'service']\nmeasure = 'spans'\n\
               promise = 'p99 under 1 s at 10 rps'\nready = { http = '/ready' }";
    common::submit(&cluster, job).await;
    browse(&common::ready_tasks(&cluster, "shop", 1).await);
    eventually("the spans' route", async || {
        let counts = routes(&cluster, "").routes.into_iter().map(|it| (it.route, it.count));
        counts.eq([("GET /key/{key}".to_owned(), 12)]).then_some(())
    })
    .await;
}
