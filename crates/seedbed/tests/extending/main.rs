//! The manual's examples of extending a scenario, one in each file. All of them test the node in `node.rs`.

mod background;
mod declare;
mod monitor;
mod node;
mod prompter;
mod strategy;
mod strategy_mistakes;
mod strategy_runs;
