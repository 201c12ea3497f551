//! Locks of the C library other than a plain `pthread_mutex_lock`.
use libc::*;
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{sync::Mutex, thread};

unsafe extern "C" {
    static stderr: *mut FILE;
    fn flockfile(file: *mut FILE);
    fn funlockfile(file: *mut FILE);
}
static mut LOCK: pthread_mutex_t = PTHREAD_MUTEX_INITIALIZER;
static OTHER: Mutex<()> = Mutex::new(());

fn locked(lock: &str, work: impl FnOnce()) {
    unsafe {
        match lock {
            "stream" => flockfile(stderr),
            "timed" => {
                let deadline = timespec { tv_sec: time(std::ptr::null_mut()) + 5, tv_nsec: 0 };
                assert_eq!(pthread_mutex_timedlock(&raw mut LOCK, &deadline), 0)
            }
            _ => assert_eq!(pthread_mutex_lock(&raw mut LOCK), 0),
        }
        work();
        if lock == "stream" { funlockfile(stderr) } else { _ = pthread_mutex_unlock(&raw mut LOCK) }
    }
}

struct Server;

impl BlockingNode for Server {
    type Config = (String, String);
    type Command = ();
    type Event = ();

    fn main((bug, lock): (String, String), link: Link<Blocking<Self>>) {
        let lock = &*lock.leak();
        if bug == "loop" {
            thread::spawn(move || loop {
                locked(lock, || thread::sleep(millis(2)));
                thread::sleep(millis(30));
            });
            thread::spawn(move || loop {
                locked(lock, || {});
                thread::yield_now();
            });
            link.blocking_command();
        } else {
            thread::spawn(move || locked(lock, || drop((thread::sleep(millis(2)), OTHER.lock()))));
            let _held = OTHER.lock();
            thread::sleep(millis(1));
            locked(lock, || link.emit(&()));
        }
    }
}

#[seedbed::scenario(params(bug = "loop", lock = "plain"))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let config: (String, String) = (sim.param("bug")?, sim.param("lock")?);
    sim.start("ada", config);
    sim.never("the case is no deadlock", event!(())).during(millis(600))
}
