//! A short-lived admin token for an operator who has lost every other.
//!
//! It is signed with the authority's key, and with one that changes whenever a server is left behind.
//! Each server keeps both in its folder.

use std::{fs, io, path::Path, time::Duration};

use ring::hmac;
use tailbound_model::{Secret, UnixMillis};
use tailbound_transport::write_private;

const PREFIX: &str = "tb_rescue_";

/// Long enough to make an ordinary token with it.
const LIFETIME: Duration = Duration::from_secs(15 * 60);

pub const KEY_FILE: &str = "rescue.key";

/// A key that no folder has yet.
pub fn new_key() -> Secret {
    Secret::new(hex::encode(rand::random::<[u8; 32]>()))
}

/// The key in the folder `dir`. It is empty in a cluster that has never left a server behind.
pub fn stored_key(dir: &Path) -> io::Result<String> {
    match fs::read_to_string(dir.join(KEY_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        key => key,
    }
}

/// Puts the ledger's `key` in the folder `dir`.
pub fn store_key(dir: &Path, key: &str) -> io::Result<()> {
    if stored_key(dir).is_ok_and(|stored| stored == key) {
        return Ok(());
    }
    write_private(&dir.join(KEY_FILE), key.as_bytes())
}

fn key(keys: [&str; 2]) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, keys.concat().as_bytes())
}

/// Makes a token from the authority's key and the ledger's.
pub fn issue(keys: [&str; 2], now: UnixMillis) -> String {
    let terms = format!("{PREFIX}{}", now.0 + LIFETIME.as_millis() as u64);
    format!("{terms}_{}", hex::encode(hmac::sign(&key(keys), terms.as_bytes())))
}

/// When `token` expires, if it is a rescue token of these keys.
pub fn expiry(keys: [&str; 2], token: &str) -> Option<UnixMillis> {
    let (terms, tag) = token.rsplit_once('_')?;
    let expires = terms.strip_prefix(PREFIX)?.parse().ok()?;
    hmac::verify(&key(keys), terms.as_bytes(), &hex::decode(tag).ok()?).ok()?;
    Some(UnixMillis(expires))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_cannot_be_prolonged_or_taken_to_another_cluster() {
        let token = issue(["ours", "key"], UnixMillis(1_000));
        assert_eq!(expiry(["ours", "key"], &token), Some(UnixMillis(901_000)));
        assert_eq!(expiry(["theirs", "key"], &token), None);
        assert_eq!(expiry(["ours", "key"], &token.replace("_901000_", "_999999_")), None);
    }
}
