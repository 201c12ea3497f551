//! Scenarios with a planted race, leak or death.

use std::net::SocketAddr;

use seedbed::prelude::*;
use seedbed_format::VirtualTime;
use seedbed_format::schedule::Action;

kinds! { Greeting, Question, Answer }

#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum Flaw {
    None,
    /// Reports an answer each time that it arrives.
    CountsDuplicates,
    /// Puts the processor's own random bits, which no seal can intercept, in its answer.
    Leaks,
    /// The same with an instruction that seedbed notices.
    LeaksOpenly,
    /// Puts the number of its core in its answer, which is steady on a worker that has only one.
    LeaksCore,
    /// Needs more memory than any limit allows.
    Hoards,
    /// Counts duplicates too, but exchanges greetings before its question.
    Greets,
    /// Counts its one answer as two.
    CountsTwice,
}

/// Asks the address that it is given one question, and reports how many answers it has counted.
pub struct Asker {
    flaw: Flaw,
    answers: u32,
}

impl Node for Asker {
    type Config = Flaw;
    type Command = SocketAddr;
    type Event = u32;

    fn boot(&flaw: &Flaw, _: &mut Context<u32>) -> Self {
        Self { flaw, answers: 0 }
    }

    fn on_command(&mut self, cx: &mut Context<u32>, peer: SocketAddr) {
        if self.flaw == Flaw::Greets {
            cx.send(peer, b"hello", Greeting);
        }
        cx.send(peer, b"?", Question);
    }

    fn on_datagram(&mut self, cx: &mut Context<u32>, from: SocketAddr, payload: &[u8]) {
        match (payload, self.flaw) {
            (b"?", Flaw::Hoards) => drop(std::hint::black_box(vec![0u8; 8 << 30])),
            (b"?", Flaw::Leaks) => cx.send(from, &hardware_random().to_le_bytes(), Answer),
            (b"?", Flaw::LeaksOpenly) => {
                let mut bits = 0;
                // SAFETY: as in `hardware_random`.
                while unsafe { std::arch::x86_64::_rdrand64_step(&mut bits) } == 0 {}
                cx.send(from, &bits.to_le_bytes(), Answer);
            }
            (b"?", Flaw::LeaksCore) => cx.send(from, &core_number().to_le_bytes(), Answer),
            (b"hello", _) => cx.send(from, b"hi", Greeting),
            (b"hi", _) => {}
            (b"?", _) => cx.send(from, b"!", Answer),
            _ if self.answers == 0 || matches!(self.flaw, Flaw::CountsDuplicates | Flaw::Greets) => {
                self.answers += 1 + u32::from(self.flaw == Flaw::CountsTwice);
                cx.emit(&self.answers);
            }
            _ => {}
        }
    }
}

/// Seedbed does not notice this, as it would not in a shared library, so only a repeat or an audit shows it.
#[inline(never)]
pub fn hardware_random() -> u64 {
    let bits;
    // SAFETY: every x86-64 processor made since 2015 has RDRAND. The jump leads to one, within the operand of a `mov`.
    unsafe {
        std::arch::asm!("jmp 2f", ".byte 0x48, 0xb8", "2: rdrand rax", "jnc 2b", "nop", "nop", out("rax") bits);
    }
    bits
}

fn core_number() -> u32 {
    let limit;
    // SAFETY: this only reads the limit of the segment in which Linux keeps the core's number.
    unsafe { std::arch::asm!("lsl {:e}, {:e}", out(reg) limit, in(reg) 0x7b) };
    limit
}

/// Ada asks Bob once, if `asks`, and must not count more than `answers_max` answers.
pub fn ask(sim: &mut Sim<Asker>, flaw: Flaw, asks: bool, answers_max: u32) -> Outcome {
    let (ada, bob) = (sim.start("ada", flaw), sim.start("bob", flaw));
    sim.start_many(4, flaw);
    if asks {
        sim.command(ada, sim.view().address(bob));
    }
    sim.never("answered-once", event!(answers if *answers > answers_max)).during(secs(5))
}

#[seedbed::scenario(faults = [duplicate, delay], params(fixed = false, asks = true, size = 1))]
fn duplicate(sim: &mut Sim<Asker>) -> Outcome {
    let flaw = if sim.param("fixed")? { Flaw::None } else { Flaw::CountsDuplicates };
    let asks = sim.param("asks")?;
    sim.param::<u32>("size")?;
    ask(sim, flaw, asks, 1)
}

/// Greeting leaves the bug in place, but gives the id of each datagram to another one.
#[seedbed::scenario(faults = [duplicate], params(greets = false, answers_max = 1))]
fn greeting(sim: &mut Sim<Asker>) -> Outcome {
    let flaw = if sim.param("greets")? { Flaw::Greets } else { Flaw::CountsDuplicates };
    let answers_max = sim.param("answers_max")?;
    ask(sim, flaw, true, answers_max)
}

/// A failure that comes after many decisions, of which it needs this many.
#[seedbed::scenario(faults = [], params(restarts = 20000, needed = 0, fixed = false))]
fn long(sim: &mut Sim<Asker>) -> Outcome {
    let (restarts, needed): (u64, u32) = (sim.param("restarts")?, sim.param("needed")?);
    let fixed: bool = sim.param("fixed")?;
    sim.allow_any_workload();
    let (node, downtime) = (sim.start("cy", Flaw::None), Some(millis(1)));
    let restart = Action::Restart { node, downtime, wiped: false, moved: false };
    (1..=restarts).for_each(|n| sim.declare(VirtualTime::ZERO + millis(2 * n), restart.clone()));
    sim.run_for(millis(2 * restarts) + secs(5))?;
    let holds = fixed || sim.view().boots(node) <= needed;
    ask(sim, if holds { Flaw::None } else { Flaw::CountsTwice }, true, 1)
}

/// A failure whose message quotes a value of two megabytes.
#[seedbed::scenario]
fn wordy(sim: &mut Sim<Asker>) -> Outcome {
    sim.check_eq("brief", "é".repeat(1 << 20), "")
}

#[seedbed::scenario(params(fails = true))]
fn leak(sim: &mut Sim<Asker>) -> Outcome {
    let fails: bool = sim.param("fails")?;
    ask(sim, Flaw::Leaks, true, u32::from(!fails))
}

#[seedbed::test(seeds = 3)]
#[ignore = "red on purpose; `repeats` runs it"]
fn leaks_and_passes(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::Leaks, true, 1)
}

/// Only seed 150 has the leak, which no sample of repeats includes. It can come behind a failure.
#[seedbed::scenario(params(fails_first = false))]
fn rare_open_leak(sim: &mut Sim<Asker>) -> Outcome {
    let fails_first: bool = sim.param("fails_first")?;
    if fails_first {
        let (cy, di) = (sim.start("cy", Flaw::None), sim.start("di", Flaw::None));
        sim.command(cy, sim.view().address(di));
        sim.never("it fails first", event!(_)).during(secs(1))?;
    }
    let flaw = if sim.seed() == 150 { Flaw::LeaksOpenly } else { Flaw::None };
    ask(sim, flaw, true, 1)
}

/// Fails on the toss of a real coin, so that any few attempts may agree by chance.
#[seedbed::scenario]
fn coin(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::None, true, hardware_random() as u32 & 1)
}

/// The leak comes so late that the checkpoints leave thousands of events to search.
#[seedbed::scenario]
fn leak_core(sim: &mut Sim<Asker>) -> Outcome {
    let chatty = [sim.start("cy", Flaw::None), sim.start("di", Flaw::None)];
    (0..10_000).for_each(|_| sim.command(chatty[0], sim.view().address(chatty[1])));
    ask(sim, Flaw::LeaksCore, true, 1)
}

#[seedbed::scenario(wall_limit = millis(50))]
fn impatient(_: &mut Sim<Asker>) -> Outcome {
    loop {
        std::hint::spin_loop();
    }
}

/// No attempt can meet this scenario's own limit.
#[seedbed::scenario(wall_limit = millis(1))]
fn hasty(sim: &mut Sim<Asker>) -> Outcome {
    for step in 0..300_000_000u32 {
        std::hint::black_box(step);
    }
    ask(sim, Flaw::None, false, 1)
}

#[seedbed::scenario]
fn unhurried(sim: &mut Sim<Asker>) -> Outcome {
    hasty(sim)
}

#[seedbed::scenario]
fn hoard(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::Hoards, true, 1)
}

#[seedbed::test(seeds = 300, faults = [duplicate], strategy = dense, fails = "answered-once")]
fn the_planted_race_is_caught(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::CountsDuplicates, true, 1)
}

#[seedbed::test(seeds = 300, faults = [duplicate], strategy = dense)]
#[ignore = "red on purpose; `harness` runs it"]
fn red(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::CountsDuplicates, true, 1)
}

#[seedbed::test(seeds = 5, fails = "answered-once")]
#[ignore = "red on purpose; `harness` runs it"]
fn never_caught(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::None, true, 1)
}

#[seedbed::test(exhaustive, strategy = pct)]
#[ignore = "red on purpose; `harness` runs it"]
fn undecided(sim: &mut Sim<Asker>) -> Outcome {
    ask(sim, Flaw::None, true, 1)
}

#[seedbed::test(seeds = 3, fails = "few answers")]
#[ignore = "red on purpose; `harness` runs it"]
fn misspelt(sim: &mut Sim<Asker>) -> Outcome {
    sim.start("ada", Flaw::None);
    sim.never("few answers", published("anwsers", |&answers: &u32| answers < 2)).during(secs(1))
}

#[seedbed::test(seeds = 3)]
#[ignore = "red on purpose; `harness` runs it"]
fn dies(sim: &mut Sim<Asker>) -> Outcome {
    hoard(sim)
}

/// Its `sometimes` holds in about one seed of eight.
#[seedbed::test(seeds = 100)]
fn lucky(sim: &mut Sim<Asker>) -> Outcome {
    let lucky = sim.dice("luck").bits().is_multiple_of(8);
    sim.sometimes("luck strikes", lucky);
    Ok(())
}

/// No run reaches the `sometimes` in its own code, or the one that it declares for a function that it calls.
#[seedbed::test(seeds = 3, sometimes = ["a helper is called"])]
#[ignore = "red on purpose; `harness` runs it"]
fn untaken(sim: &mut Sim<Asker>) -> Outcome {
    sim.start("ada", Flaw::None);
    if sim.now() > VirtualTime::ZERO {
        sim.sometimes("the branch is taken", true);
        note(sim, goal!("a retry completes"));
        note(sim, goal!("a late reply comes"));
    }
    #[cfg(not(test))]
    sim.sometimes("it is compiled out", true);
    sim.run_for(secs(1))
}

fn note(sim: &mut Sim<Asker>, goal: Goal) {
    sim.sometimes(goal, true);
}

/// Fails at any restart, but has none in its first ten seconds. Then it allows them, or declares one.
#[seedbed::scenario(params(declares = false))]
fn truce(sim: &mut Sim<Asker>) -> Outcome {
    let node = sim.start("cy", Flaw::None);
    for second in 0..600 {
        if second == 10 && sim.param("declares")? {
            let restart = Action::Restart { node, downtime: Some(millis(1)), wiped: false, moved: false };
            sim.declare(sim.now() + secs(5), restart);
        } else if second == 10 {
            sim.allow(Faults::RESTART);
        }
        sim.run_for(secs(1))?;
        sim.check("never restarts", sim.view().boots(node) == 1)?;
    }
    Ok(())
}

/// A pass in which two of the nodes are declared only after a second.
#[seedbed::scenario]
fn latecomers(sim: &mut Sim<Asker>) -> Outcome {
    let ada = sim.start("ada", Flaw::None);
    sim.run_for(secs(1))?;
    let (bob, _) = (sim.start("bob", Flaw::None), sim.start("cy", Flaw::None));
    sim.command(ada, sim.view().address(bob));
    sim.run_for(secs(1))
}

/// Seed 0 fails after some work, and every other is rejected at once.
#[seedbed::scenario]
fn rejects_later_seeds(sim: &mut Sim<Asker>) -> Outcome {
    if sim.seed() > 0 {
        return Err(sim.reject("this seed makes no sense"));
    }
    (0..100_000_000u32).for_each(|step| _ = std::hint::black_box(step));
    sim.check("adds up", false)
}

#[seedbed::scenario(faults = [swap_addresses])]
fn swapped(sim: &mut Sim<Asker>) -> Outcome {
    let (ada, _) = (sim.start("ada", Flaw::None), sim.start("bob", Flaw::None));
    let address = sim.view().address(ada);
    sim.run_for(secs(60))?;
    sim.check("stays put", sim.view().address(ada) == address)
}

/// Every event has a megabyte, and a real coin.
struct Bulky;

impl Node for Bulky {
    type Config = ();
    type Command = ();
    type Event = String;

    fn boot((): &(), cx: &mut Context<String>) -> Self {
        (0..25).for_each(|_| cx.emit(&format!("{}{}", "x".repeat(1 << 20), hardware_random())));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn bulky(sim: &mut Sim<Bulky>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(secs(1))
}

/// The name of its node would be a command for a CI service.
#[seedbed::scenario(faults = [], params(name = "x ##[error]y"))]
fn bossy(sim: &mut Sim<Asker>) -> Outcome {
    let name: String = sim.param("name")?;
    sim.start(&name, Flaw::None);
    ask(sim, Flaw::None, false, 1)
}
