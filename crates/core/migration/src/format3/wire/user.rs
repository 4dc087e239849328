use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserNumber(pub u64);

impl UserNumber {
    pub const COUNT: u32 = 0x0800_0000;
    pub fn usual(name: &str) -> Self {
        let digest = Sha256::digest(name);
        let number = digest[..8].iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        Self(number % u64::from(Self::COUNT))
    }
}
