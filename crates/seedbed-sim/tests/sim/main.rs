//! The simulator, driven as a scenario drives it.

mod fixture;
mod gates;
mod lives;
mod replay;
mod sharing;
mod sketches;
mod strategies;
mod values;
mod waits;
mod windows;
