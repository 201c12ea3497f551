//! On a slow processor each thread pays for what it reads, and the rest waits in its socket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Impairment, Link, Slowness};
use serde::{Deserialize, Serialize};

/// Has so many threads that report each datagram, and one that reports each byte of a stream. At a command it sends so many of
/// both.
struct Server;

impl BlockingNode for Server {
    type Config = u32;
    type Command = (SocketAddr, u32, usize);
    type Event = ();

    fn main(threads: u32, link: Link<Blocking<Self>>) {
        let socket = &*Box::leak(Box::new(UdpSocket::bind("0.0.0.0:9000").unwrap()));
        for _ in 0..threads {
            thread::spawn(move || {
                while socket.recv(&mut [0]).is_ok() {
                    link.emit(&());
                }
            });
        }
        let listener = TcpListener::bind("0.0.0.0:9000").unwrap();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                while let Ok(1) = stream.read(&mut [0]) {
                    link.emit(&());
                }
            }
        });
        loop {
            let (to, datagrams, bytes) = link.blocking_command();
            (0..datagrams).for_each(|_| _ = socket.send_to(&[0], to).unwrap());
            TcpStream::connect(to).unwrap().write_all(&vec![0; bytes]).unwrap();
        }
    }
}

/// Bob has `threads`, and takes a second for each input. He must report `count` of them, the last after `rounds` seconds.
fn serves(
    sim: &mut Sim<Blocking<Server>>,
    threads: u32,
    sent: (u32, usize),
    count: u32,
    rounds: u64,
) -> Outcome {
    let (ada, bob) = (sim.start("ada", 0), sim.start("bob", threads));
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(secs(1))));
    sim.command(ada, (sim.view().address(bob), sent.0, sent.1));
    sim.wait(event!(()).times(count as _)).within(secs(rounds + 1))?;
    sim.check_eq("it takes its time", sim.now().elapsed().as_secs(), rounds)?;
    sim.never("there is more", event!(())).during(secs(5))
}

#[seedbed::test(seeds = 4)]
fn a_burst_overflows_the_socket(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    serves(sim, 1, (300, 0), 257, 257)
}

#[seedbed::test(seeds = 4)]
fn threads_work_side_by_side(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    serves(sim, 4, (40, 0), 40, 10)
}

#[seedbed::test(seeds = 4)]
fn each_read_of_a_stream_is_an_input(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    serves(sim, 1, (0, 7), 7, 7)
}

#[seedbed::test(seeds = 4)]
fn work_stands_still_during_a_pause_or_a_sleep(sim: &mut Sim<Blocking<Server>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", 0), sim.start("bob", 1));
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(secs(5))));
    sim.command(ada, (sim.view().address(bob), 1, 0));
    let done = sim.watch(event!(()));
    sim.run_for(secs(1))?;
    [Sim::pause, Sim::suspend][sim.seed() as usize % 2](sim, bob);
    let length = [2, 100][sim.seed() as usize / 2 % 2];
    sim.run_for(secs(length))?;
    sim.resume(bob);
    sim.wait(done).within(secs(5))?;
    sim.check_eq("it takes its time", sim.now().elapsed().as_secs(), 5 + length)
}

/// A way not to wait.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Loop {
    ReadsClock,
    Yields,
    Spins,
    /// The thread that serves polls its socket.
    Polls,
    /// It yields for a moment after each datagram.
    BacksOff,
}

/// If it has a peer, it sends that a datagram every 10 ms. Otherwise one thread serves those, and a command begins a loop of
/// that length.
struct Looper;

impl BlockingNode for Looper {
    type Config = Option<SocketAddr>;
    type Command = (Loop, Duration);
    type Event = ();

    fn main(peer: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let socket = &*Box::leak(Box::new(UdpSocket::bind("0.0.0.0:9000").unwrap()));
        while peer.is_some_and(|peer| socket.send_to(&[0], peer).is_ok()) {
            thread::sleep(millis(10));
        }
        let (kind, length) = link.blocking_command();
        let is_over = &*Box::leak(Box::new(AtomicBool::new(false)));
        let goes_on = || !is_over.load(Ordering::Relaxed);
        socket.set_nonblocking(matches!(kind, Loop::Polls)).unwrap();
        thread::spawn(move || {
            loop {
                while socket.recv(&mut [0]).is_err() {
                    thread::yield_now();
                }
                if matches!(kind, Loop::BacksOff) {
                    (0..40).for_each(|_| thread::yield_now());
                }
            }
        });
        thread::spawn(move || match kind {
            Loop::ReadsClock => std::iter::repeat_with(Instant::now).take_while(|_| goes_on()).for_each(drop),
            Loop::Yields => {
                std::iter::repeat_with(thread::yield_now).take_while(|()| goes_on()).for_each(drop)
            }
            Loop::Spins => {
                while goes_on() {
                    std::hint::spin_loop();
                }
            }
            Loop::Polls | Loop::BacksOff => {}
        });
        thread::sleep(length);
        is_over.store(true, Ordering::Relaxed);
        link.blocking_command();
    }
}

/// Has a node that takes `cost` for each datagram loop for `length`, once its socket has a backlog.
fn loops(sim: &mut Sim<Blocking<Looper>>, cost: Duration, kind: Loop, length: Duration) -> Outcome {
    let bob = sim.start("bob", None);
    sim.start("ada", Some(sim.view().address(bob)));
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(cost)));
    sim.run_for(millis(200))?;
    sim.command(bob, (kind, length));
    sim.run_for(length + secs(1))
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn overload_hides_no_loop_on_the_clock(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    loops(sim, millis(12), Loop::ReadsClock, secs(11))
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn overload_hides_no_loop_of_yields(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    loops(sim, millis(12), Loop::Yields, secs(11))
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn overload_hides_no_spin(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    loops(sim, millis(12), Loop::Spins, secs(11))
}

#[seedbed::test(seeds = 1, fails = "no-runaway")]
fn a_little_work_hides_no_loop_of_polls(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    loops(sim, millis(1), Loop::Polls, secs(13))
}

#[seedbed::test(seeds = 8)]
fn a_short_loop_ends_during_an_overload(sim: &mut Sim<Blocking<Looper>>) -> Outcome {
    let kind = [Loop::ReadsClock, Loop::Yields, Loop::Spins, Loop::BacksOff][sim.seed() as usize % 4];
    loops(sim, millis(12), kind, millis(300))
}

/// With a peer it sends that 200 datagrams. Otherwise it reports each batch that it has read, from its first second on.
struct Batcher;

impl BlockingNode for Batcher {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = i32;

    fn main(peer: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind("0.0.0.0:9000").unwrap();
        peer.into_iter().for_each(|peer| (0..200).for_each(|_| _ = socket.send_to(&[0], peer).unwrap()));
        thread::sleep(secs(1));
        loop {
            // SAFETY: a header of zeros asks for no bytes, and there are as many as the call is told.
            let count = unsafe {
                let mut headers = [std::mem::zeroed::<libc::mmsghdr>(); 256];
                let (socket, headers) = (std::os::fd::AsRawFd::as_raw_fd(&socket), headers.as_mut_ptr());
                libc::recvmmsg(socket, headers, 256, libc::MSG_WAITFORONE, std::ptr::null_mut())
            };
            link.emit(&count);
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_batch_costs_each_input_until_the_processor_is_fast_again(sim: &mut Sim<Blocking<Batcher>>) -> Outcome {
    let bob = sim.start("bob", None);
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(millis(100))));
    sim.start("ada", Some(sim.view().address(bob)));
    let (done, is_restored) = (sim.watch(event!(200)), sim.seed() == 0);
    sim.run_for(secs(3))?;
    if is_restored {
        sim.restore(bob);
    }
    sim.wait(done).within(secs(20))?;
    sim.check_eq("it takes its time", sim.now().elapsed().as_secs(), if is_restored { 3 } else { 21 })
}

/// With a peer it sends that 200 datagrams. Otherwise it reports its timer of a second, and each command.
struct Plain;

impl Node for Plain {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    fn boot(peer: &Option<SocketAddr>, cx: &mut Context<()>) -> Self {
        match *peer {
            Some(peer) => (0..200).for_each(|_| cx.send(peer, &[0], Label::NONE)),
            None => _ = cx.set_timer(secs(1), 0),
        }
        Plain
    }

    fn on_datagram(&mut self, _: &mut Context<()>, _: SocketAddr, _: &[u8]) {}

    fn on_timer(&mut self, cx: &mut Context<()>, _: u64) {
        cx.emit(&());
    }

    fn on_command(&mut self, cx: &mut Context<()>, (): ()) {
        cx.emit(&());
    }
}

#[seedbed::test(seeds = 4)]
fn a_plain_nodes_timers_and_commands_wait_for_one_datagram_only(sim: &mut Sim<Plain>) -> Outcome {
    let bob = sim.start("bob", None);
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(millis(100))));
    sim.start("ada", Some(sim.view().address(bob)));
    sim.wait(event!(())).named("the timer fires").within(millis(1101))?;
    sim.run_for(secs(1))?;
    let served = sim.watch(event!(()));
    sim.command(bob, ());
    sim.wait(served).named("the command is served").within(millis(101)).map(drop)
}

/// With a peer it sends that 200 datagrams. Otherwise it reports each that it reads before it has had SIGTERM.
struct Obedient;

impl BlockingNode for Obedient {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = ();

    fn main(peer: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        static MUST_STOP: AtomicBool = AtomicBool::new(false);
        extern "C" fn stop(_: i32) {
            MUST_STOP.store(true, Ordering::SeqCst);
        }
        // SAFETY: the handler only stores.
        unsafe { libc::signal(libc::SIGTERM, stop as *const () as _) };
        let socket = UdpSocket::bind("0.0.0.0:9000").unwrap();
        peer.into_iter().for_each(|peer| (0..200).for_each(|_| _ = socket.send_to(&[0], peer).unwrap()));
        while socket.recv(&mut [0]).is_ok() && !MUST_STOP.load(Ordering::SeqCst) {
            link.emit(&());
        }
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 2)]
fn a_handler_runs_before_the_code_that_follows_some_work(sim: &mut Sim<Blocking<Obedient>>) -> Outcome {
    let bob = sim.start("bob", None);
    sim.impair(bob, Impairment::SlowProcessor(Slowness::per_input(millis(100))));
    sim.start("ada", Some(sim.view().address(bob)));
    sim.run_for(secs(1))?;
    sim.signal(bob, seedbed::Signal::Terminate);
    sim.never("it serves on", event!(())).during(secs(1))
}
