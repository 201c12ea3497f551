//! Sharing beside `secp256k1`'s feature `rand`, and `k256`'s debug assertions, which seedbed's own workspace leaves off.

use std::hint::black_box;

use k256::elliptic_curve::ops::MulByGeneratorVartime;
use k256::{ProjectivePoint, Scalar};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

seedbed_secp256k1::share!();

/// Makes a key, and then reports a nonce.
struct Keys;

impl BlockingNode for Keys {
    type Config = ();
    type Command = ();
    type Event = u64;

    fn main((): (), link: Link<Blocking<Self>>) {
        secp256k1::Secp256k1::new().generate_keypair(&mut secp256k1::rand::rng());
        link.emit(&secp256k1::rand::random());
    }
}

/// A short pass is repeated without sharing, and is `diverged` if its hash then differs.
#[seedbed::test(seeds = 3)]
fn sharing_draws_nothing_from_a_nodes_generator(sim: &mut Sim<Blocking<Keys>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(_)).within(secs(1)).map(drop)
}

/// Prints the opposite of a known multiple. With debug assertions, that shows whether its coordinates are normalised.
struct Printer;

impl BlockingNode for Printer {
    type Config = ();
    type Command = ();
    type Event = String;

    fn main((): (), link: Link<Blocking<Self>>) {
        let key = ProjectivePoint::mul_by_generator(&black_box(Scalar::from(7u64)));
        let opposite =
            || ProjectivePoint::mul_by_generator_and_mul_add_vartime(&Scalar::ZERO, &-Scalar::ONE, &key);
        link.emit(&format!("{:?}", [(); 3].map(|()| opposite())));
    }
}

#[seedbed::test(seeds = 1)]
fn a_printed_point_is_the_same_without_sharing(sim: &mut Sim<Blocking<Printer>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(text if String::as_str(text).contains("normalized"))).within(secs(1)).map(drop)
}
