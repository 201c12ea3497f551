//! Writes the table of multiples of the generator that `src/exposed` reads. Making it would take each run 0.1 s.

use std::path::Path;
use std::{env, fs, io};

use secp256k1::{Secp256k1, SecretKey};

fn main() -> io::Result<()> {
    let (curve, mut table) = (Secp256k1::signing_only(), Vec::new());
    for place in 0..32 {
        for byte in 1..=255 {
            let mut scalar = [0; 32];
            scalar[place] = byte;
            let scalar = SecretKey::from_byte_array(scalar).expect("one byte is less than the group's order");
            table.extend_from_slice(&scalar.public_key(&curve).serialize_uncompressed()[1..]);
        }
    }
    println!("cargo::rerun-if-changed=build.rs");
    fs::write(Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("multiples"), table)
}
