//! Generated scripts that use every way of making a deadline. Their searches are compared with sampling.

use std::ops::Range;
use std::time::Duration;

use seedbed::prelude::*;
use seedbed::{Action, Dice, Impairment, Links, Nat, NatKind, Packets, SearchLimits, Tokio};
use seedbed_format::Run;
use seedbed_runner::Search;

use crate::generated::{ATTEMPTS_MAX, LONGEST_FAULT, rules, samples};
use crate::node::{AsyncScribe, Command, Event, Scribe, history, note};
use crate::{outcomes, run, runner};

/// The note of a script whose nodes run on tokio.
const ON_TOKIO: &str = "on tokio";

fn span(dice: &mut Dice) -> Duration {
    millis(5 * (1 + dice.below(12)))
}

/// Lets some time pass, in one of the ways that a script has.
fn pass_time(sim: &mut Sim<Scribe>, dice: &mut Dice, nodes: &[NodeId]) -> Outcome {
    let (node, length, fixed) = (*dice.pick(nodes).unwrap(), span(dice), VirtualTime::ZERO + span(dice) * 2);
    let arrival = Packets::any().to(node).delivered();
    let is_met = match dice.below(7) {
        0 => return sim.run_for(length),
        1 => return sim.run_until(fixed),
        2 => return sim.run_until(sim.now() + length),
        3 => sim.wait(event!(Event::Emitted(_))).at_most(length)?.is_some(),
        4 => sim.wait(published("latest", |_: &char| true).lasting(length / 2)).at_most(length)?.is_some(),
        5 => {
            let left = VirtualTime::ZERO + millis(150) - sim.now();
            sim.wait(arrival).at_most(left)?.is_some()
        }
        _ => sim.wait(arrival).at_most(length)?.is_some(),
    };
    note(sim, &format!("wait {} was met: {is_met}", dice.bits()));
    Ok(())
}

/// Does something to one node, and lets time pass before it ends that.
fn disturb(sim: &mut Sim<Scribe>, dice: &mut Dice, nodes: &[NodeId]) -> Outcome {
    let (node, length) = (*dice.pick(nodes).unwrap(), span(dice));
    match dice.below(7) {
        0 => {
            sim.pause(node);
            pass_time(sim, dice, nodes)?;
            sim.resume(node);
        }
        1 => {
            sim.crash(node);
            pass_time(sim, dice, nodes)?;
            sim.restart(node);
        }
        2 => {
            let at = if dice.chance(1, 2) { sim.now() } else { VirtualTime::ZERO + millis(60) };
            let restart = Action::Restart { node, downtime: Some(length), wiped: false, moved: false };
            let action = if dice.chance(1, 2) { restart } else { Action::Pause { node, duration: length } };
            sim.declare(at + span(dice), action);
        }
        3 => sim.command(node, Command::Handle('?')),
        4 => sim.never("an event", event!(Event::Emitted(_)).on(node)).over(length..length + span(dice)),
        _ => {}
    }
    Ok(())
}

/// Cuts a link for a while, or for good.
fn cut(sim: &mut Sim<Scribe>, dice: &mut Dice, nodes: &[NodeId]) -> Outcome {
    let place = dice.below(nodes.len() as u64) as usize;
    let (from, to) = ([nodes[place]], [nodes[(place + 1) % nodes.len()]]);
    if dice.chance(1, 2) {
        sim.partition(&from, &to)
    } else {
        sim.partition_one_way(&from, &to)
    };
    if dice.chance(2, 3) {
        pass_time(sim, dice, nodes)?;
        sim.heal();
    }
    Ok(())
}

#[seedbed::scenario(params(number = 0, cuts = false))]
fn script(sim: &mut Sim<Scribe>) -> Outcome {
    let dice = &mut Dice::new(sim.param("number")?, "script");
    sim.limit_search(SearchLimits { faults: 1, attempts: ATTEMPTS_MAX });
    let links = Links { latency: millis(10)..millis(40), keep_order: dice.chance(1, 2), ..Links::default() };
    sim.set_links(links.clone());
    sim.set_longest_fault(LONGEST_FAULT);
    let (count, has_tokio) = (2 + dice.below(2) as usize, dice.chance(1, 4));
    if has_tokio {
        note(sim, ON_TOKIO);
    }
    let start = |rules| match has_tokio {
        true => sim.start_as::<Tokio<AsyncScribe>>("node", rules),
        false => sim.start("node", rules),
    };
    let nodes: Vec<_> = rules(dice, count).into_iter().map(start).collect();
    let (node, is_confined) = (*dice.pick(&nodes).unwrap(), dice.chance(1, 3));
    if dice.chance(1, 8) {
        sim.impair(node, Impairment::Mtu(20));
    }
    if dice.chance(1, 8) {
        sim.impair(node, Impairment::Nat(Nat { kind: NatKind::FullCone, timeout: span(dice) }));
    }
    let gate = dice.chance(1, 4).then(|| sim.hold(Packets::any().to(node).first(1 + dice.below(2))));
    if dice.chance(1, 4) {
        sim.delay(Packets::any().to(*dice.pick(&nodes).unwrap()), span(dice));
    }
    if is_confined {
        sim.begin_searched_part();
    }
    let faults =
        [Faults::DROP, Faults::DUPLICATE, Faults::DELAY, Faults::RESTART, Faults::PAUSE, Faults::PARTITION];
    sim.allow(faults.get(dice.below(18) as usize).copied().unwrap_or(Faults::empty()));

    nodes.iter().for_each(|&node| sim.command(node, Command::Handle('!')));
    // After a brief part, nearly everything happens in what it has left open.
    let is_brief = is_confined && dice.chance(1, 3);
    for _ in (0..=dice.below(2)).filter(|_| !is_brief) {
        pass_time(sim, dice, &nodes)?;
        if sim.param("cuts")? { cut(sim, dice, &nodes)? } else { disturb(sim, dice, &nodes)? }
    }
    gate.into_iter().for_each(|gate| sim.release(gate));
    if is_brief {
        sim.run_for(millis(1))?
    } else {
        pass_time(sim, dice, &nodes)?
    }
    sim.calm();
    if is_confined {
        // The sampler knows nothing of parts, so it is left no choice of latency, nor of order within a link.
        sim.set_links(Links { latency: millis(10)..millis(10), keep_order: true, ..links });
        sim.end_searched_part();
    }
    if is_brief {
        sim.run_for(span(dice) * 2)?;
        sim.command(node, Command::Handle('?'));
    }
    sim.run_for(secs(1))?;
    for &node in &nodes {
        let history = history(sim, node)?;
        note(sim, &format!("{} had {history}", node.0));
    }
    Ok(())
}

/// Compares the scripts with these numbers. Returns how many of their searches are complete, and how many of those have tokio.
fn compare_all(numbers: Range<u64>, cuts: bool, threads: u64) -> (usize, usize) {
    let count = numbers.end - numbers.start;
    let share = |first| {
        let runner = &mut runner();
        let compare = |number: u64| {
            let run = run("script", &[("number", &number.to_string()), ("cuts", &cuts.to_string())]);
            let by_orders = |seed| Search::new(Run { seed, ..run.clone() }).without_other_times();
            let (found, summary) = outcomes(runner, by_orders(run.seed));
            if !summary.is_complete() {
                println!("script {number} is not complete: {:?}", summary.gaps);
                return None;
            }
            // No node here reads the clock, so other times must leave the search complete.
            let (_, summary) = outcomes(runner, Search::new(run.clone()));
            assert!(summary.is_complete(), "script {number}: {summary}");
            let sampled = samples(runner, &run);
            // The seed breaks the ties outside a searched part, so a sample's own seed has the last word.
            let missed = sampled.into_iter().find(|&(seed, ref sampled)| {
                !found.contains(sampled) && !outcomes(runner, by_orders(seed)).0.contains(sampled)
            });
            let missed = missed.map(|(seed, sampled)| format!("script {number}, seed {seed}: {sampled}"));
            Some((found.iter().all(|outcome| outcome.contains(ON_TOKIO)), missed))
        };
        (numbers.start + first..numbers.end).step_by(threads as usize).filter_map(compare).collect::<Vec<_>>()
    };
    let complete: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|first| scope.spawn(move || share(first))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let on_tokio = complete.iter().filter(|(has_tokio, _)| *has_tokio).count();
    println!("{} of {count} are complete, and {on_tokio} of those have tokio", complete.len());
    let missed: Vec<_> = complete.iter().filter_map(|(_, missed)| missed.as_ref()).collect();
    assert!(missed.is_empty(), "{} complete searches lack an outcome: {missed:#?}", missed.len());
    (complete.len(), on_tokio)
}

#[test]
fn a_complete_search_of_a_script_has_the_outcome_of_every_sample() {
    let (complete, on_tokio) = compare_all(0..40, false, 2);
    assert!(complete >= 30 && on_tokio >= 5);
}

#[test]
fn the_same_holds_of_scripts_that_cut_links() {
    assert!(compare_all(0..12, true, 2).0 >= 9);
}

#[test]
fn a_lasting_rule_that_has_held_leaves_no_alarm_for_other_times_to_find() {
    assert_eq!(compare_all(385..386, false, 1).0, 1);
}

// This compares many more searches. It is off for its length, so run it after a change to the search. See
// `journal/every-order.md`.
#[test]
#[ignore = "takes several core-minutes"]
fn the_same_holds_of_two_thousand_scripts() {
    let (complete, on_tokio) = compare_all(0..2000, false, 4);
    assert!(complete >= 1500 && on_tokio >= 300);
}

#[test]
#[ignore = "takes several core-minutes"]
fn the_same_holds_of_five_hundred_scripts_that_cut_links() {
    assert!(compare_all(0..500, true, 4).0 >= 375);
}
