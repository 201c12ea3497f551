//! A correct node, in a build that preempts between the basic blocks of the package that holds it and its scenarios.

use seedbed::{Blocking, BlockingNode, Link, prelude::*};
use std::{hint::black_box, thread};

#[inline(never)]
fn weight(bits: u32) -> u32 {
    black_box(bits).count_ones()
}

seedbed_host::table!(static WEIGHTS: u32);
seedbed_host::hook! {
    static WEIGHT = weight => fn(bits: u32) -> u32 {
        WEIGHT.remember(&WEIGHTS, || bits, || WEIGHT::real(bits))
    }
}
seedbed_host::place_hooks!(&[&WEIGHT]);

struct Works;
impl BlockingNode for Works {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(work: String, link: Link<Blocking<Self>>) {
        thread::spawn(|| thread::sleep(secs(100)));
        loop {
            match work.as_str() {
                "share" => _ = black_box(weight(black_box(3))),
                "sync" => link.blocking_sync(),
                _ => link.write("count", b"1"),
            }
            link.emit(&());
            thread::sleep(millis(10));
        }
    }
}

#[seedbed::test(faults = [preempt], params(work = "write"))]
fn no_stall_falls_inside_seedbed(sim: &mut Sim<Blocking<Works>>) -> Outcome {
    let work = sim.param("work")?;
    sim.start("ada", work);
    sim.run_for(secs(5))?;
    sim.calm();
    sim.run_for(secs(5))?;
    sim.wait(event!(_)).within(secs(1)).map(drop)
}
