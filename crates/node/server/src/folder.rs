//! Preparing a data folder: for a new cluster, from a backup, or to join a running cluster.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tailbound_consensus::{Consensus, OldServers, Restore, Source, StorageError};
use tailbound_ledger::{AccessChange, Change, Command, Entry, Ledger, Stamp, Token};
use tailbound_model::{Secret, Version, counted};
use tailbound_transport::{
    Authority, DataDir, Identity, NodeName, Peer, Role, clock, write_private,
};
use tokio::time::sleep;

use crate::{
    credentials::{self, AuthorityCopy},
    epochs,
    options::{Options, Ports},
    replica::Replicated,
    rescue, revocations,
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
        let dir = DataDir::lock(&options.node.data_dir, Role::Server)?;
        remove_partial_backups(dir.path()).context("removing an unfinished backup")?;
        Ok(Self { authority: AuthorityCopy::open(dir.path())?, dir, forks: Vec::new() })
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
        let (name, generation) = self.owner(options)?;
        let peer = Peer { role: Role::Server, name };
        let identity = authority.identity_at(peer, generation, &ports.certificate_names())?;
        identity.store(&self.dir)?;
        Ok(identity)
    }

    /// The name of a server that has no certificate, and how far its log goes. A revocation of the name
    /// from before that point was of an earlier server.
    fn owner(&self, options: &Options) -> Result<(NodeName, Version)> {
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
        let command = Command { key: None, by: None, changes: changes.map(Change::Access).into() };
        let stamp = Stamp { wall: clock::wall(), ..Stamp::default() };
        let entry = Entry { stamp, commands: vec![command] };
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
        Ok(())
    }

    /// Makes this server the only member of a new epoch.
    pub fn restore(&self, source: &Source, options: &Options, ports: &Ports) -> Result<()> {
        let stored = options.node.load(&self.dir, Role::Server)?;
        if options.rehearse && stored.is_some() {
            bail!(
                "{} belongs to a server, whose data a rehearsal would replace; give --data-dir a \
                 new folder",
                self.dir.path().display()
            );
        }
        if let Some(stored) = stored.as_ref().filter(|_| !options.new_authority) {
            refuse_retired_authority(source, stored)?;
        }
        let name = match &stored {
            Some(identity) => identity.name().clone(),
            None => self.owner(options)?.0,
        };
        let me = ports.member(name.as_str());
        let old_servers = match options {
            Options { rehearse: true, .. } => OldServers::LeaveAlone,
            Options { stop_old_servers: true, .. } => OldServers::Stop,
            _ => OldServers::MustBeDown,
        };
        // The new epoch's certificates must be clear of every revocation that is brought back.
        let registers = stored.as_ref().map_or_else(Vec::new, |it| it.load_registers(&self.dir));
        let epochs = registers.iter().map(|register| register.version.epoch);
        let after_epoch = epochs.chain(options.after_epoch).max().unwrap_or(0);
        let order = Restore { source: source.clone(), old_servers, after_epoch };
        let is_new = options.new_authority || options.rehearse;
        let authority = is_new.then(Authority::generate).transpose()?;
        // Whoever stole the authority may have any token, or have made one.
        let voids_tokens = options.new_authority && !options.rehearse;
        let admin = voids_tokens.then(|| credentials::token_text(rand::random()));
        let mut kept = Vec::new();
        let amend = |state: &mut Replicated| {
            let ledger = state.0.ledger_mut();
            if stored.as_ref().is_some_and(|stored| has_authority_of(ledger, stored)) {
                kept = revocations::restore(ledger, &registers);
            }
            ledger.replace_rescue_key(rescue::new_key());
            if let Some(text) = &admin {
                ledger.replace_tokens(credentials::hash(text), first_admin());
            }
            if let Some(new) = authority {
                ledger.replace_authority(Secret::new(new.to_pem()));
            }
        };
        let restored = tailbound_consensus::restore(&self.log_path(), &order, &me, amend)
            .map_err(|error| blame_backup(error, source))?;
        if let Some(text) = admin {
            let path = self.token_path();
            write_private(&path, format!("{text}\n").as_bytes())?;
            println!("Every API token is void. A new admin token is in {}.", path.display());
        }
        let ledger = restored.state.0.ledger();
        let pem = ledger.access().authority.as_ref().context("the data holds no authority")?;
        self.authority.keep(pem.expose())?;
        rescue::store_key(self.dir.path(), ledger.rescue_key())?;
        // The folder may have belonged to another cluster, whose authority is still held in memory.
        let authority = Authority::from_pem(pem.expose())?;
        let peer = Peer { role: Role::Server, name: name.clone() };
        authority
            .identity_at(peer, restored.version, &ports.certificate_names())?
            .store(&self.dir)?;
        epochs::note_restore(&self.dir, restored.version.epoch)?;
        announce(&name, restored.version.epoch, ledger, options.rehearse);
        if matches!(source, Source::Backup(_)) && !is_new {
            kept.iter().for_each(|line| println!("Kept from this folder: {line}."));
            println!("{}", revocations::describe_access(ledger));
        }
        Ok(())
    }
}

fn has_authority_of(ledger: &Ledger, identity: &Identity) -> bool {
    let theirs = ledger.access().authority.as_ref().map(|it| Authority::from_pem(it.expose()));
    matches!(theirs, Some(Ok(it)) if it.certificate_pem().trim() == identity.authority_pem().trim())
}

/// Only a new epoch replaces an authority, so a folder that was merely initialised takes any backup.
fn refuse_retired_authority(source: &Source, stored: &Identity) -> Result<()> {
    let folder_epoch = stored.generation().epoch;
    if let (Source::Backup(path), 1..) = (source, folder_epoch) {
        let (epoch, state) = tailbound_consensus::read_backup::<Replicated>(path)
            .map_err(|error| blame_backup(error, source))?;
        ensure!(
            epoch >= folder_epoch || has_authority_of(state.0.ledger(), stored),
            "the backup has an earlier certificate authority than this folder, and would bring back \
             that and every token of its time; add --new-authority, or if the backup is of another \
             cluster, restore it into an empty folder"
        );
    }
    Ok(())
}

fn announce(name: &NodeName, epoch: u64, ledger: &Ledger, is_rehearsal: bool) {
    let next = match is_rehearsal {
        true => "No node of the cluster can talk to it, and clients need the ca.pem in its folder",
        false => {
            "Start it, then join the other servers to it with their data folders moved aside. \
                 When every host is back, run `tailbound volume resume`"
        }
    };
    println!(
        "{name} is now the only server of epoch {}, with {} and {}. {next}.",
        epoch,
        counted(ledger.job_count(), "job"),
        counted(ledger.hosts_after("").count(), "host"),
    );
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

fn first_admin() -> Token {
    let role = tailbound_ledger::Role::Admin;
    Token { name: "admin".into(), role, created: clock::wall(), expires: None }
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
        ) if path.starts_with(file) => BadBackup(error).into(),
        _ => error.into(),
    }
}
