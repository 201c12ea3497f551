//! Calls that wait, and time passing for a node that does not.

use std::time::Duration;

use libc::*;
use seedbed_format::VirtualTime;
use seedbed_kernel::{Answer, Sysno};
use seedbed_machine::process::Input;
use seedbed_node::millis;

use crate::machine::{Machine, OWN, address, call};

/// Starts a turn for the kernel's timer, and says whether the thread can then run.
fn wake(node: &mut Machine, at: Duration) -> bool {
    node.kernel().begin(VirtualTime::ZERO + at, &Input::Timer(0));
    node.can_run()
}

#[test]
fn a_blocking_receive_ends_with_a_datagram_or_with_its_timeout() {
    let (mut node, mut byte) = (Machine::model(0), 0u8);
    let socket = node.bound(OWN);
    call!(node, fcntl, socket, F_SETFL, 0).unwrap();
    node.set_option(socket, (SOL_SOCKET, SO_RCVTIMEO), timeval { tv_sec: 0, tv_usec: 30_000 }).unwrap();
    let mut receive = |node: &mut Machine| node.answer(Sysno::recvfrom, &[socket, &raw mut byte as usize, 1]);

    assert_eq!((receive(&mut node), node.can_run()), (Answer::Blocked, false));
    wake(&mut node, millis(29));
    assert_eq!(receive(&mut node), Answer::Blocked);
    assert!(wake(&mut node, millis(30)));
    assert_eq!(receive(&mut node), Answer::Done(-i64::from(EAGAIN)));

    assert_eq!(receive(&mut node), Answer::Blocked);
    let datagram = Input::Datagram { from: address("127.1.0.1:1"), to: address(OWN), payload: b"x" };
    node.kernel().begin(VirtualTime::ZERO + millis(31), &datagram);
    assert_eq!((node.can_run(), receive(&mut node)), (true, Answer::Done(1)));
}

#[test]
fn a_blocking_write_goes_on_where_it_stopped() {
    let (mut node, mut ends) = (Machine::model(0), [0i32; 2]);
    call!(node, pipe2, &raw mut ends, 0).unwrap();
    let ([reader, writer], bytes) =
        (ends.map(|end| end as usize), (0..100_000).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    let write =
        |node: &mut Machine| node.answer(Sysno::write, &[writer, bytes.as_ptr() as usize, bytes.len()]);
    assert_eq!(write(&mut node), Answer::Blocked);
    node.kernel().start_thread().unwrap();
    assert!(node.can_run());
    let first = node.read(reader, 70_000).unwrap();
    node.kernel().end_thread();
    assert_eq!((node.can_run(), write(&mut node)), (true, Answer::Done(100_000)));
    assert_eq!([first, node.read(reader, 70_000).unwrap()].concat(), bytes);
}

#[test]
fn a_timerfd_counts_its_expiries() {
    let mut node = Machine::model(0);
    let timer = call!(node, timerfd_create, CLOCK_MONOTONIC, TFD_NONBLOCK).unwrap();
    let every_10_ms = [timespec { tv_sec: 0, tv_nsec: 10_000_000 }; 2];
    call!(node, timerfd_settime, timer, 0, &raw const every_10_ms).unwrap();
    for (time, expiries) in [(9, None), (35, Some(3u64)), (39, None), (40, Some(1))] {
        wake(&mut node, millis(time));
        assert_eq!(
            node.read(timer, 8).ok(),
            expiries.map(|count| count.to_ne_bytes().into()),
            "at {time} ms"
        );
    }
}

#[test]
fn select_reports_and_counts_only_what_is_ready() {
    let mut node = Machine::model(0);
    let [idle, ready] = [0, 1].map(|count| call!(node, eventfd2, count, 0).unwrap());
    let mut set = [0u64; 16];
    set[ready / 64] = 1 << (idle % 64) | 1 << (ready % 64);
    assert_eq!(call!(node, select, 1024, &raw mut set), Ok(1));
    assert_eq!(set[ready / 64], 1 << (ready % 64));
}

#[test]
fn a_node_that_never_waits_is_paused_and_its_busy_time_is_measured() {
    let (mut node, mut reading) = (Machine::model(0), [0i64; 2]);
    let (mut now, mut free_calls) = (Duration::ZERO, 0);
    while reading[0] < 1 {
        match node
            .answer(Sysno::clock_gettime, &[CLOCK_THREAD_CPUTIME_ID as usize, &raw mut reading as usize])
        {
            Answer::Refused(refusal) => panic!("{}", refusal.action),
            Answer::Done(_) => free_calls += usize::from(now.is_zero()),
            _ => {
                now += millis(1);
                assert!(wake(&mut node, now));
            }
        }
    }
    assert!((10_000..10_100).contains(&free_calls), "{free_calls}");
    // Each pause is of 200 µs at most, and took a millisecond here.
    assert!(now > millis(5000) && now < millis(5200), "{now:?}");
}
