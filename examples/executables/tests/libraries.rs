//! A Rust node that is linked with shared libraries of C and C++.

use std::arch::x86_64::__cpuid_count;
use std::ffi::{CStr, CString, c_char, c_void};
use std::net::SocketAddr;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::{Attempt, Choices, Conclusion, Run};
use seedbed_runner::{Build, Options, Runner};

unsafe extern "C" {
    safe fn first() -> i32;
    safe fn next_number() -> i32;
    safe fn is_hooked_once() -> bool;
    safe fn ask_worker(number: i32);
    safe fn workers_answer() -> i32;
    safe fn failed_habits() -> *const c_char;
    safe fn send_from_library() -> bool;
    safe fn count_in_a_file() -> i32;
    fn allocate(way: i32, text: *const c_char) -> *mut c_void;
    safe fn bytes_in_use() -> usize;
    safe fn ask_processor(answers: &mut [u32; 3]);
}

struct Counter;

impl Node for Counter {
    type Config = ();
    type Command = ();
    type Event = [i32; 2];

    fn boot((): &(), _: &mut Context<[i32; 2]>) -> Self {
        Self
    }

    fn on_command(&mut self, cx: &mut Context<[i32; 2]>, (): ()) {
        cx.emit(&[first(), next_number()]);
    }

    fn on_datagram(&mut self, _: &mut Context<[i32; 2]>, _: SocketAddr, _: &[u8]) {}
}

fn counts(sim: &mut Sim<Counter>, node: NodeId, expected: i32) -> Outcome {
    sim.command(node, ());
    let numbers = sim.wait(event!(_).on(node)).within(secs(1))?.event;
    sim.check_eq("the count is the boot's own", numbers, [10, expected])
}

#[seedbed::test(seeds = 2)]
fn every_boot_constructs_statics_of_its_own(sim: &mut Sim<Counter>) -> Outcome {
    sim.check_eq("so has the scenario", next_number(), 11)?;
    let (ada, bob) = (sim.start("ada", ()), sim.start("bob", ()));
    counts(sim, ada, 11)?;
    counts(sim, bob, 11)?;
    counts(sim, ada, 112)?;
    sim.restart(ada);
    counts(sim, ada, 11)?;
    counts(sim, bob, 112)
}

/// Uses the library's thread. As a plain node it does so only if its configuration says so, and does not wait.
struct Asker;

impl BlockingNode for Asker {
    type Config = bool;
    type Command = ();
    type Event = bool;

    fn main(_: bool, link: Link<Blocking<Self>>) {
        ask_worker(21);
        link.emit(&(is_hooked_once() && workers_answer() == 42));
        link.blocking_command();
    }
}

impl Node for Asker {
    type Config = bool;
    type Command = ();
    type Event = bool;

    fn boot(&asks: &bool, cx: &mut Context<bool>) -> Self {
        if asks {
            ask_worker(21);
        }
        cx.emit(&is_hooked_once());
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<bool>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 3, params(asks = false))]
fn constructors_may_start_threads_and_hook_the_runtime(sim: &mut Sim<Asker>) -> Outcome {
    sim.check("the scenario has its own hook", is_hooked_once())?;
    let asks = sim.param("asks")?;
    for (start, name) in [Sim::start_as::<Blocking<Asker>>, Sim::start].into_iter().zip(["ada", "bob"]) {
        let node = start(sim, name, asks);
        sim.wait(event!(true).on(node)).within(secs(1))?;
        sim.restart(node);
        sim.wait(event!(true).on(node)).within(secs(1))?;
    }
    Ok(())
}

fn conclusion(options: Options, scenario: &str, parameter: (&str, &str)) -> Conclusion {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    let parameters = [(parameter.0.into(), parameter.1.into())].into_iter().collect();
    let run = Run { scenario: scenario.into(), parameters, strategy: Default::default(), seed: 1 };
    let mut runner = Runner::start(&build, options).unwrap();
    let ending = runner.attempt(&Attempt::new(run, Choices::Strategy), drop);
    ending.map_or_else(|error| Conclusion::Unfinished(error.to_string()), |ending| ending.conclusion)
}

#[test]
fn a_plain_node_may_not_give_work_to_a_constructors_thread() {
    let scenario = "constructors_may_start_threads_and_hook_the_runtime";
    let conclusion = conclusion(Options::default(), scenario, ("asks", "true"));
    assert_eq!(conclusion.failure().unwrap().cause, "a node woke a thread");
}

fn habits() -> String {
    // SAFETY: the library keeps the string.
    unsafe { CStr::from_ptr(failed_habits()) }.to_string_lossy().into()
}

const LEAKED: usize = 64_000;
const WAYS: i32 = 7;

/// Whether `mallinfo2` counts what the library allocates in this way, for as long as that is not freed.
fn is_counted(way: i32) -> bool {
    let text = CString::new(vec![b'x'; LEAKED]).unwrap();
    // SAFETY: the block is freed once.
    let (before, during, after) = unsafe {
        let (before, block, during) = (bytes_in_use(), allocate(way, text.as_ptr()), bytes_in_use());
        libc::free(block);
        (before, during, bytes_in_use())
    };
    during >= before + LEAKED && after < before + LEAKED / 2
}

/// Does what its configuration names, and reports what went wrong.
struct User;

impl User {
    fn act(deed: &str) -> String {
        let is_right = match deed {
            "count" => count_in_a_file() == 1,
            "send" => send_from_library(),
            "mallinfo" => (0..WAYS).all(is_counted),
            // SAFETY: it is a C string.
            "leak" => !unsafe { allocate(0, CString::new([b'x'; LEAKED]).unwrap().as_ptr()) }.is_null(),
            _ => true,
        };
        habits() + if is_right { "" } else { deed }
    }
}

impl BlockingNode for User {
    type Config = String;
    type Command = ();
    type Event = String;

    fn main(deed: String, link: Link<Blocking<Self>>) {
        link.emit(&Self::act(&deed));
        link.blocking_command();
    }
}

impl Node for User {
    type Config = String;
    type Command = ();
    type Event = String;

    fn boot(deed: &String, cx: &mut Context<String>) -> Self {
        cx.emit(&Self::act(deed));
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::test(seeds = 2, params(deed = "count"))]
fn constructors_work_in_every_process(sim: &mut Sim<User>) -> Outcome {
    let (deed, start): (String, _) = (sim.param("deed")?, Instant::now());
    sim.check_eq("in the scenario", habits(), String::new())?;
    if deed == "count-in-the-scenario" {
        count_in_a_file();
    } else if deed == "miss-a-wait" {
        sim.start("ada", deed);
        return sim.wait(event!(_).times(2)).within(secs(1)).map(drop);
    }
    for (start, name) in [Sim::start_as::<Blocking<User>>, Sim::start].into_iter().zip(["ada", "bob"]) {
        let node = start(sim, name, deed.clone());
        for _ in 0..2 {
            let wrong = sim.wait(event!(_).on(node)).within(secs(1))?.event;
            sim.check_eq("in a node", wrong, String::new())?;
            sim.restart(node);
        }
    }
    sim.check_eq("the scenario's clock keeps the run's time", start.elapsed(), sim.now().elapsed())
}

fn after(deed: &str) -> Conclusion {
    conclusion(Options::default(), "constructors_work_in_every_process", ("deed", deed))
}

#[test]
fn a_process_may_not_use_what_its_constructors_could_only_seem_to_get() {
    let Conclusion::Unfinished(why) = after("count-in-the-scenario") else { panic!("it concluded") };
    assert!(why.contains("needy.c.so") && why.contains("aborted"), "{why}");
    let failure = after("send").failure().cloned().unwrap();
    assert_eq!((failure.cause.as_str(), failure.nodes), ("a node opened a real socket", vec![NodeId(1)]));
}

#[test]
fn a_wait_may_be_missed_beside_a_constructors_thread() {
    assert_eq!(after("miss-a-wait").failure().unwrap().cause, "the deadline passed");
}

#[test]
fn mallinfo_counts_what_libraries_allocate() {
    assert_eq!(after("mallinfo"), Conclusion::Passed);
}

#[seedbed::test(seeds = 1)]
fn what_a_library_allocates_counts_as_its_nodes(sim: &mut Sim<User>) -> Outcome {
    let (ada, bob) = (sim.start("ada", "leak".into()), sim.start("bob", "none".into()));
    sim.run_for(secs(1))?;
    sim.check("the leak shows", sim.live_bytes(ada) >= sim.live_bytes(bob) + LEAKED)
}

/// Reports a library's random number, and whether the library finds the features that the executable does.
struct Drawer;

impl BlockingNode for Drawer {
    type Config = ();
    type Command = ();
    type Event = (u32, bool);

    fn main((): (), link: Link<Blocking<Self>>) {
        let mut answers = [0; 3];
        ask_processor(&mut answers);
        link.emit(&(answers[0], answers[1..] == [__cpuid_count(1, 0).ecx, __cpuid_count(7, 0).ebx]));
        link.blocking_command();
    }
}

/// The first pass is repeated, and is `diverged` if its number then differs.
#[seedbed::test(seeds = 2)]
fn a_library_finds_the_simulated_processor(sim: &mut Sim<Blocking<Drawer>>) -> Outcome {
    sim.start("ada", ());
    sim.wait(event!((_, true))).within(secs(1)).map(drop)
}
