use std::collections::BTreeSet;
use std::time::Duration;

use seedbed_format::{NodeId, VirtualTime};
use seedbed_machine::dice::SplitMix64;
use seedbed_machine::port::Port;
use seedbed_node::{micros, millis};
use syscalls::{Errno, Sysno};

use super::*;
use crate::abi::Timespec;
use crate::calls::Host;
use crate::kernel::Kernel;
use crate::{Answer, Memory, Role, Setup};

/// The addresses of a futex that holds zero, and of a timeout.
const WORD: u64 = 8;
const TIMEOUT: u64 = 16;

struct Bytes([u8; 32]);

impl Memory for Bytes {
    fn read(&self, at: u64, to: &mut [u8]) -> Result<(), Errno> {
        to.copy_from_slice(&self.0[at as usize..][..to.len()]);
        Ok(())
    }

    fn write(&mut self, at: u64, from: &[u8]) -> Result<(), Errno> {
        self.0[at as usize..][..from.len()].copy_from_slice(from);
        Ok(())
    }
}

impl Host for SplitMix64 {
    fn port(&mut self) -> Option<&mut dyn Port> {
        None
    }

    fn random(&mut self) -> u64 {
        self.next_u64()
    }

    fn print(&mut self, _: &[u8]) {}
}

struct Node {
    kernel: Kernel,
    entropy: SplitMix64,
}

impl Node {
    fn new(threads: usize, seed: u64) -> Self {
        let address = ([127, 1, 0, 0], 9000).into();
        let mut kernel = Kernel::new(Setup {
            seed,
            node: Some(NodeId(0)),
            boot: 1,
            power_on: None,
            address,
            prefix: 8,
            ipv6: None,
            role: Role::Main,
        });
        (1..threads).for_each(|_| _ = kernel.start_thread().unwrap());
        Self { kernel, entropy: SplitMix64(seed) }
    }

    fn next(&mut self) -> Option<ThreadId> {
        self.kernel.next_thread(&mut self.entropy)
    }

    /// Makes a call, with five milliseconds stored at [`TIMEOUT`].
    fn call(&mut self, number: Sysno, arguments: [u64; 6]) -> Answer {
        let memory: &mut dyn Memory = &mut Bytes([0; _]);
        memory.put(TIMEOUT, &Timespec::from(millis(5))).unwrap();
        self.kernel.call(number, arguments, memory, &mut self.entropy)
    }

    fn wait(&mut self, expected: u64, timeout: u64) -> Answer {
        self.call(Sysno::futex, [WORD, libc::FUTEX_WAIT as u64, expected, timeout, 0, 0])
    }

    fn wake(&mut self, count: u64) -> Answer {
        self.call(Sysno::futex, [WORD, libc::FUTEX_WAKE as u64, count, 0, 0, 0])
    }
}

fn failed(errno: Errno) -> Answer {
    Answer::Done(-i64::from(errno.into_raw()))
}

#[test]
fn the_seed_picks_who_runs_and_every_order_comes_up() {
    let order = |seed| {
        let mut node = Node::new(3, seed);
        let run_one = || node.next().inspect(|_| node.kernel.end_thread()).map(|thread| thread.0);
        std::iter::from_fn(run_one).collect::<Vec<_>>()
    };
    assert_eq!(order(1), order(1));
    assert_eq!((0..100).map(order).collect::<BTreeSet<_>>().len(), 6);
}

#[test]
fn a_wake_ends_as_many_waits_as_it_was_asked_to() {
    for seed in 0..20 {
        let mut node = Node::new(4, seed);
        assert_eq!(node.wait(1, 0), failed(Errno::EAGAIN));
        for _ in 0..3 {
            node.next().unwrap();
            assert_eq!(node.wait(0, 0), Answer::Blocked);
        }
        node.next().unwrap();
        assert_eq!(node.wake(2), Answer::Done(2));
        node.kernel.end_thread();
        for _ in 0..2 {
            node.next().unwrap();
            assert_eq!(node.wait(0, 0), Answer::Done(0));
            node.kernel.end_thread();
        }
        assert_eq!(node.next(), None);
    }
}

#[test]
fn a_wake_at_the_deadline_is_not_lost_to_the_timeout() {
    let answers = [false, true].map(|is_woken| {
        let mut node = Node::new(2, 1);
        assert_eq!(node.wait(0, TIMEOUT), Answer::Blocked);
        node.next().unwrap();
        assert_eq!(node.kernel.threads.unmet_deadline(None), Some(VirtualTime::ZERO + millis(5)));
        node.kernel.now = VirtualTime::ZERO + millis(5);
        if is_woken {
            assert_eq!(node.wake(1), Answer::Done(1));
        }
        node.kernel.end_thread();
        assert_eq!(node.next(), Some(ThreadId::MAIN));
        node.wait(0, TIMEOUT)
    });
    assert_eq!(answers, [failed(Errno::ETIMEDOUT), Answer::Done(0)]);
}

#[test]
fn a_sleep_lasts_exactly_as_long_as_was_asked() {
    let mut node = Node::new(1, 1);
    let sleep = |node: &mut Node| node.call(Sysno::nanosleep, [TIMEOUT, 0, 0, 0, 0, 0]);
    assert_eq!(sleep(&mut node), Answer::Blocked);
    node.kernel.now = VirtualTime::ZERO + (millis(5) - Duration::from_nanos(1));
    assert_eq!(node.next(), None);
    node.kernel.now = VirtualTime::ZERO + millis(5);
    assert_eq!((node.next(), sleep(&mut node)), (Some(ThreadId::MAIN), Answer::Done(0)));
}

#[test]
fn a_yield_lets_another_thread_run_and_many_let_time_pass() {
    let mut pair = Node::new(2, 1);
    assert_eq!(pair.call(Sysno::sched_yield, [0; 6]), Answer::Blocked);
    assert_eq!(pair.next(), Some(ThreadId(1)));

    let (mut alone, mut sleeps) = (Node::new(1, 1), Vec::new());
    while sleeps.len() < 12 {
        assert_eq!(alone.call(Sysno::sched_yield, [0; 6]), Answer::Blocked);
        if alone.next().is_none() {
            let deadline = alone.kernel.threads.unmet_deadline(None).unwrap();
            sleeps.push(deadline - std::mem::replace(&mut alone.kernel.now, deadline));
            alone.next().unwrap();
        }
        assert_eq!(alone.call(Sysno::sched_yield, [0; 6]), Answer::Done(0));
    }
    assert_eq!(sleeps, [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 1024].map(micros));
}

#[test]
fn the_end_of_a_thread_wakes_whoever_waits_for_it() {
    let mut node = Node::new(2, 1);
    node.kernel.wait_for_end(ThreadId(1));
    assert_eq!(node.next(), Some(ThreadId(1)));
    node.kernel.end_thread();
    assert_eq!(node.next(), Some(ThreadId::MAIN));
}
