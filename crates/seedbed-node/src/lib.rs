//! The interface between a peer-to-peer node and whatever drives it.
