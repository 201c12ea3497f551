//! Evidence for "exactly one verdict, whatever happens to the fleet", gathered from outside.
//!
//! [`load`] drives the `seedbed` command as its users do, and writes a [`history`] of what was sent and what
//! came back. [`check`] judges that history and nothing else. [`faults`] starts a local cluster and breaks it
//! meanwhile. This crate was written from the documentation, and
//! links no seedbed crate.

pub mod check;
pub mod client;
pub mod faults;
pub mod history;
pub mod load;
pub mod measure;
pub mod suite;
