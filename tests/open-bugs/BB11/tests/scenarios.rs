use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(how = "control"), faults = [preempt])]
fn counts(sim: &mut Sim<Lines>) -> Outcome {
    let how: String = sim.param("how")?;
    sim.start("ada", Executable::new("mine", "/app/node").args([how]));
    sim.never("a lost update", printed("lost")).during(secs(60))
}
