//! Python programs for tasks to run. Needs `/usr/bin/python3` with pip, and a package index.

use std::{fs, path::Path, process::Command};

use tempfile::TempDir;

/// The system's interpreter, which any user can run.
pub const PYTHON: &str = "/usr/bin/python3";

/// A folder that a task's user can read, with `script` from `tests/peers/python`, and with the
/// pinned requirements in `packages`.
pub fn install(script: &str) -> TempDir {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/peers/python");
    let folder = tempfile::tempdir_in("/tmp").unwrap();
    fs::copy(source.join(script), folder.path().join(script)).unwrap();
    run(Command::new(PYTHON)
        .args(["-m", "pip", "install", "--quiet", "--no-deps", "--requirement"])
        .arg(source.join("requirements.txt"))
        .arg("--target")
        .arg(folder.path().join("packages")));
    run(Command::new("chmod").args(["-R", "a+rX"]).arg(folder.path()));
    folder
}

fn run(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
}
