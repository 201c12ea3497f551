//! Marks the routine entries of a log, which stories and pages hide. It knows nothing of the node's protocol.
//!
//! A node that feeds the stock checks emits several events for each datagram, and they would bury the
//! exchange. An event's kind is taken to be its first word, and rare kinds are assumed to matter most.
//! Among many partitions, those that do not separate the failure's nodes are routine too.

use crate::wording::separates;
use seedbed_format::log::{Entry, What};
use seedbed_format::{Failure, NodeId};
use std::collections::HashMap;

/// Up to this many emitted events, or partitions, are all worth showing.
const FEW: usize = 12;
/// How many events are kept of the activation that failed a check. Any other keeps one.
const KEPT_AT_FAILURE: usize = 3;
/// How many lines are kept of those that a program printed just before it ended.
const LAST_LINES: usize = 16;
/// If there are at least this many kinds of event, a kind that makes up more than one in this many is routine.
const KINDS: usize = 4;

/// For each entry, whether it is routine. `links` are those of [`Causes`](crate::causes::Causes), and
/// `concerned` the nodes that the failure names.
pub(crate) fn mark(entries: &[Entry], links: &[Option<usize>], concerned: &[NodeId]) -> Vec<bool> {
    let partitions = entries.iter().filter(|entry| matches!(entry.what, What::Partition { .. } | What::Heal));
    let crowded = partitions.count() > FEW && !concerned.is_empty();
    let mut routine = Vec::<bool>::new();
    for (entry, link) in entries.iter().zip(links) {
        routine.push(match &entry.what {
            What::Publish(..) => true,
            What::Partition { .. } => crowded && !separates(entry, concerned),
            What::Event(_) => entry.routine,
            What::Heal => link.map_or(crowded, |partition| routine[partition]),
            _ => false,
        });
    }
    mark_routine_events(entries, links, &mut routine);
    // A program's last lines often say why it ends, and a runtime prints a stack after the one that does.
    if let [earlier @ .., Entry { what: What::CheckFailed(check), .. }] = entries
        && check == Failure::NO_ESCAPE
    {
        let is_text = |at: usize| matches!(&earlier[at].what, What::Event(text) if text.starts_with('"'));
        let is_last = |at: usize| at + 1 == earlier.len() && matches!(earlier[at].what, What::Event(_));
        let last_words = (0..earlier.len()).rev().take(LAST_LINES);
        for at in last_words.take_while(|&at| !earlier[at].routine && (is_last(at) || is_text(at))) {
            routine[at] = false;
        }
    }
    routine
}

fn mark_routine_events(entries: &[Entry], links: &[Option<usize>], routine: &mut [bool]) {
    let mut events: Vec<_> =
        entries.iter().enumerate().filter_map(|(at, entry)| Some((at, kind(entry)?))).collect();
    if events.len() <= FEW {
        return;
    }
    let mut counts = HashMap::<&str, usize>::new();
    events.iter().for_each(|(_, kind)| *counts.entry(kind).or_default() += 1);
    events.sort_by_key(|(_, kind)| counts[kind]);

    let failing = entries
        .last()
        .filter(|last| matches!(last.what, What::CheckFailed(_)))
        .and(links.last().copied().flatten());
    let mut kept = HashMap::<Option<usize>, Vec<&str>>::new();
    for &(at, kind) in &events {
        let is_common = counts.len() >= KINDS && counts[kind] * KINDS > events.len();
        let room = if links[at].is_some() && links[at] == failing {
            KEPT_AT_FAILURE
        } else {
            usize::from(!is_common)
        };
        let kept = kept.entry(links[at]).or_default();
        routine[at] = kept.len() >= room || kept.contains(&kind);
        if !routine[at] {
            kept.push(kind);
        }
    }
}

fn kind(entry: &Entry) -> Option<&str> {
    match &entry.what {
        What::Event(text) if !entry.routine => {
            text.split(|character: char| !character.is_alphanumeric()).next()
        }
        _ => None,
    }
}

#[test]
fn a_nodes_last_words_are_not_routine() {
    use seedbed_format::{EventId, VirtualTime};
    let lines = (0..2 * FEW).map(|number| What::Event(format!("\"line {number}\"")));
    let steps = [What::Synced].into_iter().chain(lines).chain([What::CheckFailed(Failure::NO_ESCAPE.into())]);
    let entries = Vec::from_iter(steps.zip(0..).map(|(what, index)| Entry {
        index,
        time: VirtualTime::ZERO,
        id: EventId(1),
        cause: None,
        node: Some(NodeId(0)),
        boot: 1,
        peer_boot: 0,
        decided: false,
        routine: false,
        what,
    }));
    let routine = mark(&entries, &vec![Some(0); entries.len()], &[NodeId(0)]);
    assert_eq!(routine[entries.len() - 18..], [&[true][..], &[false; 17]].concat());
}
