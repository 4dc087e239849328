//! A wall clock for each node that libfaketime reads from a file. The machine's own is never set.

use std::{collections::BTreeMap, env::consts::ARCH, fs::File, os::unix::fs::FileExt, path::Path};

use anyhow::{Result, ensure};

use super::execute;

/// Tasks read their host's clock too, and each has a `/dev/shm` of its own.
const FOLDER: &str = "/run/tailbound-clocks";

/// Gives the run a private folder for the clocks.
pub fn mount() -> Result<()> {
    std::fs::create_dir_all(FOLDER)?;
    execute("mount", ["-t", "tmpfs", "-o", "mode=755", "clocks", FOLDER])
}

/// The variables that make a process follow `node`'s clock.
pub fn environment(node: &str) -> BTreeMap<String, String> {
    let variables = [
        ("LD_PRELOAD", library()),
        ("FAKETIME_TIMESTAMP_FILE", file(node)),
        ("FAKETIME_NO_CACHE", "1".into()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1".into()),
        ("NO_FAKE_STAT", "1".into()),
    ];
    variables.map(|(name, value)| (name.to_owned(), value)).into()
}

/// Puts `node`'s clock this far ahead of the true time.
pub fn set(node: &str, seconds: f64) -> Result<()> {
    ensure!(Path::new(&library()).exists(), "{} is missing; install libfaketime", library());
    // One write of a fixed width, so that no reader finds the file empty.
    let file = File::options().create(true).write(true).truncate(false).open(file(node))?;
    Ok(file.write_all_at(format!("{seconds:+09.3}\n").as_bytes(), 0)?)
}

fn library() -> String {
    format!("/usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1")
}

fn file(node: &str) -> String {
    format!("{FOLDER}/{node}")
}
