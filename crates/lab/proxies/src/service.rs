//! The programs that are called.

use std::{
    io::read_to_string,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};

use crate::process::{self, Group};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Service {
    Node,
    Go,
    Grpc,
}

pub fn install(folder: &Path) -> Result<()> {
    std::fs::write(folder.join("digest.js"), include_str!("../programs/digest.js"))?;
    std::fs::write(folder.join("digest.go"), include_str!("../programs/digest.go"))?;
    let debian = [("GO111MODULE", "off"), ("GOPATH", "/usr/share/gocode")];
    process::run(Command::new("go").args(["build", "digest.go"]).envs(debian).current_dir(folder))
}

impl Service {
    pub fn start(self, folder: &Path, address: SocketAddr, cpu: usize) -> Result<Group> {
        let address = address.to_string();
        let (program, words) = match self {
            Self::Node => ("node".into(), ["digest.js", &address]),
            Self::Go => (folder.join("digest"), [&address, "http"]),
            Self::Grpc => (folder.join("digest"), [&address, "grpc"]),
        };
        let mut command = Command::new(program);
        command.args(words).current_dir(folder).process_group(0);
        Group::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()), cpu)
    }
}

/// Ends a replica, and says how many requests it has taken.
pub fn finish(replica: &mut Group) -> Result<u64> {
    drop(replica.0.stdin.take());
    let said = read_to_string(replica.0.stdout.take().context("it has finished before")?)?;
    said.trim().parse().context("a replica has crashed")
}
