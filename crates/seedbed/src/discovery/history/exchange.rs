//! Whether the openers, challenges and handshakes of a pair have come one exchange after another.
//!
//! If they have, nothing is on its way once a handshake has arrived, and both nodes hold its keys.

use seedbed_format::NodeId;
use seedbed_node::VirtualTime;

/// How far an exchange has come. Each names the node that needs the keys.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Over,
    Opened(NodeId),
    Challenged(NodeId),
    Answered(NodeId),
}

/// The latest exchange of one pair.
#[derive(Clone, Copy, Default)]
pub(super) struct Exchange {
    stage: Stage,
    /// When the datagram left that began it.
    began_at: VirtualTime,
    /// When a handshake last arrived.
    ended_at: VirtualTime,
    /// When a step last came out of turn.
    tangled_at: Option<VirtualTime>,
}

impl Exchange {
    pub fn opener_sent(&mut self, by: NodeId, now: VirtualTime) {
        self.step(Stage::Over, Stage::Opened(by), now);
        self.began_at = now;
    }

    /// `cause_sent_at` is when the datagram left that provoked it, if that is known.
    pub fn challenge_sent(&mut self, to: NodeId, cause_sent_at: Option<VirtualTime>, now: VirtualTime) {
        let before = match cause_sent_at.filter(|&at| self.stage == Stage::Over && self.ended_at <= at) {
            Some(at) => {
                self.began_at = at;
                Stage::Over
            }
            None => Stage::Opened(to),
        };
        self.step(before, Stage::Challenged(to), now);
    }

    pub fn handshake_sent(&mut self, by: NodeId, now: VirtualTime) {
        self.step(Stage::Challenged(by), Stage::Answered(by), now);
    }

    pub fn handshake_arrived(&mut self, from: NodeId, now: VirtualTime) {
        self.step(Stage::Answered(from), Stage::Over, now);
        self.ended_at = now;
    }

    fn step(&mut self, expected: Stage, next: Stage, now: VirtualTime) {
        if std::mem::replace(&mut self.stage, next) != expected {
            self.tangled_at = Some(now);
        }
    }

    /// Whether every step has come in its turn since `since`, no exchange was under way at `time`, and the only one after
    /// it is one in which `node` has been challenged.
    pub fn was_quiet_at(&self, time: VirtualTime, since: VirtualTime, node: NodeId) -> bool {
        self.tangled_at < Some(since)
            && self.ended_at <= time
            && (self.stage == Stage::Over || (self.stage == Stage::Challenged(node) && time <= self.began_at))
    }
}
