//! The short name by which a key is logged and revoked.

use std::fmt;
use std::str::FromStr;

use seedbed_format::Digest;
use serde::{Deserialize, Serialize};

/// The start of a public key's digest, written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct KeyId(u64);

impl KeyId {
    /// The key is digested and not its certificate, because anyone can alter a signature and keep it valid.
    pub(super) fn of(public_key: &[u8]) -> KeyId {
        KeyId(u64::from_be_bytes(*Digest::of(public_key).0.first_chunk().expect("a digest has 32 bytes")))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for KeyId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<KeyId, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(KeyId).ok_or("a key's id is 16 hexadecimal digits")
    }
}

impl From<KeyId> for String {
    fn from(key: KeyId) -> String {
        key.to_string()
    }
}

impl TryFrom<String> for KeyId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<KeyId, Self::Error> {
        text.parse()
    }
}
