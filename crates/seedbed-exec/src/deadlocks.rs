//! Finding threads of the program that wait for each other.
//!
//! A lock and a condition look alike to the kernel, so a wait is told by the function that makes it. Some locks hold their owner's
//! id, and the others are watched in a second execution. Where no function has a name, the form of the call is a guess, which
//! can give a doubt but no failure.

use std::collections::BTreeMap;

use libc::{FUTEX_CLOCK_REALTIME, FUTEX_CMD_MASK, FUTEX_TID_MASK, FUTEX_WAIT, FUTEX_WAITERS};
use seedbed_host::foreign::{self, Examiner, LockKind};
use seedbed_kernel::{Kernel, Stream, Wait};

use crate::process::Process;
use crate::registers::Registers;
use crate::stack;

/// The word of most mutexes while a thread waits for one.
const CONTENDED: u32 = 2;
const CONTENDED_IN_MUSL: u32 = FUTEX_WAITERS | libc::EBUSY as u32;
/// That on which a thread of Rust is parked, as in a channel.
const PARKED: u32 = u32::MAX;
/// How far glibc keeps a mutex's owner behind its futex, and a lock's writer behind its first word.
const OWNER: u64 = 8;
const WRITER: u64 = 24;
/// The bit of that word which a writer sets.
const WRITE_LOCKED: u32 = 2;
/// Parts of the names of the functions in which a thread waits for a condition.
const CONDITIONS: [&str; 5] = ["pthread_cond_", "sem_wait", "sem_timedwait", "pthread_barrier_", "7Condvar"];
/// It stands for any thread that has ended.
const ENDED: u64 = 0;

enum Awaited {
    /// The threads with these ids, for their lock or their end.
    Threads(Vec<u64>),
    /// The same, if it is a lock at all.
    Perhaps(Vec<u64>),
    /// A condition, or a lock that it is about to get.
    Nobody,
    Unknown,
}

/// A thread that waits on a futex with no time limit.
struct Waiter<'a> {
    process: &'a Process,
    kernel: &'a Kernel,
    id: u64,
    name: &'a str,
    address: u64,
    registers: Registers,
}

impl Waiter<'_> {
    /// The thread whose id this is.
    fn thread(&self, word: u32) -> Option<u64> {
        let serial = u64::from(word).wrapping_sub(self.kernel.process_id());
        (serial < self.kernel.threads_started()).then_some(word.into())
    }

    /// `None` means that the attempt will be executed again.
    fn holders(&self, kind: LockKind, address: u64) -> Option<Vec<u64>> {
        let id_of = |holder| {
            let thread = self.kernel.threads().find(|thread| thread.id == holder);
            thread.map_or(ENDED, |thread| self.kernel.thread_number(thread.id))
        };
        Some(foreign::holders_of(kind, address)?.into_iter().map(id_of).collect())
    }

    fn awaited(&self, all: &[Self]) -> Option<Awaited> {
        let Self { process, address, registers, .. } = *self;
        let (operation, word) = (registers.arguments()[1] as i32, process.word_at(address));
        let places = Vec::from_iter(stack::places(process, registers).take(4).flatten());
        let is_in = |part: &str| places.iter().filter_map(|it| it.function).any(|name| name.contains(part));
        let is_plain = operation & FUTEX_CMD_MASK == FUTEX_WAIT;
        let is_in_glibc = is_in("lll_lock_wait")
            || places.first().is_some_and(|it| stack::is_in_c_library(it) && it.function != Some("syscall"));
        let watched = |kind, address| self.holders(kind, address).map(Awaited::Threads);
        // glibc's lock for readers and writers has two futexes after its first word and a count.
        let rwlock = (address & !7).wrapping_sub(8);
        let could_be_rwlock =
            operation & FUTEX_CLOCK_REALTIME != 0 && process.word_at(rwlock) & WRITE_LOCKED != 0;
        let owner = self.thread(process.word_at(address + OWNER));
        Some(match word {
            _ if word != registers.arguments()[2] as u32 => Awaited::Nobody,
            _ if word & FUTEX_WAITERS != 0 && is_in("pthread_rwlock_") => {
                watched(LockKind::ForeignRwLock, address)?
            }
            CONTENDED_IN_MUSL => watched(LockKind::ForeignMutex, address)?,
            _ if let Some(thread) = self.thread(word & FUTEX_TID_MASK)
                && (word & FUTEX_WAITERS != 0
                    || process.exit_words.borrow().get(&thread) == Some(&address)) =>
            {
                Awaited::Threads(vec![thread])
            }
            _ if is_in("read_contended") => watched(LockKind::ForeignRwLock, address)?,
            _ if is_in("write_contended") => watched(LockKind::ForeignRwLock, address - 4)?,
            CONTENDED if is_in("lock_contended") => watched(LockKind::ForeignMutex, address)?,
            CONTENDED if is_plain && is_in_glibc && !is_in("pthread_barrier_") => match owner {
                Some(owner) => Awaited::Threads(vec![owner]),
                None => watched(LockKind::ForeignMutex, address)?,
            },
            _ if word == PARKED || CONDITIONS.into_iter().any(is_in) => Awaited::Nobody,
            2 | 3 if could_be_rwlock => match self.thread(process.word_at(rwlock + WRITER)) {
                Some(writer) => Awaited::Threads(vec![writer]),
                None => {
                    // A reader counts itself in before it waits.
                    let mut readers = self.holders(LockKind::ForeignPthreadRwLock, rwlock)?;
                    readers
                        .retain(|&id| !all.iter().any(|it| it.id == id && it.address & !7 == address & !7));
                    if is_in("pthread_rwlock_") {
                        Awaited::Threads(readers)
                    } else {
                        Awaited::Perhaps(readers)
                    }
                }
            },
            // Only glibc's conditions and semaphores are left to name that clock for a wait that has no time limit.
            _ if operation & FUTEX_CLOCK_REALTIME != 0 => Awaited::Nobody,
            CONTENDED => match self.holders(LockKind::ForeignMutex, address)? {
                holders if is_plain && holders == Vec::from_iter(owner) => Awaited::Threads(holders),
                // A thread that waits for a condition of musl's sets such a word itself.
                holders if holders == [self.id] => Awaited::Unknown,
                holders => Awaited::Perhaps(holders),
            },
            _ => Awaited::Unknown,
        })
    }
}

impl Process {
    fn waiters<'a>(&'a self, kernel: &'a Kernel) -> Vec<Waiter<'a>> {
        Vec::from_iter(kernel.threads().filter_map(|thread| {
            let (Some(Wait::Futex { address, .. }), None) = (thread.wait, thread.deadline) else {
                return None;
            };
            let id = kernel.thread_number(thread.id);
            let registers = *self.futex_calls.borrow().get(&id)?;
            Some(Waiter { process: self, kernel, id, name: thread.name, address, registers })
        }))
    }
}

impl Examiner for Process {
    fn deadlocked(&self, kernel: &Kernel) -> Result<Vec<String>, String> {
        let (waiters, living) = (self.waiters(kernel), self.exit_words.borrow());
        // Every lock is asked about, so that all get watched at once.
        let awaited = Vec::from_iter(waiters.iter().map(|waiter| waiter.awaited(&waiters)));
        let Some(awaited) = Option::<Vec<_>>::from_iter(awaited) else { return Ok(Vec::new()) };
        let lines = |takes_guesses: bool| {
            let edges = waiters.iter().zip(&awaited).filter_map(|(waiter, awaited)| match awaited {
                Awaited::Threads(others) => Some((waiter.id, others)),
                Awaited::Perhaps(others) => takes_guesses.then_some((waiter.id, others)),
                Awaited::Nobody | Awaited::Unknown => None,
            });
            let or_ended = |&id: &u64| if living.contains_key(&id) { id } else { ENDED };
            let edges = edges.filter(|(_, others)| !others.is_empty() || !foreign::is_in_mid_step(kernel));
            let edges = edges.map(|(id, others)| (id, others.iter().map(or_ended).collect()));
            let stuck = foreign::stuck_among(BTreeMap::from_iter(edges.chain([(ENDED, Vec::new())])));
            Vec::from_iter(waiters.iter().filter_map(|waiter| {
                let whom = match stuck.get(&waiter.id)?.iter().find(|other| stuck.contains_key(other)) {
                    None => "a lock that it has read".into(),
                    Some(&id) => (waiters.iter().find(|it| it.id == id))
                        .map_or("a thread that has ended".into(), |it| format!("thread {}", it.name)),
                };
                let place = stack::describe_caller(self, waiter.registers);
                Some(format!("thread {} waits for {whom}, {place}", waiter.name))
            }))
        };
        let unknown = waiters.iter().zip(&awaited).find(|(_, awaited)| matches!(awaited, Awaited::Unknown));
        match (lines(false), lines(true), unknown) {
            (certain, guessed, _) if certain.is_empty() && !guessed.is_empty() => {
                Err(format!("may be in a deadlock, if these are locks: {}", guessed.join("; ")))
            }
            (certain, _, Some((waiter, _))) if certain.is_empty() && waiters.len() == living.len() => {
                Err(format!(
                    "may be in a deadlock: all its threads wait for good, and thread {} on what may be a lock, {}",
                    waiter.name,
                    stack::describe_caller(self, waiter.registers)
                ))
            }
            (certain, ..) => Ok(certain),
        }
    }

    fn word_at(&self, address: u64) -> u32 {
        self.space.get(address).unwrap_or(0)
    }

    fn hear_last_line(&self, stream: u8, line: &[u8]) {
        self.hear([Stream::Output, Stream::Error][usize::from(stream)], line);
    }
}
