//! The calls of `futex` that the program's threads are in.

use std::collections::BTreeMap;
use std::ops::Range;

use seedbed_kernel::{Kernel, Wait};

struct Call {
    address: u64,
    /// Whether it is a wake, or one was asked for on its address since it began.
    has_met_wake: bool,
}

/// They are kept by their threads' ids.
#[derive(Default)]
pub(crate) struct FutexCalls(BTreeMap<u64, Call>);

impl FutexCalls {
    pub fn begin(&mut self, thread: u64, address: u64, wakes: bool) {
        self.0.insert(thread, Call { address, has_met_wake: false });
        self.0.values_mut().filter(|it| it.address == address).for_each(|it| it.has_met_wake |= wakes);
    }

    pub fn end(&mut self, thread: u64) {
        self.0.remove(&thread);
    }

    /// Whether a thread is about to wake a waiter on one of these words, or has been woken there and has yet to go on.
    pub fn has_wake_under_way(&self, words: Range<u64>, kernel: &Kernel) -> bool {
        let unblocked = kernel.threads().filter(|it| !matches!(it.wait, Some(Wait::Futex { .. })));
        let mut calls = unblocked.filter_map(|it| self.0.get(&kernel.thread_number(it.id)));
        calls.any(|call| call.has_met_wake && words.contains(&call.address))
    }
}
