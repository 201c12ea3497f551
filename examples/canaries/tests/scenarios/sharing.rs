//! Functions that are declared pure are computed once for all nodes, and nobody can tell.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashSet};
use std::hint::black_box;
use std::mem::transmute;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex, OnceLock};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::RunOutcome::{Fail, Inconclusive, Pass};
use seedbed_format::{Conclusion, Evidence, Plan, Seeds, Series, Which};
use seedbed_runner::{Build, Jobs, Options};

use crate::fixture::{events, run, runner, runner_with};
use crate::memory::{seeds, seeds_with};

/// Makes maps, allocates, draws entropy and prints, which shows how often it runs.
#[inline(never)]
fn weigh(text: &str, factor: u64) -> u64 {
    eprintln!("weighing");
    assert!(factor > 0, "the factor is zero");
    black_box(seeds_with(Box::new(0).as_ref()));
    text.chars().count() as u64 * factor
}

/// How many calls a boot has made. A rehearsal takes it for a constant, since it lies in a prepared table.
static CALLS: LazyLock<Box<AtomicU64>> = LazyLock::new(Box::default);

/// It is not pure.
#[inline(never)]
fn count() -> u64 {
    CALLS.load(Ordering::Relaxed)
}

/// Passes for pure in the first comparison, since its result changes only at the third call.
#[inline(never)]
fn count_slowly() -> u64 {
    CALLS.load(Ordering::Relaxed) / 2
}

#[inline(never)]
fn label(number: u32) -> &'static str {
    format!("peer-{number}").leak()
}

#[inline(never)]
fn ratio(part: u32, whole: u32) -> f64 {
    f64::from(part) / f64::from(whole)
}

seedbed::share!(label => fn(number: u32) -> &'static str);
seedbed::share!(ratio => fn(part: u32, whole: u32) -> f64);
seedbed::share!(weigh => fn(text: &str, factor: u64) -> u64);
seedbed::share!(count => fn() -> u64, prepare = || _ = LazyLock::force(&CALLS));
seedbed::share!(count_slowly => fn() -> u64, prepare = || _ = LazyLock::force(&CALLS));

/// Calls the function that its configuration names three times, and reports the results and its own addresses.
struct Caller;

impl Node for Caller {
    type Config = String;
    type Command = ();
    type Event = Vec<String>;

    fn boot(function: &String, cx: &mut Context<Vec<String>>) -> Self {
        let call = |factor: u64| match function.as_str() {
            "weigh" => weigh(black_box("four"), black_box(factor)),
            "panic" => weigh(black_box("four"), black_box(factor - 1)),
            "count" => count(),
            _ => count_slowly(),
        };
        let results = [1, 2, 1].map(|factor| (call(factor), CALLS.fetch_add(1, Ordering::Relaxed)).0);
        cx.emit(&vec![format!("{results:?}")]);
        cx.emit(&seeds());
        assert!(ratio(black_box(0), black_box(0)).is_nan() && label(black_box(7)) == "peer-7");
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Vec<String>>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(function = "weigh", nodes = 2, fails = false))]
fn callers(sim: &mut Sim<Caller>) -> Outcome {
    let (function, nodes, fails): (String, u32, bool) =
        (sim.param("function")?, sim.param("nodes")?, sim.param("fails")?);
    (0..nodes).for_each(|number| _ = sim.start(&format!("node{number}"), function.clone()));
    sim.run_for(secs(1))?;
    sim.check("it fails on purpose", !fails)
}

#[test]
fn sharing_changes_no_result_address_or_evidence() {
    for fails in ["false", "true"] {
        let [on, off] =
            [run("callers", &[("fails", fails)]), run("callers", &[("fails", fails), ("sharing", "false")])];
        let mut runner = runner();
        let [(shared, reports), (unshared, _)] = [&on, &off].map(|run| events(&mut runner, run));
        assert!(reports[0].contains("[4, 8, 4]") && reports[2].contains("[4, 8, 4]"), "{reports:?}");
        assert_eq!(shared.log_hash, unshared.log_hash);
        assert_eq!(runner.run(&on).unwrap().trace.evidence, runner.run(&off).unwrap().trace.evidence);
    }
}

#[test]
fn a_function_runs_once_for_each_input_and_once_more_to_check_its_hook() {
    let calls = |sharing| {
        let mut runner = runner();
        let mut trace = runner.run(&run("callers", &[])).unwrap().trace;
        trace.run = run("callers", &[("sharing", sharing)]);
        runner.replay(&trace, Which::Original).unwrap().output.matches("weighing").count()
    };
    assert_eq!(["true", "false"].map(calls), [3, 6]);
}

#[test]
fn a_panic_in_a_shared_function_is_the_nodes_failure() {
    let verdict = runner().run(&run("callers", &[("function", "panic")])).unwrap().verdict;
    assert_eq!(verdict.outcome, Fail);
}

#[test]
fn a_hook_notices_that_its_function_is_not_pure() {
    let judged = runner().run(&run("callers", &[("function", "count")])).unwrap();
    assert_eq!(judged.verdict.outcome, Inconclusive);
    assert!(judged.unfinished[0].contains("`count`"), "{:?}", judged.unfinished);
}

#[test]
fn a_failure_is_repeated_without_sharing() {
    let judged = runner().run(&run("slow_counter", &[("fails", "true")])).unwrap();
    assert_eq!(judged.verdict.outcome, Inconclusive);
    assert!(judged.unfinished.iter().all(|why| blames_sharing(why) && why.contains("`it fails on purpose`")));
}

fn blames_sharing(reason: &str) -> bool {
    reason.contains("`count_slowly`") && reason.contains("`sharing=false`")
}

#[test]
fn a_run_without_sharing_is_replayed_and_audited_without_it() {
    let mut runner = runner();
    for fails in ["false", "true"] {
        let trace =
            runner.run(&run("slow_counter", &[("fails", fails), ("sharing", "false")])).unwrap().trace;
        assert!(runner.replay(&trace, Which::Original).unwrap().divergence.is_none());
        assert!(runner.audit(&trace).unwrap().is_none());
    }
}

/// Fails only if the node is there, so that shrinking keeps it.
#[seedbed::scenario(params(fails = false))]
fn slow_counter(sim: &mut Sim<Caller>) -> Outcome {
    let fails: bool = sim.param("fails")?;
    let node = sim.start("ada", "count_slowly".into());
    sim.run_for(secs(1))?;
    sim.check("it fails on purpose", !(fails && sim.view().is_up(node)))
}

#[test]
fn a_short_pass_is_repeated_without_sharing() {
    let build = Build::open(&std::env::current_exe().unwrap()).unwrap();
    for (scenario, expected) in [("callers", Pass), ("slow_counter", Inconclusive)] {
        let plan = Plan::new(vec![Series::new(scenario, Seeds::only(1))]).unwrap();
        let judge = |_, judged: seedbed_runner::JudgedRun| {
            assert_eq!(judged.verdict.outcome, expected);
            if let Evidence::Inconclusive(reasons) = &judged.trace.evidence {
                assert!(blames_sharing(&reasons[0]), "{reasons:?}");
            }
            Ok::<_, seedbed_runner::Error>(())
        };
        Jobs::new(NonZeroUsize::new(2).unwrap()).execute(&build, &Options::default(), &plan, judge).unwrap();
    }
}

#[test]
fn an_audit_repeats_a_short_pass_without_sharing() {
    let mut runner = runner();
    for (scenario, differs) in [("callers", false), ("slow_counter", true)] {
        let trace = runner.run(&run(scenario, &[])).unwrap().trace;
        assert_eq!(trace.outcome(), Pass);
        match runner.audit(&trace) {
            Ok(dispute) => assert!(dispute.is_none() && !differs),
            Err(error) => assert!(blames_sharing(&error.to_string()) && differs, "{error}"),
        }
    }
}

/// The same, with enough events and work that it is no short pass.
#[seedbed::scenario]
fn long_slow_counter(sim: &mut Sim<Caller>) -> Outcome {
    let node = sim.start("ada", "count_slowly".into());
    (0..60_000).for_each(|_| sim.command(node, ()));
    (0..1_000_000_000_u64).for_each(|step| _ = black_box(step));
    sim.run_for(secs(1))
}

#[test]
fn an_audit_repeats_a_long_pass_without_sharing_if_it_is_asked_to() {
    let mut runner = runner();
    let trace = runner.run(&run("long_slow_counter", &[])).unwrap().trace;
    assert!(blames_sharing(&runner.audit_unshared(&trace, true).unwrap_err().to_string()));
}

/// Is idle for most of its time, and then has a million events. Its first node and its last call these functions.
#[seedbed::scenario(params(first = "weigh", last = "weigh"))]
fn late_and_long(sim: &mut Sim<Caller>) -> Outcome {
    sim.run_for(secs(200))?;
    let (first, last) = (sim.param("first")?, sim.param("last")?);
    let node = sim.start("ada", first);
    for _ in 0..100 {
        (0..10_000).for_each(|_| sim.command(node, ()));
        sim.run_for(secs(2))?;
    }
    sim.start("bob", last);
    sim.run_for(secs(1))
}

#[test]
fn all_of_a_very_long_pass_is_repeated_without_sharing() {
    let mut runner = runner();
    let mut audit = |impure| {
        let trace = runner.run(&run("late_and_long", &[(impure, "count_slowly")])).unwrap().trace;
        runner.audit_unshared(&trace, true)
    };
    assert!(blames_sharing(&audit("first").unwrap_err().to_string()));
    assert!(blames_sharing(&audit("last").unwrap_err().to_string()));
}

#[test]
fn a_hook_that_no_run_calls_is_named() {
    let uncalled = seedbed_runner::Uncalled::default();
    let mut runner = runner_with(|options| options.uncalled = uncalled.clone());
    events(&mut runner, &run("callers", &[]));
    events(&mut runner, &run("slow_counter", &[]));
    events(&mut runner, &run("readers", &[]));
    events(&mut runner, &run("fillers", &[("steps", "ce1")]));
    events(&mut runner, &run("keepers", &[]));
    events(&mut runner, &run("keepers", &[("prepared", "true")]));
    events(&mut runner, &run("early_readers", &[]));
    events(&mut runner, &run("changers", &[("way", "4")]));
    for case in ["0", "locked", "cells", "addresses", "argument"] {
        events(&mut runner, &run("table_users", &[("case", case)]));
    }
    let warnings = uncalled.warnings();
    let named = |words| {
        let warnings = warnings.iter().filter(|warning| str::contains(warning, words));
        Vec::from_iter(warnings.map(|warning| warning.split('`').nth(1).unwrap()))
    };
    assert_eq!(named("no call reached"), ["count"]);
    let unshareable =
        "cost keep label look_up read_cell read_own_table reduce shared_entry shared_row verify";
    assert_eq!(named("was not shared").join(" "), unshareable);
    assert_eq!(warnings.len(), 1 + named("was not shared").len(), "{warnings:?}");
}

/// Each node also gets a NaN, and a reference to memory that an earlier call has leaked.
#[seedbed::test(seeds = 1)]
fn a_shared_result_outlives_the_node_that_computed_it(sim: &mut Sim<Caller>) -> Outcome {
    for name in ["ada", "bob", "cy", "dee"] {
        let node = sim.start(name, "weigh".into());
        sim.wait(event!(_)).within(millis(1))?;
        sim.run_for(millis(1))?;
        sim.crash(node);
    }
    Ok(())
}

/// The memory that it is made in is freed again.
static WEIGHTS: LazyLock<[u8; 1 << 12]> = LazyLock::new(|| black_box(vec![1; 1 << 12]).try_into().unwrap());

/// Reads the table only for some keys.
#[inline(never)]
fn look_up(key: u8) -> u8 {
    if key < 16 { WEIGHTS[usize::from(key)] } else { 0 }
}

/// Never reads its second argument, for which the compiler may pass anything.
#[inline(never)]
fn double(number: u64, _: &[u8]) -> u64 {
    black_box(number) * 2
}

seedbed::share!(look_up => fn(key: u8) -> u8);
seedbed::share!(double => fn(number: u64, unread: &[u8]) -> u64);

/// Looks up the keys of its configuration, reads the table itself, and reports its own addresses.
struct Reader;

impl Node for Reader {
    type Config = Vec<u8>;
    type Command = ();
    type Event = Vec<String>;

    fn boot(keys: &Vec<u8>, cx: &mut Context<Vec<String>>) -> Self {
        keys.iter().for_each(|&key| _ = black_box(look_up(key)));
        black_box(WEIGHTS[0]);
        cx.emit(&seeds());
        // SAFETY: a slice is passed as these two words, and the function reads neither.
        let double: fn(u64, usize, usize) -> u64 = unsafe { transmute(black_box(double as *const ())) };
        assert_eq!([double(2, 1 << 46, 8), double(2, 8, usize::MAX / 2)], [4, 4]);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Vec<String>>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn readers(sim: &mut Sim<Reader>) -> Outcome {
    for (number, keys) in [vec![99, 1, 2], vec![1], vec![99, 2], vec![99], vec![1]].into_iter().enumerate() {
        sim.start(&format!("node{number}"), keys);
        sim.run_for(secs(1))?;
    }
    Ok(())
}

#[test]
fn neither_a_lazy_table_nor_garbage_for_an_unread_argument_makes_sharing_show() {
    let [on, off] =
        ["true", "false"].map(|is_on| events(&mut runner(), &run("readers", &[("sharing", is_on)])));
    assert_eq!((on.0.conclusion, on.1), (Conclusion::Passed, off.1));
}

static COSTS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![1; 100]);
static ENTRIES: LazyLock<Vec<OnceLock<Vec<u8>>>> = LazyLock::new(|| vec![OnceLock::new(); 2]);

fn entry(key: usize) -> u8 {
    ENTRIES[key].get_or_init(|| vec![1; 100])[0]
}

#[inline(never)]
fn cost(key: usize) -> u8 {
    if key < 100 { COSTS[key] } else { 0 }
}

#[inline(never)]
fn shared_entry(key: usize) -> u8 {
    black_box(entry(key))
}

/// A memo whose entries keep no block of their own.
fn row(key: u8) -> usize {
    static ROWS: Mutex<BTreeMap<u8, usize>> = Mutex::new(BTreeMap::new());
    *ROWS.lock().unwrap().entry(key).or_insert_with(|| black_box(HashSet::<u8>::from_iter(0..=key)).len())
}

#[inline(never)]
fn shared_row(key: u8) -> usize {
    black_box(row(key))
}

seedbed::share!(shared_row => fn(key: u8) -> usize);
seedbed::share!(cost => fn(key: usize) -> u8);
seedbed::share!(shared_entry => fn(key: usize) -> u8);

/// For each letter of its configuration, calls a shared function or reads that function's table. Then it reports its own addresses.
struct Filler;

impl Node for Filler {
    type Config = String;
    type Command = ();
    type Event = Vec<String>;

    fn boot(steps: &String, cx: &mut Context<Vec<String>>) -> Self {
        for step in steps.chars() {
            black_box(match step {
                'c' => cost(black_box(0)),
                'd' => cost(black_box(100)),
                'C' => COSTS[0],
                'e' | 'f' => shared_entry(black_box(usize::from(step == 'f'))),
                'E' | 'F' => entry(usize::from(step == 'F')),
                '1'..='3' => shared_row(black_box(step as u8 - b'1')) as u8,
                'X'..='Z' => row(step as u8 - b'X') as u8,
                _ => ENTRIES.len() as u8,
            });
        }
        cx.emit(&seeds());
        cx.emit(&vec![format!("{:p}", black_box(vec![0u8; 100].leak()))]);
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<Vec<String>>, _: SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario(params(steps = ""))]
fn fillers(sim: &mut Sim<Filler>) -> Outcome {
    for (number, steps) in sim.param::<String>("steps")?.split(' ').enumerate() {
        sim.start(&format!("node{number}"), steps.into());
        sim.run_for(secs(1))?;
    }
    Ok(())
}

/// The first node of each uses up the first comparison with the real function, which would fill a later one's table.
#[test]
fn sharing_does_not_show_whoever_fills_a_table_and_wherever_its_entries_lie() {
    let mut runner = runner();
    let shows = |steps: &String| {
        let [on, off] = ["true", "false"]
            .map(|is_on| events(&mut runner, &run("fillers", &[("steps", steps), ("sharing", is_on)])));
        on.0.conclusion != Conclusion::Passed || on.1 != off.1
    };
    let tables = ["Ccc cC", "dd Cc cC", "Ccdd d cC", "eff efF", "ee -eE", "-ee -eE"];
    let memos = ["123XYZ 123XYZ 123XYZ", "11 22 33 123XYZ", "X11 Y22 X2Y"];
    let drawn = (0..60).map(|seed| {
        let mut dice = fastrand::Rng::with_seed(seed);
        // Steps that concern one table are likelier to meet.
        let letters = ["cdC ", "efEF- ", "123XYZ "][seed as usize % 3].as_bytes();
        String::from_iter((0..14).map(|_| char::from(letters[dice.usize(..letters.len())])))
    });
    let cases = tables.into_iter().chain(memos).map(String::from).chain(drawn);
    assert_eq!(Vec::from_iter(cases.filter(shows)), [""; 0]);
}

thread_local! {
    static CONTEXT: Vec<u8> = vec![1; 100];
    static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

static IS_SET_UP: AtomicBool = AtomicBool::new(false);
static SET_UP: AtomicPtr<u8> = AtomicPtr::new(std::ptr::null_mut());

/// Keeps or uses state in the way that its first argument names, and makes a map.
#[inline(never)]
fn keep(way: u8, size: usize) -> usize {
    static BUFFER: Mutex<Vec<u8>> = Mutex::new(Vec::new());
    static ROWS: Mutex<BTreeMap<usize, Vec<u8>>> = Mutex::new(BTreeMap::new());
    static TALLY: AtomicU64 = AtomicU64::new(0);
    static INLINE: OnceLock<usize> = OnceLock::new();
    eprintln!("keeping");
    black_box(HashSet::from([size]));
    match way {
        0 => _ = black_box(COSTS[0]),
        1 => _ = black_box(CONTEXT.with(|context| context[0])),
        2 => SCRATCH.with_borrow_mut(|scratch| scratch.resize(size, 0)),
        3 => BUFFER.lock().unwrap().resize(size, 0),
        5 => _ = ROWS.lock().unwrap().entry(size).or_insert_with(|| vec![0; 100]),
        6 => _ = TALLY.fetch_add(1, Ordering::Relaxed),
        7 => _ = black_box(INLINE.get_or_init(|| black_box(vec![0u8; 9]).len())),
        8 => _ = black_box(INLINE.get_or_init(|| 9)),
        9 => assert!(IS_SET_UP.load(Ordering::Relaxed)),
        10 => return size + usize::from(!IS_SET_UP.load(Ordering::Relaxed)),
        // SAFETY: the node has pointed it to a byte.
        11 => _ = unsafe { SET_UP.load(Ordering::Relaxed).read_volatile() },
        12 => _ = black_box(std::process::id()),
        _ => _ = black_box(vec![0u8; size].leak()),
    }
    size
}

#[inline(never)]
fn read_tables(size: usize) -> usize {
    eprintln!("keeping");
    size + usize::from(COSTS[0] + CONTEXT.with(|context| context[0]))
}

seedbed::share!(keep => fn(way: u8, size: usize) -> usize);
seedbed::share!(read_tables => fn(size: usize) -> usize, prepare = || _ = black_box(read_tables(0)));

/// Makes ten calls on each of two threads. Each thread then reads its own table, and reports its addresses.
struct Keeper;

impl BlockingNode for Keeper {
    type Config = Option<u8>;
    type Command = ();
    type Event = Vec<String>;

    fn main(way: Option<u8>, link: Link<Blocking<Self>>) {
        IS_SET_UP.store(true, Ordering::Relaxed);
        SET_UP.store(Box::leak(Box::new(0)), Ordering::Relaxed);
        let work = move || {
            for size in (1..=10).map(|power| black_box(8 << power)) {
                black_box(way.map_or_else(|| read_tables(size), |way| keep(black_box(way), size)));
            }
            link.emit(&vec![format!(
                "{:p}",
                black_box(vec![CONTEXT.with(|context| context[0]); 100].leak())
            )]);
        };
        (0..2).for_each(|_| std::thread::spawn(work).join().unwrap());
    }
}

#[seedbed::scenario(params(way = 0, prepared = false))]
fn keepers(sim: &mut Sim<Blocking<Keeper>>) -> Outcome {
    let (way, is_prepared): (u8, bool) = (sim.param("way")?, sim.param("prepared")?);
    sim.start_many(3, (!is_prepared).then_some(way));
    sim.run_for(secs(1))
}

/// How many of the 60 calls really ran, and the warnings about functions that were not shared.
fn real_calls(parameter: (&str, &str)) -> (usize, String) {
    let uncalled = seedbed_runner::Uncalled::default();
    let mut runner = runner_with(|options| options.uncalled = uncalled.clone());
    let [on, off] = ["true", "false"].map(|is_on| run("keepers", &[parameter, ("sharing", is_on)]));
    let [shared, unshared] = [&on, &off].map(|run| events(&mut runner, run));
    assert_eq!((shared.0.conclusion, shared.1), (Conclusion::Passed, unshared.1), "{parameter:?}");
    let trace = runner.run(&on).unwrap().trace;
    let count = runner.replay(&trace, Which::Original).unwrap().output.matches("keeping").count();
    (count, String::from_iter(uncalled.warnings().into_iter().filter(|line| line.contains("not shared"))))
}

#[test]
fn a_function_that_leaves_something_behind_or_needs_its_node_is_named_and_not_shared() {
    let obstacles = [
        (0..=5, "keeps memory"),
        (6..=6, "again and again"),
        (7..=7, "fills a lazy table"),
        (9..=12, "a static that the node has set"),
    ];
    for (way, obstacle) in obstacles.into_iter().flat_map(|(ways, it)| ways.map(move |way| (way, it))) {
        let (count, warning) = real_calls(("way", &way.to_string()));
        assert!(
            count == 60 && warning.contains("`keep`") && warning.contains(obstacle),
            "{way}: {count} {warning}"
        );
    }
}

/// Ten calls have new inputs, and two check the hook. Each of the six threads makes one more to prepare.
#[test]
fn a_function_is_shared_if_its_tables_cost_nothing_or_are_prepared() {
    assert_eq!([("way", "8"), ("prepared", "true")].map(real_calls), [(12, "".into()), (18, "".into())]);
}

thread_local! {
    static ON_HEAP: Vec<usize> = vec![black_box(HashSet::from([0])).len()];
    static INLINE: usize = black_box(HashSet::from([0])).len();
}

/// Makes a map the first time that a thread reads it.
fn own_table(is_on_heap: bool) -> usize {
    if is_on_heap { ON_HEAP.with(|table| table[0]) } else { INLINE.with(|&table| table) }
}

#[inline(never)]
fn read_own_table(is_on_heap: bool) -> usize {
    black_box(own_table(is_on_heap))
}

seedbed::share!(read_own_table => fn(is_on_heap: bool) -> usize);

/// Its main thread reads its own table before its calls, and each worker after.
struct EarlyReader;

impl BlockingNode for EarlyReader {
    type Config = bool;
    type Command = ();
    type Event = Vec<String>;

    fn main(is_on_heap: bool, link: Link<Blocking<Self>>) {
        let call = move || _ = black_box(read_own_table(black_box(is_on_heap)));
        black_box(own_table(is_on_heap));
        (0..2).for_each(|_| call());
        let work = move || {
            call();
            black_box(own_table(is_on_heap));
            link.emit(&HashSet::<u8>::from_iter(0..12).iter().map(u8::to_string).collect());
        };
        (0..2).for_each(|_| std::thread::spawn(work).join().unwrap());
    }
}

#[seedbed::scenario(params(is_on_heap = true))]
fn early_readers(sim: &mut Sim<Blocking<EarlyReader>>) -> Outcome {
    let is_on_heap = sim.param("is_on_heap")?;
    sim.start_many(3, is_on_heap);
    sim.run_for(secs(1))
}

#[test]
fn a_worker_fills_its_own_table_though_no_call_of_the_main_thread_had_to() {
    let mut runner = runner();
    for is_on_heap in ["true", "false"] {
        let [on, off] = ["true", "false"].map(|is_on| {
            events(&mut runner, &run("early_readers", &[("is_on_heap", is_on_heap), ("sharing", is_on)]))
        });
        assert_eq!((on.0.conclusion, on.1), (Conclusion::Passed, off.1), "{is_on_heap}");
    }
}

static MODULUS: AtomicU64 = AtomicU64::new(0);
static LOCKED: Mutex<[usize; 3]> = Mutex::new([1, 2, 3]);
#[expect(clippy::vec_box, reason = "each entry must have a block of its own")]
static LAZY: LazyLock<Vec<Box<usize>>> = LazyLock::new(|| (0..8).map(|key| costly(key).into()).collect());
static CELLS: LazyLock<Vec<OnceLock<usize>>> = LazyLock::new(|| vec![OnceLock::new(); 3]);

fn costly(key: usize) -> usize {
    black_box(HashSet::<usize>::from_iter(0..=key)).len()
}

/// Never returns unless the node has set the modulus.
#[inline(never)]
fn reduce(way: usize) -> usize {
    while MODULUS.load(Ordering::Relaxed) == 0 {
        match way {
            0 => {}
            1 => std::thread::yield_now(),
            2 => std::hint::spin_loop(),
            4 => _ = black_box(vec![0u8; 1 << 20].leak()),
            _ => _ = black_box(scratch(black_box(1))),
        }
    }
    black_box(way)
}

#[inline(never)]
fn scratch(key: usize) -> usize {
    black_box(Vec::from_iter((0..key + 3).map(|size| vec![0u8; 1 + size]))).len()
}

#[inline(never)]
fn read_locked(key: usize) -> usize {
    LOCKED.lock().unwrap()[key]
}

#[inline(never)]
fn read_lazy(key: usize) -> usize {
    *LAZY[key]
}

fn cell(key: usize) -> usize {
    *CELLS[key].get_or_init(|| costly(key))
}

#[inline(never)]
fn read_cell(key: usize) -> usize {
    black_box(cell(key))
}

#[derive(Default)]
struct Record {
    key: usize,
    inline: OnceLock<usize>,
    boxed: Box<OnceLock<usize>>,
}

impl Record {
    /// It has no cache for key 2.
    fn digest(&self) -> usize {
        let cache = [&self.inline, &self.boxed].get(self.key).copied();
        cache.map_or_else(|| costly(self.key), |cache| *cache.get_or_init(|| costly(self.key)))
    }
}

#[inline(never)]
fn verify(record: &Record) -> usize {
    eprintln!("verifying");
    black_box(record.digest())
}

/// The first `filled` of its twelve records have been digested before they are verified.
fn verify_records(key: usize, filled: usize) {
    for number in 0..12 {
        let record = black_box(Record { key, ..Record::default() });
        black_box((
            (number < filled).then(|| record.digest()),
            verify(&record),
            verify(&record),
            record.digest(),
        ));
    }
}

seedbed::share!(verify => fn(record: &Record) -> usize, inputs = record.key);
seedbed::share!(reduce => fn(way: usize) -> usize);
seedbed::share!(scratch => fn(key: usize) -> usize);
seedbed::share!(read_locked => fn(key: usize) -> usize);
seedbed::share!(read_lazy => fn(key: usize) -> usize, prepare = || _ = LazyLock::force(&LAZY));
seedbed::share!(read_cell => fn(key: usize) -> usize, prepare = || _ = LazyLock::force(&CELLS));

/// Uses a table both through a shared function and by itself, and then reports a map's order.
struct TableUser;

impl BlockingNode for TableUser {
    type Config = String;
    type Command = ();
    type Event = Vec<String>;

    fn main(case: String, link: Link<Blocking<Self>>) {
        MODULUS.store(7, Ordering::Relaxed);
        let each_key = |read: fn(usize) -> usize| {
            (0..3).for_each(|key| link.emit(&vec![read(black_box(key)).to_string()]));
        };
        let at_once = |shared: fn(usize) -> usize, own: fn(usize) -> usize| {
            let work = |read| {
                for _ in 0..10 {
                    each_key(read);
                    std::thread::sleep(millis(1));
                }
            };
            std::thread::scope(|scope| {
                scope.spawn(|| work(shared));
                work(own);
            });
        };
        match case.as_str() {
            "locked" => at_once(read_locked, |key| {
                let table = LOCKED.lock().unwrap();
                black_box(table.to_vec())[key]
            }),
            "sleeper" => {
                each_key(read_locked);
                std::thread::spawn(|| LOCKED.lock().map(|_held| std::thread::sleep(millis(10))).unwrap());
                std::thread::sleep(millis(1));
                each_key(read_locked);
            }
            "argument" => verify_records(0, 0),
            "filled-argument" => verify_records(0, 10),
            "filled-box" => verify_records(1, 10),
            "no-cache" => verify_records(2, 0),
            "lazy" => at_once(read_lazy, |key| *LAZY[key]),
            "memo" => at_once(|key| shared_row(key as u8), |key| row(key as u8 + 5)),
            "cells" => each_key(|key| read_cell(key) + cell(key)),
            "addresses" => each_key(|key| scratch(key) + read_lazy(key) + (&raw const *LAZY[key]).addr()),
            way => _ = black_box(reduce(black_box(way.parse().unwrap()))),
        }
        link.emit(&HashSet::<u8>::from_iter(0..12).iter().map(u8::to_string).collect());
    }
}

#[seedbed::scenario(params(case = "", preempt = false))]
fn table_users(sim: &mut Sim<Blocking<TableUser>>) -> Outcome {
    if sim.param("preempt")? {
        sim.allow(Faults::PREEMPT);
    }
    let case: String = sim.param("case")?;
    sim.start_many(5, case);
    sim.run_for(secs(1))
}

/// Demands that each seed passes with one log whether sharing is on or off, and returns the warnings about unshared functions.
fn use_tables(case: &str, preempt: &str, seeds: u64) -> String {
    let uncalled = seedbed_runner::Uncalled::default();
    let mut runner = runner_with(|options| options.uncalled = uncalled.clone());
    for seed in 0..seeds {
        let [on, off] = ["true", "false"].map(|is_on| {
            let run = run("table_users", &[("case", case), ("preempt", preempt), ("sharing", is_on)]);
            events(&mut runner, &seedbed_format::Run { seed, ..run }).0
        });
        assert_eq!((on.conclusion, on.log_hash), (Conclusion::Passed, off.log_hash), "{case} {seed}");
    }
    String::from_iter(uncalled.warnings().into_iter().filter(|line| line.contains("not shared")))
}

#[test]
fn a_function_that_loops_for_ever_without_its_node_is_named_and_not_shared() {
    for way in ["0", "1", "2", "3"] {
        let warning = use_tables(way, "false", 1);
        assert!(warning.contains("`reduce`") && warning.contains("the node has set"), "{way}: {warning}");
    }
}

#[test]
fn a_shared_function_waits_for_a_stalled_thread_that_has_its_lock_or_is_filling_its_table() {
    let [locked, lazy, _] = ["locked", "lazy", "memo"].map(|case| use_tables(case, "true", 40));
    assert!(locked.contains("has had to wait") && lazy.is_empty(), "{locked}{lazy}");
}

#[test]
fn a_function_that_writes_to_its_prepared_table_is_named_and_not_shared() {
    let warning = use_tables("cells", "false", 1);
    assert!(warning.contains("`read_cell`") && warning.contains("writes to a table"), "{warning}");
}

#[test]
fn the_addresses_in_a_prepared_table_do_not_depend_on_which_calls_were_spared() {
    assert_eq!(use_tables("addresses", "false", 1), "");
}

#[test]
fn a_shared_function_waits_for_a_thread_that_sleeps_with_its_lock() {
    assert!(use_tables("sleeper", "false", 1).contains("has had to wait"));
}

#[test]
fn a_function_that_fills_a_cache_in_its_argument_is_named_and_not_shared() {
    for case in ["argument", "filled-argument", "filled-box"] {
        let warning = use_tables(case, "false", 1);
        assert!(
            warning.contains("`verify`") && warning.contains("writes to an argument"),
            "{case}: {warning}"
        );
    }
}

/// One of the 120 calls has a new input, and three check the hook.
#[test]
fn a_function_that_only_reads_such_an_argument_is_shared() {
    let mut runner = runner();
    let trace = runner.run(&run("table_users", &[("case", "no-cache")])).unwrap().trace;
    assert_eq!(runner.replay(&trace, Which::Original).unwrap().output.matches("verifying").count(), 4);
}

static LIMIT: AtomicU64 = AtomicU64::new(0);
static GUARDED: Mutex<[u8; 40]> = Mutex::new([0; _]);
static LATE: LazyLock<AtomicU64> = LazyLock::new(|| black_box(0).into());
static NEIGHBOURS: [AtomicBool; 8] = [const { AtomicBool::new(false) }; _];
static NAMES: LazyLock<HashSet<u8>> = LazyLock::new(|| [1].into());

thread_local! {
    static OWN_LIMIT: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// Reads what its argument names. The node changes some of those.
#[inline(never)]
fn is_unchanged(way: u8) -> bool {
    eprintln!("reading");
    log::debug!("reading");
    tracing::debug!("reading");
    match way {
        0 => LIMIT.load(Ordering::Relaxed) == 0,
        1 => OWN_LIMIT.get() == 0,
        2 => black_box(*GUARDED.lock().unwrap()) == [0; _],
        3 => LATE.load(Ordering::Relaxed) == 0,
        4 => !NEIGHBOURS[0].load(Ordering::Relaxed),
        5 => NAMES.contains(&1),
        _ => std::hint::select_unpredictable(is_x86_feature_detected!("sse4.2"), true, true),
    }
}

seedbed::share!(is_unchanged => fn(way: u8) -> bool, prepare = || _ = LazyLock::force(&NAMES));

/// On a thread of its own, makes 30 calls. It changes its statics before the 21st, which no sample compares.
struct Changer;

impl BlockingNode for Changer {
    type Config = u8;
    type Command = ();
    type Event = Vec<String>;

    fn main(way: u8, link: Link<Blocking<Self>>) {
        log::set_max_level(log::LevelFilter::Info);
        let calls = move |count| (0..count).filter(|_| is_unchanged(black_box(way))).count();
        let work = move || {
            let before = calls(20);
            LIMIT.store(1 << 40, Ordering::Relaxed);
            OWN_LIMIT.set(256);
            GUARDED.lock().unwrap()[29] = 1;
            LATE.store(1, Ordering::Relaxed);
            NEIGHBOURS[1].store(true, Ordering::Relaxed);
            (before, calls(10))
        };
        link.emit(&vec![format!("{:?}", std::thread::spawn(work).join().unwrap())]);
    }
}

#[seedbed::scenario(params(way = 0))]
fn changers(sim: &mut Sim<Blocking<Changer>>) -> Outcome {
    let way = sim.param("way")?;
    sim.start("ada", way);
    sim.run_for(secs(1))
}

#[test]
fn no_call_is_spared_once_a_static_that_it_reads_has_changed() {
    for way in 0..7 {
        let (is_read, uncalled) = (way < 4, seedbed_runner::Uncalled::default());
        let mut runner = runner_with(|options| options.uncalled = uncalled.clone());
        let (_, said) = events(&mut runner, &run("changers", &[("way", &way.to_string())]));
        assert!(said[0].contains(if is_read { "(20, 0)" } else { "(20, 10)" }), "{way}: {said:?}");
        let warnings = uncalled.warnings().concat();
        assert_eq!(warnings.contains("`is_unchanged` was not shared"), is_read, "{way}: {warnings}");
    }
}

#[test]
fn a_rehearsal_that_allocates_without_end_takes_no_memory_from_its_run() {
    let mut runner = runner_with(|options| options.memory_limit = 64 << 20);
    assert_eq!(events(&mut runner, &run("table_users", &[("case", "4")])).0.conclusion, Conclusion::Passed);
}
