//! Making a data folder the only member of a new epoch, from a backup or from its own data.

use std::num::NonZeroU32;

use anyhow::{Context, Result, bail, ensure};
use tailbound_consensus::{OldServers, Restore, Source, StorageError};
use tailbound_ledger::{Ledger, Token};
use tailbound_model::{Secret, counted};
use tailbound_transport::{Authority, Identity, NodeName, Peer, Role, write_private};

use crate::{
    credentials, epochs,
    folder::{Folder, first_admin},
    formation, history,
    options::{Options, Ports},
    replica::Replicated,
    rescue, revocations,
};

/// What becomes of the API tokens in the data.
#[derive(Clone, Copy, PartialEq)]
enum Tokens {
    /// They all work on a rehearsal, which needs no new one.
    Rehearsed,
    /// Any may have been revoked by a write that the data lacks.
    Suspended,
    /// Whoever stole the authority may have any token, or have made one.
    Void,
}

impl Tokens {
    fn of(options: &Options) -> Self {
        match options {
            Options { rehearse: true, .. } => Self::Rehearsed,
            Options { new_authority: true, .. } => Self::Void,
            _ => Self::Suspended,
        }
    }
}

impl Folder {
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
        let backup_epoch = check_authority(source, stored.as_ref(), options)?;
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
        let epochs = || registers.iter().map(|register| register.version.epoch);
        let after_epoch = epochs().chain(options.after_epoch).max().unwrap_or(0);
        let order = Restore { source: source.clone(), old_servers, after_epoch };
        let is_new = options.new_authority || options.rehearse;
        let authority = is_new.then(Authority::generate).transpose()?;
        let tokens = Tokens::of(options);
        let admin = credentials::token_text(rand::random());
        let mut kept = Vec::new();
        let manifest = history::after_restore(self.dir.path(), source)?;
        let amend = |state: &mut Replicated| {
            let ledger = state.0.ledger_mut();
            let is_own = stored.as_ref().is_some_and(|stored| has_authority_of(ledger, stored));
            let has_list = is_own && backup_epoch.is_none_or(|then| epochs().any(|it| it == then));
            if is_own {
                kept = revocations::restore(ledger, &registers);
            }
            if let Some(new) = authority {
                ledger.replace_authority(Secret::new(new.to_pem()));
            }
            ledger.await_lists(has_list);
            manifest.into_iter().for_each(|it| ledger.replace_manifest(it));
            if let Some(servers) = options.servers.or(options.rehearse.then_some(NonZeroU32::MIN)) {
                ledger.expect_servers(servers);
            }
            ledger.replace_rescue_key(rescue::new_key());
            let hash = credentials::hash(&admin);
            let name = format!("restore-{}", ledger.version().epoch);
            let token = Token { name, ..first_admin() };
            match tokens {
                // No relay can reach a rehearsal, to end an earlier restore's suspension.
                Tokens::Rehearsed => ledger.resume_tokens(),
                Tokens::Suspended => ledger.suspend_tokens(hash, token),
                Tokens::Void => ledger.replace_tokens(hash, first_admin()),
            }
        };
        let restored = tailbound_consensus::restore(&self.log_path(), &order, &me, amend)
            .map_err(|error| blame_backup(error, source))?;
        if tokens != Tokens::Rehearsed {
            write_private(&self.token_path(), format!("{admin}\n").as_bytes())?;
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
        let new_token = format!("A new admin token is in {}.", self.token_path().display());
        match tokens {
            Tokens::Rehearsed => {}
            Tokens::Suspended => {
                kept.iter().for_each(|line| println!("Kept from this folder: {line}."));
                println!("{} {new_token}", describe_access(ledger));
            }
            Tokens::Void => println!("Every API token is void. {new_token}"),
        }
        Ok(())
    }
}

/// Refuses to bring back an authority that may have been replaced. Gives the epoch of a backup.
fn check_authority(
    source: &Source,
    stored: Option<&Identity>,
    options: &Options,
) -> Result<Option<u64>> {
    let Source::Backup(path) = source else { return Ok(None) };
    let (epoch, state) = tailbound_consensus::read_backup::<Replicated>(path)
        .map_err(|error| blame_backup(error, source))?;
    let is_own = stored.is_some_and(|stored| has_authority_of(state.0.ledger(), stored));
    if !(is_own || options.new_authority || options.rehearse) {
        // Only a new epoch replaces an authority, so a folder that was merely initialised takes any backup.
        ensure!(
            stored.is_none_or(|stored| epoch >= stored.generation().epoch),
            "the backup has an earlier certificate authority than this folder, and would bring back \
             that and every token of its time; add --new-authority, or if the backup is of another \
             cluster, restore it into an empty folder"
        );
        ensure!(
            options.keep_authority,
            "this folder cannot tell whether the backup's certificate authority is still the \
             cluster's. Add --keep-authority, so that relays and hosts reconnect by themselves; or \
             add --new-authority if its key was stolen, or was replaced after the backup"
        );
    }
    Ok(Some(epoch))
}

fn has_authority_of(ledger: &Ledger, identity: &Identity) -> bool {
    let theirs = ledger.access().authority.as_ref().map(|it| Authority::from_pem(it.expose()));
    matches!(theirs, Some(Ok(it)) if it.certificate_pem().trim() == identity.authority_pem().trim())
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
    if let Some(needed @ 2..) = ledger.access().servers.map(formation::needed) {
        println!(
            "It serves once it has {needed} servers. To serve alone, recover it with --servers 1."
        );
    }
}

/// Tells whoever restored a backup which of its tokens wait, and for what.
fn describe_access(ledger: &Ledger) -> String {
    let access = ledger.access();
    let list = |mut names: Vec<&str>| {
        names.sort_unstable();
        if names.is_empty() { "none".into() } else { names.join(", ") }
    };
    let suspended = access.tokens.iter().filter(|(hash, _)| ledger.is_suspended(hash));
    let relays = access.enrolled.keys().filter_map(|node| node.strip_prefix("relay/"));
    format!(
        "These API tokens are suspended: {}. They work again once these relays have said which were \
         revoked after the backup: {}. If a relay is lost, check the tokens and run `tailbound token \
         resume`.",
        list(suspended.map(|(_, token)| token.name.as_str()).collect()),
        list(relays.filter(|relay| ledger.awaits_list_of(relay)).collect()),
    )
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
