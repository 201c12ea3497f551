//! The machine's name, its release of Linux and its memory.

use bytemuck::{Pod, Zeroable};

use super::identity::padded;
use crate::calls::{Call, Outcome};
use crate::kernel::Kernel;

pub(super) const RELEASE: &str = "6.1.0";
/// The machine's memory, in bytes. Half of it is always free.
pub(super) const MEMORY: u64 = 8 << 30;
/// The size of each field of `struct utsname`.
const NAME_SIZE: usize = 65;

impl Kernel {
    /// The machine's name: `node-0`, `node-1` and so on, by the node's number.
    pub fn host_name(&self) -> String {
        self.setup.node.map_or("scenario".into(), |node| format!("node-{}", node.0))
    }
}

pub(super) fn uname(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let fields = ["Linux", &kernel.host_name(), RELEASE, "#1 SMP seedbed", "x86_64", "(none)"];
    call.memory.put(call.arguments[0], &fields.map(padded::<NAME_SIZE>))?;
    Ok(0)
}

/// `struct sysinfo`, with its small fields widened over their padding.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SystemInfo {
    uptime_seconds: u64,
    loads: [u64; 3],
    total_memory: u64,
    free_memory: u64,
    shared_buffers_and_swap: [u64; 4],
    processes: u64,
    high_memory: [u64; 2],
    memory_unit: u64,
}

pub(super) fn sysinfo(kernel: &mut Kernel, call: &mut Call<'_>) -> Outcome {
    let info = SystemInfo {
        uptime_seconds: kernel.uptime().as_secs(),
        total_memory: MEMORY,
        free_memory: MEMORY / 2,
        processes: 1,
        memory_unit: 1,
        ..Zeroable::zeroed()
    };
    call.memory.put(call.arguments[0], &info)?;
    Ok(0)
}

const _: () = assert!(size_of::<SystemInfo>() == size_of::<libc::sysinfo>());
