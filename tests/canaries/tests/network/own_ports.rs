//! A forged copy finds the port on which the third node has the same service, whichever ports the nodes have chosen.

use std::net::{SocketAddr, UdpSocket};
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Forgery, Link, Links};

/// Binds these ports, and reports them. Each socket reports its place in that list and the port of each sender. At a
/// command one of them sends.
struct Binder;

impl BlockingNode for Binder {
    type Config = Vec<u16>;
    type Command = (usize, SocketAddr);
    type Event = Result<(usize, u16), Vec<u16>>;

    fn main(ports: Vec<u16>, link: Link<Blocking<Self>>) {
        let sockets =
            Vec::from_iter(ports.into_iter().map(|port| UdpSocket::bind(("0.0.0.0", port)).unwrap())).leak();
        link.emit(&Err(sockets.iter().map(|socket| socket.local_addr().unwrap().port()).collect()));
        let sockets = &*sockets;
        for (place, socket) in sockets.iter().enumerate() {
            thread::spawn(move || {
                loop {
                    link.emit(&Ok((place, socket.recv_from(&mut [0]).unwrap().1.port())));
                }
            });
        }
        loop {
            let (place, to) = link.blocking_command();
            sockets[place].send_to(&[1], to).unwrap();
        }
    }
}

#[seedbed::test(seeds = 3)]
fn a_forged_copy_finds_the_port_that_a_node_has_chosen(sim: &mut Sim<Blocking<Binder>>) -> Outcome {
    sim.set_links(Links { latency: millis(10)..millis(10), ..Links::default() });
    for (row, [of_ada, of_bob, of_cy]) in [
        [&[30303][..], &[30303], &[30303]],
        [&[30301], &[30302], &[30303]],
        [&[9000], &[9000], &[30303]],
        [&[0], &[0], &[0]],
        [&[5353, 4001, 0], &[5353, 4002, 0], &[5353, 4003, 0]],
        [&[4000, 4001], &[4001, 4002], &[4002, 4003]],
    ]
    .into_iter()
    .enumerate()
    {
        let mut start = |name: &str, ports: &[u16]| -> Outcome<_> {
            let node = sim.start(&format!("{name}{row}"), ports.into());
            Ok((node, sim.wait(event!(Err(_)).on(node)).within(secs(1))?.event.unwrap_err()))
        };
        let ((ada, _), (bob, of_bob), (cy, of_cy)) =
            (start("ada", of_ada)?, start("bob", of_bob)?, start("cy", of_cy)?);
        for (place, (port, third)) in of_bob.into_iter().zip(of_cy).enumerate() {
            let order = (place, (sim.view().address(bob).ip(), port).into());
            sim.forge(Packets::any().from(ada).first(1), Forgery::To(cy));
            sim.command(ada, order);
            sim.wait(event!(Ok((at, _)) if *at == place).on(cy)).within(secs(1))?;
            sim.run_for(secs(1))?;
            sim.forge(Packets::any().from(ada).first(1), Forgery::From(cy));
            sim.command(ada, order);
            sim.wait(event!(Ok(heard) if *heard == (place, third)).on(bob)).within(secs(1))?;
        }
    }
    Ok(())
}
