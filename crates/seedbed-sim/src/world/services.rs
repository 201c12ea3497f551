//! Which of one node's UDP ports has the same service as a port of another's.

use seedbed_format::NodeId;
use std::collections::BTreeMap;

/// Linux chooses a port for a socket from here on.
const FIRST_EPHEMERAL: u16 = 32_768;

/// The ports of each node that has sockets, from its first socket to its last. A node that is down keeps them.
#[derive(Default)]
pub(crate) struct Services(BTreeMap<NodeId, Vec<u16>>);

/// A node, and the port of its address.
pub(crate) type Party = (NodeId, u16);

impl Services {
    pub fn note(&mut self, node: NodeId, mut ports: Vec<u16>) {
        ports.dedup();
        self.0.insert(node, ports);
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// The port on which `third` has what `owner` has on `port`.
    ///
    /// Nodes that bind as many ports do so for the same purposes, in the same order. Otherwise one node's own port stands for
    /// the other's and any other for itself, unless the third has no socket there, but has one that the owner lacks.
    pub fn counterpart(&self, port: u16, owner: Party, third: Party) -> u16 {
        let [of_owner, of_third] = [&owner, &third]
            .map(|(node, own)| self.0.get(node).map_or(std::slice::from_ref(own), Vec::as_slice));
        let usual = if port == owner.1 { third.1 } else { port };
        let Some(place) = of_owner.iter().position(|&it| it == port) else { return usual };
        let is_alike = |&it: &u16| (it < FIRST_EPHEMERAL) == (port < FIRST_EPHEMERAL);
        let lacked = || of_third.iter().copied().filter(|it| !of_owner.contains(it));
        if of_third.contains(&usual) && (port == owner.1 || lacked().next().is_none()) {
            usual
        } else if of_third.len() == of_owner.len() {
            of_third[place]
        } else {
            let found = of_third.iter().copied().find(|&it| it == usual);
            found.or_else(|| lacked().find(is_alike)).or_else(|| lacked().next()).unwrap_or(usual)
        }
    }
}
