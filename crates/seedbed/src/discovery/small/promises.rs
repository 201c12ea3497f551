//! What a node declares about itself.

use crate::discovery::growth::COUNT_GROWTH;
use seedbed_node::secs;
use std::time::Duration;

/// What a node's [`Answer`](super::Answer) holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answers {
    /// The addresses at which it has found the target, as in a DHT.
    Target,
    /// The address of each member that it takes to be alive, as in gossip. It may leave out its own.
    Members,
}

/// The deadlines and budgets that the checks hold every node to. Start from [`FINDS`](Self::FINDS) or [`LISTS`](Self::LISTS).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Promises {
    /// What an answer holds.
    pub answers: Answers,
    /// How long a lookup may take under any faults. The time in which its node is paused does not count.
    pub lookup_deadline: Duration,
    /// How long after the last fault every answer is right.
    pub settling: Duration,
    // More tries pass a node whose lookups can fail with no fault, as litep2p's do when two dials cross. One is the default,
    // since more also hide a bug that comes and goes. Raise it once you know why they fail. See `journal/small-kit.md`.
    /// How many lookups it may then need to find a live node. The kit repeats one that misses, some seconds later.
    pub tries: u8,
    /// Whether a right answer leaves out the dead. Only then is `dead-node-dropped` judged.
    pub drops_dead: bool,
    /// The bytes that a node sends in a second once the network has settled and nothing is looked up. This is a mean
    /// over all nodes and a minute, and includes 28 bytes of headers for each packet.
    pub idle_traffic: u64,
    /// The bytes by which a node's memory may grow in three such minutes, or in three of repeating the same lookups.
    /// A node that grows by more is watched for four more minutes, and fails if it does so again.
    pub memory_growth: usize,
    /// How many timers, tasks or open files a node may gain in that time. It also gets one timer, four tasks and four
    /// files for each live node. One that gains more than this count alone is watched until it stops, or has used those up.
    pub count_growth: usize,
}

impl Promises {
    /// A node that finds a given one within a minute.
    pub const FINDS: Promises = Promises {
        answers: Answers::Target,
        lookup_deadline: secs(60),
        settling: secs(60),
        tries: 1,
        drops_dead: true,
        idle_traffic: 20_000,
        memory_growth: 256 << 10,
        count_growth: COUNT_GROWTH,
    };

    /// A node that lists its members within a second.
    pub const LISTS: Promises =
        Promises { answers: Answers::Members, lookup_deadline: secs(1), ..Promises::FINDS };

    /// Why no run can hold a node to these, if none can.
    pub(super) fn problem(&self) -> Option<String> {
        if self.tries == 0 {
            return Some("the promise `tries` must be at least 1".into());
        }
        let times = [("lookup_deadline", self.lookup_deadline), ("settling", self.settling)];
        let (name, _) = times.into_iter().find(|&(_, time)| time > secs(86_400))?;
        Some(format!("the promise `{name}` must be at most 24h, since a run waits for it"))
    }
}
