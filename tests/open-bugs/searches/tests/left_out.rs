//! An event whose first field is left out when it is empty.
use seedbed::prelude::*;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Status {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    error: Option<u32>,
    term: u32,
    leaders: Vec<u32>,
}

struct Voter;

impl Node for Voter {
    type Config = u32;
    type Command = ();
    type Event = Status;
    fn boot(&second: &u32, cx: &mut Context<Status>) -> Self {
        cx.emit(&Status { error: None, term: 1, leaders: vec![3, second] });
        Self
    }
    fn on_datagram(&mut self, _: &mut Context<Status>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(second = 0u32))]
fn t(sim: &mut Sim<Voter>) -> Outcome {
    let second = sim.param("second")?;
    sim.start("ada", second);
    sim.never("two leaders", event!(Status { leaders, .. } if leaders.len() > 1)).during(secs(1))
}
