//! An image has the links, modes and directories of what was packed.

use seedbed::prelude::*;
use seedbed_exec::{Executable, Lines};

use crate::faults::ask;
use crate::program;

#[seedbed::test(seeds = 1)]
fn links_and_modes_are_kept_and_go_with_their_image(sim: &mut Sim<Lines>) -> Outcome {
    let ada = sim.start("ada", Executable::new("linked", "/app/bin/program"));
    assert_eq!(ask(sim, ada, "own_path")?, "/app/store/program");
    assert_eq!(ask(sim, ada, "status /app/current")?, "120777 /app/store");
    assert_eq!(ask(sim, ada, "status /app/current/key")?, "100600 /app/store/key");
    assert_eq!(ask(sim, ada, "status /app/empty")?, "40700 /app/empty");
    sim.crash(ada);
    sim.offer_upgrade(ada, program("c"));
    sim.upgrade(ada);
    sim.restart(ada);
    assert_eq!(ask(sim, ada, "status /app")?, "0 absent");
    Ok(())
}
