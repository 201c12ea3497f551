//! A thread ends without unlocking, as C code does on a path for errors. Then `main` wants the lock.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::thread;

static mut LOCK: libc::pthread_mutex_t = libc::PTHREAD_MUTEX_INITIALIZER;

fn lock() {
    unsafe { libc::pthread_mutex_lock(&raw mut LOCK) };
}

struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(way: String, link: Link<Blocking<Self>>) {
        let tick = || loop {
            thread::sleep(millis(100))
        };
        match way.as_str() {
            "ticker-first" => drop(thread::spawn(tick)),
            "poller-first" => drop(thread::spawn(|| {
                let socket = std::net::UdpSocket::bind("0.0.0.0:0").unwrap();
                socket.set_nonblocking(true).unwrap();
                while socket.recv(&mut []).is_err() {}
            })),
            _ => {}
        }
        thread::spawn(lock).join().unwrap();
        if way == "ticker-later" {
            thread::spawn(tick);
        }
        lock();
        link.emit(&());
    }
}

#[seedbed::scenario(params(way = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let way: String = sim.param("way")?;
    sim.allow_busy_nodes(way == "poller-first");
    sim.start("ada", way);
    sim.never("the case is no deadlock", event!(())).during(secs(1))
}
