//! Resource limits. A node can read and change them, as servers do when they start, and those on descriptors, threads
//! and the size of files are enforced. An executable can also raise that on its stack.

use syscalls::Errno;

use crate::calls::{Call, Outcome};
use crate::kernel::Kernel;

impl Kernel {
    /// How large the first thread's stack may grow.
    pub fn stack_limit(&self) -> u64 {
        self.limits.get(libc::RLIMIT_STACK).soft
    }
}

fn exchange(kernel: &mut Kernel, call: &mut Call<'_>, resource: u64, new_at: u64, old_at: u64) -> Outcome {
    let outcome = kernel.limits.exchange(call, resource, new_at, old_at);
    kernel.descriptors.limit = kernel.limits.get(libc::RLIMIT_NOFILE).soft as usize;
    outcome
}

pub(super) fn getrlimit(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [resource, old, ..] = call.arguments;
    exchange(kernel, call, resource, 0, old)
}

pub(super) fn setrlimit(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [resource, new, ..] = call.arguments;
    exchange(kernel, call, resource, new, 0)
}

pub(super) fn prlimit(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let [process, resource, new, old, ..] = call.arguments;
    if ![0, kernel.process_id()].contains(&u64::from(process as u32)) {
        return Err(Errno::ESRCH.into());
    }
    exchange(kernel, call, resource, new, old)
}
