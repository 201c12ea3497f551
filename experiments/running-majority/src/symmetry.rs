//! Gives one fingerprint to most states that differ only in which coordinator is which.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::options::Options;
use crate::world::{Id, Kind, Set, VOTERS_MAX, World, members};

const HASHER: FixedState = FixedState::with_seed(0);

impl World {
    pub fn fingerprint(&self, o: &Options) -> u64 {
        let mut order = [0, 1, 2, 3, 4];
        let looks = order.map(|id| if id < o.voters { self.look_of(id, o) } else { 0 });
        order[..o.voters.into()].sort_by_key(|&id| looks[usize::from(id)]);
        HASHER.hash_one(self.renamed(order))
    }

    /// Something that does not depend on names. A tie costs only a state that is visited twice.
    fn look_of(&self, id: Id, o: &Options) -> u64 {
        let (own, index) = (self.machine(id), usize::from(id));
        let relations = (0..o.voters).map(|other| self.machine(other)).map(|it| {
            let sets = [it.counted, it.running, it.second].map(|set| set >> id & 1);
            let knowledge = (it.disk.known[index], own.disk.known[usize::from(it.owner)], it.incarnation());
            HASHER.hash_one((it.role, it.disk.vote, sets, it.acks[index], knowledge))
        });
        let held = self.held.map(|held| held.map(|message| (message.from == id, message.to == id)));
        let ballots = self.ballot_owners.map(|owner| u8::from(owner == Some(id)));
        let own = (own.role, own.disk.vote, own.disk.log, self.latest[index], self.relied_on[index]);
        HASHER.hash_one((own, held, ballots, relations.fold(0, u64::wrapping_add)))
    }

    /// The same state, with coordinator `order[n]` called `n`.
    fn renamed(&self, order: [Id; VOTERS_MAX]) -> World {
        let mut names = [0, 1, 2, 3, 4, 5, 6, 7];
        (0..).zip(order).for_each(|(new, old)| names[usize::from(old)] = new);
        let rename = |id: &mut Id| *id = names[usize::from(*id)];
        let reorder = |values: &mut [u8; VOTERS_MAX]| *values = order.map(|old| values[usize::from(old)]);
        let mut world = *self;
        for (new, old) in (0..).zip(order) {
            *world.at(new) = *self.machine(old);
        }
        for slot in self.slots() {
            let machine = world.at(slot);
            rename(&mut machine.owner);
            reorder(&mut machine.acks);
            reorder(&mut machine.acquaintances);
            let sets = [&mut machine.counted, &mut machine.running, &mut machine.second].into_iter();
            for set in sets.chain(&mut machine.acquaintances).chain(machine.read.as_mut().map(|it| &mut it.1))
            {
                *set = members(*set).map(|id| 1 << names[usize::from(id)]).sum::<Set>();
            }
        }
        world.for_each_known(reorder);
        [&mut world.latest, &mut world.relied_on].into_iter().for_each(reorder);
        for message in world.held.iter_mut().flatten() {
            message.sender.iter_mut().chain([&mut message.from, &mut message.to]).for_each(rename);
        }
        world.ballot_owners.iter_mut().flatten().for_each(rename);
        world.backup.iter_mut().for_each(|(id, _)| rename(id));
        for kind in &mut world.kinds {
            if let Kind::Retire(id) | Kind::Recall(id) = kind {
                rename(id);
            }
        }
        world
    }
}
