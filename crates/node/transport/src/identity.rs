//! A node's key and certificate.

use std::{
    fmt, fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use arc_swap::ArcSwap;
use rcgen::{KeyPair, PublicKeyData};
use rustls::{
    SignatureScheme,
    client::ResolvesClientCert,
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, pem::PemObject},
    server::{ClientHello, ResolvesServerCert},
    sign::{CertifiedKey, SigningKey},
};
use tailbound_model::UnixMillis;
use tokio::sync::watch;

use crate::{
    DataDir, Labels, NodeName, Peer, Role,
    certificate::Facts,
    register::Registers,
    revocation::Revocations,
    trust::{Trust, generate_key, provider},
    write_private,
};

const KEY_FILE: &str = "tls/node.key";
const CERTIFICATE_FILE: &str = "tls/node.crt";
const AUTHORITY_FILE: &str = "tls/ca.crt";

/// A node's private key, which never leaves its machine.
#[derive(Clone)]
pub(crate) struct Key {
    pub pair: Arc<KeyPair>,
    signer: Arc<dyn SigningKey>,
}

impl Key {
    pub fn new(pair: KeyPair) -> Result<Self> {
        let der = PrivatePkcs8KeyDer::from(pair.serialize_der());
        let signer = provider().key_provider.load_private_key(der.into())?;
        Ok(Self { pair: Arc::new(pair), signer })
    }

    /// The key in `dir`, made and stored first if there is none. Storing it before enrolling lets
    /// a node whose answer was lost ask again as the same node.
    pub fn load_or_create(dir: &DataDir) -> Result<Self> {
        if let Some(pem) = read(dir, KEY_FILE)? {
            return Self::new(KeyPair::from_pem(&pem).with_context(|| damaged(dir))?);
        }
        let key = Self::new(generate_key()?)?;
        write(dir, KEY_FILE, &key.pair.serialize_pem())?;
        Ok(key)
    }
}

/// What a node shows to prove who it is. Clones share one certificate, so after a renewal every
/// listener and caller presents the new one without a restart.
#[derive(Clone)]
pub struct Identity(pub(crate) Arc<Credentials>);

pub(crate) struct Credentials {
    peer: Peer,
    pub trust: Trust,
    pub key: Key,
    pub current: ArcSwap<Issued>,
    pub revocations: watch::Sender<Revocations>,
    pub registers: watch::Sender<Registers>,
    /// The version of the latest register on its disk.
    pub stored_register: watch::Sender<tailbound_model::Version>,
    pub summaries: watch::Sender<crate::summary::Summaries>,
    pub witnessed: watch::Sender<Option<tailbound_gate::Mark>>,
}

pub(crate) struct Issued {
    pub pem: String,
    pub certified: Arc<CertifiedKey>,
    pub facts: Facts,
}

impl Issued {
    fn new(key: &Key, pem: &str) -> Result<Self> {
        let der =
            CertificateDer::from_pem_slice(pem.as_bytes()).context("reading a certificate")?;
        let facts = Facts::read(&der)?;
        let matches = facts.public_key == key.pair.subject_public_key_info();
        ensure!(matches, "the certificate of {} is for another key", facts.peer);
        let certified = Arc::new(CertifiedKey::new(vec![der], key.signer.clone()));
        Ok(Self { pem: pem.into(), certified, facts })
    }
}

impl Identity {
    /// The labels that this host's join token fixed.
    pub fn labels(&self) -> Labels {
        self.0.current.load().facts.labels.clone()
    }

    pub(crate) fn new(trust: Trust, key: Key, certificate_pem: &str) -> Result<Self> {
        let issued = Issued::new(&key, certificate_pem)?;
        let peer = issued.facts.peer.clone();
        let (current, revocations) = (ArcSwap::from_pointee(issued), watch::Sender::default());
        let (registers, stored_register, summaries, witnessed) = Default::default();
        Ok(Self(Arc::new(Credentials {
            peer,
            trust,
            key,
            current,
            revocations,
            registers,
            stored_register,
            summaries,
            witnessed,
        })))
    }

    /// The identity stored in `dir`, if its node has enrolled.
    pub fn load(dir: &DataDir) -> Result<Option<Self>> {
        let Some(certificate) = read(dir, CERTIFICATE_FILE)? else { return Ok(None) };
        let load = || {
            let authority = read(dir, AUTHORITY_FILE)?.context("ca.crt is missing")?;
            let key = read(dir, KEY_FILE)?.context("node.key is missing")?;
            let key = Key::new(KeyPair::from_pem(&key)?)?;
            Self::new(Trust::from_pem(&authority)?, key, &certificate)
        };
        load().map(Some).with_context(|| damaged(dir))
    }

    /// Stores the identity in `dir`. Another key's certificate goes first and the new one comes last, so a crash leaves the node either
    /// enrolled or not.
    pub fn store(&self, dir: &DataDir) -> Result<()> {
        let (key, certificate) =
            (self.0.key.pair.serialize_pem(), dir.path().join(CERTIFICATE_FILE));
        if certificate.exists() && read(dir, KEY_FILE)?.as_ref() != Some(&key) {
            fs::remove_file(certificate)?;
        }
        write(dir, KEY_FILE, &key)?;
        write(dir, AUTHORITY_FILE, self.authority_pem())?;
        write(dir, CERTIFICATE_FILE, &self.0.current.load().pem)
    }

    /// Presents `certificate_pem` from now on. Open connections are not disturbed.
    pub(crate) fn replace_certificate(&self, certificate_pem: &str) -> Result<()> {
        let issued = Issued::new(&self.0.key, certificate_pem)?;
        ensure!(
            issued.facts.peer == self.0.peer,
            "the new certificate names {}",
            issued.facts.peer
        );
        self.0.current.store(Arc::new(issued));
        Ok(())
    }

    /// This node as others see it.
    pub fn peer(&self) -> &Peer {
        &self.0.peer
    }

    /// This node's kind.
    pub fn role(&self) -> Role {
        self.0.peer.role
    }

    /// This node's name.
    pub fn name(&self) -> &NodeName {
        &self.0.peer.name
    }

    /// The ledger's version when this node was let in.
    pub fn generation(&self) -> tailbound_model::Version {
        self.0.current.load().facts.generation
    }

    /// When the current certificate expires.
    pub fn expires(&self) -> UnixMillis {
        self.0.current.load().facts.expires
    }

    /// The public certificate of the cluster's authority.
    pub fn authority_pem(&self) -> &str {
        &self.0.trust.pem
    }

    /// Where a node with the folder `data_dir` keeps [`Identity::authority_pem`].
    pub fn authority_path(data_dir: &Path) -> PathBuf {
        data_dir.join(AUTHORITY_FILE)
    }
}

fn read(dir: &DataDir, file: &str) -> Result<Option<String>> {
    let path = dir.path().join(file);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some).with_context(|| format!("reading {}", path.display())),
    }
}

fn write(dir: &DataDir, file: &str, pem: &str) -> Result<()> {
    let path = dir.path().join(file);
    write_private(&path, pem.as_bytes()).with_context(|| format!("writing {}", path.display()))
}

fn damaged(dir: &DataDir) -> String {
    format!(
        "the identity in {}/tls is damaged; remove that folder and start with a join token",
        dir.path().display()
    )
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.load().certified.clone())
    }
}

impl ResolvesClientCert for Credentials {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current.load().certified.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Identity({})", self.peer)
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
