//! A handshake's curve operations for a run in which every secret key is known to all.
//!
//! They give what [`curve`](crate::curve) gives, bit for bit, in about half the time. They take variable time, which
//! would leak a real secret, so [`shared`](crate::shared) uses them only for keys that it finds in the run's memo.

mod field;

use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::scalar::IsHigh;
use k256::elliptic_curve::{Curve, PrimeField};
use k256::{FieldBytes, Scalar, Secp256k1};
use ruint::aliases::U256;
use sha2::Sha256;

use self::field::Field;
use crate::curve::{PublicKey, Signature};

/// Both coordinates of the generator times each byte but zero, at each place of a big-endian scalar.
#[repr(align(64))]
struct Multiples([u8; 32 * 255 * 64]);

static MULTIPLES: Multiples = Multiples(*include_bytes!(concat!(env!("OUT_DIR"), "/multiples")));

/// The public half of `secret`, and the point that it shares with `their_secret`. `None` unless both are scalars.
///
/// The shared point is the generator times the product of the two, so it too comes from the table.
pub fn key_and_agreement(secret: [u8; 32], their_secret: [u8; 32]) -> Option<[PublicKey; 2]> {
    let ours = scalar(secret)?;
    let [key, shared] = [ours, ours * scalar(their_secret)?].map(|scalar| Point::generator_times(&scalar));
    // One inversion serves both.
    let inverse = (key.zzz * shared.zzz).invert()?;
    Some([key.compress(inverse * shared.zzz), shared.compress(inverse * key.zzz)])
}

/// The signature of RFC 6979, with the lower `s`. `None` unless `secret` is a scalar.
pub fn sign(secret: [u8; 32], digest: &[u8; 32]) -> Option<Signature> {
    let reduce = |bytes: [u8; 32]| Scalar::reduce(&FieldBytes::from(bytes));
    let (key, message) = (scalar(secret)?, reduce(*digest));
    let mut nonce = [0; 32];
    rfc6979::KGenerator::<Sha256, _>::new(&secret, &message.to_bytes(), &[], Secp256k1::ORDER.as_ref())
        .fill_next_k(&mut nonce);
    let nonce = scalar(nonce)?;
    let point = Point::generator_times(&nonce);
    let [_, x @ ..] = point.compress(point.zzz.invert()?);
    let r = reduce(x);
    let inverse = U256::from_be_bytes::<32>(nonce.to_bytes().into())
        .inv_mod(U256::from_limbs(Secp256k1::ORDER.to_words()))?;
    let s = reduce(inverse.to_be_bytes()) * (message + r * key);
    let s = if s.is_high().into() { -s } else { s };
    [r, s].map(|half| <[u8; 32]>::from(half.to_bytes())).as_flattened().try_into().ok()
}

fn scalar(bytes: [u8; 32]) -> Option<Scalar> {
    Scalar::from_repr(bytes.into()).into_option().filter(|scalar| *scalar != Scalar::ZERO)
}

/// The point `(x / zz, y / zzz)`, where `zz³ = zzz²`.
struct Point {
    x: Field,
    y: Field,
    zz: Field,
    zzz: Field,
}

impl Point {
    /// Sums one multiple for each byte of `scalar`, which is not zero.
    fn generator_times(scalar: &Scalar) -> Point {
        let (table, mut terms, mut count) = (MULTIPLES.0.as_chunks::<64>().0, [[0; 64]; 32], 0);
        // Copied out first, so that the cache misses overlap.
        for (place, byte) in scalar.to_bytes().into_iter().enumerate().filter(|&(_, byte)| byte != 0) {
            terms[count] = table[255 * place + usize::from(byte) - 1];
            count += 1;
        }
        let mut terms =
            terms[..count].iter().map(|term| [0, 1].map(|half| Field::from_bytes(&term.as_chunks().0[half])));
        let [x, y] = terms.next().expect("the scalar is not zero");
        terms.fold(Point { x, y, zz: Field::ONE, zzz: Field::ONE }, Point::add)
    }

    /// The Explicit-Formulas Database's `madd-2008-s`. It cannot add a point to itself or its opposite, which never
    /// arises: the two are different multiples of the generator whose sum is below the group's order.
    #[inline(always)]
    fn add(self, [x, y]: [Field; 2]) -> Point {
        let (p, r) = (x * self.zz - self.x, y * self.zzz - self.y);
        let pp = p * p;
        let (ppp, q) = (p * pp, self.x * pp);
        let x = r * r - ppp - q - q;
        Point { x, y: r * (q - x) - self.y * ppp, zz: self.zz * pp, zzz: self.zzz * ppp }
    }

    fn compress(&self, zzz_inverse: Field) -> PublicKey {
        let z_inverse = self.zz * zzz_inverse;
        let mut key = [2 + ((self.y * zzz_inverse).to_bytes()[31] & 1); 33];
        key[1..].copy_from_slice(&(self.x * z_inverse * z_inverse).to_bytes());
        key
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::curve::KeyPair;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    /// Many of the bytes are the first or last of their row of the table, or have no entry.
    fn bytes() -> impl Strategy<Value = [u8; 32]> {
        prop::array::uniform32(prop_oneof![any::<u8>(), Just(0), Just(1), Just(255)])
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn every_result_is_libsecp256k1s(ours in bytes(), theirs in bytes(), digest in bytes()) {
            let (our_key, their_key) = (KeyPair::new(ours), KeyPair::new(theirs));
            let shared = our_key.agree(&their_key.public()).unwrap();
            assert_eq!(key_and_agreement(ours, theirs), Some([our_key.public(), shared]));
            assert_eq!(sign(ours, &digest), Some(our_key.sign(&digest)));
        }
    }

    #[test]
    fn what_is_no_scalar_is_left_to_the_caller() {
        for secret in [[0; 32], [255; 32]] {
            assert_eq!((key_and_agreement(secret, [1; 32]), sign(secret, &[1; 32])), (None, None));
        }
    }
}
