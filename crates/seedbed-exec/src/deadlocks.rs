//! Finding threads of the program that wait for each other.
//!
//! A lock and a condition look alike to the kernel. But glibc's mutexes and written locks, and musl's mutexes that check their
//! owner, hold that thread's id, and so does the word on which glibc joins a thread. Only those waits are followed.

use std::collections::BTreeMap;

use seedbed_host::foreign::Examiner;
use seedbed_kernel::{Kernel, Wait};

use crate::process::Process;
use crate::registers::Registers;
use crate::stack;

/// The word of one of glibc's mutexes while a thread waits for it.
const CONTENDED: u32 = 2;
/// The same for musl's plain mutex, which records no owner.
const CONTENDED_IN_MUSL: u32 = 1 << 31 | libc::EBUSY as u32;
/// How far glibc keeps a mutex's owner behind its futex, and a lock's writer behind its pair of futexes.
const OWNER: u64 = 8;
const WRITER: u64 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Awaited {
    /// The thread with this id, for its lock or its end.
    Thread(u64),
    /// A lock that does not say who holds it.
    Lock,
    /// Anything else, such as a condition.
    Other,
}

fn awaited(process: &Process, kernel: &Kernel, address: u64, registers: Registers) -> Awaited {
    let word_at = |address| process.space.get::<u32>(address).unwrap_or(0);
    let thread = |id: u32| {
        let serial = u64::from(id).wrapping_sub(kernel.process_id());
        (serial < kernel.threads_started()).then_some(Awaited::Thread(id.into()))
    };
    let is_in_rwlock = || {
        let mut functions =
            stack::places(process, registers).take(4).flatten().filter_map(|place| place.function);
        functions.any(|name| name.contains("pthread_rwlock_"))
    };
    match word_at(address) {
        // It is about to be woken.
        word if word != registers.arguments()[2] as u32 => Awaited::Other,
        CONTENDED_IN_MUSL => Awaited::Lock,
        word if let Some(thread) = thread(word & libc::FUTEX_TID_MASK)
            && (word & libc::FUTEX_WAITERS != 0
                || process.exit_words.borrow().get(&word.into()) == Some(&address)) =>
        {
            thread
        }
        2 | 3 if is_in_rwlock() => thread(word_at((address & !7) + WRITER)).unwrap_or(Awaited::Lock),
        CONTENDED => thread(word_at(address + OWNER)).unwrap_or(Awaited::Other),
        _ => Awaited::Other,
    }
}

impl Examiner for Process {
    fn deadlocked(&self, kernel: &Kernel) -> Result<Vec<String>, String> {
        let (calls, living) = (self.futex_calls.borrow(), self.exit_words.borrow());
        let waiters = BTreeMap::from_iter(kernel.threads().filter_map(|thread| {
            let (Some(Wait::Futex { address, .. }), None) = (thread.wait, thread.deadline) else {
                return None;
            };
            let (&id, &registers) = calls.get_key_value(&kernel.thread_number(thread.id))?;
            Some((id, (thread.name, registers, awaited(self, kernel, address, registers))))
        }));
        let next =
            |id: &u64| if let Awaited::Thread(other) = waiters.get(id)?.2 { Some(other) } else { None };
        let line = |(id, &(name, registers, _))| {
            let mut chain = std::iter::successors(next(id), next).enumerate();
            chain.find(|(steps, other)| *steps == waiters.len() || !living.contains_key(other))?;
            let whom = waiters
                .get(&next(id)?)
                .map_or("a thread that has ended".into(), |it| format!("thread {}", it.0));
            Some(format!("thread {name} waits for {whom}, {}", stack::describe_caller(self, registers)))
        };
        let lines = Vec::from_iter(waiters.iter().filter_map(line));
        if lines.is_empty()
            && waiters.len() == living.len()
            && waiters.values().any(|it| it.2 == Awaited::Lock)
        {
            return Err("may be in a deadlock: all its threads wait for good, one for a lock that does not say who holds it".into());
        }
        Ok(lines)
    }
}
