//! What a pause does to threads that wait, in a node and on the real kernel.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::{fs, io, mem, ptr, thread};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Link, Tokio, TokioNode};
use seedbed_format::Run;

use crate::fixture::{events, run, runner};

/// Each with the result that it has after `SIGSTOP` and `SIGCONT`, if a datagram comes afterwards.
const WAITS: [(&str, &str); 6] = [
    ("epoll", "Interrupted"),
    ("timed-receive", "Interrupted"),
    ("signal", "Interrupted"),
    ("receive", "1"),
    ("poll", "1"),
    ("select", "1"),
];

/// Makes one call, which waits for the socket or else for a signal.
fn wait(way: &str, socket: &UdpSocket) -> String {
    let descriptor = socket.as_raw_fd();
    socket.set_read_timeout((way == "timed-receive").then_some(secs(50))).unwrap();
    // SAFETY: zeros are valid sets, and each pointer is valid or may be null.
    let result = unsafe {
        match way {
            "epoll" => {
                let (epoll, mut event) = (libc::epoll_create1(0), libc::epoll_event { events: 1, u64: 0 });
                libc::epoll_ctl(epoll, libc::EPOLL_CTL_ADD, descriptor, &mut event);
                libc::epoll_wait(epoll, &mut event, 1, -1)
            }
            "signal" => libc::sigtimedwait(
                &mem::zeroed(),
                ptr::null_mut(),
                &libc::timespec { tv_sec: 50, tv_nsec: 0 },
            ),
            "poll" => {
                libc::poll(&mut libc::pollfd { fd: descriptor, events: libc::POLLIN, revents: 0 }, 1, 50_000)
            }
            "select" => {
                let mut set = mem::zeroed();
                libc::FD_SET(descriptor, &mut set);
                libc::select(descriptor + 1, &mut set, ptr::null_mut(), ptr::null_mut(), ptr::null_mut())
            }
            _ => libc::recv(descriptor, [0u8].as_mut_ptr().cast(), 1, 0) as i32,
        }
    };
    if result < 0 { format!("{:?}", io::Error::last_os_error().kind()) } else { result.to_string() }
}

/// Waits on one thread, and at its command sends that a datagram.
struct Waiter;

impl BlockingNode for Waiter {
    type Config = String;
    type Command = ();
    type Event = String;

    fn main(way: String, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind(link.address()).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| link.emit(&wait(&way, &socket)));
            link.blocking_command();
            socket.send_to(b"x", link.address()).unwrap();
        });
    }
}

#[seedbed::scenario(params(way = "", is_paused = true))]
fn waits_through_a_pause(sim: &mut Sim<Blocking<Waiter>>) -> Outcome {
    let way = sim.param("way")?;
    let ada = sim.start("ada", way);
    sim.run_for(secs(1))?;
    if sim.param("is_paused")? {
        sim.pause(ada);
        sim.run_for(secs(1))?;
        sim.resume(ada);
    }
    sim.command(ada, ());
    sim.wait(event!(_)).within(secs(60)).map(drop)
}

#[test]
fn a_pause_interrupts_only_some_calls() {
    let mut runner = runner();
    let mut result = |way, is_paused| {
        events(&mut runner, &run("waits_through_a_pause", &[("way", way), ("is_paused", is_paused)]))
            .1
            .concat()
    };
    for (way, expected) in WAITS {
        assert_eq!(result(way, "true"), format!("{expected:?}"), "{way}");
        assert!(!result(way, "false").contains("Interrupted"), "{way}");
    }
}

#[seedbed::test(seeds = 1)]
fn a_call_is_interrupted_at_the_resumption_though_no_input_comes(sim: &mut Sim<Blocking<Waiter>>) -> Outcome {
    let ada = sim.start("ada", "timed-receive".into());
    sim.run_for(secs(1))?;
    sim.pause(ada);
    sim.run_for(secs(1))?;
    sim.resume(ada);
    sim.wait(event!(result if result == "Interrupted")).within(millis(1)).map(drop)
}

#[test]
fn linux_interrupts_the_same_calls() {
    for (way, expected) in WAITS {
        let (socket, (mut reader, mut writer)) =
            (UdpSocket::bind("127.0.0.1:0").unwrap(), io::pipe().unwrap());
        // SAFETY: the child takes no lock but the allocator's, which a fork leaves free. It is not reaped before the last signal.
        unsafe {
            let child = libc::fork();
            assert!(child >= 0);
            if child == 0 {
                _ = writer.write_all(format!("{:16}", wait(way, &socket)).as_bytes());
                libc::_exit(0);
            }
            drop(writer);
            // Its one call is the only place where it sleeps.
            while !fs::read_to_string(format!("/proc/{child}/stat")).unwrap().contains(") S ") {
                thread::yield_now();
            }
            libc::kill(child, libc::SIGSTOP);
            libc::waitpid(child, ptr::null_mut(), libc::WUNTRACED);
            libc::kill(child, libc::SIGCONT);
            socket.send_to(b"x", socket.local_addr().unwrap()).unwrap();
            libc::waitpid(child, ptr::null_mut(), 0);
        }
        let mut result = [0; 16];
        reader.read_exact(&mut result).unwrap();
        assert_eq!(str::from_utf8(&result).unwrap().trim(), expected, "{way}");
    }
}

/// Echoes what it gets. If it has a peer, it keeps asking that, and reports each answer that it sees only after a pause.
struct Asker;

impl TokioNode for Asker {
    type Config = Option<std::net::SocketAddr>;
    type Command = ();
    type Event = String;

    async fn run(peer: Self::Config, link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        let Some(peer) = peer else {
            loop {
                socket.send_to(b"A", socket.recv_from(&mut [0]).await.unwrap().1).await.unwrap();
            }
        };
        loop {
            let start = link.now();
            socket.send_to(b"Q", peer).await.unwrap();
            let is_answered = tokio::time::timeout(millis(100), socket.recv(&mut [0])).await.is_ok();
            // An answer that was in the socket already is seen at the same instant.
            let end = link.now();
            if !is_answered {
                socket.recv(&mut [0]).await.unwrap();
            }
            if end - start > millis(110) && link.now() == end {
                link.emit(&if is_answered { "answer first" } else { "timeout first" }.into());
            }
        }
    }
}

#[seedbed::scenario(faults = [pause])]
fn asks_amid_pauses(sim: &mut Sim<Tokio<Asker>>) -> Outcome {
    let bob = sim.start("bob", None);
    sim.start("ada", Some(sim.view().address(bob)));
    sim.run_for(secs(30))
}

#[test]
fn after_a_faults_pause_a_runtime_may_see_its_timer_or_its_datagram_first() {
    let mut runner = runner();
    let orders =
        (0..30).flat_map(|seed| events(&mut runner, &Run { seed, ..run("asks_amid_pauses", &[]) }).1);
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(orders)), [r#""answer first""#, r#""timeout first""#]);
}

/// Asks once at its command, and emits whether it saw the answer first, if it was paused past its timeout.
struct OnceAsker;

impl TokioNode for OnceAsker {
    type Config = std::net::SocketAddr;
    type Command = ();
    type Event = String;

    async fn run(peer: Self::Config, link: Link<Self>) {
        let socket = tokio::net::UdpSocket::bind(link.address()).await.unwrap();
        link.command().await;
        let start = link.now();
        socket.send_to(b"Q", peer).await.unwrap();
        let is_answered = tokio::time::timeout(millis(100), socket.recv(&mut [0])).await.is_ok();
        let end = link.now();
        if !is_answered {
            socket.recv(&mut [0]).await.unwrap();
        }
        if end - start > millis(100) && link.now() == end {
            link.emit(&is_answered.to_string());
        }
        std::future::pending().await
    }
}

#[seedbed::scenario(faults = [pause], params(forbidden = "true"))]
fn asks_once(sim: &mut Sim<Tokio<OnceAsker>>) -> Outcome {
    sim.set_links(seedbed::Links { latency: millis(10)..millis(10), ..Default::default() });
    let forbidden: String = sim.param("forbidden")?;
    let bob = sim.start_as::<Tokio<Asker>>("bob", None);
    let ada = sim.start("ada", sim.view().address(bob));
    let order = seedbed::Events::matching("that order", move |order: &String| *order == forbidden);
    sim.never("that order", order.on(ada)).over(..);
    sim.search_within(|sim| {
        sim.command(ada, ());
        sim.run_for(millis(30))
    })?;
    sim.calm();
    sim.run_for(secs(5))
}

#[test]
fn a_search_tries_both_orders() {
    for forbidden in ["true", "false"] {
        let run = Run {
            strategy: seedbed_format::Strategy::Exhaustive,
            ..run("asks_once", &[("forbidden", forbidden)])
        };
        let verdict = runner().run(&run).unwrap().verdict;
        assert_eq!(verdict.outcome, seedbed_format::RunOutcome::Fail, "{forbidden}: {verdict:?}");
    }
}
