//! A handshake's curve operations for a run in which every secret key is known to all.
//!
//! They give what [`curve`](crate::curve) gives, bit for bit, in a fraction of the time. They take variable time, which
//! would leak a real secret, so [`shared`](crate::shared) uses them only for keys that it finds in the run's memo.

mod field;
mod lanes;
mod multiples;
mod point;

use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::scalar::IsHigh;
use k256::elliptic_curve::{Curve, PrimeField};
use k256::{FieldBytes, Scalar, Secp256k1};
use ruint::aliases::U256;
use sha2::Sha256;

use self::multiples::generator_times;
use crate::curve::{PublicKey, Signature};

const ORDER: U256 = U256::from_limbs(Secp256k1::ORDER.as_ref().to_words());

/// The public half of `secret`, and the point that it shares with `their_secret`. `None` unless both are scalars.
///
/// The shared point is the generator times the product of the two, so it too comes from the table.
pub fn key_and_agreement(secret: [u8; 32], their_secret: [u8; 32]) -> Option<[PublicKey; 2]> {
    let ours = scalar(secret)?;
    let [key, shared] = generator_times([ours, ours * scalar(their_secret)?]);
    // One inversion serves both.
    let inverse = (key.zzz * shared.zzz).invert()?;
    Some([key.compress(inverse * shared.zzz), shared.compress(inverse * key.zzz)])
}

/// The signature of RFC 6979, with the lower `s`. `None` unless `secret` is a scalar.
pub fn sign(secret: [u8; 32], digest: &[u8; 32]) -> Option<Signature> {
    let (key, message) = (scalar(secret)?, reduce(*digest));
    let mut nonce = [0; 32];
    rfc6979::KGenerator::<Sha256, _>::new(&secret, &message.to_bytes(), &[], Secp256k1::ORDER.as_ref())
        .fill_next_k(&mut nonce);
    let nonce = scalar(nonce)?;
    let r = r_of(nonce)?;
    let s = invert(nonce)? * (message + r * key);
    let s = if s.is_high().into() { -s } else { s };
    [r, s].map(|half| <[u8; 32]>::from(half.to_bytes())).as_flattened().try_into().ok()
}

/// Whether the holder of `secret` signed `digest`, with the lower `s`. `None` where there is no scalar to work with.
///
/// With the secret, the two products in the check of a signature are one multiple of the generator.
pub fn verify(secret: [u8; 32], digest: &[u8; 32], signature: &Signature) -> Option<bool> {
    let [r, s] = bytemuck::cast::<_, [[u8; 32]; 2]>(*signature).map(scalar);
    let (key, r, s) = (scalar(secret)?, r?, s?);
    Some(!bool::from(s.is_high()) && r_of(invert(s)? * (reduce(*digest) + r * key))? == r)
}

/// The first half of a signature that is made with `nonce`.
fn r_of(nonce: Scalar) -> Option<Scalar> {
    let [point] = generator_times([nonce]);
    let [_, x @ ..] = point.compress(point.zzz.invert()?);
    Some(reduce(x))
}

fn invert(scalar: Scalar) -> Option<Scalar> {
    Some(reduce(number(scalar).inv_mod(ORDER)?.to_be_bytes()))
}

fn number(scalar: Scalar) -> U256 {
    U256::from_be_bytes::<32>(scalar.to_bytes().into())
}

fn reduce(bytes: [u8; 32]) -> Scalar {
    Scalar::reduce(&FieldBytes::from(bytes))
}

fn scalar(bytes: [u8; 32]) -> Option<Scalar> {
    Scalar::from_repr(bytes.into()).into_option().filter(|scalar| *scalar != Scalar::ZERO)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::curve::{KeyPair, signer};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    /// Runs of zeros and of ones pick the first or last entry of a row of the table.
    fn bytes() -> impl Strategy<Value = [u8; 32]> {
        prop::array::uniform32(prop_oneof![any::<u8>(), Just(0), Just(1), Just(2), Just(255)])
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

        #[test]
        fn a_signature_is_judged_as_libsecp256k1_judges_it(
            ours in bytes(), theirs in bytes(), digest in bytes(), bit in 0..512_usize,
        ) {
            let (key, other_digest) = (KeyPair::new(ours), theirs);
            let right = key.sign(&digest);
            let (mut damaged, mut high) = (right, right);
            damaged[bit / 8] ^= 1 << (bit % 8);
            high[32..].copy_from_slice(&(-reduce(right.as_chunks().0[1])).to_bytes());
            let wrong = [damaged, high, key.sign(&other_digest), KeyPair::new(theirs).sign(&digest)];
            for signature in wrong.into_iter().chain([right]) {
                let is_valid = signer(&key.public(), &digest, &signature).is_some();
                assert_eq!(is_valid, signature == right);
                assert_eq!(verify(ours, &digest, &signature), Some(is_valid));
            }
        }
    }

    #[test]
    fn what_is_no_scalar_is_left_to_the_caller() {
        for secret in [[0; 32], [255; 32]] {
            assert_eq!((key_and_agreement(secret, [1; 32]), sign(secret, &[1; 32])), (None, None));
            for halves in [[secret, [1; 32]], [[1; 32], secret]] {
                assert_eq!(verify([1; 32], &[1; 32], &bytemuck::cast(halves)), None);
            }
        }
    }

    #[test]
    fn a_check_that_reaches_infinity_is_left_to_the_caller() {
        let one = reduce([1; 32]);
        assert_eq!(verify([1; 32], &(-one * one).to_bytes().into(), &[1; 64]), None);
    }
}
