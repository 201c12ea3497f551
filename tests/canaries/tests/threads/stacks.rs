//! A thread's stack ends where it would on Linux, although seedbed answers its calls on that stack.

use std::hint::black_box;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::Conclusion;

use crate::fixture::{attempt, run, runner};

/// Runs `code` on a new thread, and gives it the address of a local variable.
fn on_stack(size: usize, code: impl FnOnce(usize) -> usize + Send + 'static) -> usize {
    let start = move || {
        let local = 0u8;
        code(black_box(&raw const local).addr())
    };
    thread::Builder::new().stack_size(size).spawn(start).unwrap().join().unwrap()
}

/// How much of a stack of this size is left for a real thread's own frames.
fn room_on_linux(size: usize) -> usize {
    // SAFETY: the attributes are initialised before they are read.
    on_stack(size, |top| unsafe {
        let (mut attributes, mut lowest) = std::mem::zeroed();
        libc::pthread_getattr_np(libc::pthread_self(), &mut attributes);
        libc::pthread_attr_getstack(&attributes, &mut lowest, &mut 0);
        top - lowest.addr()
    })
}

/// Calls `step` in each frame down to this address.
#[inline(never)]
fn descend(lowest: usize, step: &dyn Fn()) {
    let mut frame = [0u8; 64];
    step();
    if black_box(&mut frame).as_ptr().addr() > lowest {
        descend(lowest, step);
    }
    black_box(&mut frame);
}

struct Diver;

impl BlockingNode for Diver {
    type Config = (usize, usize, bool);
    type Command = ();
    type Event = ();
    const MAY_RETURN: bool = true;

    fn main((size, depth, calls): Self::Config, link: Link<Blocking<Self>>) {
        let step = move || {
            if calls {
                std::fs::write("/tmp/depth", "x").unwrap();
                // SAFETY: no preconditions. The C library makes this call itself, so it is trapped.
                unsafe { libc::usleep(1) };
                std::hint::spin_loop();
                link.emit(&());
            }
        };
        on_stack(size, move |top| (descend(top - depth, &step), 0).1);
    }
}

#[seedbed::scenario(params(size = 0, depth = 0, calls = false))]
fn dive(sim: &mut Sim<Blocking<Diver>>) -> Outcome {
    let config = (sim.param("size")?, sim.param("depth")?, sim.param("calls")?);
    sim.start("ada", config);
    sim.run_for(secs(1))
}

#[test]
fn a_stack_overflows_where_it_does_on_linux() {
    let mut runner = runner();
    for size in [1, 64 << 10, 256 << 10] {
        let room = room_on_linux(size);
        for calls in ["false", "true"] {
            let [within, beyond] = [room - 1536, room + 512].map(|depth| {
                let [size, depth] = [size, depth].map(|number| number.to_string());
                attempt(&mut runner, &run("dive", &[("size", &size), ("depth", &depth), ("calls", calls)]))
                    .conclusion
            });
            assert_eq!(within, Conclusion::Passed, "{size} {calls}");
            assert!(
                beyond.failure().is_some_and(|it| it.cause.contains("overflowed")),
                "{size} {calls} {beyond:?}"
            );
        }
    }
}

/// On a thread with 64 KiB, a signal's handler goes so many KiB deep and then sleeps. It may have a stack of so many KiB.
struct Handler;

impl BlockingNode for Handler {
    type Config = (usize, usize, bool);
    type Command = ();
    type Event = ();
    const MAY_RETURN: bool = true;

    fn main((depth, own_stack, is_trapped): Self::Config, _: Link<Blocking<Self>>) {
        static DEPTH: AtomicUsize = AtomicUsize::new(0);
        extern "C" fn dive(_: i32) {
            let local = 0u8;
            // SAFETY: no preconditions.
            let sleep = || _ = unsafe { libc::usleep(1) };
            descend(black_box(&raw const local).addr() - DEPTH.load(Relaxed), &sleep);
        }
        DEPTH.store(depth << 10, Relaxed);
        // SAFETY: the stack is leaked, and a zeroed action is valid.
        on_stack(64 << 10, move |top| unsafe {
            let (ss_sp, ss_size) = (vec![0u8; own_stack << 10].leak().as_mut_ptr().cast(), own_stack << 10);
            libc::sigaltstack(&libc::stack_t { ss_sp, ss_size, ss_flags: 0 }, null_mut());
            let (sa_sigaction, sa_flags) = ((dive as *const ()).addr(), libc::SA_ONSTACK);
            let action = libc::sigaction { sa_sigaction, sa_flags, ..std::mem::zeroed() };
            libc::sigaction(libc::SIGUSR1, &action, null_mut());
            for _ in 0..2 {
                match is_trapped {
                    true => libc::raise(libc::SIGUSR1),
                    false => libc::pthread_kill(libc::pthread_self(), libc::SIGUSR1),
                };
            }
            // SAFETY: no preconditions.
            (descend(top - (54 << 10), &|| _ = libc::usleep(1)), 0).1
        });
    }
}

#[seedbed::scenario(params(depth = 0, own_stack = 0, is_trapped = false))]
fn handler_dives(sim: &mut Sim<Blocking<Handler>>) -> Outcome {
    let config = (sim.param("depth")?, sim.param("own_stack")?, sim.param("is_trapped")?);
    sim.start("ada", config);
    sim.run_for(secs(5))
}

#[test]
fn a_handler_overflows_the_stack_that_it_has_on_linux() {
    let mut runner = runner();
    for (depth, own_stack, overflows) in [
        ("40", "0", false),
        ("66", "0", true),
        ("83", "0", true),
        ("200", "1024", false),
        ("2", "8", false),
        ("20", "16", true),
    ] {
        for is_trapped in ["false", "true"] {
            let parameters = [("depth", depth), ("own_stack", own_stack), ("is_trapped", is_trapped)];
            let conclusion = attempt(&mut runner, &run("handler_dives", &parameters)).conclusion;
            let is_right = match conclusion.failure() {
                Some(failure) => overflows && failure.cause.contains("overflowed"),
                None => !overflows && conclusion == Conclusion::Passed,
            };
            assert!(is_right, "{parameters:?}: {conclusion:?}");
        }
    }
}

/// Starts and joins more threads than there could be stacks, of which each takes a signal on a stack for handlers.
struct Relay;

impl BlockingNode for Relay {
    type Config = ();
    type Command = ();
    type Event = ();
    const MAY_RETURN: bool = true;

    fn main((): (), link: Link<Blocking<Self>>) {
        extern "C" fn ignore(_: i32) {}
        let room = vec![0u8; 64 << 10].leak().as_mut_ptr().expose_provenance();
        for index in 0..34_000 {
            // SAFETY: the stack is leaked, one thread has it at a time, and a zeroed action is valid.
            let take_signal = move || unsafe {
                let stack = libc::stack_t { ss_sp: room as _, ss_size: 16 << (10 + index % 3), ss_flags: 0 };
                libc::sigaltstack(&stack, null_mut());
                let (sa_sigaction, sa_flags) = ((ignore as *const ()).addr(), libc::SA_ONSTACK);
                let action = libc::sigaction { sa_sigaction, sa_flags, ..std::mem::zeroed() };
                libc::sigaction(libc::SIGUSR1, &action, null_mut());
                libc::raise(libc::SIGUSR1);
            };
            std::thread::spawn(take_signal).join().unwrap();
        }
        link.emit(&());
    }
}

#[seedbed::test(seeds = 1)]
fn a_thread_that_ends_gives_back_the_stack_of_its_handlers(sim: &mut Sim<Blocking<Relay>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(())).within(secs(20)).map(drop)
}
