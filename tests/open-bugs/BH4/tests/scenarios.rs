//! A waiter has been woken, and needs the inner lock back. Its waker holds that, and wants the waiter's outer lock.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::{Condvar, Mutex};
use std::thread;

static OUTER: Mutex<()> = Mutex::new(());

fn cross<G>(wait: fn(), wake: fn() -> G) {
    thread::spawn(move || {
        let _outer = OUTER.lock();
        wait()
    });
    thread::sleep(millis(3));
    let _inner = wake();
    drop(OUTER.lock());
}

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        match way.as_str() {
            "std" => {
                static M: Mutex<()> = Mutex::new(());
                static C: Condvar = Condvar::new();
                cross(|| drop(C.wait(M.lock().unwrap())), || (M.lock(), C.notify_one()))
            }
            "parking_lot" => {
                static M: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
                static C: parking_lot::Condvar = parking_lot::Condvar::new();
                cross(|| C.wait(&mut M.lock()), || (M.lock(), C.notify_one()))
            }
            "pthread" => unsafe {
                use libc::*;
                static mut M: pthread_mutex_t = PTHREAD_MUTEX_INITIALIZER;
                static mut C: pthread_cond_t = PTHREAD_COND_INITIALIZER;
                cross(
                    || {
                        pthread_mutex_lock(&raw mut M);
                        pthread_cond_wait(&raw mut C, &raw mut M);
                    },
                    || (pthread_mutex_lock(&raw mut M), pthread_cond_signal(&raw mut C)),
                )
            },
            _ => {
                static mut ONCE: libc::pthread_once_t = libc::PTHREAD_ONCE_INIT;
                extern "C" fn init() {
                    unsafe { libc::pthread_once(&raw mut ONCE, init) };
                }
                init()
            }
        }
        link.emit(&());
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.start("ada", way);
    sim.never("the case is no deadlock", event!(())).during(secs(30))
}
