use seedbed::prelude::*;
use seedbed::Impairment;
use seedbed_exec::{Executable, Lines, printed};

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Lines>) -> Outcome {
    let way: String = sim.param("way")?;
    let ada = sim.start("ada", Executable::new("ticker", "/bin/ticker").args([&way]));
    sim.wait(printed("tick")).within(secs(1))?;
    sim.impair(ada, Impairment::Skew(1_000_000_000));
    sim.run_for(secs(1))
}
