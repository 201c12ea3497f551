//! Telling what a thread that waits on a futex is waiting for.
//!
//! A lock and a condition look alike to the kernel, so a wait is told by the function that makes it. Some locks hold their owner's
//! id, and the others are watched in a second execution. Where no function has a name, the form of the call and the words around
//! the futex tell whose it is. A guess from those can give a doubt, but no failure.

use libc::{
    FUTEX_CLOCK_REALTIME, FUTEX_CMD_MASK, FUTEX_PRIVATE_FLAG, FUTEX_TID_MASK, FUTEX_WAIT, FUTEX_WAITERS,
};
use seedbed_host::foreign::{self, Examiner, LockKind};
use seedbed_kernel::{Kernel, ThreadId, Wait};

use crate::images::Place;
use crate::process::Process;
use crate::registers::Registers;
use crate::stack;

/// The word of most mutexes while a thread waits for one.
const CONTENDED: u32 = 2;
/// More than the threads that can read a lock, or wait for it.
const THREADS_MAX: u32 = 1 << 16;
/// Parts of the names of the functions in which a thread waits for a condition.
const CONDITIONS: [&str; 6] =
    ["pthread_cond_", "sem_wait", "sem_timedwait", "pthread_barrier_", "7Condvar", "__atomic_futex_unsigned"];
/// It stands for any thread that has ended.
pub(crate) const ENDED: u64 = 0;

mod glibc {
    /// How far a mutex's owner is behind its futex, and a lock's writer and its kind behind its first word.
    pub const OWNER: u64 = 8;
    pub const WRITER: u64 = 24;
    pub const KIND: u64 = 48;
    /// The bits of that word which tell of a writer, and of readers that wait behind it.
    pub const WRITE_LOCKED: u32 = 2;
    pub const READERS_WAIT: u32 = 4;
    pub const PREFERS_WRITERS: u32 = 2;
    pub const ONCE_RUNS: u32 = 1;
}

mod musl {
    pub const CONTENDED: u32 = libc::FUTEX_WAITERS | libc::EBUSY as u32;
    /// What a waiter adds to the owner's id in a stream's lock.
    pub const STREAM_IS_WANTED: u32 = 1 << 30;
    pub const WRITTEN: u32 = 0x7fff_ffff;
    /// How far a thread's id, and the futex on which it is joined, are behind its record.
    pub const ID: u64 = 48;
    pub const JOIN: u64 = 56;
    /// How far above its stack pointer a thread has the futex on which it waits for a condition, at most.
    pub const FRAMES_MAX: u64 = 512;
}

mod rust {
    /// The word on which a thread is parked, as in a channel or at the end of a scope.
    pub const PARKED: u32 = u32::MAX;
    pub const ONCE_IS_WANTED: u32 = 5;
    /// The parts of the word of a lock for readers and writers. Writers wait on the next one.
    pub const WRITTEN: u32 = 0x3fff_ffff;
    pub const READERS_WAIT: u32 = 1 << 30;
    pub const WRITERS_WAIT: u32 = 1 << 31;
    pub const CHANNELS: [&str; 3] = ["4mpmc", "4mpsc", "crossbeam_channel"];

    /// Whether this is a function in which a lock of `parking_lot` or `dashmap` waits.
    pub fn is_parking_lock(name: &str) -> bool {
        let waits = [
            "lock_slow",
            "lock_shared_slow",
            "lock_exclusive_slow",
            "lock_upgradable_slow",
            "upgrade_slow",
            "wait_for_readers",
        ];
        ["11parking_lot", "7dashmap"].iter().any(|it| name.contains(it))
            && waits.iter().any(|it| name.contains(it))
    }
}

pub(crate) enum Awaited {
    /// The threads with these ids, for their lock or their end.
    Threads(Vec<u64>),
    /// The same, if the guess is right.
    Perhaps(Vec<u64>),
    /// It is parked, perhaps until these threads of a scope have ended.
    PerhapsEnds(Vec<u64>),
    /// A lock whose holder cannot be found.
    SomeHolder,
    /// A condition, or a lock that it is about to get.
    Nobody,
    Unknown,
}

impl Awaited {
    fn threads(is_certain: bool, ids: Vec<u64>) -> Self {
        if is_certain { Self::Threads(ids) } else { Self::Perhaps(ids) }
    }
}

/// A thread that waits on a futex with no time limit. Where a method returns `None`, the attempt will be executed again.
pub(crate) struct Waiter<'a> {
    process: &'a Process,
    kernel: &'a Kernel,
    pub thread: ThreadId,
    pub id: u64,
    pub name: &'a str,
    pub registers: Registers,
    /// How often it had called `futex` before.
    pub calls: u64,
    address: u64,
    word: u32,
    /// The innermost ones.
    places: Vec<Place>,
}

impl<'a> Waiter<'a> {
    pub fn all(process: &'a Process, kernel: &'a Kernel) -> Vec<Self> {
        Vec::from_iter(kernel.threads().filter_map(|state| {
            let (Some(Wait::Futex { address, .. }), None) = (state.wait, state.deadline) else {
                return None;
            };
            let (thread, id, name) = (state.id, kernel.thread_number(state.id), state.name);
            let (calls, registers) = *process.futex_calls.borrow().get(&id)?;
            let places = stack::places(process, registers).take(4).flatten().collect();
            Some(Self {
                process,
                kernel,
                thread,
                id,
                name,
                registers,
                calls,
                address,
                word: process.word_at(address),
                places,
            })
        }))
    }

    pub fn awaited(&self, all: &[Self]) -> Option<Awaited> {
        let operation = self.registers.arguments()[1] as i32;
        if self.word != self.registers.arguments()[2] as u32 {
            Some(Awaited::Nobody)
        } else if let Some(thread) = self.named_thread() {
            Some(Awaited::Threads(vec![thread]))
        } else if operation & FUTEX_CMD_MASK == FUTEX_WAIT {
            self.awaited_plainly(operation & FUTEX_PRIVATE_FLAG != 0)
        } else if operation & FUTEX_CLOCK_REALTIME != 0 {
            self.awaited_in_glibc(all)
        } else {
            self.awaited_in_rust(all)
        }
    }

    /// The owner of a lock that holds its id, or the thread that it joins.
    fn named_thread(&self) -> Option<u64> {
        let Self { process, address, word, .. } = *self;
        let record = address.wrapping_sub(musl::JOIN);
        if word == CONTENDED && process.space.get::<u64>(record).is_ok_and(|own| own == record) {
            return self.thread_with(process.word_at(record + musl::ID));
        }
        let is_plain = self.registers.arguments()[1] as i32 & FUTEX_CMD_MASK == FUTEX_WAIT;
        self.thread_with(word & FUTEX_TID_MASK).filter(|thread| {
            word & FUTEX_WAITERS != 0
                || is_plain && word & musl::STREAM_IS_WANTED != 0
                || process.exit_words.borrow().get(thread) == Some(&address)
        })
    }

    /// The mutexes of glibc, all of musl and most other libraries make a plain wait.
    fn awaited_plainly(&self, is_private: bool) -> Option<Awaited> {
        let Self { process, address, word, .. } = *self;
        let is_in_glibc = self.is_in("lll_lock_wait")
            || self.is_in("pthread_once")
            || self
                .places
                .first()
                .is_some_and(|it| stack::is_in_c_library(it) && it.function != Some("syscall"));
        let owner = self.thread_with(process.word_at(address + glibc::OWNER));
        // musl's lock for readers and writers counts its waiters, and then says whether it is shared. A semaphore says the opposite.
        let is_rwlock_of_musl = word & FUTEX_WAITERS != 0
            && matches!(word & !FUTEX_WAITERS, 1..THREADS_MAX | musl::WRITTEN)
            && (1..THREADS_MAX).contains(&process.word_at(address + 4))
            && process.word_at(address + 8) == if is_private { 0 } else { FUTEX_PRIVATE_FLAG as u32 };
        Some(match word {
            musl::CONTENDED => Awaited::Threads(self.holders(LockKind::ForeignMutex, address)?),
            _ if is_rwlock_of_musl => {
                let is_in_musl = ["sccp", "__cp_", "__syscall_cp"].into_iter().any(|part| self.is_in(part));
                Awaited::threads(is_in_musl, self.holders(LockKind::ForeignRwLock, address)?)
            }
            _ if self.is_in("__cxa_guard_acquire") => {
                Awaited::Threads(self.holders(LockKind::ForeignOnce, address)?)
            }
            _ if self.places.iter().filter_map(|it| it.function).any(rust::is_parking_lock) => {
                Awaited::SomeHolder
            }
            _ if word == rust::PARKED || self.is_in_condition() => Awaited::Nobody,
            glibc::ONCE_RUNS if is_in_glibc => {
                Awaited::Threads(self.holders(LockKind::ForeignOnce, address)?)
            }
            CONTENDED if is_in_glibc && let Some(owner) = owner => Awaited::Threads(vec![owner]),
            CONTENDED => match self.holders(LockKind::ForeignMutex, address)? {
                holders if is_in_glibc || holders == Vec::from_iter(owner) => Awaited::Threads(holders),
                // A thread that waits for a condition of musl's sets such a word itself, in the frame of that call.
                holders
                    if holders == [self.id]
                        && address.wrapping_sub(self.registers.rsp) < musl::FRAMES_MAX =>
                {
                    Awaited::Nobody
                }
                holders => Awaited::Perhaps(holders),
            },
            _ => Awaited::Unknown,
        })
    }

    /// Only glibc's conditions, semaphores and locks for readers and writers name the calendar for a wait that has no time limit.
    fn awaited_in_glibc(&self, all: &[Self]) -> Option<Awaited> {
        let Self { process, address, word, .. } = *self;
        let is_named = self.is_in("pthread_rwlock_");
        // The lock has two futexes after its first word and a count.
        let (futexes, rwlock) = (address & !7, (address & !7).wrapping_sub(8));
        let waiters_on = |futexes| all.iter().filter(move |it| it.address & !7 == futexes).map(|it| it.id);
        let is_behind_a_writer = word & 7 == glibc::READERS_WAIT | glibc::WRITE_LOCKED
            && process.word_at(address + glibc::KIND) == glibc::PREFERS_WRITERS;
        Some(match word {
            _ if !is_named && self.is_in_condition() => Awaited::Nobody,
            _ if is_behind_a_writer => match Vec::from_iter(waiters_on(address + 8)) {
                // The writer has a time limit.
                writers if writers.is_empty() => Awaited::Nobody,
                writers => Awaited::threads(is_named, writers),
            },
            2 | 3 if process.word_at(rwlock) & glibc::WRITE_LOCKED != 0 => {
                if let Some(writer) = self.thread_with(process.word_at(rwlock + glibc::WRITER)) {
                    return Some(Awaited::Threads(vec![writer]));
                }
                // A reader counts itself in before it waits.
                let mut readers = self.holders(LockKind::ForeignPthreadRwLock, rwlock)?;
                readers.retain(|&reader| waiters_on(futexes).all(|id| id != reader));
                Awaited::threads(is_named, readers)
            }
            _ => Awaited::Nobody,
        })
    }

    /// Hardly anything but Rust's standard library names bits, and no clock.
    fn awaited_in_rust(&self, all: &[Self]) -> Option<Awaited> {
        let Self { process, address, word, .. } = *self;
        let watched =
            |is_certain, kind, address| Some(Awaited::threads(is_certain, self.holders(kind, address)?));
        let is_wanted_rwlock = |address: u64, bit: u32| {
            let state = process.word_at(address);
            let has_waiter = |bit: u32, at| state & bit == 0 || all.iter().any(|it| it.address == at);
            state & bit != 0
                && matches!(state & rust::WRITTEN, 1..THREADS_MAX | rust::WRITTEN)
                && has_waiter(rust::READERS_WAIT, address)
                && has_waiter(rust::WRITERS_WAIT, address + 4)
        };
        match word {
            _ if self.is_in("read_contended") => watched(true, LockKind::ForeignRwLock, address),
            _ if self.is_in("write_contended") => watched(true, LockKind::ForeignRwLock, address - 4),
            CONTENDED if self.is_in("lock_contended") => watched(true, LockKind::ForeignMutex, address),
            _ if self.is_in_condition() => Some(Awaited::Nobody),
            _ if is_wanted_rwlock(address, rust::READERS_WAIT) => {
                watched(false, LockKind::ForeignRwLock, address)
            }
            _ if is_wanted_rwlock(address - 4, rust::WRITERS_WAIT) => {
                watched(false, LockKind::ForeignRwLock, address - 4)
            }
            rust::PARKED => Some(self.awaited_while_parked()),
            // A condition counts its signals, so its word is as it was at the latest. A lock is free at that moment.
            _ if word == process.words_at_wakes.borrow().get(&address).copied().unwrap_or(0) => {
                Some(Awaited::Nobody)
            }
            CONTENDED => watched(false, LockKind::ForeignMutex, address),
            rust::ONCE_IS_WANTED => watched(self.is_in("4Once4call"), LockKind::ForeignOnce, address),
            _ => Some(Awaited::Unknown),
        }
    }

    /// The threads of a scope are among those that its owner has started, or that those have.
    fn awaited_while_parked(&self) -> Awaited {
        let (parents, living) = (self.process.parents.borrow(), self.process.exit_words.borrow());
        let ancestors = |id| std::iter::successors(parents.get(id), |parent| parents.get(parent));
        let heirs =
            Vec::from_iter(living.keys().filter(|id| ancestors(id).any(|&it| it == self.id)).copied());
        match heirs.len() {
            0 => Awaited::Nobody,
            _ if rust::CHANNELS.into_iter().any(|part| self.is_in(part)) => Awaited::Nobody,
            1 if self.is_called_by("6scoped5scope") => Awaited::Threads(heirs),
            _ => Awaited::PerhapsEnds(heirs),
        }
    }

    /// Whether this function has called the one that parks it.
    fn is_called_by(&self, part: &str) -> bool {
        let mut names = self.places.iter().skip(1).map(|place| place.function.unwrap_or_default());
        names
            .find(|name| !name.contains("park") && !name.contains("futex"))
            .is_some_and(|name| name.contains(part))
    }

    fn is_in(&self, part: &str) -> bool {
        self.places.iter().filter_map(|place| place.function).any(|name| name.contains(part))
    }

    fn is_in_condition(&self) -> bool {
        CONDITIONS.into_iter().any(|part| self.is_in(part))
    }

    /// The thread whose id this is.
    fn thread_with(&self, word: u32) -> Option<u64> {
        let serial = u64::from(word).wrapping_sub(self.kernel.process_id());
        (serial < self.kernel.threads_started()).then_some(word.into())
    }

    fn holders(&self, kind: LockKind, address: u64) -> Option<Vec<u64>> {
        let id_of = |holder| {
            let thread = self.kernel.threads().find(|thread| thread.id == holder);
            thread.map_or(ENDED, |thread| self.kernel.thread_number(thread.id))
        };
        Some(foreign::holders_of(kind, address)?.into_iter().map(id_of).collect())
    }
}
