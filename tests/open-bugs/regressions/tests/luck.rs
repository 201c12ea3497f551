//! M22's bug, which needs a random value. `edit` draws one more first, and `noisy` adds another, earlier failure.
use seedbed::prelude::*;
use std::collections::HashSet;
use std::net::SocketAddr;

struct Minter(bool);

impl Node for Minter {
    type Config = (String, bool, bool, u8);
    type Command = ();
    type Event = u8;
    fn boot((source, edit, noisy, given): &Self::Config, cx: &mut Context<u8>) -> Self {
        let mut draw = || match source.as_str() {
            "node" => cx.random::<1>()[0],
            "map" => *HashSet::<u8>::from_iter(0..=255).iter().next().unwrap(),
            _ => *given,
        };
        if *edit {
            draw();
        }
        let id = draw();
        if *noisy {
            cx.set_timer(millis(100), 1);
        }
        cx.set_timer(millis(500), 0);
        Self(id == 0)
    }
    fn on_timer(&mut self, cx: &mut Context<u8>, token: u64) {
        if token == 1 || self.0 {
            cx.emit(&(token as u8));
        }
    }
    fn on_datagram(&mut self, _: &mut Context<u8>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(source = "node", edit = false, noisy = false))]
fn lucky(sim: &mut Sim<Minter>) -> Outcome {
    let (edit, mut dice) = (sim.param("edit")?, sim.dice("ids"));
    if edit {
        dice.bits();
    }
    let config = (sim.param("source")?, edit, sim.param("noisy")?, dice.bytes::<1>()[0]);
    sim.start("ada", config);
    sim.never("noise", event!(1)).over(..secs(1));
    sim.never("zero id", event!(0)).during(secs(1))
}
