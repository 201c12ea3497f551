use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::fs;

struct Builder;

impl BlockingNode for Builder {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main(_: (), link: Link<Blocking<Self>>) {
        fs::write("/tmp/cache", "built").unwrap();
        link.emit(&());
        std::thread::sleep(secs(1));
        let modified = |path| fs::metadata(path).unwrap().modified().unwrap();
        if modified("/tmp/source") >= modified("/tmp/cache") {
            // The bug: it cannot bear a damaged source.
            fs::read_to_string("/tmp/source").unwrap().parse::<u32>().unwrap();
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(delay = "0ms"))]
fn case(sim: &mut Sim<Blocking<Builder>>) -> Outcome {
    let (ada, delay) = (sim.start("ada", ()), sim.duration_param("delay")?);
    sim.wait(event!(())).within(secs(1))?;
    sim.run_for(delay)?;
    sim.write_file(ada, "/tmp/source", "damaged");
    sim.run_for(secs(2))
}
