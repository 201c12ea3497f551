//! Published stacks and a production-style node, with no patch, pinned version or variable.

mod allocator;
mod finding_peers;
mod gossip;
mod kademlia;
mod quic;

/// As many production nodes have.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
