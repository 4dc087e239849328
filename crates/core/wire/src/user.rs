//! Which user a job runs as.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A position in the block of user ids that hosts keep for jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserNumber(pub u64);

impl UserNumber {
    /// The size of the block.
    pub const COUNT: u32 = 0x0800_0000;

    /// The one that a name gets unless it is taken. Files on disks carry it, so it must never change.
    pub fn usual(name: &str) -> Self {
        let digest = Sha256::digest(name);
        let number = digest[..8].iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        Self(number % u64::from(Self::COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_gives_the_same_user_in_every_release() {
        assert_eq!(UserNumber::usual("postgres").0, 0xa942b37ccfaf5a81 % (1 << 27));
    }
}
