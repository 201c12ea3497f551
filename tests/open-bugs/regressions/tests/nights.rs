//! Two bugs of one group: a duplicate of the first, or of any later, datagram is handled twice.
use seedbed::prelude::*;
use std::net::SocketAddr;

const BUGS: [bool; 2] = [true, false];

kinds! { Ask }

struct Counter([u8; 4]);

impl Node for Counter {
    type Config = ();
    type Command = (SocketAddr, u8);
    type Event = ();
    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self([0; 4])
    }
    fn on_command(&mut self, cx: &mut Context<()>, (peer, number): Self::Command) {
        cx.send(peer, &[number], Ask);
    }
    fn on_datagram(&mut self, cx: &mut Context<()>, _: SocketAddr, payload: &[u8]) {
        let number = usize::from(payload[0]);
        self.0[number] += 1;
        if self.0[number] == 2 && BUGS[number.min(1)] {
            cx.emit(&());
        }
    }
}

#[seedbed::scenario(faults = [duplicate])]
fn twice(sim: &mut Sim<Counter>) -> Outcome {
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    sim.never("twice", event!(())).over(..secs(50));
    for number in 0..4 {
        sim.command(ada, (sim.view().address(bob), number));
        sim.run_for(secs(10))?;
    }
    Ok(())
}
