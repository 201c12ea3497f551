//! A correct node that is `inconclusive`.

use std::net::{Ipv6Addr, SocketAddrV6, UdpSocket};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

const GROUP: Ipv6Addr = Ipv6Addr::new(0xff12, 0, 0, 0, 0, 0, 0, 0x7000);
const LOOPBACK_INDEX: u32 = 1;

/// Joins a group on `eth0`, or greets it by `lo`, which on Linux reaches no other machine.
struct Member;

impl BlockingNode for Member {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(joins: bool, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind("[::]:7000").unwrap();
        if joins {
            socket.join_multicast_v6(&GROUP, 0).unwrap();
        }
        link.blocking_command();
        socket.send_to(b"hello", SocketAddrV6::new(GROUP, 7000, 0, LOOPBACK_INDEX)).ok();
        link.emit(&());
    }
}

#[seedbed::scenario(params(joins = false))]
fn greets_by_loopback(sim: &mut Sim<Blocking<Member>>) -> Outcome {
    let joins = sim.param("joins")?;
    let (ada, _) = (sim.start("ada", false), sim.start("bob", joins));
    sim.command(ada, ());
    sim.wait(event!(())).within(secs(1))?;
    sim.run_for(secs(1))
}
