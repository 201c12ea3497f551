//! The node on real UDP sockets, with no simulator.

mod caller;
mod conformance;
mod lookups;
mod running;
