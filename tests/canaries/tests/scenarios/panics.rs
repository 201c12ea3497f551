//! Nothing that a node does about its panics hides one.

mod ids;

use std::panic::{self, catch_unwind, set_hook, take_hook};

use seedbed::{Link, Outcome, Sim, Tokio, TokioNode, millis};

use crate::fixture::{run, runner};

/// Changes its panic hook as its configuration says, and then panics where nobody would notice.
struct Hider;

impl TokioNode for Hider {
    type Config = String;
    type Command = ();
    type Event = ();

    async fn run(hook: String, _: Link<Self>) {
        match hook.as_str() {
            "silent" => set_hook(Box::new(|_| {})),
            "exits" => set_hook(Box::new(|_| std::process::exit(1))),
            "removed" => drop(take_hook()),
            "chained" => {
                let before = take_hook();
                set_hook(Box::new(move |panic| before(panic)));
            }
            "kept-aside" => std::mem::forget(take_hook()),
            "kept-aside-and-aborts" => {
                std::mem::forget(take_hook());
                set_hook(Box::new(|_| std::process::abort()));
            }
            "kept-aside-and-exits" => {
                std::mem::forget(take_hook());
                set_hook(Box::new(|_| std::process::exit(1)));
            }
            "kept-aside-and-waits" => {
                std::mem::forget(take_hook());
                set_hook(Box::new(|_| std::thread::park()));
            }
            "skipped" => _ = catch_unwind(|| panic::resume_unwind(Box::new("hidden 7"))),
            _ => {}
        }
        tokio::spawn(async { catch_unwind(|| panic!("hidden {}", std::hint::black_box(7))) });
        std::future::pending().await
    }
}

#[seedbed::scenario(params(hook = "untouched"))]
fn hidden_panic(sim: &mut Sim<Tokio<Hider>>) -> Outcome {
    let hook = sim.param("hook")?;
    sim.allow_exits(None);
    sim.start("ada", hook);
    sim.run_for(millis(10))
}

#[test]
fn a_caught_panic_in_a_task_fails_at_its_line_under_any_hook() {
    let mut runner = runner();
    for (hook, message, code) in [
        ("untouched", "hidden 7", "panic!"),
        ("silent", "hidden 7", "panic!"),
        ("exits", "hidden 7", "panic!"),
        ("removed", "hidden 7", "panic!"),
        ("chained", "hidden 7", "panic!"),
        ("kept-aside", "hidden 7", "panic!"),
        ("kept-aside-and-aborts", "its own panic hook then aborted the process", "panic!"),
        ("kept-aside-and-exits", "its own panic hook then exited the process", "panic!"),
        ("kept-aside-and-waits", "its own panic hook then waited", "panic!"),
        ("skipped", "hidden 7", "resume_unwind"),
    ] {
        let trace = runner.run(&run("hidden_panic", &[("hook", hook)])).unwrap().trace;
        let failure = &trace.artifact().expect(hook).shrunk.failure;
        assert_eq!((&*failure.check, &*failure.message), ("no-panic", message), "{hook}");
        let at = failure.location.as_ref().expect(hook);
        let line = include_str!("panics.rs").lines().nth(at.line as usize - 1).unwrap_or_default();
        assert!(at.file.ends_with("panics.rs") && line.contains(code), "{hook}: {at}");
    }
}

/// Has two bugs of each kind. They differ only in their functions.
struct Twins;

impl Twins {
    #[inline(never)]
    fn evict(value: Option<u8>, aborts: bool) {
        if aborts {
            std::process::abort();
        }
        std::hint::black_box(value.unwrap() + 1);
    }

    #[inline(always)]
    fn compact(value: Option<u8>, aborts: bool) {
        if aborts {
            std::process::abort();
        }
        std::hint::black_box(value.unwrap() + 2);
    }
}

impl seedbed::Node for Twins {
    type Config = (bool, bool);
    type Command = ();
    type Event = ();

    fn boot(&(evicts, aborts): &(bool, bool), _: &mut seedbed::Context<()>) -> Self {
        let value = std::hint::black_box(None);
        if evicts {
            Self::evict(value, aborts)
        } else {
            Self::compact(value, aborts)
        }
        Self
    }

    fn on_datagram(&mut self, _: &mut seedbed::Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(evicts = false, aborts = false))]
fn twins(sim: &mut Sim<Twins>) -> Outcome {
    let config = (sim.param("evicts")?, sim.param("aborts")?);
    sim.start("ada", config);
    Ok(())
}

#[test]
fn crashes_with_one_message_are_told_apart_by_their_functions() {
    for (aborts, opening) in
        [("false", "a node panicked in panics.rs: called"), ("true", "a node aborted the process")]
    {
        for (evicts, function) in [("true", "[in `evict`"), ("false", "[in `compact`")] {
            let ending = crate::fixture::attempt(
                &mut runner(),
                &run("twins", &[("evicts", evicts), ("aborts", aborts)]),
            );
            let cause = &ending.conclusion.failure().unwrap().cause;
            assert!(cause.starts_with(opening) && cause.contains(function), "{cause}");
        }
    }
}
