use super::*;

pub fn cut(sim: &mut Peers, node: NodeId, peer: NodeId) {
    sim.reset_connections(node, peer);
}
