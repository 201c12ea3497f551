//! Searches whose bug needs an event that only arises after the searched part. `part=30s` is the control.
mod scribe;
use scribe::{Act::*, Command::*, *};
use seedbed::prelude::*;

fn search(sim: &mut Sim<Scribe>, commanded: &[NodeId]) -> Outcome {
    let part = sim.duration_param("part")?;
    sim.search_within(|sim| {
        commanded.iter().for_each(|&node| sim.command(node, Handle('!')));
        sim.run_for(part)
    })?;
    sim.calm();
    sim.run_for(secs(30))
}

/// The datagram sets a timer of 3 s, which races a fixed one.
#[seedbed::scenario(params(part = "5ms"))]
fn long_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Send(1, 'x'))]);
    let bob = sim.start("bob", vec![('!', Set(3030, 'T')), ('x', Set(3000, 't'))]);
    search(sim, &[ada, bob])?;
    forbid(sim, bob, "^!xTt")
}

/// The last of sixteen timers of 1 s races a fixed one.
#[seedbed::scenario(params(part = "5ms"))]
fn long_chain(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Send(1, 'a'))]);
    let chain = ('a'..'q').zip('b'..).map(|(input, next)| (input, Set(1000, next)));
    let bob = sim.start("bob", chain.chain([('!', Set(16030, 'T'))]).collect());
    search(sim, &[ada, bob])?;
    forbid(sim, bob, "^!abcdefghijklmnopTq")
}
