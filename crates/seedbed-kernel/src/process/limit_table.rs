//! The resource limits that are in force.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use syscalls::Errno;

use crate::calls::{Call, Outcome, refuse};
use crate::descriptors::OPEN_MAX;

/// How many kinds of resource Linux has.
const RESOURCES: u32 = 16;
/// The limits that a node could reach, and that are not enforced. So none may be set below its default.
const UNENFORCED: [(u32, &str); 6] = [
    (libc::RLIMIT_CPU, "RLIMIT_CPU"),
    (libc::RLIMIT_DATA, "RLIMIT_DATA"),
    (libc::RLIMIT_STACK, "RLIMIT_STACK"),
    (libc::RLIMIT_MEMLOCK, "RLIMIT_MEMLOCK"),
    (libc::RLIMIT_AS, "RLIMIT_AS"),
    (libc::RLIMIT_SIGPENDING, "RLIMIT_SIGPENDING"),
];

/// `struct rlimit`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Limit {
    pub(super) soft: u64,
    hard: u64,
}

/// The limits that the node has changed, by resource.
#[derive(Default)]
pub(crate) struct Limits(BTreeMap<u32, Limit>);

impl Limits {
    pub(crate) fn soft(&self, resource: u32) -> u64 {
        self.get(resource).soft
    }

    pub(super) fn get(&self, resource: u32) -> Limit {
        self.0.get(&resource).copied().unwrap_or(match resource {
            libc::RLIMIT_NOFILE => Limit { soft: OPEN_MAX as u64, hard: 1 << 20 },
            libc::RLIMIT_STACK => Limit { soft: 8 << 20, hard: libc::RLIM_INFINITY },
            libc::RLIMIT_NICE | libc::RLIMIT_RTPRIO => Limit { soft: 0, hard: 0 },
            libc::RLIMIT_CORE => Limit { soft: 0, hard: libc::RLIM_INFINITY },
            _ => Limit { soft: libc::RLIM_INFINITY, hard: libc::RLIM_INFINITY },
        })
    }

    /// Stores the limit at `old_at` and replaces it with the one at `new_at`. Either address may be null.
    pub(super) fn exchange(
        &mut self,
        call: &mut Call<'_>,
        resource: u64,
        new_at: u64,
        old_at: u64,
    ) -> Outcome {
        let (resource, new) = (resource as u32, call.memory.get_if_given::<Limit>(new_at)?);
        if resource >= RESOURCES || new.is_some_and(|new| new.soft > new.hard) {
            return Err(Errno::EINVAL.into());
        }
        let old = self.get(resource);
        if new.is_some_and(|new| new.hard > old.hard) {
            return Err(Errno::EPERM.into());
        }
        if let Some((_, name)) = UNENFORCED.into_iter().find(|&(it, _)| it == resource)
            && new.is_some_and(|new| new.soft < Self::default().soft(resource))
        {
            return Err(refuse("lowered a limit that is not simulated", name));
        }
        self.0.extend(new.map(|new| (resource, new)));
        call.memory.put_if_asked(old_at, &old)?;
        Ok(0)
    }
}
