//! Seals each message under a new key. The key is the last tag, so that one call cannot overlap the next.

const NONCE: [u8; 12] = [1; 12];

type Seal = fn([u8; 16], &[u8], &mut [u8]) -> [u8; 16];

/// The two libraries have one interface.
macro_rules! like_ring {
    ($library:ident) => {
        |key, header, message| {
            use $library::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
            let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key).unwrap());
            let nonce = Nonce::assume_unique_for_key(NONCE);
            key.seal_in_place_separate_tag(nonce, Aad::from(header), message)
                .unwrap()
                .as_ref()
                .try_into()
                .unwrap()
        }
    };
}

const CANDIDATES: [(&str, Seal); 6] = [
    ("ring", like_ring!(ring)),
    ("aws-lc-rs", like_ring!(aws_lc_rs)),
    ("aes-gcm", |key, header, message| {
        use aes_gcm::{AeadInOut, AesGcm, KeyInit, aead::consts::U12};
        let cipher = AesGcm::<aes::Aes128Enc, U12>::new(&key.into());
        cipher.encrypt_inout_detached(&NONCE.into(), header, message.into()).unwrap().into()
    }),
    ("graviola", |key, header, message| {
        let mut tag = [0; 16];
        graviola::aead::AesGcm::new(&key).encrypt(&NONCE, header, message, &mut tag);
        tag
    }),
    ("rscrypto", |key, header, message| {
        use rscrypto::aead::{Aes128Gcm, Aes128GcmKey, Nonce96, expert::*};
        let cipher = Aes128Gcm::new(&Aes128GcmKey::from_bytes(key));
        cipher.encrypt_in_place(&Nonce96::from_bytes(NONCE), header, message).unwrap().to_bytes()
    }),
    ("larkspur", |key, header, message| larkspur::cipher::Cipher::new(&key).seal(&NONCE, header, message)),
];

pub fn under_new_keys(len: usize) {
    let last_tags = CANDIDATES.map(|(name, seal)| {
        let (mut key, mut message) = ([1; 16], vec![0; len]);
        crate::time(&format!("seal {len} bytes under a new key, {name}"), |_| {
            key = seal(key, &[0; 71], &mut message)
        });
        key
    });
    assert_eq!(last_tags, [last_tags[0]; 6]);
}
