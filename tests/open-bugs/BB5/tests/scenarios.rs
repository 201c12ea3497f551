use seedbed::Signal;
use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(end = "signal"))]
fn is_quiet(sim: &mut Sim<Lines>) -> Outcome {
    sim.never("a complaint", printed("corrupt")).over(..);
    let ada = sim.start("ada", Executable::new("mine", "/app/node"));
    sim.run_for(secs(1))?;
    match sim.param::<String>("end")?.as_str() {
        "signal" => sim.signal(ada, Signal::Terminate),
        "kill" => sim.kill(ada),
        _ => {}
    }
    sim.run_for(secs(1))
}
