//! A job's routes, versions and callers, and the small things that help to get there.

use tailbound_devcluster::Config;
use tailbound_workloads::load::{Client, Plan};

use super::browser;
use crate::{
    common,
    routes::{browse, shop},
};

fn section_has(name: &str, pattern: &str) -> String {
    format!("/{pattern}/.test(document.querySelector('section[data-key^={name}]').innerText)")
}

#[tokio::test(flavor = "multi_thread")]
async fn it_shows_the_slow_route_the_callers_view_and_a_canary() {
    let cluster = common::start(Config { gateways: 1, ..common::small_config(2) }).await;
    let fields = "expose = { host = '127.0.0.1' }\ncanary = {}";
    common::submit(&cluster, &shop(fields)).await;
    let tasks = common::ready_tasks(&cluster, "shop", 2).await;
    let url = cluster.node("server-1").api.as_ref().unwrap();
    let mut browser = browser(&cluster, url, "/job/shop");
    common::submit(&cluster, &shop(&format!("{fields}\nenv.BUILD = '<img>'"))).await;
    let plan = Plan { host: "127.0.0.1".into(), ..Plan::steady(40.0, Vec::new()) };
    let _load = Client::start(plan, vec![cluster.node("gateway-1").http.unwrap()]);
    browser.until(&section_has("Rollout", r"2 \(canary\)\s+[1-9][^]*1 \(old\)\s+[1-9]")).await;
    browser.until(&section_has("Versions", r#"canary\s+1\s+env.BUILD = "<img>""#)).await;
    browser.until("document.querySelector('.mark').innerText.startsWith('canary')").await;
    cluster.client().rollback("shop", None).await.unwrap();

    let is_first = section_has("Routes", r"misses\s+GET \/search.*100%[^]*GET \/<img>");
    let has_breach = format!("{is_first} && !!document.querySelector('[data-label=Began] a')");
    common::eventually("the slow route", async || {
        browse(&tasks);
        (browser.value(&has_breach) == true).then_some(())
    })
    .await;
    browser.until(&section_has("Versions", r"rollback to 1[^]*abandoned")).await;
    assert_eq!(browser.value("document.querySelectorAll('img').length"), 0);
    browser.follow("section[data-key=Latency]", "Callers").await;
    browser.until(&section_has("Latency", r"p99 of routed requests: last \d")).await;

    browser.value("scrollTo(0, 99999), document.querySelector('[data-label=Began] a').click()");
    browser.until("Math.abs(document.querySelector('[data-key=Latency]').getBoundingClientRect().y) < 200").await;
    browser.open(&format!("{url}/#/"));
    browser.follow("[data-label=Evidence]", "host-").await;
    browser.shows("quarter of an hour").await;
    browser.open(&format!("{url}/#/?find=host%3Dhost-2"));
    browser.until(&section_has("Hosts", "host-2")).await;
    browser.open(&format!("{url}/#/?token=wrong"));
    browser.until("document.activeElement.type == 'password'").await;
}
