use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

/// It answers each command.
struct Parser;

impl TokioNode for Parser {
    type Config = ();
    type Command = Vec<u8>;
    type Event = bool;

    async fn run(_: (), link: Link<Self>) {
        loop {
            link.emit(&(!link.command().await.is_empty()));
        }
    }
}

#[seedbed::scenario]
fn parses(sim: &mut Sim<Tokio<Parser>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.command(ada, vec![0; 8]);
    sim.never("a wrong answer", event!(false)).during(secs(1))
}
