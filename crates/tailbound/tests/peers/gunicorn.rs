//! A real gunicorn worker whose requests wait in the accept queue has fast spans, and is still not
//! shown as holding.

use std::time::Duration;

use tailbound_client::api::LatencyQuery;
use tailbound_model::{PromiseState, Quantile, Target};
use tailbound_workloads::load::{Client, Plan};

use crate::{common, python};

const TARGET: Target = Target { quantile: Quantile::P99, latency: Duration::from_millis(500) };

#[tokio::test(flavor = "multi_thread")]
async fn a_full_accept_queue_breaks_the_promise_although_every_span_is_fast() {
    let folder = python::install("wsgi_service.py");
    let (python, path) = (python::PYTHON, folder.path().display());
    let cluster = common::start(common::small_config(1)).await;
    let job = format!(
        r#"name = "shop"
           command = ["{python}", "-m", "gunicorn", "--bind", "127.0.0.1:${{PORT}}", "wsgi_service:app"]
           env = {{ PYTHONPATH = "{path}:{path}/packages" }}
           promise = "p99 under 500 ms at 100 requests per second""#
    );
    common::submit(&cluster, &job).await;
    let task = common::ready_tasks(&cluster, "shop", 1).await.remove(0);
    let endpoints = vec![task.address.unwrap().parse().unwrap()];
    let state = async || cluster.client().job("shop").await.ok()?.summary.promise_state;
    let becomes = async |wanted| (state().await? == wanted).then_some(());

    let light = Client::start(Plan::steady(10.0, vec![TARGET]), endpoints.clone());
    common::eventually("the promise to hold", async || becomes(PromiseState::Holding).await).await;
    drop(light.finish());

    // One worker serves 50 requests a second at most.
    let heavy = Client::start(Plan::steady(80.0, vec![TARGET]), endpoints);
    let sustained = async || {
        (heavy.windows().iter().rev().take_while(|window| window.is_breach()).count() >= 4)
            .then_some(())
    };
    common::eventually("the client to see a sustained breach", sustained).await;
    for _ in 0..20 {
        assert_ne!(state().await, Some(PromiseState::Holding));
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    common::eventually("the promise to break", async || becomes(PromiseState::Broken).await).await;
    let windows = cluster.client().latency("shop", LatencyQuery::default()).await.unwrap();
    assert!(windows.iter().any(|window| window.count > 0));
    assert!(windows.iter().all(|window| window.targets.iter().all(|target| target.over == 0)));
}
