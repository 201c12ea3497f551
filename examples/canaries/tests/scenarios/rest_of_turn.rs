//! A node's code has run to the end of its turn by the time that the scenario acts at one of the turn's events.

use std::net::UdpSocket;
use std::os::unix::fs::MetadataExt;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Impairment, Link, SendError};
use seedbed_format::{Attempt, Choices, Run};

use crate::fixture::{attempt, run, runner};

/// Emits an event, and then makes the call that its configuration names.
struct Announcer;

impl BlockingNode for Announcer {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(call: String, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(link.address()).unwrap();
        let make = |call: &str| match call {
            "create" => link.publish(
                "inode",
                &std::fs::File::create("/tmp/new").map_or(0, |it| it.metadata().unwrap().ino()),
            ),
            "write" => drop(std::fs::write("/tmp/old", [1; 9])),
            "read" => drop(std::fs::read("/tmp/old")),
            "send" => drop(socket.send_to(&[1], "10.0.1.1:9000")),
            _ => std::thread::sleep(secs(1)),
        };
        std::thread::sleep(millis(100));
        ["write", "read", "send"].into_iter().for_each(make);
        link.emit(&());
        make(&call);
        link.blocking_command();
    }
}

#[seedbed::scenario(params(call = "", action = "", finishes_turn = false))]
fn acts_at_an_event(sim: &mut Sim<Blocking<Announcer>>) -> Outcome {
    let (call, action): (_, String) = (sim.param("call")?, sim.param("action")?);
    let (ada, failed_sends) = (sim.start("ada", call), Impairment::FailedSends(SendError::NoRoute));
    sim.start("bob", String::new());
    if action == "restore" {
        sim.impair(ada, failed_sends);
    }
    sim.wait(event!(()).on(ada)).within(secs(1))?;
    if sim.param("finishes_turn")? {
        sim.run_for(secs(0))?;
    }
    match action.as_str() {
        "fill_disk" => sim.fill_disk(ada, secs(1)),
        "impair" => sim.impair(ada, failed_sends),
        "restore" => sim.restore(ada),
        _ => {
            sim.pause(ada);
            sim.write_file(ada, "/tmp/old", "other");
            sim.resume(ada);
        }
    }
    Ok(())
}

#[test]
fn an_action_is_refused_if_the_call_that_it_should_change_has_been_answered() {
    let mut runner = runner();
    for (action, changed) in
        [("fill_disk", "write"), ("impair", "send"), ("restore", "send"), ("write_file", "read")]
    {
        let checks = [(changed, "false"), (changed, "true"), ("sleep", "false")].map(|(call, finishes)| {
            let run =
                run("acts_at_an_event", &[("call", call), ("action", action), ("finishes_turn", finishes)]);
            attempt(&mut runner, &run).conclusion.failure().map(|it| it.check.clone())
        });
        assert_eq!(checks, [Some("checks-complete".into()), None, None], "{action}");
    }
}

#[seedbed::scenario(faults = [preempt])]
fn restarts_at_an_event(sim: &mut Sim<Blocking<Announcer>>) -> Outcome {
    let [ada, _] = ["ada", "bob"].map(|name| sim.start(name, "create".into()));
    for _ in 0..5 {
        sim.wait(event!(()).on(ada)).within(secs(60))?;
        sim.restart(ada);
    }
    sim.run_for(secs(10))?;
    sim.check("it has a schedule", false)
}

#[test]
fn a_stall_in_what_a_crash_cuts_off_is_replayed() {
    let mut runner = runner();
    for seed in 0..100 {
        let run = Run { seed, ..run("restarts_at_an_event", &[]) };
        let first = attempt(&mut runner, &run);
        let replay = Attempt::new(run, Choices::Recorded(first.schedule.unwrap()));
        let second = runner.attempt(&replay, drop).unwrap();
        assert_eq!((second.log_hash, second.unmatched), (first.log_hash, 0), "seed {seed}");
    }
}
