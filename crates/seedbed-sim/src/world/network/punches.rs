//! TCP dials that meet at a NAT.
//!
//! A NAT lets a dial in only by a hole that a dial from inside has made. The two then connect, with or without a listener.
//! Neither expires here, since nodes that punch holes try again.

use seedbed_format::NodeId;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

/// Both tables are by a NAT's address and port, and then by the address of the machine outside.
#[derive(Default)]
pub(crate) struct Punches {
    /// The node inside that has dialled out. A hole that is open to anyone has no second address.
    holes: BTreeMap<(SocketAddr, Option<IpAddr>), NodeId>,
    /// The node that has dialled the NAT.
    knocks: BTreeMap<SocketAddr, BTreeMap<IpAddr, NodeId>>,
}

impl Punches {
    /// Notes that `node` has dialled out by this port of its NAT, and returns a node whose dial that lets in.
    pub fn open(&mut self, public: SocketAddr, open_to: Option<IpAddr>, node: NodeId) -> Option<NodeId> {
        self.holes.insert((public, open_to), node);
        let knocks = self.knocks.get(&public)?;
        open_to.map_or(knocks.values().next(), |peer| knocks.get(&peer)).copied()
    }

    /// Notes that `node` has dialled this port of a NAT from `source`, and returns the node that it gets through to.
    pub fn knock(&mut self, public: SocketAddr, source: IpAddr, node: NodeId) -> Option<NodeId> {
        self.knocks.entry(public).or_default().insert(source, node);
        [Some(source), None].into_iter().find_map(|open_to| self.holes.get(&(public, open_to)).copied())
    }
}
