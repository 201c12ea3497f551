use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_exec::Executable;

struct Adapter;

impl BlockingNode for Adapter {
    type Config = bool;
    type Command = ();
    type Event = String;

    fn main(relays: bool, link: Link<Blocking<Self>>) {
        let (lines, inbox) = std::sync::mpsc::channel::<String>();
        std::thread::spawn(move || inbox.iter().for_each(|line| link.emit(&line)));
        Executable::new("mine", "/app/node").run(
            link.address(),
            move |_| link.blocking_command(),
            move |_, line| if relays { lines.send(line.into()).unwrap() } else { link.emit(&line.into()) },
        )
    }
}

#[seedbed::scenario(params(relays = false))]
fn case(sim: &mut Sim<Blocking<Adapter>>) -> Outcome {
    let relays = sim.param("relays")?;
    sim.never("a complaint", event!(line if String::as_str(line) == "corrupt")).over(millis(0)..);
    sim.start("ada", relays);
    sim.run_for(secs(1))
}
