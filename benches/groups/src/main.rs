//! How well a sweep's groups tell defects apart, when several are on at once.
//!
//! Each sweep has a random choice of Larkspur's defects. Which defect a schedule shows is decided by replaying it with
//! each defect alone. Prints a JSON line for each sweep on stdout, and a summary of each on stderr.

mod score;
mod sweep;

use anyhow::Result;
use clap::Parser;
use larkspur::Defect;
use score::Score;
use seedbed_runner::{Build, Target};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use sweep::Sweep;

#[derive(Parser)]
struct Arguments {
    /// Use this build instead of compiling `larkspur`
    #[arg(long)]
    build: Option<PathBuf>,
    /// How many random choices of defects to sweep
    #[arg(long, default_value_t = 20)]
    choices: u64,
    /// The seed of the first choice
    #[arg(long, default_value_t = 0)]
    first_choice: u64,
    /// How many defects each choice has
    #[arg(long, default_value_t = 8)]
    size: usize,
    /// Sweep these defects, joined by commas, instead of random choices. It can be repeated
    #[arg(long)]
    defects: Vec<String>,
    /// How many runs each sweep has
    #[arg(long, default_value_t = 300)]
    runs: u64,
    #[arg(long, default_value_t = 50)]
    nodes: u32,
    #[arg(long, default_value_t = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN))]
    jobs: NonZeroUsize,
}

impl Arguments {
    /// The defects of each sweep.
    fn choices(&self) -> Vec<Vec<String>> {
        if !self.defects.is_empty() {
            return self.defects.iter().map(|names| names.split(',').map(String::from).collect()).collect();
        }
        let choose = |seed| {
            let names = Defect::ALL.iter().map(|defect| defect.name().into());
            fastrand::Rng::with_seed(seed).choose_multiple(names, self.size)
        };
        (self.first_choice..self.first_choice + self.choices).map(choose).collect()
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let build = match &arguments.build {
        Some(path) => Build::open(path)?,
        None => Target::package("larkspur").compile()?,
    };
    for defects in arguments.choices() {
        let sweep = Sweep { defects: &defects, runs: arguments.runs, nodes: arguments.nodes };
        let score = Score::new(&defects, &sweep.failures(&build, arguments.jobs)?);
        println!("{}", serde_json::to_string(&score)?);
        eprintln!("{score}");
    }
    Ok(())
}
