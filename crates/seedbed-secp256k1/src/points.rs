//! The multiples of the generator that an attempt has computed, whichever library asked for them.
//!
//! They come from libsecp256k1, which is the faster of the two. Only a hook's shortcut may call these functions.

use secp256k1::ffi::types::AlignedType;
use secp256k1::{AllPreallocated, PublicKey, Secp256k1, SecretKey, ffi};
use seedbed_host::table;

use crate::libsecp256k1_hooks::CREATE;

/// A point in compressed form.
pub(crate) type Compressed = [u8; 33];

/// A public key, and the secret that it was made from.
#[derive(Clone, Copy)]
pub(crate) struct Key {
    pub point: PublicKey,
    pub logarithm: SecretKey,
}

table!(
    /// Each multiple, by its scalar.
    static MULTIPLES: PublicKey
);
table!(
    /// The multiples that nodes may send each other, by their compressed form.
    static KEYS: Key
);
table!(
    /// One context for all nodes, under the empty key.
    static CONTEXT: &'static Secp256k1<AllPreallocated<'static>>
);

/// `Secp256k1::new` would draw from the calling node's `rand::rng()`, if any crate in the build has turned on `rand`.
fn context() -> &'static Secp256k1<AllPreallocated<'static>> {
    CONTEXT.get(&()).unwrap_or_else(|| {
        let room = vec![AlignedType::zeroed(); Secp256k1::preallocate_size()].leak();
        let context = Box::leak(Box::new(Secp256k1::preallocated_new(room).expect("the room has that size")));
        CONTEXT.insert(&(), context);
        context
    })
}

/// The generator times `scalar`.
pub(crate) fn multiple(scalar: SecretKey) -> PublicKey {
    let scalar = scalar.secret_bytes();
    MULTIPLES.get(&scalar).unwrap_or_else(|| {
        // SAFETY: the context can sign, and the scalar is a valid secret, so the call fills in the point.
        let point = unsafe {
            let mut point = ffi::PublicKey::new();
            assert_eq!(CREATE::real(context().ctx().as_ptr(), &mut point, scalar.as_ptr()), 1);
            PublicKey::from(point)
        };
        MULTIPLES.insert(&scalar, point);
        point
    })
}

/// The generator times `scalar`, if that or its opposite has been computed.
#[cfg(feature = "k256")]
pub(crate) fn computed_multiple(scalar: SecretKey) -> Option<PublicKey> {
    let opposite = || Some(MULTIPLES.get(&scalar.negate().secret_bytes())?.negate(context()));
    MULTIPLES.get(&scalar.secret_bytes()).or_else(opposite)
}

/// The public key of `secret`, whose logarithm is known from now on.
pub(crate) fn make_key(secret: SecretKey) -> PublicKey {
    let point = multiple(secret);
    KEYS.insert(&point.serialize(), Key { point, logarithm: secret });
    point
}

/// The key with exactly these bytes, if the attempt made it.
pub(crate) fn find_key(point: &Compressed) -> Option<Key> {
    KEYS.get(point)
}
