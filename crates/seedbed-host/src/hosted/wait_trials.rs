//! Trying, in each build, whether its locks are recognised.
//!
//! [`waits`] knows a lock by the names of a library's private functions, and [`holders`](super::holders) by the layout of its
//! word. Any release may change either, and a wait that is not recognised looks idle. So when a build starts, a real thread of
//! a fork waits for each kind of lock, and is caught in its call. The names are looked up only once a verdict depends on them.

use std::ffi::c_int;
use std::hint::black_box;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Mutex, Once, RwLock};
use std::time::Duration;
use std::{mem, ptr, thread};

use serde::{Deserialize, Serialize};

use super::holders::Lock;
use super::waits::{self, Way};
use crate::seal::symbols::memo::remembered;
use crate::seal::symbols::source::Backtrace;
use crate::seal::traps::probe;

const SIGHTINGS: &str = "sightings of waits";
/// A thread that has not called `futex` at so many looks never will.
const LOOKS_MAX: u32 = 5000;
const BETWEEN_LOOKS: Duration = Duration::from_micros(20);
const SYSCALL: [u8; 2] = [0x0f, 0x05];

/// A thread in its call of `futex`.
#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    backtrace: Vec<u8>,
    futex: u64,
    /// The value, if the wait is a plain one.
    plain: Option<u32>,
}

/// What was waited for, the way in which that should be recognised, and the sighting if the lock's word was where it should be.
type Trial = (String, Way, Option<Sighting>);

/// These are used only in the fork.
static LOOKS: AtomicU32 = AtomicU32::new(0);
static SEEN: Mutex<Option<Sighting>> = Mutex::new(None);

/// Makes the trials, for the attempts of the server. It must be called in a fork that does nothing else.
pub(crate) fn make_all() {
    probe::prepare();
    // SAFETY: zeros are a valid action and an empty set, and the handler has the type that its flags ask for.
    unsafe {
        let (sa_sigaction, sa_flags) = ((look as *const ()).addr(), libc::SA_SIGINFO | libc::SA_RESTART);
        libc::sigaction(
            libc::SIGUSR1,
            &libc::sigaction { sa_sigaction, sa_flags, ..mem::zeroed() },
            ptr::null_mut(),
        );
        libc::pthread_sigmask(libc::SIG_SETMASK, &mem::zeroed(), ptr::null_mut());
    }
    // A machine may refuse another thread.
    remembered(SIGHTINGS, || std::panic::catch_unwind(trials).unwrap_or_default());
}

/// A lock whose trial has failed, and which a thread may be waiting for. `plain` is the value of its wait, if that is a plain one.
pub(super) fn failed(plain: Option<u32>, is_recognised: bool) -> Option<String> {
    remembered(("failed trial", plain, is_recognised), || {
        first_failure(remembered(SIGHTINGS, Vec::new), plain, is_recognised)
    })
}

/// A lock whose functions are not known can hide only behind a wait that makes the same call, and is not recognised.
fn first_failure(mut trials: Vec<Trial>, plain: Option<u32>, is_recognised: bool) -> Option<String> {
    if trials.is_empty() {
        return Some("any lock".into());
    }
    trials.retain(|(.., sighting)| sighting.as_ref().is_none_or(|it| !is_recognised && it.plain == plain));
    // This looks all the names up at once.
    let all = trials.iter().filter_map(|it| it.2.as_ref()).flat_map(|it| it.backtrace.iter().copied());
    Backtrace::from_bytes(&Vec::from_iter(all)).function_names();
    let way_of = |it: &Sighting| waits::way_of(&Backtrace::from_bytes(&it.backtrace), it.plain);
    trials
        .into_iter()
        .find(|(_, way, sighting)| sighting.as_ref().and_then(way_of) != Some(*way))
        .map(|it| it.0)
}

fn trials() -> Vec<Trial> {
    let (mut c_mutex, mut c_rwlock) = (libc::PTHREAD_MUTEX_INITIALIZER, libc::PTHREAD_RWLOCK_INITIALIZER);
    let (c_mutex, c_rwlock) = ((&raw mut c_mutex).addr(), (&raw mut c_rwlock).addr());
    // SAFETY: both are initialised, and outlive the trials. Each is freed by the thread that has taken it.
    let with_c_mutex = |code: &dyn Fn()| unsafe {
        (libc::pthread_mutex_lock(c_mutex as _), code(), libc::pthread_mutex_unlock(c_mutex as _)).1
    };
    // SAFETY: likewise.
    let with_c_rwlock = |take: unsafe extern "C" fn(_) -> _, code: &dyn Fn()| unsafe {
        (take(c_rwlock as *mut _), code(), libc::pthread_rwlock_unlock(c_rwlock as _)).1
    };
    let c_write = |code: &dyn Fn()| with_c_rwlock(libc::pthread_rwlock_wrlock, code);
    let c_read = |code: &dyn Fn()| with_c_rwlock(libc::pthread_rwlock_rdlock, code);
    let c_mutex = c_mutex..c_mutex + size_of::<libc::pthread_mutex_t>();
    let c_rwlock = c_rwlock..c_rwlock + size_of::<libc::pthread_rwlock_t>();
    let mut all = vec![
        trial("the C library's mutex", Way::Mutex, c_mutex, &with_c_mutex, &with_c_mutex),
        trial("the C library's lock for readers", Way::PthreadRwLock, c_rwlock.clone(), &c_write, &c_read),
        trial("the C library's lock for writers", Way::PthreadRwLock, c_rwlock, &c_read, &c_write),
        ("the end of a scope".into(), Way::Scope, sight(&|look| look(), &|_| {}, &|_| {})),
    ];
    macro_rules! add {
        ($owner:literal, $mutex:expr, $rwlock:expr, $once:expr, $ways:expr) => {
            let (mutex, rwlock, once, ways) = ($mutex, $rwlock, $once, $ways);
            let lock = |code: &dyn Fn()| (mutex.lock(), code()).1;
            let read = |code: &dyn Fn()| (rwlock.read(), code()).1;
            let write = |code: &dyn Fn()| (rwlock.write(), code()).1;
            let call = |code: &dyn Fn()| once.call_once(code);
            all.extend([
                trial(concat!($owner, " `Mutex`"), ways[0], place_of(&mutex), &lock, &lock),
                trial(concat!($owner, " `RwLock::read`"), ways[1], place_of(&rwlock), &write, &read),
                trial(concat!($owner, " `RwLock::write`"), ways[2], place_of(&rwlock), &read, &write),
                trial(concat!($owner, " `Once`"), ways[3], place_of(&once), &call, &call),
            ]);
        };
    }
    let of_std = [Way::Mutex, Way::Reader, Way::Writer, Way::Once];
    let parking = [Way::ParkingMutex, Way::ParkingRwLock, Way::ParkingRwLock, Way::ParkingOnce];
    add!("the standard library's", Mutex::new(()), RwLock::new(()), Once::new(), of_std);
    use {parking_lot as new, parking_lot012 as old};
    add!("`parking_lot` 0.12's", old::Mutex::new(()), old::RwLock::new(()), old::Once::new(), parking);
    add!("`parking_lot` 0.13's", new::Mutex::new(()), new::RwLock::new(()), new::Once::new(), parking);
    let once = Once::new();
    let (call, wait) = (|code: &dyn Fn()| once.call_once(code), |_: &dyn Fn()| once.wait());
    all.push(trial("the standard library's `Once::wait`", Way::AwaitedOnce, place_of(&once), &call, &wait));
    all
}

fn place_of<T>(lock: &T) -> Range<usize> {
    ptr::from_ref(lock).addr()..ptr::from_ref(lock).addr() + size_of::<T>()
}

/// Runs some code while it holds a lock.
type Take<'a> = &'a (dyn Fn(&dyn Fn()) + Sync);

/// The lock must be found where it is, and its word must show whether it is held.
fn trial(name: &str, way: Way, place: Range<usize>, hold: Take<'_>, want: Take<'_>) -> Trial {
    let found = Mutex::new(None::<(Lock, u64)>);
    let note =
        |it: &Sighting| *found.lock().unwrap() = way.lock(it.futex, 0).map(|lock| (lock, lock.state()));
    let sighting = sight(hold, want, &note);
    let is_right =
        |(lock, held): (Lock, u64)| place.contains(&(lock.address as usize)) && lock.state() != held;
    (name.into(), way, sighting.filter(|_| found.into_inner().unwrap().is_some_and(is_right)))
}

/// Has this thread `want` what another holds, and then wait for the end of that one. The other calls `note` while this one waits.
fn sight(hold: Take<'_>, want: Take<'_>, note: &(dyn Fn(&Sighting) + Sync)) -> Option<Sighting> {
    // SAFETY: it takes no argument.
    let (waiter, is_held) = (unsafe { libc::gettid() }, AtomicBool::new(false));
    let watch = || {
        is_held.store(true, SeqCst);
        for looks in LOOKS.load(SeqCst)..LOOKS.load(SeqCst) + LOOKS_MAX {
            thread::sleep(BETWEEN_LOOKS);
            // SAFETY: it takes no pointer.
            if unsafe { libc::syscall(libc::SYS_tgkill, libc::getpid(), waiter, libc::SIGUSR1) } != 0 {
                return;
            }
            while LOOKS.load(SeqCst) == looks {
                thread::yield_now();
            }
            if let Some(sighting) = &*SEEN.lock().unwrap() {
                return note(sighting);
            }
        }
    };
    named_scope(|scope| {
        scope.spawn(|| hold(&watch));
        while !is_held.load(SeqCst) {
            thread::yield_now();
        }
        want(&|| {});
    });
    SEEN.lock().unwrap().take()
}

/// Called through a pointer, it keeps its name in a build without line tables.
fn named_scope<'env, F: for<'scope> FnOnce(&'scope thread::Scope<'scope, 'env>)>(body: F) {
    black_box::<fn(F)>(thread::scope)(body)
}

/// A wait that a signal has cut short is about to be made again, so the registers hold its call.
extern "C" fn look(_: c_int, _: *mut libc::siginfo_t, context: &libc::ucontext_t) {
    let register = |index: c_int| context.uc_mcontext.gregs[index as usize];
    let operation = register(libc::REG_RSI) as i32 & libc::FUTEX_CMD_MASK;
    let waits = [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&operation);
    // SAFETY: the thread is about to execute these bytes.
    let is_at_a_call = || unsafe { *(register(libc::REG_RIP) as *const [u8; 2]) } == SYSCALL;
    if register(libc::REG_RAX) == libc::SYS_futex && waits && is_at_a_call() {
        let plain = (operation == libc::FUTEX_WAIT).then_some(register(libc::REG_RDX) as u32);
        let (backtrace, futex) = (Backtrace::capture().to_bytes(), register(libc::REG_RDI) as u64);
        *SEEN.lock().unwrap() = Some(Sighting { backtrace, futex, plain });
    }
    LOOKS.fetch_add(1, SeqCst);
}

#[test]
fn a_trial_fails_if_the_names_or_the_layout_are_not_as_expected() {
    let check = || {
        crate::seal::symbols::memo::map().unwrap();
        make_all();
        let mut trials: Vec<Trial> = remembered(SIGHTINGS, Vec::new);
        assert_eq!([None, Some(1), Some(2)].map(|plain| failed(plain, false)), [None, None, None]);
        trials[4].2 = trials[5].2.clone();
        assert_eq!(first_failure(trials.clone(), None, false).unwrap(), "the standard library's `Mutex`");
        assert_eq!(first_failure(trials.clone(), Some(1), false), None);
        trials[0].2 = None;
        assert_eq!(first_failure(trials, None, true).unwrap(), "the C library's mutex");
        assert!(first_failure(Vec::new(), None, true).is_some());
        0
    };
    assert!(
        crate::server::forks::in_fork(|| std::panic::catch_unwind(check).unwrap_or(1)).unwrap().success()
    );
}
