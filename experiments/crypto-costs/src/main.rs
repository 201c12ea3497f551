//! Times each candidate for the reference node's cryptography, at the sizes that it uses.

mod binary_gcd;
mod sealing;

use std::hint::black_box;
use std::time::Instant;

use secp256k1::{Message, PublicKey, Secp256k1, SecretKey};
use sha2::{Digest, Sha256};

const PASSES: usize = 15;
const CALLS: usize = 1000;

/// Each call gets a new index, so that a table is read as coldly as in a run.
fn time<T>(name: &str, mut call: impl FnMut(usize) -> T) {
    let mut pass = |pass: usize| {
        let start = Instant::now();
        (0..CALLS).for_each(|index| drop(black_box(call(pass * CALLS + index))));
        start.elapsed() / CALLS as u32
    };
    println!("{name:<44}{:>10.2?}", (0..PASSES).map(&mut pass).min().unwrap());
}

fn curve() {
    let curve = Secp256k1::new();
    let secrets: Vec<[u8; 32]> =
        (0..PASSES * CALLS).map(|n| Sha256::digest(n.to_le_bytes()).into()).collect();
    let key = |bytes| SecretKey::from_byte_array(bytes).unwrap();
    let point = key(secrets[0]).public_key(&curve);
    time("public key", |n| key(secrets[n]).public_key(&curve));
    time("public key, 0.33 (re-randomises)", |n| {
        secp256k1_new::SecretKey::from_secret_bytes(secrets[n]).unwrap().public_key()
    });
    time("sign", |n| curve.sign_ecdsa(Message::from_digest(secrets[n]), &key(secrets[0])));
    time("key agreement", |n| secp256k1::ecdh::shared_secret_point(&point, &key(secrets[n])));
    time("key agreement from both secrets", |n| {
        key(secrets[n]).mul_tweak(&key(secrets[0]).into()).unwrap().public_key(&curve)
    });

    // One point for each value of each byte of a secret: 512 KiB, and variable-time.
    let multiple = |place: usize, byte| {
        let mut scalar = [0; 32];
        scalar[place] = byte;
        key(scalar).public_key(&curve)
    };
    let table: Vec<Vec<_>> =
        (0..32).map(|place| (1..=255).map(|byte| multiple(place, byte)).collect()).collect();
    let from_table = |secret: [u8; 32]| {
        let terms =
            table.iter().zip(secret).filter_map(|(row, byte)| row.get(usize::from(byte).checked_sub(1)?));
        PublicKey::combine_keys(&terms.collect::<Vec<_>>()).unwrap()
    };
    assert_eq!(from_table(secrets[0]), point);
    time("public key from a byte-wide table", |n| from_table(secrets[n]));
}

fn messages() {
    use aes_gcm::{AeadInOut, AesGcm, KeyInit, aead::consts::U12};
    use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

    let mut part = [0; 590];
    time("seal a part, aes-gcm", |_| {
        let cipher = AesGcm::<aes::Aes128Enc, U12>::new(black_box(&[1; 16].into()));
        cipher.encrypt_inout_detached(&[1; 12].into(), &[0; 71], part.as_mut_slice().into())
    });
    let expand = || LessSafeKey::new(UnboundKey::new(&AES_128_GCM, black_box(&[1; 16])).unwrap());
    let mut seal = |key: &LessSafeKey| {
        key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([1; 12]), Aad::from(&[0; 71]), &mut part)
    };
    time("seal a part, ring", |_| seal(&expand()));
    let expanded = expand();
    time("seal a part, ring, key already expanded", |_| seal(&expanded));
}

fn masking() {
    use aes::cipher::{InnerIvInit, KeyInit, StreamCipherCore};
    use aes_old::cipher::{BlockEncrypt, KeyInit as _};

    let (cipher, mut header) = (aes::Aes128Enc::new(&[1; 16].into()), [0; 55]);
    time("mask a header, ctr on aes 0.9", |_| {
        ctr::CtrCore::<_, ctr::flavors::Ctr128BE>::inner_iv_init(black_box(&cipher), &[1; 16].into())
            .apply_keystream_partial(black_box(&mut header[..]).into());
    });
    let (cipher, mut blocks) = (aes_old::Aes128Enc::new(&[1; 16].into()), [aes_old::Block::default(); 4]);
    time("four blocks of aes 0.8", |_| black_box(&cipher).encrypt_blocks(black_box(&mut blocks)));
}

fn inversion() {
    use k256::elliptic_curve::{Curve, ops::Reduce};
    use ruint::aliases::U256;

    let values: Vec<[u64; 4]> = (0..PASSES * CALLS)
        .map(|n| U256::from_be_bytes::<32>(Sha256::digest(n.to_le_bytes()).into()).into_limbs())
        .collect();
    let order = k256::Secp256k1::ORDER.to_words();
    let modulus = black_box(binary_gcd::Modulus::new(order));
    let lehmer = |value| U256::from_limbs(value).inv_mod(U256::from_limbs(order)).map(U256::into_limbs);
    assert!(values.iter().all(|&value| modulus.invert(value) == lehmer(value)));
    time("invert, k256", |n| k256::Scalar::reduce(&k256::U256::from_words(values[n])).invert_vartime());
    time("invert, binary GCD", |n| modulus.invert(values[n]));
    time("invert, ruint", |n| lehmer(values[n]));
}

fn main() {
    curve();
    inversion();
    sealing::under_new_keys(24);
    sealing::under_new_keys(570);
    messages();
    masking();
}
