//! A loop never passes because another thread holds it up, whatever it waits on and however its process ends. Work that ends
//! by itself always passes. The programs are generated, and only what their busy thread does decides the answer.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Condvar, Mutex, RwLock, mpsc};
use std::time::{Duration, Instant};
use std::{hint, thread};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Dice, Link, Signal, Tokio, TokioNode, micros};
use seedbed_format::{Attempt, Choices, Run};

use crate::fixture::{run, runner};

pub const LOCKS: [&str; 11] = [
    "std",
    "written",
    "parking",
    "short timeout",
    "timed",
    "stream",
    "semaphore",
    "condition",
    "channel",
    "socket",
    "tokio",
];
/// How the threads that hold the lock now and then let time pass.
pub const RESTS: [&str; 5] = ["sleep", "timeout", "poll", "timerfd", "sync"];
const ENDS: [&str; 8] = [
    "none",
    "kill",
    "exit",
    "exit with the lock",
    "rest and exit with the lock",
    "panic with the lock",
    "exit with the lock at a time",
    "exit with the lock after the run",
];

unsafe extern "C" {
    static stderr: *mut libc::FILE;
    fn flockfile(file: *mut libc::FILE);
    fn funlockfile(file: *mut libc::FILE);
}

/// Runs its argument under a lock.
pub type Lock = &'static (dyn Fn(&dyn Fn()) + Sync);

pub fn leak<T>(value: T) -> &'static T {
    Box::leak(Box::new(value))
}

pub fn lock_of(kind: &str) -> Lock {
    fn between<G>(take: impl Fn() -> G + Sync + 'static, free: impl Fn(G) + Sync + 'static) -> Lock {
        leak(move |work: &dyn Fn()| free((take(), work()).0))
    }
    static STD: Mutex<bool> = Mutex::new(false);
    static WRITTEN: RwLock<()> = RwLock::new(());
    static PARKING: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    static TOKIO: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    static FREED: Condvar = Condvar::new();
    static mut MUTEX: libc::pthread_mutex_t = libc::PTHREAD_MUTEX_INITIALIZER;
    static mut SEMAPHORE: std::mem::MaybeUninit<libc::sem_t> = std::mem::MaybeUninit::uninit();
    let semaphore = || (&raw mut SEMAPHORE).cast();
    // SAFETY: the C library's locks are initialised before they are used, and freed by the thread that took them.
    unsafe {
        match kind {
            "std" => between(|| STD.lock(), drop),
            "written" => between(|| WRITTEN.write(), drop),
            "parking" => between(|| PARKING.lock(), drop),
            "short timeout" => {
                between(|| std::iter::repeat_with(|| PARKING.try_lock_for(millis(1))).flatten().next(), drop)
            }
            "timed" => {
                let limit = libc::timespec { tv_sec: libc::time(std::ptr::null_mut()) + 600, tv_nsec: 0 };
                between(
                    move || libc::pthread_mutex_timedlock(&raw mut MUTEX, &limit),
                    |_| _ = libc::pthread_mutex_unlock(&raw mut MUTEX),
                )
            }
            "stream" => between(|| flockfile(stderr), |()| funlockfile(stderr)),
            "semaphore" => {
                libc::sem_init(semaphore(), 0, 1);
                between(move || libc::sem_wait(semaphore()), move |_| _ = libc::sem_post(semaphore()))
            }
            "condition" => between(
                || *FREED.wait_while(STD.lock().unwrap(), |is_held| *is_held).unwrap() = true,
                |()| (*STD.lock().unwrap() = false, FREED.notify_one()).1,
            ),
            "channel" => {
                let (sender, receiver) = mpsc::sync_channel(1);
                let receiver = Mutex::new(receiver);
                between(move || sender.send(()).unwrap(), move |()| receiver.lock().unwrap().recv().unwrap())
            }
            "socket" => {
                let (one, other) = UnixStream::pair().unwrap();
                let free = move |()| (&one).write_all(&[0]).unwrap();
                free(());
                between(move || (&other).read_exact(&mut [0]).unwrap(), free)
            }
            _ => between(|| TOKIO.blocking_lock(), drop),
        }
    }
}

pub fn rest(way: &str, length: Duration) {
    let time = libc::timespec { tv_sec: 0, tv_nsec: length.as_nanos() as i64 };
    // SAFETY: each pointer is to a live value of the right type, or null where that is allowed.
    unsafe {
        match way {
            "timeout" => drop(Condvar::new().wait_timeout(Mutex::new(()).lock().unwrap(), length)),
            "poll" => _ = libc::poll(std::ptr::null_mut(), 0, length.as_millis() as i32),
            "timerfd" => {
                let timer = libc::timerfd_create(libc::CLOCK_MONOTONIC, 0);
                let setting = libc::itimerspec { it_value: time, ..std::mem::zeroed() };
                libc::timerfd_settime(timer, 0, &setting, std::ptr::null_mut());
                libc::read(timer, [0u64].as_mut_ptr().cast(), 8);
                libc::close(timer);
            }
            "sync" if length <= millis(5) => std::fs::File::create("/tmp/state").unwrap().sync_all().unwrap(),
            _ => thread::sleep(length),
        }
    }
}

pub fn yield_a_while() {
    (0..100).for_each(|_| thread::yield_now());
}

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
struct Plan {
    work: String,
    lock: String,
    rest: String,
    holders: usize,
    end: String,
}

impl Plan {
    fn draw(seed: u64, work: &str) -> Self {
        let mut dice = Dice::new(seed, work);
        let mut draw = |count: usize| (dice.bits() % count as u64) as usize;
        Self {
            work: work.into(),
            lock: LOCKS[seed as usize % LOCKS.len()].into(),
            rest: RESTS[draw(RESTS.len())].into(),
            holders: draw(4),
            end: ENDS[seed as usize % ENDS.len()].into(),
        }
    }
}

struct Planned;

impl BlockingNode for Planned {
    type Config = Plan;
    type Command = ();
    type Event = ();

    fn main(plan: Plan, link: Link<Blocking<Self>>) {
        static IS_READY: AtomicBool = AtomicBool::new(false);
        let (Plan { work, rest: way, holders, end, .. }, lock) = (leak(plan.clone()), lock_of(&plan.lock));
        let (jobs, inbox) = mpsc::channel();
        // The holders and the poller wait for the lock with one stack.
        let take_turns = move |in_lock: &dyn Fn(), after: &dyn Fn()| -> ! {
            loop {
                hint::black_box(lock)(in_lock);
                after();
            }
        };
        let spawn = |in_lock: Box<dyn Fn() + Send>, after: Box<dyn Fn() + Send>| {
            thread::spawn(move || take_turns(&in_lock, &after));
        };
        for _ in 0..*holders {
            spawn(Box::new(|| rest(way, millis(5))), Box::new(|| rest(way, millis(200))));
        }
        match work.as_str() {
            "polls" => spawn(Box::new(|| {}), Box::new(thread::yield_now)),
            "polls at length" => spawn(Box::new(|| {}), Box::new(yield_a_while)),
            "does jobs" => spawn(Box::new(yield_a_while), Box::new(move || inbox.recv().unwrap())),
            "works and times out" => {
                spawn(Box::new(yield_a_while), Box::new(|| rest("timeout", millis(150))))
            }
            "waits busily at its start" => drop(thread::spawn(move || {
                while !IS_READY.load(SeqCst) {
                    thread::yield_now();
                }
                inbox.iter().for_each(|()| lock(&|| {}));
            })),
            _ => unreachable!(),
        }
        thread::spawn(move || {
            loop {
                thread::sleep(millis(100));
                IS_READY.store(true, SeqCst);
                _ = jobs.send(());
            }
        });
        match end.as_str() {
            "exit with the lock at a time" => thread::sleep(millis(300)),
            "exit with the lock after the run" => thread::sleep(millis(330)),
            _ => link.blocking_command(),
        }
        match end.as_str() {
            "exit" => std::process::exit(0),
            "panic with the lock" => lock(&|| panic!("as told")),
            "rest and exit with the lock" => lock(&|| {
                rest(way, millis(5));
                std::process::exit(0)
            }),
            _ => lock(&|| std::process::exit(0)),
        }
    }
}

#[seedbed::scenario(params(work = "", may_stay_busy = false))]
fn follows_a_plan(sim: &mut Sim<Blocking<Planned>>) -> Outcome {
    let (work, may_stay_busy): (String, bool) = (sim.param("work")?, sim.param("may_stay_busy")?);
    let plan = Plan::draw(sim.seed(), &work);
    sim.allow_busy_nodes(may_stay_busy);
    sim.allow_exits(None);
    let ada = sim.start("ada", plan.clone());
    // A job comes at 300 ms.
    sim.run_for(micros(299_900 + sim.seed() % 3 * 110))?;
    match plan.end.as_str() {
        "kill" => sim.kill(ada),
        "none" | "exit with the lock after the run" => {}
        _ => sim.command(ada, ()),
    }
    sim.run_for(millis(25))
}

/// What a run says of its node's loops.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Passes,
    RunsAway,
    Unknown,
}

/// Any other end but a planned panic is an error.
pub fn answer_of(run: Run) -> Answer {
    answer_from(&mut runner(), run)
}

/// The same, from a runner that has been started.
pub fn answer_from(runner: &mut seedbed_runner::Runner, run: Run) -> Answer {
    let attempt = Attempt { until: seedbed_format::Until::End, ..Attempt::new(run, Choices::Strategy) };
    let why = match runner.attempt(&attempt, drop) {
        Err(why) => why.to_string(),
        Ok(ending) => match (ending.conclusion.failure(), ending.extent) {
            (Some(it), _) if it.cause == "a node was busy without ever going idle" => {
                return Answer::RunsAway;
            }
            (_, seedbed_format::Extent::CutShort(why)) => why,
            (failure, _) => {
                assert!(failure.is_none_or(|it| it.message.contains("as told")), "{failure:?}");
                return Answer::Passes;
            }
        },
    };
    assert!(why.contains("in a busy loop"), "{why}");
    Answer::Unknown
}

pub fn is_suspected(run: Run) -> bool {
    answer_of(run) != Answer::Passes
}

/// The plans for this work that get the other answer.
fn misjudged(work: &str, seeds: std::ops::Range<u64>, is_endless: bool) -> Vec<Plan> {
    let is_wrong =
        |&seed: &u64| is_suspected(Run { seed, ..run("follows_a_plan", &[("work", work)]) }) != is_endless;
    seeds.filter(is_wrong).map(|seed| Plan::draw(seed, work)).collect()
}

#[test]
fn a_loop_that_other_threads_hold_up_never_passes() {
    let wrong = [misjudged("polls", 0..22, true), misjudged("polls at length", 22..44, true)].concat();
    assert!(wrong.is_empty(), "{} pass: {wrong:#?}", wrong.len());
}

#[test]
fn work_that_ends_by_itself_always_passes() {
    let wrong = ["does jobs", "works and times out"].map(|work| misjudged(work, 0..44, false)).concat();
    assert!(wrong.is_empty(), "{} do not: {wrong:#?}", wrong.len());
}

#[test]
fn a_busy_wait_that_is_over_is_blamed_only_if_the_node_exits_within_a_second() {
    for seed in 0..24 {
        let exits = !["none", "kill"].contains(&Plan::draw(seed, "").end.as_str());
        let run = Run { seed, ..run("follows_a_plan", &[("work", "waits busily at its start")]) };
        assert_eq!(is_suspected(run), exits, "{seed}");
    }
}

#[test]
fn a_loop_that_is_held_up_may_be_allowed() {
    for seed in 0..8 {
        let parameters = [("work", "polls"), ("may_stay_busy", "true")];
        assert!(!is_suspected(Run { seed, ..run("follows_a_plan", &parameters) }), "{seed}");
    }
}

/// Has a task that yields for so many milliseconds, in a runtime with so many threads of its own, and ends when it is told to.
struct Server;

impl TokioNode for Server {
    type Config = (u64, usize, String);
    type Command = ();
    type Event = ();

    async fn run((length, threads, end): Self::Config, link: Link<Self>) {
        let task = async move {
            let start = Instant::now();
            while start.elapsed() < millis(length) {
                tokio::task::yield_now().await;
            }
        };
        let build =
            || tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let runtime = (threads > 0).then(|| build().unwrap());
        runtime.as_ref().map_or_else(tokio::runtime::Handle::current, |it| it.handle().clone()).spawn(task);
        if end == "signal" {
            use tokio::signal::unix::{SignalKind, signal};
            signal(SignalKind::terminate()).unwrap().recv().await;
        } else {
            link.command().await;
        }
        tokio::time::sleep(millis(2)).await;
        thread::spawn(|| drop(runtime)).join().unwrap();
        if end == "exit" {
            std::process::exit(0);
        }
    }
}

#[seedbed::scenario(params(length = 0, threads = 0, end = ""))]
fn shuts_a_runtime_down(sim: &mut Sim<Tokio<Server>>) -> Outcome {
    let (length, threads, end): (_, _, String) =
        (sim.param("length")?, sim.param("threads")?, sim.param("end")?);
    sim.allow_exits(None);
    let ada = sim.start("ada", (length, threads, end.clone()));
    sim.run_for(millis(if threads == 0 { 50 } else { 600 }))?;
    match end.as_str() {
        "signal" => sim.signal(ada, Signal::Terminate),
        _ => sim.command(ada, ()),
    }
    sim.run_for(millis(100))
}

#[test]
fn a_runtime_that_is_told_to_end_does_not_hide_a_task_that_keeps_it_busy() {
    for (threads, end) in [("0", "exit"), ("0", "return"), ("0", "signal"), ("2", "exit"), ("2", "signal")] {
        let answer = |length| {
            answer_of(run("shuts_a_runtime_down", &[("length", length), ("threads", threads), ("end", end)]))
        };
        assert_eq!(["15", "1000000"].map(answer), [Answer::Passes, Answer::Unknown], "{threads} {end}");
    }
}

/// Two threads cross a lock of this kind and a mutex, beside one that listens.
struct Crosser;

impl BlockingNode for Crosser {
    type Config = (String, bool);
    type Command = ();
    type Event = ();

    fn main((kind, crosses): (String, bool), link: Link<Blocking<Self>>) {
        static OTHER: Mutex<()> = Mutex::new(());
        let (one, other): (Lock, Lock) = (lock_of(&kind), &|work| drop((OTHER.lock(), work())));
        for (first, second) in [(one, other), if crosses { (other, one) } else { (one, other) }] {
            thread::spawn(move || {
                first(&|| (thread::sleep(millis(2)), second(&|| thread::sleep(secs(9)))).0)
            });
        }
        link.blocking_command();
    }
}

#[seedbed::scenario(params(lock = "", crosses = true))]
fn crosses_two_locks(sim: &mut Sim<Blocking<Crosser>>) -> Outcome {
    let config = (sim.param("lock")?, sim.param("crosses")?);
    sim.start("ada", config);
    sim.run_for(millis(10))
}

#[test]
fn the_lock_of_a_stream_is_followed_like_any_other() {
    for (crosses, expected) in [("true", Some("no-deadlock")), ("false", None)] {
        let run = run("crosses_two_locks", &[("lock", "stream"), ("crosses", crosses)]);
        let ending = crate::fixture::attempt(&mut runner(), &run);
        assert_eq!(ending.conclusion.failure().map(|it| it.check.as_str()), expected);
    }
}
