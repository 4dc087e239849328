//! The pages show what happened, and say so where they do not know.

use serde_json::json;
use tailbound_client::api::ReportQuery;
use tailbound_devcluster::{Cluster, Config};
use tailbound_workloads::load::{Client, Plan};

use super::{Browser, PROMISE, browser};
use crate::{common, ports};

fn open(cluster: &Cluster, page: &str) -> (Browser, String) {
    let url = cluster.node("server-1").api.clone().unwrap();
    (browser(cluster, &url, page), url)
}

fn says(browser: &mut Browser, text: &str) -> bool {
    browser.value(&format!("document.body.innerText.includes({})", json!(text))) == true
}

#[tokio::test(flavor = "multi_thread")]
async fn a_breach_on_two_hosts_stays_in_view_after_its_target_is_raised() {
    let cluster = common::start(common::small_config(2)).await;
    let job = |target| {
        format!(
            "name = 'slow'\ncommand = ['$TAILBOUND', 'lab', 'service', '--delay', '30ms']\ncpu = 0.2\n\
             promise = 'p99 under {target} at 100 rps'\nreplicas = 2\nspread = 'host'\nwarmup = '1s'"
        )
    };
    common::submit(&cluster, &job("20 ms")).await;
    let tasks = common::ready_tasks(&cluster, "slow", 2).await.into_iter();
    let addresses = tasks.map(|task| task.address.unwrap().parse().unwrap()).collect();
    let _load = Client::start(Plan::steady(40.0, Vec::new()), addresses);
    let (mut browser, url) = open(&cluster, "/job/slow");
    browser.shows("2 of 2 replicas stay over target").await;
    browser.until("document.querySelector('section[data-key^=Breaches] tbody tr')").await;

    browser.until(r"/this period: missed\s.* to slow missed/.test(document.body.innerText)").await;

    common::submit(&cluster, &job("5 s")).await;
    browser.shows("target of 20 ms or 5,000 ms").await;
    let report = cluster.client().report(ReportQuery::default()).await.unwrap().promises.remove(0);
    assert!(report.targets.iter().any(|target| target.missed > 0), "{report:?}");
    for range in [86_400, 2_592_000] {
        browser.open(&format!("{url}/#/job/slow?range={range}"));
        browser
            .until(&format!("document.querySelector('a[aria-current][href*=\"={range}\"]')"))
            .await;
        assert!(says(&mut browser, "late: ") && !says(&mut browser, "None of these"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_seconds_of_the_past_are_not_drawn_with_a_later_target() {
    let cluster = common::start(common::small_config(1)).await;
    let promise = |target| format!("promise = 'p99 under {target} at 1 rps'\nwarmup = '1s'");
    let address = ports::start_oracle(&cluster, &promise("4 s")).await;
    common::eventually("a request to be counted", async || {
        assert!(ports::ask(&address, "0.000000\n"));
        let windows = cluster.client().latency("oracle", Default::default()).await.ok()?;
        windows.iter().any(|window| window.count > 0).then_some(())
    })
    .await;
    let to = tailbound_transport::clock::wall().seconds().ceil();
    ports::start_oracle(&cluster, &promise("5 s")).await;
    let (mut browser, url) = open(&cluster, "/");
    browser.shows("oracle").await;
    browser.open(&format!("{url}/#/job/oracle?range=300&to={to}"));
    browser.shows("target of 4,000 ms; shaded").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failures_that_cannot_be_seen_are_unknown_and_a_silent_host_holds_no_page_up() {
    let cluster = common::start(common::small_config(1)).await;
    let promise = "promise = 'p99 under 5 s at 1 rps'\nwarmup = '1s'";
    let address = ports::start_oracle(&cluster, promise).await;
    let (mut browser, _) = open(&cluster, "/job/oracle");
    common::eventually("unknown failures", async || {
        assert!(ports::ask(&address, "0.000000\n"));
        let is_unknown = browser.value(r"/Failed\s+unknown/.test(document.body.innerText)");
        (is_unknown == true).then_some(())
    })
    .await;
    assert!(!says(&mut browser, "None of these"));

    cluster.pause("host-1").unwrap();
    browser.shows("Its hosts have not all answered yet").await;
    browser.until("document.querySelector('h1 .at_risk, h1 .broken')").await;
    cluster.resume("host-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tail_has_one_size_and_silence_is_unknown() {
    let cluster = common::start(common::small_config(1)).await;
    let slow = "name = 'slow'\ncommand = ['$TAILBOUND', 'lab', 'service', '--delay', '900ms']\ncpu = 0.2\n\
                promise = 'p99 under 150 ms at 100 rps'\nwarmup = '1s'";
    common::submit(&cluster, slow).await;
    common::submit(
        &cluster,
        "name = 'filler'\ncommand = ['sh', '-c', 'while :; do :; done']\ncpu = 0.1",
    )
    .await;
    let address = common::ready_tasks(&cluster, "slow", 1).await.remove(0).address.unwrap();
    let _load = Client::start(Plan::steady(10.0, Vec::new()), vec![address.parse().unwrap()]);
    let (mut browser, url) = open(&cluster, "/job/slow");
    browser
        .until(r"/task \d+ has its tail at 6\d\d% of its target/.test(document.body.innerText)")
        .await;
    browser.shows("best-effort job filler: ").await;
    browser.open(&format!("{url}/#/events?job=filler"));
    browser.shows("throttled").await;

    cluster.pause("relay-1").unwrap();
    browser.open(&format!("{url}/#/job/slow?range=10"));
    // By then the last requests have left the ten seconds that the figures cover.
    browser.until(r"/not been heard for (1[4-9]|[2-9]\d) s/.test(document.body.innerText)").await;
    browser.until(r"/Requests a second\s+unknown/.test(document.body.innerText)").await;
    browser.shows("Unknown: no requests were counted").await;
    browser.open(&format!("{url}/#/?colour=constructor"));
    browser.shows("Unknown on 1 stale host").await;
    assert!(says(&mut browser, "unknown of 100/s") && !says(&mut browser, "No job is held back"));
    for (command, text) in
        [(&["status", "slow"][..], "unknown: the last 10 s"), (&["top"], "? of 100/s")]
    {
        let printed =
            String::from_utf8(cluster.command().args(command).output().unwrap().stdout).unwrap();
        assert!(printed.contains(text) && !printed.contains("no requests"), "{printed}");
    }
    cluster.resume("relay-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_and_stuck_jobs_come_first_and_a_warning_outlasts_a_click() {
    let cluster = common::start(Config { hollow: 3, ..common::small_config(0) }).await;
    for number in 0..16 {
        common::submit(&cluster, &format!("name = 'fine-{number}'\ncommand = ['serve']")).await;
    }
    let stuck = "name = 'stuck'\ncommand = ['true']\ntasks = 1\nrequire.host = 'nowhere'";
    common::submit(&cluster, stuck).await;
    common::submit(&cluster, &format!("name = 'shop'\n{PROMISE}")).await;
    let (mut browser, url) = open(&cluster, "/");
    browser
        .until("document.querySelector('section[data-key^=Other] tbody tr').dataset.key == 'stuck'")
        .await;

    browser.open(&format!("{url}/#/job/shop"));
    let huge = common::job(&cluster, &format!("name = 'shop'\n{PROMISE}\ncpu = 900"));
    let heading = "document.querySelector('main h1').innerText.includes('latest change refused')";
    for _running_and_then_stopped in 0..2 {
        browser.until(&format!("!{heading}")).await;
        cluster.client().apply(&huge, None).await.unwrap_err();
        browser.until(heading).await;
        browser.shows("Its latest change was refused: ").await;
        cluster.client().stop("shop").await.unwrap();
    }

    cluster.pause("server-1").unwrap();
    browser.shows("Not up to date").await;
    browser.open(&format!("{url}/#/events"));
    browser.shows("Loading").await;
    assert!(says(&mut browser, "Not up to date"));
    cluster.resume("server-1").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn it_finds_jobs_that_do_not_run_and_says_where_a_page_or_list_ends() {
    let cluster = common::start(Config { hollow: 30, ..common::small_config(0) }).await;
    common::submit(&cluster, &format!("name = 'old-shop'\n{PROMISE}")).await;
    cluster.client().stop("old-shop").await.unwrap();
    let huge = common::job(&cluster, &format!("name = 'Huge-shop'\n{PROMISE}\ncpu = 900"));
    cluster.client().apply(&huge, None).await.unwrap_err();
    let (mut browser, url) = open(&cluster, "/");
    browser.shows("Other jobs").await;
    browser.open(&format!("{url}/#/?find=shop"));
    browser.shows("Hosts found").await;
    assert!(says(&mut browser, "old-shop") && says(&mut browser, "Huge-shop"));

    let wide =
        "name = 'wide'\ncommand = ['serve']\nclass = 'reserved'\nreplicas = 30\nspread = 'host'";
    common::submit(&cluster, wide).await;
    common::ready_tasks(&cluster, "wide", 30).await;
    cluster.pause("relay-1").unwrap();
    browser.open(&format!("{url}/#/job/wide"));
    browser.shows("and 10 more").await;
    cluster.resume("relay-1").unwrap();

    for page in ["job/%E0%A4%A", "/[", "job/a b", "jobs"] {
        browser.open(&format!("{url}/#/events"));
        browser.shows("Reason").await;
        browser.open(&format!("{url}/#/{page}"));
        browser.shows("There is no such page").await;
    }
}
