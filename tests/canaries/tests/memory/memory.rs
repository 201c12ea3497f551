//! Every boot is a fresh process: it inherits nothing, a crash frees it, and its addresses are its own.

use std::cell::Cell;
use std::collections::{BTreeSet, HashSet};
use std::hash::BuildHasher;
use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::Mutex;

use rand::TryRng;
use seedbed::prelude::*;
use seedbed::{Launch, Link, Tokio, TokioNode, VirtualTime};
use seedbed_format::{Conclusion, Run};
use serde::{Deserialize, Serialize};

use crate::fixture::{attempt, events, in_shell, run, runner, runner_with};

const MIB: usize = 1 << 20;

/// Something that a [`Prober`] does, and reports on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Probe {
    /// Reads and then changes each kind of state that belongs to a process.
    ProcessState,
    /// Reports all that crates derive from addresses, clocks and ids.
    Seeds,
    /// Holds a MiB on the heap and another in a mapping.
    Hoard,
    /// Allocates and frees a MiB.
    Churn,
    /// Takes 3 MiB in small zeroed blocks, fills them, and reports how many were not zero.
    Fill,
}

static LIST: Mutex<Vec<u64>> = Mutex::new(Vec::new());

thread_local! {
    static COUNT: Cell<u64> = const { Cell::new(0) };
}

fn process_state() -> Vec<String> {
    LIST.lock().unwrap().push(1);
    let variables = (std::env::var("MARK"), std::env::vars().count());
    // SAFETY: the process has one thread, and the strings are terminated.
    let of_the_c_library = unsafe {
        std::env::set_var("MARK", "set");
        libc::putenv(c"PUT=1".as_ptr().cast_mut());
        (libc::rand(), libc::lrand48(), libc::__errno_location().replace(libc::EDOM) == libc::EDOM)
    };
    let counts = (LIST.lock().unwrap().len(), COUNT.replace(COUNT.get() + 1));
    vec![format!("{counts:?} {variables:?} {of_the_c_library:?} {}", std::env::vars().count())]
}

fn map(length: usize) -> *mut u8 {
    let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the kernel chooses the address.
    let start = unsafe { libc::mmap(std::ptr::null_mut(), length, access, flags, -1, 0) };
    assert_ne!(start, libc::MAP_FAILED);
    start.cast()
}

/// One entry for each source of variety.
pub fn seeds() -> Vec<String> {
    seeds_with(Box::leak(Box::new(0u8)))
}

/// The same with a block of the caller's, so that it keeps no memory.
pub fn seeds_with(block: &u8) -> Vec<String> {
    fn order<S: BuildHasher + Default>() -> String {
        format!("{:?}", HashSet::<u8, S>::from_iter(0..32))
    }
    let block = black_box(block);
    vec![
        order::<std::hash::RandomState>(),
        order::<ahash::RandomState>(),
        order::<foldhash::fast::RandomState>(),
        order::<foldhash01::fast::RandomState>(),
        format!("{:p}", &raw const *block),
        format!("{:p}", &raw const block),
        rand::rngs::SysRng.try_next_u64().unwrap().to_string(),
    ]
}

impl Probe {
    fn run(self) -> Vec<String> {
        match self {
            Self::ProcessState => return process_state(),
            Self::Seeds => return [seeds(), vec![fastrand::u64(..).to_string()]].concat(),
            Self::Hoard => {
                black_box(vec![1u8; MIB].leak());
                // SAFETY: the mapping is this long.
                unsafe { map(MIB).write_bytes(1, MIB) };
            }
            Self::Fill => {
                let blocks = (0..3 << 10).map(|_| black_box(vec![0u8; 1 << 10].leak()));
                let dirty = blocks.filter_map(|block| {
                    let dirt = block.iter().copied().find(|&byte| byte != 0);
                    block.fill(1);
                    dirt
                });
                return vec![dirty.count().to_string()];
            }
            Self::Churn => {
                black_box(vec![1u8; MIB]);
                // SAFETY: nothing else knows the mapping.
                assert_eq!(unsafe { libc::munmap(map(MIB).cast(), MIB) }, 0);
            }
        }
        Vec::new()
    }
}

/// Runs its probe at each boot, and any probe that it is sent.
struct Prober;

impl Node for Prober {
    type Config = Probe;
    type Command = Probe;
    type Event = Vec<String>;

    fn boot(probe: &Probe, cx: &mut Context<Vec<String>>) -> Self {
        cx.emit(&probe.run());
        Self
    }

    fn on_command(&mut self, cx: &mut Context<Vec<String>>, probe: Probe) {
        cx.emit(&probe.run());
    }

    fn on_datagram(&mut self, _: &mut Context<Vec<String>>, _: SocketAddr, _: &[u8]) {}
}

impl TokioNode for Prober {
    type Config = Probe;
    type Command = Probe;
    type Event = Vec<String>;

    async fn run(probe: Probe, link: Link<Self>) {
        link.emit(&probe.run());
    }
}

fn report_of<L: Launch<Event = Vec<String>>>(sim: &mut Sim<L>, node: NodeId) -> Outcome<Vec<String>> {
    Ok(sim.wait(event!(_).on(node)).within(secs(1))?.event)
}

/// The reports of two boots each of two plain nodes and two tokio nodes.
fn reports(sim: &mut Sim<Prober>, probe: Probe) -> Outcome<Vec<Vec<String>>> {
    let starts = [Sim::start, Sim::start, Sim::start_as::<Tokio<Prober>>, Sim::start_as::<Tokio<Prober>>];
    let mut reports = Vec::new();
    for (start, name) in starts.into_iter().zip(["ada", "bob", "cy", "dee"]) {
        let node = start(sim, name, probe);
        reports.push(report_of(sim, node)?);
        sim.restart(node);
        reports.push(report_of(sim, node)?);
    }
    Ok(reports)
}

#[seedbed::test(seeds = 2)]
fn no_state_passes_between_boots_nodes_and_the_scenario(sim: &mut Sim<Prober>) -> Outcome {
    let fresh = process_state();
    let expected = "(1, 0) (Err(NotPresent), 0) (1804289383, 0, false) 2";
    sim.check_eq("the scenario starts as a process does", fresh[0].as_str(), expected)?;
    for report in reports(sim, Probe::ProcessState)? {
        sim.check_eq("so does each boot", &report, &fresh)?;
    }
    let again = process_state().remove(0);
    sim.check("the scenario keeps its own", again.starts_with(r#"(2, 1) (Ok("set"), 2) (846930886, "#))
}

#[seedbed::test(seeds = 2)]
fn a_boot_finds_nothing_of_an_earlier_one_in_its_heap(sim: &mut Sim<Prober>) -> Outcome {
    for report in reports(sim, Probe::Fill)? {
        sim.check_eq("every new block is zero", report[0].as_str(), "0")?;
    }
    Ok(())
}

#[seedbed::test(seeds = 5)]
fn what_crates_seed_themselves_from_differs_by_node_and_boot(sim: &mut Sim<Prober>) -> Outcome {
    let reports = reports(sim, Probe::Seeds)?;
    for source in 0..reports[0].len() {
        let distinct = BTreeSet::from_iter(reports.iter().map(|report| &report[source]));
        sim.check_eq("no two boots agree", (source, distinct.len()), (source, reports.len()))?;
    }
    Ok(())
}

/// Cy boots and reports last. Ada and the scenario, before that, may be busy.
#[seedbed::scenario(params(busy = false))]
fn neighbours(sim: &mut Sim<Prober>) -> Outcome {
    let ada = sim.start("ada", Probe::Churn);
    if sim.param("busy")? {
        seeds();
        for probe in [Probe::Seeds, Probe::Hoard, Probe::ProcessState] {
            sim.command(ada, probe);
        }
    }
    sim.run_until(VirtualTime::ZERO + secs(1))?;
    let cy = sim.start("cy", Probe::Seeds);
    report_of(sim, cy).map(drop)
}

#[test]
fn a_nodes_seeds_depend_on_the_run_and_not_on_its_neighbours() {
    let mut runner = runner();
    let mut last_report = |busy, seed| {
        events(&mut runner, &Run { seed, ..run("neighbours", &[("busy", busy)]) }).1.pop().unwrap()
    };
    assert_eq!(last_report("false", 1), last_report("true", 1));
    let [one, other] = [1, 2].map(|seed| last_report("false", seed));
    assert!(
        one.split("\", \"").zip(other.split("\", \"")).all(|(one, other)| one != other),
        "{one}\n{other}"
    );
}

#[seedbed::scenario]
fn restarts(sim: &mut Sim<Prober>) -> Outcome {
    let node = sim.start("ada", Probe::Hoard);
    for _ in 0..1000 {
        report_of(sim, node)?;
        sim.restart(node);
    }
    Ok(())
}

#[test]
fn a_crash_frees_the_heap_and_the_mappings() {
    let mut runner = runner_with(|options| options.memory_limit = 8 * MIB as u64);
    assert_eq!(attempt(&mut runner, &run("restarts", &[])).conclusion, Conclusion::Passed);
}

#[seedbed::test(seeds = 1)]
fn live_bytes_count_what_is_held_and_not_what_was_freed(sim: &mut Sim<Prober>) -> Outcome {
    let node = sim.start("ada", Probe::Churn);
    report_of(sim, node)?;
    let before = sim.live_bytes(node);
    sim.check("what was freed is not counted", before < 64 << 10)?;
    sim.command(node, Probe::Hoard);
    report_of(sim, node)?;
    sim.check_eq("what is held is", (sim.live_bytes(node) - before) / MIB, 2)?;
    sim.crash(node);
    sim.check_eq("a node that is down has none", sim.live_bytes(node), 0)
}

#[test]
fn the_kernels_layout_of_the_address_space_changes_nothing() {
    let (run, mut usual) = (run("neighbours", &[]), runner());
    for script in [r#"ulimit -s "$(ulimit -Hs)" && exec "$@""#, r#"exec setarch -L "$@""#] {
        let ending = attempt(&mut runner_with(|options| options.wrapper = in_shell(script)), &run);
        assert_eq!(ending.conclusion, Conclusion::Passed, "{script}");
        assert!(!usual.withheld().is_empty() || ending == attempt(&mut usual, &run), "{script}");

        let mut ordinary_tests = std::process::Command::new("sh");
        ordinary_tests.args(&in_shell(script)[1..]).arg(std::env::current_exe().unwrap()).arg("--list");
        assert!(ordinary_tests.output().unwrap().status.success(), "{script}");
    }
}
