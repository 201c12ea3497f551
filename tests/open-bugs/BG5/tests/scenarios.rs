use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines};

#[seedbed::scenario(params(logs = false))]
fn crashes(sim: &mut Sim<Lines>) -> Outcome {
    let handler = "process.on('uncaughtException', error => { console.error('fatal'); throw error });";
    let script = format!("{} null.field", if sim.param("logs")? { handler } else { "" });
    sim.allow_exits(None);
    sim.start("ada", Executable::new("mine", "/bin/node").args(["-e", &script]));
    sim.run_for(secs(10))
}
