//! The node's costly pure functions, in one place.

use crate::curve::{self, KeyPair, PublicKey, Signature};
use crate::node::Context;
use crate::wire::record::Record;

/// The record in `bytes`, if it is valid.
pub fn verify_record<'a>(_cx: &mut Context, bytes: &'a [u8]) -> Option<Record<&'a [u8]>> {
    Record::verify(bytes).ok()
}

/// Signs `digest` with the node key.
pub fn sign(_cx: &mut Context, key: &KeyPair, digest: &[u8; 32]) -> Signature {
    key.sign(digest)
}

/// Whether the holder of `key` signed `digest`.
pub fn verify(_cx: &mut Context, key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> bool {
    curve::signer(key, digest, signature).is_some()
}

/// The point shared with the holder of `theirs`, unless that is not on the curve.
pub fn agree(_cx: &mut Context, ours: &KeyPair, theirs: &PublicKey) -> Option<PublicKey> {
    ours.agree(theirs)
}
