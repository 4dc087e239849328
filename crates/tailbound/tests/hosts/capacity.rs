//! Load tests of real replicas, and the refusals that follow from them.

use tailbound_client::api::{
    CapacityQuery, EventQuery, JobState, LatencyQuery, RolloutState, WatchQuery,
};

use crate::common::{self, eventually, small_config};

fn web(rate: u32, failing: u32) -> String {
    format!(
        "name = 'web'\npromise = 'p99 < 2s at {rate} rps'\ncpu = 0.1\nload_test = {{ http = '/key/1' }}\n\
         command = ['tailbound', 'lab', 'service', '--work', '1ms', '--fail-share', '{failing}']"
    )
}

#[tokio::test]
async fn a_version_is_tested_in_the_room_that_is_free_before_it_takes_traffic() {
    let cluster = common::start(small_config(1)).await;
    let client = cluster.client();
    let rest = client.host("host-1").await.unwrap().budget.cpu - 0.4;
    let neighbour =
        format!("name = 'rest'\nclass = 'reserved'\ncpu = {rest:.2}\ncommand = ['sleep', '600']");
    common::submit(&cluster, &neighbour).await;
    common::submit(&cluster, &web(40, 0)).await;
    let capacity = eventually("the replica to be published", async || {
        let endpoints = client.endpoints("web", WatchQuery::default()).await.ok()?.endpoints;
        let capacity = client.capacity("web", CapacityQuery::default()).await.ok()?;
        assert!(endpoints.is_empty() || capacity.proven_rate.is_some(), "{capacity:?}");
        (!endpoints.is_empty()).then_some(capacity)
    })
    .await;
    assert!(capacity.points.iter().all(|point| point.cpu < Some(0.5)), "{capacity:?}");
    let events = client.events(EventQuery::default()).await.unwrap().events;
    let result = events.iter().find(|event| event.kind == "load_tested").unwrap();
    assert!(result.reason.as_ref().unwrap().contains("other tasks have reserved"), "{result:?}");

    // One long window, as in a report, must expect no more than its seconds do.
    let (from, to) = (events[0].time.floor(), result.time.floor() + 10.0);
    let coverage = async |step: f64| {
        let query = LatencyQuery {
            from: Some(from),
            to: Some(to),
            step: Some(step as u64),
            ..Default::default()
        };
        Vec::from_iter(client.latency("web", query).await.unwrap().iter().map(|it| it.coverage))
    };
    let seconds = eventually("the first seconds to be covered", async || {
        let is_over = tailbound_transport::clock::wall().seconds() > to + 5.0;
        Some(coverage(1.0).await).filter(|seconds| is_over && seconds.ends_with(&[1.0]))
    })
    .await;
    // The second in which the test ended is the first of the last ten, unless it had just closed.
    assert!(seconds.iter().rev().take(10).all(|it| *it == 1.0), "{seconds:?}");
    let (mean, whole) =
        (seconds.iter().sum::<f64>() / seconds.len() as f64, coverage(to - from).await);
    assert!(whole[0] >= mean - 0.1, "{whole:?} for {seconds:?}");

    let greedy = common::job(&cluster, &web(5_000_000, 0));
    let refusal = client.apply(&greedy, None).await.unwrap_err();
    assert!(
        refusal.status() == Some(409) && refusal.to_string().contains("Try a rate of"),
        "{refusal}"
    );
    assert!(client.plan(&greedy).await.unwrap().refusal.unwrap().message.contains("Try a rate of"));
    assert_eq!(client.job("web").await.unwrap().summary.version, 1);
}

#[tokio::test]
async fn a_request_that_fails_ends_the_version_with_its_cause() {
    let cluster = common::start(small_config(1)).await;
    common::submit(&cluster, &web(40, 1)).await;
    let rollout = eventually("the job to stop", async || {
        let job = cluster.client().job("web").await.ok()?;
        job.rollout.filter(|_| job.summary.state == JobState::Stopped)
    })
    .await;
    assert_eq!(rollout.state, RolloutState::Failed);
    assert!(rollout.reason.unwrap().contains("GET /key/1: answered 500"));
}
