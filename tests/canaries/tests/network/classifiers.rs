//! A classifier is the node's own code, and may make calls of its own.

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link};
use seedbed_format::Conclusion;

use crate::fixture::{attempt, run, runner};

seedbed::kinds! { Greeting, Data }

/// Sends three datagrams with one call. Its classifier does what the configuration names.
struct Batcher;

impl BlockingNode for Batcher {
    type Config = String;
    type Command = ();
    type Event = ();

    fn main(deed: String, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(link.address()).unwrap();
        socket.connect("10.9.9.1:1").unwrap();
        let second = socket.try_clone().unwrap();
        link.classify_with(move |to: SocketAddr, _: &[u8]| {
            match deed.as_str() {
                "clock" => _ = Instant::now(),
                "print" => println!("to {to}"),
                _ => _ = second.send(b"x"),
            }
            Greeting.and(Data).unwrap().into()
        });
        // SAFETY: zeroed headers are valid, and describe empty datagrams.
        unsafe {
            let mut headers: [libc::mmsghdr; 3] = std::mem::zeroed();
            assert_eq!(libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), 3, 0), 3);
        }
        link.emit(&());
    }
}

#[seedbed::scenario(params(deed = "clock"))]
fn classified_batch(sim: &mut Sim<Blocking<Batcher>>) -> Outcome {
    let deed = sim.param("deed")?;
    sim.start("ada", deed);
    sim.wait(event!(())).within(secs(1)).map(drop)
}

#[test]
fn a_classifier_may_read_the_clock_and_print_amid_a_batch() {
    for deed in ["clock", "print"] {
        let ending = attempt(&mut runner(), &run("classified_batch", &[("deed", deed)]));
        assert_eq!((ending.conclusion, ending.datagrams), (Conclusion::Passed, 3), "{deed}");
    }
}

#[test]
fn a_classifier_that_uses_a_socket_is_refused() {
    let ending = attempt(&mut runner(), &run("classified_batch", &[("deed", "send")]));
    assert_eq!(ending.conclusion.failure().unwrap().cause, "a node used a socket in its classifier");
}

#[seedbed::test(seeds = 1)]
fn a_pattern_matches_each_packet_of_a_datagram(sim: &mut Sim<Blocking<Batcher>>) -> Outcome {
    let watches = [Greeting, Data].map(|kind| sim.watch(Packets::of_kind(kind).sent()));
    sim.start("ada", "clock".into());
    watches.into_iter().try_for_each(|watch| sim.wait(watch).within(secs(1)).map(drop))
}
