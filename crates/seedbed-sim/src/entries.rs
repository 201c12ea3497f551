//! Turns facts into log entries, for attempts that ask for their log.

use crate::Host;
use crate::fact::{Deed, Fact, NOBODY};
use crate::world::World;
use seedbed_format::log::{Entry, Filter, What};
use seedbed_format::{NodeId, VirtualTime};
use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;

pub(crate) struct Entries {
    filter: Filter,
    next_index: u64,
    /// When each node has booted, in order.
    boots: BTreeMap<NodeId, Vec<VirtualTime>>,
    /// Selected entries that the host has not been given yet.
    selected: VecDeque<Entry>,
}

impl Entries {
    pub fn new(mut filter: Filter) -> Self {
        filter.nodes.sort_unstable();
        Self { filter, next_index: 0, boots: BTreeMap::new(), selected: VecDeque::new() }
    }

    /// Takes in the next fact. `message` is its decoded command or event.
    pub fn push(&mut self, fact: &Fact, message: &dyn Debug, world: &World) {
        let index = self.next_index;
        self.next_index += 1;
        if let Deed::Boot(_) = fact.deed {
            self.boots.entry(fact.node).or_default().push(world.now);
        }
        if !self.filter.indices.contains(&index)
            || !self.filter.time.contains(&fact.time)
            || !self.concerns(fact, world)
        {
            return;
        }
        let what = self.describe(fact.deed, message, world);
        self.selected.push_back(Entry {
            index,
            time: fact.time,
            id: fact.id,
            cause: fact.cause,
            node: (fact.node != NOBODY).then_some(fact.node),
            boot: fact.boot,
            peer_boot: self.peer_boot(&what, world.now),
            decided: fact.decided,
            what,
        });
        if self.filter.last.is_some_and(|last| self.selected.len() > last as usize) {
            self.selected.pop_front();
        }
    }

    /// Hands over the entries that no later one can displace.
    pub fn flush(&mut self, host: &mut dyn Host, ended: bool) {
        if ended || self.filter.last.is_none() {
            self.selected.drain(..).for_each(|entry| host.log(entry));
        }
    }

    /// See [`Entry::peer_boot`].
    fn peer_boot(&self, what: &What, now: VirtualTime) -> u32 {
        let (peer, time) = match what {
            What::Deliver(datagram) | What::Drop(datagram, _) => (Some(datagram.from), datagram.sent),
            _ => (what.datagram().and_then(|datagram| datagram.to), now),
        };
        let boots = peer.and_then(|peer| self.boots.get(&peer));
        boots.map_or(0, |boots| boots.partition_point(|&booted| booted <= time) as u32)
    }

    fn concerns(&self, fact: &Fact, world: &World) -> bool {
        let wanted = |node| self.filter.nodes.is_empty() || self.filter.nodes.binary_search(&node).is_ok();
        match fact.deed {
            Deed::Send(slot)
            | Deed::Deliver(slot)
            | Deed::Lose(slot, _)
            | Deed::Duplicate(slot)
            | Deed::Delay(slot, _)
            | Deed::Hold(slot) => {
                let datagram = &world.flights[slot].datagram;
                wanted(datagram.from) || world.flights[slot].receiver.is_some_and(wanted)
            }
            _ => fact.node == NOBODY || wanted(fact.node),
        }
    }

    fn describe(&self, deed: Deed, message: &dyn Debug, world: &World) -> What {
        let datagram = |slot| world.flights[slot].datagram;
        let text = |span| world.log.bytes.text(span).to_owned();
        match deed {
            Deed::Send(slot) if self.filter.payloads => {
                What::Send(datagram(slot), world.flights[slot].payload.clone())
            }
            Deed::Send(slot) => What::Send(datagram(slot), Vec::new()),
            Deed::Deliver(slot) => What::Deliver(datagram(slot)),
            Deed::Lose(slot, loss) => What::Drop(datagram(slot), loss),
            Deed::Duplicate(slot) => What::Duplicate(datagram(slot)),
            Deed::Delay(slot, latency) => What::Delay(datagram(slot), latency),
            Deed::Hold(slot) => What::Hold(datagram(slot)),
            Deed::Timer(token, peer) => What::Timer(token, peer),
            Deed::Synced(_) => What::Synced,
            Deed::Command(_) => What::Command(format!("{message:?}")),
            Deed::Event(_) => What::Event(format!("{message:?}")),
            Deed::Publish(name, value, _) => What::Publish(text(name), world.log.bytes.get(value).into()),
            Deed::Boot(address) => What::Boot(address),
            Deed::Crash => What::Crash,
            Deed::Kept(names) => {
                let [kept, lost] =
                    postcard::from_bytes(world.log.bytes.get(names)).expect("the world encoded them");
                What::Kept { kept, lost }
            }
            Deed::Order(count) => What::Order(count),
            Deed::Wipe => What::Wipe,
            Deed::Pause => What::Pause,
            Deed::Resume => What::Resume,
            Deed::Partition(index) => {
                let cut = &world.cuts.all[index];
                What::Partition { from: cut.from.clone(), to: cut.to.clone(), one_way: cut.one_way }
            }
            Deed::Heal(_) => What::Heal,
            Deed::WindowOpen(name) => What::WindowOpen(text(name)),
            Deed::CheckHeld(name) => What::CheckHeld(text(name)),
            Deed::CheckFailed(name) => What::CheckFailed(text(name)),
        }
    }
}
