//! A thread's stack ends where it would on Linux, although seedbed answers its calls on that stack.

use std::hint::black_box;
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
