//! The standard library's clocks in the scenario's own code, and in its checks.

use std::cell::Cell;
use std::net::SocketAddr;
use std::time::{Instant, SystemTime};

use seedbed::prelude::*;
use seedbed::{Dice, Events};

/// Publishes a lease of a second, which it never renews. It tells the time at each command.
struct Holder;

impl Node for Holder {
    type Config = ();
    type Command = ();
    type Event = SystemTime;

    fn boot((): &(), cx: &mut Context<SystemTime>) -> Self {
        cx.publish("lease", &(SystemTime::now() + secs(1)));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<SystemTime>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, cx: &mut Context<SystemTime>, (): ()) {
        cx.emit(&SystemTime::now());
    }
}

#[seedbed::test(seeds = 8)]
fn the_scenarios_clocks_follow_the_run(sim: &mut Sim<Holder>) -> Outcome {
    let (instant, calendar, mut dice) = (Instant::now(), SystemTime::now(), Dice::new(sim.seed(), "steps"));
    let ada = sim.start("ada", ());
    (0..20).try_for_each(|_| {
        match dice.below(4) {
            0 => sim.command(ada, ()),
            1 => sim.restart(ada),
            _ => sim.run_for(micros(dice.below(60_000_000)))?,
        }
        let elapsed = [instant.elapsed(), calendar.elapsed().unwrap()];
        sim.check_eq("they show its time", elapsed, [sim.now().elapsed(); 2])
    })
}

#[seedbed::test(seeds = 1)]
fn a_check_that_looks_back_at_an_event_reads_the_time_of_that(sim: &mut Sim<Holder>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(secs(5))?;
    let stale =
        || Events::matching("a stale time", |told: &SystemTime| *told + millis(1) < SystemTime::now());
    sim.command(ada, ());
    sim.never("the time is stale", stale()).during(secs(5))?;
    sim.command(ada, ());
    sim.never("the time is stale later", stale()).during(secs(5))
}

#[seedbed::test(seeds = 1, fails = "scenario-completes")]
fn a_state_may_not_read_the_calendar(sim: &mut Sim<Holder>) -> Outcome {
    let ada = sim.start("ada", ());
    let lease = move |view: seedbed::View<'_>| view.published::<SystemTime>(ada, "lease").unwrap();
    sim.never("the lease ends", state("ended", move |view| lease(view) < SystemTime::now())).during(secs(60))
}

#[seedbed::test(seeds = 1, fails = "scenario-completes")]
fn a_test_of_a_value_may_not_read_the_monotonic_clock(sim: &mut Sim<Holder>) -> Outcome {
    let start = Instant::now();
    sim.start("ada", ());
    let has_ended = published("lease", move |_: &SystemTime| start.elapsed() > secs(1));
    sim.never("the lease ends", has_ended).during(secs(60))
}

#[seedbed::test(seeds = 1)]
fn a_state_may_use_what_seeds_itself_from_a_clock(sim: &mut Sim<Holder>) -> Outcome {
    sim.start("ada", ());
    let seed = Cell::new(None);
    let is_unseeded = move |_: seedbed::View<'_>| {
        seed.set(seed.get().or_else(|| Some(Instant::now())));
        seed.get().is_none()
    };
    sim.never("it has no seed", state("unseeded", is_unseeded)).during(secs(1))
}
