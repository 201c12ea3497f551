use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

struct Client;

impl TokioNode for Client {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(awaits: bool, _: Link<Self>) {
        let task = tokio::spawn(std::future::pending::<()>());
        task.abort();
        if awaits {
            _ = task.await;
        }
        tokio::task::spawn_blocking(|| {
            std::thread::sleep(millis(10));
            std::fs::write("/var/lib/result", "42").unwrap();
        });
    }
}

#[seedbed::scenario(params(awaits = false))]
fn case(sim: &mut Sim<Tokio<Client>>) -> Outcome {
    let awaits = sim.param("awaits")?;
    let ada = sim.start("ada", awaits);
    sim.run_for(secs(1))?;
    sim.check_eq("the result is written", sim.read_file(ada, "/var/lib/result"), Some(b"42".to_vec()))
}
