//! TCP ports that stay free while their node is down.
//!
//! They lie below the kernel's ephemeral range, so no outgoing connection takes one. Clusters keep
//! out of each other's way by holding the UDP port of the same number for as long as they run.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
    path::PathBuf,
};

use anyhow::{Context, Result};

/// The highest of the Fetch standard's "bad ports". Browsers would not open a dashboard there.
const LAST_BAD_PORT: u16 = 10_080;
/// The ephemeral range starts at 32,768 on most kernels, and at 16,384 on some.
const RANGE: Range<u16> = LAST_BAD_PORT + 1..16_000;
const TRIES: usize = 1_000;

/// The ports of one cluster. The servers' addresses are in the log, so they must never change.
pub(crate) struct Ports {
    file: PathBuf,
    assigned: BTreeMap<String, u16>,
    claims: Vec<UdpSocket>,
}

impl Ports {
    pub fn load(file: PathBuf) -> Result<Self> {
        let assigned = if file.exists() {
            serde_json::from_slice(&fs::read(&file)?)
                .with_context(|| format!("reading {}", file.display()))?
        } else {
            BTreeMap::new()
        };
        Ok(Self { file, assigned, claims: Vec::new() })
    }

    pub fn is_assigned(&self, node: &str, purpose: &str) -> bool {
        self.assigned.contains_key(&format!("{node} {purpose}"))
    }

    /// Claims the port that the node had last time, or else a new one.
    pub fn claim(&mut self, node: &str, purpose: &str) -> Result<u16> {
        let key = format!("{node} {purpose}");
        let (port, claim) = match self.assigned.get(&key) {
            Some(&port) => try_claim(port)
                .with_context(|| format!("{node} needs port {port} again, which is in use"))?,
            None => (0..TRIES)
                .map(|_| rand::random_range(RANGE))
                .filter(|port| !self.assigned.values().any(|taken| taken == port))
                .find_map(try_claim)
                .context("found no free port on 127.0.0.1; is the loopback interface up?")?,
        };
        self.claims.push(claim);
        self.assigned.insert(key, port);
        Ok(port)
    }

    pub fn save(&self) -> Result<()> {
        Ok(tailbound_transport::write_private(
            &self.file,
            &serde_json::to_vec_pretty(&self.assigned)?,
        )?)
    }
}

fn try_claim(port: u16) -> Option<(u16, UdpSocket)> {
    let claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
    Some((port, claim))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_kept_from_other_clusters_and_remembered() {
        let dir = tempfile::tempdir().unwrap();
        let load = || Ports::load(dir.path().join("ports.json")).unwrap();
        let mut first = load();
        let port = first.claim("server-1", "api").unwrap();
        first.save().unwrap();
        assert!(load().claim("server-1", "api").is_err());
        drop(first);
        assert_eq!(load().claim("server-1", "api").unwrap(), port);
    }
}
