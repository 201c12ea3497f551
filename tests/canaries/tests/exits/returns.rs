//! A process ends when its `main` returns, so a node that has ever started a thread or a task must declare that it may.

use std::fs::File;
use std::net::UdpSocket;
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Exit, Link, Signal, Tokio, TokioNode, exited};
use seedbed_format::{Conclusion, Run};
use tokio::signal::unix::{SignalKind, signal};

use crate::fixture::{attempt, events, run, runner};

const UNDECLARED: &str = "a node returned from `main` without declaring that it may";

/// Returns at once. A thread does later what the configuration names.
struct Leaver;

impl BlockingNode for Leaver {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(deed: String, link: Link<Blocking<Self>>) {
        extern "C" fn save() {
            File::create("/tmp/draft").unwrap().sync_all().unwrap();
            std::fs::rename("/tmp/draft", "/tmp/state").unwrap();
        }
        if deed == "save-at-exit" {
            // SAFETY: the handler is an ordinary function.
            unsafe { libc::atexit(save) };
        }
        thread::spawn(move || {
            if deed != "write-at-once" {
                thread::sleep(millis(5));
            }
            match deed.as_str() {
                "emit" => link.emit(&()),
                "publish" => link.publish("alive", &true),
                "write" | "write-at-once" => std::fs::write("/tmp/late", "x").unwrap(),
                "send" => _ = UdpSocket::bind(link.address()).unwrap().send_to(b"x", "10.9.9.1:1"),
                _ => thread::sleep(millis(5)),
            }
        });
    }
}

/// Returns at once, or at SIGTERM. A task emits every second.
struct TokioLeaver;

impl TokioNode for TokioLeaver {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(awaits_signal: bool, link: Link<Self>) {
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(secs(1)).await;
                link.emit(&());
            }
        });
        // The pool's thread lives on, and is no `main`.
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        if awaits_signal {
            signal(SignalKind::terminate()).unwrap().recv().await;
        }
    }
}

#[seedbed::scenario(params(deed = "nothing"))]
fn left_running(sim: &mut Sim<Blocking<Leaver>>) -> Outcome {
    match sim.param::<String>("deed")? {
        deed if deed == "task" => sim.start_as::<Tokio<TokioLeaver>>("ada", false),
        deed => sim.start("ada", deed),
    };
    sim.run_for(secs(2))
}

#[test]
fn what_is_left_running_fails_the_run_whatever_it_would_do() {
    let mut runner = runner();
    let mut conclusion = |deed| attempt(&mut runner, &run("left_running", &[("deed", deed)])).conclusion;
    for deed in ["nothing", "emit", "publish", "write", "write-at-once", "send", "task"] {
        let cause = conclusion(deed).failure().expect(deed).cause.clone();
        assert_eq!(cause, UNDECLARED, "{deed}");
    }
}

#[seedbed::test(seeds = 1)]
fn a_return_is_an_exit_where_exits_are_allowed(sim: &mut Sim<Blocking<Leaver>>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", "write".into());
    assert_eq!(sim.wait(exited(ada)).within(millis(1))?, Exit::Status(0));
    sim.run_for(secs(1))?;
    sim.check("its thread has ended too", sim.files(ada).is_empty())
}

#[seedbed::test(seeds = 1)]
fn a_node_that_returns_at_a_signal_has_exited(sim: &mut Sim<Tokio<TokioLeaver>>) -> Outcome {
    let ada = sim.start("ada", true);
    sim.wait(event!(())).within(secs(2))?;
    sim.signal(ada, Signal::Terminate);
    sim.wait(exited(ada)).within(millis(1)).map(drop)
}

/// Serves for 100 ms and gives up. It may leave a thread that does nothing.
struct BriefServer;

impl BlockingNode for BriefServer {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(leaves_a_thread: bool, link: Link<Blocking<Self>>) {
        extern "C" fn ignore(_: i32) {}
        // SAFETY: the handler is an ordinary function.
        unsafe { libc::signal(libc::SIGTERM, ignore as *const () as usize) };
        if leaves_a_thread {
            thread::spawn(|| thread::sleep(secs(999)));
        }
        link.publish("serving", &true);
        thread::sleep(millis(100));
    }
}

#[seedbed::scenario(params(check = "", leaves_a_thread = false, allows_exits = false))]
fn gives_up(sim: &mut Sim<Blocking<BriefServer>>) -> Outcome {
    if sim.param("allows_exits")? {
        sim.allow_exits(None);
    }
    let leaves_a_thread = sim.param("leaves_a_thread")?;
    let ada = sim.start("ada", leaves_a_thread);
    let (check, serving) = (sim.param::<String>("check")?, || published("serving", |it: &bool| *it));
    if check.starts_with("later") {
        sim.run_for(secs(1))?;
    }
    match check.trim_start_matches("later ") {
        "never exits" => sim.never("it exits", exited(ada)).during(secs(5)),
        "exits" => sim.wait(exited(ada)).within(secs(5)).map(drop),
        "serves" => sim.wait(serving()).within(secs(5)).map(drop),
        "goes on serving" => sim.wait(serving().lasting(secs(2))).within(secs(5)).map(drop),
        "never serves for long" => sim.never("it serves", serving().lasting(secs(2))).during(secs(5)),
        "stops in time" => {
            sim.always("it stops", published("serving", |it: &bool| !it).lasting(secs(2))).during(secs(5))
        }
        "takes a command" => {
            sim.command(ada, ());
            Ok(())
        }
        "takes one soon" => {
            sim.command_within(ada, (), secs(1)..secs(2));
            Ok(())
        }
        "never serves" => sim.never("it serves", serving()).during(secs(1)),
        "ends at a signal" => {
            sim.signal(ada, Signal::Terminate);
            sim.wait(exited(ada)).within(secs(5)).map(drop)
        }
        "is up" => sim.check("it is up", sim.view().is_up(ada)),
        _ => {
            sim.restart(ada);
            sim.wait(serving()).within(secs(1))?;
            sim.check("it is up", sim.view().is_up(ada) && sim.view().exit(ada).is_none())
        }
    }
}

#[test]
fn a_scenario_sees_a_return_as_an_exit_whether_or_not_it_allows_exits() {
    let mut runner = runner();
    for (check, passes) in [
        ("never exits", false),
        ("exits", true),
        ("later exits", true),
        ("serves", true),
        ("later serves", false),
        ("goes on serving", false),
        ("later goes on serving", false),
        ("is up", true),
        ("later is up", false),
        ("later restarts", true),
    ] {
        for [thread, allows] in [["false", "false"], ["false", "true"], ["true", "true"]] {
            let settings = [("check", check), ("leaves_a_thread", thread), ("allows_exits", allows)];
            let conclusion = attempt(&mut runner, &run("gives_up", &settings)).conclusion;
            let is_right =
                if passes { conclusion == Conclusion::Passed } else { conclusion.failure().is_some() };
            assert!(is_right, "{settings:?}: {conclusion:?}");
        }
    }
}

/// Leaves its `main` to a thread, which returns at a command. Another thread emits every second.
struct Adapter;

impl TokioNode for Adapter {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        let main = thread::spawn(move || {
            let _socket = UdpSocket::bind(link.address());
            thread::spawn(move || {
                loop {
                    thread::sleep(secs(1));
                    link.emit(&());
                }
            });
            link.blocking_command();
        });
        link.publish("started", &true);
        main.join().unwrap();
    }
}

#[seedbed::test(seeds = 1)]
fn a_thread_that_run_joins_can_be_the_main(sim: &mut Sim<Tokio<Adapter>>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", ());
    sim.wait(event!(()).times(2)).within(secs(3))?;
    sim.command(ada, ());
    sim.wait(exited(ada)).within(secs(1)).map(drop)
}

#[seedbed::test(seeds = 60, faults = [preempt, restart])]
fn no_stall_ends_a_run_that_joins(sim: &mut Sim<Tokio<Adapter>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.keep_restarting(&[ada], millis(1100)..millis(1500), secs(20));
    sim.run_for(secs(20))
}

#[seedbed::test(seeds = 1)]
fn an_exit_handler_may_wait_after_main_has_returned(sim: &mut Sim<Blocking<Leaver>>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", "save-at-exit".into());
    sim.wait(exited(ada)).within(secs(1))?;
    sim.check_eq("it has finished", sim.files(ada), ["/tmp/state"])
}

/// Gives the blocking pool a job. Either it never waits for that, or only after it has ended, as a stall can make any node do.
struct LateWaiter;

impl TokioNode for LateWaiter {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(waits: bool, _: Link<Self>) {
        let job = tokio::task::spawn_blocking(|| ());
        if waits {
            thread::sleep(millis(1));
            job.await.unwrap();
        }
    }
}

#[seedbed::test(seeds = 1)]
fn a_thread_of_the_pool_delays_no_exit(sim: &mut Sim<Tokio<LateWaiter>>) -> Outcome {
    sim.allow_exits(None);
    for (name, waits) in [("ada", true), ("bob", false)] {
        let node = sim.start(name, waits);
        sim.wait(exited(node)).within(secs(1))?;
    }
    Ok(())
}

#[seedbed::test(seeds = 20)]
fn a_thread_that_is_not_joined_races_with_the_exit(sim: &mut Sim<Blocking<Leaver>>) -> Outcome {
    sim.allow_exits(None);
    let ada = sim.start("ada", "write-at-once".into());
    sim.wait(exited(ada)).within(millis(1))?;
    sim.sometimes("the write is lost", sim.files(ada).is_empty());
    sim.sometimes("the write is made", !sim.files(ada).is_empty());
    Ok(())
}

/// Starts a thread that emits, and gives up because it finds no key in the place that its configuration names.
struct Quitter;

impl TokioNode for Quitter {
    type Config = String;
    type Command = ();
    type Event = ();

    async fn run(place: String, link: Link<Self>) {
        thread::spawn(move || (thread::sleep(millis(5)), link.emit(&())));
        let key = if place == "file" { std::fs::read("/tmp/key").ok() } else { link.read("key") };
        if key.is_some() {
            std::future::pending().await
        }
    }
}

#[seedbed::scenario(params(place = ""))]
fn quits(sim: &mut Sim<Tokio<Quitter>>) -> Outcome {
    let place = sim.param("place")?;
    sim.start("ada", place);
    sim.run_for(secs(1))
}

#[test]
fn a_run_that_gives_up_after_reading_the_disk_has_ended() {
    for place in ["file", "value"] {
        let conclusion = attempt(&mut runner(), &run("quits", &[("place", place)])).conclusion;
        assert_eq!(conclusion.failure().expect(place).cause, UNDECLARED);
    }
}

/// Listens and returns, with or without closing its socket.
struct Listener;

impl BlockingNode for Listener {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(closes: bool, link: Link<Blocking<Self>>) {
        let listener = std::net::TcpListener::bind(link.address()).unwrap();
        if !closes {
            std::mem::forget(listener);
        }
    }
}

#[seedbed::test(seeds = 40, faults = [preempt], params(closes = true))]
fn a_server_may_return_once_it_has_closed_its_sockets(sim: &mut Sim<Blocking<Listener>>) -> Outcome {
    let closes = sim.param("closes")?;
    sim.start("ada", closes);
    sim.run_for(secs(5))
}

#[test]
fn no_tcp_socket_outlives_the_return() {
    let run = run("a_server_may_return_once_it_has_closed_its_sockets", &[("closes", "false")]);
    let conclusion = attempt(&mut runner(), &run).conclusion;
    assert_eq!(conclusion.failure().unwrap().cause, UNDECLARED);
}

/// Returns, and leaves a task, a job or a thread that does later what the configuration names.
struct Delegator<const IS_DECLARED: bool>;

struct PanicsWhenDropped;

impl Drop for PanicsWhenDropped {
    fn drop(&mut self) {
        panic!("work was left undone")
    }
}

impl<const IS_DECLARED: bool> TokioNode for Delegator<IS_DECLARED> {
    const MAY_RETURN: bool = IS_DECLARED;
    type Config = String;
    type Command = ();
    type Event = ();

    async fn run(way: String, link: Link<Self>) {
        use tokio::task::spawn_blocking;
        let runtime = tokio::runtime::Handle::current();
        let server = async move { (tokio::time::sleep(millis(500)).await, link.emit(&())).1 };
        let (rest, emit) = (|| thread::sleep(millis(100)), move || link.emit(&()));
        let own_runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        if way.ends_with("in-an-old-pool") {
            spawn_blocking(|| ()).await.unwrap();
        }
        match way.trim_end_matches("-in-an-old-pool") {
            "job-spawns" => drop(spawn_blocking(|| drop(tokio::spawn(server)))),
            "job-spawns-later" => drop(spawn_blocking(move || (rest(), tokio::spawn(server)))),
            "job-spawns-a-short-task" => {
                drop(spawn_blocking(move || (rest(), tokio::spawn(async move { emit() }), rest())));
            }
            "nothing" => {}
            "task" => drop(tokio::spawn(server)),
            "finished-task" => tokio::spawn(server).await.unwrap(),
            "local-task" => {
                let tasks = tokio::task::LocalSet::new();
                tasks.run_until(tasks.spawn_local(server)).await.unwrap();
            }
            "joined-thread" => thread::spawn(emit).join().unwrap(),
            "task-panics-when-dropped" => {
                let guard = PanicsWhenDropped;
                tokio::spawn(async move { (server.await, guard) });
            }
            "aborted-task-beside-a-job" => {
                tokio::spawn(server).abort();
                spawn_blocking(move || (rest(), emit()));
            }
            "job-waits-on-a-socket" => {
                let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
                spawn_blocking(move || runtime.block_on(socket.recv(&mut [0])).unwrap());
            }
            "job-of-a-job-spawns" => {
                drop(spawn_blocking(move || spawn_blocking(move || (rest(), tokio::spawn(server)))));
            }
            "thread-spawns" => drop(thread::spawn(move || (rest(), runtime.spawn(server)))),
            "thread-spawns-after-a-job" => {
                drop((spawn_blocking(rest), thread::spawn(move || (rest(), rest(), runtime.spawn(server)))));
            }
            "thread-emits-after-a-job" => {
                drop((spawn_blocking(rest), thread::spawn(move || (rest(), rest(), emit()))));
            }
            "thread-emits" => drop(thread::spawn(emit)),
            "job-uses-the-timer" => drop(spawn_blocking(move || (rest(), runtime.block_on(server)))),
            "job-emits" => drop(spawn_blocking(move || (rest(), emit()))),
            "second-job-emits" => {
                drop((spawn_blocking(rest), spawn_blocking(move || (rest(), rest(), emit()))));
            }
            "job-joins-a-thread" => {
                drop(spawn_blocking(move || thread::spawn(move || (rest(), emit())).join()))
            }
            "job-has-a-runtime" => drop(spawn_blocking(move || {
                own_runtime().block_on(async { tokio::spawn(server).await.unwrap() })
            })),
            other => panic!("no way is called {other}"),
        }
        // A job that has yet to start would race with the shutdown.
        thread::sleep(millis(1));
    }
}

#[seedbed::scenario(params(way = "", is_declared = false, stalls = false))]
fn delegates(sim: &mut Sim<Tokio<Delegator<false>>>) -> Outcome {
    let way = sim.param("way")?;
    if sim.param("stalls")? {
        sim.allow(Faults::PREEMPT);
    }
    let start = if sim.param("is_declared")? { Sim::start_as::<Tokio<Delegator<true>>> } else { Sim::start };
    let ada = start(sim, "ada", way);
    sim.wait(exited(ada)).within(secs(3600))?;
    sim.run_for(secs(20))
}

/// Each with what Linux gives: so many events, or a panic with these words.
const WAYS: [(&str, Result<usize, &str>); 20] = [
    ("task", Ok(0)),
    ("finished-task", Ok(1)),
    ("local-task", Ok(1)),
    ("joined-thread", Ok(1)),
    ("task-panics-when-dropped", Err("work was left undone")),
    ("aborted-task-beside-a-job", Ok(1)),
    ("job-waits-on-a-socket", Err("is being shutdown")),
    ("job-spawns", Ok(0)),
    ("job-spawns-later", Ok(0)),
    ("job-spawns-a-short-task", Ok(0)),
    ("job-of-a-job-spawns", Ok(0)),
    ("thread-spawns", Ok(0)),
    ("thread-spawns-after-a-job", Ok(0)),
    ("thread-emits-after-a-job", Ok(0)),
    ("thread-emits", Ok(1)),
    ("job-uses-the-timer", Err("is being shutdown")),
    ("job-emits", Ok(1)),
    ("second-job-emits", Ok(1)),
    ("job-joins-a-thread", Ok(1)),
    ("job-has-a-runtime", Ok(1)),
];

#[test]
fn an_undeclared_return_is_refused_under_every_schedule_if_anything_was_ever_started() {
    let mut runner = runner();
    for seed in 0..6 {
        let mut conclusion = |way| {
            let run = run("delegates", &[("way", way), ("stalls", &(seed > 0).to_string())]);
            attempt(&mut runner, &Run { seed, ..run }).conclusion
        };
        assert_eq!(conclusion("nothing"), Conclusion::Passed);
        for (way, _) in WAYS {
            let failure = conclusion(way).failure().expect(way).clone();
            let is_told = failure.message.contains("const MAY_RETURN: bool = true;");
            assert!(failure.cause == UNDECLARED && is_told, "{way}, seed {seed}: {failure:?}");
        }
    }
}

#[test]
fn a_declared_return_does_what_it_does_on_linux() {
    let mut runner = runner();
    for (way, expected) in WAYS {
        for (seed, way) in (0..6).zip([way.into(), format!("{way}-in-an-old-pool")].iter().cycle()) {
            let run = Run { seed, ..run("delegates", &[("way", way), ("is_declared", "true")]) };
            let (ending, events) = events(&mut runner, &run);
            let is_right = match (expected, ending.conclusion.failure()) {
                (Err(words), failure) => failure.is_some_and(|it| it.message.contains(words)),
                (Ok(count), failure) => failure.is_none() && count == events.len(),
            };
            assert!(is_right, "{way}, seed {seed}: {events:?}, {:?}", ending.conclusion);
        }
    }
}

#[test]
fn a_return_that_was_not_allowed_excuses_no_value_and_answers_no_signal() {
    let mut runner = runner();
    for check in [
        "later never serves",
        "later ends at a signal",
        "never serves for long",
        "stops in time",
        "later takes a command",
        "takes one soon",
    ] {
        let ending = attempt(&mut runner, &run("gives_up", &[("check", check)]));
        assert!(ending.conclusion.failure().expect(check).message.contains("has returned"), "{check}");
    }
}

/// At a command it publishes and reports whether it finds the file that it then writes, and returns.
struct Job;

impl BlockingNode for Job {
    type Config = ();
    type Command = ();
    type Event = bool;

    fn main((): (), link: Link<Blocking<Self>>) {
        link.blocking_command();
        link.publish("done", &true);
        link.emit(&std::fs::exists("/run/cache").unwrap());
        std::fs::write("/run/cache", "").unwrap();
    }
}

#[seedbed::test(seeds = 1)]
fn a_return_has_its_place_in_the_log_and_leaves_the_power_on(sim: &mut Sim<Blocking<Job>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.offer_upgrade(ada, ());
    for next in ["restart", "upgrade", "none"] {
        sim.run_for(secs(1))?;
        sim.command(ada, ());
        sim.never("an event after the exit", event!(_)).after(exited(ada), millis(1));
        sim.wait(published("done", |it: &bool| *it)).within(secs(0))?;
        let first = sim.wait(event!(_).or(exited(ada))).within(secs(0))?;
        let has_file = next != "restart";
        sim.check(next, matches!(first, seedbed::Either::First(seen) if seen.event == has_file))?;
        sim.wait(exited(ada)).within(secs(0))?;
        match next {
            "restart" => sim.restart(ada),
            "upgrade" => sim.upgrade(ada),
            _ => {}
        }
    }
    Ok(())
}
