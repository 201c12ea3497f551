//! Threads that wait for good: in a deadlock, or on purpose.

use std::hint::black_box;
use std::iter::repeat_n;
use std::sync::{Arc, Barrier, Mutex, Once, RwLock, mpsc};
use std::thread;

use seedbed::{Blocking, BlockingNode, Link, Outcome, Signal, Sim, Tokio, TokioNode};
use seedbed_format::Conclusion;

use super::{Main, ProgramLink, program};
use crate::fixture::{attempt, events, run, runner};

/// Each with some words of its failure.
const DEADLOCKS: [(&str, Main, &str); 32] = [
    ("c-beside-a-reader", c_upgraded_beside_a_reader, "thread main waits for a lock"),
    ("parking-after-a-signal", |_| parking_after_a_signal(false), "thread <unnamed> waits for a lock"),
    ("c-after-a-signal", |link| c_condition(link, true), "thread <unnamed> waits for a lock"),
    ("c-once", c_once_within_itself, "thread main waits for a lock"),
    ("scope-beside-an-idler", |link| (idle(), scoped_under_lock(link)).1, "its scoped threads"),
    ("inner-scope", |link| nested_scopes(link, true), "its scoped threads"),
    ("map-twice", |link| map_entry_taken_twice(link, false), "thread main waits for a lock"),
    ("handed-rwlock", handed_rwlock_taken_twice, "thread main waits for a lock"),
    ("in-used-memory", taken_twice_in_used_memory, "thread main waits for a lock"),
    ("beside-a-reader", upgraded_beside_a_reader, "thread main waits for a lock"),
    (
        "parking-once",
        |_| twice_beside_a_sharer(parking_lot::Once::new(), |it| it.call_once(|| it.call_once(|| ()))),
        "for a lock",
    ),
    (
        "shared-mutex",
        |_| twice_beside_a_sharer(Mutex::new(()), |it| drop((it.lock(), it.lock()))),
        "for a lock",
    ),
    (
        "shared-rwlock",
        |_| twice_beside_a_sharer(RwLock::new(()), |it| drop((it.read(), it.write()))),
        "for a lock",
    ),
    (
        "shared-parking",
        |_| twice_beside_a_sharer(parking_lot::RwLock::new(()), |it| drop((it.read(), it.write()))),
        "for a lock",
    ),
    (
        "shared-once",
        |_| twice_beside_a_sharer(Once::new(), |it| it.call_once(|| it.call_once(|| ()))),
        "for a lock",
    ),
    ("crossed-beside-sharers", crossed_beside_sharers, "waits for a lock"),
    ("handed-and-locked-again", |link| handed_over(link, true), "waits for a lock"),
    ("beside-a-pool", locked_twice_beside_a_pool, "thread locker waits for a lock"),
    (
        "parking-beside-rayon",
        |link| (rayon_core::join(|| (), || ()), crossed_parking_locks(link)).1,
        "waits for a lock",
    ),
    ("local-beside-idlers", |link| (idle(), idle(), locked_twice(link)).2, "thread main waits for a lock"),
    ("local-beside-rayon", |link| (rayon_core::broadcast(|_| ()), locked_twice(link)).1, "waits for a lock"),
    ("used-by-rayon", used_by_rayon_and_locked_twice, "thread main waits for a lock"),
    ("statics-beside-idlers", |link| (idle(), idle(), crossed_locks(link)).2, "waits for a lock"),
    ("boxed-beside-idlers", |_| (idle(), idle(), boxed_lock_twice()).2, "thread main waits for a lock"),
    (
        "parking-beside-an-idler",
        |link| (idle(), crossed_parking_locks(link)).1,
        "thread main waits for a lock",
    ),
    ("crossed", crossed_locks, "each of 2 threads called <unnamed> waits for a lock, at "),
    ("crossed-parking", crossed_parking_locks, "thread main waits for a lock"),
    ("twice", locked_twice, "thread main waits for a lock"),
    ("join", joined_under_lock, "thread main waits for the end of worker"),
    ("scope", scoped_under_lock, "thread main waits for the end of its scoped threads"),
    ("circle", circle_of_joins, "waits for the end of <unnamed>"),
    ("c-twice", c_locked_twice, "thread main waits for a lock"),
];

const IDLERS: [(&str, Main); 20] = [
    ("parking-conditions", parking_conditions),
    ("c-condition", |link| c_condition(link, false)),
    ("idler-in-c-once", idler_in_c_once),
    ("idler-in-scope", idler_scoped_under_lock),
    ("outer-scope", |link| nested_scopes(link, false)),
    ("worked-pool", worked_parking_pool),
    ("mixed-guards", mixed_guards),
    ("gate-in-used-memory", gate_in_used_memory),
    ("idler-joined", idler_joined_under_lock),
    ("handed-over", |link| handed_over(link, false)),
    ("boxed-guards", two_boxed_guards),
    ("c-gate", c_gate),
    ("late-reader", late_reader),
    ("scoped-pool", scoped_pool),
    ("rayon-job", held_by_a_rayon_job),
    ("rayon-caller", held_by_a_caller_of_rayon),
    ("pool", idle_pool),
    ("parking-pool", idle_parking_pool),
    ("main-in-pool", main_in_pool),
    ("gate", closed_gate),
];

pub fn programs() -> impl Iterator<Item = (&'static str, Main)> {
    let failing: [(_, Main); 5] = [
        ("sent-parking-guard", sent_parking_guard),
        ("timely-signal", |_| parking_after_a_signal(true)),
        ("sent-guard", |link| map_entry_taken_twice(link, true)),
        ("panic", |_| thread::spawn(|| panic!("as planned")).join().unwrap()),
        ("overflow", |_| thread::spawn(|| recurse().to_string()).join().unwrap()),
    ];
    DEADLOCKS.into_iter().map(|(name, main, _)| (name, main)).chain(IDLERS).chain(failing)
}

#[allow(unconditional_recursion)]
fn recurse() -> u8 {
    black_box([black_box(recurse()); 100])[0]
}

fn crossed_locks(_: ProgramLink) -> String {
    static LOCKS: [Mutex<()>; 2] = [Mutex::new(()), Mutex::new(())];
    static BOTH_HOLD_ONE: Barrier = Barrier::new(2);
    let (sender, results) = mpsc::channel();
    for (first, sender) in [sender.clone(), sender].into_iter().enumerate() {
        thread::spawn(move || {
            let _held = LOCKS[first].lock();
            BOTH_HOLD_ONE.wait();
            sender.send(format!("{:?}", LOCKS[1 - first].lock()))
        });
    }
    results.recv().unwrap()
}

fn crossed_parking_locks(_: ProgramLink) -> String {
    let (mutex, rwlock, both_hold_one) =
        (parking_lot::Mutex::new(1), parking_lot::RwLock::new(2), Barrier::new(2));
    thread::scope(|scope| {
        scope.spawn(|| (mutex.lock(), both_hold_one.wait(), *rwlock.read()).2);
        (rwlock.write(), both_hold_one.wait(), *mutex.lock()).2.to_string()
    })
}

fn locked_twice(_: ProgramLink) -> String {
    let lock = RwLock::new(());
    format!("{:?}", (lock.read(), lock.write()))
}

fn joined_under_lock(_: ProgramLink) -> String {
    static LOCK: Mutex<()> = Mutex::new(());
    let _held = LOCK.lock();
    thread::Builder::new()
        .name("worker".into())
        .spawn(|| format!("{:?}", LOCK.lock()))
        .unwrap()
        .join()
        .unwrap()
}

fn circle_of_joins(_: ProgramLink) -> String {
    let joiner = || {
        let (sender, handles) = mpsc::channel::<thread::JoinHandle<()>>();
        (sender, thread::spawn(move || handles.recv().unwrap().join().unwrap()))
    };
    let ((to_one, one), (to_other, other)) = (joiner(), joiner());
    _ = (to_one.send(other), to_other.send(one));
    loop {
        thread::park();
    }
}

fn c_locked_twice(_: ProgramLink) -> String {
    let mut lock = libc::PTHREAD_MUTEX_INITIALIZER;
    // SAFETY: the lock is initialised, and stays in place.
    unsafe { libc::pthread_mutex_lock(&mut lock) + libc::pthread_mutex_lock(&mut lock) }.to_string()
}

/// Has a thread `wait` under a lock, which this one wants after it has called `wake`.
fn want_a_waiters_lock<G>(wait: impl FnOnce() + Send + 'static, wake: impl FnOnce() -> G) -> String {
    static OUTER: Mutex<()> = Mutex::new(());
    thread::spawn(|| drop((OUTER.lock(), wait())));
    thread::sleep(seedbed::millis(1));
    let _inner = wake();
    format!("{:?}", OUTER.lock())
}

fn parking_after_a_signal(has_timeout: bool) -> String {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    static CONDITION: parking_lot::Condvar = parking_lot::Condvar::new();
    let wait = move || match has_timeout {
        true => _ = CONDITION.wait_for(&mut LOCK.lock(), seedbed::secs(1 << 20)),
        false => CONDITION.wait(&mut LOCK.lock()),
    };
    want_a_waiters_lock(wait, || (LOCK.lock(), CONDITION.notify_one()))
}

#[seedbed::test(seeds = 1, fails = "no-deadlock")]
fn a_timeout_frees_no_thread_that_has_been_signalled(sim: &mut Sim<Blocking<super::Program>>) -> Outcome {
    sim.start("ada", "timely-signal".into());
    sim.run_for(seedbed::secs(1))
}

/// A condition holds its lock's address, whose lowest byte may look like a lock that is held.
fn parking_conditions(link: ProgramLink) -> String {
    static GATE: RwLock<()> = RwLock::new(());
    static LOCKS: [parking_lot::Mutex<()>; 256] = [const { parking_lot::Mutex::new(()) }; 256];
    for lock in LOCKS.iter().filter(|&lock| std::ptr::from_ref(lock).addr() % 256 < 4) {
        thread::spawn(|| drop((GATE.read(), parking_lot::Condvar::new().wait(&mut lock.lock()))));
    }
    thread::sleep(seedbed::millis(1));
    link.emit(&"idle".into());
    format!("{:?}", GATE.write())
}

fn c_condition(link: ProgramLink, is_signalled: bool) -> String {
    static mut LOCK: libc::pthread_mutex_t = libc::PTHREAD_MUTEX_INITIALIZER;
    static mut CONDITION: libc::pthread_cond_t = libc::PTHREAD_COND_INITIALIZER;
    // SAFETY: both are initialised, and stay in place.
    unsafe {
        let take = || libc::pthread_mutex_lock(&raw mut LOCK);
        let wait = move || _ = (take(), libc::pthread_cond_wait(&raw mut CONDITION, &raw mut LOCK));
        want_a_waiters_lock(wait, || match (take(), is_signalled) {
            (_, true) => _ = libc::pthread_cond_signal(&raw mut CONDITION),
            (_, false) => link.emit(&"idle".into()),
        })
    }
}

fn c_once(routine: extern "C" fn()) -> String {
    static mut ONCE: libc::pthread_once_t = libc::PTHREAD_ONCE_INIT;
    // SAFETY: it is initialised, and stays in place.
    unsafe { libc::pthread_once(&raw mut ONCE, routine) }.to_string()
}

fn c_once_within_itself(_: ProgramLink) -> String {
    extern "C" fn again() {
        c_once(again);
    }
    c_once(again)
}

fn idler_in_c_once(link: ProgramLink) -> String {
    extern "C" fn wait() {
        parking_lot::Condvar::new().wait(&mut parking_lot::Mutex::new(()).lock());
    }
    (0..2).for_each(|_| _ = thread::spawn(|| c_once(wait)));
    idle_for_good(link)
}

/// One worker idles with the lock, and the others wait for it.
fn idle_pool(_: ProgramLink) -> String {
    let (jobs, queue) = mpsc::channel::<()>();
    for queue in repeat_n(Arc::new(Mutex::new(queue)), 4) {
        thread::spawn(move || while queue.lock().unwrap().recv().is_ok() {});
    }
    std::mem::forget(jobs);
    thread::sleep(seedbed::millis(2));
    "idle".into()
}

fn idle_parking_pool(link: ProgramLink) -> String {
    let (_jobs, queue) = mpsc::channel::<()>();
    let workers = repeat_n(Arc::new(parking_lot::Mutex::new(queue)), 4);
    let workers =
        Vec::from_iter(workers.map(|queue| thread::spawn(move || while queue.lock().recv().is_ok() {})));
    thread::sleep(seedbed::millis(2));
    link.emit(&"idle".into());
    format!("{:?}", Vec::from_iter(workers.into_iter().map(|worker| worker.join())))
}

/// Starts a thread that waits for good on a channel, and holds no lock.
fn idle() {
    let (jobs, queue) = mpsc::channel::<()>();
    std::mem::forget(jobs);
    thread::spawn(move || queue.recv());
}

fn boxed_lock_twice() -> String {
    let lock = black_box(Arc::new(Mutex::new(())));
    format!("{:?}", (lock.lock(), lock.lock()))
}

/// Two threads idle, and both refer to the pool's lock, but neither has ever seen the other.
fn locked_twice_beside_a_pool(_: ProgramLink) -> String {
    let (_jobs, queue) = mpsc::channel::<()>();
    let queue = Arc::new(Mutex::new(queue));
    for queue in repeat_n(queue.clone(), 3) {
        thread::spawn(move || while queue.lock().unwrap().recv().is_ok() {});
    }
    let locker = || {
        let lock = black_box(Box::new(Mutex::new([0u8; 3000])));
        drop((lock.lock(), lock.lock()));
    };
    thread::Builder::new().name("locker".into()).spawn(locker).unwrap();
    loop {
        thread::park();
        black_box(&queue);
    }
}

/// Each of the pool's threads has had the lock, and is idle now.
fn used_by_rayon_and_locked_twice(_: ProgramLink) -> String {
    let lock = Arc::new(Mutex::new(0));
    rayon_core::broadcast(|_| *lock.lock().unwrap() += 1);
    format!("{:?}", (lock.lock(), lock.lock()))
}

/// As [`idle_pool`], with a lock on the main thread's stack.
fn scoped_pool(link: ProgramLink) -> String {
    let (_jobs, queue) = mpsc::channel::<()>();
    let queue = Mutex::new(queue);
    thread::scope(|scope| {
        (0..3).for_each(|_| _ = scope.spawn(|| while queue.lock().unwrap().recv().is_ok() {}));
        thread::sleep(seedbed::millis(2));
        link.emit(&"idle".into());
    });
    unreachable!("the workers never end")
}

/// Holds a lock that another thread wants, and waits in rayon for a job that idles for good.
fn held_by_a_caller_of_rayon(link: ProgramLink) -> String {
    let lock = Arc::new(Mutex::new(()));
    let (_held, wanted) = (lock.lock(), lock.clone());
    thread::spawn(move || drop(wanted.lock()));
    rayon_core::broadcast(|context| {
        thread::sleep(seedbed::millis(2));
        if context.index() == 0 {
            link.emit(&"idle".into());
        }
        while rayon_core::current_thread_index() == Some(0) {
            thread::park();
        }
    });
    unreachable!("a job never ends")
}

/// The same on a thread of rayon's, which meanwhile looks for other jobs as an idle one does.
fn held_by_a_rayon_job(link: ProgramLink) -> String {
    let pool = rayon_core::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| held_by_a_caller_of_rayon(link))
}

/// The threads want one lock from different places.
fn main_in_pool(link: ProgramLink) -> String {
    let (_jobs, queue) = mpsc::channel::<()>();
    let queue = Arc::new(parking_lot::Mutex::new(queue));
    for queue in repeat_n(queue.clone(), 2) {
        thread::spawn(move || while queue.lock().recv().is_ok() {});
    }
    thread::sleep(seedbed::millis(2));
    link.emit(&"idle".into());
    format!("{:?}", queue.lock().recv())
}

/// An idle thread holds a lock, for which a reader and a writer wait.
fn closed_gate(link: ProgramLink) -> String {
    static GATE: RwLock<()> = RwLock::new(());
    let _closed = GATE.write();
    thread::spawn(|| drop(GATE.read()));
    thread::spawn(|| drop(GATE.write()));
    thread::sleep(seedbed::millis(2));
    link.emit(&"idle".into());
    loop {
        thread::park();
    }
}

/// Starts a thread that could use `shared`, and waits for good on a channel.
fn idle_with(shared: Arc<impl Send + Sync + 'static>) {
    let (jobs, queue) = mpsc::channel::<()>();
    std::mem::forget(jobs);
    thread::spawn(move || queue.iter().for_each(|()| _ = black_box(&*shared)));
}

fn twice_beside_a_sharer<L: Send + Sync + 'static>(lock: L, take_twice: fn(&L)) -> String {
    let lock = Arc::new(lock);
    idle_with(lock.clone());
    take_twice(&lock);
    unreachable!("it is in a deadlock")
}

/// The optimiser inlines `scope` here, so no symbol shows it.
fn scoped_under_lock(_: ProgramLink) -> String {
    let lock = Mutex::new(());
    let _held = lock.lock();
    // The number keeps the compiler from merging this closure with its like in another file.
    thread::scope(|scope| _ = scope.spawn(|| drop((lock.lock(), black_box(line!())))));
    unreachable!("it is in a deadlock")
}

fn crossed_beside_sharers(_: ProgramLink) -> String {
    let shared = Arc::new(([Mutex::new(()), Mutex::new(())], Barrier::new(2)));
    (0..2).for_each(|_| idle_with(shared.clone()));
    let cross = |first: usize| drop((shared.0[first].lock(), shared.1.wait(), shared.0[1 - first].lock()));
    thread::scope(|scope| (scope.spawn(|| cross(0)), cross(1)).1);
    unreachable!("it is in a deadlock")
}

fn idle_for_good(link: ProgramLink) -> String {
    thread::sleep(seedbed::millis(2));
    link.emit(&"idle".into());
    loop {
        thread::park();
    }
}

/// Hands a lock straight to a waiter. That either takes it again while this thread idles, or idles while this thread wants it.
fn handed_over(link: ProgramLink, takes_it_again: bool) -> String {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let held = LOCK.lock();
    thread::spawn(move || (LOCK.lock(), takes_it_again.then(|| LOCK.lock()), idle_for_good(link)).2);
    thread::sleep(seedbed::millis(1));
    parking_lot::MutexGuard::unlock_fair(held);
    if takes_it_again { idle_for_good(link) } else { format!("{:?}", LOCK.lock()) }
}

/// One idle thread holds two wanted locks, and has their guards on the heap.
fn two_boxed_guards(link: ProgramLink) -> String {
    let locks = Vec::from_iter((0..2).map(|_| &*Box::leak(Box::new(Mutex::new(())))));
    let _guards = black_box(Vec::from_iter(locks.iter().map(|lock| lock.lock())));
    locks.into_iter().for_each(|lock| _ = thread::spawn(|| drop(lock.lock())));
    idle_for_good(link)
}

fn c_gate(link: ProgramLink) -> String {
    let gate = Box::into_raw(Box::new(libc::PTHREAD_RWLOCK_INITIALIZER)) as usize;
    // SAFETY: the lock is initialised, and is never freed.
    unsafe {
        libc::pthread_rwlock_wrlock(gate as _);
        thread::spawn(move || libc::pthread_rwlock_rdlock(gate as _));
        thread::spawn(move || libc::pthread_rwlock_wrlock(gate as _));
    }
    idle_for_good(link)
}

fn c_upgraded_beside_a_reader(link: ProgramLink) -> String {
    let lock = Box::into_raw(Box::new(libc::PTHREAD_RWLOCK_INITIALIZER)) as usize;
    // SAFETY: the lock is initialised, and is never freed.
    unsafe {
        thread::spawn(move || (libc::pthread_rwlock_rdlock(lock as _), idle_for_good(link)).1);
        thread::sleep(seedbed::millis(1));
        format!("{:?}", (libc::pthread_rwlock_rdlock(lock as _), libc::pthread_rwlock_wrlock(lock as _)))
    }
}

/// A second reader idles with the lock, and the first comes back to write.
fn late_reader(link: ProgramLink) -> String {
    static LOCK: RwLock<()> = RwLock::new(());
    let held = LOCK.read();
    thread::spawn(move || (LOCK.read(), idle_for_good(link)).1);
    thread::sleep(seedbed::millis(1));
    drop(held);
    format!("{:?}", LOCK.write())
}

fn park_for_good() {
    loop {
        thread::park();
    }
}

/// A writer hands the lock to this thread, and idles without it.
fn handed_rwlock_taken_twice(_: ProgramLink) -> String {
    static LOCK: parking_lot::RwLock<()> = parking_lot::RwLock::new(());
    thread::spawn(|| {
        let held = LOCK.write();
        thread::sleep(seedbed::millis(2));
        parking_lot::RwLockWriteGuard::unlock_fair(held);
        park_for_good();
    });
    thread::sleep(seedbed::millis(1));
    format!("{:?}", (LOCK.write(), LOCK.read()))
}

/// The lock lies where an idle thread has had some numbers.
fn taken_twice_in_used_memory(_: ProgramLink) -> String {
    thread::spawn(|| (drop(black_box(Arc::new([7u32; 3]))), park_for_good()));
    thread::sleep(seedbed::millis(1));
    let lock = black_box(Arc::new(RwLock::new(0u8)));
    format!("{:?}", (lock.read(), lock.write()))
}

fn upgraded_beside_a_reader(_: ProgramLink) -> String {
    static LOCK: RwLock<()> = RwLock::new(());
    thread::spawn(|| drop((LOCK.read(), park_for_good())));
    thread::sleep(seedbed::millis(1));
    format!("{:?}", (LOCK.read(), LOCK.write()))
}

/// The lock lies where a thread that has ended left a number that looks like a held one.
fn gate_in_used_memory(link: ProgramLink) -> String {
    let (sender, numbers) = mpsc::sync_channel(1);
    thread::spawn(move || sender.send(Arc::new(5u64))).join().unwrap().unwrap();
    drop(black_box(numbers.recv()));
    let gate = black_box(Arc::new(parking_lot::Mutex::new(())));
    let (_closed, wanted) = (gate.lock(), gate.clone());
    thread::spawn(move || drop(wanted.lock()));
    idle_for_good(link)
}

/// Two threads want to join an idle one, whose handle is under a lock.
fn idler_joined_under_lock(link: ProgramLink) -> String {
    let handle = Arc::new(Mutex::new(Some(thread::spawn(move || idle_for_good(link)))));
    let join = move || format!("{:?}", handle.lock().unwrap().take().map(thread::JoinHandle::join));
    thread::spawn(join.clone());
    join()
}

/// The thread that wants the lock is not of the scope.
fn idler_scoped_under_lock(link: ProgramLink) -> String {
    static GATE: Mutex<()> = Mutex::new(());
    let _closed = GATE.lock();
    thread::scope(|scope| {
        thread::spawn(|| drop(GATE.lock()));
        scope.spawn(move || _ = scope.spawn(move || idle_for_good(link)));
    });
    unreachable!("a thread never ends")
}

/// Holds a lock until the end of the inner of two scopes. A thread of one wants the lock, and one of the other idles.
fn nested_scopes(link: ProgramLink, inner_wants_it: bool) -> String {
    let lock = Mutex::new(());
    let work = |wants_it| if wants_it { format!("{:?}", lock.lock()) } else { idle_for_good(link) };
    thread::scope(|outer| {
        let _held = lock.lock();
        thread::scope(|inner| {
            inner.spawn(|| work(inner_wants_it));
            outer.spawn(|| work(!inner_wants_it));
        });
    });
    unreachable!("a thread never ends")
}

/// The first guard goes to an idle thread, or stays here.
fn map_entry_taken_twice(link: ProgramLink, is_sent: bool) -> String {
    let map = &*Box::leak(Box::new(dashmap::DashMap::<u8, u8>::from_iter([(1, 1)])));
    let (sender, guards) = mpsc::channel();
    thread::spawn(move || drop((guards.recv(), idle_for_good(link))));
    thread::sleep(seedbed::millis(1));
    let mut guard = map.get_mut(&1);
    guard.take_if(|_| is_sent).into_iter().for_each(|guard| sender.send(guard).unwrap());
    format!("{:?}", map.insert(1, 2))
}

/// Its release of the library has a feature that the other release in this build lacks.
fn sent_parking_guard(link: ProgramLink) -> String {
    static LOCK: sending_parking_lot::Mutex<()> = sending_parking_lot::Mutex::new(());
    let guard = LOCK.lock();
    thread::spawn(move || drop((guard, idle_for_good(link))));
    format!("{:?}", LOCK.lock())
}

#[test]
fn a_guard_that_may_have_been_sent_to_an_idle_thread_leaves_the_run_undecided() {
    for name in ["sent-guard", "sent-parking-guard"] {
        let judged = runner().run(&program(name, 1)).unwrap();
        assert_eq!(judged.verdict.outcome, seedbed_format::RunOutcome::Inconclusive);
        assert!(judged.unfinished[0].contains("thread main waits for a lock"), "{:?}", judged.unfinished);
    }
}

/// The workers hand the lock to each other for a while, before one idles with it.
fn worked_parking_pool(link: ProgramLink) -> String {
    let (jobs, queue) = mpsc::channel();
    for queue in repeat_n(Arc::new(parking_lot::Mutex::new(queue)), 4) {
        let next = move || queue.lock().recv().ok();
        thread::spawn(move || std::iter::from_fn(next).for_each(thread::sleep));
    }
    for job in 0..9 {
        jobs.send(seedbed::millis(job % 3)).unwrap();
        thread::sleep(seedbed::millis(1));
    }
    idle_for_good(link)
}

/// Threads take a lock in every way, and then each wants to idle with it.
fn mixed_guards(link: ProgramLink) -> String {
    use parking_lot::{RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard};
    static LOCK: RwLock<()> = RwLock::new(());
    let hold = |way, wait: fn()| match way % 4 {
        0 => drop((LOCK.read(), wait())),
        1 => drop((LOCK.write(), wait())),
        2 => drop((RwLockUpgradableReadGuard::upgrade(LOCK.upgradable_read()), wait())),
        _ => drop((RwLockWriteGuard::downgrade(LOCK.write()), wait())),
    };
    for first in 0..4 {
        thread::spawn(move || {
            (first..first + 6).for_each(|way| hold(way, || thread::sleep(seedbed::millis(1))));
            hold(first, park_for_good);
        });
    }
    idle_for_good(link)
}

/// Emits more events than one reply holds, before and after its lock must be watched.
struct Talker;

impl BlockingNode for Talker {
    type Config = ();
    type Command = ();
    type Event = u32;

    fn main((): (), link: Link<Blocking<Self>>) {
        static GATE: Mutex<()> = Mutex::new(());
        (0..700).for_each(|number| link.emit(&number));
        let _closed = GATE.lock();
        thread::spawn(|| drop(GATE.lock()));
        thread::sleep(seedbed::millis(1));
        loop {
            thread::park();
        }
    }
}

#[seedbed::scenario]
fn talkers(sim: &mut Sim<Blocking<Talker>>) -> Outcome {
    (0..20).try_for_each(|number| (sim.start(&format!("node{number}"), ()), sim.run_for(seedbed::secs(1))).1)
}

#[test]
fn an_attempt_that_is_executed_again_to_watch_locks_gives_its_log_once() {
    let (ending, events) = events(&mut runner(), &run("talkers", &[]));
    let expected = Vec::from_iter((0..20).flat_map(|_| 0..700).map(|number| number.to_string()));
    assert!(
        ending.conclusion == Conclusion::Passed && events == expected,
        "{:?} {}",
        ending.conclusion,
        events.len()
    );
}

/// Idles until a signal comes, and then takes a lock twice.
struct Sleeper;

impl BlockingNode for Sleeper {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), _: Link<Blocking<Self>>) {
        extern "C" fn ignore(_: i32) {}
        let worker = thread::spawn(|| {
            // SAFETY: the handler does nothing.
            unsafe { (libc::signal(libc::SIGUSR1, (ignore as *const ()).addr()), libc::pause()) };
            let lock = Mutex::new(());
            drop((lock.lock(), lock.lock()));
        });
        // SAFETY: a zeroed set is valid.
        unsafe {
            let mut all = std::mem::zeroed();
            libc::sigfillset(&mut all);
            libc::pthread_sigmask(libc::SIG_BLOCK, &all, std::ptr::null_mut());
        }
        worker.join().unwrap();
    }
}

#[seedbed::test(seeds = 1, fails = "no-deadlock")]
fn a_node_that_idled_for_good_can_deadlock_after_a_signal(sim: &mut Sim<Blocking<Sleeper>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(seedbed::secs(1))?;
    sim.signal(ada, Signal::User1);
    sim.run_for(seedbed::secs(1))
}

#[test]
fn threads_that_wait_for_each_other_fail_where_they_wait() {
    let mut runner = runner();
    for (name, _, words) in DEADLOCKS {
        let ending = attempt(&mut runner, &program(name, 1));
        let failure = ending.conclusion.failure().expect(name);
        assert!(failure.check == "no-deadlock" && failure.message.contains(words), "{name}: {failure:?}");
        assert!(
            failure.location.as_ref().is_some_and(|at| at.file.ends_with("deadlocks.rs")),
            "{name}: {failure:?}"
        );
    }
}

#[test]
fn threads_that_idle_for_good_do_not_fail() {
    for (name, _) in IDLERS {
        assert_eq!(attempt(&mut runner(), &program(name, 1)).conclusion, Conclusion::Passed, "{name}");
    }
}

#[test]
fn a_lock_that_changes_hands_in_any_order_is_traced_to_its_idle_holder() {
    // About one seed in a hundred has a handoff that is hard to follow, and any change to the logs moves those.
    let try_seeds = |name, seeds| {
        let (mut runner, run) = (runner(), run("threads", &[("program", name), ("preempt", "true")]));
        for seed in seeds {
            let run = seedbed_format::Run { seed, ..run.clone() };
            assert_eq!(attempt(&mut runner, &run).conclusion, Conclusion::Passed, "{name} {seed}");
        }
    };
    std::thread::scope(|scope| {
        for name in ["worked-pool", "mixed-guards"] {
            for first in (0..400).step_by(100) {
                scope.spawn(move || try_seeds(name, first..first + 100));
            }
        }
    });
}

/// Leaves its runtime idle, beside a thread that has a socket and takes a lock twice.
struct Relocker;

impl TokioNode for Relocker {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), link: Link<Self>) {
        thread::spawn(move || {
            let socket = Mutex::new(std::net::UdpSocket::bind(link.address()));
            drop((socket.lock(), socket.lock()));
        });
        std::future::pending().await
    }
}

#[seedbed::test(seeds = 1, fails = "no-deadlock")]
fn an_idle_runtime_hides_no_deadlock(sim: &mut Sim<Tokio<Relocker>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(seedbed::secs(1))
}

/// Takes a lock twice, after the workers and the blocking pool of a runtime have all had it.
struct RuntimeOwner;

impl BlockingNode for RuntimeOwner {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), _: Link<Blocking<Self>>) {
        let (runtime, lock) = (tokio::runtime::Runtime::new().unwrap(), Arc::new(Mutex::new(())));
        for (one, other) in repeat_n((lock.clone(), lock.clone()), 8) {
            runtime.block_on(runtime.spawn(async move { drop(one.lock()) })).unwrap();
            runtime.block_on(runtime.spawn_blocking(move || drop(other.lock()))).unwrap();
        }
        drop((lock.lock(), lock.lock()));
    }
}

#[seedbed::test(seeds = 3, fails = "no-deadlock")]
fn the_idle_workers_of_a_runtime_hide_no_deadlock(sim: &mut Sim<Blocking<RuntimeOwner>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(seedbed::secs(20))
}

/// Spawns a task that holds a lock while it joins a thread that wants the lock.
struct Spawner;

impl TokioNode for Spawner {
    type Config = ();
    type Command = ();
    type Event = ();

    async fn run((): (), _: Link<Self>) {
        static LOCK: Mutex<()> = Mutex::new(());
        tokio::spawn(async {
            let _held = LOCK.lock();
            thread::spawn(|| drop(LOCK.lock())).join()
        });
        std::future::pending().await
    }
}

#[seedbed::scenario]
fn task_joins_under_a_lock(sim: &mut Sim<Tokio<Spawner>>) -> Outcome {
    sim.start("ada", ());
    sim.run_for(seedbed::secs(1))
}

#[test]
fn a_task_that_blocks_is_told_where_it_waits() {
    let ending = attempt(&mut runner(), &run("task_joins_under_a_lock", &[]));
    let failure = ending.conclusion.failure().unwrap();
    assert_eq!(failure.check, "no-deadlock");
    assert!(failure.message.contains("thread main waits for the end of"), "{}", failure.message);
}
