//! The messages that workers and clients exchange with coordinators.

pub mod sweeps;
pub mod work;
