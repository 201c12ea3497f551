//! Why a shrunk schedule is no smaller, and what the scenario could declare to make it so.

use crate::text::{counted, printable};
use seedbed_format::schedule::Decision;
use seedbed_format::{Artifact, Crowd, Reproduction};

/// With more steps than this, it is worth saying how they could go.
const FEW_STEPS: usize = 12;

/// Why the shrunk schedule may hold more than the failure needs, or tell of something else than a bug.
pub(crate) fn shrinking_caveat(artifact: &Artifact) -> Option<String> {
    let of_follower = "It was not shrunk free of the failures before it, so it may be only their damage.";
    let of_undecided =
        "It is undecided which kind of fault it needs, so its group's id alone does not excuse it.";
    let of_budget = || match &artifact.unfinished_attempt {
        Some(why) => format!(
            "Shrinking stopped early, so the failure may need less than this.\nOne of its attempts could not finish: {}",
            printable(why)
        ),
        None => "Shrinking ran out of budget, so the failure may need less than this.".into(),
    };
    let is_plainly_out_of_budget =
        artifact.is_out_of_budget && !artifact.is_follower && artifact.crowd.is_none();
    let lines = (artifact.is_follower.then(|| of_follower.into()).into_iter())
        .chain(is_plainly_out_of_budget.then(of_budget))
        .chain(artifact.is_undecided().then(|| of_undecided.into()))
        .chain(artifact.crowd.map(|crowd| of_crowd(crowd, artifact.shrunk.log.nodes)))
        .chain(advice(artifact).map(String::from));
    lines.reduce(|text, line| text + "\n" + &line)
}

fn of_crowd(Crowd { needs_fault, smaller_runs, .. }: Crowd, nodes: u32) -> String {
    let tried = match smaller_runs {
        0 => String::new(),
        runs => format!(", and {} among fewer did not", counted(runs, "fresh run")),
    };
    let fault = match needs_fault {
        true => "It may need a fault: without the schedule's, these nodes did not have it by then.",
        false => "It needs no fault beyond any that the scenario itself makes.",
    };
    format!("It may need a crowd: {nodes} nodes are the fewest that were seen to have it{tried}.\n{fault}")
}

/// The declarations that the scenario lacks, and which would let shrinking remove what is left.
fn advice(Artifact { shrunk, crowd, .. }: &Artifact) -> impl Iterator<Item = &'static str> {
    let is_many = |removable| {
        let nodes = shrunk.participants.iter().filter(|node| node.removable == removable);
        nodes.count() > Reproduction::SMALL_NODES as usize
    };
    let decisions = shrunk.schedule.whole().into_iter().flat_map(|schedule| schedule.decisions.stream());
    let has_many_steps =
        decisions.filter(|decision| matches!(decision, Decision::Step(_))).count() > FEW_STEPS;
    let (has_crowd, allows_any_workload) = (is_many(true), shrunk.horizon.is_none());
    let all = [
        (
            is_many(false),
            "Shrinking keeps every node of `sim.start`. It can remove those of `sim.background` and `sim.start_many`.",
        ),
        (
            !allows_any_workload && (has_crowd || has_many_steps),
            "Shrinking keeps what a check may rely on. If the checks hold with any subset of the background nodes\n\
             and declared steps, `sim.allow_any_workload()` lets it remove more.",
        ),
        (
            has_crowd && shrunk.failure.is_overdue(),
            "A wait can be missed for want of nodes, so they stay unless it comes after `sim.calm()` and is met without faults.",
        ),
        (
            crowd.is_some() && shrunk.failure.nodes.is_empty(),
            "The failure names no node. If `Review::fail` names those concerned, their conversations can be cut out.",
        ),
        (
            crowd.is_some_and(|crowd| crowd.lacks_stand_ins && crowd.needs_fault),
            "If nodes learn of their peers from others, `sim.stand_ins` lets prompts take the place of those others.",
        ),
    ];
    all.into_iter().filter(|&(applies, _)| applies).map(|(_, advice)| advice)
}
