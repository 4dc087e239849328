//! Damaged credentials, at the one route that reads a caller's bytes before it knows the caller.

use base64::prelude::*;
use proptest::{collection::vec, prelude::*, sample::Index};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use tailbound_model::{Secret, UnixMillis, Version};

use super::{Credential, JoinToken, Names, client};
use crate::{Authority, Identity, Peer, Role, certificate::Facts, clock};

type Damage = Vec<(Index, u8)>;

fn damage() -> impl Strategy<Value = Damage> {
    vec((any::<Index>(), any::<u8>()), 1..4)
}

fn damaged(mut bytes: Vec<u8>, damage: &Damage) -> Vec<u8> {
    damage.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
    bytes
}

fn generation() -> impl Strategy<Value = Version> {
    any::<(u64, u64)>().prop_map(|(epoch, index)| Version { epoch, index })
}

fn relay() -> Peer {
    Peer { role: Role::Relay, name: "r1".parse().unwrap() }
}

/// The generation that `authority` would certify `holder` at, if it accepts `credential`.
fn accepted(authority: &Authority, holder: &Identity, credential: Credential) -> Option<Version> {
    let asked = (holder.role(), &[holder.name().clone()][..]);
    let request = client::request(credential, &holder.0.key, asked, &[]).unwrap();
    authority.check(request, clock::wall()).ok().map(|claim| claim.generation)
}

proptest! {
    #[test]
    fn only_an_intact_certificate_is_renewed(generation in generation(), damage in damage()) {
        let authority = Authority::generate().unwrap();
        let holder = authority.identity_at(relay(), generation, &[]).unwrap();
        let pem = holder.0.current.load().pem.clone();
        let intact = CertificateDer::from_pem_slice(pem.as_bytes()).unwrap().to_vec();
        prop_assert_eq!(accepted(&authority, &holder, Credential::Certificate(pem)), Some(generation));

        let bytes = damaged(intact.clone(), &damage);
        let _either_way = Facts::read(&CertificateDer::from(&bytes[..]));
        let text = BASE64_STANDARD.encode(&bytes);
        let pem = format!("-----BEGIN CERTIFICATE-----\n{text}\n-----END CERTIFICATE-----\n");
        let renewed = accepted(&authority, &holder, Credential::Certificate(pem));
        prop_assert_eq!(renewed, (bytes == intact).then_some(generation));
    }

    #[test]
    fn only_an_intact_token_admits(generation in generation(), damage in damage()) {
        let authority = Authority::generate().unwrap();
        let holder = authority.identity_at(relay(), Version::default(), &[]).unwrap();
        let token = authority.join_token(Role::Relay, Names::Unused, UnixMillis(u64::MAX), generation);
        let admitted = |token: &JoinToken| {
            accepted(&authority, &holder, Credential::Token(Secret::new(token.to_string())))
        };
        prop_assert_eq!(admitted(&token), Some(generation));

        let bytes = damaged(postcard::to_stdvec(&token).unwrap(), &damage);
        if let Ok(other) = postcard::from_bytes::<JoinToken>(&bytes) {
            let is_intact = other.to_string() == token.to_string();
            prop_assert_eq!(admitted(&other), is_intact.then_some(generation));
        }
    }
}
