use seedbed::prelude::*;
use seedbed::{Link, Tokio, TokioNode};

struct Guard;

impl Drop for Guard {
    fn drop(&mut self) {
        panic!("work was left undone");
    }
}

struct Job;

impl TokioNode for Job {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), _: Link<Self>) {
        tokio::spawn(async {
            let _guard = Guard;
            std::future::pending::<()>().await
        });
        tokio::time::sleep(millis(1)).await;
    }
}

#[seedbed::scenario(params(exits = false))]
fn case(sim: &mut Sim<Tokio<Job>>) -> Outcome {
    if sim.param("exits")? {
        sim.allow_exits(None);
    }
    sim.start("ada", ());
    sim.run_for(secs(1))
}
