//! An executable under the small kit. The adapter passes each ticket to its input, and reads each answer from its output.

use seedbed::discovery::small::{Answer, Lookup, Network, Promises, Start};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_exec::Executable;
use std::io::Write;

struct Members;

impl BlockingNode for Members {
    type Config = Executable;
    type Command = Lookup;
    type Event = Answer;

    fn main(program: Executable, link: Link<Blocking<Self>>) {
        program.run(
            link.address(),
            move |input| while writeln!(input, "{}", link.blocking_command().ticket).is_ok() {},
            move |_, line| {
                let mut words = line.split(' ');
                let ticket = words.next().unwrap().parse().unwrap();
                link.emit(&Answer::new(ticket, words.map(|address| address.parse().unwrap())));
            },
        )
    }
}

fn network(sim: &mut Sim<Blocking<Members>>, expiry: &str) -> Outcome {
    let program = Executable::new("members", "/bin/program").args(["{ip}", "{port}", expiry]);
    let configure =
        |start: Start| program.clone().args(start.bootnodes.iter().map(|it| it.1.ip().to_string()));
    Network::read(sim)?.run(sim, Promises { settling: secs(8), ..Promises::LISTS }, configure)
}

#[seedbed::test(
    seeds = 8,
    sometimes_if_reached = ["`settles` has occasion to judge"],
    params(nodes = 4, duration = "5s", shape = "gentle,full_tables", ..Network::parameters())
)]
fn a_program_lists_its_live_members(sim: &mut Sim<Blocking<Members>>) -> Outcome {
    network(sim, "5")
}

#[seedbed::test(seeds = 8, fails = "dead-node-dropped", params(nodes = 4, duration = "5s", shape = "gentle,full_tables", ..Network::parameters()))]
fn a_program_that_keeps_the_dead_fails(sim: &mut Sim<Blocking<Members>>) -> Outcome {
    network(sim, "500")
}
