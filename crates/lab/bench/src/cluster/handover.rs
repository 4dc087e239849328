//! How the first machine tells the others where the cluster is, and its token.
//!
//! The answer is sealed with a secret that all the machines were started with. Nothing is read from
//! those who connect.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result};
use ring::{aead, digest};
use serde::{Deserialize, Serialize};
use tailbound_model::Secret;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

const MAX_BYTES: u64 = 1 << 16;

/// Where the machines of a trial meet.
#[derive(Clone, Debug)]
pub(super) struct Meeting {
    /// On the first machine.
    pub address: SocketAddr,
    /// The same on every machine.
    pub secret: Secret,
}

/// All that a machine needs to join a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Invitation {
    /// The servers' APIs.
    pub addresses: Vec<String>,
    /// The relays' addresses, separated by commas.
    pub relay: String,
    /// An admin's.
    pub token: Secret,
    /// The cluster's certificate authority.
    pub ca_pem: Option<String>,
}

impl Meeting {
    /// Hands `invitation` to whoever connects, until the future is dropped.
    pub async fn invite(self, invitation: Invitation) -> Result<()> {
        let sealed = self.seal(&invitation)?;
        let listener =
            TcpListener::bind(self.address).await.context("listening for the other machines")?;
        loop {
            // A machine that misses its invitation asks again.
            let _ = listener.accept().await?.0.write_all(&sealed).await;
        }
    }

    /// Asks until the first machine answers.
    pub async fn attend(&self) -> Result<Invitation> {
        loop {
            if let Ok(stream) = TcpStream::connect(self.address).await {
                let mut sealed = Vec::new();
                stream.take(MAX_BYTES).read_to_end(&mut sealed).await?;
                return self.open(&mut sealed).context("the first machine has another secret");
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    fn seal(&self, invitation: &Invitation) -> Result<Vec<u8>> {
        let (mut sealed, nonce) = (postcard::to_stdvec(invitation)?, rand::random());
        let unique = aead::Nonce::assume_unique_for_key(nonce);
        let outcome = self.key().seal_in_place_append_tag(unique, aead::Aad::empty(), &mut sealed);
        outcome.ok().context("sealing the invitation")?;
        Ok([&nonce[..], &sealed].concat())
    }

    fn open(&self, sealed: &mut [u8]) -> Option<Invitation> {
        let (nonce, body) = sealed.split_first_chunk_mut()?;
        let nonce = aead::Nonce::assume_unique_for_key(*nonce);
        postcard::from_bytes(self.key().open_in_place(nonce, aead::Aad::empty(), body).ok()?).ok()
    }

    fn key(&self) -> aead::LessSafeKey {
        let hash = digest::digest(&digest::SHA256, self.secret.expose().as_bytes());
        let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, hash.as_ref());
        aead::LessSafeKey::new(key.expect("SHA-256 gives a key's 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_secret_opens_an_invitation() {
        let meeting =
            |secret| Meeting { address: ([127, 0, 0, 1], 1).into(), secret: Secret::new(secret) };
        let (addresses, relay, ca_pem) = Default::default();
        let invitation = Invitation { addresses, relay, token: Secret::new("token"), ca_pem };
        let sealed = meeting("right").seal(&invitation).unwrap();

        assert_eq!(meeting("right").open(&mut sealed.clone()), Some(invitation));
        assert_eq!(meeting("wrong").open(&mut sealed.clone()), None);
    }
}
