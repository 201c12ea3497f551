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
    /// Measure nothing, and tabulate the JSON lines in this file
    #[arg(long)]
    tabulate: Option<PathBuf>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let cells = match &arguments.tabulate {
        Some(path) => {
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
            text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?
        }
        None => measure(arguments)?,
    };
    eprint!("{}", table::render(&cells));
    Ok(())
}

fn measure(
    Arguments { build, mut defects, strategies, nodes, limits, shards, shard, .. }: Arguments,
) -> Result<Vec<Cell>> {
    let build = match build {
        Some(path) => Build::open(&path)?,
        None => Target::package("larkspur").compile()?,
    };
    if defects.is_empty() {
        defects = Defect::ALL.iter().map(|defect| defect.name().into()).collect();
    }
    let mut cells = Vec::new();
    for &strategy in &strategies {
        for &nodes in &nodes {
            cells.extend(defects.iter().map(|defect| Cell {
                defect: defect.clone(),
                strategy,
                nodes,
                trials: Vec::new(),
            }));
        }
    }
    let mine = cells.into_iter().skip(shard).step_by(shards);
    mine.map(|mut cell| {
        cell.measure(&build, &limits)?;
        println!("{}", serde_json::to_string(&cell)?);
        Ok(cell)
    })
    .collect()
}
