//! A short-lived admin token for an operator who has lost every other.
//!
//! It is signed with the authority's key. Whoever can read that from a server's folder owns the
//! cluster already, so this lets in nobody new.

use std::time::Duration;

use ring::hmac;
use tailbound_model::UnixMillis;

const PREFIX: &str = "tb_rescue_";

/// Long enough to make an ordinary token with it.
const LIFETIME: Duration = Duration::from_secs(15 * 60);

fn key(authority_pem: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, authority_pem.as_bytes())
}

/// Makes a token.
pub fn issue(authority_pem: &str, now: UnixMillis) -> String {
    let terms = format!("{PREFIX}{}", now.0 + LIFETIME.as_millis() as u64);
    format!("{terms}_{}", hex::encode(hmac::sign(&key(authority_pem), terms.as_bytes())))
}

/// When `token` expires, if it is a rescue token of this authority.
pub fn expiry(authority_pem: &str, token: &str) -> Option<UnixMillis> {
    let (terms, tag) = token.rsplit_once('_')?;
    let expires = terms.strip_prefix(PREFIX)?.parse().ok()?;
    hmac::verify(&key(authority_pem), terms.as_bytes(), &hex::decode(tag).ok()?).ok()?;
    Some(UnixMillis(expires))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_cannot_be_prolonged_or_taken_to_another_cluster() {
        let token = issue("ours", UnixMillis(1_000));
        assert_eq!(expiry("ours", &token), Some(UnixMillis(901_000)));
        assert_eq!(expiry("theirs", &token), None);
        assert_eq!(expiry("ours", &token.replace("_901000_", "_999999_")), None);
    }
}
