//! The split replies of which only some parts have left.

use crate::discovery::history::{History, NodeMap};
use crate::discovery::observation::MemberDatagram;
use seedbed_format::NodeId;
use seedbed_node::{Label, VirtualTime};

struct Unfinished {
    to: NodeId,
    /// What the labels of its parts have in common.
    label: Label,
    sent: u8,
    /// When the next part is due, on the sender's unpaused clock.
    due: VirtualTime,
}

#[derive(Default)]
pub(super) struct LeavingReplies(NodeMap<Vec<Unfinished>>);

impl LeavingReplies {
    /// Notes that a part is leaving, and says whether its reply is now whole.
    pub fn sent(&mut self, datagram: MemberDatagram<'_>, history: &History) -> bool {
        let MemberDatagram { from, to, label: &own, .. } = datagram;
        if own.parts <= 1 {
            return true;
        }
        let (member, label, replies) = (&history[from], Label { part: 0, ..own }, self.0.get_mut(from));
        let now = member.unpaused(history.now);
        replies.retain(|reply| now <= reply.due);
        let earlier = replies.extract_if(.., |reply| (reply.to, reply.label) == (to, label)).next();
        let sent = earlier.map_or(1, |reply| reply.sent.saturating_add(1));
        // A tap has counted already: it numbers a part by how many different ones have left.
        let is_whole = if member.profile.reports.wire { own.part } else { sent } >= own.parts;
        if !is_whole {
            replies.push(Unfinished { to, label, sent, due: now + member.profile.command_deadline });
        }
        is_whole
    }

    /// How long the node has left for the next part, if it is in the middle of a reply to this peer.
    pub fn time_left(&self, node: NodeId, peer: NodeId, history: &History) -> Option<std::time::Duration> {
        let now = history[node].unpaused(history.now);
        let due = self.0.get(node)?.iter().filter(|reply| reply.to == peer).map(|reply| reply.due).max()?;
        (now <= due).then(|| due - now)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.get_mut(node).clear();
    }
}
