//! Telling where a node's threads wait, and whether that is a deadlock.
//!
//! A lock and an empty channel look alike to the kernel, since both are futexes. The function that a thread waits in
//! tells them apart. Who holds a lock cannot be seen, so a deadlock is reported only once nothing can wake any of the
//! node's threads, and only if the idle threads that [may hold](holders) a wanted lock are too few, or cannot account for
//! each of them.

use std::collections::BTreeSet;

use seedbed_format::Failure;
use seedbed_kernel::{Kernel, ThreadId, ThreadState, Wait};

use super::holders;
use crate::coroutines::Coroutines;
use crate::seal::state::unsealed;
use crate::seal::symbols::source::{Backtrace, Source};

/// The crates whose functions lie between the kernel and a call to lock. C functions have no crate.
const LOCK_LIBRARIES: [&str; 8] =
    ["", "seedbed_host", "core", "std", "lock_api", "parking_lot", "parking_lot_core", "dashmap"];
/// The functions in which the locks of the standard library and the C library wait. Each lock is its own futex.
const FUTEX_LOCKS: [&str; 8] = [
    "::lock_contended",
    "::read_contended",
    "::write_contended",
    "Once::call",
    "Once>::call",
    "pthread_mutex_lock",
    "pthread_rwlock_rdlock",
    "pthread_rwlock_wrlock",
];
/// Those of `parking_lot`, and of `dashmap`. Each waits on a futex of its thread's.
const PARKING_LOCKS: [&str; 6] = [
    "::lock_slow",
    "::lock_shared_slow",
    "::lock_exclusive_slow",
    "::lock_upgradable_slow",
    "::upgrade_slow",
    "::wait_for_readers",
];
/// Their files, which tell them where link-time optimisation has left them no symbol.
const PARKING_FILES: [(&str, &str); 3] =
    [("parking_lot-", "/raw_mutex.rs"), ("parking_lot-", "/raw_rwlock.rs"), ("dashmap-", "/lock.rs")];
/// The function in which the owner of scoped threads waits for them.
const SCOPE: &str = "std::thread::scoped::scope";

/// The functions in which the threads of tokio and rayon look for work, and those through which they call it. That call goes
/// through a pointer, so every build has a frame for it.
const POOL_LOOPS: [&str; 5] = [
    "tokio::runtime::blocking::pool::Inner",
    "tokio::runtime::scheduler::multi_thread::worker::Context",
    "tokio::runtime::scheduler::multi_thread::worker::run",
    "rayon_core::registry::ThreadBuilder",
    "rayon_core::registry::main_loop",
];
const POOL_JOBS: [&str; 2] = ["tokio::runtime::task::", "rayon_core::job::"];

/// What a thread's wait means.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Meaning {
    /// It wants the lock with this address.
    Lock(u64),
    /// It waits for other threads to end.
    End,
    /// It waits for anything else, perhaps holding a lock.
    Idle,
    /// It holds no wanted lock, as when it has none of the node's code left to run.
    Finished,
}

impl Meaning {
    fn lock(&self) -> Option<u64> {
        if let Self::Lock(address) = *self { Some(address) } else { None }
    }
}

/// Whether threads that can never be woken are in a deadlock, rather than done with their work. In a pool whose workers
/// share a receiver, for instance, one idles with the lock while the rest wait for it.
///
/// Each thread comes with the wanted locks that it may hold.
fn is_deadlock(threads: &[(Meaning, Vec<u64>)]) -> bool {
    let wanted = BTreeSet::from_iter(threads.iter().filter_map(|(meaning, _)| meaning.lock()));
    let idle_holders =
        threads.iter().filter(|(meaning, locks)| *meaning == Meaning::Idle && !locks.is_empty());
    // A lock is accounted for if its holder may be idle, or may be waiting for another lock that is.
    let mut accounted = BTreeSet::from_iter(idle_holders.clone().flat_map(|(_, locks)| locks));
    for (meaning, locks) in wanted.iter().flat_map(|_| threads) {
        if meaning.lock().is_some_and(|lock| accounted.contains(&lock)) {
            accounted.extend(locks);
        }
    }
    wanted.len() > idle_holders.count().min(accounted.len())
}

/// The address of the lock for which a thread is parked on this futex. `parking_lot` keeps it four words before that, and
/// adds one for a writer that waits for readers.
fn parked_on(futex: u64) -> u64 {
    // SAFETY: the word lies among the thread's thread-locals, or its frames.
    unsafe { *(((futex & !7) - 32) as *const u64) & !1 }
}

/// Whether some threads wait for each other's ends in a circle.
fn has_circle_of_joins(threads: &[Waiter<'_>]) -> bool {
    let awaited_by = |id: &ThreadId| match threads.iter().find(|thread| thread.state.id == *id)?.state.wait {
        Some(Wait::End(other)) => Some(other),
        _ => None,
    };
    let chain_from = |thread: &Waiter<'_>| std::iter::successors(Some(thread.state.id), awaited_by);
    threads.iter().any(|thread| chain_from(thread).nth(threads.len()).is_some())
}

/// A suspended thread.
struct Waiter<'a> {
    state: ThreadState<'a>,
    backtrace: Backtrace,
    meaning: Meaning,
}

impl<'a> Waiter<'a> {
    /// # Safety
    /// As for [`Coroutines::backtrace`].
    unsafe fn all(kernel: &'a Kernel, coroutines: &mut Coroutines) -> Vec<Self> {
        let examine = |state: ThreadState<'a>| {
            // SAFETY: the caller's promise.
            let backtrace = unsafe { coroutines.backtrace(state.id) };
            let is_main = state.id == ThreadId::MAIN;
            let meaning = match state.wait {
                _ if is_main && coroutines.has_main_thread_ended => Meaning::Finished,
                // This is how the runtime idles. Any other wait is that of a task which blocks the thread.
                Some(Wait::Descriptors) if is_main && coroutines.has_run_returned => Meaning::Finished,
                Some(Wait::End(_)) => Meaning::End,
                Some(Wait::Futex { address, .. }) => Self::meaning_of_futex(address, &backtrace),
                _ => Meaning::Idle,
            };
            Self { state, backtrace, meaning }
        };
        kernel.threads().map(examine).collect()
    }

    fn meaning_of_futex(address: u64, backtrace: &Backtrace) -> Meaning {
        let functions = backtrace.functions_within(&LOCK_LIBRARIES);
        let is_in = |ends: &[&str]| functions.iter().any(|name| ends.iter().any(|end| name.ends_with(end)));
        // A lock for readers and writers has two futexes side by side.
        if is_in(&["::write_contended"]) {
            Meaning::Lock(address - 4)
        } else if is_in(&["pthread_rwlock_rdlock", "pthread_rwlock_wrlock"]) {
            Meaning::Lock(address & !7)
        } else if is_in(&FUTEX_LOCKS) {
            Meaning::Lock(address)
        } else if is_in(&PARKING_LOCKS) || backtrace.is_in_any(&PARKING_FILES) {
            Meaning::Lock(parked_on(address))
        } else if is_in(&[SCOPE]) {
            Meaning::End
        } else {
            Meaning::Idle
        }
    }

    /// Whether it is one of tokio's or rayon's threads, and has no work. Its frames are full of words that its last job has left.
    fn is_idle_in_pool(&self) -> bool {
        let is_idle_in = |name: String| {
            let is_one_of =
                |paths: &[&str]| paths.iter().any(|path| name.trim_start_matches('<').starts_with(path));
            is_one_of(&POOL_JOBS).then_some(false).or(is_one_of(&POOL_LOOPS).then_some(true))
        };
        self.backtrace.function_names().into_iter().find_map(is_idle_in) == Some(true)
    }

    /// What it does and where, in words that follow its name.
    fn describe(&self, all: &[Self]) -> String {
        let name_of = |id| all.iter().find(|other| other.state.id == id).map_or("", |other| other.state.name);
        let doing = match (self.state.wait, &self.meaning) {
            (_, Meaning::Finished) => return "has returned".into(),
            (_, Meaning::Lock(_)) => "waits for a lock".into(),
            (Some(Wait::End(other)), _) => format!("waits for the end of {}", name_of(other)),
            (_, Meaning::End) => "waits for the end of its scoped threads".into(),
            (Some(Wait::Futex { .. }), _) => "waits to be woken by another thread".into(),
            (Some(Wait::Descriptors), _) => "waits for input".into(),
            (Some(Wait::Sync), _) => "waits for the disk".into(),
            (Some(Wait::Signal), _) => "waits for a signal".into(),
            (Some(Wait::Sleep), _) => "sleeps".into(),
            (Some(Wait::Stall | Wait::EndOfAnyStall) | None, _) => "is stalled".into(),
        };
        let until = self.state.deadline.map_or(String::new(), |deadline| format!(" until {deadline}"));
        match self.backtrace.source() {
            Some(Source::Line(location)) => format!("{doing}{until}, at {location}"),
            Some(Source::Function(name)) => format!("{doing}{until}, in `{name}`"),
            None => format!("{doing}{until}, with none of the node's code on its stack"),
        }
    }
}

/// A line for each thread. Threads that have one name and do the same share a line.
fn lines(threads: &[Waiter<'_>]) -> Vec<String> {
    let mut alike: Vec<((&str, String), usize)> = Vec::new();
    for key in threads.iter().map(|thread| (thread.state.name, thread.describe(threads))) {
        match alike.iter_mut().find(|(known, _)| *known == key) {
            Some((_, count)) => *count += 1,
            None => alike.push((key, 1)),
        }
    }
    let line = |((name, doing), count)| match count {
        1 => format!("thread {name} {doing}"),
        _ => format!("each of {count} threads called {name} {doing}"),
    };
    alike.into_iter().map(line).collect()
}

/// Says where a node's threads are. It says nothing of a lone thread that waits for input, as any idle runtime does.
///
/// # Safety
/// As for [`Coroutines::backtrace`].
pub(crate) unsafe fn describe(kernel: &Kernel, coroutines: &mut Coroutines) -> Vec<String> {
    let is_idle_runtime = kernel.threads().map(|thread| thread.wait).eq([Some(Wait::Descriptors)]);
    if coroutines.is_empty() || is_idle_runtime {
        return Vec::new();
    }
    // SAFETY: the caller's promise.
    unsealed(|| lines(&unsafe { Waiter::all(kernel, coroutines) }))
}

/// The failure of a node that is [stuck](Kernel::is_stuck), if it is in a deadlock.
///
/// # Safety
/// As for [`Coroutines::backtrace`].
pub(super) unsafe fn find_deadlock(kernel: &Kernel, coroutines: &mut Coroutines) -> Option<Failure> {
    // SAFETY: the caller's promise.
    let threads = unsafe { Waiter::all(kernel, coroutines) };
    let wants_lock = threads.iter().find(|thread| thread.meaning.lock().is_some());
    // Reading the debug information is slow, so it waits until there is a suspicion.
    let locks = BTreeSet::from_iter(threads.iter().filter_map(|thread| thread.meaning.lock()));
    let mut suspect = |thread: &Waiter<'_>| {
        let Waiter { state, backtrace, meaning } = thread;
        let may_hold = |&lock: &u64| {
            // A runtime's tasks keep their guards on the heap.
            state.wait == Some(Wait::Descriptors)
                // SAFETY: the caller's promise.
                || unsafe { holders::may_hold(coroutines, state.id, backtrace, lock as usize) }
        };
        let can_hold =
            matches!(meaning, Meaning::Lock(_)) || *meaning == Meaning::Idle && !thread.is_idle_in_pool();
        (
            meaning.clone(),
            if can_hold { locks.iter().copied().filter(may_hold).collect() } else { Vec::new() },
        )
    };
    let first = match wants_lock {
        Some(thread) if is_deadlock(&Vec::from_iter(threads.iter().map(&mut suspect))) => thread,
        _ if has_circle_of_joins(&threads) => threads.iter().find(|thread| thread.meaning == Meaning::End)?,
        _ => return None,
    };
    Some(Failure {
        check: Failure::NO_DEADLOCK.into(),
        cause: "a node's threads wait for each other".into(),
        circumstances: Vec::new(),
        subject: None,
        message: format!("nothing can wake any of its threads:\n  {}", lines(&threads).join("\n  ")),
        nodes: Vec::new(),
        location: first.backtrace.source().and_then(Source::line),
    })
}

#[test]
fn waiting_for_locks_is_a_deadlock_unless_idle_threads_could_hold_them() {
    use Meaning::{End, Finished, Idle, Lock};
    let judge = |threads: &[(Meaning, &[u64])]| {
        is_deadlock(&Vec::from_iter(threads.iter().map(|(meaning, locks)| (meaning.clone(), locks.to_vec()))))
    };
    assert!(judge(&[(Lock(8), &[8])]));
    assert!(judge(&[(End, &[]), (Lock(8), &[8]), (Finished, &[])]));
    assert!(judge(&[(Idle, &[8, 16]), (Lock(8), &[8]), (Lock(16), &[16])]));
    assert!(judge(&[(Idle, &[8]), (Idle, &[8]), (Lock(8), &[8]), (Lock(16), &[8, 16])]));
    assert!(!judge(&[(Idle, &[8]), (Idle, &[8]), (Lock(8), &[8, 16]), (Lock(16), &[16])]));
    assert!(!judge(&[(Finished, &[]), (Idle, &[8]), (Lock(8), &[8]), (Lock(8), &[8]), (Lock(8), &[8])]));
    assert!(!judge(&[(End, &[]), (Idle, &[]), (Finished, &[])]));
}
