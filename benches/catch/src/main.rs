//! Core-seconds to the first catch of each defect under each strategy, and then to shrink it.
//!
//! Prints a JSON line for each cell on stdout, and Markdown tables on stderr.

mod cell;
mod table;

use anyhow::{Context, Result};
use cell::{Cell, Limits};
use clap::Parser;
use larkspur::Defect;
use seedbed_format::Strategy;
use seedbed_runner::{Build, Target};
use std::path::PathBuf;

#[derive(Parser)]
struct Arguments {
    /// Use this build instead of compiling `larkspur`
    #[arg(long)]
    build: Option<PathBuf>,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    defects: Vec<String>,
    #[arg(long, value_delimiter = ',', default_values_t = Strategy::ALL)]
    strategies: Vec<Strategy>,
    #[arg(long, value_delimiter = ',', default_values_t = [50, 500])]
    nodes: Vec<u32>,
    #[command(flatten)]
    limits: Limits,
    /// Share the cells among this many machines...
    #[arg(long, default_value_t = 1)]
    shards: usize,
    /// ...of which this is the one with this number, from 0
    #[arg(long, default_value_t = 0)]
    shard: usize,
    /// Take the catches from the JSON lines in this file, instead of searching for them
    #[arg(long)]
    caught: Option<PathBuf>,
    /// Shrink nothing. With --caught, this only prints the tables
    #[arg(long)]
    no_shrink: bool,
}

impl Arguments {
    fn cells(&self) -> Result<Vec<Cell>> {
        if let Some(path) = &self.caught {
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
            return Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?);
        }
        let all = || Defect::ALL.iter().map(|defect| defect.name().into()).collect();
        let defects = if self.defects.is_empty() { all() } else { self.defects.clone() };
        let mut cells = Vec::new();
        for &strategy in &self.strategies {
            for &nodes in &self.nodes {
                cells.extend(defects.iter().cloned().map(|defect| Cell {
                    defect,
                    strategy,
                    nodes,
                    trials: Vec::new(),
                }));
            }
        }
        Ok(cells)
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let build = match &arguments.build {
        Some(path) => Build::open(path)?,
        None => Target::package("larkspur").compile()?,
    };
    let mut cells: Vec<_> =
        arguments.cells()?.into_iter().skip(arguments.shard).step_by(arguments.shards).collect();
    for cell in &mut cells {
        if cell.trials.is_empty() {
            cell.measure(&build, &arguments.limits)?;
        }
        if !arguments.no_shrink {
            cell.shrink_catches(&build, arguments.limits.jobs)?;
        }
        println!("{}", serde_json::to_string(cell)?);
    }
    eprint!("{}", table::render(&cells));
    Ok(())
}
