use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(how = "control"))]
fn finishes(sim: &mut Sim<Lines>) -> Outcome {
    let how: String = sim.param("how")?;
    sim.start("ada", Executable::new("mine", "/app/node").args([how]));
    sim.wait(printed("done")).within(secs(1)).map(drop)
}
