//! Sweeps seedbed runs over many machines, with one durable verdict each.

pub mod builds;
pub mod config;
pub mod ledger;
pub mod sandbox;
pub mod wire;
