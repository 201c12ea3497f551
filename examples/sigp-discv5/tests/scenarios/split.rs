//! The fixture for a lookup that hangs on one split reply. Only a lookup makes the crate read every part.

use std::cell::Cell;
use std::rc::Rc;

use seedbed::discovery::{Command, Event, Kit, PeerId, Record};
use seedbed::prelude::*;
use seedbed::{Happening, Monitor, Review, Seen};
use seedbed_discv5::id::Id;

use crate::Discv5;

/// More than fit in one part, and fewer than a lookup asks before it is content.
const NAMED: usize = 12;

/// A target for which a lookup asks this node for its three farthest buckets: the target's distance and its neighbours.
pub fn far_buckets_of(node: &Record) -> PeerId {
    let mut target = node.id;
    target.0[0] ^= 0x40;
    target
}

/// Whether `node` would keep `peer` in one of its three farthest buckets.
pub fn is_in_far_buckets(peer: &Record, node: &Record) -> bool {
    Id(peer.id.0).log_distance(&Id(node.id.0)) >= 254
}

/// Has Ada, who knows only Bob, start a lookup. His reply names `NAMED` nodes that do not exist.
///
/// The result runs the lookup to its end, and checks that she tried them all.
pub fn look_up_through(
    sim: &mut Kit<'_, Discv5>,
    ada: NodeId,
    bob: NodeId,
) -> Outcome<impl FnOnce(&mut Kit<'_, Discv5>) -> Outcome + use<>> {
    let bobs = sim.record(bob);
    let target = far_buckets_of(&bobs);
    let is_far = |record: &Record| is_in_far_buckets(record, &bobs);
    let named = sim.strangers(3 * NAMED as u16).into_iter().filter(is_far).take(NAMED).collect();

    // The lookups with which nodes join must be over, or they would use these records too.
    sim.run_for(secs(1))?;
    sim.command(bob, Command::Learn(named));
    sim.command(ada, Command::Learn(vec![bobs]));
    let tried = Rc::default();
    sim.monitor(Tries { by: ada, count: Rc::clone(&tried) });
    let lookup = sim.look_up(ada, target);

    Ok(move |sim: &mut Kit<'_, Discv5>| {
        sim.wait(lookup).within(secs(30))?;
        sim.check_eq("the lookup tries every node in the reply", tried.get(), NAMED)
    })
}

/// Counts a node's datagrams to addresses that nobody has. The crate sends each such peer one.
struct Tries {
    by: NodeId,
    count: Rc<Cell<usize>>,
}

impl Monitor<Event> for Tries {
    fn observe(&mut self, seen: &Seen<'_, Event>, _: &mut Review<'_>) {
        if matches!(seen.what, Happening::Sent(datagram, _) if datagram.from == self.by && datagram.to.is_none())
        {
            self.count.update(|count| count + 1);
        }
    }
}
