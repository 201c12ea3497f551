//! The C library's record of a thread, and the thread-locals that lie below it.
//!
//! Code finds both through the `fs` register, so a thread is selected by writing that register. Swapping the bytes of
//! thread-locals would not do, since channels tell threads apart by a thread-local's address. A node's main thread uses
//! the record of the one real thread, which is called *home*. Every other gets a copy at the top of its stack:
//!
//! ```text
//! stack … | LIBRARIES_ROOM | the executable's thread-locals | RECORD_ROOM |
//!                                                           ^ fs
//! ```
//!
//! Releases of the C library differ in how much they keep here. The two rooms have fixed sizes, so that no address does.
//!
//! Invariant: a record other than home is selected only while its thread runs.

use std::arch::asm;
use std::cell::OnceCell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::{mem, ptr, slice};

use crate::seal::libc::interpose::interpose;
use crate::seal::state::{seal_state, unsealed};
use crate::seal::stop;

const RECORD_ROOM: usize = 4096;
const LIBRARIES_ROOM: usize = 4096;
/// The C library aligns a record at least this well.
const ALIGNMENT_MIN: usize = 64;
/// Locks note their owner by the id in its record. In an attempt, home has this one. Linux's are all below it.
const FIRST_LOCK_ID: u32 = 1 << 22;
/// From the link in a `pthread_mutex_t` to its futex, which the x86-64 ABI fixes.
const LINK_TO_FUTEX: isize = -32;
/// What C code puts beside a buffer on its stack. The library would draw one for each process.
const FRAME_GUARD: u64 = 0x9e37_79b9_7f4a_7c00;
/// The bit of `AT_HWCAP2` by which Linux lets programs write `fs` themselves, and the call that does it otherwise.
const HWCAP2_FSGSBASE: u64 = 2;
const ARCH_SET_FS: usize = 0x1002;

/// What the server has learnt about home.
struct Home {
    address: usize,
    size: usize,
    /// Where the record holds the thread's id.
    id_offset: usize,
    /// Where it holds the list of the robust mutexes that the thread has locked: a pointer to the last, and one to the first.
    robust_offset: usize,
    alignment: usize,
    /// How far below the record the executable's thread-locals begin, and how far those of the libraries do.
    own_depth: usize,
    libraries_depth: usize,
    /// The executable's thread-locals, and then those of each library but the C library.
    blocks: Vec<Block>,
    can_write_fs: bool,
}

seal_state! {
    static HOME: OnceCell<Home> = OnceCell::new();
}

fn home() -> &'static Home {
    HOME.get().expect("the server has prepared for threads")
}

/// The calling thread's thread-locals of the executable or of one library.
#[derive(Clone, Copy)]
struct Block {
    /// Where its owner is loaded.
    base: usize,
    start: usize,
    size: usize,
    alignment: usize,
    /// What its first bytes start as. The rest start as zero.
    initial: &'static [u8],
}

impl Block {
    fn addresses(&self) -> Range<usize> {
        self.start..self.start + self.size
    }
}

/// Asks the loader for every block. The executable's comes first.
fn thread_local_blocks() -> Vec<Block> {
    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, blocks: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it keeps mapped, and passes on the list.
        unsafe {
            let (object, blocks) = (&*object, &mut *blocks.cast::<Vec<Block>>());
            let headers = slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into());
            blocks.extend(headers.iter().filter(|header| header.p_type == libc::PT_TLS).map(|header| {
                Block {
                    base: object.dlpi_addr as usize,
                    start: object.dlpi_tls_data.addr(),
                    size: header.p_memsz as usize,
                    alignment: header.p_align as usize,
                    initial: slice::from_raw_parts(
                        (object.dlpi_addr + header.p_vaddr) as _,
                        header.p_filesz as usize,
                    ),
                }
            }));
        }
        0
    }
    let mut blocks = Vec::new();
    // SAFETY: `add` treats the pointer as what it is.
    unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut blocks).cast()) };
    blocks
}

/// Makes the calling thread home. The C library must have started it, so that its record ends where its stack does.
pub(crate) fn prepare() {
    let Record(address) = Record::selected();
    // SAFETY: the ABI puts the guard there. No frame that has a copy of the old one will return.
    unsafe { asm!("mov fs:0x28, {}", in(reg) FRAME_GUARD, options(nostack, preserves_flags)) };
    let (mut stack, mut stack_size) = (ptr::null_mut(), 0);
    // SAFETY: the attributes are initialised before they are read, and the record lies within the stack.
    let (words, id, features) = unsafe {
        let mut attributes = mem::zeroed();
        libc::pthread_getattr_np(libc::pthread_self(), &mut attributes);
        libc::pthread_attr_getstack(&attributes, &mut stack, &mut stack_size);
        libc::pthread_attr_destroy(&mut attributes);
        let words = slice::from_raw_parts(address as *const i32, (stack.addr() + stack_size - address) / 4);
        (words, libc::gettid(), libc::getauxval(libc::AT_HWCAP2))
    };
    // The record begins with a header that the x86-64 ABI fixes. It holds random guards, which could look like the id.
    const HEADER_WORDS: usize = 16;
    let id_index = (HEADER_WORDS..words.len()).find(|&index| words[index] == id);
    // An empty list points to its own head, and the way from a mutex's link to its futex follows.
    let is_robust_list = |&offset: &usize| {
        let word = |at: usize| (words[at / 4] as u32 as usize) | (words[at / 4 + 1] as usize) << 32;
        [word(offset), word(offset + 8), word(offset + 16)]
            == [address + offset + 8, address + offset + 8, LINK_TO_FUTEX.cast_unsigned()]
    };
    let robust_offset = (0..size_of_val(words) - 24).step_by(8).find(is_robust_list);
    let mut blocks = thread_local_blocks();
    blocks.retain(|block| (stack.addr()..address).contains(&block.start));
    let [own, ..] = blocks[..] else { unreachable!("the standard library has thread-locals") };
    let lowest = blocks.iter().map(|block| block.start).fold(own.start, usize::min);
    // The C library sets up its own when it starts a thread, so a new thread gets home's.
    // SAFETY: no preconditions.
    blocks.retain(|block| !block.addresses().contains(&unsafe { libc::__errno_location() }.addr()));
    _ = HOME.set(Home {
        address,
        size: size_of_val(words),
        id_offset: 4 * id_index.expect("the C library keeps a thread's id in its record"),
        robust_offset: robust_offset.expect("the C library keeps a thread's robust mutexes in its record"),
        alignment: own.alignment.max(ALIGNMENT_MIN),
        own_depth: address - own.start,
        libraries_depth: address - lowest,
        blocks,
        can_write_fs: features & HWCAP2_FSGSBASE != 0,
    });
}

/// The addresses of home's list of robust mutexes, of which each boot needs its own.
pub(crate) fn robust_list() -> Range<usize> {
    let start = home().address + home().robust_offset;
    start..start + 2 * size_of::<usize>()
}

/// The addresses of home's thread-locals of shared libraries other than the C library. Each boot needs its own.
/// A library that replaces `malloc` is left out, since its caches must agree with its heap, which all boots share.
pub(crate) fn libraries_thread_locals() -> impl Iterator<Item = Range<usize>> {
    let allocator = allocators_base();
    home().blocks[1..].iter().filter(move |block| block.base != allocator).map(Block::addresses)
}

/// Where the library is loaded whose `malloc` the other libraries call.
pub(super) fn allocators_base() -> usize {
    // SAFETY: zero is a valid description, and the name is a C string.
    unsafe {
        let mut found: libc::Dl_info = mem::zeroed();
        libc::dladdr(libc::dlsym(libc::RTLD_NEXT, c"malloc".as_ptr()), &mut found);
        found.dli_fbase.addr()
    }
}

interpose! {
    // A shared library asks this where a thread-local is. The loader's table is home's, to which every record points.
    fn __tls_get_addr(index: *const c_void) -> usize {
        Record::selected().own_copy_of(unsealed(|| __tls_get_addr(index)))
    }
}

/// Takes the real thread's id out of its record, from where it would reach a node.
pub(crate) fn hide_id() {
    // SAFETY: the id is there, and this is the only thread.
    unsafe { *((home().address + home().id_offset) as *mut u32) = FIRST_LOCK_ID };
}

/// The address of a thread's record, which is also its `pthread_t`.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Record(usize);

impl Record {
    /// The record of the real thread, and of every node's main thread.
    pub(crate) fn home() -> Self {
        Self(home().address)
    }

    /// How much of a thread's stack its record and thread-locals take.
    pub(crate) fn room() -> usize {
        RECORD_ROOM + home().own_depth + LIBRARIES_ROOM
    }

    pub(crate) fn address(self) -> usize {
        self.0
    }

    /// The record of the code that is running.
    #[inline]
    pub(crate) fn selected() -> Self {
        let address;
        // SAFETY: the ABI makes a record's first word its address.
        unsafe { asm!("mov {}, fs:0", out(reg) address, options(nostack, readonly, preserves_flags)) };
        Self(address)
    }

    /// Where this thread keeps the thread-local that home has at `address`. Any other address stays as it is.
    #[inline]
    pub(crate) fn own_copy_of(self, address: usize) -> usize {
        let home = home();
        let depth = home.address.wrapping_sub(address);
        if depth <= home.libraries_depth { self.0 - depth } else { address }
    }

    /// Makes a new thread's record and thread-locals below `end`. Returns the record, and where the stack can begin.
    /// `number` must differ from those of the node's other threads.
    ///
    /// # Safety
    /// There must be room for both below `end`, which nothing else uses.
    pub(crate) unsafe fn create(end: usize, number: u32) -> (Self, usize) {
        let &Home {
            address: old, size, id_offset, alignment, own_depth, libraries_depth, ref blocks, ..
        } = home();
        if size > RECORD_ROOM || libraries_depth - own_depth > LIBRARIES_ROOM {
            stop::die(
                "a node cannot start a thread: the build's shared libraries have over 4 KiB of thread-locals",
            );
        }
        let new = (end - RECORD_ROOM) / alignment * alignment;
        // SAFETY: the caller's promise. Home is not running, or is running this code.
        unsafe {
            let copy = (new - libraries_depth) as *mut u8;
            copy.copy_from_nonoverlapping((old - libraries_depth) as _, libraries_depth + size);
            for &Block { start, size, initial, .. } in blocks {
                let own = (new - (old - start)) as *mut u8;
                own.write_bytes(0, size);
                own.copy_from_nonoverlapping(initial.as_ptr(), initial.len());
            }
            // A record points to itself and into itself, in places that differ between releases.
            for word in slice::from_raw_parts_mut(new as *mut usize, size / size_of::<usize>()) {
                if (old..old + size).contains(word) {
                    *word = *word - old + new;
                }
            }
            *((new + id_offset) as *mut u32) = FIRST_LOCK_ID + number;
            let list = new + home().robust_offset;
            *(list as *mut [usize; 2]) = [list + size_of::<usize>(); 2];
        }
        (Self(new), (new - own_depth - LIBRARIES_ROOM) / 16 * 16)
    }

    /// Marks the robust mutexes that the thread holds as Linux does when it ends, and wakes a waiter of each.
    ///
    /// # Safety
    /// It must be the running thread's record.
    pub(crate) unsafe fn abandon_robust_mutexes(self) {
        let head = self.0 + home().robust_offset + size_of::<usize>();
        // SAFETY: the C library has linked the mutexes, which stay in place while they are locked.
        unsafe {
            let next = |link: usize| *(link as *const usize) & !1;
            let mut link = next(head);
            while link != head {
                let futex = link.wrapping_add_signed(LINK_TO_FUTEX) as *mut u32;
                link = next(link);
                *futex = *futex & libc::FUTEX_WAITERS | libc::FUTEX_OWNER_DIED;
                libc::syscall(libc::SYS_futex, futex, libc::FUTEX_WAKE, 1);
            }
        }
    }

    /// Makes this the record of the code that runs next.
    ///
    /// # Safety
    /// See the module's invariant. The caller must not use a thread-local that it found before.
    pub(crate) unsafe fn select(self) {
        // SAFETY: the caller's promise.
        unsafe {
            if home().can_write_fs {
                asm!("wrfsbase {}", in(reg) self.0, options(nostack, preserves_flags));
            } else {
                _ = unsealed(|| syscalls::syscall2(syscalls::Sysno::arch_prctl, ARCH_SET_FS, self.0));
            }
        }
    }
}
