//! The pages that count hosts.

use serde_json::json;
use tailbound_devcluster::Config;

use super::browser;
use crate::common;

#[tokio::test(flavor = "multi_thread")]
async fn it_forecasts_hosts_and_shows_savings() {
    let cluster = common::start(Config { hollow: 5, ..common::small_config(0) }).await;
    let web = "name = 'web'\ncommand = ['x']\nclass = 'reserved'\nreplace = 'start-first'\ncpu = 20\nreplicas = 3";
    common::submit(&cluster, web).await;
    let url = cluster.node("server-1").api.as_ref().unwrap();
    let mut browser = browser(&cluster, url, "/");
    browser.shows("Other jobs").await;
    browser.follow("header", "Forecast").await;
    browser.shows("1 host to spare").await;

    // A refresh of the page must not take what is being typed.
    browser.value("document.querySelector('[name=remove]').focus()");
    browser.call("Input.insertText", json!({"text": "2"}));
    let updated = browser.value("document.querySelector('#status').innerText");
    browser.until(&format!("document.querySelector('#status').innerText != {updated}")).await;
    browser.value("document.querySelector('form').requestSubmit()");
    browser.shows("Add 1 host").await;
    browser.shows("web would have no room for 1 replica of 20 cores").await;
    let widths =
        "[...document.querySelector('[aria-label=\"The hosts\"]').querySelectorAll('rect')]";
    assert_eq!(
        browser.value(&format!(
            "{widths}.map((it) => Math.round(parseFloat(it.getAttribute('width'))))"
        )),
        json!([50, 17, 33])
    );

    browser.open(&format!("{url}/#/forecast?lose=<img src=x>"));
    browser.shows("no host matches `<img src=x>`").await;
    browser.until("document.querySelector('[name=lose]') && !document.querySelector('img')").await;

    let is_on_record = async || {
        let savings = cluster.client().report(Default::default()).await.ok()?.savings?;
        (savings.service_pool_hosts == 2).then_some(())
    };
    common::eventually("the hosts' use to be logged", is_on_record).await;
    browser.follow("header", "Savings").await;
    browser.shows("2 for services and 0 for batch work. The cell had 5, so it saved none.").await;

    let phone = json!({"width": 390, "height": 844, "deviceScaleFactor": 2, "mobile": true});
    browser.call("Emulation.setDeviceMetricsOverride", phone);
    for (page, text) in [("forecast?remove=2", "Add 1 host"), ("savings", "Teams, on average")] {
        browser.open(&format!("{url}/#/{page}"));
        browser.shows(text).await;
        let wide =
            "[...document.querySelectorAll('html, section')].some((it) => it.scrollWidth > 390)";
        assert_eq!(browser.value(wide), false, "{page}");
    }
}
