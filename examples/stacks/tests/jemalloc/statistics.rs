//! Nodes that read jemalloc's statistics for a metric.

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use tikv_jemalloc_ctl::{epoch, stats, version};

struct Meter;

impl BlockingNode for Meter {
    type Config = ();
    type Command = ();
    type Event = usize;

    fn main((): (), link: Link<Blocking<Self>>) {
        let allocated = stats::allocated::mib().unwrap();
        loop {
            epoch::advance().unwrap();
            link.emit(&(allocated.read().unwrap() + version::read().unwrap().len()));
            std::thread::sleep(millis(100));
        }
    }
}

#[seedbed::test(seeds = 3)]
fn statistics_can_be_read_after_a_restart(sim: &mut Sim<Blocking<Meter>>) -> Outcome {
    let (ada, _) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.run_for(secs(1))?;
    sim.restart(ada);
    sim.run_for(secs(1))?;
    sim.wait(event!(_)).within(secs(1)).map(drop)
}
