//! `lookup-finds-closest`: in the calm tail, a lookup returns the closest live nodes among those that its replies named.
//!
//! The closest nodes in the whole network would be too much to ask, since tables need not hold them. A named node that
//! the lookup asked in vain is excused: its record may be stale, and `recovers` judges the request itself.

use super::{Check, Checker, Findings, Observation, Rule, World};
use crate::discovery::world::Lookup;
use seedbed_format::NodeId;
use seedbed_node::discovery::{PeerTag, RecordTags};

const CHECK: Check = Check::LookupFindsClosest;

#[derive(Default)]
pub(super) struct LookupFindsClosest;

impl Checker for LookupFindsClosest {
    fn see(&mut self, seen: Observation<'_>, world: &World, findings: &mut Findings) {
        if let Observation::LookupOver { node, lookup, found } = seen
            && !lookup.named.is_empty()
            && world[node].profile.reports.lookup_requests
        {
            judge(node, lookup, found, world, findings);
        }
    }
}

fn judge(node: NodeId, lookup: &Lookup, found: &RecordTags, world: &World, findings: &mut Findings) {
    let member = &world[node];
    // Waiting on dead nodes can use up a lookup's time.
    if member.unpaused(world.now) >= lookup.due && !lookup.unanswered.is_empty() {
        return;
    }
    findings.exercise(Rule::LookupFindsClosest);
    let is_live = |peer| world.live(peer, lookup.started).is_some();
    let distance = |peer: PeerTag| peer.distance(lookup.target);
    let mut returned: Vec<u64> =
        found.iter().map(|tag| tag.peer()).filter(|&peer| is_live(peer)).map(distance).collect();
    returned.sort_unstable();
    returned.dedup();
    let farthest = returned.get(member.profile.lookup_size.saturating_sub(1)).copied().unwrap_or(u64::MAX);
    let is_missed = |&peer: &PeerTag| {
        !returned.contains(&distance(peer))
            && Some(peer) != member.tag()
            && !lookup.unanswered.contains(&peer)
            && is_live(peer)
    };
    // Hundreds are named, and nearly all are far or were returned. This drops them with one well-predicted branch.
    let mut some_returned = [u64::MAX; 256];
    returned.iter().for_each(|&distance| some_returned[distance as usize % 256] = distance);
    let may_be_missed = |&peer: &PeerTag| {
        (distance(peer) < farthest) & (some_returned[distance(peer) as usize % 256] != distance(peer))
    };
    if let Some(missed) = lookup
        .named
        .iter()
        .copied()
        .filter(may_be_missed)
        .filter(is_missed)
        .min_by_key(|&peer| distance(peer))
    {
        let closer = returned.partition_point(|&other| other < distance(missed));
        let message = format!(
            "{}'s lookup {} left out {}, which is live and was named to it; of the {} nodes returned, {closer} are live and closer",
            member.name,
            lookup.id.0,
            world.name_of(missed),
            found.len(),
        );
        findings.fail(
            CHECK,
            "a lookup left out a closer node",
            [node].into_iter().chain(world.node_of(missed)),
            message,
        );
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::story::*;

    const LEFT_OUT: &str = "a lookup left out a closer node";

    /// Ada looks for Bob, two nodes at a time, and Dee names everyone. The order of distance is Bob, Ada, Dee, Cal.
    fn lookup_in(story: &mut Story, silent: &[NodeId], found: &[NodeId]) {
        let lookup = story.look_up(ADA, BOB);
        let request = story.ask_for(lookup, ADA, DEE);
        story.end(request, Reply::Complete(records_of(&[ADA, BOB, CAL, DEE])));
        for &peer in silent {
            let request = story.ask_for(lookup, ADA, peer);
            story.end(request, Reply::Missing);
        }
        story.emit(ADA, Event::LookupEnded { lookup, found: records_of(found) });
    }

    #[test]
    fn a_farther_node_may_not_take_the_place_of_a_closer_one() {
        let mut story = Story::of(super::CHECK);
        lookup_in(story.calm(), &[], &[DEE, BOB]);
        story.holds();
        lookup_in(&mut story, &[], &[BOB, CAL]);
        story.fails(LEFT_OUT);
    }

    #[test]
    fn a_short_result_fails() {
        let mut story = Story::of(super::CHECK);
        lookup_in(story.calm(), &[], &[BOB]);
        story.fails(LEFT_OUT);
    }

    #[test]
    fn dead_and_silent_nodes_are_not_owed_and_nothing_is_before_the_calm() {
        let mut story = Story::of(super::CHECK);
        lookup_in(&mut story, &[], &[]);
        lookup_in(story.crash(CAL, false).calm(), &[BOB], &[DEE]);
        story.holds();
    }
}
