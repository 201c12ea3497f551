//! The simulator, driven as a scenario drives it.

mod bounds;
mod choices;
mod confinement;
mod fixture;
mod gates;
mod going_on;
mod growth;
mod hazards;
mod kept_promises;
mod late_checks;
mod lives;
mod monitors;
mod network;
mod order;
mod patterns;
mod properties;
mod races;
mod replay;
mod scopes;
mod sharing;
mod sketches;
mod story;
mod strategies;
mod values;
mod waits;
mod windows;
