//! Preparing a data folder: for a new cluster, or to join a running cluster.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use tailbound_consensus::Consensus;
use tailbound_ledger::{AccessChange, Change, Command, Entry, Stamp, Token};
use tailbound_model::{Secret, Version};
use tailbound_transport::{
    Authority, DataDir, Identity, NodeName, Peer, Role, clock, write_private,
};
use tokio::time::sleep;

use crate::{
    credentials::{self, AuthorityCopy},
    erasure,
    options::{Options, Ports},
    replica::Replicated,
};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A server's locked data folder.
pub struct Folder {
    pub dir: DataDir,
    pub authority: AuthorityCopy,
    /// The forked states that were found aside when the log was opened.
    pub forks: Vec<PathBuf>,
}

impl Folder {
    pub fn open(options: &Options) -> Result<Self> {
        if options.restore.is_some() || options.recover {
            check_owner(&options.node.data_dir)?;
        }
        let dir = DataDir::lock(&options.node.data_dir, Role::Server)?;
        erasure::refuse_removed(dir.path())?;
        remove_partial_backups(dir.path()).context("removing an unfinished backup")?;
        Ok(Self { authority: AuthorityCopy::open(dir.path())?, dir, forks: Vec::new() })
    }

    /// The log and its snapshots.
    pub fn log_path(&self) -> PathBuf {
        self.dir.path().join("raft")
    }

    pub fn token_path(&self) -> PathBuf {
        self.dir.path().join("admin.token")
    }

    /// Exists from `--init` until the new cluster's first entry is committed, and holds `--servers`.
    fn marker_path(&self) -> PathBuf {
        self.dir.path().join("initialising")
    }

    /// Whether this server is starting a cluster, perhaps after a crash halfway.
    pub fn is_initialising(&self) -> bool {
        self.marker_path().exists()
    }

    /// This server's identity: the stored one, a new cluster's first, or one from `--join`.
    pub async fn identity(&self, options: &Options, ports: &Ports) -> Result<Identity> {
        if let Some(stored) = options.node.load(&self.dir, Role::Server)? {
            return Ok(stored);
        }
        if let Ok(authority) = self.authority.get() {
            return self.certify(authority, options, ports);
        }
        if (options.init || options.init_only) && !self.log_path().exists() {
            let servers = options.servers.map_or_else(String::new, |count| count.to_string());
            write_private(&self.marker_path(), servers.as_bytes())?;
            let token = credentials::token_text(rand::random());
            write_private(&self.token_path(), format!("{token}\n").as_bytes())?;
            let authority = self.authority.keep(&Authority::generate()?.to_pem())?;
            return self.certify(authority, options, ports);
        }
        if options.node.join.is_empty() {
            bail!(
                "{} belongs to no cluster; give --join URL to join one, or --init with an empty \
                 folder to start one",
                self.dir.path().display()
            );
        }
        options.node.load_or_join(&self.dir, Role::Server, &ports.certificate_names()).await
    }

    fn certify(&self, authority: &Authority, options: &Options, ports: &Ports) -> Result<Identity> {
        let (name, generation) = self.owner(options)?;
        let peer = Peer { role: Role::Server, name };
        let identity = authority.identity_at(peer, generation, &ports.certificate_names())?;
        identity.store(&self.dir)?;
        Ok(identity)
    }

    /// The name of a server that has no certificate, and how far its log goes. A revocation of the name
    /// from before that point was of an earlier server.
    pub fn owner(&self, options: &Options) -> Result<(NodeName, Version)> {
        match tailbound_consensus::inspect(&self.log_path()) {
            Some((owner, version)) if options.node.name.is_none() => Ok((owner.parse()?, version)),
            found => {
                let name = options.node.name_or_host_name()?;
                let own = found.filter(|(owner, _)| owner == name.as_str());
                Ok((name, own.map(|(_, version)| version).unwrap_or_default()))
            }
        }
    }

    /// Commits a new cluster's authority and its first admin token.
    pub async fn finish_initialising(&self, consensus: &Consensus<Replicated>) -> Result<()> {
        let authority = self.authority.get().ok().context("the new authority was not stored")?;
        let text = fs::read_to_string(self.token_path()).context("reading the admin token")?;
        let changes = [
            AccessChange::SetAuthority(Secret::new(authority.to_pem())),
            AccessChange::AddToken(credentials::hash(text.trim()), first_admin()),
        ];
        let servers = fs::read_to_string(self.marker_path())?.parse().ok();
        let changes = changes.into_iter().chain(servers.map(AccessChange::ExpectServers));
        let command =
            Command { key: None, by: None, changes: changes.map(Change::Access).collect() };
        let stamp = Stamp { wall: clock::wall(), ..Stamp::default() };
        let entry = Entry { stamp, commands: vec![command], blind: Default::default() };
        // A repeat is refused by the ledger, so an unknown outcome is simply tried again.
        while let Err(error) = consensus.propose(&entry).await {
            tracing::debug!(%error, "waiting to commit the first entry");
            sleep(RETRY_PAUSE).await;
        }
        fs::remove_file(self.marker_path())?;
        tracing::info!(
            "started a new cluster; its admin token is in {}",
            self.token_path().display()
        );
        if servers.is_none() {
            tracing::warn!(
                "this server will serve alone, and so would an old copy of its disk. If others are \
                 to join, found the cluster in an empty folder with --servers COUNT"
            );
        }
        Ok(())
    }
}

/// Only the user who restores can read the new keys. A folder that has none yet is taken to be its server's,
/// and one that is missing to be for the owner of the folder in which it would be made.
fn check_owner(dir: &Path) -> Result<()> {
    let dir = std::path::absolute(dir)?;
    let certificate = Identity::authority_path(&dir);
    let mut places = [&*certificate].into_iter().chain(dir.ancestors());
    let owner = places.find_map(|it| fs::metadata(it).ok()).map_or(0, |it| it.uid());
    if owner == 0 || !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let (place, as_root) = match dir.exists() {
        true => ("", "give root the folder with `chown -R`"),
        false => ("the folder above ", "make the data folder first, as root"),
    };
    bail!(
        "{place}{} belongs to user {owner}, who could not read what root writes there; run this with \
         `sudo -u '#{owner}'`, or if the server runs as root, {as_root}",
        dir.display()
    )
}

/// An earlier version may have left them, with secrets that are deleted since.
fn remove_partial_backups(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let name = entry.file_name();
        if name == "backup.partial" || name.as_encoded_bytes().starts_with(b".staging") {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

pub fn first_admin() -> Token {
    let role = tailbound_ledger::Role::Admin;
    Token { name: "admin".into(), role, created: clock::wall(), expires: None, team: None }
}
