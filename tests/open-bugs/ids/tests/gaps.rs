//! Two bugs of one window. Both need a loss, and one needs the declared restart too.
use seedbed::Action;
use seedbed::prelude::*;
use std::net::SocketAddr;

struct Counter {
    bug: String,
    peer: Option<SocketAddr>,
    highest: u8,
    has_restarted: bool,
}

impl Node for Counter {
    type Config = String;
    type Command = SocketAddr;
    type Event = ();
    fn boot(bug: &String, cx: &mut Context<()>) -> Self {
        Self { bug: bug.clone(), peer: None, highest: 0, has_restarted: cx.now().elapsed() > millis(50) }
    }
    fn on_command(&mut self, cx: &mut Context<()>, peer: SocketAddr) {
        self.peer = Some(peer);
        for number in 1..=8 {
            cx.set_timer(millis(150 + 150 * number), number);
        }
    }
    fn on_timer(&mut self, cx: &mut Context<()>, number: u64) {
        cx.send(self.peer.unwrap(), &[number as u8], Label::NONE);
    }
    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        let is_mishandled = match self.bug.as_str() {
            "early" => payload[0] == 4,
            "reborn" => payload[0] == 7 && self.has_restarted,
            _ => false,
        };
        if is_mishandled && self.highest + 1 < payload[0] {
            cx.emit(&());
        }
        self.highest = self.highest.max(payload[0]);
    }
}

#[seedbed::scenario(faults = [drop], params(bug = ""))]
fn counts(sim: &mut Sim<Counter>) -> Outcome {
    let bug: String = sim.param("bug")?;
    let (ada, node) = (sim.start("ada", bug.clone()), sim.start("bob", bug));
    let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
    sim.declare(sim.now() + millis(100), restart);
    sim.never("a miscount", event!(())).over(..secs(2));
    sim.command(ada, sim.view().address(node));
    Ok(())
}
