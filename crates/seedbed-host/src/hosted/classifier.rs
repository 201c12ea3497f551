//! Labelling a tokio node's datagrams.

use std::net::SocketAddr;

use seedbed_node::Label;

/// Describes the datagrams of code that knows nothing of labels, for patterns, strategies and logs.
///
/// It runs as part of the node, so it may keep state and use a [`Link`](crate::Link), but not a socket.
pub trait Classifier: 'static {
    /// The label for a datagram that the node is sending.
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label;

    /// Sees a datagram just before the node can.
    fn received(&mut self, _from: SocketAddr, _payload: &[u8]) {}
}

impl<F: FnMut(SocketAddr, &[u8]) -> Label + 'static> Classifier for F {
    fn sent(&mut self, to: SocketAddr, payload: &[u8]) -> Label {
        self(to, payload)
    }
}
