//! A node that has threads halts wherever a wait may end, so the rest of its turn meets what the scenario does there.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Instant, SystemTime};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Impairment, Link, SendError, Tokio, TokioNode, tcp};
use seedbed_format::Run;

use crate::fixture::{attempt, events, run, runner};

const ADA: &str = "10.0.0.1:9000";
const BOB: &str = "10.0.1.1:9000";

/// Makes a mark that the scenario can wait for, and then reports the answer to a call. Without those it is the peer, which
/// sends a datagram to each of three ports every second.
struct Prober;

impl Prober {
    fn serve(address: SocketAddr) {
        let (_listener, socket) = (TcpListener::bind(address).unwrap(), UdpSocket::bind(address).unwrap());
        loop {
            std::thread::sleep(secs(1));
            [9000, 9001, 9003].into_iter().for_each(|port| _ = socket.send_to(b"x", ("10.0.0.1", port)));
        }
    }

    fn probe(mark: &str, call: &str, link: Link<Blocking<Self>>) {
        let (socket, mut stream) = (UdpSocket::bind(ADA).unwrap(), TcpStream::connect(BOB).unwrap());
        if mark == "delivery" {
            UdpSocket::bind("10.0.0.1:9003").unwrap().recv(&mut [0]).unwrap();
        }
        let (start, date) = (Instant::now(), SystemTime::now());
        match mark {
            "event" => link.emit(&"mark".into()),
            "uninterrupted" => link.uninterrupted(|| link.emit(&"mark".into())),
            "value" => link.publish("mark", &true),
            "send" => _ = socket.send_to(b"x", "10.0.1.1:9002"),
            "segment" => _ = stream.write(b"x"),
            _ => {}
        }
        let is_pending = |socket: &UdpSocket| socket.set_nonblocking(true).and(socket.recv(&mut [0])).is_ok();
        let answer = match call {
            "clock" => start.elapsed().as_secs().to_string(),
            "link" => link.now().elapsed().as_secs().to_string(),
            "calendar" => date.elapsed().is_ok().to_string(),
            "recv" => is_pending(&socket).to_string(),
            "bind" => {
                let late = UdpSocket::bind("10.0.0.1:9001").unwrap();
                std::thread::sleep(millis(1));
                is_pending(&late).to_string()
            }
            "send" => socket.send_to(b"x", BOB).is_ok().to_string(),
            "write" => stream.write(b"x").is_ok().to_string(),
            "read" => {
                format!("{:?}", stream.set_nonblocking(true).and(stream.read(&mut [0])).unwrap_err().kind())
            }
            "create" => std::fs::write("/tmp/new", "x").is_ok().to_string(),
            "load" => std::fs::read_to_string("/tmp/given").unwrap_or("none".into()),
            _ => panic!("as told"),
        };
        link.emit(&answer);
        link.blocking_command();
    }
}

impl BlockingNode for Prober {
    type Config = Option<(String, String)>;
    type Command = ();
    type Event = String;

    fn main(config: Self::Config, link: Link<Blocking<Self>>) {
        let Some((mark, call)) = config else { return Self::serve(link.address()) };
        std::thread::scope(|threads| _ = threads.spawn(|| Self::probe(&mark, &call, link)));
    }
}

#[seedbed::scenario(params(mark = "event", call = "", action = ""))]
fn acts_at_a_mark(sim: &mut Sim<Blocking<Prober>>) -> Outcome {
    let (mark, call, action): (String, _, String) =
        (sim.param("mark")?, sim.param("call")?, sim.param("action")?);
    let (ada, bob) = (sim.start("ada", Some((mark.clone(), call))), sim.start("bob", None));
    let limit = secs(2);
    match &*mark {
        "value" => _ = sim.wait(published("mark", |&it: &bool| it).on(ada)).within(limit)?,
        "send" => _ = sim.wait(Packets::any().from(ada).on_port(9002).sent()).within(limit)?,
        "segment" => _ = sim.wait(packet!(tcp::Data).sent()).within(limit)?,
        "delivery" => _ = sim.wait(Packets::any().to(ada).on_port(9003).delivered()).within(limit)?,
        _ => _ = sim.wait(event!(_)).within(limit)?,
    }
    let (harmless, action) = action.split_once(" then ").unwrap_or(("", &action));
    match harmless {
        "restore" => sim.restore(ada),
        "mtu" => sim.impair(ada, Impairment::Mtu(1200)),
        "no skew" => sim.impair(ada, Impairment::Skew(0)),
        "failed syncs" => sim.fail_syncs(ada, secs(1)),
        "fill for no time" => sim.fill_disk(ada, secs(0)),
        "reset of nothing" => sim.reset_connections(ada, ada),
        _ => {}
    }
    match action {
        "reset and fail" => return (sim.reset_connections(ada, bob), sim.check("it holds", false)).1,
        "pause" | "write_file" | "pause for good" => {
            sim.pause(ada);
            sim.write_file(ada, "/tmp/given", "given");
            sim.run_for(millis(5500))?;
            if action != "pause for good" {
                sim.resume(ada);
            }
        }
        "skew" => sim.impair(ada, Impairment::Skew(-1_000_000_000)),
        "fail sends" => sim.impair(ada, Impairment::FailedSends(SendError::NoRoute)),
        "reset" => sim.reset_connections(ada, bob),
        "fill" => sim.fill_disk(ada, secs(1)),
        "crash" => sim.crash(ada),
        "fail" => return sim.check("it holds", false),
        "panic" => panic!("as the test asks"),
        // The last datagram that waits is for a closed port.
        "pause and end" => {
            sim.pause(ada);
            sim.run_for(millis(5500))?;
            sim.resume(ada);
            return Ok(());
        }
        "reset and crash" => (sim.reset_connections(ada, bob), sim.crash(ada)).1,
        "fill and kill" => (sim.fill_disk(ada, secs(1)), sim.kill(ada)).1,
        "skew and wipe" => (sim.impair(ada, Impairment::Skew(-1)), sim.wipe(ada)).1,
        _ => {}
    }
    sim.run_for(millis(100))
}

#[test]
fn the_rest_of_a_turn_meets_what_the_scenario_has_done() {
    let mut runner = runner();
    for (mark, action, call, answers) in [
        ("event", "pause", "clock", ["0", "5"]),
        ("event", "pause", "link", ["0", "5"]),
        ("event", "pause", "recv", ["false", "true"]),
        ("event", "pause", "bind", ["false", "false"]),
        ("event", "write_file", "load", ["none", "given"]),
        ("event", "skew", "calendar", ["true", "false"]),
        ("event", "fail sends", "send", ["true", "false"]),
        ("event", "fill", "create", ["true", "false"]),
        ("event", "reset", "write", ["true", "false"]),
        ("event", "reset", "read", ["WouldBlock", "ConnectionReset"]),
        ("uninterrupted", "pause", "clock", ["0", "5"]),
        ("uninterrupted", "pause", "link", ["0", "5"]),
        ("value", "pause", "clock", ["0", "5"]),
        ("send", "pause", "clock", ["0", "5"]),
        ("segment", "reset", "write", ["true", "false"]),
        ("delivery", "pause", "link", ["1", "6"]),
    ] {
        for (action, answer) in ["", action].into_iter().zip(answers) {
            let run = run("acts_at_a_mark", &[("mark", mark), ("call", call), ("action", action)]);
            let (ending, events) = events(&mut runner, &run);
            let seen = (ending.conclusion.failure().map(|it| &it.message), events.last());
            assert_eq!(seen, (None, Some(&format!("{answer:?}"))), "{call} after {action:?} at the {mark}");
        }
    }
}

#[test]
fn a_crash_hides_no_panic_in_the_rest_of_a_turn() {
    let mut runner = runner();
    let checks = ["", "crash", "pause", "pause for good"].map(|action| {
        let ending = attempt(&mut runner, &run("acts_at_a_mark", &[("action", action)]));
        ending.conclusion.failure().map(|it| it.check.clone()).unwrap_or_default()
    });
    assert_eq!(checks, ["no-panic", "no-panic", "no-panic", ""]);
}

/// Reports at each command, and a second later reports the seconds since.
struct Napper;

impl TokioNode for Napper {
    type Config = ();
    type Command = ();
    type Event = u64;

    async fn run((): (), link: Link<Self>) {
        loop {
            tokio::time::sleep(secs(1)).await;
            let start = Instant::now();
            link.emit(&0);
            tokio::time::sleep(secs(1)).await;
            link.emit(&start.elapsed().as_secs());
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_sleep_after_the_event_begins_at_the_resumption(sim: &mut Sim<Tokio<Napper>>) -> Outcome {
    let ada = sim.start("ada", ());
    for pause in [0, 5, 5] {
        sim.wait(event!(0)).within(secs(2))?;
        sim.pause(ada);
        sim.run_for(secs(pause))?;
        sim.resume(ada);
        let seconds = sim.wait(event!(_)).within(secs(2))?.event;
        sim.check_eq("it sleeps for as long as it asks", seconds, pause + 1)?;
    }
    Ok(())
}

/// Its threads take turns to report all that a halt could disturb.
struct Mixer;

impl BlockingNode for Mixer {
    type Config = ();
    type Command = ();
    type Event = Vec<u32>;

    fn main((): (), link: Link<Blocking<Self>>) {
        let work = move || {
            loop {
                std::thread::sleep(millis(100));
                for _ in 0..3 {
                    let order = std::collections::HashSet::<u32>::from_iter(0..8);
                    link.emit(&order.into_iter().chain([rand::random()]).collect());
                    std::thread::yield_now();
                }
            }
        };
        (0..2).for_each(|_| _ = std::thread::spawn(work));
        work();
    }
}

#[seedbed::scenario(params(halts = false), faults = [preempt])]
fn halts_or_not(sim: &mut Sim<Blocking<Mixer>>) -> Outcome {
    sim.start("ada", ());
    match sim.param("halts")? {
        true => sim.wait(event!(it if Vec::is_empty(it))).at_most(millis(950)).map(drop),
        false => sim.run_for(millis(950)),
    }
}

#[test]
fn a_halt_changes_nothing_by_itself() {
    let mut runner = runner();
    for seed in 0..20 {
        let [without, with] = ["false", "true"].map(|halts| {
            attempt(&mut runner, &Run { seed, ..run("halts_or_not", &[("halts", halts)]) }).log_hash
        });
        assert_eq!(with, without, "seed {seed}");
    }
}

#[test]
fn a_node_never_meets_a_fault_that_comes_with_its_crash() {
    let mut runner = runner();
    for action in ["reset and crash", "fill and kill", "skew and wipe"] {
        let ending = attempt(&mut runner, &run("acts_at_a_mark", &[("action", action)]));
        assert_eq!(ending.conclusion, seedbed_format::Conclusion::Passed, "{action}");
    }
}

#[seedbed::test(seeds = 1, sometimes = ["the trigger of `naps 1`"])]
fn a_computed_trigger_can_be_declared(sim: &mut Sim<Tokio<Napper>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.after_each(&format!("naps {}", ada.0 + 1), event!(0), |_| event!(1)).within(secs(2));
    sim.run_for(millis(1500))
}

#[test]
fn the_end_of_the_scenario_hides_no_panic_in_the_rest_of_a_turn() {
    let mut runner = runner();
    for action in ["fail", "panic", "pause and end", "reset and fail"] {
        let ending = attempt(&mut runner, &run("acts_at_a_mark", &[("action", action)]));
        assert_eq!(ending.conclusion.failure().map(|it| &*it.check), Some("no-panic"), "{action}");
    }
}

#[test]
fn an_action_that_changes_no_answer_hides_no_panic() {
    let mut runner = runner();
    for harmless in ["restore", "mtu", "no skew", "failed syncs", "fill for no time", "reset of nothing"] {
        for end in ["crash", "fail", "panic"] {
            let action = format!("{harmless} then {end}");
            let ending = attempt(&mut runner, &run("acts_at_a_mark", &[("action", &action)]));
            assert_eq!(ending.conclusion.failure().map(|it| &*it.check), Some("no-panic"), "{action}");
        }
    }
}
