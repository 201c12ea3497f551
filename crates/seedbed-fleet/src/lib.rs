//! Sweeps seedbed runs over many machines, with one durable verdict each.

pub mod config;
pub mod wire;
