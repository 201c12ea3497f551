//! A check that is written after the actions which it judges.
use seedbed::prelude::*;
use std::net::SocketAddr;

/// Announces its address when asked. With the bug, it announces the one that it had at its boot.
struct Announcer(Option<SocketAddr>);

impl Node for Announcer {
    type Config = bool;
    type Command = ();
    type Event = String;

    fn boot(&has_bug: &bool, cx: &mut Context<String>) -> Self {
        Self(has_bug.then(|| cx.address()))
    }

    fn on_command(&mut self, cx: &mut Context<String>, (): ()) {
        cx.emit(&self.0.unwrap_or(cx.address()).to_string());
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}
}

fn announcements_are_true(sim: &mut Sim<Announcer>, check: ResponseCheck, ada: NodeId) {
    sim.after_each(check, event!(address => address), move |address: String| {
        state("it has that address", move |view| view.address(ada).to_string() == address)
    })
    .within(secs(1));
}

/// A correct node announces, roams and announces again.
#[seedbed::scenario(params(late = true))]
fn announces_and_roams(sim: &mut Sim<Announcer>) -> Outcome {
    let (ada, is_late, check) = (sim.start("ada", false), sim.param::<bool>("late")?, response_check!("true"));
    if !is_late {
        announcements_are_true(sim, check, ada);
    }
    sim.command(ada, ());
    sim.roam(ada);
    sim.command(ada, ());
    if is_late {
        announcements_are_true(sim, check, ada);
    }
    sim.run_for(secs(5))
}
