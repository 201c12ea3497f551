//! Plays scripts in the simulator and in the model, and demands that the two agree.

#[macro_use]
mod conditions;
mod doctored;
mod explain;
mod generated;
mod player;
mod puppets;
mod simulator;
