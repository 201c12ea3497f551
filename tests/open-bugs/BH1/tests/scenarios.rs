//! An adapter spawns its server as a task, and forgets to wait. The server would break the window.
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

struct Adapter;

impl TokioNode for Adapter {
    type Config = String;
    type Command = ();
    type Event = bool;

    async fn run(way: String, link: Link<Self>) {
        if way == "logger" {
            std::thread::spawn(|| {
                loop {
                    std::thread::park()
                }
            });
        }
        tokio::spawn(async move {
            tokio::time::sleep(secs(1)).await;
            link.emit(&true)
        });
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Tokio<Adapter>>) -> Outcome {
    let way = sim.param("way")?;
    sim.start("ada", way);
    sim.never("a wrong answer", event!(true)).during(secs(5))
}
