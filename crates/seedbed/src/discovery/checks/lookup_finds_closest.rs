//! `lookup-finds-closest`: in the calm tail, a lookup returns the closest live nodes among those that its replies named.
//!
//! The closest nodes in the whole network would be too much to ask, since tables need not hold them. A named node that
//! the lookup asked in vain is excused: its record may be stale, and `recovers` judges the request itself.
//!
//! A node that is seen through a tap is judged during faults too. It does not say what it made of a reply, so only its
//! lookups can show that it dropped part of one.

use super::{Check, Checker, Findings, History, Observation, Rule};
use crate::discovery::history::Lookup;
use seedbed_format::NodeId;
use seedbed_node::discovery::{PeerTag, Profile, RecordTags};

const CHECK: Check = Check::LookupFindsClosest;

#[derive(Default)]
pub(super) struct LookupFindsClosest;

impl Checker for LookupFindsClosest {
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        if let Observation::LookupOver { node, lookup, found } = seen
            && (lookup.calm || lookup.is_tapped())
            && !lookup.named.is_empty()
            && history[node].profile.reports.shows_lookup_requests()
        {
            judge(node, lookup, found, history, findings);
        }
    }
}

fn judge(node: NodeId, lookup: &Lookup, found: &RecordTags, history: &History, findings: &mut Findings) {
    let member = &history[node];
    // Waiting on dead nodes can use up a lookup's time.
    if member.unpaused(history.now) >= lookup.due && !lookup.unanswered.is_empty() {
        return;
    }
    // So can faults, and a node's own clock runs on while it is paused.
    let Profile { request_deadline, lookup_deadline, .. } = member.profile;
    if !lookup.calm && history.now + request_deadline >= lookup.started + lookup_deadline {
        return;
    }
    findings.exercise(Rule::LookupFindsClosest);
    let is_live = |peer| history.live(peer, lookup.started).is_some();
    let is_tapped = lookup.is_tapped();
    let distance = |peer: PeerTag| peer.distance(lookup.target);
    // During faults, a node may go down after it has earned its place in the result.
    let counts = |&peer: &PeerTag| is_tapped || is_live(peer);
    let mut returned: Vec<u64> = found.iter().map(|tag| tag.peer()).filter(counts).map(distance).collect();
    returned.sort_unstable();
    returned.dedup();
    let farthest = returned.get(lookup.size.saturating_sub(1)).copied().unwrap_or(u64::MAX);
    // A lookup cannot know that a node is dead without asking it, and a tap shows whom it asked.
    let is_owed = |peer| if is_tapped { history.owner(peer).is_some() } else { is_live(peer) };
    let is_missed = |&peer: &PeerTag| {
        distance(peer) < farthest
            && !returned.contains(&distance(peer))
            && Some(peer) != member.tag()
            && !lookup.unanswered.contains(&peer)
            && is_owed(peer)
    };
    if let Some(missed) = lookup.named.iter().copied().filter(is_missed).min_by_key(|&peer| distance(peer)) {
        let closer = returned.partition_point(|&other| other < distance(missed));
        let (reason, others) = match is_tapped {
            true => ("was named in a reply that reached it whole and in time", "closer"),
            false => ("is live and was named to it", "live and closer"),
        };
        let message = format!(
            "{}'s lookup {} left out {}, which {reason}; of the {} nodes returned, {closer} are {others}",
            member.name,
            lookup.id.0,
            history.name_of(missed),
            found.len(),
        );
        let circumstance = if lookup.named_with_copy.contains(&missed) {
            "after a part of the reply that named it arrived twice"
        } else {
            "with no part of that reply repeated"
        };
        findings.fail(
            CHECK,
            ("a lookup left out a closer node", circumstance),
            [node].into_iter().chain(history.node_of(missed)),
            message,
        );
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const LEFT_OUT: &str = "a lookup left out a closer node";

    /// Ada looks for Bob, two nodes at a time, and Dee names everyone. The order of distance is Bob, Ada, Dee, Cal.
    fn lookup_in(fixture: &mut Fixture, silent: &[NodeId], found: &[NodeId]) {
        let lookup = fixture.look_up(ADA, BOB);
        let request = fixture.ask_for(lookup, ADA, DEE);
        fixture.end(request, Reply::Complete(records_of(&[ADA, BOB, CAL, DEE])));
        for &peer in silent {
            let request = fixture.ask_for(lookup, ADA, peer);
            fixture.end(request, Reply::Missing);
        }
        fixture.emit(ADA, Event::LookupEnded { lookup, found: records_of(found) });
    }

    #[test]
    fn a_farther_node_may_not_take_the_place_of_a_closer_one() {
        let mut fixture = Fixture::of(super::CHECK);
        lookup_in(fixture.calm(), &[], &[DEE, BOB]);
        fixture.holds();
        lookup_in(&mut fixture, &[], &[BOB, CAL]);
        fixture.fails(LEFT_OUT);
    }

    #[test]
    fn a_short_result_fails() {
        let mut fixture = Fixture::of(super::CHECK);
        lookup_in(fixture.calm(), &[], &[BOB]);
        fixture.fails(LEFT_OUT);
    }

    #[test]
    fn dead_and_silent_nodes_are_not_owed_and_nothing_is_before_the_calm() {
        let mut fixture = Fixture::of(super::CHECK);
        lookup_in(&mut fixture, &[], &[]);
        lookup_in(fixture.crash(CAL, false).calm(), &[BOB], &[DEE]);
        fixture.holds();
    }
}
