//! The log shows a datagram as delivered only if it has entered a socket.

use std::cell::Cell;
use std::net::{SocketAddr, UdpSocket};
use std::rc::Rc;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Happening, Link, Loss, Monitor, Review, Seen};

/// Reports each datagram that it reads. At a command it sends a number of datagrams of one length.
struct Reader;

impl BlockingNode for Reader {
    type Config = ();
    type Command = (SocketAddr, u64, usize);
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(("0.0.0.0", link.address().port())).unwrap();
        socket.set_broadcast(true).unwrap();
        let reader = socket.try_clone().unwrap();
        std::thread::spawn(move || {
            while reader.recv(&mut [0]).is_ok() {
                link.emit(&());
            }
        });
        loop {
            let (to, count, length) = link.blocking_command();
            (0..count).for_each(|_| _ = socket.send_to(&vec![0; length], to).unwrap());
        }
    }
}

/// Counts what a node is delivered, what it reads, and what its full socket loses.
struct Counts(NodeId, Rc<[Cell<u64>; 3]>);

impl Monitor<()> for Counts {
    fn observe(&mut self, seen: &Seen<'_, ()>, _: &mut Review<'_>) {
        let place = match seen.what {
            Happening::Delivered(datagram, _) if datagram.to == Some(self.0) => 0,
            Happening::Event(()) if seen.node == self.0 => 1,
            Happening::Lost(datagram, Loss::Overflow) if datagram.to == Some(self.0) => 2,
            _ => return,
        };
        self.1[place].update(|count| count + 1);
    }
}

#[seedbed::test(seeds = 12)]
fn what_a_full_socket_drops_is_logged_as_lost(sim: &mut Sim<Blocking<Reader>>) -> Outcome {
    let (ada, bob, mut dice) = (sim.start("ada", ()), sim.start("bob", ()), sim.dice("burst"));
    let counts = Rc::<[Cell<u64>; 3]>::default();
    sim.monitor(Counts(bob, Rc::clone(&counts)));
    let to = if dice.chance(1, 2) { sim.view().address(bob) } else { ([255; 4], 9000).into() };
    let (count, length) = (257 + dice.below(200), 1 + dice.below(1200) as usize);
    sim.pause(bob);
    sim.command(ada, (to, count, length));
    sim.run_for(secs(1))?;
    sim.resume(bob);
    let [delivered, read, lost] = counts.each_ref().map(Cell::get);
    sim.check_eq("it reads all that is delivered", read, delivered)?;
    sim.check("the rest is lost", lost > 0 && delivered + lost == count)
}
