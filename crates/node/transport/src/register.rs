//! A server's signed list of all that was revoked in its epoch, and of the hosts with volumes.
//!
//! Servers and relays pass these to each other and keep them on disk, so that a cluster that is restored
//! from a backup can learn what the backup lacks.

use std::{collections::BTreeMap, fs, io, sync::Arc, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tailbound_model::{HostName, UnixMillis, Version};
use tokio::sync::watch;

use crate::{DataDir, Identity, Peer, Signature, Verifier, write_private};

/// Sets these signatures apart from all else that a node's key signs.
const PURPOSE: &str = "tailbound: a register of revocations";
const ROSTER: &str = "tailbound: a register's roster";
/// Beside the certificate, so that it goes when the node enrols afresh.
const FILE: &str = "tls/revoked";
/// Each epoch's register takes over from those before it, so only a run of restores needs several.
const EPOCHS: usize = 8;
const RETRY: Duration = Duration::from_secs(5);

/// What had been revoked at one version of the ledger.
#[derive(Debug, Serialize, Deserialize)]
pub struct Register {
    /// That version.
    pub version: Version,
    /// When each node was last revoked.
    pub nodes: Vec<(String, Version)>,
    /// The hashes of API tokens.
    pub tokens: Vec<[u8; 32]>,
    /// The hosts that had been given a volume.
    pub volume_hosts: Vec<HostName>,
    /// It has a signature of its own, after the register's, where earlier releases pass it on unread.
    #[serde(skip)]
    pub roster: Option<Roster>,
}

/// What was still good at the version of a [`Register`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Roster {
    /// The time of that version.
    pub time: UnixMillis,
    /// The hashes of API tokens, in order.
    pub tokens: Vec<[u8; 32]>,
    /// The relays and gateways.
    pub nodes: Vec<String>,
    /// In order, a hash of each label, with the name, of each revoked host that had enrolled again.
    pub labels: Vec<[u8; 32]>,
    /// For each of the register's nodes, the version before which join tokens cannot take its name. It is
    /// earlier than the node's revocation if that was only a change of key.
    #[serde(default)]
    pub join_tokens: Vec<Version>,
    /// The hosts that had been forgotten, and had not enrolled again.
    #[serde(default)]
    pub forgotten: Vec<HostName>,
}

impl Register {
    fn replaces(&self, old: &Self) -> bool {
        let [ours, theirs] = [self, old].map(|it| {
            it.roster.as_ref().map(|it| (&it.tokens, &it.nodes, &it.labels, &it.forgotten))
        });
        (old.version, theirs.is_some()) < (self.version, ours.is_some())
            && (ours.is_some() && ours != theirs || old.fingerprint() != self.fingerprint())
    }

    /// Identifies what it lists. Each server signs the same lists at a version of its own.
    pub(crate) fn fingerprint(&self) -> String {
        let lists = postcard::to_stdvec(&(&self.nodes, &self.tokens, &self.volume_hosts));
        hex::encode(ring::digest::digest(
            &ring::digest::SHA256,
            &lists.expect("lists can be encoded"),
        ))
    }
}

/// The latest register of each epoch, and how it travels with its signature.
pub(crate) type Registers = BTreeMap<u64, (Arc<Register>, Vec<u8>)>;

/// Yields a node's signed registers: at first all, and then each new one.
pub struct RegisterFeed {
    known: watch::Receiver<Registers>,
    told: Vec<Version>,
}

impl RegisterFeed {
    /// Waits until there is news.
    pub async fn next(&mut self) -> Vec<Vec<u8>> {
        let is_news = |(it, _): &&(Arc<Register>, _)| !self.told.contains(&it.version);
        let Ok(known) = self.known.wait_for(|all| all.values().any(|it| is_news(&it))).await else {
            return std::future::pending().await;
        };
        let news = known.values().filter(is_news).map(|(_, signed)| signed.clone()).collect();
        self.told = known.values().map(|(register, _)| register.version).collect();
        news
    }
}

impl Identity {
    /// Has this server vouch for `register`.
    pub fn sign_register(&self, register: Register) -> Result<()> {
        let signature = self.sign(&(PURPOSE, &register))?;
        let mut signed = postcard::to_stdvec(&(&register, signature))?;
        if let Some(roster) = register.roster.as_ref().map(tailbound_codec::encode) {
            let signature = self.sign(&(ROSTER, register.version, &roster))?;
            signed.extend(postcard::to_stdvec(&(roster, signature))?);
        }
        self.add_register(register, signed);
        Ok(())
    }

    /// Takes a register from another node. It is an error unless a server of this cluster signed it.
    pub fn learn_register(&self, signed: Vec<u8>) -> Result<()> {
        let mut verifier = Verifier::default();
        let (mut register, rest) = self.open_register(&signed, &mut verifier)?;
        if !rest.is_empty() {
            let (roster, signature): (Vec<u8>, Signature) = postcard::from_bytes(rest)?;
            verifier.check(self, &(ROSTER, register.version, &roster), signature)?;
            register.roster = Some(tailbound_codec::decode(&roster)?);
        }
        self.add_register(register, signed);
        self.sum_up_registers()
    }

    /// Checks a server's signature, and also gives the roster's bytes.
    fn open_register<'a>(
        &self,
        signed: &'a [u8],
        verifier: &mut Verifier,
    ) -> Result<(Register, &'a [u8])> {
        let ((register, signature), rest) = postcard::take_from_bytes(signed)?;
        verifier.check(self, &(PURPOSE, &register), signature)?;
        Ok((register, rest))
    }

    /// A signed register, without its roster, that voids `node`'s certificates of `generation`.
    pub(crate) fn proof_against(&self, node: &Peer, generation: Version) -> Option<Vec<u8>> {
        let (known, node) = (self.0.registers.borrow(), node.path());
        let voids = |(name, at): &(String, Version)| *name == node && generation < *at;
        let (_, signed) = known.values().find(|(register, _)| register.nodes.iter().any(voids))?;
        let (_, roster) = postcard::take_from_bytes::<(Register, Signature)>(signed).ok()?;
        Some(signed[..signed.len() - roster.len()].to_vec())
    }

    /// The revocations in such a proof.
    pub(crate) fn check_proof(&self, proof: &[u8]) -> Result<Vec<(String, Version)>> {
        Ok(self.open_register(proof, &mut Verifier::default())?.0.nodes)
    }

    fn add_register(&self, new: Register, signed: Vec<u8>) {
        self.0.registers.send_if_modified(|known| {
            let is_news = known.get(&new.version.epoch).is_none_or(|(old, _)| new.replaces(old));
            if is_news {
                known.insert(new.version.epoch, (Arc::new(new), signed));
            }
            if known.len() > EPOCHS {
                known.pop_first();
            }
            is_news
        });
    }

    /// The registers that this node has, oldest first.
    pub fn registers(&self) -> Vec<Arc<Register>> {
        self.0.registers.borrow().values().map(|(register, _)| register.clone()).collect()
    }

    /// The version of the latest that is on its disk.
    pub fn stored_register(&self) -> Version {
        *self.0.stored_register.borrow()
    }

    /// Follows them, for another node.
    pub fn register_feed(&self) -> RegisterFeed {
        RegisterFeed { known: self.0.registers.subscribe(), told: Vec::new() }
    }

    /// Adds the registers in `dir` to this node's, and returns all of them.
    pub fn load_registers(&self, dir: &DataDir) -> Vec<Arc<Register>> {
        let load = || -> Result<()> {
            let all: Vec<Vec<u8>> = match fs::read(dir.path().join(FILE)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
                bytes => postcard::from_bytes(&bytes?)?,
            };
            // Those of an authority that was replaced are of no use.
            all.into_iter().for_each(|signed| drop(self.learn_register(signed)));
            Ok(())
        };
        if let Err(error) = load() {
            tracing::warn!("cannot read {}: {error:#}", dir.path().join(FILE).display());
        }
        self.registers()
    }

    /// Loads the registers in `dir`, and returns the future that stores each change there for ever.
    pub fn keep_registers(&self, dir: &DataDir) -> impl Future<Output = ()> + use<> {
        self.load_registers(dir);
        let (own, path) = (self.clone(), dir.path().join(FILE));
        let mut known = own.0.registers.subscribe();
        known.mark_changed();
        async move {
            while known.changed().await.is_ok() {
                let (all, signed): (Vec<_>, Vec<_>) =
                    own.0.registers.borrow().values().cloned().unzip();
                let (own, path) = (own.clone(), path.clone());
                let store = move || {
                    let Some(latest) = all.last() else { return Ok(()) };
                    write_private(&path, &postcard::to_stdvec(&signed)?)?;
                    own.0.stored_register.send_replace(latest.version);
                    own.sum_up_registers()
                };
                if let Ok(Err(error)) = tokio::task::spawn_blocking(store).await {
                    tracing::warn!("cannot store the list of revocations: {error:#}");
                    known.mark_changed();
                    tokio::time::sleep(RETRY).await;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Role, testing::TestAuthority};

    #[tokio::test]
    async fn only_a_server_of_the_cluster_can_sign_one_and_none_is_replaced_by_an_earlier() {
        let (ours, theirs) = (TestAuthority::default(), TestAuthority::default());
        let signed = async |signer: Identity, index: u8| {
            let version = Version { epoch: 1, index: index.into() };
            let register = Register {
                version,
                nodes: Vec::new(),
                tokens: vec![[index; 32]],
                volume_hosts: Vec::new(),
                roster: None,
            };
            signer.sign_register(register).unwrap();
            signer.register_feed().next().await.remove(0)
        };
        let relay = ours.identity(Role::Relay, "r");
        for other in [ours.identity(Role::Relay, "q"), theirs.identity(Role::Server, "s")] {
            relay.learn_register(signed(other, 9).await).unwrap_err();
        }
        for index in [4, 5, 3] {
            relay.learn_register(signed(ours.identity(Role::Server, "s"), index).await).unwrap();
        }
        assert_eq!(relay.registers()[0].tokens, [[5; 32]]);
    }

    #[tokio::test]
    async fn a_roster_is_signed_and_replaces_the_same_register_without_one() {
        let authority = TestAuthority::default();
        let (server, relay) =
            (authority.identity(Role::Server, "s"), authority.identity(Role::Relay, "r"));
        let roster = Roster {
            time: UnixMillis(1),
            tokens: vec![],
            nodes: vec!["relay/r".into()],
            labels: vec![],
            join_tokens: vec![],
            forgotten: vec![],
        };
        let mut signed = Vec::new();
        for roster in [None, Some(roster)] {
            let (version, nodes, tokens, volume_hosts) = Default::default();
            server
                .sign_register(Register { version, nodes, tokens, volume_hosts, roster })
                .unwrap();
            signed = server.register_feed().next().await.remove(0);
            // As release 0.4 reads it.
            postcard::from_bytes::<(Register, Signature)>(&signed).unwrap();
            relay.learn_register(signed.clone()).unwrap();
        }
        assert_eq!(relay.registers()[0].roster.as_ref().unwrap().nodes, ["relay/r"]);
        let name = signed.windows(7).position(|it| it == b"relay/r").unwrap();
        signed[name + 6] = b'q';
        relay.learn_register(signed).unwrap_err();
    }
}
