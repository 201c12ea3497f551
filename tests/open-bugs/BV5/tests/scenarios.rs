use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

const FILES: usize = 8000;

struct Store;

impl BlockingNode for Store {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(logs: bool, link: Link<Blocking<Self>>) {
        (0..FILES).for_each(|number| std::fs::write(format!("/tmp/{number}"), "x").unwrap());
        link.emit(&());
        if logs {
            std::fs::write("/var/tmp/log", "saved").unwrap();
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(logs = true), wall_limit = secs(20))]
fn case(sim: &mut Sim<Blocking<Store>>) -> Outcome {
    let logs = sim.param("logs")?;
    let ada = sim.start("ada", logs);
    sim.wait(event!(())).within(secs(10))?;
    let saved = sim.files(ada).iter().filter(|path| sim.read_file(ada, path).is_some_and(|it| it == b"x")).count();
    sim.check_eq("all are saved", saved, FILES)
}
