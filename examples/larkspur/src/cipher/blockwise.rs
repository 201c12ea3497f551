//! The part of AES-GCM (NIST SP 800-38D) that is the same for vectors of any width, with little to set up for a key.
//!
//! The hash works as POLYVAL, which is GHASH with each block's bytes reversed (RFC 8452, appendix A). There, a product
//! carries a factor of x⁻¹²⁸. A factor that is kept beside itself times x⁻⁶⁴ has half of that reduction done.
//!
//! At no width does anything branch on a key or a message, or look anything up by one.

/// The field's polynomial, less x¹²⁸.
pub const POLYNOMIAL: u128 = 0xc2 << 120 | 1;

/// Defines `Gcm`, `open`, and the arithmetic that treats each block of a `Vector` alike. It is a macro because the
/// instructions that a function may use cannot depend on a type.
///
/// The caller imports its instructions under the names used here. It supplies `Powers` of the hash's key, and `crypt`,
/// which encrypts or decrypts a message and returns the tag of its encrypted form.
macro_rules! blockwise {
    ($token:ident, $tier:ident) => {
        /// AES-GCM under one key.
        pub struct Gcm {
            proof: $token,
            rounds: Rounds,
            powers: Powers,
        }

        impl Gcm {
            #[arcane(nested)]
            pub fn new(proof: $token, key: &Key) -> Gcm {
                let rounds = Rounds::new(key);
                let powers = Powers::new(encrypt(&rounds, repeat(0)));
                Gcm { proof, rounds, powers }
            }

            #[inline]
            pub fn seal(&self, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
                seal(self.proof, self, nonce, associated, message)
            }
        }

        #[arcane]
        fn seal(_proof: $token, gcm: &Gcm, nonce: &Nonce, associated: &[u8], message: &mut [u8]) -> Tag {
            cast(crypt::<true>(gcm, nonce, associated, message))
        }

        #[arcane]
        pub fn open(
            proof: $token,
            key: &Key,
            nonce: &Nonce,
            associated: &[u8],
            message: &mut [u8],
            tag: &Tag,
        ) -> bool {
            let expected = crypt::<false>(&Gcm::new(proof, key), nonce, associated, message);
            let wrong = _mm_xor_si128(expected, cast(*tag));
            _mm_testz_si128(wrong, wrong) == 1
        }

        #[rite($tier)]
        fn encrypt(Rounds([first, middle @ .., last]): &Rounds, blocks: Vector) -> Vector {
            let mut blocks = xor(blocks, broadcast(*first));
            for key in middle {
                blocks = aes_round(blocks, broadcast(*key));
            }
            aes_last_round(blocks, broadcast(*last))
        }

        /// An element of the field in each block, ready to multiply by.
        #[derive(Clone, Copy)]
        struct Factor {
            value: Vector,
            folded: Vector,
        }

        impl Factor {
            #[rite($tier)]
            fn new(value: Vector) -> Self {
                Factor { value, folded: fold(value) }
            }

            #[rite($tier)]
            fn times(self, other: Vector) -> Vector {
                let [low, high] = self.partly_times(other);
                xor(fold(low), high)
            }

            /// The product is the first of these, folded, plus the second. So a sum of products needs only one fold.
            #[rite($tier)]
            fn partly_times(self, other: Vector) -> [Vector; 2] {
                [
                    xor(clmul::<0x00>(other, self.folded), clmul::<0x01>(other, self.value)),
                    xor(clmul::<0x10>(other, self.folded), clmul::<0x11>(other, self.value)),
                ]
            }
        }

        /// Multiplies by x⁻⁶⁴.
        #[rite($tier)]
        fn fold(value: Vector) -> Vector {
            xor(shuffle_words::<0b01_00_11_10>(value), clmul::<0x10>(value, repeat(POLYNOMIAL)))
        }

        /// Reverses the bytes of each block.
        #[rite($tier)]
        fn reverse(blocks: Vector) -> Vector {
            shuffle_bytes(blocks, repeat(0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f))
        }

        #[rite($tier)]
        fn repeat(block: u128) -> Vector {
            broadcast(cast(block))
        }
    };
}

pub(super) use blockwise;
