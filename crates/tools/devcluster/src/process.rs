//! Starts nodes, and finds them again whoever started them.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal};

use crate::Node;

/// A killed process may first have to finish a write to a slow disk.
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Settings that would point a node at another cluster.
const FOREIGN_VARIABLES: [&str; 5] = [
    "TAILBOUND_ADDR",
    "TAILBOUND_TOKEN",
    "TAILBOUND_JOIN",
    "TAILBOUND_JOIN_TOKEN",
    "TAILBOUND_JOIN_TOKEN_FILE",
];

/// A command whose output goes to the node's log, and which the terminal's Ctrl-C does not reach.
pub(crate) fn command(node: &Node, argv: &[String]) -> Result<Command> {
    let log = File::options()
        .create(true)
        .append(true)
        .open(&node.log)
        .with_context(|| format!("opening {}", node.log.display()))?;
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    command.process_group(0).env("NO_COLOR", "1");
    for variable in FOREIGN_VARIABLES {
        command.env_remove(variable);
    }
    Ok(command)
}

/// The node's command, with `flags` in place of `--join` and its token.
pub(crate) fn instead_of_joining(node: &Node, flags: &[&str]) -> Vec<String> {
    let mut argv = node.argv.clone();
    if let Some(join) = argv.iter().position(|word| word == "--join") {
        argv.splice(join..join + 4, flags.iter().map(ToString::to_string));
    }
    argv
}

/// The processes that run the nodes' command lines. Each names its own folder, so none is a stranger's.
fn find(nodes: &[&Node]) -> Vec<Pid> {
    let lines = nodes.iter().flat_map(|node| [node.argv.clone(), instead_of_joining(node, &[])]);
    let lines: Vec<_> = lines.collect();
    let runs_a_node = |pid: &Pid| {
        let line = fs::read_to_string(format!("/proc/{}/cmdline", pid.as_raw_pid()));
        let line = line.unwrap_or_default();
        let words: Vec<String> = line.split_terminator('\0').skip(1).map(Into::into).collect();
        words.iter().any(|word| word == "--data-dir")
            && lines.iter().any(|line| line.ends_with(&words))
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))
        .filter(runs_a_node)
        .collect()
}

/// Signals the nodes, and gives the processes that it reached.
pub(crate) fn signal(nodes: &[&Node], signal: Signal) -> Vec<Pid> {
    let mut found = find(nodes);
    found.retain(|pid| rustix::process::kill_process(*pid, signal).is_ok());
    found
}

/// Kills the nodes, and waits until they have let go of their ports and folders.
pub(crate) fn kill(nodes: &[&Node]) -> Result<()> {
    wait_for(&signal(nodes, Signal::KILL), has_exited, "SIGKILL")
}

/// Stops a node, and waits until it has stopped.
pub(crate) fn pause(node: &Node) -> Result<()> {
    let reached = signal(&[node], Signal::STOP);
    ensure!(!reached.is_empty(), "{} is not running", node.name);
    wait_for(&reached, |pid| has_stopped(pid) || has_exited(pid), "SIGSTOP")
}

fn wait_for(processes: &[Pid], has_obeyed: fn(Pid) -> bool, signal: &str) -> Result<()> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    for &pid in processes {
        while !has_obeyed(pid) {
            ensure!(Instant::now() < deadline, "process {} ignores {signal}", pid.as_raw_pid());
            thread::sleep(Duration::from_millis(2));
        }
    }
    Ok(())
}

/// The threads run on until one is scheduled to take the signal. That one stops them all.
fn has_stopped(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid())).into_iter().flatten();
    threads.flatten().any(|thread| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|it| it.contains("State:\tT"))
    })
}

/// Whether at most a zombie is left. Files stay open until the last thread is gone.
fn has_exited(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid()))
        .map_or(true, |status| status.contains("State:\tZ") && status.contains("Threads:\t1\n"))
}

/// The end of a node's log, for an error message.
pub(crate) fn log_tail(node: &Node) -> String {
    let log = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(10)..].join("\n")
}
