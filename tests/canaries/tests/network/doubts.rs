//! A run in which the model cannot tell what Linux would answer is neither a pass nor a failure.

use std::net::UdpSocket;
use std::os::fd::AsRawFd;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Families, Link};
use seedbed_format::{Attempt, Choices, Conclusion};
use seedbed_runner::Error;

use crate::fixture::{run, runner};

/// Sends or binds in one way, and panics if that has another result than it expects.
struct Sender;

impl BlockingNode for Sender {
    type Config = (String, bool);
    type Command = ();
    type Event = ();

    fn main((way, is_expected_to_work): Self::Config, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind("0.0.0.0:6800").unwrap();
        socket.set_broadcast(true).unwrap();
        let result = if way == "no address" {
            let (group, interface, length) = ("224.0.0.251:5353", [0, 0, 2], 12);
            // SAFETY: the value has the layout of an `ip_mreqn`.
            unsafe {
                libc::setsockopt(
                    socket.as_raw_fd(),
                    libc::SOL_IP,
                    libc::IP_MULTICAST_IF,
                    <[i32]>::as_ptr(&interface).cast(),
                    length,
                )
            };
            socket.send_to(b"x", group)
        } else if way == "unshared" {
            let [first, second] = [(); 2].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
            [&first, &second].into_iter().for_each(|it| it.set_reuseport(true).unwrap());
            first.bind(link.address()).unwrap();
            first.set_reuseport(false).unwrap();
            second.bind(link.address()).map(|()| 0)
        } else {
            socket.connect("255.255.255.255:67").unwrap();
            socket.set_broadcast(way != "cleared").unwrap();
            socket.send(b"x")
        };
        assert_eq!(result.is_ok(), is_expected_to_work);
        link.blocking_command();
    }
}

#[seedbed::scenario(params(way = "", works = true))]
fn sends_in_a_corner(sim: &mut Sim<Blocking<Sender>>) -> Outcome {
    let (way, works): (String, bool) = (sim.param("way")?, sim.param("works")?);
    if way == "no address" {
        sim.set_families(Families::V6);
    }
    sim.start("ada", (way, works));
    sim.run_for(secs(1))
}

#[test]
fn a_corner_that_is_not_modelled_makes_the_run_inconclusive() {
    let mut runner = runner();
    let mut conclude = |way, works| {
        let run = run("sends_in_a_corner", &[("way", way), ("works", works)]);
        runner.attempt(&Attempt::new(run, Choices::Strategy), drop).map(|ending| ending.conclusion)
    };
    assert_eq!(conclude("usual", "true").unwrap(), Conclusion::Passed);
    for (way, name) in [("cleared", "SO_BROADCAST"), ("no address", "0.0.0.0"), ("unshared", "SO_REUSEPORT")]
    {
        for works in ["true", "false"] {
            let conclusion = conclude(way, works);
            assert!(
                matches!(&conclusion, Err(Error::Unfinished(why)) if why.to_string().contains(name)),
                "{conclusion:?}"
            );
        }
    }
}
