//! A node takes a lease of 1 s and reports it. The scenario pauses it at that event for 5 s.
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use std::{net::UdpSocket, thread, time::Instant};

struct Holder;

impl BlockingNode for Holder {
    type Config = (String, bool);
    type Command = ();
    type Event = String;

    fn main((way, sleeps): Self::Config, link: Link<Blocking<Self>>) {
        if way == "sender" {
            thread::sleep(secs(1));
            UdpSocket::bind(link.address()).unwrap().send_to(b"x", "10.0.0.1:9000").unwrap();
            return;
        }
        thread::sleep(millis(5));
        let end = Instant::now() + secs(1);
        link.emit(&"leased".into());
        if sleeps {
            thread::sleep(micros(1));
        }
        match &*way {
            // The bug: it takes for granted that some of the lease is left.
            "panics" => _ = end.checked_duration_since(Instant::now()).unwrap(),
            "checks" if Instant::now() < end => link.emit(&"wrong".into()),
            "binds" => {
                UdpSocket::bind(link.address()).unwrap().recv(&mut [0]).unwrap();
                link.emit(&"wrong".into());
            }
            _ => {}
        }
        loop {
            thread::park();
        }
    }
}

#[seedbed::scenario(params(way = "", sleeps = false))]
fn case(sim: &mut Sim<Blocking<Holder>>) -> Outcome {
    let config = (sim.param("way")?, sim.param("sleeps")?);
    let ada = sim.start("ada", config);
    sim.start("bob", ("sender".into(), false));
    sim.wait(event!(it if it == "leased")).within(secs(1))?;
    sim.pause(ada);
    sim.run_for(secs(5))?;
    sim.resume(ada);
    sim.never("wrong", event!(it if it == "wrong")).during(secs(1))
}
