//! Scripts that check less than they say. `control=true` writes each in the way that is caught.
mod scribe;
use scribe::{Act::*, Command::*, *};
use seedbed::prelude::*;

#[seedbed::scenario(params(control = false))]
fn left_paused(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![('!', Emit('q'))]);
    sim.pause(ada);
    if sim.param("control")? {
        sim.command_within(ada, Handle('!'), secs(0)..millis(1));
    } else {
        sim.command(ada, Handle('!'));
    }
    sim.never("q", event!(Event::Emitted('q'))).during(secs(1))
}

#[seedbed::scenario(params(control = false))]
fn cloned_watch(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = sim.start("ada", vec![]);
    let answer = sim.watch(event!(Event::Emitted('r')));
    let _kept = if sim.param("control")? { answer } else { answer.clone() };
    sim.command(ada, Handle('!'));
    sim.run_for(secs(1))
}
