//! The web dashboard, as headless Chromium renders it.

use std::process::Command;

use tailbound_devcluster::{Cluster, Config};

use crate::common;

/// The page's markup once its scripts have run.
fn render(cluster: &Cluster, page: &str, token: &str) -> String {
    let profile = tempfile::tempdir().unwrap();
    let output = Command::new("chromium")
        .args(["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"])
        .args(["--disable-background-networking", "--disable-component-update"])
        .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .args(["--virtual-time-budget=2500", "--dump-dom"])
        .arg(format!("{}/#{page}?token={token}", cluster.node("server-1").api.as_ref().unwrap()))
        .output()
        .expect("running chromium");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn it_shows_promises_hosts_and_refusals_and_keeps_text_as_text() {
    let cluster = common::start(Config { hollow: 300, ..common::small_config(1) }).await;
    let [_, (_, token), _] = cluster.environment();
    let promise = "command = ['serve']\npromise = 'p99 under 25 ms at 100 rps'";
    common::submit(&cluster, &format!("name = 'web'\n{promise}\nrequire.host = 'hollow-1'")).await;
    let huge = common::job(&cluster, &format!("name = 'huge'\n{promise}\ncpu = 900"));
    assert_eq!(cluster.client().apply(&huge, None).await.unwrap_err().status(), Some(409));
    let noisy = "command = ['sh', '-c', 'echo \"<img src=x onerror=alert(1)>\"; sleep 600']";
    common::submit(&cluster, &format!("name = 'noisy'\n{noisy}\nrequire.host = 'host-1'")).await;

    let shown = async |page: &str, text: &str| {
        let found = async || Some(render(&cluster, page, &token)).filter(|dom| dom.contains(text));
        common::eventually(&format!("{text:?} on {page}"), found).await
    };
    let overview = shown("/", "badge holding").await;
    assert!(overview.contains("aria-label=\"301 hosts\"") && overview.contains("short of CPU"));
    assert!(shown("/job/web", "class=\"tail\" d=\"M").await.contains("target of 25 ms"));
    assert!(!shown("/job/noisy", "&lt;img src=x").await.contains("<img"));
    shown("/job/huge", "huge was refused: 0 of 1").await;
    shown("/job/unknown", "Not found").await;
    shown("/host/hollow-1", "1 of 32 cores").await;

    let refused = render(&cluster, "/", "wrong");
    assert!(refused.contains("Sign in") && !refused.contains("hollow"), "{refused}");
}
