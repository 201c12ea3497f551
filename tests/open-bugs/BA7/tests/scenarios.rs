//! A node logs an error with its backtrace, as `anyhow` does under RUST_BACKTRACE. Its events hold nothing of that.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Setup};
use std::backtrace::Backtrace;

struct Server;

impl BlockingNode for Server {
    type Config = ();
    type Command = ();
    type Event = String;

    fn main(_: (), link: Link<Blocking<Self>>) {
        for round in 0.. {
            std::thread::sleep(millis(10));
            eprintln!("a request failed: {}", Backtrace::capture());
            (0..20).for_each(|part| link.emit(&format!("{round}.{part}")));
        }
    }
}

#[seedbed::scenario(faults = [preempt, restart], params(backtraces = 1))]
fn logs(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let backtraces: u8 = sim.param("backtraces")?;
    let ada = sim.start_with("ada", (), Setup::new().env("RUST_BACKTRACE", backtraces));
    sim.keep_restarting(&[ada], millis(20)..millis(50), secs(5));
    sim.run_for(secs(5))
}
