//! Encryption for one recipient. HPKE (RFC 9180) with X25519 and HKDF-SHA256 gives a sender one key,
//! and ChaCha20-Poly1305 encrypts each message with it.
//!
//! Every message carries the encapsulated key and a random nonce, so it opens alone, in any order.

use std::fmt;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ExportOnlyAead, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519,
};
use parking_lot::Mutex;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Serialize, de::DeserializeOwned};

use super::encode;

const PURPOSE: &[u8] = b"tailbound: a key for messages";

pub(crate) type PublicKey = [u8; 32];

/// The key of one sender's messages to one recipient. Agreeing on it costs several times what
/// signing a message does, so a server does that once for each start of a host.
#[derive(Debug)]
pub(crate) struct SharedKey {
    pub encapsulated: PublicKey,
    key: LessSafeKey,
}

impl SharedKey {
    pub fn new(to: &PublicKey) -> Result<Self> {
        let to = Deserializable::from_bytes(to)?;
        let (encapsulated, context) =
            hpke::setup_sender::<ExportOnlyAead, HkdfSha256, X25519>(&OpModeS::Base, &to, PURPOSE)?;
        Self::exported(encapsulated.to_bytes().into(), |secret| context.export(PURPOSE, secret))
    }

    fn exported(
        encapsulated: PublicKey,
        export: impl FnOnce(&mut [u8]) -> Result<(), hpke::HpkeError>,
    ) -> Result<Self> {
        let mut secret = [0; 32];
        export(&mut secret)?;
        let key = UnboundKey::new(&CHACHA20_POLY1305, &secret).expect("it has the cipher's length");
        Ok(Self { encapsulated, key: LessSafeKey::new(key) })
    }

    /// The result can be decrypted only with the same `context`, which begins with its purpose.
    pub fn encrypt(&self, context: &impl Serialize, plain: &[u8]) -> Result<Bytes> {
        let (nonce, mut text) = (rand::random::<[u8; NONCE_LEN]>(), plain.to_vec());
        let (unique, context) = (Nonce::assume_unique_for_key(nonce), Aad::from(encode(context)?));
        let sealed = self.key.seal_in_place_append_tag(unique, context, &mut text);
        sealed.map_err(|_| anyhow!("it is too long to encrypt"))?;
        Ok([&self.encapsulated[..], &nonce, &text].concat().into())
    }
}

/// A message's encapsulated key, and the rest.
pub(super) fn split_key(body: &[u8]) -> Result<(&PublicKey, &[u8])> {
    body.split_first_chunk().context("it is cut short")
}

/// It is only ever in one process's memory.
pub(crate) struct PrivateKey {
    key: <X25519 as Kem>::PrivateKey,
    /// That of the last sender, which is nearly always the leader.
    shared: Mutex<Option<SharedKey>>,
}

impl PrivateKey {
    pub fn generate() -> (Self, PublicKey) {
        let (key, public) = X25519::gen_keypair();
        (Self { key, shared: Mutex::default() }, public.to_bytes().into())
    }

    /// The same key for the same `secret`.
    pub fn derive(secret: &[u8]) -> (Self, PublicKey) {
        let (key, public) = X25519::derive_keypair(secret);
        (Self { key, shared: Mutex::default() }, public.to_bytes().into())
    }

    fn agree(&self, encapsulated: &PublicKey) -> Result<SharedKey> {
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519>(
            &OpModeR::Base,
            &self.key,
            &Deserializable::from_bytes(encapsulated)?,
            PURPOSE,
        )?;
        SharedKey::exported(*encapsulated, |secret| context.export(PURPOSE, secret))
    }

    /// Undoes [`SharedKey::encrypt`], and decodes the result.
    pub fn decrypt<T: DeserializeOwned>(&self, context: &impl Serialize, body: &[u8]) -> Result<T> {
        Ok(tailbound_codec::decode(&self.open(context, body)?)?)
    }

    /// Undoes [`SharedKey::encrypt`].
    pub fn open(&self, context: &impl Serialize, body: &[u8]) -> Result<Vec<u8>> {
        let (encapsulated, rest) = split_key(body)?;
        let (nonce, text) = rest.split_first_chunk().context("it is cut short")?;
        let (mut last, mut text) = (self.shared.lock(), text.to_vec());
        let known = last.take().filter(|last| last.encapsulated == *encapsulated);
        let shared = last.insert(known.map_or_else(|| self.agree(encapsulated), Ok)?);
        let (nonce, context) = (Nonce::assume_unique_for_key(*nonce), Aad::from(encode(context)?));
        let plain = shared.key.open_in_place(nonce, context, &mut text);
        let length = plain.map_err(|_| anyhow!("it is not encrypted for this key"))?.len();
        text.truncate(length);
        Ok(text)
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PrivateKey")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_message_opens_alone_and_only_in_its_context() {
        let (private, public) = PrivateKey::generate();
        let [one, other] = [(); 2].map(|()| SharedKey::new(&public).unwrap());
        let plain = encode(&"text").unwrap();
        let sealed = [&one, &one, &other, &one].map(|key| key.encrypt(&1, &plain).unwrap());
        assert_ne!(sealed[0], sealed[1]);
        for message in sealed.iter().rev() {
            private.decrypt::<String>(&2, message).unwrap_err();
            assert_eq!(private.decrypt::<String>(&1, message).unwrap(), "text");
        }
    }
}
