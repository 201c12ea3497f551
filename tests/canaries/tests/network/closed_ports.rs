//! When a machine tells a peer that a port is closed.

use std::net::{SocketAddr, UdpSocket};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

/// Sends from so many connected sockets at once, and emits how many of them are refused within half a second.
struct Knocker;

impl BlockingNode for Knocker {
    type Config = ();
    type Command = (SocketAddr, usize);
    type Event = usize;

    fn main((): (), link: Link<Blocking<Self>>) {
        loop {
            let (door, count) = link.blocking_command();
            let sockets = Vec::from_iter((0..count).map(|_| UdpSocket::bind("0.0.0.0:0").unwrap()));
            for socket in &sockets {
                socket.connect(door).and_then(|()| socket.send(b"x")).unwrap();
            }
            std::thread::sleep(millis(500));
            link.emit(&sockets.iter().filter(|socket| socket.take_error().unwrap().is_some()).count());
        }
    }
}

fn refusals(sim: &mut Sim<Blocking<Knocker>>, from: NodeId, to: NodeId, count: usize) -> Outcome<usize> {
    sim.command(from, (sim.view().address(to), count));
    Ok(sim.wait(event!(_).on(from)).within(secs(1))?.event)
}

#[seedbed::test(seeds = 2)]
fn a_machine_refuses_each_peer_six_times_and_then_once_a_second(sim: &mut Sim<Blocking<Knocker>>) -> Outcome {
    let [ada, bob, cy] = ["ada", "bob", "cy"].map(|name| sim.start(name, ()));
    let (burst, of_another) = (refusals(sim, ada, cy, 20)?, refusals(sim, bob, cy, 20)?);
    sim.run_for(millis(1500))?;
    let later = refusals(sim, ada, cy, 20)?;
    sim.check_eq("refusals", [burst, of_another, later], [6, 6, 2])
}

#[seedbed::test(seeds = 2)]
fn a_machine_refuses_after_a_kill_and_is_silent_without_power(sim: &mut Sim<Blocking<Knocker>>) -> Outcome {
    let [ada, bob] = ["ada", "bob"].map(|name| sim.start(name, ()));
    sim.kill(bob);
    let killed = refusals(sim, ada, bob, 1)?;
    sim.crash(bob);
    let crashed = refusals(sim, ada, bob, 1)?;
    sim.check_eq("refusals", [killed, crashed], [1, 0])
}
