//! A verdict as it is stored and sent.

use crate::encoding::{Malformed, tagged};
use crate::v1;
use crate::verdict::Verdict;

impl Verdict {
    /// The bytes in which a verdict is stored.
    pub fn encode(&self) -> Vec<u8> {
        tagged::encode(self)
    }

    /// Reads a stored verdict of any version.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes {
            // Version 1 begins with the number of its outcome, and no MessagePack map begins with such a byte.
            [0..=3, ..] => v1::verdict(bytes),
            _ => tagged::decode(bytes),
        }
    }
}
