//! The simulator, driven as a scenario drives it.

mod fixture;
mod gates;
mod lives;
mod monitors;
mod patterns;
mod replay;
mod scopes;
mod sharing;
mod sketches;
mod strategies;
mod values;
mod waits;
mod windows;
