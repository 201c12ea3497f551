use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{net::UdpSocket, sync::mpsc, thread};

static IS_READY: AtomicBool = AtomicBool::new(false);
struct Server;

impl BlockingNode for Server {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(at_silence: String, link: Link<Blocking<Self>>) {
        let (_jobs, inbox) = mpsc::channel::<()>();
        thread::spawn(move || {
            while !IS_READY.load(SeqCst) {
                thread::yield_now();
            }
            inbox.iter().count()
        });
        thread::sleep(millis(5));
        IS_READY.store(true, SeqCst);
        let socket = UdpSocket::bind(link.address()).unwrap();
        socket.set_read_timeout(Some(secs(3))).unwrap();
        loop {
            match (socket.recv_from(&mut [0]), &*at_silence) {
                (Err(_), "exit") => std::process::exit(1),
                (Err(_), "panic") => panic!("the leader is gone"),
                _ => {}
            }
        }
    }
}

#[seedbed::scenario(params(at_silence = ""))]
fn case(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let at_silence = sim.param("at_silence")?;
    sim.start("ada", at_silence);
    sim.run_for(millis(600))
}
