//! A plain model of what a scenario does, for comparison with the simulator.
//!
//! [`generate`] draws a [`Script`](script::Script) from a seed. The test in `tests/agreement` plays it
//! in the real simulator, and [`compare`] then plays it by the rules of the manual, predicting every
//! entry of the log. This library does not link the simulator, and was written from `docs/internals/order.md`,
//! `docs/internals/checks.md` and `docs/internals/simulator.md`. `docs/internals/scenario-model.md` says how to run
//! and extend it.

mod generator;
mod model;
pub mod notes;
pub mod puppet;
pub mod script;

pub use generator::{generate, generate_basic};
pub use model::{Agreement, Disagreement, Record, compare};
