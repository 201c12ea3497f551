//! The members of a home are not independent, since they share its NAT.

use std::net::SocketAddr;

use seedbed::Label;
use seedbed::prelude::*;
use seedbed_runner::Search;

use crate::{outcomes, run, runner, searched, set};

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

/// Sends numbers, and reports those that it gets.
struct Counter;

impl Node for Counter {
    type Config = ();
    type Command = (SocketAddr, u8);
    type Event = u8;

    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (to, number): (SocketAddr, u8)) {
        cx.send(to, &[number], Label::NONE);
    }

    fn on_datagram(&mut self, cx: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        cx.emit(&payload[0]);
    }
}

#[seedbed::scenario(params(is_delayed = false))]
fn around_a_mapping(sim: &mut Sim<Counter>) -> Outcome {
    let (peer, nat) = (sim.start("peer", ()), PUBLIC.into());
    sim.set_place(Place::Home(0));
    let [_, bob] = ["ada", "bob"].map(|name| sim.start(name, ()));
    if sim.param("is_delayed")? {
        sim.delay(seedbed::Packets::any().to(bob), millis(300));
    }
    for (from, to, number) in [(peer, nat, 1), (bob, sim.view().address(peer), 0), (peer, nat, 2)] {
        sim.command(from, (to, number));
        sim.run_for(millis(1))?;
    }
    let first = sim.wait(event!(_).on(bob)).within(secs(1))?.event;
    sim.check_eq("the link keeps order", first, 1)
}

#[test]
fn a_datagram_that_leaves_before_its_mapping_is_overtaken_in_no_order() {
    assert_eq!(searched("around_a_mapping", &[]), set(&[""]));
}

#[test]
fn one_that_a_gate_catches_on_its_way_is_a_gap() {
    let search = Search::new(run("around_a_mapping", &[("is_delayed", "true")]));
    let (found, summary) = outcomes(&mut runner(), search);
    assert_eq!(found, set(&[""]));
    assert!(summary.to_string().contains("before its mapping was made"), "{summary}");
}

/// A datagram for bob leaves before his mapping. No loss is tried while a gate for ada could come to catch it.
#[seedbed::scenario(faults = [drop], params(is_gated = false, is_part = false))]
fn beside_a_gate(sim: &mut Sim<Counter>) -> Outcome {
    let peer = sim.start("peer", ());
    sim.set_place(Place::Home(0));
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, ()));
    if sim.param("is_gated")? {
        sim.drop(seedbed::Packets::any().to(ada));
        sim.command(bob, (sim.view().address(ada), 0));
    }
    let send = |sim: &mut Sim<Counter>| {
        sim.command(peer, (PUBLIC.into(), 1));
        sim.run_for(millis(1))
    };
    if sim.param("is_part")? { sim.search_within(send) } else { send(sim) }?;
    sim.command(bob, (sim.view().address(peer), 0));
    sim.wait(event!(_).on(bob)).named("bob hears").within(secs(1)).map(drop)
}

#[test]
fn a_loss_that_waits_for_another_members_gate_is_a_gap() {
    for is_part in ["false", "true"] {
        let search = |is_gated| {
            let run = run("beside_a_gate", &[("is_gated", is_gated), ("is_part", is_part)]);
            outcomes(&mut runner(), Search::new(run))
        };
        assert!(search("false").0.contains("bob hears"));
        let (found, summary) = search("true");
        assert_eq!(found, set(&[""]));
        assert!(summary.to_string().contains("before its mapping was made"), "{is_part}: {summary}");
    }
}

/// The mapping is made after the searched part, and moves its datagram to a slower link.
#[seedbed::scenario]
fn after_a_part(sim: &mut Sim<Counter>) -> Outcome {
    let peer = sim.start("peer", ());
    sim.set_place(Place::Home(0));
    let [_, bob] = ["ada", "bob"].map(|name| sim.start(name, ()));
    sim.set_link(&[peer], &[bob], seedbed::LinkQuality { latency: millis(30)..millis(200), loss: 0.0 });
    sim.search_within(|sim| {
        sim.command(peer, (PUBLIC.into(), 1));
        sim.run_for(millis(1))
    })?;
    sim.command(bob, (sim.view().address(peer), 0));
    sim.run_for(secs(1))
}

#[test]
fn a_move_to_other_latencies_is_a_gap_even_after_the_part() {
    let (_, summary) = outcomes(&mut runner(), Search::new(run("after_a_part", &[])));
    assert!(summary.to_string().contains("before its mapping was made"), "{summary}");
}
