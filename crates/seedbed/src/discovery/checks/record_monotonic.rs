//! `record-monotonic`: no sequence number falls, or is reused for other content.
//!
//! This binds a node's own record across boots that kept the disk, and a peer's record while it stays in the table.

use super::checker::Checker;
use super::names::Check;
use super::{Findings, History, Observation, Rule};
use crate::discovery::circumstances::STALLED;
use crate::discovery::excuses::Excuses;
use crate::discovery::observation::MemberDatagram;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, Event, PeerTag, Record, kind};

const CHECK: Check = Check::RecordMonotonic;
const NEW_SESSION: &str = "when a session with the owner began";

#[derive(Default)]
pub(super) struct RecordMonotonic {
    /// The position of each node's latest publication of its own record.
    published_at: FxHashMap<NodeId, u64>,
    /// When a datagram that begins a session last reached a node from a peer, on the node's unpaused clock. That
    /// stands still during a stall.
    greeted_at: FxHashMap<(NodeId, NodeId), VirtualTime>,
}

impl Checker for RecordMonotonic {
    #[inline(always)]
    fn see(&mut self, seen: Observation<'_>, history: &History, findings: &mut Findings) {
        match seen {
            Observation::Emitted { node, event: Event::Published(record) } => {
                findings.subject = self.published_at.insert(node, history.position);
                published(node, record, history, findings)
            }
            Observation::Emitted { node, event: &Event::Stored { peer, seq, content } } => {
                let now = history[node].unpaused(history.now);
                let is_greeted = || {
                    let mut greetings = self.greeted_at.iter();
                    greetings
                        .any(|(&(to, from), &at)| (to, at) == (node, now) && is_owner(from, peer, history))
                };
                stored(node, peer, (seq, content), is_greeted, history, findings);
            }
            Observation::Delivered { datagram: MemberDatagram { from, to, label, .. }, .. }
                if history[to].may_lag && history.can_begin_session(to, from, label) =>
            {
                self.greeted_at.insert((to, from), history[to].unpaused(history.now));
            }
            _ => {}
        }
    }
}

/// What is wrong with following one sequence number and content with another.
fn regression(old: (u64, Digest), new: (u64, Digest)) -> Option<String> {
    if new.0 < old.0 {
        Some(format!("sequence number {} after {}", new.0, old.0))
    } else {
        (new.0 == old.0 && new.1 != old.1)
            .then(|| format!("sequence number {} again, with other content", new.0))
    }
}

fn published(node: NodeId, new: &Record, history: &History, findings: &mut Findings) {
    let member = &history[node];
    let Some(old) = member.record.as_ref().filter(|_| !member.wiped) else { return };
    findings.exercise(Rule::OwnRecordRises);
    if let Some(regression) = regression((old.seq, old.content), (new.seq, new.content)) {
        let message = format!("{} published {regression}", member.name);
        let circumstance = if member.is_ready() {
            "within one boot"
        } else if new.seq <= 1 {
            "when a restart began the count again"
        } else {
            "when a restart lost a recent change"
        };
        findings.fail(CHECK, ("a node's own sequence number did not rise", circumstance), [node], message);
    }
}

fn stored(
    node: NodeId,
    peer: PeerTag,
    new: (u64, Digest),
    is_greeted: impl Fn() -> bool,
    history: &History,
    findings: &mut Findings,
) {
    let Some(old) = history[node].table.get(peer) else { return };
    findings.exercise(Rule::StoredRecordRises);
    findings.subject = Some(old.position);
    if let Some(regression) = regression((old.seq, old.content), new) {
        let source = history.handled_by(node).map(|handling| handling.from);
        let subject = history.node_of(peer).filter(|&subject| Some(subject) != source);
        let message =
            format!("{} stored {}'s record with {regression}", history[node].name, history.name_of(peer));
        let nodes = [node].into_iter().chain(source).chain(subject);
        let circumstance = match history.is_excused(Excuses::OUT_OF_ORDER, node, None, history.now) {
            true if is_greeted() => NEW_SESSION,
            true => STALLED,
            false => origin(node, peer, old.stored_at, history),
        };
        findings.fail(CHECK, ("a stored sequence number did not rise", circumstance), nodes, message);
    }
}

fn is_owner(sender: NodeId, owner: PeerTag, history: &History) -> bool {
    history.node_of(owner) == Some(sender)
        || (!history[sender].is_ours && history.records.invented_at(owner).is_some())
}

/// What made a node store a record of `owner`, in place of the one that it had stored at `old_stored_at`.
fn origin(node: NodeId, owner: PeerTag, old_stored_at: VirtualTime, history: &History) -> &'static str {
    let Some((sender, kind)) =
        history.prompted_by(node).filter(|&(sender, _)| is_owner(sender, owner, history))
    else {
        return "with nothing arriving from the record's owner";
    };
    // Each end of a new session picks its record of the other in advance, and may have learned a better one since.
    let mut challenges = history.challenges.unexpired(node, history.now);
    let first_challenge = challenges.find(|challenge| challenge.peer == sender);
    let knew_better = first_challenge.is_some_and(|challenge| old_stored_at < challenge.issued_at);
    match kind {
        kind::Handshake if knew_better => {
            "when the owner answered a challenge that was sent with the better record at hand"
        }
        kind::Challenge | kind::Handshake => NEW_SESSION,
        kind::Nodes if history.is_getting_sessions_record(node, owner) => NEW_SESSION,
        kind::Nodes => "when the owner's list of nodes arrived",
        _ => "when another message of the owner arrived",
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    const OWN: &str = "a node's own sequence number did not rise";

    #[test]
    fn a_restart_may_reset_the_number_only_if_it_lost_the_disk() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.publish(ADA, 2, "new").crash(ADA, true).boot(ADA).publish(ADA, 1, "first").holds();
        fixture.publish(ADA, 2, "newer").crash(ADA, false).boot(ADA).publish(ADA, 2, "newer").holds();
        fixture.crash(ADA, false).boot(ADA).publish(ADA, 1, "first").fails(OWN);
    }

    #[test]
    fn a_fall_is_about_the_record_that_it_fell_from() {
        let mut own = Fixture::of(super::CHECK);
        let published = own.publish(ADA, 2, "new").position();
        own.crash(ADA, false).boot(ADA).publish(ADA, 1, "first");
        assert_eq!(own.subject(), Some(published));

        let mut stored = Fixture::of(super::CHECK);
        let position = stored.store(ADA, BOB, 3).position();
        assert_eq!(stored.store(ADA, BOB, 2).subject(), Some(position));
    }

    #[test]
    fn one_number_for_two_contents_fails() {
        Fixture::of(super::CHECK).publish(ADA, 2, "one").publish(ADA, 2, "other").fails(OWN);
    }

    #[test]
    fn an_older_record_may_be_stored_only_after_an_eviction() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.store(ADA, BOB, 1).store(ADA, BOB, 3).evict(ADA, BOB).store(ADA, BOB, 2).holds();
        fixture.store(ADA, BOB, 1).fails("a stored sequence number did not rise");
    }

    #[test]
    fn a_damaged_challenge_counts_as_arriving_from_its_sender() {
        let mut fixture = Fixture::of(super::CHECK);
        fixture.store(ADA, BOB, 3).forge_as(BOB, ADA, kind::Challenge).store(ADA, BOB, 2);
        assert_eq!(fixture.circumstance(), "when a session with the owner began");
    }
}
