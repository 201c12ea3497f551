//! A model of how coordinators come back, with two ways for a running majority to serve. See the README.

mod actions;
mod machines;
mod messages;
mod options;
mod progress;
mod raft;
mod rejoin;
mod search;
mod symmetry;
mod world;

use std::process::ExitCode;

use clap::Parser;

fn main() -> ExitCode {
    let options = options::Options::parse();
    print!("{}: ", Vec::from_iter(std::env::args().skip(1)).join(" "));
    let found = if options.walks > 0 { search::walk(&options) } else { search::exhaust(&options) };
    let Some((steps, violation)) = found else { return ExitCode::SUCCESS };
    println!("REFUTED in {} steps: {violation}", steps.len());
    steps.iter().for_each(|step| println!("    {step:?}"));
    ExitCode::FAILURE
}
