//! Searches whose bug needs an event that only arises after the searched part. `part=5s` is the control.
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
    sim.run_for(secs(5))
}

/// The datagram is in flight when the part ends. It sets a timer of 500 ms, which races a fixed one.
#[seedbed::scenario(params(part = "5ms"))]
fn in_flight(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Send(1, 'x'))]);
    let bob = sim.start("bob", vec![('!', Set(530, 'T')), ('x', Set(500, 't'))]);
    search(sim, &[ada, bob])?;
    forbid(sim, bob, "^!xTt")
}

/// The network is quiet when the part ends. The timer that the datagram has set sets a second one.
#[seedbed::scenario(params(part = "200ms"))]
fn second_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Send(1, 'x'))]);
    let bob = sim.start("bob", vec![('!', Set(1030, 'T')), ('x', Set(250, 's')), ('s', Set(750, 't'))]);
    search(sim, &[ada, bob])?;
    forbid(sim, bob, "^!xsTt")
}

/// The manual's shape. A restart that begins in the part sets a timer of 1 s at its boot, which races a late datagram.
#[seedbed::scenario(faults = [restart], params(part = "500ms"))]
fn boot_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Set(3000, 'T')), ('T', Send(1, 'y'))]);
    let bob = sim.start("bob", vec![('^', Set(1000, 't'))]);
    search(sim, &[ada])?;
    forbid(sim, bob, "^yt")
}

/// The manual's shape. A copy that is made in the part opens a session of 1 s, which is still open at a request at 2.8 s.
#[seedbed::scenario(faults = [duplicate], params(part = "500ms"))]
fn copy_timer(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Send(1, 'x'))]);
    let bob = sim.start("bob", vec![('!', Set(2800, 'T')), ('x', Set(1000, 't'))]);
    search(sim, &[ada, bob])?;
    forbid(sim, bob, "^!xtxTt")
}
