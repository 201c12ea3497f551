//! The sizes that the protocol allows.

/// The most bytes that a datagram may hold.
pub const DATAGRAM_LIMIT: usize = 1280;

/// The most bytes that the kit asks a node to carry in its record, which discv5 limits to 300 in all.
pub const PAYLOAD_LIMIT: usize = 140;
