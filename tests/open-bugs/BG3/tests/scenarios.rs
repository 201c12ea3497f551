use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(image = "etc"))]
fn once(sim: &mut Sim<Lines>) -> Outcome {
    let image: String = sim.param("image")?;
    let ada = sim.start("ada", Executable::new(&image, "/app/node"));
    sim.wait(printed("took the job")).within(secs(1))?;
    sim.restart(ada);
    sim.never("the job is taken twice", printed("took the job")).during(secs(1))
}
