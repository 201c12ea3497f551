//! What is true of the network: who is up and where, and since when nothing has disturbed it.

use crate::discovery::observation::canonical;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_sim::View;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

/// A node that has booted.
pub(super) struct Machine {
    pub name: String,
    pub is_up: bool,
    pub has_restarted: bool,
    /// Whether it is down because its own process has ended, and not because a fault took it down.
    pub has_ended: bool,
    /// Where its latest boot was, or where it has roamed to since.
    pub address: SocketAddr,
    /// The same for IPv6, if it has that.
    address_v6: Option<SocketAddr>,
    first_address: SocketAddr,
    /// Every address that it has had.
    pub ips: Vec<IpAddr>,
    /// How many pauses and stalls are in force, when the first began, and how long the earlier ones took in all.
    halts: u32,
    halted_at: VirtualTime,
    halted_for: Duration,
}

impl Machine {
    pub fn has_moved(&self) -> bool {
        self.address != self.first_address
    }

    /// Its present addresses.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        std::iter::once(self.address).chain(self.address_v6)
    }

    pub fn is_halted(&self) -> bool {
        self.halts > 0
    }

    /// The time on a clock that stops while it is paused or stalled.
    pub fn unpaused(&self, now: VirtualTime) -> VirtualTime {
        (if self.is_halted() { self.halted_at } else { now }) - self.halted_for
    }
}

#[derive(Default)]
pub(super) struct Truth {
    /// The nodes that the kit has declared.
    pub members: BTreeSet<NodeId>,
    /// Those and any others.
    pub machines: BTreeMap<NodeId, Machine>,
    /// The node that was at each address last.
    owners: FxHashMap<SocketAddr, NodeId>,
    /// The bootnode that every other node was told of.
    pub first_bootnode: Option<NodeId>,
    /// When the last fault ends, whether or not it has begun.
    pub quiet_since: VirtualTime,
    /// When a node last ended by itself, or booted after that.
    pub steady_since: VirtualTime,
    /// How many partitions are in force.
    pub cuts: u32,
}

impl Truth {
    pub fn is_member(&self, node: NodeId) -> bool {
        self.members.contains(&node)
    }

    /// The members that have booted.
    pub fn booted(&self) -> impl Iterator<Item = (NodeId, &Machine)> {
        self.machines.iter().map(|(&node, machine)| (node, machine)).filter(|&(node, _)| self.is_member(node))
    }

    pub fn live(&self) -> impl Iterator<Item = (NodeId, &Machine)> {
        self.booted().filter(|(_, machine)| machine.is_up)
    }

    pub fn owner(&self, address: SocketAddr) -> Option<(NodeId, &Machine)> {
        self.owners.get(&address).map(|node| (*node, &self.machines[node]))
    }

    /// Whether all nodes are sure to have a way to each other. Otherwise correct ones may form islands.
    pub fn is_joinable(&self) -> bool {
        let bootnode = self.first_bootnode.and_then(|node| self.machines.get(&node));
        bootnode.is_some_and(|bootnode| bootnode.is_up && !bootnode.has_moved())
    }

    pub fn disturb(&mut self, now: VirtualTime) {
        self.quiet_since = self.quiet_since.max(now);
    }

    /// Whether the node is down because its own process has ended.
    pub fn has_ended(&self, node: NodeId) -> bool {
        self.machines.get(&node).is_some_and(|machine| machine.has_ended)
    }

    pub fn boot(&mut self, node: NodeId, address: SocketAddr, view: View<'_>) {
        let (address, earlier) = (canonical(address), self.machines.remove(&node));
        let first_address = earlier.as_ref().map(|earlier| earlier.first_address);
        let machine = Machine {
            name: view.name(node).into(),
            is_up: true,
            has_restarted: first_address.is_some(),
            has_ended: false,
            address,
            address_v6: None,
            first_address: first_address.unwrap_or(address),
            ips: earlier.map_or(Vec::new(), |earlier| earlier.ips),
            halts: 0,
            halted_at: VirtualTime::ZERO,
            halted_for: Duration::ZERO,
        };
        self.machines.insert(node, machine);
        self.place(node, address, view);
    }

    pub fn place(&mut self, node: NodeId, address: SocketAddr, view: View<'_>) {
        let Some(machine) = self.machines.get_mut(&node) else { return };
        machine.address = canonical(address);
        machine.address_v6 = Some(view.address_v6(node)).filter(|it| view.families(node).include(it.ip()));
        for address in Vec::from_iter(machine.addresses()) {
            self.owners.insert(address, node);
            if !machine.ips.contains(&address.ip()) {
                machine.ips.push(address.ip());
            }
        }
    }

    pub fn crash(&mut self, node: NodeId, has_ended: bool) {
        self.machines.entry(node).and_modify(|it| (it.is_up, it.has_ended) = (false, has_ended));
    }

    pub fn halt(&mut self, node: NodeId, now: VirtualTime) {
        let Some(machine) = self.machines.get_mut(&node) else { return };
        if !machine.is_halted() {
            machine.halted_at = now;
        }
        machine.halts += 1;
    }

    pub fn carry_on(&mut self, node: NodeId, now: VirtualTime) {
        let Some(machine) = self.machines.get_mut(&node).filter(|machine| machine.is_halted()) else {
            return;
        };
        machine.halts -= 1;
        if !machine.is_halted() {
            machine.halted_for += now - machine.halted_at;
        }
    }
}
