//! The seal around an attempt: whatever could differ between two executions is neutralised or refused.
//!
//! | Source | Module |
//! | --- | --- |
//! | Heap and stack addresses | [`layout`], [`heap`], [`malloc`] |
//! | Clocks, entropy, map order | [`moment`], [`vdso`], [`map_keys`] |
//! | Code that runs before `main` | [`startup`] |
//! | Panics | [`panics`] |
//! | Threads, sockets, files, blocking | [`hooks`], [`traps`], [`system`], [`fault`], [`source`] |
//! | Floating-point functions | [`math`] |
//! | Log level and printing | [`logging`], [`output`] |
//! | Statics that would survive a crash | [`private`], [`statics`], [`mirror`] |
//!
//! Until [`close`] is called every hook passes its call to the C library, so the same executable
//! runs ordinary tests too.

pub(crate) mod buffers;
pub(crate) mod executable;
pub(crate) mod fault;
pub(crate) mod heap;
pub(crate) mod hooks;
pub(crate) mod interpose;
mod layout;
mod logging;
mod malloc;
mod map_keys;
mod math;
mod mirror;
mod moment;
mod output;
pub(crate) mod outside;
mod panics;
mod private;
mod source;
pub(crate) mod stack;
pub(crate) mod startup;
pub(crate) mod state;
mod statics;
pub(crate) mod stop;
pub(crate) mod system;
mod traps;
mod vdso;

use std::io;

use seedbed_format::protocol::{Guard, Terms};

use executable::Executable;
use heap::Heap;
pub(crate) use layout::{NURSERY, Region};
pub(crate) use private::PrivateMemory;

/// Reserves the memory that is not one node's alone, once for all attempts.
pub(crate) fn map_memory() -> io::Result<()> {
    Region::RUNTIMES.map()?;
    [Region::SIMULATOR, Region::NODES, Region::NURSERIES].into_iter().try_for_each(|region| {
        region.map()?;
        region.prefer_huge_pages();
        Ok(())
    })
}

/// Does in the server what its attempts can inherit. Returns the guards that the kernel withholds.
pub(crate) fn prepare() -> Vec<Guard> {
    panics::install_hook();
    vdso::close();
    let withheld = traps::prepare();
    let executable = Executable::locate();
    map_keys::locate(&executable);
    statics::snapshot(&executable);
    withheld
}

/// Seals this process for good.
///
/// # Safety
/// It must be a fresh fork of a server that has called [`map_memory`] and [`prepare`].
pub(crate) unsafe fn close(terms: &Terms) {
    heap::allow(terms.limits.memory as usize);
    // SAFETY: the server mapped both regions and never touches their heaps.
    unsafe {
        Heap::create(Region::NODES.heap(), 0..0);
        Heap::create(Region::SIMULATOR.heap(), 0..0).select();
    }
    // Another allocator would carry the server's past into attempts, and one node's memory into the next.
    if !layout::ALL.contains(&(&raw const **std::hint::black_box(&Box::new(0u8))).addr()) {
        stop::die(
            "the build's `#[global_allocator]` bypasses `malloc`; declare it in your binary, not in tests or libraries",
        );
    }
    traps::set(true);
    state::SEALED.set(true);
}

/// Gives the scenario's own code its entropy, and starts its process.
pub(crate) fn begin(seed: u64, terms: &Terms) {
    moment::SEED.set(seed);
    moment::ENTROPY.set(seed);
    map_keys::initialise();
    if let Some(filter) = &terms.log_filter {
        logging::set_filter(filter);
    }
    startup::run();
}
