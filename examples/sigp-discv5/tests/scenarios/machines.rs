//! The crate, through the ready adapter, is not blamed for the faults of its machine.

use seedbed::discovery::kind::Opener;
use seedbed::discovery::{Command, Event, Kit, Query, WireEvent};
use seedbed::prelude::*;
use seedbed::{Bottleneck, Impairment, Slowness};
use seedbed_sigp::Setup;
use sigp_discv5::PLAIN;

use crate::{Discv5, pair};

#[seedbed::test(seeds = 3)]
fn a_socket_on_the_wildcard_address_survives_a_roam(sim: &mut Sim<Discv5>) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    sim.roam(ada);
    sim.run_for(secs(30))?;
    let ping = sim.ping(ada, bob);
    sim.wait(ping.ok()).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 3)]
fn a_node_may_wait_for_room_in_its_socket(sim: &mut Sim<Discv5>) -> Outcome {
    let node = Setup::for_run(sim, 3, PLAIN);
    // `first_part_only` would fail `reply-whole`.
    let mut sim = Kit::with_checks(sim, "delivery-handled,undisturbed-request-succeeds".parse().unwrap());
    let [ada, bob, cal] = ["ada", "bob", "cal"].map(|name| sim.start(name, &node));
    let records = sim.strangers(16);
    sim.command(bob, Command::Learn(records));
    sim.run_for(secs(1))?;
    sim.ping(ada, bob);
    sim.ping(cal, bob);
    sim.run_for(secs(10))?;

    sim.impair(bob, Impairment::Uplink(Bottleneck::new(32_000)));
    for _ in 0..50 {
        sim.request(ada, bob, Query::FindNodes(vec![256, 255, 254]));
        sim.run_for(millis(5))?;
    }
    sim.run_for(millis(200))?;
    sim.ping(cal, bob);
    sim.run_for(secs(60))
}

#[seedbed::test(seeds = 3)]
fn a_request_from_before_a_sleep_may_fail_a_lookups(sim: &mut Sim<Discv5>) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let record = sim.record(bob);
    sim.command(ada, Command::Learn(vec![record.clone()]));
    sim.drop(packet!(Opener).first(1));
    sim.ping(ada, bob);
    sim.run_for(millis(200))?;
    sim.suspend(ada);
    sim.run_for(secs(30))?;
    sim.resume(ada);
    sim.run_for(millis(200))?;
    _ = sim.look_up(ada, record.id);
    sim.run_for(secs(30))
}

#[seedbed::test(seeds = 3)]
fn a_slow_node_says_what_becomes_of_its_lookups_request(sim: &mut Sim<Discv5>) -> Outcome {
    let (mut sim, ada, bob) = pair(sim)?;
    let record = sim.record(bob);
    sim.command(ada, Command::Learn(vec![record.clone()]));
    for node in [ada, bob] {
        sim.impair(node, Impairment::SlowProcessor(Slowness::per_input(micros(100))));
    }
    sim.run_for(secs(1))?;

    _ = sim.look_up(ada, record.id);

    let made = event!(Event::Wire(WireEvent::RequestMade { .. })).on(ada);
    let read = event!(Event::Wire(WireEvent::ReplyRead { .. })).on(ada);
    let taken = event!(Event::Wire(WireEvent::ReplyTaken { .. })).on(ada);
    sim.wait(made.and(read).and(taken)).within(secs(1)).map(drop)
}
