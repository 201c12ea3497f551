//! Who holds a lock.
//!
//! A lock does not name its holder. But threads run one at a time, so whoever took it is the thread in whose slice its word
//! changed, unless `parking_lot` has handed it on since. Only [`hindsight`] tells which words to watch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use seedbed_kernel::ThreadId;

use super::foreign_waits;
use crate::coroutines::with_coroutines;
use crate::seal::memory::heap::Heap;
use crate::seal::memory::malloc;
use crate::seal::state::seal_state;
use crate::seal::traps::probe::read;
use crate::seal::{current, hindsight};

/// What a writer, a reader and an upgradable reader add to the word of `parking_lot`'s lock for readers and writers.
const WRITER: u64 = 8;
const READERS: [u64; 2] = [16, 20];
/// What a writer adds to the word of the C library's.
const PTHREAD_WRITER: u64 = 2;
/// The token with which it wakes a thread that has been given the lock.
const HANDOFF: u64 = 1;
/// The state of the standard library's lock for readers and writers while it is written, and of musl's.
const WRITTEN: u64 = 0x3fff_ffff;
const HELD_IN_MUSL: u64 = libc::EBUSY as u64;
const WAITERS_IN_MUSL: u64 = 1 << 31;
/// The word of glibc's or Rust's `Once` while it runs, and that of the guard of a static in C++.
const FOREIGN_ONCE_RUNS: [u64; 4] = [1, 5, 0x100, 0x1_0100];
/// More than all of a node's threads can add to a lock's word by reading.
const SHARES_MAX: u64 = 1 << 16;
/// Stands for any thread that has ended, since its own number may be reused.
pub(super) const ENDED: ThreadId = ThreadId(u32::MAX);

/// How a lock's word shows that it is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each is named after its lock")]
pub enum Kind {
    /// That of the standard library or the C library.
    Mutex,
    Once,
    ParkingMutex,
    ParkingOnce,
    RwLock,
    PthreadRwLock,
    /// That of `parking_lot` or `dashmap`.
    ParkingRwLock,
    /// It is one of the standard library's scopes, which is watched only to learn when it was opened.
    Scope,
    /// The rest are in the process of an executable.
    ForeignMutex,
    ForeignRwLock,
    ForeignPthreadRwLock,
    ForeignOnce,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Lock {
    pub kind: Kind,
    pub address: u64,
    /// Only the kinds of `parking_lot` have one.
    pub parking: Parking,
}

/// How far below each thread's record `parking_lot` keeps the thread's futex, and its note of what the thread waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Parking {
    futex: u64,
    note: u64,
}

/// That note. Its key is a lock's address, or one more for the second queue of a lock for readers and writers.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Note {
    key: u64,
    _next: u64,
    woken_with: u64,
    wanted: u64,
}

impl Lock {
    /// The lock for which the thread with this record is parked on this futex. The note lies just before the futex, unless
    /// the feature `deadlock_detection` puts more between them.
    pub(super) fn parked_on(kind: Kind, record: u64, futex: u64) -> Self {
        let lock_noted_at = |at| {
            let Note { key, .. } = read(at);
            let parking = Parking { futex: record.wrapping_sub(futex), note: record.wrapping_sub(at) };
            Self { kind, address: if kind == Kind::ParkingRwLock { key & !1 } else { key }, parking }
        };
        let is_note = |&at: &u64| {
            let Note { woken_with, wanted, .. } = read(at);
            let waiter_bits = match kind {
                Kind::ParkingMutex => 0b10,
                Kind::ParkingOnce => 0b1000,
                _ => 0b11,
            };
            woken_with <= HANDOFF
                && ([0, WRITER].contains(&wanted) || READERS.contains(&wanted))
                && lock_noted_at(at).address != 0
                && read::<u8>(lock_noted_at(at).address) & waiter_bits != 0
        };
        let nearest = (futex & !7) - size_of::<Note>() as u64;
        lock_noted_at((0..16).map(|words| nearest - 8 * words).find(is_note).unwrap_or(nearest))
    }

    /// Whether the thread with this record is in any of `parking_lot`'s queues, even if it has yet to fall asleep.
    fn has_parked(self, record: u64) -> bool {
        matches!(self.kind, Kind::ParkingMutex | Kind::ParkingRwLock)
            && read::<u32>(record.wrapping_sub(self.parking.futex)) != 0
    }

    /// Whether its byte is that of a mutex with waiters. A condition, which points to its mutex, may begin with the same.
    pub(super) fn could_be_a_wanted_mutex(self) -> bool {
        self.address != 0 && read::<u8>(self.address) & !1 == 0b10
    }

    /// The queue that the thread with this record is in, or was last.
    fn queue_of(self, record: u64) -> u64 {
        read::<Note>(record.wrapping_sub(self.parking.note)).key
    }

    /// Whether `parking_lot` has taken that thread out of its queue, and has only yet to wake it.
    pub(super) fn is_waking(self, record: u64) -> bool {
        matches!(self.kind, Kind::ParkingMutex | Kind::ParkingRwLock) && !self.has_parked(record)
    }

    /// The share that a thread which was parked has been handed, if any. The lock's word then never showed it free.
    fn handed_to(self, record: u64) -> Option<u64> {
        let Note { key, woken_with, wanted, .. } = read(record.wrapping_sub(self.parking.note));
        (key == self.address && woken_with == HANDOFF && !self.has_parked(record)).then_some(wanted.max(1))
    }

    /// Whether a writer adds this share just by waiting for the lock.
    pub(super) fn is_a_writers_claim(self, share: u64) -> bool {
        [(Kind::PthreadRwLock, PTHREAD_WRITER), (Kind::ParkingRwLock, WRITER)].contains(&(self.kind, share))
    }

    /// Its word, without the bits that tell of waiters.
    pub(super) fn state(self) -> u64 {
        let word = || u64::from(read::<u32>(self.address));
        let foreign_word = || u64::from(foreign_waits::word_at(self.address));
        match self.kind {
            Kind::Mutex if word() == 2 => 1,
            Kind::Mutex | Kind::RwLock => word() & WRITTEN,
            Kind::Once => word() & 0b11,
            Kind::ParkingMutex => u64::from(read::<u8>(self.address) & 1),
            Kind::ParkingOnce => u64::from(read::<u8>(self.address) & 0b100),
            Kind::PthreadRwLock => word() & !0b101,
            Kind::ParkingRwLock => read::<u64>(self.address) & !0b11,
            Kind::Scope => 0,
            // Nothing tells when their memory is reused, so what cannot be a state of the lock counts as free.
            Kind::ForeignMutex => matches!(foreign_word() & !WAITERS_IN_MUSL, 1 | 2 | HELD_IN_MUSL).into(),
            Kind::ForeignOnce => FOREIGN_ONCE_RUNS.contains(&foreign_word()).into(),
            Kind::ForeignRwLock => {
                Some(foreign_word() & WRITTEN).filter(|&it| it == WRITTEN || it < SHARES_MAX).unwrap_or(0)
            }
            Kind::ForeignPthreadRwLock => {
                Some(foreign_word() & !0b111).filter(|&it| it < SHARES_MAX).unwrap_or(0)
            }
        }
    }

    fn has_one_holder(self) -> bool {
        matches!(
            self.kind,
            Kind::Mutex
                | Kind::Once
                | Kind::ParkingMutex
                | Kind::ParkingOnce
                | Kind::ForeignMutex
                | Kind::ForeignOnce
        )
    }
}

/// A lock's latest state, and what each thread has added to that since it was last free.
#[derive(Default)]
struct History {
    state: u64,
    shares: BTreeMap<ThreadId, u64>,
    /// Whether its memory has been allocated in this slice, so that the rest tells of something else.
    is_stale: bool,
    /// The number of the request that last allocated it.
    allocation: u64,
    /// The threads that have run since it was last free.
    have_run: BTreeSet<ThreadId>,
    /// Whether a parked thread has been moved to its queue.
    has_taken_over_waiters: bool,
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

/// The watched locks of one boot.
type Watched = BTreeMap<Lock, History>;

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
            for [node, boot, kind, address, futex, note] in hindsight::watched() {
                let kinds = [
                    Mutex,
                    Once,
                    ParkingMutex,
                    ParkingOnce,
                    RwLock,
                    PthreadRwLock,
                    ParkingRwLock,
                    Scope,
                    ForeignMutex,
                    ForeignRwLock,
                    ForeignPthreadRwLock,
                    ForeignOnce,
                ];
                let Some(&kind) = kinds.get(kind as usize) else { continue };
                let lock = Lock { kind, address, parking: Parking { futex, note } };
                all.entry([node, boot]).or_default().insert(lock, History::default());
            }
        }
        all.get_mut(&running_boot()).map(code)
    })
}

/// It is called within `malloc`, so it neither allocates nor frees.
fn note_allocation(block: Range<usize>) {
    if current::NODE.get().is_some()
        && let Ok(mut all) = WATCHED.try_borrow_mut()
    {
        for (lock, history) in all.get_mut(&running_boot()).into_iter().flatten() {
            if block.contains(&(lock.address as usize)) {
                (history.is_stale, history.allocation) = (true, malloc::REQUESTS.get());
            }
        }
    }
}

/// Runs one slice of a thread, and notes what it does to the watched locks.
#[cold]
pub(super) fn watch(thread: ThreadId, slice: impl FnOnce()) {
    hindsight::ON_ALLOCATION.set(Some(note_allocation));
    let parked = with_watched(|locks| {
        let records = with_coroutines(|all| Vec::from_iter(all.records())).unwrap_or_default();
        let others = records.iter().copied().filter(|&(other, _)| other != thread);
        let parked_on = |lock: &Lock| {
            let parked = others.clone().filter(|&(_, record)| lock.has_parked(record));
            Vec::from_iter(parked.map(|(other, record)| (other, record, lock.queue_of(record))))
        };
        Vec::from_iter(locks.keys().map(parked_on))
    });
    slice();
    let has_ended = with_coroutines(|all| all.iter().all(|(id, _)| id != thread)) == Some(true);
    with_watched(|locks| {
        for ((&lock, history), parked) in locks.iter_mut().zip(parked.unwrap_or_default()) {
            if history.is_stale {
                *history = History { allocation: history.allocation, ..History::default() };
            }
            let change = lock.state().wrapping_sub(std::mem::replace(&mut history.state, lock.state()));
            if change != 0 {
                history.add(lock, thread, change);
            }
            history.have_run.insert(thread);
            history.have_run.retain(|_| history.state != 0);
            for (heir, record, queue) in parked {
                history.has_taken_over_waiters |=
                    queue != lock.address && lock.queue_of(record) == lock.address;
                if let Some(share) = lock.handed_to(record) {
                    history.add(lock, thread, share.wrapping_neg());
                    history.add(lock, heir, share);
                }
            }
            if has_ended && let Some(share) = history.shares.remove(&thread) {
                history.add(lock, ENDED, share);
            }
        }
    });
}

/// The threads that hold a lock of the running node's, and their shares.
pub(super) fn of(lock: Lock) -> Option<BTreeMap<ThreadId, u64>> {
    recall(lock, |history| history.shares.clone())
}

/// The threads that could have been sent a guard of that lock.
pub(super) fn possible_heirs(lock: Lock) -> Option<BTreeSet<ThreadId>> {
    recall(lock, |history| history.have_run.clone())
}

/// Whether it has been seen to be a mutex, to which a condition has passed a waiter.
pub(super) fn has_taken_over_waiters(lock: Lock) -> Option<bool> {
    recall(lock, |history| history.has_taken_over_waiters)
}

/// A number that is higher for a scope that was opened later.
pub(super) fn opening_of(scope: u64) -> Option<u64> {
    recall(Lock { kind: Kind::Scope, address: scope, parking: Parking::default() }, |history| {
        history.allocation
    })
}

/// If the lock has not been watched, the attempt will be executed again.
fn recall<R>(lock: Lock, read: impl FnOnce(&History) -> R) -> Option<R> {
    let known = with_watched(|locks| locks.get(&lock).map(read)).flatten();
    if known.is_none() {
        let ([node, boot], Parking { futex, note }) = (running_boot(), lock.parking);
        hindsight::note_missed([node, boot, lock.kind as u64, lock.address, futex, note]);
    }
    known
}
