//! The outages of a long run, which last until the other nodes have given up on those that are away.

use crate::discovery;
use seedbed_node::{VirtualTime, secs};
use seedbed_sim::{Action, Launch, NodeId, Sim};
use std::time::Duration;

/// By how much it outlasts the time in which the dead must be dropped.
const MARGIN: Duration = secs(10);
/// Of every so many nodes, those at these places are down, are cut off, leave and restart quickly.
const SHARE: usize = 8;
const DOWN: usize = 0;
const CUT_OFF: usize = 1;
const LEAVES: usize = 2;
const RESTARTS: usize = 3;
/// So short a downtime that its peers still remember the earlier boot.
const QUICK: Duration = secs(1);

/// Declares that from now some nodes are down for longer than `settling`, some are cut off for as long, and some leave
/// for good, as far as the network has churn and partitions. Gives the time at which that ends. In any outage but
/// the first, when the nodes are old, some also restart quickly at its end.
///
/// `nodes` includes those that the schedule leaves out, so that the others keep their fates. The first is the first
/// bootnode, which neither leaves nor moves.
pub(super) fn declare<L: Launch>(
    sim: &mut Sim<L>,
    network: &discovery::Network,
    nodes: &[NodeId],
    settling: Duration,
    number: u64,
) -> VirtualTime {
    let (now, length, mut dice, mut order) =
        (sim.now(), settling + MARGIN, sim.dice("long outage").fork(number), nodes.to_vec());
    dice.shuffle(&mut order);
    // Some node must leave, so the first bootnode gives that place to another.
    if order.get(LEAVES) == nodes.first() {
        order.swap(LEAVES, dice.below(LEAVES as u64) as usize);
    }
    let (mut from, mut to) = (Vec::new(), Vec::new());
    for (place, node) in order.into_iter().enumerate() {
        let (fate, way, may_go) = (place % SHARE, dice.below(4), node != nodes[0]);
        if fate == CUT_OFF { &mut from } else { &mut to }.push(node);
        let (at, downtime, wiped, moved) = match fate {
            DOWN => (now, Some(length), way == 0, way == 1 && may_go),
            LEAVES if may_go => (now, None, false, false),
            RESTARTS if number > 0 => (now + (length - QUICK), Some(QUICK), false, false),
            _ => continue,
        };
        if network.churn > 0 {
            sim.declare(at, Action::Restart { node, downtime, wiped, moved });
        }
    }
    if network.partitions > 0 {
        sim.declare(now, Action::Partition { from, to, one_way: false, duration: length });
    }
    now + length
}
