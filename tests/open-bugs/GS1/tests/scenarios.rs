//! A node never becomes the leader, and never answers. The check of its answers stands in a branch that needs a leader.
use seedbed::prelude::*;

struct Mute;

impl Node for Mute {
    type Config = ();
    type Command = ();
    type Event = String;

    fn boot(_: &(), _: &mut Context<String>) -> Self {
        Mute
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: std::net::SocketAddr, _: &[u8]) {}
}

fn has_leader(sim: &mut Sim<Mute>) -> Outcome<bool> {
    sim.start("ada", ());
    Ok(sim.wait(event!(it if it == "leader")).at_most(secs(1))?.is_some())
}

#[seedbed::scenario]
fn in_a_branch(sim: &mut Sim<Mute>) -> Outcome {
    if has_leader(sim)? {
        sim.after_each(&format!("answered in {}s", 1), event!(it if it == "asked"), |_| event!(it if it == "answered")).within(secs(1));
    }
    sim.run_for(secs(5))
}

#[seedbed::scenario]
fn outside_it(sim: &mut Sim<Mute>) -> Outcome {
    has_leader(sim)?;
    sim.after_each(&format!("answered in {}s", 1), event!(it if it == "asked"), |_| event!(it if it == "answered")).within(secs(1));
    sim.run_for(secs(5))
}
