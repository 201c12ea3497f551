//! The seal around an attempt: whatever could differ between two executions is neutralised or refused.
//!
//! | Source | Module |
//! | --- | --- |
//! | Heap and stack addresses | [`layout`], [`heap`], [`malloc`], [`operator_new`], [`allocators`], [`allocator_counters`] |
//! | Clocks, entropy, map order | [`current`], [`vdso`], [`map_keys`] |
//! | The processor's entropy and cycle counter | [`processor`] |
//! | Code that runs before `main` | [`startup`] |
//! | The names of hosts and users | [`names`] |
//! | Panics | [`panics`], [`panic_sites`], [`memo`] |
//! | The C library's record of each thread | [`thread_record`] |
//! | Sockets, files, processes | [`hooks`], [`traps`], [`anonymous_memory`], [`fault`], [`source`] |
//! | Results that differ between releases of the C library | [`math`], [`sorting`] |
//! | Log level and printing | [`logging`], [`output`] |
//! | State that would outlive a crash, or pass between nodes | [`boot`], [`private`], [`statics`], [`snapshot`], [`mmap`], [`libc_state`], [`loader`], [`boundary`] |
//! | Code that runs in only some attempts | [`outside`] |
//!
//! Until [`close`] is called every hook passes its call to the C library, so the same executable
//! runs ordinary tests too.

mod advice;
mod allocator_counters;
mod allocators;
pub(crate) mod anonymous_memory;
mod boot;
mod boundary;
pub(crate) mod buffers;
pub(crate) mod coverage;
pub(crate) mod current;
pub(crate) mod executable;
pub(crate) mod fault;
pub(crate) mod heap;
pub(crate) mod hooks;
pub(crate) mod interpose;
mod layout;
mod libc_state;
mod loader;
pub(crate) mod log_text;
pub(crate) mod logging;
mod malloc;
pub(crate) mod map_keys;
pub(crate) mod mapped_files;
mod mappings;
mod math;
mod memo;
pub(crate) mod mmap;
mod names;
mod operator_new;
pub(crate) mod output;
pub(crate) mod outside;
pub(crate) mod panic_sites;
mod panics;
pub(crate) mod patch;
pub(crate) mod private;
pub(crate) mod probe;
pub(crate) mod processor;
mod snapshot;
mod sorting;
pub(crate) mod source;
pub(crate) mod spins;
pub(crate) mod stack;
pub(crate) mod startup;
pub(crate) mod state;
pub(crate) mod statics;
mod stderr;
pub(crate) mod stop;
pub(crate) mod thread_record;
pub(crate) mod traps;
mod vdso;

use std::io;

use seedbed_format::protocol::{Guard, Terms};
use seedbed_sim::Setup;

use crate::entry;
pub(crate) use boot::SealedBoot;
use executable::Executable;
use heap::Heap;
pub(crate) use layout::Region;

/// Reserves the memory that is not one node's alone, once for all attempts. It must be the server's first step.
pub(crate) fn map_memory() -> io::Result<()> {
    // SAFETY: the server has only one thread so far, and holds nothing that it has allocated.
    unsafe { allocators::redirect() };
    Region::SHARED.into_iter().try_for_each(Region::map)?;
    memo::map()
}

/// Does in the server what its attempts can inherit. Returns the guards that the kernel withholds.
pub(crate) fn prepare() -> Vec<Guard> {
    panics::install_hook();
    vdso::close();
    let withheld = traps::prepare();
    processor::trap_instructions();
    thread_record::prepare();
    crate::hosted::pthread::prepare();
    let executable = Executable::locate();
    let large = executable.large_statics().unwrap_or_default();
    let mut private = statics::ranges(&executable, &large);
    private.extend(libc_state::variables());
    private.push(thread_record::robust_list());
    private.extend(thread_record::libraries_thread_locals());
    libc_state::clear_errno();
    // SAFETY: statics and this thread's thread-locals stay mapped, and the only other thread is waiting.
    unsafe {
        allocator_counters::locate(&private);
        map_keys::locate(&private);
        logging::locate_flag(&private);
        statics::snapshot(&private, &large);
    }
    withheld
}

/// Seals this process for good.
///
/// # Safety
/// It must be a fresh fork of a server that has called [`map_memory`] and [`prepare`].
pub(crate) unsafe fn close(terms: &Terms) {
    thread_record::hide_id();
    heap::allow(terms.limits.memory as usize);
    for [first, reserve] in [layout::SIMULATORS_HEAP, layout::SCENARIOS_HEAP] {
        // SAFETY: the server mapped the region and never touches its heaps.
        unsafe { Heap::create(first, None, reserve) };
    }
    Heap::SIMULATOR.select();
    // Another allocator would carry the server's past into attempts, and one node's memory into the next.
    if !Region::SIMULATOR.heap().contains(&(&raw const **std::hint::black_box(&Box::new(0u8))).addr()) {
        stop::die(
            "the build's `#[global_allocator]` is not the default one, jemalloc or mimalloc, and does not wrap one; declare it in your binary, not in tests or libraries",
        );
    }
    entry::start_scenario(0);
    traps::set(true);
    state::SEALED.set(true);
    // The seeds mix in a heap address, and the heap is the same in every attempt only until one is decoded.
    map_keys::initialise();
}

/// Where an attempt keeps the virtual time of its latest turn.
pub(crate) fn clock_address() -> usize {
    current::NOW.as_ptr().addr()
}

/// Gives the scenario's own code its entropy, and starts its process.
pub(crate) fn begin(seed: u64, terms: &Terms) {
    current::SEED.set(seed);
    entry::start_scenario(seed);
    current::ENTROPY.set(seed);
    map_keys::reset(current::random());
    if let Some(filter) = &terms.log_filter {
        logging::set_filter(filter);
    }
    libc_state::clear_errno();
    startup::run(&Setup::default());
}
