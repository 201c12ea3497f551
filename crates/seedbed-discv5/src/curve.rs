//! The public-key cryptography of the "v4" identity scheme, on secp256k1.

use std::sync::LazyLock;

use secp256k1::{All, Message, Secp256k1, SecretKey, ecdh, ecdsa};
use sha2::{Digest, Sha256};
use sha3::Keccak256;

use crate::id::Id;

/// A compressed curve point.
pub type PublicKey = [u8; 33];
/// An ECDSA signature: `r`, then `s`.
pub type Signature = [u8; 64];

static CURVE: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// A node key or an ephemeral key, with its public half.
#[derive(Clone)]
pub struct KeyPair {
    secret: SecretKey,
    point: secp256k1::PublicKey,
}

impl KeyPair {
    /// The key with this secret. The few values that are not valid secrets are hashed until they are.
    pub fn new(secret: [u8; 32]) -> Self {
        match SecretKey::from_byte_array(secret) {
            Ok(secret) => KeyPair { secret, point: secret.public_key(&CURVE) },
            Err(_) => Self::new(Sha256::digest(secret).into()),
        }
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        self.point.serialize()
    }

    /// The id of the node that has this key.
    pub fn id(&self) -> Id {
        id_of_point(&self.point)
    }

    /// Signs a digest. The signature is deterministic (RFC 6979).
    pub fn sign(&self, digest: &[u8; 32]) -> Signature {
        CURVE.sign_ecdsa(Message::from_digest(*digest), &self.secret).serialize_compact()
    }

    /// The point shared with the holder of `theirs`, unless that is not on the curve.
    pub fn agree(&self, theirs: &PublicKey) -> Option<PublicKey> {
        let coordinates = ecdh::shared_secret_point(&decompress(theirs)?, &self.secret);
        // A compressed point is 2 or 3, by the parity of y, followed by x.
        let mut shared = [0; 33];
        shared[0] = 2 + (coordinates[63] & 1);
        shared[1..].copy_from_slice(&coordinates[..32]);
        Some(shared)
    }
}

/// The id of the holder of `key`, if they signed `digest`.
pub fn signer(key: &PublicKey, digest: &[u8; 32], signature: &Signature) -> Option<Id> {
    let (point, signature) = (decompress(key)?, ecdsa::Signature::from_compact(signature).ok()?);
    CURVE.verify_ecdsa(Message::from_digest(*digest), &signature, &point).ok()?;
    Some(id_of_point(&point))
}

/// The id of the holder of `key`, unless that is not on the curve.
pub fn id_of(key: &PublicKey) -> Option<Id> {
    Some(id_of_point(&decompress(key)?))
}

/// The digest that a handshake signs.
pub fn identity_proof(challenge_data: &[u8], ephemeral: &PublicKey, recipient: &Id) -> [u8; 32] {
    let parts: [&[u8]; 4] = [b"discovery v5 identity proof", challenge_data, ephemeral, &recipient.0];
    parts.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize().into()
}

fn decompress(key: &PublicKey) -> Option<secp256k1::PublicKey> {
    secp256k1::PublicKey::from_byte_array_compressed(*key).ok()
}

fn id_of_point(point: &secp256k1::PublicKey) -> Id {
    Id(Keccak256::digest(&point.serialize_uncompressed()[1..]).into())
}
