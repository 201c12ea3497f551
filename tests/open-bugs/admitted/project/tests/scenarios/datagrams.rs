//! Plain nodes that send what they are told to.

use seedbed::prelude::*;
use seedbed::{Bottleneck, Impairment, Slowness};
use std::net::SocketAddr;

kinds!(Note);

/// Sends so many datagrams of so many bytes. It emits the first byte of each that arrives, and publishes their count.
struct Sender(u32);

impl Node for Sender {
    type Config = ();
    type Command = (SocketAddr, u8, usize);
    type Event = u8;

    fn boot(_: &(), _: &mut Context<u8>) -> Self {
        Self(0)
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (to, count, length): Self::Command) {
        (0..count).for_each(|number| cx.send(to, &vec![number; length], Note));
    }

    fn on_datagram(&mut self, cx: &mut Context<u8>, _: SocketAddr, payload: &[u8]) {
        self.0 += 1;
        cx.emit(&payload[0]);
        cx.publish("received", &self.0);
    }
}

#[seedbed::scenario(params(is_reached = false))]
fn reset(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(1))?;
    if sim.param("is_reached")? {
        sim.reset_connections(ada, bob);
    }
    sim.run_for(secs(1))
}

/// Bob's narrow downlink loses most of a burst.
#[seedbed::scenario(params(narrows_uplink = true))]
fn full_downlink(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.impair(bob, Impairment::Downlink(Bottleneck { rate: 10_000, queue: 3000 }));
    sim.run_for(secs(1))?;
    if sim.param("narrows_uplink")? {
        sim.impair(bob, Impairment::Uplink(Bottleneck::new(1_000_000)));
    }
    sim.command(ada, (sim.view().address(bob), 10, 1000));
    sim.wait(event!(_).on(bob).times(10)).within(secs(5)).map(drop)
}

/// Bob's slow processor misses a deadline.
#[seedbed::scenario]
fn slow_receiver(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(millis(100))));
    sim.run_for(secs(1))?;
    sim.command(ada, (sim.view().address(bob), 30, 10));
    sim.wait(event!(29).on(bob)).within(secs(2)).map(drop)
}

/// One datagram misses its deadline only if it is delayed.
#[seedbed::scenario(faults = [delay])]
fn delayed(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(1))?;
    sim.command(ada, (sim.view().address(bob), 1, 10));
    sim.wait(event!(_).on(bob)).within(millis(100)).map(drop)
}

/// Two nodes each get a datagram, a second apart. The check reads the values of both.
#[seedbed::scenario]
fn two_holders(sim: &mut Sim<Sender>) -> Outcome {
    let [ada, bob, cal] = ["ada", "bob", "cal"].map(|name| sim.start(name, ()));
    let both = state("both hold it", move |view| {
        [bob, cal].iter().all(|&node| view.published::<u32>(node, "received").is_some())
    });
    sim.never("two holders", both).over(..);
    for node in [bob, cal] {
        sim.command(ada, (sim.view().address(node), 1, 10));
        sim.run_for(secs(1))?;
    }
    Ok(())
}

/// Long datagrams go both ways, once a second.
#[seedbed::scenario(faults = [interface_mtu])]
fn long_datagrams(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    for _ in 0..1000 {
        sim.command(ada, (sim.view().address(bob), 1, 1472));
        sim.command(bob, (sim.view().address(ada), 1, 1472));
        sim.run_for(secs(1))?;
    }
    let received = [ada, bob].map(|node| sim.view().published::<u32>(node, "received").unwrap_or(0));
    sim.measure("lost", f64::from(2000 - received[0] - received[1]));
    Ok(())
}

/// A node that counts a copy twice, in a scenario whose traffic begins after the dial's first 2 s.
#[seedbed::scenario(faults = [duplicate])]
fn counted_twice(sim: &mut Sim<Sender>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(3))?;
    sim.command(ada, (sim.view().address(bob), 2, 10));
    sim.never("a third note", event!(_).on(bob).times(3)).during(secs(3))
}

/// Emits random numbers, so that a failure's file is large even if it is compressed.
struct Babbler;

impl Node for Babbler {
    type Config = ();
    type Command = ();
    type Event = Vec<u64>;

    fn boot(_: &(), cx: &mut Context<Vec<u64>>) -> Self {
        for _ in 0..2000 {
            let numbers = Vec::from_iter((0..64).map(|_| u64::from_le_bytes(cx.random())));
            cx.emit(&numbers);
        }
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Vec<u64>>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn large_failure(sim: &mut Sim<Babbler>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(secs(1))?;
    sim.check("it fails on purpose", false)
}
