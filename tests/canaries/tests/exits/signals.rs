//! A scenario can stop a node with a signal, and can let one exit.

use std::ffi::c_int;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Exit, Link, Signal, Tokio, TokioNode, exited};
use tokio::signal::unix::{SignalKind, signal};

/// On SIGTERM it says goodbye, takes a second to tidy up, and exits. A command makes it exit at once.
struct Graceful;

impl TokioNode for Graceful {
    type Config = ();
    type Command = i32;
    type Event = String;

    async fn run((): (), link: Link<Self>) {
        let mut terminate = signal(SignalKind::terminate()).unwrap();
        link.emit(&"hello".into());
        tokio::select! {
            status = link.command() => std::process::exit(status),
            _ = terminate.recv() => link.emit(&"goodbye".into()),
        }
        tokio::time::sleep(secs(1)).await;
        std::process::exit(0);
    }
}

#[seedbed::test(seeds = 2)]
fn a_node_handles_sigterm_even_if_it_comes_during_a_pause(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.pause(ada);
    sim.signal(ada, Signal::Terminate);
    sim.run_for(secs(5))?;
    assert!(sim.view().is_up(ada));

    let goodbye = sim.watch(event!(text if text == "goodbye"));
    sim.resume(ada);
    sim.wait(goodbye).within(millis(1))?;
    assert_eq!(sim.wait(exited(ada)).within(secs(2))?, Exit::Status(0));
    sim.restart(ada);
    assert_eq!(sim.view().exit(ada), None);
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn a_signal_without_a_handler_ends_any_kind_of_node(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.signal(ada, Signal::Interrupt);
    assert_eq!(sim.wait(exited(ada)).within(millis(1))?, Exit::Signal(2));
    let bob = sim.start_as::<Plain>("bob", ());
    sim.signal(bob, Signal::Terminate);
    assert_eq!(sim.wait(exited(bob)).within(millis(1))?, Exit::Signal(15));
    Ok(())
}

#[seedbed::test(seeds = 1, fails = "no-escape")]
fn a_signal_to_an_earlier_boot_excuses_no_exit(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.signal(ada, Signal::Terminate);
    sim.restart(ada);
    sim.command(ada, 0);
    sim.run_for(secs(1))
}

#[seedbed::test(seeds = 1)]
fn a_node_that_may_exit_is_started_again(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    sim.allow_exits(Some(secs(3)));
    for node in [sim.start("ada", ()), sim.start_as::<Plain>("bob", ())] {
        sim.command(node, 7);
        assert_eq!(sim.wait(exited(node)).within(millis(1))?, Exit::Status(7));
        sim.run_for(secs(2))?;
        assert!(!sim.view().is_up(node));
        sim.run_for(secs(2))?;
        assert!(sim.view().is_up(node));
    }
    Ok(())
}

/// Exits when it is told to.
struct Plain;

impl Node for Plain {
    type Config = ();
    type Command = i32;
    type Event = String;

    fn boot((): &(), _: &mut Context<String>) -> Self {
        Self
    }

    fn on_datagram(&mut self, _: &mut Context<String>, _: std::net::SocketAddr, _: &[u8]) {}

    fn on_command(&mut self, _: &mut Context<String>, status: i32) {
        std::process::exit(status)
    }
}

static HANDLED: AtomicBool = AtomicBool::new(false);

/// Has SIGUSR1 set [`HANDLED`], without restarting the call that it interrupts.
fn install_handler() {
    extern "C" fn handle(_: c_int) {
        HANDLED.store(true, Relaxed);
    }
    // SAFETY: a zeroed action is valid, and the handler only sets a flag.
    unsafe {
        let action = libc::sigaction { sa_sigaction: (handle as *const ()).addr(), ..std::mem::zeroed() };
        libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut());
    }
}

/// Has a C handler for SIGUSR1, which interrupts first a sleep and then a `recv`.
struct Interrupted;

impl BlockingNode for Interrupted {
    type Config = ();
    type Command = ();
    type Event = String;

    fn main((): (), link: Link<Blocking<Self>>) {
        install_handler();
        let start = Instant::now();
        std::thread::sleep(secs(3));
        let (slept, handled) = (start.elapsed().as_secs(), HANDLED.load(Relaxed));
        let error = UdpSocket::bind(link.address()).unwrap().recv(&mut []).unwrap_err();
        link.emit(&format!("{slept} {handled} {:?}", error.kind()));
    }
}

#[seedbed::test(seeds = 1)]
fn a_sleep_goes_on_after_a_signal_and_a_recv_fails(sim: &mut Sim<Blocking<Interrupted>>) -> Outcome {
    let ada = sim.start("ada", ());
    for _ in 0..2 {
        sim.run_for(secs(2))?;
        sim.signal(ada, Signal::User1);
    }
    sim.wait(event!(text if text == "3 true Interrupted")).within(millis(1))?;
    Ok(())
}

/// Watches the clock until its handler for SIGUSR1 has run.
struct Spinner;

impl BlockingNode for Spinner {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        install_handler();
        while !HANDLED.load(Relaxed) {
            _ = Instant::now();
        }
        link.emit(&());
    }
}

#[seedbed::test(seeds = 1)]
fn a_signal_fails_no_call_of_a_busy_node(sim: &mut Sim<Blocking<Spinner>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.run_for(millis(5))?;
    sim.signal(ada, Signal::User1);
    sim.wait(event!(())).within(millis(1))?;
    Ok(())
}

#[seedbed::test(seeds = 1)]
fn one_wait_sees_an_exit_that_a_boot_has_followed(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.allow_exits(None);
    sim.command(ada, 3);
    sim.restart(ada);
    assert_eq!(sim.wait(exited(ada)).within(secs(1))?, Exit::Status(3));
    sim.never("a second exit", exited(ada)).during(secs(1))
}

#[seedbed::test(seeds = 1, fails = "it stays")]
fn a_window_sees_an_exit_that_a_boot_has_followed(sim: &mut Sim<Tokio<Graceful>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.allow_exits(None);
    sim.command(ada, 3);
    sim.restart(ada);
    sim.never("it stays", exited(ada)).during(secs(1))
}

/// Reports every millisecond, while its main thread syncs.
struct Syncer;

impl BlockingNode for Syncer {
    type Config = ();
    type Command = ();
    type Event = ();

    fn main((): (), link: Link<Blocking<Self>>) {
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(millis(1));
                link.emit(&());
            }
        });
        std::fs::File::create("/var/lib/state").unwrap().sync_all().unwrap();
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 1)]
fn a_fatal_signal_does_not_wait_for_a_sync(sim: &mut Sim<Blocking<Syncer>>) -> Outcome {
    let ada = sim.start("ada", ());
    sim.signal(ada, Signal::Terminate);
    sim.check("it has ended", !sim.view().is_up(ada))
}

/// Reports twice every 100 ms, until the handler that it may have has run.
struct Diligent;

impl BlockingNode for Diligent {
    type Config = bool;
    type Command = ();
    type Event = ();

    fn main(has_handler: bool, link: Link<Blocking<Self>>) {
        static IS_STOPPING: AtomicBool = AtomicBool::new(false);
        extern "C" fn stop(_: c_int) {
            IS_STOPPING.store(true, Relaxed);
        }
        if has_handler {
            // SAFETY: the handlers only set a flag, or do nothing.
            unsafe {
                libc::signal(libc::SIGTERM, (stop as *const ()).addr());
                libc::signal(libc::SIGHUP, libc::SIG_IGN);
            }
        }
        let socket = UdpSocket::bind(link.address()).unwrap();
        socket.set_read_timeout(Some(millis(100))).unwrap();
        loop {
            _ = socket.recv(&mut [0]);
            if IS_STOPPING.load(Relaxed) {
                return;
            }
            (0..2).for_each(|_| link.emit(&()));
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_signal_comes_before_all_that_waited_through_a_pause(sim: &mut Sim<Blocking<Diligent>>) -> Outcome {
    for (name, has_handler, is_at_an_event) in
        [("ada", false, false), ("bob", false, true), ("cy", true, false)]
    {
        let node = sim.start(name, has_handler);
        sim.wait(event!(()).on(node)).within(secs(1))?;
        if !is_at_an_event {
            sim.run_for(millis(10))?;
        }
        sim.pause(node);
        sim.command(node, ());
        sim.run_for(secs(1))?;
        if has_handler {
            sim.signal(node, Signal::Hangup);
        }
        sim.signal(node, Signal::Terminate);
        sim.never("work after the signal", event!(()).on(node)).over(..secs(1));
        sim.resume(node);
        sim.wait(exited(node)).within(millis(1))?;
        sim.run_for(secs(1))?;
    }
    Ok(())
}

/// Reports each command and datagram that is queued before it heeds SIGTERM. A client sends a datagram for each command.
struct Drainer;

impl TokioNode for Drainer {
    type Config = bool;
    type Command = ();
    type Event = ();

    async fn run(is_client: bool, link: Link<Self>) {
        let mut terminate = signal(SignalKind::terminate()).unwrap();
        let (socket, mut buffer) = (tokio::net::UdpSocket::bind(link.address()).await.unwrap(), [0]);
        loop {
            tokio::select! {
                biased;
                _ = socket.recv(&mut buffer) => link.emit(&()),
                () = link.command() => match is_client {
                    true => _ = socket.send_to(b"x", "10.0.0.1:9000").await,
                    false => link.emit(&()),
                },
                _ = terminate.recv() => return,
            }
        }
    }
}

#[seedbed::test(seeds = 2)]
fn a_handler_finds_all_that_came_during_the_pause(sim: &mut Sim<Tokio<Drainer>>) -> Outcome {
    let (ada, bob) = (sim.start("ada", false), sim.start("bob", true));
    for is_split in [false, true] {
        if is_split {
            sim.split_backlogs();
        }
        // A command, a datagram or the signal.
        for inputs in ["cs", "ds", "sc", "sd", "cdsdc", "scsd"] {
            sim.run_for(secs(1))?;
            sim.pause(ada);
            for input in inputs.chars() {
                match input {
                    's' => sim.signal(ada, Signal::Terminate),
                    _ => sim.command(if input == 'c' { ada } else { bob }, ()),
                }
                sim.run_for(secs(1))?;
            }
            sim.resume(ada);
            for _ in inputs.matches(['c', 'd']) {
                sim.wait(event!(())).named(inputs).within(secs(1))?;
            }
            sim.wait(exited(ada)).within(secs(1))?;
            sim.restart(ada);
        }
    }
    Ok(())
}

/// Takes the steps that its configuration lists: it blocks SIGTERM, unblocks it, handles it, restores its default, or emits a digit.
struct Committer;

impl BlockingNode for Committer {
    type Config = String;
    type Command = ();
    type Event = char;

    fn main(steps: String, link: Link<Blocking<Self>>) {
        static HAS_RUN: AtomicBool = AtomicBool::new(false);
        extern "C" fn note(_: c_int) {
            HAS_RUN.store(true, Relaxed);
        }
        // SAFETY: the set is initialised.
        let mask = |how| unsafe {
            let mut set = std::mem::zeroed();
            libc::sigaddset(&mut set, libc::SIGTERM);
            libc::pthread_sigmask(how, &set, std::ptr::null_mut());
        };
        // SAFETY: the handler only sets a flag.
        let handle = |handler| _ = unsafe { libc::signal(libc::SIGTERM, handler) };
        std::thread::sleep(millis(5));
        for step in steps.chars() {
            match step {
                'b' => mask(libc::SIG_BLOCK),
                'u' => mask(libc::SIG_UNBLOCK),
                'h' => handle((note as *const ()).addr()),
                'd' => handle(libc::SIG_DFL),
                '?' => link.emit(&if HAS_RUN.load(Relaxed) { 'y' } else { 'n' }),
                digit => link.emit(&digit),
            }
        }
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 1)]
fn a_signal_meets_the_mask_and_the_handler_of_the_event(sim: &mut Sim<Blocking<Committer>>) -> Outcome {
    for (steps, later_events, survives) in [
        ("b01u2", "1", false),
        ("h01d2", "12", true),
        ("0h1", "", false),
        ("0b1", "", false),
        ("b0h1?u?", "1ny", true),
        ("h0?", "y", true),
    ] {
        let node = sim.start(steps, steps.into());
        sim.wait(event!('0').on(node)).within(secs(1))?;
        sim.pause(node);
        sim.run_for(secs(1))?;
        sim.signal(node, Signal::Terminate);
        sim.resume(node);
        let mut events = String::new();
        while let Some(seen) = sim.wait(event!(_).on(node)).at_most(secs(1))? {
            events.push(seen.event);
        }
        sim.check_eq(steps, (&*events, sim.view().is_up(node)), (later_events, survives))?;
    }
    Ok(())
}
