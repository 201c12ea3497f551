use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines};

#[seedbed::scenario(params(program = "node", argument = ""))]
fn case(sim: &mut Sim<Lines>) -> Outcome {
    let (program, argument): (String, String) = (sim.param("program")?, sim.param("argument")?);
    sim.start("ada", Executable::new("mine", &format!("/app/{program}")).args([argument]));
    sim.run_for(millis(600))
}
