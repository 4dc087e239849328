//! Handing `tailbound lab` over to `tailbound-lab`.
//!
//! Its benchmarks and fault runs mount disks, write firewall rules and starve the machine, so they
//! are no part of the daemon or its package.

use std::{env, ffi::OsString, os::unix::process::CommandExt, process::Command};

use anyhow::{Context, Result, ensure};

const PROGRAM: &str = "tailbound-lab";

/// Becomes that program, and so returns only a failure.
pub fn hand_over(arguments: &[OsString]) -> Result<std::convert::Infallible> {
    // `cargo run` has built only this program.
    let mut command = if env::var_os("CARGO_PKG_NAME").is_some_and(|name| name == "tailbound") {
        let mut cargo = Command::new(env::var_os("CARGO").context("CARGO is not set")?);
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        cargo.args(["run", "--profile", profile, "--bin", PROGRAM, "--"]);
        // Build scripts watch these, and would have half the workspace built again.
        let of_package =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in env::vars_os().filter(|(name, _)| name.to_str().is_some_and(of_package)) {
            cargo.env_remove(name);
        }
        cargo
    } else {
        let beside = env::current_exe()?.with_file_name(PROGRAM);
        ensure!(
            beside.exists(),
            "`lab {}` is not built in, and there is no {}; `cargo build --release` in a checkout makes it",
            arguments[0].display(),
            beside.display()
        );
        Command::new(beside)
    };
    Err(command.arg("lab").args(arguments).exec()).with_context(|| format!("cannot run {PROGRAM}"))
}
