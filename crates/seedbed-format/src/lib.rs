//! The data that seedbed stores and exchanges.
