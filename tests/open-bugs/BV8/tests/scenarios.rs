use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::net::SocketAddrV6;

struct Parser;

impl BlockingNode for Parser {
    type Config = char;
    type Command = ();
    type Event = (char, SocketAddrV6);

    fn main(unexpected: char, link: Link<Blocking<Self>>) {
        link.emit(&(unexpected, "[fe80::1%2]:9000".parse().unwrap()));
        link.blocking_command();
    }
}

#[seedbed::scenario(params(quote = true))]
fn case(sim: &mut Sim<Blocking<Parser>>) -> Outcome {
    let character = if sim.param("quote")? { '"' } else { 'x' };
    sim.start("ada", character);
    let (_, address) = sim.wait(event!(_)).within(secs(1))?.event;
    sim.check_eq("it has no scope", address.scope_id(), 0)
}
