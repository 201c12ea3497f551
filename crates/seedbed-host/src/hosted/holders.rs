//! Who holds a lock.
//!
//! A lock does not name its holder. But threads run one at a time, so whoever took it is the thread in whose slice its word
//! changed. Only [`hindsight`] tells which words to watch.

use std::cell::RefCell;
use std::collections::BTreeMap;

use seedbed_kernel::{ThreadId, Wait};

use crate::entry::with_kernel;
use crate::seal::memory::heap::Heap;
use crate::seal::state::seal_state;
use crate::seal::traps::probe::probe;
use crate::seal::{current, hindsight};

/// How a lock's word shows that it is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    /// That of the standard library or the C library.
    Mutex,
    Once,
    ParkingMutex,
    RwLock,
    PthreadRwLock,
    /// That of `parking_lot` or `dashmap`.
    ParkingRwLock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lock {
    pub kind: Kind,
    pub address: u64,
}

/// What lies at an address, which may not be mapped yet.
fn read<T: Copy + Default>(address: u64) -> T {
    let mut value = T::default();
    // SAFETY: it only reads plain numbers.
    unsafe { probe(|| value = (address as *const T).read_unaligned()) };
    value
}

impl Lock {
    /// The lock for which a thread is parked on this futex. `parking_lot` keeps its address four words before that. A lock
    /// for readers and writers adds one for its second queue.
    pub(super) fn parked_on(kind: Kind, futex: u64) -> Self {
        let key: u64 = read((futex & !7) - 32);
        Self { kind, address: if kind == Kind::ParkingMutex { key } else { key & !1 } }
    }

    /// Whether the thread that was parked on this futex has been given the lock, whose word then never showed it free.
    fn was_handed_to(self, futex: u64) -> bool {
        const HANDOFF: u64 = 1;
        matches!(self.kind, Kind::ParkingMutex | Kind::ParkingRwLock)
            && Self::parked_on(self.kind, futex) == self
            && (read::<u32>(futex), read::<u64>((futex & !7) - 16)) == (0, HANDOFF)
    }

    /// Its word, without the bits that tell of waiters.
    fn state(self) -> u64 {
        let word = || u64::from(read::<u32>(self.address));
        match self.kind {
            Kind::Mutex if word() == 2 => 1,
            Kind::Mutex | Kind::RwLock => word() & 0x3fff_ffff,
            Kind::Once => word() & 0b11,
            Kind::ParkingMutex => u64::from(read::<u8>(self.address) & 1),
            Kind::PthreadRwLock => word() & !0b101,
            Kind::ParkingRwLock => read::<u64>(self.address) & !0b11,
        }
    }

    fn has_one_holder(self) -> bool {
        matches!(self.kind, Kind::Mutex | Kind::Once | Kind::ParkingMutex)
    }
}

/// A lock's latest state, and what each thread has added to that since it was last free.
#[derive(Default)]
struct History {
    state: u64,
    shares: BTreeMap<ThreadId, u64>,
}

impl History {
    fn add(&mut self, lock: Lock, thread: ThreadId, change: u64) {
        if lock.has_one_holder() {
            self.shares.clear();
        }
        let share = self.shares.entry(thread).or_default();
        *share = share.wrapping_add(change);
        self.shares.retain(|_, share| *share != 0 && self.state != 0);
    }
}

/// The watched locks of one boot, and the futex on which each of its threads last stopped.
#[derive(Default)]
struct Watched {
    locks: BTreeMap<Lock, History>,
    futexes: BTreeMap<ThreadId, u64>,
}

seal_state! {
    static WATCHED: RefCell<BTreeMap<[u64; 2], Watched>> = RefCell::new(BTreeMap::new());
}

fn running_boot() -> [u64; 2] {
    let (node, boot) = current::NODE.get().expect("only a node has threads");
    [node.0.into(), boot.into()]
}

fn with_watched<R>(code: impl FnOnce(&mut Watched) -> R) -> Option<R> {
    use Kind::*;
    Heap::SIMULATOR.during(|| {
        let all = &mut *WATCHED.borrow_mut();
        if all.is_empty() {
            for [node, boot, kind, address] in hindsight::watched() {
                let kind = [Mutex, Once, ParkingMutex, RwLock, PthreadRwLock, ParkingRwLock][kind as usize];
                all.entry([node, boot]).or_default().locks.insert(Lock { kind, address }, History::default());
            }
        }
        all.get_mut(&running_boot()).map(code)
    })
}

/// Runs one slice of a thread, and notes what it does to the watched locks.
#[cold]
pub(super) fn watch(thread: ThreadId, slice: impl FnOnce()) {
    with_watched(|Watched { locks, futexes }| {
        let futex = futexes.remove(&thread);
        for (&lock, history) in
            locks.iter_mut().filter(|(lock, _)| futex.is_some_and(|it| lock.was_handed_to(it)))
        {
            // No change of a state cancels this.
            history.add(lock, thread, 1);
        }
    });
    slice();
    with_watched(|Watched { locks, futexes }| {
        for (&lock, history) in locks {
            let change = lock.state().wrapping_sub(std::mem::replace(&mut history.state, lock.state()));
            if change != 0 {
                history.add(lock, thread, change);
            }
        }
        let wait = with_kernel(|kernel, _| kernel.threads().find(|each| each.id == thread)?.wait);
        if let Some(Wait::Futex { address, .. }) = wait {
            futexes.insert(thread, address);
        }
    });
}

/// The threads that hold a lock of the running node's. If it has not been watched, the attempt will be executed again.
pub(super) fn of(lock: Lock) -> Option<Vec<ThreadId>> {
    let holders =
        with_watched(|watched| Some(watched.locks.get(&lock)?.shares.keys().copied().collect())).flatten();
    if holders.is_none() {
        let [node, boot] = running_boot();
        hindsight::note_missed([node, boot, lock.kind as u64, lock.address]);
    }
    holders
}
