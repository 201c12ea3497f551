//! Which of the allowed faults have occurred, so that a report can name one that never did.

use super::World;
use crate::record::RecordKind;
use crate::{Faults, Loss};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::{EventId, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

#[derive(Default)]
pub(crate) struct Occurrences {
    /// The faults that have been allowed at any time.
    allowed: Faults,
    /// Those among them that have not occurred since.
    pub(super) awaited: Faults,
    /// Until one overtakes another, the datagrams that are on their way along each link, oldest first.
    under_way: FxHashMap<(NodeId, SocketAddr), VecDeque<EventId>>,
    /// Until one is delayed, the datagrams that a decision holds.
    held: FxHashSet<EventId>,
}

impl Occurrences {
    pub fn allow(&mut self, faults: Faults) {
        self.awaited |= faults - self.allowed;
        self.allowed |= faults;
    }

    /// Whether each allowed fault has occurred, by the name that scenarios give it.
    pub fn by_name(&self) -> BTreeMap<String, bool> {
        let faults = self.allowed.iter_names();
        faults.map(|(name, fault)| (name.to_lowercase(), !self.awaited.contains(fault))).collect()
    }
}

impl World {
    /// Lets the strategy use exactly these faults from now on.
    pub fn allow(&mut self, faults: Faults) {
        self.allowance.faults = faults.with_prerequisites();
        self.occurrences.allow(self.allowance.faults);
        if !faults.is_empty() {
            self.strategy_is_active = true;
            // The faults may be allowed for less time than the strategy would have slept.
            self.wake_strategy_at(self.now);
        }
    }

    /// Notes the faults that an entry of the log shows.
    pub(super) fn note_faults(&mut self, id: EventId, decided: bool, kind: RecordKind) {
        let awaited = self.occurrences.awaited;
        if awaited.contains(Faults::REORDER) && self.overtakes(id, kind) {
            self.occurrences.awaited -= Faults::REORDER;
            self.occurrences.under_way = FxHashMap::default();
        }
        let (held, slowest) = (&mut self.occurrences.held, self.links.latency.end);
        self.occurrences.awaited -= match kind {
            RecordKind::Deliver(slot)
                if held.remove(&id) && self.now - self.flights[slot].datagram.sent > slowest =>
            {
                Faults::DELAY
            }
            _ if !decided => return,
            RecordKind::Hold(_) if awaited.contains(Faults::DELAY) => {
                held.insert(id);
                return;
            }
            RecordKind::Delay(_, latency) if latency > slowest => Faults::DELAY,
            RecordKind::Drop(_, Loss::Dropped) => Faults::DROP,
            RecordKind::Duplicate(_) => Faults::DUPLICATE,
            RecordKind::Pause => Faults::PAUSE,
            RecordKind::Partition(_) => Faults::PARTITION,
            RecordKind::Crash => Faults::RESTART,
            RecordKind::Wipe => Faults::WIPE,
            RecordKind::Command(_) => Faults::PROMPT,
            _ => return,
        };
    }

    /// Follows the datagrams along their links, and says whether this one is delivered before an older one.
    fn overtakes(&mut self, id: EventId, kind: RecordKind) -> bool {
        let (RecordKind::Send(slot) | RecordKind::Deliver(slot) | RecordKind::Drop(slot, _)) = kind else {
            return false;
        };
        let datagram = &self.flights[slot].datagram;
        let link = self.occurrences.under_way.entry((datagram.from, datagram.destination)).or_default();
        if matches!(kind, RecordKind::Send(_)) {
            link.push_back(id);
            return false;
        }
        let Some(place) = link.iter().position(|&sent| sent == id) else { return false };
        link.remove(place);
        place > 0 && matches!(kind, RecordKind::Deliver(_))
    }
}
