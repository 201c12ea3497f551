//! The `discv5` crate under the simulator: alone, in a crowd, beside the reference node, and where it goes wrong.

mod crowd;
mod findings;
mod mixed;
mod split;

use std::num::NonZeroU8;

use seedbed::Tokio;
use seedbed::discovery::{Network, NodeType};
use seedbed::prelude::*;
use sigp_discv5::{Keyring, Sigp};

type Discv5 = Tokio<Sigp>;

/// The stock scenario with every stock check. Nearly every seed fails, on a defect in `docs/findings.md`.
#[seedbed::scenario(params(sends = 1, ..Network::STOCK.parameters()))]
fn network(sim: &mut Sim<Discv5>) -> Outcome {
    let (network, sigp) = stock(sim)?;
    network.run(sim, &[sigp])
}

fn stock(sim: &mut Sim<Discv5>) -> Outcome<(Network, NodeType<Discv5>)> {
    let (network, sends): (_, NonZeroU8) = (Network::read(sim)?, sim.param("sends")?);
    let sigp = NodeType::of::<Discv5>(Keyring::of(sim, network.nodes).nodes(sends.get()));
    Ok((network, sigp))
}
