//! Generated nodes never pass if they deadlock or never go idle, and always pass if they are sound, however they are stopped.

use std::net::UdpSocket;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;
use std::{hint, thread};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Dice, Link, Signal, micros};
use seedbed_format::{Attempt, Choices, Conclusion, Run, Until};
use seedbed_runner::Runner;

use crate::fixture::{run, runner};

const SOUND: [&str; 8] =
    ["works", "yields a while", "sleeps", "listens", "locks", "locks fairly", "pools", "ends"];
/// Sound ones too. Whenever their node is idle, a thread that has been busy wants a lock.
const SOUND_AT_LOCKS: [&str; 4] =
    ["feeds a pool", "feeds a pool in batches", "has fed a pool", "works and sleeps under a lock"];
const DEADLOCKS: [&str; 3] = ["crosses locks", "locks twice", "joins under a lock"];
/// These take seconds to judge, apart from the first.
const LOOPS: [&str; 4] = ["yields", "spins", "polls", "rallies beside a sleeper"];
/// Loops that stand still whenever another thread rests under their lock.
const LOOPS_AT_LOCKS: [&str; 4] = [
    "polls a lock",
    "polls a lock that is mostly held",
    "polls a lock through a server",
    "polls a lock through new threads",
];

/// Has a thread for each job of its configuration. A command makes it exit, return or panic.
struct Crew;

impl BlockingNode for Crew {
    type Config = String;
    type Command = String;
    type Event = ();

    fn main(jobs: String, link: Link<Blocking<Self>>) {
        for job in jobs.split(',').map(String::from) {
            thread::spawn(move || do_job(&job));
        }
        match link.blocking_command().as_str() {
            "exit" => std::process::exit(0),
            "panic" => panic!("as told"),
            _ => {}
        }
    }
}

fn repeat(mut round: impl FnMut() + Send + 'static) {
    thread::spawn(move || {
        loop {
            round();
        }
    });
}

fn make_calls() {
    (0..15_000).for_each(|_| _ = hint::black_box(Instant::now()));
}

/// Starts workers that share a receiver, and returns what gives them so many jobs.
fn start_pool(workers: usize) -> impl Fn(usize) {
    let (sender, receiver) = mpsc::channel();
    for receiver in std::iter::repeat_n(Arc::new(Mutex::new(receiver)), workers) {
        repeat(move || {
            let () = receiver.lock().unwrap().recv().unwrap();
            make_calls();
        });
    }
    move |jobs| (0..jobs).for_each(|_| sender.send(()).unwrap())
}

fn poll_a_lock(way: &str, lock: &'static Mutex<()>) {
    let (free, held) = if way.ends_with("mostly held") { (1, 20) } else { (30, 2) };
    repeat(move || {
        thread::sleep(millis(free));
        let _held = lock.lock();
        thread::sleep(millis(held));
    });
    let look: Box<dyn Fn() + Send> = if way.ends_with("a server") {
        let [(ask, asked), (answer, answered)] = [(); 2].map(|()| mpsc::channel());
        repeat(move || asked.iter().map(|()| drop(lock.lock())).for_each(|()| answer.send(()).unwrap()));
        Box::new(move || ask.send(()).map(|()| answered.recv().unwrap()).unwrap())
    } else if way.ends_with("new threads") {
        Box::new(move || thread::spawn(|| drop(lock.lock())).join().unwrap())
    } else {
        Box::new(move || drop(lock.lock()))
    };
    repeat(move || {
        look();
        (0..160).for_each(|_| thread::yield_now());
    });
}

fn do_job(job: &str) {
    let (start, [one, other]) = (Instant::now(), [(); 2].map(|()| &*Box::leak(Box::new(Mutex::new(())))));
    let take_both = |first: &Mutex<()>, second: &Mutex<()>| {
        let _first = first.lock();
        thread::sleep(millis(2));
        drop(second.lock());
    };
    let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
    match job {
        "works" => while start.elapsed() < millis(60) {},
        "yields a while" => {
            while start.elapsed() < millis(9) {
                thread::yield_now();
            }
        }
        "yields for long" => {
            while start.elapsed() < secs(2) {
                thread::yield_now();
            }
        }
        "sleeps" => repeat(|| thread::sleep(millis(7))),
        "listens" => drop(socket.recv(&mut [])),
        "locks" => (0..3).for_each(|_| repeat(move || take_both(one, other))),
        "locks fairly" => {
            for lock in std::iter::repeat_n(Arc::new(parking_lot::FairMutex::new(())), 3) {
                repeat(move || {
                    let _held = lock.lock();
                    thread::sleep(millis(2));
                });
            }
        }
        "pools" => {
            let (sender, receiver) = mpsc::channel::<()>();
            std::mem::forget(sender);
            for receiver in std::iter::repeat_n(Arc::new(Mutex::new(receiver)), 3) {
                repeat(move || receiver.lock().unwrap().recv().unwrap());
            }
        }
        "feeds a pool" | "feeds a pool in batches" | "has fed a pool" => {
            let (workers, jobs) =
                if job.ends_with("batches") { (2, 2) } else { (4, usize::from(job == "feeds a pool")) };
            let feed = start_pool(workers);
            feed(workers);
            repeat(move || {
                thread::sleep(millis(100));
                feed(jobs);
            });
        }
        "works and sleeps under a lock" => {
            for lock in std::iter::repeat_n(Arc::new(parking_lot::FairMutex::new(())), 3) {
                repeat(move || drop((lock.lock(), thread::sleep(millis(2)), make_calls())));
            }
        }
        _ if LOOPS_AT_LOCKS.contains(&job) => poll_a_lock(job, one),
        "crosses locks" => {
            repeat(move || take_both(one, other));
            repeat(move || take_both(other, one));
        }
        "deadlocks much later" => {
            thread::sleep(secs(2));
            take_both(one, one);
        }
        "locks twice" => take_both(one, one),
        "joins under a lock" => {
            let _held = one.lock();
            thread::spawn(move || drop(one.lock())).join().unwrap();
        }
        "leaks a lock" => {
            thread::spawn(move || std::mem::forget(one.lock())).join().unwrap();
            repeat(|| thread::sleep(millis(7)));
            drop(one.lock());
        }
        "yields" => repeat(thread::yield_now),
        "spins" => repeat(|| _ = hint::black_box(Instant::now())),
        "polls" => {
            socket.set_nonblocking(true).unwrap();
            repeat(move || drop(socket.recv(&mut [])));
        }
        "rallies beside a sleeper" => {
            let [(serve, served), (answer, answered)] = [(); 2].map(|()| mpsc::channel::<u8>());
            repeat(move || answer.send(served.recv().unwrap()).unwrap());
            repeat(move || {
                thread::sleep(millis(100));
                take_both(one, other);
            });
            repeat(move || {
                drop(one.lock());
                serve.send(0).unwrap();
                answered.recv().unwrap();
            });
        }
        _ => {}
    }
}

#[seedbed::scenario(params(jobs = "", stop = "", length = 20_000, stalls = false, may_stay_busy = false))]
fn stops_a_crew(sim: &mut Sim<Blocking<Crew>>) -> Outcome {
    let (jobs, stop, length): (String, String, _) =
        (sim.param("jobs")?, sim.param("stop")?, sim.param("length")?);
    let may_stay_busy = sim.param("may_stay_busy")?;
    sim.allow_busy_nodes(may_stay_busy);
    sim.allow_exits(None);
    let ada = sim.start("ada", jobs);
    sim.run_for(millis(5))?;
    if sim.param("stalls")? {
        sim.allow(Faults::PREEMPT);
    }
    sim.run_for(micros(length))?;
    for stop in stop.split(',') {
        match stop {
            "kill" => sim.kill(ada),
            "crash" => sim.crash(ada),
            "pause" => sim.pause(ada),
            "signal" => sim.signal(ada, Signal::Terminate),
            "exit" | "panic" | "return" => sim.command(ada, stop.to_owned()),
            "missed wait" => _ = sim.wait(event!(())).named("known").within(millis(1))?,
            "assertion" => panic!("the scenario is wrong"),
            _ => {}
        }
    }
    Ok(())
}

/// The checks that say that the node was stuck, or else why that is unknown.
fn findings(runner: &mut Runner, seed: u64, parameters: &[(&str, &str)]) -> Result<Vec<String>, String> {
    let attempt = Attempt::new(Run { seed, ..run("stops_a_crew", parameters) }, Choices::Strategy);
    let ending =
        runner.attempt(&Attempt { until: Until::End, ..attempt }, drop).map_err(|why| why.to_string())?;
    if let seedbed_format::Extent::CutShort(why) = ending.extent {
        return Err(why);
    }
    let Conclusion::Failed(failures) = ending.conclusion else { return Ok(Vec::new()) };
    let checks = failures.into_iter().map(|failure| failure.check);
    Ok(checks.filter(|check| ["no-deadlock", "no-escape", "no-runaway"].contains(&check.as_str())).collect())
}

/// Those of a node that has this job among sound ones, and is stopped in the way that is this seed's turn.
fn findings_beside_sound_jobs(
    runner: &mut Runner,
    seed: u64,
    job: &str,
    stops: &[&str],
) -> Result<Vec<String>, String> {
    let mut dice = Dice::new(seed, "crew");
    let mut draw = |count: usize| (dice.bits() % count as u64) as usize;
    let jobs = Vec::from_iter((0..draw(3)).map(|_| SOUND[draw(SOUND.len())]).chain([job])).join(",");
    let (length, stalls) = ((1 + draw(150_000)).to_string(), (draw(2) == 0).to_string());
    let stop = stops[seed as usize % stops.len()];
    let parameters = [("jobs", &*jobs), ("stop", stop), ("length", &length), ("stalls", &stalls)];
    println!("seed {seed}: {parameters:?}");
    findings(runner, seed, &parameters)
}

const STOPS: [&str; 11] = [
    "",
    "kill",
    "signal",
    "missed wait",
    "kill,missed wait",
    "crash",
    "pause",
    "assertion",
    "kill,assertion",
    "exit",
    "panic",
];

#[test]
fn a_sound_node_passes() {
    let runner = &mut runner();
    for seed in 0..88 {
        assert_eq!(
            findings_beside_sound_jobs(runner, seed, SOUND[seed as usize % 8], &STOPS),
            Ok(Vec::new())
        );
    }
}

#[test]
fn a_deadlock_fails_whatever_the_other_threads_do() {
    let runner = &mut runner();
    for seed in 0..33 {
        assert_eq!(
            findings_beside_sound_jobs(runner, seed, DEADLOCKS[seed as usize % 3], &STOPS).unwrap(),
            ["no-deadlock"]
        );
    }
}

#[test]
fn a_node_that_never_idles_never_passes() {
    let runner = &mut runner();
    for (seed, job) in (0..).zip(LOOPS.into_iter().chain([LOOPS[0]; 8])) {
        match findings_beside_sound_jobs(runner, seed, job, &STOPS[..9]) {
            Ok(checks) => assert_eq!(checks, ["no-runaway"]),
            Err(why) => assert!(why.contains("in a busy loop"), "{why}"),
        }
    }
}

const ENDS: [&str; 6] = ["exit", "return", "panic", "", "kill", "pause"];

#[test]
fn neither_a_lock_nor_an_exit_hides_a_loop() {
    let (runner, jobs) = (&mut runner(), LOOPS_AT_LOCKS.into_iter().chain(["yields"]));
    let jobs = jobs.flat_map(|job| [job; ENDS.len()]).chain(["spins"]);
    let is_hidden = |&(seed, job): &(u64, &str)| {
        let stop = ENDS[seed as usize % ENDS.len()];
        // An exit leaves only the past to judge by.
        let found = match ENDS[..3].contains(&stop) {
            true => findings(runner, seed, &[("jobs", job), ("stop", stop), ("length", "990000")]),
            false => findings_beside_sound_jobs(runner, seed, job, &ENDS),
        };
        !found.map_or_else(|why| why.contains("in a busy loop"), |checks| checks == ["no-runaway"])
    };
    assert_eq!(Vec::from_iter((0..).zip(jobs).filter(is_hidden)), []);
}

#[test]
fn a_sound_node_passes_though_it_ends_at_work_or_its_workers_queue_for_a_lock() {
    let (runner, jobs) = (&mut runner(), SOUND_AT_LOCKS.into_iter().chain(["works", "yields a while"]));
    for (seed, job) in (0..).zip(jobs.flat_map(|job| [job; ENDS.len()])) {
        assert_eq!(findings_beside_sound_jobs(runner, seed, job, &ENDS), Ok(Vec::new()));
    }
}

#[test]
fn a_long_busy_wait_passes_unless_an_exit_cuts_it_short() {
    let runner = &mut runner();
    for stop in ENDS {
        let found = findings(runner, 0, &[("jobs", "yields for long"), ("stop", stop), ("length", "90000")]);
        assert_eq!(found.is_err(), ENDS[..3].contains(&stop), "{stop}: {found:?}");
    }
}

#[test]
fn a_deadlock_that_forms_while_a_pool_is_watched_fails() {
    for seed in 0..5 {
        let parameters = [("jobs", "feeds a pool,deadlocks much later"), ("length", "290000")];
        assert_eq!(findings(&mut runner(), seed, &parameters).unwrap(), ["no-deadlock"]);
    }
}

#[test]
fn a_node_that_may_stay_busy_passes_unless_it_has_a_deadlock() {
    let of = |jobs| findings(&mut runner(), 0, &[("jobs", jobs), ("may_stay_busy", "true")]).unwrap();
    assert_eq!([of("polls"), of("yields"), of("polls,crosses locks")], [vec![], vec![], vec!["no-deadlock"]]);
}

#[test]
fn a_lock_that_an_ended_thread_holds_is_a_deadlock() {
    for jobs in ["leaks a lock", "leaks a lock,polls"] {
        let found = findings(&mut runner(), 0, &[("jobs", jobs), ("may_stay_busy", "true")]);
        assert_eq!(found.unwrap(), ["no-deadlock"], "{jobs}");
    }
}

/// Has correct readers and writers of one key, and exits at a command.
struct Mapper;

impl BlockingNode for Mapper {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        let map = Arc::new(dashmap::DashMap::<u8, u8>::from_iter([(1, 1)]));
        let nap = move || {
            link.emit(&());
            thread::sleep(millis(3))
        };
        for reads in [true, true, true, false, false] {
            let map = map.clone();
            thread::spawn(move || {
                loop {
                    if reads {
                        let _held = map.get(&1);
                        nap()
                    } else {
                        let _held = map.get_mut(&1);
                        nap()
                    }
                    nap()
                }
            });
        }
        link.blocking_command();
        std::process::exit(0);
    }
}

#[seedbed::test(seeds = 80)]
fn a_node_may_exit_while_a_stalled_thread_hands_a_lock_on(sim: &mut Sim<Blocking<Mapper>>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", ());
    sim.allow(Faults::PREEMPT);
    sim.command_within(ada, (), millis(0)..millis(200));
    sim.run_for(millis(200))
}

/// A thread has a mutex, and awaits a value. Another may have begun to make that, and then wants the mutex.
struct Awaiter;

impl BlockingNode for Awaiter {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(is_begun: bool, _: Link<Blocking<Self>>) {
        static TABLE: std::sync::Mutex<u8> = std::sync::Mutex::new(1);
        static KEY: std::sync::OnceLock<u8> = std::sync::OnceLock::new();
        let _table = TABLE.lock().unwrap();
        let read = || *TABLE.lock().unwrap();
        std::thread::spawn(move || if is_begun { *KEY.get_or_init(read) } else { read() });
        std::thread::sleep(millis(1));
        KEY.wait();
    }
}

#[seedbed::test(seeds = 2, fails = "no-deadlock")]
fn awaiting_a_value_that_is_being_made_is_waiting_for_a_lock(sim: &mut Sim<Blocking<Awaiter>>) -> Outcome {
    sim.start("ada", true);
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 2)]
fn awaiting_one_that_nobody_has_begun_is_idling(sim: &mut Sim<Blocking<Awaiter>>) -> Outcome {
    sim.start("ada", false);
    sim.run_for(secs(1))
}
