//! Races between threads, which only preemption can bring out.

use std::hint::black_box;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::schedule::{Decision, Point, Stall};
use seedbed_format::{Attempt, Choices, Conclusion, Run, Schedule, Strategy, Which};
use serde::{Deserialize, Serialize};

use crate::fixture::{attempt, printing_runner, run, runner};

unsafe extern "C" {
    /// A build with `preempt-in` calls this at each basic block.
    pub(super) safe fn __sanitizer_cov_trace_pc();
}

const ROUNDS: u8 = 30;

/// Sells one seat for each round. Each of its clerks takes a request, sees whether the seat is free, and then takes it.
struct BoxOffice;

#[derive(PartialEq, Serialize, Deserialize)]
struct Settings {
    /// What a clerk does between looking and taking.
    gap: String,
    /// Whether it keeps the lock meanwhile.
    fixed: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Note {
    Looked,
    SoldTwice,
    Done,
}

impl BlockingNode for BoxOffice {
    type Config = Settings;
    type Command = ();
    type Event = Note;

    fn main(Settings { gap, fixed }: Settings, link: Link<Blocking<Self>>) {
        let (socket, sold) = (UdpSocket::bind(link.address()).unwrap(), Mutex::new([false; ROUNDS as usize]));
        if let Ok(filter) = std::env::var("RUST_LOG") {
            tracing_subscriber::fmt().with_max_level(filter.parse::<tracing::Level>().unwrap()).init();
        }
        let linger = || match gap.as_str() {
            "allocation" => _ = black_box(vec![0u8; 8]),
            "clock" => _ = black_box(Instant::now()),
            "call" => _ = socket.local_addr(),
            "block" => __sanitizer_cov_trace_pc(),
            _ => link.emit(&Note::Looked),
        };
        let clerk = || loop {
            let mut round = [0];
            let (_, customer) = socket.recv_from(&mut round).unwrap();
            tracing::info!(customer = customer.to_string(), "a request");
            let (seats, seat) = (sold.lock().unwrap(), usize::from(round[0]));
            if !seats[seat] {
                let kept = fixed.then_some(seats);
                linger();
                if std::mem::replace(&mut kept.unwrap_or_else(|| sold.lock().unwrap())[seat], true) {
                    link.emit(&Note::SoldTwice);
                }
            } else {
                drop(seats);
            }
            socket.send_to(&round, customer).unwrap();
        };
        thread::scope(|scope| (0..2).for_each(|_| _ = scope.spawn(clerk)));
    }
}

/// Asks twice for each round's seat, and waits for both answers.
struct Customer;

impl BlockingNode for Customer {
    type Config = SocketAddr;
    type Command = ();
    type Event = Note;

    fn main(office: SocketAddr, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(link.address()).unwrap();
        for round in 0..ROUNDS {
            (0..2).for_each(|_| _ = socket.send_to(&[round], office).unwrap());
            (0..2).for_each(|_| _ = socket.recv(&mut [0]).unwrap());
        }
        link.emit(&Note::Done);
    }
}

#[seedbed::scenario(params(gap = "allocation", fixed = false, preempt = true))]
fn seats(sim: &mut Sim<Blocking<BoxOffice>>) -> Outcome {
    let settings = Settings { gap: sim.param("gap")?, fixed: sim.param("fixed")? };
    let office = sim.start("office", settings);
    sim.never("a seat is sold once", event!(Note::SoldTwice)).over(secs(0)..secs(20));
    let done = sim.watch(event!(Note::Done));
    if sim.param("preempt")? {
        sim.allow(Faults::PREEMPT);
    }
    sim.start_as::<Blocking<Customer>>("customer", sim.view().address(office));
    sim.run_for(secs(4))?;
    sim.calm();
    sim.wait(done).within(secs(15)).map(drop)
}

fn seeds(parameters: &[(&str, &str)]) -> impl Iterator<Item = Run> + use<> {
    let run = run("seats", parameters);
    (0..60).map(move |seed| Run { seed, ..run.clone() })
}

#[test]
fn a_race_is_caught_at_each_kind_of_point_and_shrinks_to_a_stall_in_its_gap() {
    let mut runner = runner();
    for (gap, code) in [
        ("allocation", "vec!"),
        ("clock", "Instant::now"),
        ("call", "local_addr"),
        ("block", "trace_pc"),
        ("emit", "Looked"),
    ] {
        let mut traces = seeds(&[("gap", gap)]).map(|run| runner.run(&run).unwrap().trace);
        let artifact = traces.find_map(|trace| trace.artifact().cloned()).expect(gap);
        assert_eq!(artifact.shrunk.failure.check, "a seat is sold once");
        assert!(artifact.shrunk.schedule.decisions() <= 3, "{gap}: {:?}", artifact.shrunk.schedule);
        let is_in_gap = |what: &What| {
            let source = |line| include_str!("races.rs").lines().nth(line as usize - 1).unwrap();
            matches!(what, What::Stall { location: Some(at), .. } if source(at.line).contains(code))
        };
        assert!(artifact.last_events.iter().any(|entry| is_in_gap(&entry.what)), "{gap}");
    }
}

#[test]
fn a_race_replays_with_its_log_lines_although_the_node_would_obey_the_filter() {
    let mut runner = runner();
    let mut traces = seeds(&[]).map(|run| runner.run(&run).unwrap().trace);
    let failed = traces.find(|trace| trace.artifact().is_some()).unwrap();
    let output = printing_runner("info").replay(&failed, Which::Shrunk).unwrap().output;
    assert!(output.contains("a request") && !output.contains("warning"), "{output}");
}

#[test]
fn every_strategy_reaches_the_race_but_none_does_once_it_is_fixed_or_without_preemption() {
    let mut runner = runner();
    for strategy in [Strategy::Plain, Strategy::Dense, Strategy::Pct, Strategy::Guided] {
        let mut fails = |parameters: &[_]| {
            seeds(parameters)
                .any(|run| attempt(&mut runner, &Run { strategy, ..run }).conclusion != Conclusion::Passed)
        };
        assert_eq!(
            [fails(&[]), fails(&[("fixed", "true")]), fails(&[("preempt", "false")])],
            [true, false, false],
            "{strategy:?}"
        );
    }
}

/// Shrinking relies on this: removing a stall leaves the decisions about later events in place.
#[test]
fn a_stall_between_two_sends_changes_the_id_of_no_datagram() {
    let (mut runner, run) = (runner(), run("seats", &[("fixed", "true")]));
    let mut log_with = |decisions: Vec<Decision>| {
        let choices = Choices::Recorded(Schedule { decisions: decisions.into(), ..Schedule::default() });
        let mut log = Vec::new();
        let attempt = Attempt { log: Some(Filter::default()), ..Attempt::new(run.clone(), choices) };
        runner.attempt(&attempt, |entry| log.push(entry)).unwrap();
        log
    };
    let sends = |log: &[Entry]| {
        Vec::from_iter(
            log.iter()
                .filter(|entry| matches!(entry.what, What::Send(..)))
                .map(|send| (send.id, send.time))
                .take(2),
        )
    };
    let plain = log_with(Vec::new());
    let (customer, boot) = plain
        .iter()
        .rev()
        .find(|entry| matches!(entry.what, What::Boot(_)))
        .map(|boot| (boot.node.unwrap(), boot.id))
        .unwrap();
    // The customer opens and binds its socket, and the third call is its first send.
    let stall = Stall { point: Point::Return, nth: 2, duration: millis(3) };
    let stalled = log_with(vec![Decision::Stall { node: customer, event: boot, stall }]);
    let [(first, start), (second, _)] = sends(&plain)[..] else { panic!("the customer sends twice") };
    assert_eq!(sends(&stalled), [(first, start), (second, start + millis(3))]);
}

/// Its worker waits for a job that never comes.
struct Forgetful;

impl BlockingNode for Forgetful {
    type Config = ();
    type Command = ();
    type Event = Note;

    fn main((): (), link: Link<Blocking<Self>>) {
        let (_jobs, queue) = mpsc::channel::<()>();
        let work = move || queue.recv().map(|()| link.emit(&Note::Done));
        thread::Builder::new().name("worker".into()).spawn(work).unwrap();
        thread::sleep(secs(60));
    }
}

#[seedbed::scenario]
fn forgetful(sim: &mut Sim<Blocking<Forgetful>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(Note::Done)).within(secs(1)).map(drop)
}

#[test]
fn a_missed_wait_lists_where_the_threads_are() {
    let ending = attempt(&mut runner(), &run("forgetful", &[]));
    let message = &ending.conclusion.failure().unwrap().message;
    let line_of = |code| 1 + include_str!("races.rs").lines().position(|line| line.contains(code)).unwrap();
    let [_, "in ada:", main, worker] = Vec::from_iter(message.lines())[..] else { panic!("{message}") };
    assert!(main.starts_with("  thread main sleeps until 60.000000s, at "), "{message}");
    assert!(worker.starts_with("  thread worker waits to be woken by another thread, at "), "{message}");
    assert!(worker.contains(&format!("races.rs:{}", line_of("queue.recv()"))), "{message}");
}

#[seedbed::scenario(params(awaited = "event"))]
fn forgetful_crowd(sim: &mut Sim<Blocking<Forgetful>>) -> Outcome {
    for name in ["ada", "bob", "cy"] {
        sim.start(name, ());
    }
    sim.run_for(millis(1))?;
    let dee = sim.start("dee", ());
    match sim.param::<String>("awaited")?.as_str() {
        "event" => sim.wait(event!(Note::Done).on(dee)).within(secs(1)).map(drop),
        "value" => sim.wait(published("done", |done: &bool| *done).on(dee)).within(secs(1)).map(drop),
        _ => sim.wait(seedbed::exited(dee)).within(secs(1)).map(drop),
    }
}

#[test]
fn a_missed_wait_lists_its_own_node_before_those_that_have_been_silent_for_longer() {
    let mut runner = runner();
    for awaited in ["event", "value", "exit"] {
        let ending = attempt(&mut runner, &run("forgetful_crowd", &[("awaited", awaited)]));
        let message = &ending.conclusion.failure().unwrap().message;
        let nodes = Vec::from_iter(message.lines().filter(|line| line.starts_with("in ")));
        assert_eq!(nodes, ["in dee:", "in ada:", "in bob:"], "{message}");
    }
}
