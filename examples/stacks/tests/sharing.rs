//! Sharing beside `secp256k1`'s feature `rand`, which seedbed's own workspace leaves off.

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
