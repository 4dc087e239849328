//! `tailbound watch`, on services that the tests start themselves. Needs root.

mod counts;
mod limits;

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{PROGRAM, eventually};

/// No request is late for this, however crowded the machine.
const LOOSE: &str = "p99 under 60 s at 1000 rps";

/// A program in a process group of its own, which is killed when this is dropped.
struct Running(Child);

impl Running {
    fn start(command: &mut Command) -> Self {
        Self(command.process_group(0).stdin(Stdio::null()).spawn().unwrap())
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// `None` if a signal ended it.
    async fn exit_code(&mut self) -> Option<i32> {
        eventually("a program's end", async || self.0.try_wait().unwrap()).await.code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if self.0.try_wait().unwrap().is_none() {
            let _just_gone = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
            self.0.wait().unwrap();
        }
    }
}

/// The first port on which a process, or one beneath it, listens in its own network namespace.
async fn port_of(pid: u32) -> u16 {
    eventually("the service to listen", async || {
        let family = tailbound_isolation::with_descendants(vec![pid]);
        let inodes = tailbound_isolation::socket_inodes(&family, 1024);
        fs::read_to_string(format!("/proc/{pid}/net/tcp")).unwrap().lines().find_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let is_own = fields[3] == "0A" && inodes.contains(&fields[9].parse().ok()?);
            is_own.then(|| u16::from_str_radix(fields[1].split_once(':')?.1, 16).ok())?
        })
    })
    .await
}

fn watch_command(promise: &str, state: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["watch", "--promise", promise, "--state-dir"]).arg(state);
    command
}

/// A watch that is counting.
struct Watching {
    process: Running,
    output: TempDir,
}

impl Watching {
    async fn start(promise: &str, state: &Path, flags: &[&str]) -> Self {
        Self::of(watch_command(promise, state), flags).await
    }

    async fn of(mut command: Command, flags: &[&str]) -> Self {
        let output = tempfile::tempdir().unwrap();
        let [out, err] = ["out", "err"].map(|it| File::create(output.path().join(it)).unwrap());
        let process = Running::start(command.arg("--json").args(flags).stdout(out).stderr(err));
        let mut watching = Self { process, output };
        eventually("the watch to begin", async || {
            let has_ended = watching.process.0.try_wait().unwrap().is_some();
            let has_begun = watching.text("err").contains("Watching");
            assert!(has_begun || !has_ended, "{}", watching.text("err"));
            has_begun.then_some(())
        })
        .await;
        watching
    }

    fn text(&self, stream: &str) -> String {
        fs::read_to_string(self.output.path().join(stream)).unwrap()
    }

    fn reports(&self) -> Vec<Value> {
        let text = self.text("out");
        let whole = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    async fn until(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(what, async || self.reports().into_iter().find(&holds)).await
    }

    /// Waits for it to exit with `code`, and gives its last report.
    async fn ends(mut self, code: i32) -> Value {
        let ended = self.process.exit_code().await;
        let last = self.reports().pop().unwrap_or_default();
        assert_eq!(ended, Some(code), "{last}\n{}", self.text("err"));
        last
    }

    async fn stop(self, code: i32) -> Value {
        self.process.signal(Signal::INT);
        self.ends(code).await
    }
}
