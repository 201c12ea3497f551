//! Which of the allowed faults have occurred, so that a report can name one that never did.

use crate::faults::Faults;
use crate::record::{LogRecord, RecordKind};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_format::log::{Datagram, Loss};
use seedbed_format::schedule::{Forgery, MachineChange};
use seedbed_format::{EventId, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// A datagram, and its receiver when it left. Those for a group share an address.
type UnderWay = (EventId, Option<NodeId>);

#[derive(Default)]
pub(crate) struct Occurrences {
    /// The faults that have been allowed at any time.
    allowed: Faults,
    /// Those among them that have not occurred since.
    awaited: Faults,
    /// The longest base latency. A datagram that takes longer counts as delayed.
    pub base_latency_max: Duration,
    /// How many datagrams a gate has delayed, or a decision has made slower than that. Decisions also pick among the
    /// base latencies, which delays nothing.
    pub delayed: u64,
    /// The datagrams on their way along each link, oldest first. They are kept only until one overtakes another.
    under_way: FxHashMap<(NodeId, SocketAddr), VecDeque<UnderWay>>,
    /// The datagrams that a decision holds. They are kept only until one counts as delayed.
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

    pub fn note(&mut self, fault: Faults) {
        self.awaited -= fault;
    }

    /// Notes the faults that a record shows. `datagram` is the one that it is about, if any.
    #[inline]
    pub fn observe(&mut self, record: &LogRecord, datagram: Option<&Datagram>) {
        if let RecordKind::Delay(_, latency) = record.kind {
            self.delayed += u64::from(!record.decided || latency > self.base_latency_max);
        }
        if self.awaited.is_empty() {
            return;
        }
        if let Some(datagram) = datagram {
            self.observe_datagram(record, datagram);
        }
        if record.decided {
            self.note(match record.kind {
                RecordKind::Delay(_, latency) if latency > self.base_latency_max => Faults::DELAY,
                RecordKind::Drop(_, Loss::Dropped) => Faults::DROP,
                RecordKind::Duplicate(_) => Faults::DUPLICATE,
                RecordKind::Pause => Faults::PAUSE,
                RecordKind::Stall { .. } => Faults::PREEMPT,
                RecordKind::Partition(..) => Faults::PARTITION,
                RecordKind::Crash => Faults::RESTART,
                RecordKind::Killed(_) => Faults::KILL,
                RecordKind::DiskFault(fault, _) => fault.into(),
                RecordKind::Wipe => Faults::WIPE,
                RecordKind::Command(_) => Faults::PROMPT,
                RecordKind::Forge(_, Forgery::Damaged(_)) => Faults::DAMAGE,
                RecordKind::Forge(_, Forgery::From(_)) => Faults::SPOOF,
                RecordKind::Forge(_, Forgery::To(_)) => Faults::MISDELIVER,
                RecordKind::Machine(MachineChange::Impaired(impairment)) => Faults::of_impairment(impairment),
                RecordKind::Machine(MachineChange::Rebound) => Faults::REBIND,
                _ => Faults::empty(),
            });
        }
    }

    /// Follows a datagram to its delivery, which shows whether it overtook another or was held for long.
    fn observe_datagram(&mut self, record: &LogRecord, datagram: &Datagram) {
        if self.awaited.contains(Faults::REORDER) && self.overtakes(record, datagram) {
            self.note(Faults::REORDER);
            self.under_way = FxHashMap::default();
        }
        match record.kind {
            RecordKind::Hold(_) if record.decided && self.awaited.contains(Faults::DELAY) => {
                self.held.insert(record.id);
            }
            RecordKind::Deliver(_)
                if self.held.remove(&record.id) && record.time - datagram.sent > self.base_latency_max =>
            {
                self.note(Faults::DELAY);
            }
            _ => {}
        }
    }

    /// Keeps track of the datagrams on each link, and says whether this one is delivered before an older one.
    fn overtakes(&mut self, record: &LogRecord, datagram: &Datagram) -> bool {
        let ends = (datagram.from, datagram.destination);
        let link = self.under_way.entry(ends).or_default();
        match record.kind {
            RecordKind::Send(_) => link.push_back((record.id, datagram.to)),
            RecordKind::Deliver(_) | RecordKind::Drop(..) => {
                let Some(place) = link.iter().position(|sent| sent.0 == record.id) else { return false };
                link.remove(place);
                let is_early = link.range(..place).any(|older| older.1.is_none() || older.1 == datagram.to);
                if link.is_empty() {
                    self.under_way.remove(&ends);
                }
                return is_early && matches!(record.kind, RecordKind::Deliver(_));
            }
            _ => {}
        }
        false
    }
}
