//! What befalls machines: crashes, reboots, bad disks, replacements, and addresses that are changed back.

use crate::options::{Options, Part};
use crate::rejoin::covers;
use crate::world::{Disk, Id, Known, Machine, PLACES, Rank, Role, Slot, World};

/// The disk on which a process starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum On {
    /// On another machine, this is a copy of its predecessor's.
    Same,
    Empty,
    /// A copy from before the first step.
    First,
    Backup,
}

/// How many of its coordinator's earlier incarnations a wrong clock puts above a new one.
pub type Skew = u8;

impl World {
    pub fn disk(&self, slot: Slot, on: On) -> Option<Disk> {
        let own = self.machine(slot);
        match on {
            On::Same => Some(own.disk),
            On::Empty => Some(Disk::default()),
            On::First => Some(self.first_disk),
            On::Backup => self.backup.filter(|&(of, _)| of == own.owner).map(|(_, disk)| disk),
        }
    }

    fn mark(&self, slot: Slot, o: &Options) -> Option<Disk> {
        let own = self.machine(slot);
        if own.role == Role::Resuming { Some(own.mark) } else { (o.mark && own.runs()).then_some(own.disk) }
    }

    /// A process ends, and another starts on the same machine.
    pub fn restart(&mut self, slot: Slot, on: On, is_reboot: bool, skew: Skew, o: &Options) {
        let (before, disk) = (*self.machine(slot), self.disk(slot, on).expect("it was offered"));
        let is_restored = !o.has(Part::MarkInMemory) && matches!(on, On::First | On::Backup);
        let mark = if is_restored { Some(disk) } else { self.mark(slot, o).filter(|_| !is_reboot) };
        self.start(slot, disk, mark, skew, o);
        self.at(slot).has_only_crashed =
            on == On::Same && !is_reboot && (before.runs() || before.has_only_crashed);
    }

    /// The process at `slot` has written its disk, which held `before`, and crashes before it writes its mark.
    pub fn crash_before_the_mark(&mut self, slot: Slot, before: Disk, o: &Options) {
        let disk = self.machine(slot).disk;
        let log =
            if o.has(Part::Lowering) { before.log.prefix(before.log.shared(disk.log)) } else { before.log };
        self.start(slot, disk, Some(Disk { log, ..before }), 0, o);
        self.at(slot).has_only_crashed = true;
    }

    fn start(&mut self, slot: Slot, disk: Disk, mark: Option<Disk>, skew: Skew, o: &Options) {
        self.end_calls(slot);
        let owner = self.machine(slot).owner;
        let index = usize::from(owner);
        (self.at(slot).disk, self.at(slot).is_stale) = (disk, false);
        if let Some(mark) = mark.filter(|&mark| covers(disk, mark, owner, o)) {
            let (owed, own) = (self.relied_on[index], self.at(slot));
            own.take_role(Role::Resuming);
            (own.mark, own.owed) = (mark, owed);
            return;
        }
        if o.asking {
            self.at(slot).take_role(Role::Asking);
            self.at(slot).skew = skew;
        } else {
            self.take_rank(slot, 0, skew);
        }
    }

    /// Begins a rejoin, with a rank above the one that it has `heard` of and the one on its disk.
    pub fn take_rank(&mut self, slot: Slot, heard: Rank, skew: Skew) {
        let Machine { owner, disk, place, .. } = *self.machine(slot);
        let index = usize::from(owner);
        self.end_calls(slot);
        self.latest[index] += 1;
        let number = (self.latest[index] - skew).max(disk.known[index].max(heard) / PLACES + 1);
        let make_room = |rank: &mut Rank| *rank += PLACES * u8::from(*rank / PLACES >= number);
        self.for_each_known(|known| make_room(&mut known[index]));
        for machine in self.machines.iter_mut().filter(|it| it.owner == owner) {
            [&mut machine.disk.ran_as, &mut machine.heard].into_iter().for_each(make_room);
        }
        self.backup.iter_mut().filter(|it| it.0 == owner).for_each(|(_, disk)| make_room(&mut disk.ran_as));
        let (owed, own) = (self.saved.len(), self.at(slot));
        own.take_role(Role::Rejoining);
        (own.disk.known[index], own.owed) = (number * PLACES + place, owed);
    }

    /// A process starts on a fresh machine, which takes over the address.
    pub fn replace(&mut self, id: Id, on: On, lives: bool, skew: Skew, o: &Options) {
        let (spare, disk) = (self.slots().count() as Slot, self.disk(id, on).expect("it was offered"));
        let place = if o.asking { spare + 1 - o.voters } else { 0 };
        *self.at(spare) = Machine { owner: id, place, role: Role::Fenced, ..Machine::default() };
        self.give_address_to(spare, lives, o);
        self.start(id, disk, None, skew, o);
    }

    /// Swaps a replaced machine with the one at its address, whose process is stopped unless it `lives`.
    pub fn give_address_to(&mut self, spare: Slot, lives: bool, o: &Options) {
        let id = self.machine(spare).owner;
        if !lives {
            match self.mark(id, o) {
                Some(mark) => self.start(id, self.machine(id).disk, Some(mark), 0, o),
                None => self.at(id).take_role(Role::Fenced),
            }
            self.end_calls(id);
        }
        if !self.machine(spare).lives_on && self.machine(spare).role == Role::Resuming {
            self.restart(spare, On::Same, false, 0, o);
        }
        (self.at(id).lives_on, self.at(spare).lives_on) = (lives, false);
        let is_superseded = !self.machine(spare).runs()
            || self.machine(spare).incarnation() / PLACES < self.latest[usize::from(id)];
        self.at(spare).has_returned =
            o.stale_files > 0 && self.machine(spare).disk.ran_as != 0 && is_superseded;
        self.at(id).has_returned = false;
        self.machines.swap(id.into(), spare.into());
        let swap = |slot: &mut Slot| {
            *slot = if *slot == id {
                spare
            } else if *slot == spare {
                id
            } else {
                *slot
            };
        };
        for message in self.held.iter_mut().flatten() {
            message.sender.iter_mut().chain([&mut message.to]).for_each(swap);
        }
    }

    pub fn for_each_known(&mut self, change: impl FnMut(&mut Known)) {
        let machines =
            self.machines.iter_mut().flat_map(|it| [&mut it.disk.known, &mut it.mark.known, &mut it.met]);
        let held = self.held.iter_mut().flatten().flat_map(|it| [&mut it.disk.known, &mut it.met]);
        machines.chain(held).chain(self.backup.iter_mut().map(|(_, disk)| &mut disk.known)).for_each(change);
    }
}
