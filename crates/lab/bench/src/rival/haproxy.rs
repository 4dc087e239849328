//! HAProxy, as an operator who cares about the tail would set it up.

use std::{
    fmt::Write,
    fs,
    net::SocketAddr,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result, bail};

use crate::machine::Machine;

/// A dead host's requests go elsewhere before their clients give up, and its first failure marks it down.
const DEFAULTS: &str = "defaults
  mode http
  balance leastconn
  http-reuse always
  timeout connect 250ms
  timeout client 10m
  timeout server 1s
  timeout check 500ms
  retries 2
  option redispatch 1
  option httpchk GET /ready
  default-server check inter 1s fastinter 250ms downinter 250ms fall 2 rise 1 \
observe layer4 error-limit 1 on-error mark-down
";
/// Only for requests that may be sent twice.
const RETRIES: &str = "  retry-on all-retryable-errors\n  timeout server 400ms\n";

/// It runs until it is dropped.
pub(super) struct Haproxy {
    process: Child,
    log: PathBuf,
}

impl Haproxy {
    /// Each front is an address, and the services that are reached there. `Host` chooses among several.
    pub fn start(
        machine: &Machine,
        block: usize,
        fronts: &[(SocketAddr, &[usize])],
        threads: usize,
    ) -> Result<Self> {
        let (services, replicas) =
            (&machine.run.scenario.services, super::replicas(machine, block));
        let mut text = format!("global\n  nbthread {threads}\n  maxconn 4000\n{DEFAULTS}");
        for (number, (address, reached)) in fronts.iter().enumerate() {
            writeln!(text, "frontend front-{number}\n  bind {address}")?;
            match reached {
                [only] => writeln!(text, "  default_backend {}", services[*only].host_name(block))?,
                _ => writeln!(text, "  use_backend %[req.hdr(host)]")?,
            }
            for &index in *reached {
                writeln!(text, "backend {}", services[index].host_name(block))?;
                text += if services[index].idempotent { RETRIES } else { "" };
                for (number, address) in replicas[index].iter().enumerate() {
                    writeln!(text, "  server replica-{number} {address}")?;
                }
            }
        }
        let file = machine.file(&format!("haproxy-{}.cfg", fronts[0].0.port()));
        fs::write(&file, text)?;
        let mut command = Command::new("haproxy");
        command.arg("-f").arg(file).process_group(0).stdin(Stdio::null());
        let process =
            command.stderr(machine.log("haproxy")?).spawn().context("starting haproxy")?;
        Ok(Self { process, log: machine.file("haproxy.log") })
    }

    /// Fails if it has ended.
    pub fn check(&mut self) -> Result<()> {
        match self.process.try_wait()? {
            Some(status) => bail!("haproxy ended ({status}); see {}", self.log.display()),
            None => Ok(()),
        }
    }
}

impl Drop for Haproxy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
