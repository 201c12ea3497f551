//! The test attribute of seedbed.
