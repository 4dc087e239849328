//! Keeps relays from reading, forging or changing what servers and hosts tell each other about tasks.
//!
//! Each start of an agent makes a key, and signs it with its certificate's. A server encrypts
//! assignments and questions under a key that only it and that host can work out, and signs that key once.
//! Whatever decrypts under it is then the server's. A question brings a key for its answer.
//! Nothing of the kind is ever sent plain: a server that lacks a host's key asks for it instead.
//!
//! A sealed message is for one start of one host, and a host never goes back to an older version or
//! starts a session of `exec` twice. So repeating one does nothing.

mod cipher;
pub(crate) mod routes;

use std::{
    collections::HashMap,
    io,
    sync::{Arc, OnceLock},
};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tailbound_feed::{Answer, Down, ToHost};
use tailbound_gate::Mark;
use tailbound_model::{HostName, Incarnation, Version};
use tailbound_transport::{Identity, Peer, Role, Signature, Verifier};

use self::cipher::SharedKey;
pub(crate) use self::cipher::{PrivateKey, PublicKey};

const HOST_KEY: &str = "tailbound: a host's key";
const FOR_HOST: &str = "tailbound: a message for a host";
const OUTPUT: &str = "tailbound: a task's output";

/// An agent's last messages can arrive after its successor's first.
const STARTS_KEPT: usize = 3;

fn needs_seal(message: &ToHost) -> bool {
    matches!(
        message,
        ToHost::Assignment(_)
            | ToHost::Diff(_)
            | ToHost::Piece(_)
            | ToHost::Question { .. }
            | ToHost::Namesake
    )
}

pub(crate) fn encode(message: &impl Serialize) -> io::Result<Bytes> {
    Ok(tailbound_codec::encode(message).into())
}

/// A mark goes after a message, where earlier releases do not read.
fn add_mark(message: &[u8], mark: Option<Mark>) -> Vec<u8> {
    tailbound_codec::append(&mark, message.to_vec())
}

fn with_mark<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, Option<Mark>)> {
    let (message, rest) = tailbound_codec::take(bytes)?;
    Ok((message, if rest.is_empty() { None } else { tailbound_codec::decode(rest)? }))
}

#[derive(Clone, Debug)]
struct HostKey {
    start: Incarnation,
    key: Arc<SharedKey>,
    /// This server's, of the encapsulated key, once it has been needed.
    signature: Arc<OnceLock<Bytes>>,
    /// Of the certificate that signed it.
    generation: Version,
}

/// A server's end.
#[derive(Debug)]
pub struct Sealer {
    server: Identity,
    /// Each host's latest, oldest first.
    keys: Mutex<HashMap<HostName, Vec<HostKey>>>,
    pub(crate) witnesses: crate::Witnesses,
}

impl Sealer {
    /// It knows no host's key yet.
    pub fn new(server: Identity) -> Self {
        Self { server, keys: Mutex::default(), witnesses: Default::default() }
    }

    /// Takes a [`tailbound_feed::FromHost::Key`], if that host's agent signed it for that start.
    pub fn learn(&self, host: &HostName, start: Incarnation, signed: &[u8]) -> Result<()> {
        let ((key, signature), mark) = with_mark::<(PublicKey, Signature)>(signed)?;
        self.witnesses.handle_mark(&agent(host), mark);
        if self.has_key(host, start) {
            return Ok(());
        }
        let content = (HOST_KEY, host, start, key);
        let (signer, generation) = Verifier::default().signer(&self.server, &content, signature)?;
        ensure!(signer == agent(host), "it comes from {signer}");
        ensure!(!self.server.has_revoked(&signer, generation), "its certificate is revoked");
        let key = Arc::new(SharedKey::new(&key)?);
        let mut keys = self.keys.lock();
        let kept = keys.entry(host.clone()).or_default();
        kept.retain(|old| old.start != start);
        kept.push(HostKey { start, key, signature: Arc::default(), generation });
        kept.drain(..kept.len().saturating_sub(STARTS_KEPT));
        Ok(())
    }

    pub(crate) fn has_key(&self, host: &HostName, start: Incarnation) -> bool {
        self.find(host, start, |_| ()).is_some()
    }

    fn find<T>(&self, host: &HostName, start: Incarnation, read: fn(&HostKey) -> T) -> Option<T> {
        let keys = self.keys.lock();
        let known = keys.get(host)?.iter().find(|it| it.start == start)?;
        let (generation, read) = (known.generation, read(known));
        drop(keys);
        (!self.server.has_revoked(&agent(host), generation)).then_some(read)
    }

    pub(crate) fn forget(&self, host: &HostName) {
        self.keys.lock().remove(host);
    }

    /// Seals `down` if it needs that.
    pub fn seal(&self, down: Down) -> io::Result<Down> {
        match down {
            Down::Host(host, start, message) if needs_seal(&message) => {
                self.seal_encoded(host, start, &encode(&message)?)
            }
            other => Ok(other),
        }
    }

    /// Seals a message that [`encode`] gave. Without the host's key the message is lost, as on a bad link.
    /// So it is if the host has seen an entry that this server lacks.
    pub(crate) fn seal_encoded(
        &self,
        host: HostName,
        start: Incarnation,
        plain: &[u8],
    ) -> io::Result<Down> {
        let context = (FOR_HOST, &host, start);
        let sealed = self.find(&host, start, HostKey::clone).and_then(|it| {
            let plain = add_mark(plain, self.witnesses.mark_for(&agent(&host)).ok()?);
            Some((it.key.encrypt(&context, &plain).ok()?, it))
        });
        let Some((body, known)) = sealed else {
            return Ok(Down::Host(host, start, ToHost::KeyWanted));
        };
        let signature = match known.signature.get() {
            Some(signature) => signature.clone(),
            None => {
                let signed = self.server.sign(&(context, known.key.encapsulated));
                let signed = encode(&signed.map_err(io::Error::other)?)?;
                known.signature.get_or_init(|| signed).clone()
            }
        };
        Ok(Down::Host(host, start, ToHost::Sealed { body, signature }))
    }
}

fn agent(host: &HostName) -> Peer {
    Peer { role: Role::Agent, name: host.clone() }
}

/// A host's end.
#[derive(Debug)]
pub(crate) struct Opener {
    own: Identity,
    key: PrivateKey,
    /// The last sender's encapsulated key, whose signature has been checked.
    trusted: Mutex<Option<PublicKey>>,
    /// The public key with the host's signature.
    signed_key: Bytes,
}

impl Opener {
    pub fn new(own: Identity, host: &HostName, start: Incarnation) -> Result<Self> {
        let (key, public) = PrivateKey::generate();
        let signed_key = encode(&(public, own.sign(&(HOST_KEY, host, start, public))?))?;
        Ok(Self { own, key, trusted: Mutex::default(), signed_key })
    }

    /// For [`Sealer::learn`].
    pub fn signed_key(&self) -> Bytes {
        add_mark(&self.signed_key, *self.own.witnessed().borrow()).into()
    }

    /// Undoes [`Sealer::seal`], and refuses what lacks a seal that it needs.
    pub fn open(&self, down: Down) -> Result<Down> {
        match down {
            Down::Host(host, start, ToHost::Sealed { body, signature }) => {
                let (context, sender) = ((FOR_HOST, &host, start), *cipher::split_key(&body)?.0);
                if *self.trusted.lock() != Some(sender) {
                    let signature = tailbound_codec::decode(&signature)?;
                    Verifier::default().check(&self.own, &(context, sender), signature)?;
                    *self.trusted.lock() = Some(sender);
                }
                let (message, mark) = with_mark(&self.key.open(&context, &body)?)?;
                mark.into_iter().for_each(|mark| self.own.witness(mark));
                Ok(Down::Host(host, start, message))
            }
            Down::Host(.., message) if needs_seal(&message) => bail!("it is not signed"),
            other => Ok(other),
        }
    }
}

/// A host's answer, or why there is none.
pub(crate) type Output = Result<Answer, String>;

/// Only the host that was asked has seen `reply_key`, so no relay can make up an answer either.
pub(crate) fn seal_output(reply_key: &PublicKey, output: &Output) -> Result<Bytes> {
    SharedKey::new(reply_key)?.encrypt(&OUTPUT, &encode(output)?)
}

pub(crate) fn open_output(key: &PrivateKey, sealed: &[u8]) -> Result<Output> {
    key.decrypt(&OUTPUT, sealed)
}

#[cfg(test)]
mod tests {
    use tailbound_feed::{LogQuery, Question};
    use tailbound_model::TaskId;
    use tailbound_transport::testing::TestAuthority;

    use super::*;

    const START: Incarnation = Incarnation(1);

    #[test]
    fn a_server_encrypts_only_for_a_key_that_the_hosts_own_valid_certificate_signed() {
        let (authority, host): (_, HostName) = (TestAuthority::default(), "h".parse().unwrap());
        let server = authority.identity(Role::Server, "s");
        let sealer = Sealer::new(server.clone());
        let question =
            Question::Logs(LogQuery { task: TaskId(1), from: None, log: None, limit: 1 });
        let message = ToHost::Question { replica: START, number: 1, question, reply_key: [7; 32] };
        let plain = Down::Host(host.clone(), START, message);
        let wanted = Down::Host(host.clone(), START, ToHost::KeyWanted);

        let own = authority.identity(Role::Agent, "h");
        for (signer, start) in [
            (authority.identity(Role::Relay, "h"), START),
            (authority.identity(Role::Agent, "other"), START),
            (TestAuthority::default().identity(Role::Agent, "h"), START),
            (own.clone(), Incarnation(2)),
        ] {
            let impostor = Opener::new(signer, &host, start).unwrap();
            sealer.learn(&host, START, &impostor.signed_key()).unwrap_err();
            assert_eq!(sealer.seal(plain.clone()).unwrap(), wanted);
        }

        let [opener, other_key] = [(); 2].map(|()| Opener::new(own.clone(), &host, START).unwrap());
        sealer.learn(&host, START, &opener.signed_key()).unwrap();
        let sealed = sealer.seal(plain.clone()).unwrap();
        assert_eq!(opener.open(sealed.clone()).unwrap(), plain);
        other_key.open(sealed.clone()).unwrap_err();

        // A relay can encrypt for the host too, and has seen the server's signature.
        let relay = Sealer::new(authority.identity(Role::Relay, "r"));
        relay.learn(&host, START, &opener.signed_key()).unwrap();
        let parts = |down| match down {
            Down::Host(.., ToHost::Sealed { body, signature }) => (body, signature),
            other => panic!("{other:?}"),
        };
        let ((real, signature), (forged, own)) =
            (parts(sealed), parts(relay.seal(plain.clone()).unwrap()));
        let spliced = [&real[..32], &forged[32..]].concat().into();
        for (body, signature) in
            [(spliced, signature.clone()), (forged.clone(), signature), (forged, own)]
        {
            opener
                .open(Down::Host(host.clone(), START, ToHost::Sealed { body, signature }))
                .unwrap_err();
        }
        opener.open(plain.clone()).unwrap_err();

        server.revoke([("agent/h".into(), Version { epoch: 1, index: 0 })]);
        assert_eq!(sealer.seal(plain).unwrap(), wanted);
        sealer.learn(&host, START, &opener.signed_key()).unwrap_err();
    }
}
