//! What a step of the calendar, a sleep and a pause do to calls that are under way, as `timerfd_create(2)`, `signal(7)` and
//! `clock_nanosleep(2)` say.

use std::io::{Error, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::ptr::null_mut;
use std::thread;
use std::time::Duration;

use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC, CLOCK_REALTIME};
use seedbed::prelude::*;
use seedbed::{Blocking, BlockingNode, Impairment, Link};

use crate::sleep::{WAIT, read, wait_on};

fn timespec(time: Duration) -> libc::timespec {
    libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() }
}

/// Makes the call that its configuration names, and reports the error and the whole seconds that it took.
struct Caller;

impl BlockingNode for Caller {
    type Config = String;
    type Command = ();
    type Event = (i32, u64);

    fn main(call: String, link: Link<Blocking<Self>>) {
        let (start, deadline) = (read(CLOCK_MONOTONIC), timespec(read(CLOCK_REALTIME) + WAIT));
        let socket = UdpSocket::bind("0.0.0.0:9000").unwrap();
        socket.set_read_timeout(Some(WAIT)).unwrap();
        let waits = |clock, is_absolute, has_timer| (wait_on(clock, is_absolute, has_timer), 0).1;
        // SAFETY: the pointers are valid, and zeros are a value of each structure.
        let result = unsafe {
            match call.as_str() {
                "sleep until" => waits(CLOCK_REALTIME, true, false),
                "timer until" => waits(CLOCK_REALTIME, true, true),
                "sleep for" => waits(CLOCK_REALTIME, false, false),
                "timer for" => waits(CLOCK_REALTIME, false, true),
                "boot clock" => waits(CLOCK_BOOTTIME, true, true),
                "semaphore" => {
                    let mut semaphore = std::mem::zeroed();
                    libc::sem_init(&raw mut semaphore, 0, 0);
                    libc::sem_timedwait(&raw mut semaphore, &deadline) + 1
                }
                "cancelled timer" => {
                    let (timer, it_interval) = (libc::timerfd_create(CLOCK_REALTIME, 0), timespec(secs(0)));
                    let flags = libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET;
                    let setting = libc::itimerspec { it_interval, it_value: deadline };
                    libc::timerfd_settime(timer, flags, &setting, null_mut());
                    libc::read(timer, [0u8; 8].as_mut_ptr().cast(), 8) as i32
                }
                "epoll" => libc::epoll_wait(libc::epoll_create1(0), &mut std::mem::zeroed(), 1, 10_000),
                "receive" => libc::recv(socket.as_raw_fd(), null_mut(), 0, 0) as i32,
                "poll" => libc::poll(null_mut(), 0, 10_000),
                _ => libc::sigtimedwait(&std::mem::zeroed(), null_mut(), &timespec(WAIT)),
            }
        };
        let error = if result < 0 { Error::last_os_error().raw_os_error().unwrap() } else { 0 };
        link.emit(&(error, (read(CLOCK_MONOTONIC) - start).as_secs()));
        link.blocking_command();
    }
}

/// Starts a call, acts after a second, and expects this report.
fn calls(
    sim: &mut Sim<Blocking<Caller>>,
    call: &str,
    act: impl FnOnce(&mut Sim<Blocking<Caller>>, NodeId) -> Outcome,
    expected: (i32, u64),
) -> Outcome {
    let ada = sim.start("ada", call.into());
    sim.run_for(secs(1))?;
    act(sim, ada)?;
    sim.wait(event!(report if *report == expected)).within(secs(60)).map(drop)
}

#[seedbed::test(seeds = 21)]
fn a_step_moves_only_the_waits_until_a_time_of_the_calendar(sim: &mut Sim<Blocking<Caller>>) -> Outcome {
    let all = [
        "sleep until",
        "timer until",
        "semaphore",
        "sleep for",
        "timer for",
        "boot clock",
        "cancelled timer",
    ];
    let (place, step) = (sim.seed() as usize % all.len(), [-30, 4, 86_400][sim.seed() as usize % 3]);
    let expected = match place {
        0..3 => (0, (10i64 - step).max(1) as u64),
        3..6 => (0, 10),
        _ => (libc::ECANCELED, 1),
    };
    let act = |sim: &mut Sim<_>, ada| {
        sim.impair(ada, Impairment::Skew(step * 1_000_000_000));
        Ok(())
    };
    calls(sim, all[place], act, expected)
}

#[seedbed::test(seeds = 1)]
fn the_end_of_a_skew_is_a_step_too(sim: &mut Sim<Blocking<Caller>>) -> Outcome {
    let act = |sim: &mut Sim<_>, ada| {
        sim.impair(ada, Impairment::Skew(-3_600_000_000_000));
        sim.run_for(secs(20)).map(|()| sim.restore(ada))
    };
    calls(sim, "semaphore", act, (0, 21))
}

#[seedbed::test(seeds = 5)]
fn waking_cuts_some_calls_short(sim: &mut Sim<Blocking<Caller>>) -> Outcome {
    let (call, expected) = [
        ("epoll", (libc::EINTR, 1)),
        ("receive", (libc::EINTR, 1)),
        ("cancelled timer", (libc::ECANCELED, 1)),
        ("poll", (0, 10)),
        ("signal", (libc::EAGAIN, 10)),
    ][sim.seed() as usize % 5];
    let act = |sim: &mut Sim<_>, ada| {
        sim.suspend(ada);
        sim.run_for(secs(3)).map(|()| sim.resume(ada))
    };
    calls(sim, call, act, expected)
}

/// With a peer it sends that a datagram after a second. Otherwise it reports for how many whole seconds one has waited, by its stamp.
struct Stamper;

impl BlockingNode for Stamper {
    type Config = Option<SocketAddr>;
    type Command = ();
    type Event = u64;

    fn main(peer: Option<SocketAddr>, link: Link<Blocking<Self>>) {
        let socket = UdpSocket::bind("0.0.0.0:9000").unwrap();
        peer.inspect(|peer| (thread::sleep(secs(1)), _ = socket.send_to(&[0], peer)).0);
        // The control message is a header of two words, and a `timespec`.
        let (descriptor, mut control) = (socket.as_raw_fd(), [0u64; 4]);
        // SAFETY: the pointers are valid, and zeros are a header.
        unsafe {
            libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, [1].as_ptr().cast(), 4);
            let mut header: libc::msghdr = std::mem::zeroed();
            (header.msg_control, header.msg_controllen) =
                (control.as_mut_ptr().cast(), size_of_val(&control));
            while libc::recvmsg(descriptor, &raw mut header, 0) < 0 {
                assert_eq!(Error::last_os_error().kind(), ErrorKind::Interrupted);
            }
        }
        link.emit(&(read(CLOCK_REALTIME) - Duration::new(control[2], control[3] as u32)).as_secs());
        link.blocking_command();
    }
}

#[seedbed::test(seeds = 2)]
fn a_datagram_that_waits_through_a_pause_bears_the_time_of_its_arrival(
    sim: &mut Sim<Blocking<Stamper>>,
) -> Outcome {
    let bob = sim.start("bob", None);
    sim.start("ada", Some(sim.view().address(bob)));
    sim.run_for(millis(500))?;
    sim.pause(bob);
    sim.run_for(secs(5))?;
    sim.resume(bob);
    sim.wait(event!(4)).within(millis(1)).map(drop)
}
