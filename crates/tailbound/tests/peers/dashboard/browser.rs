//! Headless Chromium, driven over its debugging pipe.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::common;

pub struct Browser {
    process: Child,
    answers: BufReader<ChildStdout>,
    session: Value,
    calls: u64,
    _home: TempDir,
}

impl Browser {
    /// One empty tab, in a profile that trusts the authority `ca_pem`.
    pub fn start(ca_pem: &str) -> Self {
        let home = tempfile::tempdir().unwrap();
        let (store, ca) = (home.path().join(".pki/nssdb"), home.path().join("ca.pem"));
        fs::create_dir_all(&store).unwrap();
        fs::write(&ca, ca_pem).unwrap();
        let mut trust = Command::new("certutil");
        trust
            .args(["-A", "-n", "tailbound", "-t", "C,,", "-d"])
            .arg(format!("sql:{}", store.display()));
        assert!(trust.arg("-i").arg(ca).status().expect("running certutil").success());

        let mut process = Command::new("sh")
            .args(["-c", r#"exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null"#, "sh"])
            .args(["--headless", "--remote-debugging-pipe", "--disable-gpu", "--disable-quic"])
            .args([
                "--no-first-run",
                "--disable-sync",
                "--no-proxy-server",
                "--window-size=1280,800",
            ])
            .args(["--disable-background-networking", "--disable-component-update"])
            .args(rustix::process::geteuid().is_root().then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", home.path().join("profile").display()))
            .env("HOME", home.path())
            // Pages give times in the browser's zone.
            .env("TZ", "UTC")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .expect("running chromium");
        let answers = BufReader::new(process.stdout.take().unwrap());
        let mut browser = Self { process, answers, session: Value::Null, calls: 0, _home: home };
        let tab = browser.call("Target.createTarget", json!({"url": "about:blank"}));
        let attach = json!({"targetId": tab["targetId"], "flatten": true});
        browser.session = browser.call("Target.attachToTarget", attach)["sessionId"].take();
        browser
    }

    /// The result, or null after an error such as a navigation under way.
    pub fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({"id": self.calls, "method": method, "params": params});
        if !self.session.is_null() {
            call["sessionId"] = self.session.clone();
        }
        self.process.stdin.as_ref().unwrap().write_all(format!("{call}\0").as_bytes()).unwrap();
        loop {
            let mut message = Vec::new();
            self.answers.read_until(0, &mut message).unwrap();
            assert_eq!(message.pop(), Some(0), "the browser has gone");
            let mut message: Value = serde_json::from_slice(&message).unwrap();
            if message["id"] == self.calls {
                return message["result"].take();
            }
        }
    }

    pub fn open(&mut self, url: &str) {
        let opened = self.call("Page.navigate", json!({"url": url}));
        assert!(opened["errorText"].is_null(), "{url}: {opened}");
    }

    /// The value of a JavaScript expression, or null if it throws.
    pub fn value(&mut self, expression: &str) -> Value {
        let params = json!({"expression": expression, "returnByValue": true});
        self.call("Runtime.evaluate", params)["result"]["value"].take()
    }

    pub async fn until(&mut self, condition: &str) {
        let is_true = format!("Boolean({condition})");
        common::eventually(condition, async || (self.value(&is_true) == true).then_some(())).await;
    }

    /// Waits for `text` to be visible.
    pub async fn shows(&mut self, text: &str) {
        self.until(&format!("document.body.innerText.includes({})", json!(text))).await;
    }

    /// Follows the first link within `scope` whose text starts so.
    pub async fn follow(&mut self, scope: &str, text: &str) {
        let links = format!("[...document.querySelectorAll({})]", json!(format!("{scope} a")));
        let link = format!("{links}.find((link) => link.innerText.startsWith({}))", json!(text));
        self.until(&format!("({link}.click(), true)")).await;
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if std::thread::panicking() && self.process.try_wait().is_ok_and(|exit| exit.is_none()) {
            eprintln!(
                "--- the page\n{}",
                self.value("document.body.innerText").as_str().unwrap_or("")
            );
        }
        // It ends, with its helpers, when its pipe closes.
        drop(self.process.stdin.take());
        let _ = self.process.wait();
    }
}
