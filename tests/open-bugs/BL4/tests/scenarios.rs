use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(gap = "0"))]
fn case(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", Executable::new("mine", "/app/node").args(["{ip}"]));
    let arguments = [sim.view().address(ada).ip().to_string(), sim.param("gap")?];
    sim.start("bob", Executable::new("mine", "/app/node").args(arguments));
    sim.wait(printed("read 0")).within(secs(5)).map(drop)
}
