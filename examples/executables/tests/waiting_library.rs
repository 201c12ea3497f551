//! A node that is linked with a library whose constructor waits for a file.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::{Attempt, Choices, Run, Strategy};
use seedbed_runner::{Build, Options, Runner};

unsafe extern "C" {
    safe fn is_set_up() -> i32;
}

struct User;

impl Node for User {
    type Config = ();
    type Command = ();
    type Event = i32;

    fn boot((): &(), cx: &mut Context<i32>) -> Self {
        cx.emit(&is_set_up());
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<i32>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 1, params(has_file = true))]
fn only_the_node_needs_the_file(sim: &mut Sim<User>) -> Outcome {
    let path = if sim.param("has_file")? { "/etc/patient.conf" } else { "/etc/other.conf" };
    sim.start_with("ada", (), seedbed::Setup::new().file(path, ""));
    sim.wait(event!(1)).within(secs(1)).map(drop)
}

#[test]
fn a_node_that_never_gets_the_file_fails() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let (scenario, parameters) =
        ("only_the_node_needs_the_file".into(), [("has_file".into(), "false".into())]);
    let run = Run { scenario, parameters: parameters.into(), strategy: Strategy::Plain, seed: 0 };
    let mut runner = Runner::start(&build, Options::default()).unwrap();
    let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop).unwrap();
    assert_eq!(ending.conclusion.failure().unwrap().check, "no-escape");
}
