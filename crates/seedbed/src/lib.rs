//! Deterministic simulation tests for peer-to-peer nodes.

pub mod discovery;
