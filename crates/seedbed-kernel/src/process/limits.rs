//! Resource limits. A node can read and change them, as servers do when they start, but only that on descriptors is
//! enforced. An executable can also raise that on its stack.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use syscalls::Errno;

use crate::Kernel;
use crate::calls::{Call, Outcome};
use crate::descriptors::OPEN_MAX;

/// How many kinds of resource Linux has.
const RESOURCES: u32 = 16;

/// `struct rlimit`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Limit {
    soft: u64,
    hard: u64,
}

/// The limits that the node has changed, by resource.
#[derive(Default)]
pub(crate) struct Limits(BTreeMap<u32, Limit>);

impl Limits {
    fn get(&self, resource: u32) -> Limit {
        self.0.get(&resource).copied().unwrap_or(match resource {
            libc::RLIMIT_NOFILE => Limit { soft: OPEN_MAX as u64, hard: 1 << 20 },
            libc::RLIMIT_STACK => Limit { soft: 8 << 20, hard: libc::RLIM_INFINITY },
            libc::RLIMIT_CORE => Limit { soft: 0, hard: libc::RLIM_INFINITY },
            _ => Limit { soft: libc::RLIM_INFINITY, hard: libc::RLIM_INFINITY },
        })
    }

    /// Stores the limit at `old_at` and replaces it with the one at `new_at`. Either address may be null.
    fn exchange(&mut self, call: &mut Call<'_>, resource: u64, new_at: u64, old_at: u64) -> Outcome {
        let (resource, new) = (resource as u32, call.memory.get_if_given::<Limit>(new_at)?);
        if resource >= RESOURCES || new.is_some_and(|new| new.soft > new.hard) {
            return Err(Errno::EINVAL.into());
        }
        let old = self.get(resource);
        if new.is_some_and(|new| new.hard > old.hard) {
            return Err(Errno::EPERM.into());
        }
        self.0.extend(new.map(|new| (resource, new)));
        call.memory.put_if_asked(old_at, &old)?;
        Ok(0)
    }
}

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
