//! A `run` forgets to wait for the job that loads its state and then spawns its server.
use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

struct Server;

impl TokioNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    async fn run(way: String, link: Link<Self>) {
        let server = async move {
            tokio::time::sleep(millis(500)).await;
            link.emit(&());
        };
        let job = tokio::task::spawn_blocking(move || drop(tokio::spawn(server)));
        if way == "awaited" {
            job.await.unwrap();
        }
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Tokio<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.start("ada", way);
    sim.run_for(secs(2))
}
