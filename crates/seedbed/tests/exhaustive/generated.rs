//! Small generated scenarios, each searched with and without reduction, and sampled by the simulator's ordinary means.

use std::ops::Range;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::strategy::{Arrival, Fate, Move, Outgoing, RunView, Step, Trigger};
use seedbed::{
    Action, Coverage, Dice, EventId, Faults, Happening, Interest, Links, Monitor, Review, SearchLimits, Seen,
    Strategy, VirtualTime,
};
use seedbed_format::search::Footprint;
use seedbed_format::{Attempt, Choices, Ending, Run, Until};
use seedbed_runner::{Runner, Search};

use crate::node::{Act, Command, Event, Letter, NOTE, Rule, Scribe, history, note, rule};
use crate::{doctored_outcomes, outcome, outcomes, run, runner};

pub const LONGEST_FAULT: Duration = millis(40);
/// A scenario that needs more attempts than this to enumerate is passed over.
pub const ATTEMPTS_MAX: u64 = 1500;
const SAMPLES: u64 = 100;

/// For each node, rules that give a few datagrams and timers in all. Some depend on the order of two inputs.
pub fn rules(dice: &mut Dice, nodes: usize) -> Vec<Vec<Rule>> {
    let mut rules = vec![Vec::new(); nodes];
    let mut inputs: Vec<_> = (0..nodes).map(|node| (node, '!')).collect();
    for name in ('a'..).take(3 + dice.below(3) as usize) {
        let &(node, cause) = dice.pick(&inputs).unwrap();
        let others: Vec<_> = inputs.iter().filter(|&&(at, other)| at == node && other != cause).collect();
        let before = dice.pick(&others).filter(|_| cause != '!' && dice.clone().chance(1, 3));
        let after: String = before.map(|(_, before)| *before).into_iter().chain([cause]).collect();
        let peer = (node + 1 + dice.below(nodes as u64 - 1) as usize) % nodes;
        let (act, at) = match dice.below(3) {
            0 => (Act::Set(10 * (1 + dice.below(7)), name), node),
            _ => (Act::Send(peer as u8, name), peer),
        };
        rules[node].push(rule(after, act));
        inputs.push((at, name));
        let reactions = [Act::Emit(name), Act::Emit(name), Act::Publish(name), Act::CancelTimers];
        rules[at].extend(reactions.get(dice.below(8) as usize).cloned().map(|act| rule(name, act)));
    }
    rules
}

/// Notes the order of the events of some nodes, and what the first node had published at each.
struct Onlooker {
    nodes: Vec<NodeId>,
    seen: String,
}

impl Monitor<Event> for Onlooker {
    fn observe(&mut self, seen: &Seen<'_, Event>, review: &mut Review<'_>) {
        if let (Happening::Event(Event::Emitted(name)), true) = (&seen.what, self.nodes.contains(&seen.node))
        {
            self.seen += &format!("{name}{:?} ", review.view.published::<char>(NodeId(0), "latest"));
        }
    }

    fn interests(&self) -> Vec<Interest> {
        self.nodes.iter().map(|&node| Interest::EVENTS.at(node)).collect()
    }

    fn report(&self, coverage: &mut Coverage) {
        coverage.reached.insert(format!("{NOTE}seen {}", self.seen), 1);
    }
}

#[seedbed::scenario(params(number = 0))]
fn generated(sim: &mut Sim<Scribe>) -> Outcome {
    let dice = &mut Dice::new(sim.param("number")?, "scenario");
    sim.limit_search(SearchLimits { faults: 1, attempts: ATTEMPTS_MAX });
    let latency = millis(10)..millis(*dice.pick(&[10, 25, 40, 40]).unwrap());
    sim.set_links(Links { latency, keep_order: dice.chance(1, 2), ..Links::default() });
    sim.set_longest_fault(LONGEST_FAULT);
    let count = 2 + dice.below(2) as usize;
    let nodes: Vec<_> = rules(dice, count).into_iter().map(|rules| sim.start("node", rules)).collect();
    let any_node = |dice: &mut Dice| *dice.pick(&nodes).unwrap();
    let span = |dice: &mut Dice| millis(5 * (1 + dice.below(12)));

    if dice.chance(1, 3) {
        sim.monitor(Onlooker { nodes: vec![any_node(dice), any_node(dice)], seen: String::new() });
    }
    if dice.chance(1, 4) {
        let (opener, violation) = (event!(Event::Emitted(_)).on(any_node(dice)), event!(Event::Emitted(_)));
        sim.never("an event after another", violation.on(any_node(dice))).after(opener, span(dice));
    }
    if dice.chance(1, 4) {
        let start = span(dice);
        sim.never("an event", event!(Event::Emitted(_)).on(any_node(dice))).over(start..start + span(dice));
    }
    if dice.chance(1, 6) {
        sim.drop(packet!(Letter).to(any_node(dice)).first(1));
    }
    let faults =
        [Faults::DROP, Faults::DUPLICATE, Faults::DELAY, Faults::RESTART, Faults::PAUSE, Faults::PARTITION];
    sim.allow(faults.get(dice.below(12) as usize).copied().unwrap_or(Faults::empty()));

    nodes.iter().for_each(|&node| sim.command(node, Command::Handle('!')));
    match dice.below(4) {
        0 => _ = sim.wait(event!(Event::Emitted(_))).within(span(dice) + millis(20))?,
        1 => sim.run_for(span(dice))?,
        _ => {}
    }
    if dice.chance(1, 3) {
        let node = sim.choose("the node to disturb", &nodes);
        if dice.chance(1, 3) { sim.restart(*node) } else { sim.command(*node, Command::Handle('?')) }
    }
    sim.run_for(millis(100))?;
    sim.allow(Faults::empty());
    sim.run_for(secs(1))?;
    for &node in &nodes {
        let history = history(sim, node)?;
        note(sim, &format!("{} had {history}", node.0));
    }
    Ok(())
}

/// Gives datagrams extreme latencies as often as ordinary ones, and proposes each kind of fault at most once.
struct Sampler {
    dice: Dice,
    sends_before_fault: i64,
    has_begun: bool,
}

impl Sampler {
    fn between(&mut self, range: Range<Duration>) -> Duration {
        [range.start, range.end]
            .get(self.dice.below(4) as usize)
            .copied()
            .unwrap_or_else(|| self.dice.duration(range))
    }
}

impl Strategy for Sampler {
    fn on_send(&mut self, _: &Outgoing, view: &dyn RunView, moves: &mut Vec<Move>) {
        self.sends_before_fault -= 1;
        let mut latencies = view.links().latency.clone();
        if self.sends_before_fault == 0 {
            let copy = Fate::Duplicate(Arrival::After(self.between(latencies.start..LONGEST_FAULT)));
            moves.extend([Fate::Drop, copy].map(Move::Fate));
            latencies.end = LONGEST_FAULT;
        }
        moves.push(Move::Fate(Fate::Arrive(Arrival::After(self.between(latencies)))));
    }

    fn on_wake(&mut self, view: &dyn RunView, moves: &mut Vec<Move>) {
        if std::mem::replace(&mut self.has_begun, true) {
            return;
        }
        let (node, duration) =
            (NodeId(self.dice.below(view.declared() as u64) as u32), self.between(millis(1)..LONGEST_FAULT));
        let cut = Action::Partition {
            from: vec![node],
            to: vec![NodeId((node.0 + 1) % 2)],
            one_way: true,
            duration,
        };
        let restart = Action::Restart { node, downtime: Some(duration), wiped: false, moved: false };
        for action in [restart, Action::Pause { node, duration }, cut] {
            let when = Trigger::At(VirtualTime::ZERO + self.dice.duration(micros(1)..millis(120)));
            moves.push(Move::Step(Step { id: EventId(self.dice.bits()), when, action }));
        }
    }
}

#[seedbed::strategy]
fn sampler(mut dice: Dice) -> impl Strategy {
    Sampler { sends_before_fault: dice.below(6) as i64, dice, has_begun: false }
}

/// Seeds, and the outcome that each has under the sampler.
pub fn samples(runner: &mut Runner, run: &Run) -> Vec<(u64, String)> {
    let sample = |seed| {
        let run = Run { seed, strategy: "sampler".parse().unwrap(), ..run.clone() };
        let attempt = Attempt { until: Until::End, ..Attempt::new(run, Choices::Strategy) };
        (seed, outcome(&runner.attempt(&attempt, drop).unwrap()))
    };
    (0..SAMPLES).map(sample).collect()
}

/// How the search of one scenario compares.
#[derive(Debug, PartialEq)]
enum Comparison {
    Agrees,
    /// It has too many orders to enumerate.
    TooLarge,
    /// The search said that it was not complete, so it makes no claim.
    Incomplete,
}

/// Panics if a search that says it is complete lacks an outcome, or has one that plain enumeration does not.
fn compare(runner: &mut Runner, number: u64) -> Comparison {
    let run = run("generated", &[("number", &number.to_string())]);
    let (reduced, summary) = outcomes(runner, Search::new(run.clone()).without_other_times());
    if summary.attempts == ATTEMPTS_MAX {
        return Comparison::TooLarge;
    } else if !summary.is_complete() {
        println!("scenario {number}: {summary}");
        return Comparison::Incomplete;
    }

    for (seed, sampled) in samples(runner, &run) {
        assert!(reduced.contains(&sampled), "scenario {number}, seed {seed}: the search missed `{sampled}`");
    }

    let (plain, whole) = outcomes(runner, Search::unreduced(run).without_other_times());
    if whole.attempts == ATTEMPTS_MAX {
        assert!(plain.is_subset(&reduced), "scenario {number}");
        return Comparison::TooLarge;
    }
    assert_eq!(reduced, plain, "scenario {number}");
    println!(
        "scenario {number}: {} outcomes, {} attempts of {}",
        plain.len(),
        summary.attempts,
        whole.attempts
    );
    Comparison::Agrees
}

/// Compares the first `count` scenarios, and returns how many agree.
fn compare_all(count: u64, threads: u64) -> usize {
    let share = |first| {
        let runner = &mut runner();
        (first..count).step_by(threads as usize).map(|number| compare(runner, number)).collect::<Vec<_>>()
    };
    let comparisons: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|first| scope.spawn(move || share(first))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let number_of = |kind| comparisons.iter().filter(|&comparison| *comparison == kind).count();
    assert_eq!(number_of(Comparison::Incomplete), 0);
    number_of(Comparison::Agrees)
}

#[test]
fn the_search_has_the_outcomes_of_plain_enumeration_and_of_every_sample() {
    assert!(compare_all(20, 2) >= 15);
}

/// Has the search take turns for independent although a check sees their order.
fn hide_observers(ending: &mut Ending) {
    let transitions = ending.path.iter_mut().flat_map(|path| &mut path.transitions);
    transitions
        .filter(|each| each.footprint == Footprint::Observed)
        .for_each(|each| each.footprint = Footprint::Node);
}

#[test]
fn plain_enumeration_shows_up_a_reduction_that_is_wrong() {
    let runner = &mut runner();
    for number in ["129", "188"] {
        let run = run("generated", &[("number", number)]);
        let [reduced, plain] = [Search::new(run.clone()), Search::unreduced(run)].map(|search| {
            let (outcomes, summary) = doctored_outcomes(runner, search.without_other_times(), hide_observers);
            assert!(summary.is_complete(), "{summary}");
            outcomes
        });
        assert!(reduced.is_subset(&plain) && reduced != plain, "scenario {number}");
    }
}

// This compares many more searches. It is off for its length, so run it after a change to the search. See
// `journal/every-order.md`.
#[test]
#[ignore = "takes several core-minutes"]
fn the_same_holds_of_a_thousand_scenarios() {
    assert!(compare_all(1200, 6) >= 1000);
}
