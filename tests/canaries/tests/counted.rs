//! A build whose allocator wraps the default one, and counts the bytes in use.

use std::alloc::{GlobalAlloc, Layout, System};
use std::net::UdpSocket;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};

static IN_USE: AtomicIsize = AtomicIsize::new(0);

struct Counting;

// SAFETY: the system's allocator does the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        IN_USE.fetch_add(layout.size().cast_signed(), Relaxed);
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        IN_USE.fetch_sub(layout.size().cast_signed(), Relaxed);
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

/// At each command it uses its disk, its socket and its link, keeps nothing, and reports its count.
struct Meter;

impl BlockingNode for Meter {
    type Config = ();
    type Command = String;
    type Event = isize;

    fn main((): (), link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(link.address()).unwrap();
        loop {
            let text = link.blocking_command();
            println!("{text}");
            std::fs::write("/tmp/text", &text).unwrap();
            socket.send_to(text.as_bytes(), "10.9.9.1:9").unwrap();
            link.write("text", text.as_bytes());
            link.publish("text", &link.read("text"));
            drop(text);
            link.emit(&IN_USE.load(Relaxed));
        }
    }
}

fn counts(sim: &mut Sim<Blocking<Meter>>) -> Outcome<Vec<isize>> {
    let ada = sim.start("ada", ());
    let count = |round| {
        sim.command(ada, "text".repeat(round));
        Ok(sim.wait(event!(_)).within(secs(1))?.event)
    };
    (1..5).map(count).collect()
}

#[seedbed::test(seeds = 2)]
fn a_node_counts_none_of_seedbeds_memory(sim: &mut Sim<Blocking<Meter>>) -> Outcome {
    let counts = counts(sim)?;
    sim.check_eq("the count stays", &counts[1..], &counts[..3])
}

#[seedbed::test(seeds = 2, fails = "on purpose")]
fn its_failure_replays_with_a_log(sim: &mut Sim<Blocking<Meter>>) -> Outcome {
    counts(sim)?;
    sim.check("on purpose", false)
}
