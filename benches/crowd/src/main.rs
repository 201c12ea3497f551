//! Loads a cluster's leader as a large fleet would, from one machine.
//!
//! ```sh
//! cargo build --release -p crowd
//! crowd work worker.toml --build BUILD --suite samples.toml --workers 1000 --slots 32
//! crowd submit client.toml --suite suite.toml --count 100 --follow
//! ```
//!
//! Stand-in workers speak the real protocol, but only wait for as long as a run would take. They then report a copy of a
//! real run's verdict. **Those verdicts are false, so use it only on a cluster that was started for the purpose.**

mod samples;
mod stand_in;
mod submit;
mod tally;
mod work;

use clap::Parser;
use seedbed_fleet::coordinator::Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Loads a throwaway cluster with stand-in workers, whose verdicts are false, and with clients.
#[derive(Parser)]
enum Command {
    /// Runs stand-ins until it is killed, and prints a line of JSON each second.
    Work(work::Options),
    /// Submits sweeps, and prints a line of JSON for each.
    Submit(submit::Options),
}

// Few threads, so that the coordinators have the rest of the machine.
#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Work(options) => work::run(options).await,
        Command::Submit(options) => submit::run(options).await,
    }
}

fn print(line: &impl serde::Serialize) {
    println!("{}", serde_json::to_string(line).expect("a line has only numbers and text"));
}

/// In hundredths.
fn seconds(time: std::time::Duration) -> f64 {
    (time.as_secs_f64() * 100.0).round() / 100.0
}
