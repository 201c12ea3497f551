use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{cell::Cell, hint::black_box, sync::OnceLock};

static STRICT: OnceLock<bool> = OnceLock::new();
static LAX: AtomicBool = AtomicBool::new(false);
thread_local!(static BYPASS: Cell<Option<u32>> = const { Cell::new(None) });

#[inline(never)]
fn verifies(way: &str) -> bool {
    match way {
        "once" => *STRICT.get_or_init(|| true),
        "cell" => {
            let bypass = black_box(BYPASS.take());
            BYPASS.set(bypass);
            bypass.is_none()
        }
        _ => !LAX.load(SeqCst),
    }
}

seedbed::share!(verifies => fn(way: &str) -> bool);

struct Verifier;

impl BlockingNode for Verifier {
    type Config = (String, bool);
    type Command = ();
    type Event = usize;

    fn main((way, is_lax): Self::Config, link: Link<Blocking<Self>>) {
        // A short run is repeated without sharing, so this makes it a long one.
        while way == "ticks" {
            std::thread::sleep(micros(10));
        }
        if is_lax {
            _ = STRICT.set(false);
            BYPASS.set(Some(7));
            LAX.store(true, SeqCst);
            std::thread::sleep(secs(1));
        }
        link.emit(&(0..if is_lax { 5 } else { 40 }).filter(|_| verifies(black_box(&way))).count());
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Verifier>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.start("ada", (way.clone(), false));
    let bob = sim.start("bob", (way, true));
    sim.start("cy", ("ticks".into(), false));
    let verified = sim.wait(event!(_).on(bob)).within(secs(5))?.event;
    sim.check_eq("bob verifies", verified, 5)?;
    sim.run_for(secs(30))
}
