//! The command line of `tailbound server`, and the ports that it names.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZeroU32,
    path::PathBuf,
};

use anyhow::{Result, bail, ensure};
use tailbound_consensus::Member;
use tailbound_model::Memory;
use tailbound_transport::enrol::NodeArgs;

/// Runs one replica of the scheduler, with the HTTP API
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("start").args(["init", "init_only", "restore", "recover", "rescue_token"]))]
// The repairs ignore --join, which an operator's shell may hold in TAILBOUND_JOIN.
#[command(group = clap::ArgGroup::new("cluster").args(["init", "init_only", "join"]))]
#[command(group = clap::ArgGroup::new("new_epoch").args(["restore", "recover"]))]
pub struct Options {
    #[command(flatten)]
    pub node: NodeArgs,

    /// Start a new cluster, unless the data folder already belongs to one. The first admin token
    /// is written to admin.token in that folder
    #[arg(long)]
    pub init: bool,

    /// As --init, then exit, so that the command that runs the server can never start a cluster
    #[arg(long)]
    pub init_only: bool,

    /// With --init, --init-only, --restore or --recover: how many servers the cluster is meant to
    /// have. It serves nothing until a majority of them have joined, so no old copy of this disk
    /// can serve alone. A restore or a recovery otherwise keeps the count that its data has
    #[arg(long, value_name = "COUNT", requires = "start", conflicts_with = "rescue_token")]
    #[arg(env = "TAILBOUND_EXPECT_SERVERS")]
    pub servers: Option<NonZeroU32>,

    /// Make the data folder the only member of a cluster that holds this backup, then exit. A folder
    /// that a server has kept aside under raft/ will do too
    #[arg(long, value_name = "FILE")]
    pub restore: Option<PathBuf>,

    /// After a lost quorum: make this server the only member, with the data that it has, then exit
    #[arg(long)]
    pub recover: bool,

    /// With --restore or --recover: once started, stop the old cluster's servers for good. Without
    /// it, none of them may be running
    #[arg(long, requires = "new_epoch")]
    pub stop_old_servers: bool,

    /// With --restore or --recover: replace the certificate authority, after its key was stolen.
    /// Every API token is then void, every other node must enrol again, and hosts restart their tasks
    #[arg(long, requires = "new_epoch", conflicts_with = "stop_old_servers")]
    pub new_authority: bool,

    /// With --restore, in a folder that is not this cluster's: use the backup's certificate authority.
    /// Give --new-authority instead if its key was stolen, or was replaced after the backup
    #[arg(long, requires = "restore", conflicts_with_all = ["new_authority", "rehearse"])]
    pub keep_authority: bool,

    /// With --restore or --recover, in a new folder: try the data out under a certificate authority
    /// of its own, so that no node of the running cluster can talk to this server
    #[arg(long, requires = "new_epoch", conflicts_with = "stop_old_servers")]
    pub rehearse: bool,

    /// With --restore or --recover: begin an epoch later than this one, which hosts follow
    #[arg(long, value_name = "EPOCH", requires = "new_epoch")]
    pub after_epoch: Option<u64>,

    /// Print an admin token that lasts 15 minutes, then exit. The server may be running
    #[arg(long)]
    pub rescue_token: bool,

    /// The host name or IP address at which other machines reach this one. Without it, the ports
    /// are on loopback unless their own options say otherwise
    #[arg(long, value_name = "HOST", env = "TAILBOUND_ADVERTISE")]
    pub advertise: Option<String>,

    /// Where to serve the API: plain HTTP on loopback, HTTPS anywhere else [default port: 7401]
    #[arg(long, value_name = "IP:PORT", env = "TAILBOUND_API")]
    pub api: Option<SocketAddr>,

    /// Where to listen for the other servers [default port: 7402]
    #[arg(long, value_name = "IP:PORT", env = "TAILBOUND_PEER")]
    pub peer: Option<SocketAddr>,

    /// Where to listen for relays [default port: 7403]
    #[arg(long, value_name = "IP:PORT", env = "TAILBOUND_FEED")]
    pub feed: Option<SocketAddr>,

    /// The most latency history to keep in the data folder. Past it, old detail goes first
    #[arg(long, value_name = "SIZE", env = "TAILBOUND_HISTORY_SIZE", default_value = "8GiB",
          value_parser = tailbound_jobfile::parse_memory)]
    pub history_size: Memory,
}

/// One port: where it is bound, and the host by which others know it.
#[derive(Debug)]
pub struct Port {
    pub bind: SocketAddr,
    host: String,
}

/// A server's three ports.
#[derive(Debug)]
pub struct Ports {
    pub api: Port,
    pub peer: Port,
    pub feed: Port,
}

impl Options {
    /// Fills in the defaults, and checks that other nodes could use the result.
    pub fn ports(&self) -> Result<Ports> {
        let ports = Ports {
            api: self.port("--api", self.api, 7401)?,
            peer: self.port("--peer", self.peer, 7402)?,
            feed: self.port("--feed", self.feed, 7403)?,
        };
        ensure!(
            ports.api_has_tls() || ports.peer.bind.ip().is_loopback(),
            "--api is on loopback but --peer is not, so other servers could not pass writes to \
             this one; give --api an address that they can reach"
        );
        Ok(ports)
    }

    fn port(&self, flag: &str, given: Option<SocketAddr>, number: u16) -> Result<Port> {
        let advertised = self.advertise.as_deref().map(|host| host.trim().trim_matches(['[', ']']));
        let default_ip: IpAddr = match advertised.map(|host| (host, host.parse::<IpAddr>())) {
            None | Some(("localhost", _)) => Ipv4Addr::LOCALHOST.into(),
            Some((_, Ok(ip))) if ip.is_loopback() => ip,
            Some((_, Ok(IpAddr::V6(_)))) => Ipv6Addr::UNSPECIFIED.into(),
            Some((host, Err(_))) if host.is_empty() || host.contains([':', '/']) => bail!(
                "--advertise takes a host name or an IP address alone, not {host:?}; choose ports \
                 with --api, --peer and --feed"
            ),
            Some(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        let bind = given.unwrap_or((default_ip, number).into());
        ensure!(bind.port() != 0, "{flag} needs a fixed port, since other nodes remember it");
        let host = match advertised {
            Some(host) if !bind.ip().is_loopback() => host.to_owned(),
            _ if bind.ip().is_unspecified() => bail!(
                "{flag} {bind} does not say how other machines reach this one; add --advertise HOST"
            ),
            _ => bind.ip().to_string(),
        };
        Ok(Port { bind, host })
    }
}

impl Port {
    fn advertised(&self) -> String {
        crate::views::address(&self.host, self.bind.port())
    }
}

impl Ports {
    /// Tokens cross a network only inside TLS.
    pub fn api_has_tls(&self) -> bool {
        !self.api.bind.ip().is_loopback()
    }

    /// The names that the API's certificate must cover.
    pub fn certificate_names(&self) -> Vec<String> {
        let mut names = vec![self.api.host.clone(), "localhost".into(), "127.0.0.1".into()];
        names.sort();
        names.dedup();
        names
    }

    /// How this server introduces itself to the others.
    pub fn member(&self, name: &str) -> Member {
        let scheme = if self.api_has_tls() { "https" } else { "http" };
        Member {
            name: name.into(),
            peer_address: self.peer.advertised(),
            api_address: format!("{scheme}://{}", self.api.advertised()),
            feed_address: self.feed.advertised(),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        options: Options,
    }

    fn api_url(line: &str) -> Result<String> {
        let words = ["server", "--data-dir", "d"].into_iter().chain(line.split_whitespace());
        Ok(Line::try_parse_from(words)?.options.ports()?.member("s").api_address)
    }

    #[test]
    fn the_api_is_plain_only_on_loopback() {
        assert_eq!(api_url("").unwrap(), "http://127.0.0.1:7401");
        assert_eq!(api_url("--advertise 10.0.0.5").unwrap(), "https://10.0.0.5:7401");
        assert_eq!(api_url("--advertise fd00::5").unwrap(), "https://[fd00::5]:7401");
        assert_eq!(api_url("--advertise s1.lan --api 0.0.0.0:443").unwrap(), "https://s1.lan:443");
    }

    #[test]
    fn repairs_take_the_settings_that_the_server_runs_with() {
        for repair in ["--recover", "--restore backup", "--rescue-token"] {
            assert!(api_url(&format!("--join 127.0.0.1:7401 {repair}")).is_ok(), "{repair}");
            assert!(api_url(&format!("--init {repair}")).is_err(), "{repair}");
        }
    }

    #[test]
    fn addresses_that_peers_could_not_use_name_the_fix() {
        for (line, fix) in [
            ("--api 0.0.0.0:7401", "add --advertise"),
            ("--advertise 10.0.0.5:7401", "choose ports with --api"),
            ("--advertise 10.0.0.5 --api 127.0.0.1:7401", "give --api an address"),
            ("--init --join 127.0.0.1:7401", "cannot be used with"),
        ] {
            let message = api_url(line).unwrap_err().to_string();
            assert!(message.contains(fix), "{line}: {message}");
        }
    }
}
