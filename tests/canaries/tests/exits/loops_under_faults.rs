//! Every kind of loop under every fault, with every ending. An endless one never passes, and a brief one always does.

use std::hint::{black_box, spin_loop};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Bottleneck, Impairment, Link, SendError, Signal, Slowness};
use seedbed_format::{Run, Strategy};

use crate::fixture::{run, runner};
use crate::held_up_loops::{Answer, answer_from, leak};

const FAULTS: [&str; 9] =
    ["none", "pause", "long pause", "sleep", "slow inputs", "slow blocks", "skew", "roam", "narrow uplink"];
const ENDINGS: [&str; 7] =
    ["signal", "command", "signal and drain", "command and drain", "timer", "kill", "crash"];

/// When the fault strikes. The ending follows it at once.
const STRIKE: Duration = Duration::from_millis(1600);

unsafe extern "C" {
    /// What code with a point at each block calls there.
    safe fn __sanitizer_cov_trace_pc();
}

static IS_STOPPING: AtomicBool = AtomicBool::new(false);
static LOCK: Mutex<()> = Mutex::new(());

/// One round of a loop. It says whether the loop must go on.
fn round(kind: &str, socket: &UdpSocket, peer: SocketAddr) -> bool {
    __sanitizer_cov_trace_pc();
    match kind {
        "reads the clock" => _ = black_box(Instant::now()),
        "polls" => _ = socket.recv(&mut [0]),
        "takes a lock" => (drop(LOCK.lock()), thread::yield_now()).1,
        "repeats a send" => return socket.send_to(&[0], peer).is_err(),
        "awaits a fault point" => return (thread::yield_now(), seedbed::fault_point!("table is full")).1,
        "computes" => {}
        _ => thread::yield_now(),
    }
    true
}

fn repeat(round: impl Fn() + Send + 'static) {
    thread::spawn(move || {
        loop {
            round()
        }
    });
}

struct Looper;

impl BlockingNode for Looper {
    /// The kind of loop, whether it is endless, the ending, and the peer.
    type Config = (String, bool, String, SocketAddr);
    type Command = ();
    type Event = ();

    fn main((kind, is_endless, ending, peer): Self::Config, link: Link<Blocking<Self>>) {
        let (kind, link) = (leak(kind).as_str(), leak(link));
        let [inbox, socket] = [9000, 0].map(|port| UdpSocket::bind(("0.0.0.0", port)).unwrap());
        socket.set_nonblocking(true).unwrap();
        if kind == "pings" {
            return repeat(move || (_ = socket.send_to(&[0], peer), thread::sleep(millis(10))).1);
        }
        // SAFETY: zeros are the empty set.
        let mut signals = unsafe { std::mem::zeroed() };
        // SAFETY: the set is initialised.
        unsafe {
            libc::sigaddset(&mut signals, libc::SIGTERM);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
        }
        repeat(move || _ = inbox.recv(&mut [0]));
        if kind == "takes a lock" {
            repeat(|| (thread::sleep(millis(5)), LOCK.lock(), thread::sleep(millis(50))).2);
        }
        thread::spawn(move || {
            thread::sleep(millis(10));
            while kind == "spins" && is_endless && !IS_STOPPING.load(SeqCst) {
                spin_loop();
            }
            let brief = if matches!(kind, "reads the clock" | "polls" | "computes") { 20_000 } else { 150 };
            let mut rounds = 0..if is_endless { u64::MAX } else { brief };
            while !IS_STOPPING.load(SeqCst) && round(kind, &socket, peer) {
                match rounds.next() {
                    Some(8000) => link.emit(&()),
                    Some(_) => {}
                    None => break,
                }
            }
            thread::park();
        });
        match ending.split(' ').next() {
            Some("command") => link.blocking_command(),
            Some("timer") => thread::sleep(STRIKE + micros(1)),
            // SAFETY: the set is initialised.
            _ => _ = unsafe { libc::sigwait(&signals, &mut 0) },
        }
        if ending.ends_with("drain") {
            IS_STOPPING.store(true, SeqCst);
            thread::sleep(secs(30));
        }
        std::process::exit(0)
    }
}

fn start(sim: &mut Sim<Blocking<Looper>>, kind: &str, is_endless: bool, ending: &str) -> NodeId {
    sim.allow_exits(None);
    let [ada, bob] = [0, 1].map(|number| sim.view().address(NodeId(number)));
    let node = sim.start("ada", (kind.into(), is_endless, ending.into(), bob));
    sim.start("bob", ("pings".into(), false, String::new(), ada));
    node
}

#[seedbed::scenario(params(kind = "", is_endless = true, fault = "", ending = ""))]
fn loops_under_a_fault(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    let (kind, fault, ending): (String, String, String) =
        (sim.param("kind")?, sim.param("fault")?, sim.param("ending")?);
    let is_endless = sim.param("is_endless")?;
    let ada = start(sim, &kind, is_endless, &ending);
    match kind.as_str() {
        "repeats a send" => sim.impair(ada, Impairment::FailedSends(SendError::NoRoute)),
        "awaits a fault point" => {
            sim.impair(ada, Impairment::FaultPoint(seedbed::FaultPoint::named("table is full")))
        }
        _ => {}
    }
    let slow = |per_input, per_block| Impairment::SlowProcessor(Slowness { per_input, per_block });
    match fault.as_str() {
        "slow inputs" => sim.impair(ada, slow(millis(12), Duration::ZERO)),
        "slow blocks" => sim.impair(ada, slow(millis(1), micros(10))),
        "narrow uplink" => sim.impair(ada, Impairment::Uplink(Bottleneck::new(32_000))),
        _ => {}
    }
    sim.run_for(STRIKE)?;
    match fault.as_str() {
        "pause" | "long pause" => sim.pause(ada),
        "sleep" => sim.suspend(ada),
        "skew" => sim.impair(ada, Impairment::Skew(3_600_000_000_000)),
        "roam" => sim.roam(ada),
        _ => {}
    }
    if sim.view().is_paused(ada) {
        sim.run_for(secs(if fault == "pause" { 2 } else { 30 }))?;
        sim.resume(ada);
    }
    match ending.split(' ').next() {
        Some("signal") => sim.signal(ada, Signal::Terminate),
        Some("command") => sim.command(ada, ()),
        Some("kill") => sim.kill(ada),
        Some("crash") => sim.crash(ada),
        _ => {}
    }
    if matches!(ending.as_str(), "kill" | "crash") {
        return Ok(());
    }
    sim.wait(seedbed::exited(ada)).within(secs(31)).map(drop)
}

fn assert_judged_rightly(kind: &str, faults: &[&str], endings: &[&str]) {
    let cases = faults.iter().flat_map(|fault| endings.iter().map(move |ending| (*fault, *ending)));
    let cases = cases.flat_map(|(fault, ending)| ["true", "false"].map(|it| (fault, ending, it)));
    let mut runner = runner();
    let wrong = (0..).zip(cases).filter(|&(seed, (fault, ending, is_endless))| {
        let parameters = [("kind", kind), ("is_endless", is_endless), ("fault", fault), ("ending", ending)];
        let answer = answer_from(&mut runner, Run { seed, ..run("loops_under_a_fault", &parameters) });
        (answer == Answer::Passes) == (is_endless == "true")
    });
    assert_eq!(Vec::from_iter(wrong), []);
}

macro_rules! rows {
    ($($name:ident: $kind:literal,)*) => {$(
        #[test]
        fn $name() {
            assert_judged_rightly($kind, &FAULTS, &ENDINGS);
        }
    )*};
}

rows! {
    no_fault_hides_a_loop_on_the_clock: "reads the clock",
    no_fault_hides_a_loop_of_yields: "yields",
    no_fault_hides_a_spin: "spins",
    no_fault_hides_a_loop_of_polls: "polls",
    no_fault_hides_a_loop_at_a_lock: "takes a lock",
    no_fault_hides_a_loop_of_failed_sends: "repeats a send",
    no_fault_hides_a_loop_behind_a_fault_point: "awaits a fault point",
}

/// On a fast processor such a loop only yields at the end of each slice.
#[test]
fn slow_blocks_hide_no_loop_without_calls() {
    assert_judged_rightly("computes", &["slow blocks"], &ENDINGS[..5]);
}

#[seedbed::scenario(faults = [preempt, pause, suspend, slow_processor], params(is_endless = true))]
fn loops_under_drawn_faults(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    let is_endless = sim.param("is_endless")?;
    let ada = start(sim, "yields", is_endless, "signal");
    if is_endless {
        sim.wait(event!(())).within(secs(60))?;
    }
    sim.run_for(secs(3))?;
    sim.signal(ada, Signal::Terminate);
    sim.wait(seedbed::exited(ada)).within(secs(60)).map(drop)
}

#[test]
fn no_drawn_fault_hides_a_loop() {
    let cases = (0..60).flat_map(|seed| [(seed, "true"), (seed, "false")]);
    let mut runner = runner();
    let wrong = cases.filter(|&(seed, is_endless)| {
        let run = run("loops_under_drawn_faults", &[("is_endless", is_endless)]);
        let answer = answer_from(&mut runner, Run { seed, strategy: Strategy::Dense, ..run });
        (answer == Answer::Passes) == (is_endless == "true")
    });
    assert_eq!(Vec::from_iter(wrong), []);
}

/// At a command its only thread does a job that takes so many seconds on a slow processor. Or it makes many calls, and then sends as
/// fast as its link lets it.
struct Worker;

impl BlockingNode for Worker {
    type Config = SocketAddr;
    type Command = (String, u64);
    type Event = ();

    fn main(peer: SocketAddr, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind("0.0.0.0:9000").unwrap();
        let ((job, seconds), start) = (link.blocking_command(), Instant::now());
        match job.as_str() {
            "watches the clock" => {
                while start.elapsed() < secs(seconds) {
                    __sanitizer_cov_trace_pc();
                }
            }
            "computes" => {
                (0..40).for_each(|_| thread::yield_now());
                (0..seconds * 100_000).for_each(|_| __sanitizer_cov_trace_pc());
            }
            _ => {
                (0..20_000).for_each(|_| _ = black_box(Instant::now()));
                while socket.send_to(&[0; 1200], peer).is_ok() {}
            }
        }
        link.blocking_command();
    }
}

fn works(sim: &mut Sim<Blocking<Worker>>, impairment: Impairment, job: &str, seconds: u64) -> Outcome {
    let address = sim.view().address(sim.next_node());
    let [_, bob] = ["ada", "bob"].map(|name| sim.start(name, address));
    sim.impair(bob, impairment);
    sim.command(bob, (job.into(), seconds));
    sim.run_for(secs(seconds + 1))
}

const SLOW_BLOCKS: Impairment =
    Impairment::SlowProcessor(Slowness { per_input: Duration::ZERO, per_block: Duration::from_micros(10) });

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn slow_blocks_hide_no_busy_wait(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    works(sim, SLOW_BLOCKS, "watches the clock", 11)
}

#[seedbed::test(seeds = 1)]
fn a_long_job_without_calls_is_no_runaway(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    works(sim, SLOW_BLOCKS, "computes", 15)
}

#[seedbed::test(seeds = 1)]
fn a_sender_that_its_link_paces_is_in_no_loop(sim: &mut Sim<Blocking<Worker>>) -> Outcome {
    works(sim, Impairment::Uplink(Bottleneck { rate: 32_000, queue: 1_500_000 }), "sends", 2)
}
