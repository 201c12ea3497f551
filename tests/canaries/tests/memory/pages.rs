//! What a node does to its pages ends with its boot, and what it learns of them owes nothing to the machine.

use std::hint::black_box;
use std::ptr::null_mut;

use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_PRIVATE, PROT_NONE, PROT_READ};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Tokio, TokioNode};
use seedbed_format::Conclusion;

use crate::fixture::{attempt, events, in_shell, run, runner, runner_with};

#[repr(C, align(4096))]
struct Page([u8; 4096]);
static mut SETTINGS: Page = Page([0; _]);

/// Writes to a page of its statics or its heap, and then closes that in some way. At a command it writes again.
struct Closer;

impl BlockingNode for Closer {
    type Config = (bool, String);
    type Command = ();
    type Event = ();

    fn main((is_static, way): (bool, String), link: Link<Blocking<Self>>) {
        let page = if is_static { &raw mut SETTINGS } else { Box::into_raw(Box::new(Page([0; _]))) };
        let (byte, page) = (page.cast::<u8>(), page.cast());
        // SAFETY: the page is the node's, and a fault ends the node.
        unsafe {
            assert_eq!(byte.read_volatile(), 0);
            byte.write_volatile(1);
            assert!(match way.as_str() {
                "read-only" => libc::mprotect(page, 4096, PROT_READ) == 0,
                "guard" => libc::mprotect(page, 4096, PROT_NONE) == 0,
                "unmap" => libc::munmap(page, 4096) == 0,
                _ =>
                    libc::mmap(page, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == page,
            });
            link.blocking_command();
            byte.write_volatile(2);
        }
    }
}

#[seedbed::scenario(params(is_static = true, way = "", writes = false))]
fn closed_pages(sim: &mut Sim<Blocking<Closer>>) -> Outcome {
    let config: (bool, String) = (sim.param("is_static")?, sim.param("way")?);
    let (ada, bob) = (sim.start("ada", config.clone()), sim.start("bob", config));
    sim.run_for(secs(1))?;
    sim.restart(ada);
    if sim.param("writes")? {
        sim.command(bob, ());
    }
    sim.run_for(secs(1))
}

fn stays_closed_for_that_boot_alone(is_static: &str) {
    let mut runner = runner();
    for way in ["read-only", "guard", "map", "unmap"] {
        let [idle, writing] = ["false", "true"].map(|writes| {
            let run = run("closed_pages", &[("is_static", is_static), ("way", way), ("writes", writes)]);
            attempt(&mut runner, &run).conclusion
        });
        assert_eq!(idle, Conclusion::Passed, "{way}");
        assert!(writing.failure().expect(way).cause.contains("touched invalid memory"), "{way}");
    }
}

#[test]
fn a_page_of_statics_stays_closed_for_that_boot_alone() {
    stays_closed_for_that_boot_alone("true");
}

#[test]
fn a_page_of_the_heap_stays_closed_for_that_boot_alone() {
    stays_closed_for_that_boot_alone("false");
}

/// Reports whether it can map locked memory, or where its heap has got to after a backtrace.
struct Surveyor;

impl BlockingNode for Surveyor {
    type Config = bool;
    type Command = ();
    type Event = Vec<usize>;

    fn main(locks: bool, link: Link<Blocking<Self>>) {
        if locks {
            let flags = MAP_PRIVATE | MAP_ANONYMOUS | libc::MAP_LOCKED;
            // SAFETY: the kernel chooses the address.
            return link
                .emit(&vec![unsafe { libc::mmap(null_mut(), 32 << 10, PROT_READ, flags, -1, 0) }.addr()]);
        }
        black_box(std::backtrace::Backtrace::force_capture().to_string());
        link.emit(&Vec::from_iter((1..40).map(|size| vec![1u8; size * 16].leak().as_ptr().addr())));
    }
}

#[seedbed::scenario(params(locks = false))]
fn survey(sim: &mut Sim<Blocking<Surveyor>>) -> Outcome {
    let locks = sim.param("locks")?;
    sim.start("ada", locks);
    sim.wait(event!(_)).within(secs(1)).map(drop)
}

fn is_alike_under(script: &str, locks: &str) {
    let run = run("survey", &[("locks", locks)]);
    let (ending, usual) = events(&mut runner(), &run);
    assert_eq!(ending.conclusion, Conclusion::Passed);
    assert_eq!(events(&mut runner_with(|options| options.wrapper = in_shell(script)), &run).1, usual);
}

#[test]
fn the_limit_of_locked_memory_changes_nothing() {
    is_alike_under(r#"ulimit -l 0 && exec unshare --map-root-user "$@""#, "true");
}

#[test]
fn a_backtrace_sees_none_of_the_machines_libraries() {
    is_alike_under(r#"LD_PRELOAD=libutil.so.1 exec "$@""#, "false");
}

/// Closes a page of the stack that tokio nodes run on, and waits. At a command it writes there.
struct Guard;

impl TokioNode for Guard {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(closes: bool, link: Link<Self>) {
        let mut frame = [1u8; 256 << 10];
        let page = black_box(&mut frame).as_mut_ptr().map_addr(|start| (start + 8192).next_multiple_of(4096));
        // SAFETY: the page lies in the frame, and a fault ends the node.
        unsafe {
            assert!(!closes || libc::mprotect(page.cast(), 4096, PROT_NONE) == 0);
            link.blocking_command();
            page.write_volatile(2);
        }
    }
}

#[seedbed::scenario(params(writes = false))]
fn guarded_stack(sim: &mut Sim<Tokio<Guard>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", true), sim.start("bob", false));
    sim.run_for(secs(1))?;
    sim.restart(ada);
    sim.command(bob, ());
    sim.run_for(secs(1))?;
    if sim.param("writes")? {
        sim.command(ada, ());
    }
    sim.run_for(secs(1))
}

#[test]
fn a_page_of_the_stack_stays_closed_for_that_boot_alone() {
    let mut runner = runner();
    let [idle, writing] = ["false", "true"]
        .map(|writes| attempt(&mut runner, &run("guarded_stack", &[("writes", writes)])).conclusion);
    assert_eq!(idle, Conclusion::Passed);
    assert_eq!(writing.failure().unwrap().nodes, [NodeId(0)]);
}

/// Reports the C library's guard of stack frames, which frames with a buffer leave behind in memory.
struct Sentry;

impl BlockingNode for Sentry {
    type Config = ();
    type Command = ();
    type Event = u64;

    fn main((): (), link: Link<Blocking<Self>>) {
        let guard: u64;
        // SAFETY: the ABI puts it there.
        unsafe { std::arch::asm!("mov {}, fs:0x28", out(reg) guard) };
        link.emit(&guard);
    }
}

#[seedbed::scenario]
fn sentry(sim: &mut Sim<Blocking<Sentry>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!(1..)).within(secs(1)).map(drop)
}

#[test]
fn the_guard_of_frames_is_the_same_in_every_process() {
    let [first, second] = [(); 2].map(|()| events(&mut runner(), &run("sentry", &[])));
    assert_eq!((first.0.conclusion, first.1), (Conclusion::Passed, second.1));
}
