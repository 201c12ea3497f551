//! The network when nothing goes wrong, and the datagrams that faults leave alone.

use super::handle::Sim;
use crate::faults::LONGEST_FAULT_MAX;
use crate::{Faults, Launch, LinkQuality, Links, Packets};
use seedbed_format::NodeId;
use std::time::Duration;

impl<L: Launch> Sim<L> {
    /// Sets the base latency of the links that have none of their own, and how long a sync takes.
    pub fn set_links(&mut self, links: Links) {
        note!(self, "set_links({links:?})");
        if self.accepts_delays(&[links.latency.start, links.latency.end, links.sync]) {
            self.world.set_links(links);
        }
    }

    /// Rejects the run unless strategies can add and multiply these times.
    fn accepts_delays(&mut self, delays: &[Duration]) -> bool {
        let are_short = delays.iter().all(|&delay| delay <= LONGEST_FAULT_MAX);
        if !are_short {
            self.reject("a link's latency and a sync can take at most ten years");
        }
        are_short
    }

    /// Gives every link between two sides its own latency and loss, in both directions, for the datagrams that are sent
    /// from now on. The nodes need not have been declared.
    ///
    /// That loss is not a fault: it needs no [`allow`](Self::allow), and neither [`calm`](Self::calm) nor shrinking ends it.
    ///
    /// # Panics
    /// If the loss is not from 0 to 1.
    #[track_caller]
    pub fn set_link(&mut self, one: &[NodeId], other: &[NodeId], quality: LinkQuality) {
        self.set_link_one_way(one, other, quality.clone());
        self.set_link_one_way(other, one, quality);
    }

    /// As [`set_link`](Self::set_link), for one direction.
    ///
    /// # Panics
    /// If the loss is not from 0 to 1.
    #[track_caller]
    pub fn set_link_one_way(&mut self, from: &[NodeId], to: &[NodeId], quality: LinkQuality) {
        note!(self, "set_link_one_way({from:?}, {to:?}, {quality:?})");
        let loss = quality.loss;
        assert!((0.0..=1.0).contains(&loss), "a link's loss must be from 0 to 1, but it is {loss}");
        if !self.accepts_delays(&[quality.latency.start, quality.latency.end]) {
            return;
        }
        self.world.network.set_quality(from, to, &quality);
        if loss > 0.0 {
            self.inside(|sim| {
                sim.world.scheduler.note_gap("it cannot choose which datagrams a lossy link loses")
            });
        }
    }

    // This keeps a scenario's own set-up from being lost to a fault. Nothing is spared by default, since that hides
    // races, so spare only what the node need not survive losing. The gain was not measured, and no journal entry has
    // it.
    /// Keeps these faults away from every matching datagram from now on, whatever is allowed.
    ///
    /// `DROP` also covers a link's own loss. `REORDER` keeps the spared datagrams of a link in their order, and `PARTITION`
    /// lets them through the schedule's partitions. Faults that befall nodes, such as a restart, a sleep or a roam, still do,
    /// and a sender still meets its own interface's MTU. Gates and the scenario's own partitions and impairments still apply.
    ///
    /// # Panics
    /// If the pattern has [`first`](Packets::first), or the faults include `FAILED_SEND` or `NARROW_LINK`, which
    /// touch all the traffic of their node.
    #[track_caller]
    pub fn spare(&mut self, packets: Packets, faults: Faults) {
        note!(self, "spare({}, {faults:?})", packets.in_full());
        assert!(
            packets.quota == u64::MAX,
            "`spare` spares every datagram that matches, and cannot take `.first(…)`"
        );
        assert!(
            !faults.contains(Faults::FAILED_SEND),
            "`failed_send` fails every send of a node, so no datagram can be spared it"
        );
        assert!(
            !faults.contains(Faults::NARROW_LINK),
            "`narrow_link` queues all the traffic of a node, so no datagram can be spared it"
        );
        self.world.network.spare(packets, faults);
    }
}
