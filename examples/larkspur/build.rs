//! Writes the table of multiples of the generator that `src/exposed/multiples.rs` describes. Making it would slow
//! each run by tens of milliseconds.

use std::iter::successors;
use std::path::Path;
use std::{env, fs, io};

use secp256k1::{PublicKey, Secp256k1, SecretKey, constants};

fn main() -> io::Result<()> {
    let one = SecretKey::from_byte_array(constants::ONE).expect("1 is a scalar");
    let (mut unit, mut table) = (one.public_key(&Secp256k1::signing_only()), Vec::new());
    for _place in 0..24 {
        let twice = sum(&unit, &unit);
        let row: Vec<_> = successors(Some(unit), |odd| Some(sum(odd, &twice))).take(1024).collect();
        for multiple in &row {
            table
                .extend(multiple.serialize_uncompressed()[1..].chunks(32).flat_map(|half| half.iter().rev()));
        }
        unit = sum(&row[1023], &unit);
    }
    println!("cargo::rerun-if-changed=build.rs");
    fs::write(Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("multiples"), table)
}

fn sum(one: &PublicKey, other: &PublicKey) -> PublicKey {
    one.combine(other).expect("the order divides none of these multiples")
}
