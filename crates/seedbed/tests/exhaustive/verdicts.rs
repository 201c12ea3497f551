//! What a search reports, and what becomes of its failures.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Faults, SearchLimits};
use seedbed_format::schedule::Decision;
use seedbed_format::{Attempt, Choices, Run, RunOutcome, Strategy, Trace, Which};
use seedbed_runner::{Error, Options, Search};

use crate::coverage::letters;
use crate::node::{Act, Command, Event, Letter, Scribe, history, note, start};
use crate::{outcome, outcomes, run, runner, runner_with};

#[seedbed::scenario(params(wrong = "", attempts = 1000))]
fn six_letters(sim: &mut Sim<Scribe>) -> Outcome {
    let (wrong, attempts): (String, _) = (sim.param("wrong")?, sim.param("attempts")?);
    sim.limit_search(SearchLimits { attempts, ..SearchLimits::default() });
    let (ada, bob) = letters(sim, "abcdef");
    let gate = sim.hold(packet!(Letter));
    sim.command(ada, Command::Handle('!'));
    sim.release_in_any_order(gate);
    let history = history(sim, bob)?;
    note(sim, &history);
    sim.check("the order is harmless", history != wrong)
}

#[test]
fn six_held_datagrams_give_each_of_their_orders_once() {
    let (orders, summary) = outcomes(&mut runner(), Search::new(run("six_letters", &[])));
    assert_eq!((orders.len(), summary.attempts + summary.retimed, summary.is_complete()), (720, 720, true));
}

#[test]
fn a_bug_in_one_order_gives_the_same_file_on_any_number_of_cores() {
    let run = run("six_letters", &[("wrong", "dbfaec")]);
    let [one, several] = [1, 3].map(|cores: usize| {
        runner_with(Options {
            cores: seedbed_runner::Cores::new(cores.try_into().unwrap()),
            ..Options::default()
        })
        .run(&run)
        .unwrap()
    });
    assert_eq!((&one.file, &one.verdict.coverage), (&several.file, &several.verdict.coverage));
    let search = one.verdict.coverage.search.unwrap();
    assert_eq!((one.verdict.outcome, search.failed, search.is_complete()), (RunOutcome::Fail, 1, true));

    let (mut runner, trace) = (runner(), Trace::decode(&one.file).unwrap());
    for which in [Which::Original, Which::Shrunk] {
        assert!(runner.replay(&trace, which).unwrap().divergence.is_none());
    }
    assert!(runner.audit(&trace).unwrap().is_none());
}

#[test]
fn a_search_that_is_cut_short_is_inconclusive() {
    let judged = runner().run(&run("six_letters", &[("attempts", "50")])).unwrap();
    let search = judged.verdict.coverage.search.unwrap();
    assert_eq!((judged.verdict.outcome, search.attempts), (RunOutcome::Inconclusive, 50));
    assert!(search.to_string().contains("it reached its limit of 50 attempts"), "{search}");
}

#[test]
fn a_limit_on_host_time_leaves_a_search_unfinished() {
    let mut runner = runner_with(Options { wall_limit: Some(Duration::from_nanos(1)), ..Options::default() });
    assert!(matches!(runner.try_run(&run("six_letters", &[])), Err(Error::Unfinished(_))));
}

#[seedbed::scenario(faults = [damage])]
fn damaged_letter(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, _) = letters(sim, "a");
    sim.command(ada, Command::Handle('!'));
    sim.run_for(secs(1))
}

#[test]
fn a_fault_that_a_search_cannot_place_keeps_it_from_passing() {
    let verdict = runner().run(&run("damaged_letter", &[])).unwrap().verdict;
    assert_eq!(verdict.outcome, RunOutcome::Inconclusive);
    assert!(verdict.coverage.search.unwrap().to_string().contains("allows `damage`"));
}

#[seedbed::scenario]
fn three_bugs(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, bob) = letters(sim, "abc");
    sim.allow(Faults::REORDER | Faults::DROP | Faults::DUPLICATE);
    sim.command(ada, Command::Handle('!'));
    sim.run_for(secs(3))?;
    let history = history(sim, bob)?;
    sim.check("no letter is lost", history.len() >= 3)?;
    sim.check("no letter is repeated", history.len() <= 3)?;
    sim.check("the letters are not reversed", history != "cba")
}

#[test]
fn each_group_is_reported_and_shrunk_with_the_fewest_faults_first() {
    let verdict = runner().run(&run("three_bugs", &[])).unwrap().verdict;
    let found: Vec<_> =
        verdict.failures.iter().map(|each| (each.check.as_str(), each.shrunk.unwrap().decisions)).collect();
    assert_eq!(found[0], ("the letters are not reversed", 2));
    let later: BTreeSet<_> = found[1..].iter().copied().collect();
    assert_eq!(later, [("no letter is lost", 1), ("no letter is repeated", 1)].into());
}

/// One check, which a duplicate breaks and so does a restart.
#[seedbed::scenario]
fn two_needs(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, bob) = letters(sim, "a");
    sim.allow(Faults::DUPLICATE | Faults::RESTART);
    sim.search_within(|sim| {
        sim.command(ada, Command::Handle('!'));
        sim.run_for(millis(100))
    })?;
    sim.run_for(secs(3))?;
    let history = history(sim, bob)?;
    sim.check("the letter counts once", history == "a")
}

#[test]
fn bugs_of_one_check_that_need_different_faults_are_each_reported() {
    let verdict = runner().run(&run("two_needs", &[])).unwrap().verdict;
    let needs = BTreeSet::from_iter(verdict.failures.iter().map(|each| each.circumstances.concat()));
    assert_eq!(Vec::from_iter(needs), ["after a duplicate", "after a restart"]);
}

#[seedbed::scenario]
fn two_choices(sim: &mut Sim<Scribe>) -> Outcome {
    let (size, colour) = (sim.choose("the size", 0..10), sim.choose("the colour", ["red", "green"]));
    note(sim, &format!("{size} {colour}"));
    sim.check("the size is small", size < 3)
}

#[test]
fn the_seed_makes_a_choice_that_shrinks_towards_its_first_option() {
    let (mut runner, mut sampled) = (runner(), BTreeSet::new());
    for seed in 0..200 {
        let run = Run { seed, strategy: Strategy::Guided, ..run("two_choices", &[]) };
        sampled
            .insert(outcome(&runner.attempt(&Attempt::new(run.clone(), Choices::Strategy), drop).unwrap()));
        if let Some(artifact) =
            (seed < 10).then(|| runner.run(&run).unwrap().trace.artifact().cloned()).flatten()
        {
            let decisions = &artifact.shrunk.schedule.whole().unwrap().decisions;
            assert!(
                matches!(decisions[..], [Decision::Choice { option: 3, .. }]),
                "seed {seed}: {decisions:?}"
            );
        }
    }
    assert_eq!(sampled.len(), 20);
    assert_eq!(outcomes(&mut runner, Search::new(run("two_choices", &[]))).0, sampled);
}

#[seedbed::test(exhaustive, faults = [reorder], fails = "the order is harmless")]
fn a_test_can_ask_for_a_search(sim: &mut Sim<Scribe>) -> Outcome {
    let (ada, bob) = letters(sim, "abcd");
    sim.command(ada, Command::Handle('!'));
    sim.run_for(secs(1))?;
    let history = history(sim, bob)?;
    sim.check("the order is harmless", history != "cadb")
}

/// One attempt shows every transition, and the search then has millions of their orders to visit.
#[seedbed::scenario]
fn idle_ticks(sim: &mut Sim<Scribe>) -> Outcome {
    for _ in 0..16 {
        let node = start(sim, [('t', Act::Set(100, 't'))]);
        sim.command(node, Command::Handle('t'));
    }
    sim.run_for(secs(2))
}

#[test]
fn a_limit_on_host_time_stops_a_search_between_two_attempts() {
    let mut runner = runner_with(Options { wall_limit: Some(secs(1)), ..Options::default() });
    let result = runner.try_run(&run("idle_ticks", &[]));
    assert!(matches!(&result, Err(Error::Unfinished(why)) if why.contains("the search took longer")));
}

#[test]
fn a_search_is_cut_short_at_its_memory_limit() {
    let (_, summary) =
        outcomes(&mut runner(), Search::new(run("idle_ticks", &[])).with_memory_limit(1 << 20));
    assert!(summary.to_string().contains("it reached its memory limit of 1 MiB"), "{summary}");
}

#[test]
fn a_search_is_not_charged_for_the_time_in_which_it_does_not_run() {
    let limit = secs(2);
    let mut runner = runner_with(Options { wall_limit: Some(limit), ..Options::default() });
    let run = run("three_bugs", &[]);
    // The alarm comes after an early attempt, and holds the search up as a frozen machine would.
    let judged = runner.try_run_with_alarm(&run, |_| std::thread::sleep(limit + millis(100))).unwrap();
    assert!(judged.verdict.coverage.search.unwrap().is_complete());
}

/// Returns its argument. Its hook takes it for a constant.
#[inline(never)]
fn count(commands: u8) -> u8 {
    std::hint::black_box(commands)
}

seedbed_host::table!(static COUNTS: u8);
seedbed_host::hook! {
    static COUNT = count => fn(commands: u8) -> u8 {
        COUNT.remember(&COUNTS, || (), || COUNT::real(commands))
    }
}
seedbed_host::place_hooks!(&[&COUNT]);

/// Reports how many commands it has had, through a shared function that is not told of them.
struct Impure(u8);

impl Node for Impure {
    type Config = ();
    type Command = ();
    type Event = u8;

    fn boot((): &(), _: &mut Context<u8>) -> Self {
        Self(0)
    }

    fn on_command(&mut self, cx: &mut Context<u8>, (): ()) {
        self.0 += 1;
        // The first shortcut is compared with the real function, and is right.
        cx.emit(&[count(self.0), count(self.0)][1]);
    }

    fn on_datagram(&mut self, _: &mut Context<u8>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn impure_in_a_later_attempt(sim: &mut Sim<Impure>) -> Outcome {
    let ada = sim.start("ada", ());
    (0..sim.choose("the commands", [1, 2])).for_each(|_| sim.command(ada, ()));
    sim.never("a second command", event!(2)).during(secs(1))
}

#[test]
fn a_bug_that_sharing_hides_in_a_later_attempt_is_no_pass() {
    let judged = runner().run(&run("impure_in_a_later_attempt", &[])).unwrap();
    assert_eq!(judged.verdict.outcome, RunOutcome::Inconclusive);
    assert!(judged.unfinished.iter().all(|why| why.contains("`count`") && why.contains("`sharing=false`")));
    let unshared = runner().run(&run("impure_in_a_later_attempt", &[("sharing", "false")])).unwrap();
    assert_eq!(unshared.verdict.outcome, RunOutcome::Fail);
}

#[seedbed::scenario(faults = [], params(commands = 1))]
fn impure_behind_a_failure(sim: &mut Sim<Impure>) -> Outcome {
    let (ada, commands): (_, u8) = (sim.start("ada", ()), sim.param("commands")?);
    sim.command(ada, ());
    sim.never("it fails first", event!(1)).during(secs(1))?;
    (1..commands).for_each(|_| sim.command(ada, ()));
    sim.never("a second command", event!(2)).during(secs(1))
}

#[test]
fn a_shared_function_that_is_not_pure_does_not_hide_behind_a_failure() {
    for strategy in [Strategy::Guided, Strategy::Exhaustive] {
        let [one, two] = ["1", "2"].map(|commands| {
            let run = run("impure_behind_a_failure", &[("commands", commands)]);
            runner().run(&Run { strategy, ..run }).unwrap()
        });
        assert_eq!([one.verdict.outcome, two.verdict.outcome], [RunOutcome::Fail, RunOutcome::Inconclusive]);
        assert!(two.unfinished.iter().any(|why| why.contains("`sharing=false`")), "{:?}", two.unfinished);
    }
}

#[inline(never)]
fn toil() -> u64 {
    (0..1_000_000_u64).fold(0, |sum, each| std::hint::black_box(sum ^ each))
}

seedbed_host::table!(static SUMS: u64);
seedbed_host::hook! {
    static TOIL = toil => fn() -> u64 {
        TOIL.remember(&SUMS, || (), TOIL::real)
    }
}
seedbed_host::place_hooks!(&[&TOIL]);

/// Asks a thousand times at its boot for one result, which takes about a millisecond.
struct ReliesOnSharing;

impl Node for ReliesOnSharing {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        (0..1000).for_each(|_| _ = std::hint::black_box(toil()));
        Self
    }

    fn on_command(&mut self, _: &mut Context<()>, (): ()) {}

    fn on_datagram(&mut self, _: &mut Context<()>, _: std::net::SocketAddr, _: &[u8]) {}
}

#[seedbed::scenario]
fn slow_without_sharing(sim: &mut Sim<ReliesOnSharing>) -> Outcome {
    sim.start("ada", ());
    sim.choose("the attempt", 0..40);
    sim.run_for(secs(1))
}

#[test]
fn repeats_without_sharing_use_none_of_a_searchs_time() {
    let mut runner = runner_with(Options { wall_limit: Some(secs(5)), ..Options::default() });
    assert_eq!(runner.try_run(&run("slow_without_sharing", &[])).unwrap().verdict.outcome, RunOutcome::Pass);
}

/// Makes a map at each event that it is shown, as a condition does that decodes one. That moves the order of later maps.
struct MakesMaps;

impl Condition<Event> for MakesMaps {
    type Output = ();

    fn check(&mut self, _: Option<&seedbed::Seen<'_, Event>>, _: seedbed::View<'_>) -> Option<()> {
        std::hint::black_box(HashSet::<u8>::new());
        None
    }

    fn describe(&self) -> String {
        "nothing".into()
    }

    fn interests(&self) -> Vec<seedbed::Interest> {
        Vec::new()
    }
}

#[seedbed::scenario]
fn map_after_a_wait(sim: &mut Sim<Scribe>) -> Outcome {
    let ada = start(sim, [('!', Act::Set(10, 't'))]);
    sim.command(ada, Command::Handle('!'));
    sim.wait(MakesMaps).at_most(secs(1))?;
    HashSet::<char>::from_iter('a'..='z')
        .into_iter()
        .for_each(|name| sim.command(ada, Command::Handle(name)));
    Ok(())
}

#[test]
fn an_attempt_shows_a_wait_the_same_events_as_its_repeat() {
    let run = run("map_after_a_wait", &[]);
    let attempts = [Attempt::of_search(run.clone(), Vec::new()), Attempt::new(run, Choices::Strategy)];
    let [searched, repeated] = attempts.map(|attempt| runner().attempt(&attempt, drop).unwrap().log_hash);
    assert_eq!(searched, repeated);
}
