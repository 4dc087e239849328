//! The web dashboard, as a user of headless Chromium sees it.

mod browser;
mod debugging;
mod planning;
mod truth;

use browser::Browser;
use serde_json::json;
use tailbound_devcluster::{Cluster, Config};
use tailbound_workloads::load::{Client, Plan};

use crate::common;

const PROMISE: &str = "command = ['serve']\npromise = 'p99 under 25 ms at 100 rps'";
const ROWS: &str = "document.querySelectorAll('section[data-key^=Promises] tbody tr').length";

fn browser(cluster: &Cluster, url: &str, page: &str) -> Browser {
    let mut browser = Browser::start(cluster.target().ca_pem.as_ref().unwrap());
    browser.open(&format!("{url}/#{page}?token={}", cluster.target().token.expose()));
    browser
}

async fn submit_a_fleet_of_jobs(cluster: &Cluster) {
    for number in 1..200 {
        let job = format!("name = 'svc-{number}'\n{PROMISE}\nrequire.host = 'hollow-{number}'");
        // It is rightly refused while its one host's measurement is stale.
        let spec = common::job(cluster, &job);
        common::eventually(&job, async || cluster.client().apply(&spec, None).await.ok()).await;
    }
    let huge = common::job(cluster, &format!("name = 'huge'\n{PROMISE}\ncpu = 900"));
    assert_eq!(cluster.client().apply(&huge, None).await.unwrap_err().status(), Some(409));
    let nightly = "name = 'nightly'\ncommand = ['sleep', '1']\ntasks = 1\nschedule = '0 3 1 1 *'";
    common::submit(cluster, nightly).await;
    let noisy =
        "command = ['sh', '-c', 'echo \"<img src=x onerror=alert(1)>\"; while :; do :; done']";
    common::submit(cluster, &format!("name = 'noisy'\n{noisy}\nrequire.host = 'host-1'")).await;
    let failing = "name = 'failing'\ncommand = ['$TAILBOUND', 'lab', 'service', '--fail-share', '0.3']\n\
                   promise = 'p99 under 1 s at 100 rps'\nrequire.host = 'host-1'\ncpu = 0.2\nwarmup = '1s'";
    common::submit(cluster, failing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_serves_a_fleet_and_keeps_text_as_text() {
    let cluster = common::start(Config { hollow: 299, ..common::small_config(1) }).await;
    submit_a_fleet_of_jobs(&cluster).await;
    let url = cluster.node("server-1").api.as_ref().unwrap();
    let mut browser = browser(&cluster, url, "/");
    for text in ["0 broken", "Showing 10 of 200", "Showing 5 of 300", "huge", "1 Jan, 03:00:00"] {
        browser.shows(text).await;
    }
    browser.follow("section[data-key^=Promises]", "Show all").await;
    browser.until(&format!("{ROWS} == 200")).await;

    // A breach must show through a selection, and take neither that nor the focus or the scroll position.
    browser.value(
        "window.link = document.querySelector('a[href$=\"/svc-150\"]'); link.focus();\
         getSelection().selectAllChildren(link); scrollTo(0, 900)",
    );
    let address = common::ready_tasks(&cluster, "failing", 1).await.remove(0).address.unwrap();
    let _load = Client::start(Plan::steady(100.0, Vec::new()), vec![address.parse().unwrap()]);
    browser.shows("1 broken").await;
    let kept = "[document.activeElement == link, `${getSelection()}`, scrollY > 500]";
    assert_eq!(browser.value(kept), json!([true, "svc-150", true]));

    // The heat map's last row is still mostly empty, so redrawing has not scaled it.
    browser.value("window.map = document.querySelector('canvas')");
    let corner = "map.getContext('2d').getImageData(map.width / 2, map.height - 20, 1, 1).data[3]";
    assert_eq!(browser.value(corner), 0);

    browser.follow("section[data-key^=Throttled]", "noisy").await;
    browser.shows("<img src=x").await;
    browser
        .until("document.querySelector('h1 .throttled') && !document.querySelector('img')")
        .await;
    browser.shows("Cores used there").await;
    browser.follow("section[data-key=Tasks]", "host-1").await;
    browser.until("document.querySelector('svg .tail[d^=M]')").await;
    browser.follow("section[data-key=Tasks]", "failing").await;
    browser.until("/Failed\\s+[1-4]\\d(\\.\\d+)?%/.test(document.body.innerText)").await;
    browser.shows("timed at the port").await;
    browser.until("document.querySelector('section[data-key^=Breaches] tbody tr')").await;
    zoom_and_move(&mut browser).await;

    browser.value("document.querySelector('#find').focus()");
    browser.call("Input.insertText", json!({"text": "HOLLOW-177"}));
    browser.follow("section[data-key='Hosts found']", "hollow-177").await;
    browser.follow("section[data-key=Tasks]", "svc-177").await;
    browser.shows("target of 25 ms").await;
    for (page, text) in
        [("job/huge", "huge was refused"), ("job/unknown", "Not found"), ("events", "Show older")]
    {
        browser.open(&format!("{url}/#/{page}"));
        browser.shows(text).await;
    }

    let phone = json!({"width": 390, "height": 844, "deviceScaleFactor": 2, "mobile": true});
    browser.call("Emulation.setDeviceMetricsOverride", phone);
    for (page, text) in
        [("", "Other jobs"), ("job/failing", "Output"), ("host/host-1", "quarter of an hour")]
    {
        browser.open(&format!("{url}/#/{page}"));
        browser.shows(text).await;
        let wide =
            "[...document.querySelectorAll('html, section')].some((it) => it.scrollWidth > 390)";
        assert_eq!(browser.value(wide), false, "{page}");
    }
    browser.open(&format!("{url}/#/?token=wrong"));
    browser.shows("Sign in").await;
    assert_eq!(browser.value("document.body.innerText.includes('hollow')"), false);
}

async fn zoom_and_move(browser: &mut Browser) {
    let chart = "document.querySelector('svg.zoomable')";
    let y = browser.value(&format!(
        "{chart}.scrollIntoView({{block: 'center'}}), {chart}.getBoundingClientRect().y + 99"
    ));
    for (kind, x) in [("mousePressed", 900), ("mouseMoved", 1100), ("mouseReleased", 1180)] {
        let event = json!({"type": kind, "x": x, "y": y, "button": "left", "clickCount": 1});
        browser.call("Input.dispatchMouseEvent", event);
    }
    let setting = |name: &str| {
        format!("Number(new URLSearchParams(location.hash.split('?')[1]).get('{name}'))")
    };
    browser.until(&format!("Math.abs({} - 30) < 5", setting("range"))).await;
    let end = browser.value(&setting("to"));
    browser.until(&format!("document.querySelector('a[href*=\"to={end}\"]')")).await;
    browser.follow("main", "← Earlier").await;
    browser.until(&format!("Math.abs({end} - {} - 15) < 5", setting("to"))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn over_https_it_says_when_its_server_is_gone_and_offers_another() {
    let mut cluster =
        common::start(Config { hosts: 0, hollow: 1, relays: 1, ..common::config() }).await;
    common::submit(&cluster, &format!("name = 'web'\n{PROMISE}")).await;
    let urls = ["server-1", "server-2", "server-3"].map(|server| {
        let argv = cluster.argv_mut(server);
        let api = argv.iter().position(|word| word == "--api").unwrap() + 1;
        let url = format!("https://{}", argv[api]);
        // Only an address that is not loopback speaks TLS. The flag for the spent join token makes way.
        argv[api] = argv[api].replace("127.0.0.1", "0.0.0.0");
        let spare = argv.iter().position(|word| word == "--join-token-file").unwrap();
        argv[spare..spare + 2].clone_from_slice(&["--advertise".into(), "127.0.0.1".into()]);
        cluster.restart(server).unwrap();
        url
    });
    let listening = async || std::net::TcpStream::connect(&urls[0]["https://".len()..]).ok();
    common::eventually("the first server", listening).await;
    let mut browser = browser(&cluster, &urls[0], "/job/web");
    browser.shows("target of 25 ms").await;
    browser.until("sessionStorage.servers.match(/https:/g).length == 2").await;

    // A server that hangs fails no request for a while, and its figures must age all the same.
    cluster.pause("server-1").unwrap();
    browser.value("scrollTo(0, 9999)");
    browser
        .until("document.body.matches('.stale') && !document.body.innerText.includes('Updated')")
        .await;
    cluster.kill("server-1").unwrap();
    browser.shows("does not answer. The figures below are from").await;
    assert_eq!(browser.value("scrollY > 0 && warning.getBoundingClientRect().y > 0"), true);

    cluster.kill("server-3").unwrap();
    browser.follow("#warning", "server-3").await;
    browser.until("location.protocol == 'chrome-error:'").await;
    let token = cluster.target().token.expose().to_owned();
    let history = browser.call("Page.getNavigationHistory", json!({}))["entries"].take();
    let address = history.as_array().unwrap().last().unwrap()["url"].as_str().unwrap();
    assert_eq!(address, format!("{}/#/job/web?", urls[2]));

    ["server-1", "server-3"].iter().for_each(|server| cluster.restart(server).unwrap());
    browser.open(&format!("{}/#/job/web", urls[1]));
    browser.shows("Sign in").await;
    let field = "document.querySelector('input[type=password]')";
    browser.value(&format!("{field}.value = '{token}', {field}.form.requestSubmit()"));
    browser.shows("target of 25 ms").await;
    browser.shows("Updated").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_can_show_one_team_and_that_teams_jobs() {
    let cluster = common::start(Config { hollow: 2, ..common::small_config(0) }).await;
    for (team, name) in [("pay", "till"), ("ads", "banner")] {
        cluster.client().set_team(team, Default::default()).await.unwrap();
        common::submit(&cluster, &format!("name = '{name}'\nteam = '{team}'\ncommand = ['x']"))
            .await;
        common::ready_tasks(&cluster, &format!("{team}/{name}"), 1).await;
    }
    let url = cluster.node("server-1").api.as_ref().unwrap();
    let mut browser = browser(&cluster, url, "/");
    browser.shows("ads/banner").await;
    browser.value("team.value = 'pay'; team.dispatchEvent(new Event('change'))");
    browser.until("!document.body.innerText.includes('ads/banner')").await;
    browser.follow("section[data-key='Other jobs']", "pay/till").await;
    browser.until("document.querySelector('h1').innerText.includes('pay/till')").await;
    browser.shows("hollow-").await;
    // Only its exact name finds a job whose refusal is not among the last ten.
    for number in 0..11 {
        let huge = format!("name = 'huge-{number}'\nteam = 'pay'\n{PROMISE}\ncpu = 900");
        cluster.client().apply(&common::job(&cluster, &huge), None).await.unwrap_err();
    }
    browser.open(&format!("{url}/#/?find=huge-0"));
    browser.shows("pay/huge-0").await;

    let line = "token create pay --role reader --team pay --json";
    let token = common::cli::run(cluster.command(), line, "").exits(0).json()["token"].take();
    browser.open(&format!("{url}/#/job/ads%2Fbanner?token={}", token.as_str().unwrap()));
    browser.shows("this token is for the team pay; this needs one for the team ads").await;
    browser.until("warning.hidden").await;
    let host = cluster.client().job("ads/banner").await.unwrap().tasks.remove(0).host.unwrap();
    for (page, text) in [
        ("?find=a/b", "Hosts found"),
        ("", "The team pay"),
        (&format!("host/{host}"), "1 task of other teams is left out"),
    ] {
        browser.open(&format!("{url}/#/{page}"));
        browser.shows(text).await;
    }
    browser.value("document.querySelector('#sign-out').click()");
    browser.shows("Sign in").await;
    assert_eq!(browser.value("team.length + sessionStorage.length"), 0);
}
