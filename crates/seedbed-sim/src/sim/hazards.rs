//! The scenario's own forgeries, impairments and redeployments. Shrinking never removes these.

use super::Gate;
use super::handle::Sim;
use crate::faults::INTERFACE_MTU_MIN;
use crate::world::{Lasts, Treatment, World};
use crate::{Launch, Packets};
use seedbed_format::NodeId;
use seedbed_format::schedule::{Damage, Forgery, Impairment, Redeployment};
use seedbed_machine::effects::Reliance;

impl<L: Launch> Sim<L> {
    /// Damages matching datagrams. Among gates, this one takes a datagram as [`drop`](Self::drop) does.
    #[track_caller]
    pub fn damage(&mut self, packets: Packets, damage: Damage) -> Gate {
        note!(self, "damage({}, {damage:?})", packets.in_full());
        self.add_gate(packets, Treatment::Damage(damage))
    }

    /// Delivers a forged copy of each matching datagram as well. Among gates, this one acts as
    /// [`duplicate`](Self::duplicate) does.
    ///
    /// # Panics
    /// If the forgery names a node that has not been declared.
    #[track_caller]
    pub fn forge(&mut self, packets: Packets, forgery: Forgery) -> Gate {
        note!(self, "forge({}, {forgery:?})", packets.in_full());
        assert!(self.world.routes.can_forge(forgery), "{forgery:?} names a node that has not been declared");
        self.add_gate(packets, Treatment::Forge(forgery))
    }

    /// Skews the node's calendar, limits its path's MTU, narrows its link, slows its processor, puts it behind a NAT or makes its sends fail, until
    /// [`restore`](Self::restore). This replaces the scenario's earlier impairment of that kind.
    ///
    /// Each fault point is a kind of its own. One that the build lacks rejects the run, as do over 16 at once in a node.
    ///
    /// A change to its sends or its calendar fails `checks-complete` in the middle of a turn of the node's that goes on to use them.
    ///
    /// # Panics
    /// If a link's rate is zero, or an interface's MTU is below 1,280.
    #[track_caller]
    pub fn impair(&mut self, node: NodeId, impairment: Impairment) {
        note!(self, "impair({node:?}, {impairment:?})");
        if let Impairment::InterfaceMtu(bytes) = impairment {
            assert!(
                bytes >= INTERFACE_MTU_MIN,
                "an interface's MTU must be at least {INTERFACE_MTU_MIN}, as IPv6 needs"
            );
        }
        if let Impairment::Uplink(link) | Impairment::Downlink(link) = impairment {
            assert!(link.rate > 0, "a link's rate must be above zero; to cut a node off, use `partition`");
        }
        let id = self.action_id();
        self.change_impairments(node, |world| world.impair(node, id, impairment, Lasts::Scripted));
    }

    /// Says that a node is not under test: it is another team's, or a bad peer. To cover its first boot, call this with
    /// [`next_node`](Self::next_node) before starting it.
    ///
    /// If it panics, exits, deadlocks or passes the [bounds](Self::set_bounds), its process ends and boots again a second
    /// later. It can still fail `no-escape`, since the run cannot be simulated then. The discovery kit does not judge it,
    /// and your own checks can ask [`View::is_ours`](crate::View::is_ours). Only such a node is told to
    /// [misbehave](crate::Faults::MISBEHAVE).
    pub fn mark_not_ours(&mut self, node: NodeId) {
        note!(self, "mark_not_ours({node:?})");
        self.world.nodes.not_ours.insert(node);
    }

    /// Ends every impairment of the node. The NAT of its [home](crate::Place::Home) stays.
    #[track_caller]
    pub fn restore(&mut self, node: NodeId) {
        note!(self, "restore({node:?})");
        self.action_id();
        self.change_impairments(node, |world| world.impairments.end_all(node, &mut world.timeline));
    }

    #[track_caller]
    fn change_impairments(&mut self, node: NodeId, change: impl FnOnce(&mut World)) {
        // A node's calls can tell nothing of its path's MTU or a NAT.
        let felt = |World { impairments, .. }: &World| {
            let sends = (impairments.send_error(node), impairments.interface_mtu(node));
            (impairments.skew(node), sends, impairments.misconduct(node), impairments.fault_points(node))
        };
        let before = felt(&self.world);
        self.act(change);
        let after = felt(&self.world);
        if after != before {
            self.world.turns.note_disturbance(node);
        }
        if after.0 != before.0 {
            self.refuse_if_too_late(node, Reliance::Calendar);
        }
        if after.1 != before.1 {
            self.refuse_if_too_late(node, Reliance::SendError);
        }
        if after.3 != before.3 {
            self.refuse_if_too_late(node, Reliance::FaultPoint);
        }
    }

    /// Makes the node's NAT forget its mappings, so that the node's next datagram gets another public port, unless
    /// the NAT [keeps ports](crate::NatKind::PortPreserving).
    ///
    /// # Panics
    /// If the node is not behind a NAT.
    #[track_caller]
    pub fn rebind(&mut self, node: NodeId) {
        note!(self, "rebind({node:?})");
        let is_possible = self.proceed().is_err() || self.world.impairments.is_behind_nat(node);
        assert!(is_possible, "{} is not behind a NAT", self.view().name(node));
        let id = self.action_id();
        self.act(|world| world.impairments.rebind(node, id, false, &world.routes, &mut world.timeline));
    }

    /// Gives the node an address that it has never had, and takes its former one away. Its process runs on.
    ///
    /// Sockets that are bound or connected from the former address stop working, and routing sockets are told. A node has 250
    /// addresses, and a change beyond those rejects the run. It fails `checks-complete` if the node is in the middle of a turn,
    /// and the rest of that has sent from the former address.
    #[track_caller]
    pub fn roam(&mut self, node: NodeId) {
        note!(self, "roam({node:?})");
        self.boot_if_due(node);
        let id = self.action_id();
        self.act(|world| _ = world.roam(node, id, false, true));
        self.refuse_if_too_late(node, Reliance::SendError);
        self.world.turns.note_disturbance(node);
    }

    /// Resets the TCP connections between two nodes. The first finds them reset at once, and sends the other a
    /// [`Rst`](crate::tcp::Rst) for each. If both are one node, this resets the connections within it.
    ///
    /// A call that some run of a test or sweep reaches must find a connection in at least one, or it is an unmet
    /// [`sometimes`](Self::sometimes).
    #[track_caller]
    pub fn reset_connections(&mut self, node: NodeId, peer: NodeId) {
        note!(self, "reset_connections({node:?}, {peer:?})");
        let (id, at, mut has_any) = (self.action_id(), std::panic::Location::caller(), false);
        self.act(|world| has_any = world.reset_connections(node, peer, id));
        if has_any {
            self.world.turns.note_disturbance(node);
        }
        self.inside(|sim| sim.note_reset(at.into(), has_any));
    }

    /// Crashes two nodes, and gives the next boot of each the other's address.
    ///
    /// # Panics
    /// If one of them is in a [home](crate::Place::Home), and the other is not in the same.
    #[track_caller]
    pub fn swap_addresses(&mut self, one: NodeId, other: NodeId) {
        note!(self, "swap_addresses({one:?}, {other:?})");
        assert!(self.world.routes.can_swap(one, other), "an address cannot leave its home");
        self.redeploy(one, Redeployment::SwapAddresses(other));
    }

    /// Crashes a node. Its later boots know every address, their own too, in its IPv4-mapped IPv6 form.
    pub fn map_address(&mut self, node: NodeId) {
        note!(self, "map_address({node:?})");
        self.redeploy(node, Redeployment::MapAddress);
    }

    /// Adds a version that the node can be upgraded to, by [`upgrade`](Self::upgrade) or by the fault
    /// [`UPGRADE`](crate::Faults::UPGRADE). Upgrades take the versions in the order in which they were offered. The node
    /// keeps its disk, address and setup.
    pub fn offer_upgrade(&mut self, node: NodeId, config: L::Config) {
        self.offer_upgrade_as::<L>(node, config);
    }

    /// [`offer_upgrade`](Self::offer_upgrade) to another type of node that speaks the same commands and events.
    pub fn offer_upgrade_as<M>(&mut self, node: NodeId, config: M::Config)
    where
        M: Launch<Command = L::Command, Event = L::Event>,
    {
        note!(self, "offer_upgrade_as({node:?})");
        let program = self.program::<M>(config);
        self.world.upgrades.entry(node).or_default().push_back(program);
        *self.upgrades_left.entry(node).or_default() += 1;
    }

    /// Restarts a node as the next version that has been offered for it. If faults have used them all, it only restarts.
    ///
    /// # Panics
    /// If the scenario has asked for more upgrades of the node than it has offered.
    #[track_caller]
    pub fn upgrade(&mut self, node: NodeId) {
        note!(self, "upgrade({node:?})");
        let Some(left @ 1..) = self.upgrades_left.get_mut(&node) else {
            panic!("no upgrade has been offered for {}, or none is left", self.view().name(node))
        };
        *left -= 1;
        self.redeploy(node, Redeployment::Upgrade);
        self.restart(node);
    }

    fn redeploy(&mut self, node: NodeId, how: Redeployment) {
        let id = self.action_id();
        self.act(|world| world.redeploy(node, id, how, None));
    }
}
