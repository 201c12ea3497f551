//! An attempt ends the same on any number of cores, whatever happens to its shards.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};

use canaries::rumours::{Config, Scribe, Teller};
use seedbed::prelude::*;
use seedbed::{Action, Blocking, Bottleneck, Faults, Impairment, Links, Prompt, Prompter, Slowness, View};
use seedbed_format::protocol::Usage;
use seedbed_format::{Attempt, Choices, Ending, Run, Strategy, Until};
use seedbed_runner::{AttemptCores, Cores, Options, Runner};

use crate::fixture::{in_shell, run, runner_with};

/// Nodes pass rumours on under faults of datagrams, while the scenario meddles with them between its waits.
#[seedbed::scenario(
    faults = [drop, duplicate, reorder, delay],
    params(nodes = 24, scribes = 0, duration = "300ms", panics_in = 0, effort = 0, hoard = 0, twist = "none")
)]
fn rumours(sim: &mut Sim<Teller>) -> Outcome {
    let (count, scribes, twist): (usize, usize, String) =
        (sim.param("nodes")?, sim.param("scribes")?, sim.param("twist")?);
    let (panics_in, effort, hoard) = (sim.param("panics_in")?, sim.param("effort")?, sim.param("hoard")?);
    let (duration, mut dice, mut nodes) = (sim.duration_param("duration")?, sim.dice("meddling"), Vec::new());
    sim.set_links(Links { latency: millis(10)..millis(30), ..Links::default() });
    sim.set_longest_fault(millis(80));
    let config = |sim: &Sim<Teller>, nodes: &[NodeId]| {
        let peers = nodes.iter().rev().take(20).map(|&node| sim.view().address(node)).collect();
        Config { peers, panics_in, shares_its_note: twist == "shared-note", effort, hoard }
    };
    for number in 0..count {
        let start = if number < scribes { Sim::start_as::<Blocking<Scribe>> } else { Sim::start };
        let config = config(sim, &nodes);
        nodes.push(start(sim, &format!("n{number}"), config));
    }
    if twist == "machines" {
        let link = Bottleneck { rate: 5000, queue: 200 };
        let slow = Impairment::SlowProcessor(Slowness::per_input(millis(3)));
        let impairments = [Impairment::Uplink(link), Impairment::Downlink(link), slow].into_iter().cycle();
        nodes.iter().step_by(2).zip(impairments).for_each(|(&node, it)| sim.impair(node, it));
        for &node in &nodes[1..4] {
            sim.declare(sim.now() + duration / 2, Action::Suspend { node, duration: millis(25) });
            sim.declare(sim.now() + duration / 3, Action::Roam(node));
        }
    }
    sim.run_for(duration)?;
    if twist == "faults" {
        sim.allow(Faults::RESTART | Faults::PAUSE | Faults::PARTITION | Faults::PREEMPT | Faults::KILL);
    }
    for _ in 0..6 {
        let node = *dice.pick(&nodes).expect("there are nodes");
        match dice.below(7) {
            0 => sim.restart(node),
            1 => sim.fill_disk(node, millis(20)),
            2 => sim.write_file(node, "/latest", "from the scenario"),
            3 => sim.declare(sim.now() + millis(7), Action::Pause { node, duration: millis(15) }),
            4 => nodes.push(sim.start(&format!("n{}", nodes.len()), config(sim, &nodes))),
            5 => _ = sim.wait(event!(_)).at_most(millis(50))?,
            _ => sim.partition(
                &[node],
                &Vec::from_iter(nodes.iter().copied().filter(|&other| other != node).take(3)),
            ),
        }
        let seen = (
            sim.read_file(node, "/latest").map(|it| it.len()),
            sim.live_bytes(node),
            std::time::SystemTime::now(),
        );
        sim.reached(&format!("{seen:?}"));
        sim.run_for(millis(40))?;
    }
    sim.calm();
    if twist == "window" {
        sim.never("no rumour begins with a small byte", event!(0..4)).over(..millis(100));
    }
    Ok(())
}

unsafe extern "C" {
    fn iswalpha(letter: u32) -> i32;
    static mut error_one_per_line: i32;
}

/// Stores to a static of the C library's, which starts as zero.
fn store_in_library(value: i32) {
    // SAFETY: one thread runs.
    unsafe { (&raw mut error_one_per_line).write_volatile(value) };
}

fn choose_locale(is_unicode: bool) {
    // SAFETY: the name is a C string.
    unsafe { libc::setlocale(libc::LC_ALL, if is_unicode { c"C.UTF-8" } else { c"C" }.as_ptr()) };
}

/// Reports its commands, and what the locale makes of a letter. One that is fickle chooses another locale for a while.
struct Reader {
    is_fickle: bool,
    peer: SocketAddr,
}

impl Node for Reader {
    type Config = (bool, SocketAddr);
    type Command = u64;
    type Event = u64;

    fn boot(&(is_fickle, peer): &Self::Config, cx: &mut Context<u64>) -> Self {
        cx.write("state", b"hello");
        cx.set_timer(millis(15), 0);
        Self { is_fickle, peer }
    }

    fn on_timer(&mut self, cx: &mut Context<u64>, ticks: u64) {
        cx.set_timer(millis(15), ticks + 1);
        cx.send(self.peer, b"ping", seedbed::Label::NONE);
        if self.is_fickle && matches!(ticks, 20 | 22) {
            choose_locale(ticks == 20);
        }
        // SAFETY: no preconditions.
        cx.emit(&u64::from(unsafe { iswalpha(0xe9) } != 0));
    }

    fn on_datagram(&mut self, _: &mut Context<u64>, _: SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, cx: &mut Context<u64>, value: u64) {
        cx.emit(&value);
    }
}

/// The addresses of new blocks of many sizes, in one number.
fn addresses() -> u64 {
    let blocks = Vec::from_iter((1..100).map(|size| std::hint::black_box(vec![0u8; size * 8])));
    blocks.iter().fold(0, |sum, block| sum.rotate_left(7) ^ block.as_ptr().addr() as u64)
}

struct Addresser {
    panics_early: bool,
}

impl Prompter<Reader> for Addresser {
    fn command(&self, _: &Prompt, _: View<'_>) -> Option<u64> {
        Some(addresses())
    }

    fn foresee(&self, _: &Prompt, _: View<'_>) -> Option<u64> {
        assert!(!self.panics_early, "it is too early to tell");
        None
    }

    fn invent(&self, _: NodeId, _: Option<NodeId>, _: u64, _: View<'_>) -> Option<Vec<u8>> {
        None
    }
}

/// Something reaches the nodes that is no input of a turn.
#[seedbed::scenario(params(way = "none"))]
fn bypasses(sim: &mut Sim<Reader>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.set_links(Links { latency: millis(10)..millis(30), ..Links::default() });
    let first = sim.view().address(sim.next_node());
    let start = |number| sim.start(&format!("n{number}"), (number == 0 && way == "node-locale", first));
    let nodes = Vec::from_iter((0..12).map(start));
    sim.prompter(Addresser { panics_early: way == "foresee" });
    sim.run_for(millis(500))?;
    if way.ends_with("store") {
        store_in_library(0);
        // Its page is closed again meanwhile.
        sim.run_for(secs(15))?;
    }
    for &node in &nodes {
        match &*way {
            "scenario-locale" => choose_locale(node == nodes[5]),
            "late-store" => store_in_library((node == nodes[5]).into()),
            "read-file" => _ = sim.read_file(node, "state"),
            "files" => _ = sim.files(node),
            "setup" => sim.set_up(node, seedbed::Setup::default()),
            "disk" => {
                sim.fill_disk(node, millis(1));
                sim.write_file(node, "/other", "from the scenario");
            }
            "prompt" | "foresee" => {
                let prompt = Prompt { node, peer: None, request: Vec::new() };
                sim.declare(sim.now() + millis(17), Action::Prompt(prompt));
            }
            _ => {}
        }
        sim.command(node, addresses());
        sim.run_for(millis(30))?;
    }
    Ok(())
}

pub(crate) fn runner_on(cores: u16, change: impl FnOnce(&mut Options)) -> Runner {
    runner_with(|options| {
        options.attempt_cores = AttemptCores::Fixed(NonZeroU16::new(cores).unwrap());
        change(options);
    })
}

fn rumours_with(seed: u64, parameters: &[(&str, &str)]) -> Run {
    Run { seed, ..run("rumours", parameters) }
}

pub(crate) fn end(runner: &mut Runner, attempt: &Attempt) -> (Result<Ending, String>, Usage) {
    (runner.attempt(attempt, drop).map_err(|error| error.to_string()), runner.take_usage())
}

/// Executes each attempt on 1, 2, 4 and 8 cores. Returns the endings, and how often shards were given up.
fn compare(attempts: impl IntoIterator<Item = Attempt>) -> (Vec<Ending>, u16) {
    let (mut alone, mut others) =
        (runner_on(1, |_| {}), [2, 4, 8].map(|cores| (cores, runner_on(cores, |_| {}))));
    let (mut endings, mut fallbacks) = (Vec::new(), 0);
    for attempt in attempts {
        let (expected, usage) = end(&mut alone, &attempt);
        assert_eq!(usage.shards, 0);
        for (cores, runner) in &mut others {
            let (ending, usage) = end(runner, &attempt);
            assert!(ending == expected, "{:?} on {cores} cores:\n{ending:?}\n{expected:?}", attempt.run);
            let has_failed_early =
                expected.as_ref().is_ok_and(|it| it.conclusion.failure().is_some() && it.datagrams < 400);
            assert!(usage.shards == *cores - 1 || has_failed_early, "{:?} has not forked", attempt.run);
            fallbacks += usage.fallbacks;
        }
        endings.push(expected.unwrap());
    }
    (endings, fallbacks)
}

fn attempts(seeds: u64, until: Until, parameters: &[(&str, &str)]) -> Vec<Attempt> {
    let attempt = |seed| {
        let strategy = [Strategy::Guided, Strategy::Dense, Strategy::Pct][seed as usize % 3];
        Attempt {
            until: until.clone(),
            ..Attempt::new(Run { strategy, ..rumours_with(seed, parameters) }, Choices::Strategy)
        }
    };
    (0..seeds).map(attempt).collect()
}

#[test]
fn passing_attempts_end_the_same_on_any_number_of_cores_and_keep_their_shards() {
    for parameters in [&[][..], &[("scribes", "6")], &[("twist", "faults")]] {
        let (endings, fallbacks) = compare(attempts(6, Until::FirstFailure, parameters));
        assert!(endings.iter().all(|ending| ending.conclusion.failure().is_none() && ending.datagrams > 300));
        assert_eq!(fallbacks, 0, "{parameters:?}");
    }
}

#[test]
fn so_do_those_on_narrow_slow_sleeping_and_roaming_machines() {
    let (endings, fallbacks) =
        compare(attempts(6, Until::FirstFailure, &[("twist", "machines"), ("scribes", "6")]));
    assert!(endings.iter().all(|ending| ending.conclusion.failure().is_none() && ending.datagrams > 300));
    assert_eq!(fallbacks, 0);
}

#[test]
fn so_do_failing_ones_and_their_replays() {
    for until in [Until::FirstFailure, Until::End] {
        for parameters in [&[("panics_in", "700")][..], &[("panics_in", "500"), ("scribes", "6")]] {
            let attempts = attempts(3, until.clone(), parameters);
            let (endings, _) = compare(attempts.clone());
            let replays = attempts.into_iter().zip(endings).filter_map(|(attempt, ending)| {
                Some(Attempt { choices: Choices::Recorded(ending.schedule?), ..attempt })
            });
            assert!(!compare(replays).0.is_empty(), "none has failed");
        }
    }
}

#[test]
fn so_do_those_that_go_on_after_their_scenario() {
    for scribes in ["0", "6"] {
        compare(attempts(3, Until::End, &[("twist", "window"), ("scribes", scribes)]));
    }
}

#[test]
fn threads_that_begin_to_spin_elsewhere_are_left_to_one_core() {
    assert!(compare(attempts(6, Until::End, &[("scribes", "6"), ("twist", "faults")])).1 > 0);
}

#[test]
fn nodes_that_share_a_note_are_left_to_one_core() {
    assert_eq!(compare(attempts(2, Until::End, &[("twist", "shared-note")])).1, 2 * 3);
}

/// How often shards are given up in a run of `bypasses` on 2, 4 and 8 cores.
fn fallbacks_by(way: &str) -> u16 {
    let (endings, fallbacks) = compare([Attempt::new(run("bypasses", &[("way", way)]), Choices::Strategy)]);
    assert!(endings[0].conclusion.failure().is_none(), "{way}: {endings:?}");
    fallbacks
}

#[test]
fn a_change_to_the_c_librarys_statics_is_left_to_one_core_even_if_it_is_undone() {
    assert_eq!(["none", "node-locale", "scenario-locale"].map(fallbacks_by), [0, 3, 3]);
}

#[test]
fn a_store_that_changes_nothing_there_keeps_the_shards_and_hides_no_later_change() {
    assert_eq!(["store", "late-store"].map(fallbacks_by), [0, 3]);
}

#[test]
fn shards_move_no_address_of_the_scenario_or_its_prompter() {
    assert_eq!(["read-file", "files", "disk", "prompt"].map(fallbacks_by), [0; 4]);
    assert_eq!(fallbacks_by("setup"), 3);
}

#[test]
fn a_panic_in_foresee_costs_only_time() {
    assert_eq!(fallbacks_by("foresee"), 3);
}

#[test]
fn what_nodes_print_comes_in_the_same_order() {
    let trace = runner_on(1, |_| {}).run(&rumours_with(1, &[("scribes", "6")])).unwrap().trace;
    let [alone, sharded] = [1, 4].map(|cores| {
        runner_on(cores, |_| {}).replay(&trace, seedbed_format::Which::Original).unwrap().output
    });
    assert!(alone.lines().count() > 3);
    assert_eq!(alone, sharded);
}

#[test]
fn the_limit_on_memory_is_the_same_on_any_number_of_cores() {
    let attempt = Attempt::new(rumours_with(1, &[("hoard", "20000")]), Choices::Strategy);
    let on = |cores, mebibytes: u64| {
        end(&mut runner_on(cores, |options| options.memory_limit = mebibytes << 20), &attempt).0
    };
    let needed = Vec::from_iter(0..512)
        .partition_point(|&mebibytes| mebibytes < 4 || on(1, mebibytes).is_err()) as u64;
    assert!((16..512).contains(&needed), "{needed}");
    for mebibytes in [needed / 2, needed - 1, needed, needed + 1] {
        assert!(on(8, mebibytes) == on(1, mebibytes), "{mebibytes} MiB");
    }
}

/// It never ends within a test's patience.
fn endless() -> Attempt {
    Attempt::new(
        rumours_with(1, &[("nodes", "200"), ("duration", "1h"), ("effort", "2000")]),
        Choices::Strategy,
    )
}

#[test]
fn so_is_the_limit_on_time() {
    let [alone, sharded] =
        [1, 4].map(|cores| end(&mut runner_on(cores, |it| it.wall_limit = Some(millis(300))), &endless()));
    for error in [alone.0.unwrap_err(), sharded.0.unwrap_err()] {
        assert!(error.contains("still running after 300ms"), "{error}");
    }
    assert_eq!((sharded.1.shards, sharded.1.fallbacks), (3, 1));
}

#[test]
fn a_long_attempt_borrows_idle_cores_and_a_short_one_does_not() {
    let mut runner = runner_with(|options| {
        (options.cores, options.wall_limit) = (Cores::new(NonZeroUsize::new(3).unwrap()), Some(secs(2)));
    });
    assert_eq!(end(&mut runner, &endless()).1.shards, 2);
    let short = Attempt::new(rumours_with(1, &[("nodes", "200")]), Choices::Strategy);
    assert_eq!(end(&mut runner, &short).1.shards, 0);
}

/// The processes that descend from this one, and have so many forebears below it.
pub(crate) fn descendants(of: &str, depth: u32) -> Vec<String> {
    let tasks = std::fs::read_dir(format!("/proc/{of}/task")).into_iter().flatten().flatten();
    let lists =
        Vec::from_iter(tasks.filter_map(|task| std::fs::read_to_string(task.path().join("children")).ok()));
    let children = lists.iter().flat_map(|list| list.split_whitespace());
    children
        .flat_map(|child| if depth == 0 { vec![child.into()] } else { descendants(child, depth - 1) })
        .collect()
}

/// A runner on so many cores, and the id of its server's process.
pub(crate) fn runner_and_server(cores: u16, change: impl FnOnce(&mut Options)) -> (Runner, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let script = format!(r#"echo $$ >{} && exec "$@""#, file.path().display());
    let runner = runner_on(cores, |options| {
        options.wrapper = in_shell(&script);
        change(options);
    });
    (runner, std::fs::read_to_string(file.path()).unwrap().trim().into())
}

#[test]
fn an_attempt_whose_first_process_is_stopped_is_given_up_although_its_shards_stir() {
    let (mut runner, server) = runner_and_server(3, |options| options.wall_limit = Some(secs(2)));
    let (ending, usage) = std::thread::scope(|scope| {
        let executing = scope.spawn(|| end(&mut runner, &endless()));
        let has_forked = |world: &String| descendants(world, 0).len() == 2;
        let mut worlds = std::iter::repeat_with(|| descendants(&server, 0).pop().filter(has_forked));
        if let Some(world) = worlds.find(|world| world.is_some() || executing.is_finished()).flatten() {
            // SAFETY: the call takes no pointer.
            unsafe { libc::kill(world.parse().unwrap(), libc::SIGSTOP) };
        }
        executing.join().unwrap()
    });
    assert!(ending.unwrap_err().contains("still running after 2s"));
    assert_eq!((usage.shards, usage.fallbacks), (2, 1));
}

#[test]
fn a_shard_that_is_killed_or_paused_costs_only_time() {
    let attempt =
        Attempt::new(rumours_with(1, &[("duration", "20s"), ("effort", "5000")]), Choices::Strategy);
    let expected = end(&mut runner_on(1, |_| {}), &attempt).0;
    for signal in [libc::SIGKILL, libc::SIGSTOP] {
        let (mut runner, server) = runner_and_server(3, |_| {});
        let (ending, usage) = std::thread::scope(|scope| {
            let executing = scope.spawn(|| end(&mut runner, &attempt));
            let mut shards = std::iter::repeat_with(|| descendants(&server, 1).pop());
            let shard =
                shards.find(|shard| shard.is_some() || executing.is_finished()).flatten().expect("it forks");
            // SAFETY: the call takes no pointer.
            unsafe { libc::kill(shard.parse().unwrap(), signal) };
            executing.join().unwrap()
        });
        assert!(ending == expected && expected.is_ok());
        assert_eq!(usage.fallbacks, 1);
    }
}
