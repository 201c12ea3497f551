//! The members of a home are not independent, since they share its NAT.

use std::net::SocketAddr;

use seedbed::Label;
use seedbed::prelude::*;

use crate::{searched, set};

/// Port 9000 of the first home's NAT.
const PUBLIC: ([u8; 4], u16) = ([38, 141, 223, 251], 9000);

/// Passes its first datagram on, and panics at any other.
struct Relay(Option<SocketAddr>);

impl Node for Relay {
    type Config = Option<SocketAddr>;
    type Command = SocketAddr;
    type Event = ();

    fn boot(next: &Self::Config, _: &mut Context<()>) -> Self {
        Self(*next)
    }

    fn on_command(&mut self, cx: &mut Context<()>, to: SocketAddr) {
        cx.send(to, b"x", Label::default());
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        cx.send(self.0.take().expect("it is the first"), payload, Label::default());
    }
}

/// The second member makes its mapping after two hops, while the server's datagram for that takes one.
#[seedbed::scenario]
fn late_mapping(sim: &mut Sim<Relay>) -> Outcome {
    sim.set_place(Place::Internet);
    let server = sim.start("server", Some(([192, 0, 2, 1], 9).into()));
    sim.set_place(Place::Home(0));
    let first = sim.start("first", None);
    let second = sim.start("second", Some(sim.view().address(server)));
    let third = sim.start("third", Some(sim.view().address(second)));
    sim.command(server, PUBLIC.into());
    sim.command(first, sim.view().address(third));
    sim.run_for(secs(1))
}

#[test]
fn a_datagram_for_a_shared_nat_is_tried_before_and_after_any_members_mapping() {
    assert_eq!(searched("late_mapping", &[]), set(&["", "no-panic"]));
}
