//! An executable finds names as a Rust node does.

use seedbed::prelude::*;
use seedbed_exec::Lines;

use crate::faults::ask;
use crate::program;

#[seedbed::test(seeds = 1)]
fn without_a_server_a_name_is_unknown_at_once(sim: &mut Sim<Lines>) -> Outcome {
    let (ada, start) = (sim.start("ada", program("c")), sim.now());
    assert_eq!(ask(sim, ada, "look_up boot.example")?, "Name or service not known");
    sim.check("it takes no time", sim.now() == start)
}

struct RustResolver;

impl seedbed::BlockingNode for RustResolver {
    type Config = ();
    type Command = ();
    type Event = String;

    fn main((): (), link: seedbed::Link<seedbed::Blocking<Self>>) {
        std::net::ToSocketAddrs::to_socket_addrs("127.1:80")
            .unwrap()
            .for_each(|it| link.emit(&it.to_string()));
    }
}

#[seedbed::test(seeds = 1)]
fn a_rust_node_reads_a_short_address_as_the_c_library_does(
    sim: &mut Sim<seedbed::Blocking<RustResolver>>,
) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(address if address == "127.0.0.1:80")).within(secs(1)).map(drop)
}
