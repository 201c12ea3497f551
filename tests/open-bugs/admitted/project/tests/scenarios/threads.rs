//! Nodes whose threads spin or wait for each other.

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::hint::black_box;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Barrier, Mutex, mpsc};
use std::thread;
use std::time::Instant;

/// One thread polls a socket by design. Another waits for ever for a flag.
struct Poller;

impl BlockingNode for Poller {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(yields: bool, link: Link<Blocking<Self>>) {
        static IS_READY: AtomicBool = AtomicBool::new(false);
        thread::spawn(move || {
            while !IS_READY.load(SeqCst) {
                if yields { thread::yield_now() } else { _ = black_box(Instant::now()) }
            }
        });
        let socket = UdpSocket::bind(link.address()).unwrap();
        socket.set_nonblocking(true).unwrap();
        loop {
            _ = socket.recv(&mut [0; 16]);
            thread::yield_now();
        }
    }
}

#[seedbed::scenario(params(yields = true))]
fn loop_beside_a_poller(sim: &mut Sim<Blocking<Poller>>) -> Outcome {
    let yields = sim.param("yields")?;
    sim.allow_busy_nodes(true);
    sim.start("ada", yields);
    sim.run_for(secs(15))
}

/// Each of two threads waits for the other, through what the configuration names.
struct Deadlocked;

impl BlockingNode for Deadlocked {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(through: String, _: Link<Blocking<Self>>) {
        static LOCKS: [Mutex<()>; 2] = [Mutex::new(()), Mutex::new(())];
        static BOTH_HOLD_ONE: Barrier = Barrier::new(2);
        let lock_both = |first: usize| {
            let _first = LOCKS[first].lock();
            BOTH_HOLD_ONE.wait();
            let _second = LOCKS[1 - first].lock();
        };
        if through == "locks" {
            thread::spawn(move || lock_both(1));
            return lock_both(0);
        }
        let ((ask, asked), (answer, answered)) = (mpsc::channel(), mpsc::channel());
        thread::spawn(move || answer.send(asked.recv().unwrap()));
        ask.send(answered.recv().unwrap()).unwrap_or_else(|_: mpsc::SendError<()>| unreachable!());
    }
}

#[seedbed::scenario(params(through = "channels"))]
fn deadlock(sim: &mut Sim<Blocking<Deadlocked>>) -> Outcome {
    let through = sim.param("through")?;
    sim.start("ada", through);
    sim.run_for(secs(60))
}

/// Again and again, it sleeps, gives two workers a job each, and computes for 1 ms. Each job yields under a lock.
struct Workers;

impl BlockingNode for Workers {
    type Config = bool;
    type Command = ();
    type Event = usize;

    fn main(spins: bool, link: Link<Blocking<Self>>) {
        static IS_LOCKED: AtomicBool = AtomicBool::new(false);
        static LOCK: Mutex<()> = Mutex::new(());
        let inboxes = [0, 1].map(|worker| {
            let (inbox, jobs) = mpsc::channel();
            thread::spawn(move || {
                for () in jobs {
                    let _guard = (!spins).then(|| LOCK.lock());
                    while IS_LOCKED.swap(true, SeqCst) {
                        thread::yield_now();
                    }
                    (0..100).for_each(|_| thread::yield_now());
                    IS_LOCKED.store(false, SeqCst);
                    link.emit(&worker);
                }
            });
            inbox
        });
        loop {
            thread::sleep(millis(5));
            inboxes.iter().for_each(|inbox| inbox.send(()).unwrap());
            let start = Instant::now();
            while start.elapsed() < millis(1) {
                thread::yield_now();
            }
        }
    }
}

#[seedbed::scenario(params(spins = true))]
fn workers(sim: &mut Sim<Blocking<Workers>>) -> Outcome {
    let spins = sim.param("spins")?;
    sim.start("ada", spins);
    let progress = sim.watch(event!(0).and(event!(1)));
    sim.run_for(millis(100))?;
    sim.wait(progress).within(secs(5)).map(drop)
}
