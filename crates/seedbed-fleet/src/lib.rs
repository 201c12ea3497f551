//! Sweeps seedbed runs over many machines, with one durable verdict each.

pub mod builds;
pub mod client;
pub mod config;
pub mod coordinator;
pub mod dispatch;
pub mod ledger;
pub mod local;
pub mod protocol;
pub mod sandbox;
pub mod wire;
pub mod worker;
