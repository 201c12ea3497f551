use seedbed::prelude::*;
use seedbed::{Signal, exited};
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(how = "control"))]
fn stops(sim: &mut Sim<Lines>) -> Outcome {
    let how: String = sim.param("how")?;
    let ada = sim.start("ada", Executable::new("mine", "/app/node").args([how]));
    sim.wait(printed("ready")).within(secs(1))?;
    sim.run_for(secs(60))?;
    sim.signal(ada, Signal::Terminate);
    sim.wait(exited(ada)).within(secs(5)).map(drop)
}
