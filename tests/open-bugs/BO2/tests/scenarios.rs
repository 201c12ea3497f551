//! A node calls a shared C++ library, which sets itself up at the first call or when it is loaded.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

#[link(name = "case")]
unsafe extern "C" {
    safe fn answer() -> i32;
}

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        drop(way);
        assert_eq!(answer(), 42);
        link.emit(&());
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.start("ada", way);
    sim.wait(event!(())).within(secs(1)).map(drop)
}
