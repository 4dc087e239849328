//! Preparing a data folder: for a new cluster, from a backup, or to join a running cluster.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail};
use tailbound_api::Health;
use tailbound_consensus::{Consensus, OldServers, Source, StorageError};
use tailbound_ledger::{AccessChange, Change, Command, Entry, Stamp, Token};
use tailbound_model::{Secret, counted};
use tailbound_transport::{
    Authority, DataDir, Identity, Peer, Role, clock, enrol::JoinUrl, https, write_private,
};
use tokio::time::sleep;

use crate::{
    credentials::{self, AuthorityCopy},
    options::{Options, Ports},
    replica::Replicated,
};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A server's locked data folder.
pub struct Folder {
    pub dir: DataDir,
    pub authority: AuthorityCopy,
}

impl Folder {
    pub fn open(options: &Options) -> Result<Self> {
        let dir = DataDir::lock(&options.node.data_dir, Role::Server)?;
        Ok(Self { authority: AuthorityCopy::open(dir.path())?, dir })
    }

    /// The log and its snapshots.
    pub fn log_path(&self) -> PathBuf {
        self.dir.path().join("raft")
    }

    fn token_path(&self) -> PathBuf {
        self.dir.path().join("admin.token")
    }

    /// Exists from `--init` until the new cluster's first entry is committed.
    fn marker_path(&self) -> PathBuf {
        self.dir.path().join("initialising")
    }

    fn seeds_path(&self) -> PathBuf {
        self.dir.path().join("seeds")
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
            write_private(&self.marker_path(), b"")?;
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
        let name = options.node.name_or_host_name()?;
        let identity = authority.identity(Role::Server, name, &ports.certificate_names())?;
        identity.store(&self.dir)?;
        Ok(identity)
    }

    /// Commits a new cluster's authority and its first admin token.
    pub async fn finish_initialising(&self, consensus: &Consensus<Replicated>) -> Result<()> {
        let authority = self.authority.get().ok().context("the new authority was not stored")?;
        let text = fs::read_to_string(self.token_path()).context("reading the admin token")?;
        let token = Token {
            name: "admin".into(),
            role: tailbound_ledger::Role::Admin,
            created: clock::wall(),
            expires: None,
        };
        let changes = [
            AccessChange::SetAuthority(Secret::new(authority.to_pem())),
            AccessChange::AddToken(credentials::hash(text.trim()), token),
        ];
        let command = Command { key: None, by: None, changes: changes.map(Change::Access).into() };
        let stamp = Stamp { wall: clock::wall(), ..Stamp::default() };
        let entry = Entry { stamp, commands: vec![command] };
        // A repeat is refused by the ledger, so an unknown outcome is simply tried again.
        while let Err(error) = consensus.propose(&entry).await {
            tracing::debug!(%error, "waiting to commit the first entry");
            sleep(RETRY_PAUSE).await;
        }
        write_private(&self.seeds_path(), b"")?;
        fs::remove_file(self.marker_path())?;
        tracing::info!(
            "started a new cluster; its admin token is in {}",
            self.token_path().display()
        );
        Ok(())
    }

    /// The peer addresses through which a new server asks to become a member. They are looked up
    /// once, so that a member's restart never waits for its `--join` servers.
    pub async fn seeds(&self, identity: &Identity, urls: &[JoinUrl]) -> Result<Vec<String>> {
        if urls.is_empty() || self.seeds_path().exists() {
            let stored = fs::read_to_string(self.seeds_path()).unwrap_or_default();
            return Ok(stored.lines().map(Into::into).collect());
        }
        let http = https::client(Some(identity.authority_pem()))?;
        let http = http.timeout(Duration::from_secs(1)).build()?;
        let ask = async |url: &JoinUrl| {
            http.get(format!("{url}/v1/health")).send().await?.json::<Health>().await
        };
        loop {
            let answers = futures::future::join_all(urls.iter().map(ask)).await;
            let seeds: Vec<_> = answers.into_iter().flatten().map(|up| up.peer_address).collect();
            if !seeds.is_empty() {
                write_private(&self.seeds_path(), seeds.join("\n").as_bytes())?;
                return Ok(seeds);
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Makes this server the only member of a new epoch.
    pub fn restore(&self, source: &Source, options: &Options, ports: &Ports) -> Result<()> {
        let stored = options.node.load(&self.dir, Role::Server)?;
        let name = match &stored {
            Some(identity) => identity.name().clone(),
            None => options.node.name_or_host_name()?,
        };
        let me = ports.member(name.as_str());
        let old = if options.stop_old_servers { OldServers::Stop } else { OldServers::LeaveAlone };
        let authority = options.new_authority.then(Authority::generate).transpose()?;
        let amend = |state: &mut Replicated| {
            if let Some(new) = authority {
                state.0.ledger_mut().replace_authority(Secret::new(new.to_pem()));
            }
        };
        let restored = tailbound_consensus::restore(&self.log_path(), source, &me, old, amend)
            .map_err(|error| blame_backup(error, source))?;
        let ledger = restored.state.0.ledger();
        let pem = ledger.access().authority.as_ref().context("the data holds no authority")?;
        self.authority.keep(pem.expose())?;
        // The folder may have belonged to another cluster, whose authority is still held in memory.
        let authority = Authority::from_pem(pem.expose())?;
        let peer = Peer { role: Role::Server, name: name.clone() };
        authority
            .identity_at(peer, restored.version, &ports.certificate_names())?
            .store(&self.dir)?;
        write_private(&self.seeds_path(), b"")?;
        println!(
            "{name} is now the only server of epoch {}, with {} and {}. Start it, then join \
             the other servers to it with emptied data folders.",
            restored.version.epoch,
            counted(ledger.job_count(), "job"),
            counted(ledger.hosts_after("").count(), "host"),
        );
        Ok(())
    }
}

/// The file that was given to restore is missing, damaged or from another version.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct BadBackup(StorageError);

fn blame_backup(error: StorageError, source: &Source) -> anyhow::Error {
    use StorageError::{Damaged, Io, Unsupported};
    match (&error, source) {
        (
            Damaged { path, .. } | Unsupported { path, .. } | Io { path, .. },
            Source::Backup(file),
        ) if path == file => BadBackup(error).into(),
        _ => error.into(),
    }
}
