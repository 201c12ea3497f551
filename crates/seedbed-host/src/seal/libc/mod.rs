//! The functions and variables of the C library that the seal replaces.

pub(crate) mod buffers;
pub(crate) mod hooks;
pub(crate) mod interpose;
pub(crate) mod libc_state;
pub(super) mod loader;
pub(super) mod math;
pub(super) mod names;
mod older_lookups;
mod resolver;
pub(super) mod sorting;
pub(crate) mod startup;
