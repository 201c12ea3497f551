//! A search whose bug needs one option of many, and an event that only arises long after the searched part.
mod scribe;
use scribe::{Act::*, Command::*, *};
use seedbed::prelude::*;

/// The datagram sets a timer of 3 s, which races a fixed one.
#[seedbed::scenario(params(options = 1))]
fn long_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let options: u32 = sim.param("options")?;
    let option = [sim.choose("one option", 0..options), sim.choose("another", 0..options)];
    let ada = sim.start("ada", vec![('!', Send(1, 'x'))]);
    let bob = sim.start("bob", vec![('!', Set(3030, 'T')), ('x', Set(3000, 't'))]);
    sim.search_within(|sim| [ada, bob].into_iter().for_each(|node| sim.command(node, Handle('!'))));
    sim.run_for(secs(30))?;
    forbid(sim, bob, if option == [20, 20] { "^!xTt" } else { "" })
}
