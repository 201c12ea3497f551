//! The lookups by which a settled network is judged.

use super::messages::Lookup;
use super::monitor::{Judge, Miss};
use super::promises::Answers;
use super::prompts::{self, LookupPrompter};
use super::spell::{Load, PERIODS};
use crate::discovery::checks::SAMPLE_INTERVAL;
use crate::discovery::growth::PERIOD;
use seedbed_node::secs;
use seedbed_sim::{Dice, Launch, NodeId, Outcome, Sim};
use std::cell::RefCell;
use std::time::Duration;

/// The time over which a round of lookups begins.
const ROUND: Duration = secs(10);
/// How many probes even the smallest network gets.
const PROBES_LEAST: usize = 16;
/// How many nodes are looked up again and again.
const REPEATED: usize = 4;

/// Gives the network its time to settle.
pub(super) fn settle<L: Launch>(sim: &mut Sim<L>, judge: &RefCell<Judge>) -> Outcome {
    // That time moves with a fault that ends late, then with a node that ends by itself, and then with its next boot.
    for _ in 0..4 {
        let settled = judge.borrow().settled();
        sim.run_until(settled)?;
    }
    Ok(())
}

/// Has each live node look up another, and be looked up, as is each dead one. Returns when no lookup is open or to be repeated.
pub(super) fn probe<L: Launch<Command = Lookup>>(
    sim: &mut Sim<L>,
    judge: &RefCell<Judge>,
    prompter: &LookupPrompter,
) -> Outcome {
    let mut dice = sim.dice("probes").fork(sim.now().0);
    let pairs = pairs(&judge.borrow(), prompter.answers, &mut dice);
    for (node, target) in pairs {
        let at = sim.now() + dice.duration(Duration::ZERO..ROUND);
        sim.declare(at, prompts::lookup(prompter.answers, node, target));
    }
    sim.run_for(ROUND)?;
    loop {
        wait_for_answers(sim, judge)?;
        let misses = std::mem::take(&mut judge.borrow_mut().misses);
        if misses.is_empty() {
            return Ok(());
        }
        // These are the scenario's own commands, which shrinking cannot remove. Each has a moment of its own, or two
        // lookups that got in each other's way would do so again.
        let gap = ROUND / misses.len() as u32;
        for Miss { node, target, tries } in misses {
            sim.run_for(dice.duration(gap / 2..gap))?;
            if judge.borrow().truth.machines[&node].is_up {
                let lookup = prompter.next_lookup(node, target);
                judge.borrow_mut().repeats.insert((node, lookup.ticket), tries);
                sim.command(node, lookup);
            }
        }
    }
}

/// Leaves the nodes alone for a spell.
pub(super) fn idle<L: Launch>(sim: &mut Sim<L>, judge: &RefCell<Judge>) -> Outcome {
    sim.run_for(PERIODS * PERIOD + 2 * SAMPLE_INTERVAL)?;
    while judge.borrow().is_in_doubt() {
        sim.run_for(SAMPLE_INTERVAL)?;
    }
    Ok(())
}

/// Has one node look up the same few others, dead or alive, one after another for a spell. One round comes first, to
/// fill any cache, so what grows after that is left behind by each lookup.
pub(super) fn repeat<L: Launch<Command = Lookup>>(
    sim: &mut Sim<L>,
    judge: &RefCell<Judge>,
    prompter: &LookupPrompter,
) -> Outcome {
    let mut nodes = Vec::from_iter(judge.borrow().truth.booted().map(|(node, _)| node));
    sim.dice("repeats").shuffle(&mut nodes);
    let is_up = |node: &NodeId| judge.borrow().truth.machines[node].is_up;
    let Some(node) = nodes.iter().position(is_up).map(|place| nodes.remove(place)) else { return Ok(()) };
    nodes.truncate(REPEATED);
    let look_up = |sim: &mut Sim<L>, target: NodeId| {
        if is_up(&node) {
            let lookup = prompter.next_lookup(node, target);
            judge.borrow_mut().count_as_next_try(node, target, lookup.ticket);
            sim.command(node, lookup);
        }
        wait_for_answers(sim, judge)?;
        sim.run_for(SAMPLE_INTERVAL)
    };
    nodes.iter().try_for_each(|&target| look_up(sim, target))?;
    judge.borrow_mut().sample_under(Some(Load::Repeats));
    // A period ends between lookups, so each runs over a little.
    let end = sim.now() + PERIODS * PERIOD + PERIOD / 2;
    for &target in nodes.iter().cycle() {
        if sim.now() >= end && !judge.borrow().is_in_doubt() {
            break;
        }
        look_up(sim, target)?;
    }
    Ok(())
}

fn wait_for_answers<L: Launch>(sim: &mut Sim<L>, judge: &RefCell<Judge>) -> Outcome {
    while judge.borrow().is_waiting() {
        sim.run_for(secs(1))?;
    }
    Ok(())
}

fn pairs(judge: &Judge, answers: Answers, dice: &mut Dice) -> Vec<(NodeId, NodeId)> {
    let (mut live, mut pairs) = (Vec::from_iter(judge.truth.live().map(|(node, _)| node)), Vec::new());
    while !live.is_empty() && pairs.len() < PROBES_LEAST {
        dice.shuffle(&mut live);
        pairs.extend(live.iter().copied().zip(live.iter().copied().cycle().skip(1)));
    }
    let dead = judge.truth.booted().filter(|(_, it)| !it.is_up && answers == Answers::Target);
    pairs.extend(live.iter().copied().cycle().zip(dead.map(|(node, _)| node)));
    pairs
}
