//! Whether what a node holds keeps growing. Both kits judge that in `settles`.
//!
//! Work under way makes memory and timers come and go. So growth is judged by the least that a node holds in each period.

use seedbed_node::secs;
use std::time::Duration;

pub(super) const PERIOD: Duration = secs(60);

/// How many more timers, tasks or open files a node may have than it did, beyond those for new peers.
pub(super) const COUNT_GROWTH: usize = 32;
/// How many tasks and open files a new peer may take, as a connection each way does. It may also take one timer.
const HANDLES_PER_PEER: usize = 4;

pub(super) const MEMORY_GROWS: &str = "a node's memory keeps growing";

/// What a node holds. What is not looked at stays zero.
#[derive(Clone, Copy, Default)]
pub(super) struct Holding {
    pub bytes: usize,
    pub timers: usize,
    pub tasks: usize,
    pub files: usize,
}

impl Holding {
    /// If it has too many more timers, tasks or files than `first`, gives the cause and the message.
    pub fn piled_up(self, name: &str, first: Holding, allowed: Allowance) -> Option<(&'static str, String)> {
        let counts = [
            ("a node's timers pile up", "timers set", first.timers, self.timers, 1),
            ("a node's tasks pile up", "tasks alive", first.tasks, self.tasks, HANDLES_PER_PEER),
            (
                "a node's open files pile up",
                "files or sockets open",
                first.files,
                self.files,
                HANDLES_PER_PEER,
            ),
        ];
        let piled_up = counts.into_iter().find(|&(_, _, first, now, per_peer)| {
            now.saturating_sub(first + per_peer * allowed.new_peers) > allowed.count
        });
        piled_up.map(|(cause, what, first, now, _)| {
            (cause, format!("{name} keeps {now} {what}, up from {first}"))
        })
    }

    /// Makes `least` no more than this.
    pub fn lower(self, least: &mut Option<Holding>) {
        let Holding { bytes, timers, tasks, files } = least.unwrap_or(self);
        *least = Some(Holding {
            bytes: bytes.min(self.bytes),
            timers: timers.min(self.timers),
            tasks: tasks.min(self.tasks),
            files: files.min(self.files),
        });
    }
}

/// What a node may have gained since its first period.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    pub bytes: usize,
    pub count: usize,
    pub new_peers: usize,
}

/// How the least that a node holds has changed from period to period.
pub(super) struct Growth {
    pub first: Holding,
    most_bytes: usize,
    /// The most that one period has added. It does not count, up to as much as the node held before, since one new entry
    /// can make a hash table double.
    largest_step: usize,
}

impl From<Holding> for Growth {
    fn from(first: Holding) -> Growth {
        Growth { first, most_bytes: first.bytes, largest_step: 0 }
    }
}

impl Growth {
    /// The most memory that it has held for a whole period.
    pub fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    /// Takes the least of another period. If the node has grown too much, gives the cause and the message.
    pub fn judge(&mut self, name: &str, now: Holding, allowed: Allowance) -> Option<(&'static str, String)> {
        self.largest_step =
            self.largest_step.max(now.bytes.saturating_sub(self.most_bytes).min(self.most_bytes));
        self.most_bytes = self.most_bytes.max(now.bytes);
        if let Some(flaw) = now.piled_up(name, self.first, allowed) {
            Some(flaw)
        } else if now.bytes.saturating_sub(self.first.bytes + self.largest_step) > allowed.bytes {
            let message =
                format!("{name}'s memory has grown by more than {} bytes in the calm tail", allowed.bytes);
            Some((MEMORY_GROWS, message))
        } else {
            None
        }
    }
}
