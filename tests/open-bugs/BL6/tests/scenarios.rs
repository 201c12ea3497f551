use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(end = "none"))]
fn case(sim: &mut Sim<Lines>) -> Outcome {
    let end: String = sim.param("end")?;
    sim.start("ada", Executable::new("mine", "/app/node").args([end]));
    sim.run_for(secs(1))?;
    sim.never("a complaint after the start", printed("no peers")).over(..);
    sim.run_for(secs(1))
}
