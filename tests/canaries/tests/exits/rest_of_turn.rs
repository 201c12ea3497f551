//! A node without threads has run to the end of its turn by the time that the scenario acts at one of the turn's events.

use std::net::{SocketAddr, UdpSocket};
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
            "calendar" => _ = std::time::SystemTime::now(),
            // SAFETY: it may be given no pointer.
            "time" => _ = unsafe { libc::time(std::ptr::null_mut()) },
            "send" => drop(socket.send_to(&[1], "10.0.1.1:9000")),
            _ => std::thread::sleep(secs(1)),
        };
        std::thread::sleep(millis(100));
        ["write", "read", "send", "calendar"].into_iter().for_each(make);
        link.emit(&());
        make(&call);
        link.blocking_command();
    }
}

/// The same without threads.
struct PlainAnnouncer(String);

impl Node for PlainAnnouncer {
    type Config = String;
    type Command = ();
    type Event = ();

    fn boot(call: &String, cx: &mut Context<()>) -> Self {
        cx.set_timer(millis(100), 0);
        Self(call.clone())
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        for call in ["write", "read", "send", "calendar", "clock", "emit", &self.0] {
            match call {
                "write" => drop(std::fs::write("/tmp/old", [1; 9])),
                "read" => drop(std::fs::read("/tmp/old")),
                "calendar" => _ = std::time::SystemTime::now(),
                "clock" => _ = std::time::Instant::now(),
                // SAFETY: it may be given no pointer.
                "time" => _ = unsafe { libc::time(std::ptr::null_mut()) },
                "send" => cx.send(([10, 0, 1, 1], 9000).into(), &[1], Label::NONE),
                "emit" => cx.emit(&()),
                _ => _ = cx.set_timer(secs(9), 0),
            }
        }
    }
}

#[seedbed::scenario(params(call = "", action = "", finishes_turn = false))]
fn acts_at_an_event(sim: &mut Sim<PlainAnnouncer>) -> Outcome {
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
        "skew" => sim.impair(ada, Impairment::Skew(-1_000_000_000)),
        "pause" => {
            sim.pause(ada);
            sim.run_for(secs(1))?;
            sim.resume(ada);
        }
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
    for (action, changed) in [
        ("fill_disk", "write"),
        ("impair", "send"),
        ("restore", "send"),
        ("write_file", "read"),
        ("skew", "calendar"),
        ("skew", "time"),
        ("skew", "write"),
        ("pause", "clock"),
        ("pause", "calendar"),
    ] {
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

/// Changes its files before and after an event.
struct Archiver;

impl BlockingNode for Archiver {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main(_: (), link: Link<Blocking<Self>>) {
        loop {
            std::thread::sleep(secs(1));
            std::fs::write("/tmp/before", "old").unwrap();
            link.emit(&());
            std::fs::write("/tmp/before", "new").unwrap();
            std::fs::rename("/tmp/before", "/tmp/after").unwrap();
            std::thread::sleep(secs(1));
            std::fs::remove_file("/tmp/after").unwrap();
            std::thread::sleep(secs(1));
            link.emit(&());
            std::fs::write("/tmp/last", "").unwrap();
        }
    }
}

#[seedbed::test(seeds = 1)]
fn files_are_read_as_they_were_at_the_event(sim: &mut Sim<Blocking<Archiver>>) -> Outcome {
    let ada = sim.start("ada", ());
    let disk = |sim: &Sim<_>| {
        let text = |path: &str| String::from_utf8(sim.read_file(ada, path).unwrap()).unwrap();
        Vec::from_iter(sim.files(ada).iter().map(|path| format!("{path}={}", text(path))))
    };
    sim.wait(event!(())).within(secs(2))?;
    assert_eq!(disk(sim), ["/tmp/before=old"]);
    sim.pause(ada);
    sim.run_for(millis(500))?;
    assert_eq!(disk(sim), ["/tmp/before=old"]);
    sim.resume(ada);
    assert_eq!(disk(sim), ["/tmp/after=new"]);
    sim.wait(event!(())).within(secs(9))?;
    assert_eq!((sim.files(ada), sim.read_file(ada, "/tmp/last")), (vec![], None));
    sim.run_for(secs(0))?;
    sim.check_eq("the turn is over", disk(sim), vec!["/tmp/last=".to_string()])
}

/// In one turn it writes so many files, with an event after each.
struct Hoarder;

impl Node for Hoarder {
    type Config = usize;
    type Command = ();
    type Event = usize;

    fn boot(&count: &usize, cx: &mut Context<usize>) -> Self {
        cx.set_timer(secs(1), count as u64);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<usize>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<usize>, count: u64) {
        for number in 0..count as usize {
            std::fs::write(format!("/tmp/{number}"), "x").unwrap();
            cx.emit(&number);
        }
    }
}

/// It would take minutes if each reading rewound the disk.
#[seedbed::test(seeds = 1, wall_limit = secs(30))]
fn reading_files_at_events_takes_linear_time(sim: &mut Sim<Hoarder>) -> Outcome {
    let ada = sim.start("ada", 10_000);
    for number in 0..10_000 {
        sim.wait(event!(_)).within(secs(2))?;
        let files = [number, number + 1].map(|number| sim.read_file(ada, &format!("/tmp/{number}")));
        assert_eq!(files, [Some(b"x".into()), None]);
    }
    Ok(())
}

/// At each command it stamps a file, and reports how the scenario's file compares with that one and with the one before.
struct Stamper;

impl BlockingNode for Stamper {
    type Config = ();
    type Command = String;
    type Event = [bool; 2];

    fn main((): (), link: Link<Blocking<Self>>) {
        let modified = |path: &str| std::fs::metadata(path).and_then(|it| it.modified()).ok();
        loop {
            let (given, before) = (modified(&link.blocking_command()), modified("/tmp/own"));
            std::fs::write("/tmp/own", "x").unwrap();
            link.emit(&[before <= given, given <= modified("/tmp/own")]);
        }
    }
}

#[seedbed::test(seeds = 4)]
fn a_written_file_is_dated_between_the_nodes_own(sim: &mut Sim<Blocking<Stamper>>) -> Outcome {
    let ada = sim.start("ada", ());
    for path in ["first", "running", "killed", "skewed"] {
        match path {
            "killed" => sim.kill(ada),
            "skewed" => sim.impair(ada, Impairment::Skew(1_000_000_000)),
            _ => {}
        }
        sim.write_file(ada, &format!("/tmp/{path}"), "");
        if path == "killed" {
            sim.restart(ada);
        }
        sim.command(ada, format!("/tmp/{path}"));
        let order = sim.wait(event!(_)).within(secs(1))?.event;
        sim.check_eq(path, order, [true; 2])?;
    }
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_new_setup_leaves_the_turn_unfinished(sim: &mut Sim<Hoarder>) -> Outcome {
    let ada = sim.start("ada", 2);
    sim.wait(event!(0)).within(secs(2))?;
    sim.set_up(ada, seedbed::Setup::new().file("/tmp/given", ""));
    sim.kill(ada);
    sim.restart(ada);
    sim.check_eq("the kill comes at the event", sim.files(ada), ["/tmp/0", "/tmp/given"])
}
