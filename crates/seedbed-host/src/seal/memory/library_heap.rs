//! Counting what shared libraries allocate for a node.
//!
//! They use the C library's heap, since what they ask for differs between releases and would move the node's addresses.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int};
use std::mem;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::heap::Heap;
use super::private::with_running;
use super::{libraries, stack_margin};
use crate::seal::libc::interpose::resolve;

/// The blocks that a boot has there.
#[derive(Default)]
pub(super) struct LibraryBlocks {
    /// The size of each by its address, and whether the C library itself asked for it.
    all: BTreeMap<usize, (usize, bool)>,
    /// The bytes of those that other libraries asked for, and of the C library's.
    pub(super) bytes: [usize; 2],
}

/// Notes that a block has gone, and says who asked for it if it was the running node's.
pub(super) fn forget(block: *mut u8) -> Option<bool> {
    let is_of_libc = with_running(|running| {
        let LibraryBlocks { all, bytes } = &mut *running.library_blocks.try_borrow_mut().ok()?;
        let (size, is_of_libc) = Heap::SIMULATOR.during(|| all.remove(&block.addr()))?;
        bytes[usize::from(is_of_libc)] -= size;
        Some(is_of_libc)
    });
    stack_margin::close_for_node();
    is_of_libc?
}

/// Notes a new block, if it is the running node's own code that has caused it.
pub(super) fn note(block: *mut u8, size: usize, is_of_libc: bool) -> *mut u8 {
    with_running(|running| {
        if !block.is_null() && Heap::current() == Some(running.heap) {
            forget(block);
            let LibraryBlocks { all, bytes } = &mut *running.library_blocks.borrow_mut();
            Heap::SIMULATOR.during(|| all.insert(block.addr(), (size, is_of_libc)));
            bytes[usize::from(is_of_libc)] += size;
        }
    });
    stack_margin::close_for_node();
    block
}

/// The bytes that the running node has there.
pub(super) fn bytes() -> usize {
    with_running(|running| running.library_blocks.borrow().bytes.iter().sum()).unwrap_or(0)
}

/// Defines a function that stands in for each of the allocator's. It makes the real call, and evaluates a block and its size.
macro_rules! stand_ins {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ident: $output:ty => $noted:expr;)*) => {
        /// The stand-in for the function of this name.
        fn stand_in(name: &CStr, is_libc: bool) -> Option<usize> {
            $(if name.to_bytes() == stringify!($name).as_bytes() {
                #[unsafe(link_section = "seedbed_state")]
                static REAL: AtomicUsize = AtomicUsize::new(0);
                unsafe extern "C" fn $name<const IS_LIBC: bool>($($argument: $type),*) -> $output {
                    // SAFETY: the caller keeps the real function's contract.
                    unsafe {
                        let real = mem::transmute::<usize, unsafe extern "C" fn($($type),*) -> $output>(REAL.load(Relaxed));
                        let $result = real($($argument),*);
                        let (block, size) = $noted;
                        note(block, size, IS_LIBC);
                        $result
                    }
                }
                resolve(&REAL, concat!(stringify!($name), "\0"));
                return Some(if is_libc { $name::<true> as *const () } else { $name::<false> as *const () }.addr());
            })*
            None
        }
    };
}

stand_ins! {
    malloc(size: usize) -> block: *mut u8 => (block, size);
    calloc(count: usize, each: usize) -> block: *mut u8 => (block, count.saturating_mul(each));
    aligned_alloc(alignment: usize, size: usize) -> block: *mut u8 => (block, size);
    memalign(alignment: usize, size: usize) -> block: *mut u8 => (block, size);
    valloc(size: usize) -> block: *mut u8 => (block, size);
    posix_memalign(place: *mut *mut u8, alignment: usize, size: usize) -> error: c_int =>
        (if error == 0 { *place } else { std::ptr::null_mut() }, size);
}

/// Has every library call those. They free and resize through the executable anyway.
///
/// # Safety
/// No other thread may be running.
pub(crate) unsafe fn watch() {
    // SAFETY: the caller's promise, and each stand-in calls the real function.
    unsafe { libraries::redirect(stand_in) };
}
