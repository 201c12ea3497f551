//! Where the scenario puts its nodes on the network.

use crate::dice::{Branch, follow};
use crate::world::Lasts;
use crate::{Families, Impairment, Launch, Nat, NatKind, Place, Program, Sim};
use seedbed_format::{NodeId, Parameter};
use std::net::SocketAddr;
use std::time::Duration;

/// As Linux translates a flow that has been answered.
const HOME_NAT: Nat = Nat { kind: NatKind::PortPreserving, timeout: Duration::from_secs(120) };

impl<L: Launch> Sim<L> {
    /// Puts the nodes that are declared from here on at this place. Until then they are at [`Place::Lan`], or where the
    /// run's `default_place` says.
    ///
    /// A run is rejected if a place has no room for a node, or if a node does not get the address that
    /// [`View::address`](crate::View::address) foretold.
    pub fn set_place(&mut self, place: Place) {
        note!(self, "set_place({place:?})");
        self.world.routes.set_place(place);
    }

    /// Like [`set_place`](Self::set_place), for a kit. It does nothing if the scenario or the run has named a place, or
    /// the scenario has asked for the address of a node that has yet to be declared.
    pub fn set_default_place(&mut self, place: Place) {
        note!(self, "set_default_place({place:?})");
        self.world.routes.set_default_place(place);
    }

    /// Gives the nodes that are declared from here on these versions of IP. Until then they have both, except at
    /// [`Place::Loopback`], which has only IPv4.
    pub fn set_families(&mut self, families: Families) {
        note!(self, "set_families({families:?})");
        self.world.routes.set_families(families);
    }

    /// The place of the next node that is declared.
    pub fn place(&self) -> Place {
        self.world.routes.place()
    }

    /// Gives a node this address and port from its next boot on, and crashes it if it is up. For its first boot,
    /// call this with [`next_node`](Self::next_node) before starting it.
    ///
    /// An IPv4 address brings one of IPv6 with it. An IPv6 address leaves the node with only that family, and with its
    /// place's neighbours.
    ///
    /// The node stays at its place, so in a [home](Place::Home) this is its private address, and a move gives it one of
    /// the place's again. Its subnet is the place's if the address lies in that, and otherwise a /24. The run is
    /// rejected if another node has the IP address, or no machine could.
    pub fn set_address(&mut self, node: NodeId, address: impl Into<SocketAddr>) {
        let address = address.into();
        note!(self, "set_address({node:?}, {address})");
        if self.world.nodes.get(node.index()).is_some_and(|node| node.up) {
            self.crash(node);
        }
        if let Err(why) = self.inside(|sim| sim.world.routes.choose(node, address)) {
            self.reject(format!("node {} cannot have the address {address}: {why}", node.0));
        }
        self.world.leave_address(node);
    }

    /// Declares a node at the present place. One that the schedule leaves out has no program.
    pub(super) fn add_node(&mut self, name: String, removable: bool, program: Option<Program>) -> NodeId {
        if let Some(why) = self.world.routes.objection_to_next().or_else(|| self.objection_of_host()) {
            self.reject(format!("{name} cannot be declared: {why}"));
        }
        let node = self.world.add_node(name, removable, program);
        let state = &self.world.nodes[node.index()];
        if state.present && self.world.routes.home(node).is_some() {
            let (id, nat) = (follow(state.boot_id, Branch::Declared, 0), Impairment::Nat(HOME_NAT));
            self.act(|world| world.impairments.begin(node, id, nat, Lasts::Always, &mut world.timeline));
        }
        node
    }

    /// Only a send to loopback is harmless if it escapes.
    fn objection_of_host(&self) -> Option<String> {
        let place = Some(self.place()).filter(|&place| place != Place::Loopback)?;
        Some(format!(
            "the addresses of {place} may be real ones, and this build cannot be kept from the real network, since {}. \
             Run it where that works, or use {}, as `--set {}=loopback` does",
            self.world.host.isolation_gap()?,
            Place::Loopback,
            Parameter::DEFAULT_PLACE,
        ))
    }

    /// Applies the run's setting of the default place.
    pub(crate) fn read_default_place(&mut self, value: &str) {
        match value.trim() {
            "lan" => self.set_place(Place::Lan),
            "internet" => self.set_place(Place::Internet),
            "loopback" => self.set_place(Place::Loopback),
            _ => {
                let name = Parameter::DEFAULT_PLACE;
                self.reject(format!("`{name}` cannot be `{value}`; choose `lan`, `internet` or `loopback`"));
            }
        }
    }
}
