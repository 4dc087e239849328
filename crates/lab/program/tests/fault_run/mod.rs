//! Starts a fault run, and leaves what it takes to trace a failed one.

use std::{fs, path::Path, process::Command};

/// Runs `lab` with these words, and gives its report if it passes. Otherwise it keeps the run's record.
pub fn lab(words: &str) -> String {
    let test = std::thread::current().name().unwrap_or_default().replace("::", "-");
    let record =
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{test}-{}", std::process::id()));
    let mut command = Command::new(env!("CARGO_BIN_EXE_tailbound-lab"));
    let output =
        command.arg("lab").args(words.split(' ')).arg("--keep").arg(&record).output().unwrap();
    let [report, errors] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    // A log may be cut after a few lines, so the cause comes first.
    assert!(
        output.status.success(),
        "{}{errors}The record is in {}.\n\nlab {words}\n{report}",
        broken(&report),
        record.display(),
    );
    // It has the waits that came near their limits.
    eprint!("{errors}");
    fs::remove_dir_all(record).unwrap();
    report.into_owned()
}

/// The lines of a report that tell of a failure.
fn broken(report: &str) -> String {
    let is_failure = |line: &&str| {
        line.starts_with("BROKEN")
            || line.trim_start().starts_with("at ")
            || line.contains("not staged")
    };
    report.split_inclusive('\n').filter(is_failure).collect()
}
