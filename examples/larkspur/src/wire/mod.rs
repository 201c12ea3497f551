//! The bytes of discv5 5.1: packets, the messages inside them, and node records.
//!
//! Nothing here keeps state. Decoders accept any bytes, never panic, and borrow from their input.

pub mod message;
pub mod packet;
pub mod record;
mod rlp;

/// Why bytes were refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed: {0}")]
pub struct Malformed(pub &'static str);

impl From<alloy_rlp::Error> for Malformed {
    fn from(_: alloy_rlp::Error) -> Self {
        Malformed("not the expected RLP")
    }
}

fn require(condition: bool, otherwise: &'static str) -> Result<(), Malformed> {
    if condition { Ok(()) } else { Err(Malformed(otherwise)) }
}
