//! What a process would have to itself: statics, thread-locals, a heap and mappings.
//!
//! Invariant: [`RUNNING`] points into a [`PrivateMemory`] only during that memory's [`enter`](PrivateMemory::enter).

use std::arch::asm;
use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::ptr::NonNull;

use seedbed_format::NodeId;

use super::heap::{self, Heap};
use super::layout::{AddressSpace, PAGE, Region};
use super::library_heap::LibraryBlocks;
use super::mappings::Mappings;
use super::statics::{self, Image};
use crate::seal::outside::outside_on;
use crate::seal::state::{seal_state, unsealed};
use crate::seal::stop;

/// What a thread's stack counts for in the attempt's memory limit. It is about what an idle thread touches.
const STACK_CHARGE: usize = 32 << 10;

seal_state! {
    static RUNNING: Cell<Option<NonNull<Allocations>>> = Cell::new(None);
}

/// The memory of one boot of one node. Dropping it is a crash: nothing in it is dropped.
pub(crate) struct PrivateMemory {
    allocations: Allocations,
    image: Image,
    float_mode: FloatMode,
}

/// All of a boot's memory but its statics.
pub(super) struct Allocations {
    space: AddressSpace,
    pub(super) heap: Heap,
    pub(super) library_blocks: RefCell<LibraryBlocks>,
    /// For code of the node's that must not move the node's addresses. It is made when first needed.
    side_heap: OnceCell<Heap>,
    pub(super) mappings: RefCell<Mappings>,
    /// Whether the node may have changed the access to a page of its heap, as crates that guard secrets do.
    pub(super) has_protected: Cell<bool>,
}

impl PrivateMemory {
    /// Fresh memory for a boot of `node`, at addresses chosen by `key`. Its last boot's must have been dropped.
    pub(crate) fn new(node: NodeId, key: u64) -> Self {
        let space = AddressSpace::new(node, key);
        if let Err(error) = space.map() {
            stop::die(&format!("cannot reserve memory for node {}: {error}", node.0));
        }
        let [rest_of_heap, _, mappings] = space.parts();
        // SAFETY: the last boot left the first chunk and stripes zero, and the rest is mapped until `self` is dropped.
        let heap = unsafe { Heap::create(space.first_chunk(), Some(space.stripes()), rest_of_heap) };
        let (side_heap, mappings) =
            (Default::default(), RefCell::new(Mappings::new(mappings, space.file_room())));
        Self {
            allocations: Allocations {
                space,
                heap,
                library_blocks: Default::default(),
                side_heap,
                mappings,
                has_protected: false.into(),
            },
            image: Image::default(),
            float_mode: FloatMode::DEFAULT,
        }
    }

    /// The bytes that the node has allocated or mapped, and not yet given back. What the C library holds for it is left out,
    /// since its caches are paid for by whichever node comes first.
    pub(crate) fn live_bytes(&self) -> usize {
        let Allocations { heap, mappings, library_blocks, .. } = &self.allocations;
        heap.live() + mappings.borrow().bytes() + library_blocks.borrow().bytes[0]
    }

    /// Prefetches what every turn reads: the statics, and the heap's count of live bytes.
    pub(crate) fn prefetch(&self) {
        self.image.prefetch();
        self.allocations.heap.prefetch();
    }

    /// Prefetches the first small blocks that a turn would allocate. Call it some time after [`prefetch`](Self::prefetch).
    pub(crate) fn prefetch_free_blocks(&self) {
        self.allocations.heap.prefetch_free_blocks();
    }

    /// Where each of the node's turns starts on the stack.
    pub(crate) fn stack_top(&self) -> usize {
        self.allocations.space.stack_top(Region::NODES)
    }

    /// Runs `code` with this memory's statics, thread-locals and heap.
    ///
    /// # Safety
    /// Calls must not nest. Nothing that `code` allocates or finds in a static may be used outside calls to this
    /// method on this memory, and `code` may use no reference into a static that was taken outside them.
    #[inline]
    pub(crate) unsafe fn enter(&mut self, code: impl FnOnce()) {
        // SAFETY: calls do not nest, so the simulator's statics are live.
        unsafe { statics::enter(&self.image) };
        RUNNING.set(Some(NonNull::from(&self.allocations)));
        let simulator_mode = self.float_mode.install();
        self.allocations.heap.during(code);
        self.float_mode = simulator_mode.install();
        RUNNING.set(None);
        // SAFETY: the caller's promise.
        unsafe { statics::leave(&mut self.image) };
    }
}

impl Drop for PrivateMemory {
    fn drop(&mut self) {
        let Allocations { space, heap, side_heap, mappings, has_protected, .. } = &mut self.allocations;
        if has_protected.get() {
            space.unprotect();
        }
        let on_side = side_heap.get().map_or(0, |heap| heap.charged());
        heap::refund(heap.charged() + on_side + mappings.get_mut().bytes());
        let [rest_of_heap, side, _] = space.parts();
        let on_side = side.start..side_heap.get().map_or(side.start, |heap| heap.unused_start());
        // The reserve starts with room for a header.
        let end = Some(heap.reserve().start).filter(|end| end - rest_of_heap.start > size_of::<usize>());
        let used = [rest_of_heap.start..end.unwrap_or(0), on_side];
        let has_stacks = heap.reserve().end != rest_of_heap.end;
        // SAFETY: by the contract of `enter`, nothing outside refers to the memory.
        unsafe {
            heap.clear_stripes();
            super::mapped_files::release(mappings.get_mut());
            space.release((!has_stacks).then_some(&used));
        }
    }
}

/// Lends out the allocations of the node that is running, if one is.
pub(super) fn with_running<R>(code: impl FnOnce(&Allocations) -> R) -> Option<R> {
    // SAFETY: see the module's invariant.
    RUNNING.get().map(|allocations| code(unsafe { allocations.as_ref() }))
}

/// Runs code as [`outside`](crate::seal::outside::outside) does, except that what it allocates goes with the crash of the
/// running node, if there is one.
pub(crate) fn on_side_heap<R>(code: impl FnOnce() -> R) -> R {
    let side_heap = with_running(|running| {
        // SAFETY: nothing else uses that part, and it stays mapped as long as the heap.
        *running
            .side_heap
            .get_or_init(|| unsafe { Heap::create(running.space.parts()[1].clone(), None, 0..0) })
    });
    outside_on(side_heap.unwrap_or(Heap::SIMULATOR), code)
}

/// Where the running node's frames begin on the stack of [`Region::RUNTIMES`].
pub(crate) fn runtime_stack_top() -> usize {
    with_running(|running| running.space.stack_top(Region::RUNTIMES)).expect("a node is running")
}

/// A stack of `size` bytes for a thread of whoever is running, above its margin and a page that stops an overflow. It lasts until
/// the crash. Like a real stack, it costs nothing until it is touched.
pub(crate) fn reserve_stack(size: usize) -> Range<usize> {
    const CLOSED: usize = PAGE + super::stack_margin::SIZE;
    let heap = with_running(|running| running.heap).unwrap_or(Heap::SCENARIO);
    let room = heap.reserve_pages(size.saturating_add(CLOSED), STACK_CHARGE);
    // SAFETY: the pages are unused.
    if unsealed(|| unsafe { libc::mprotect(room.start as _, CLOSED, libc::PROT_NONE) }) != 0 {
        stop::die(
            "the nodes have more threads than this machine's `vm.max_map_count` allows, at two mappings each",
        );
    }
    room.start + CLOSED..room.end
}

/// The registers through which C code can change how floating-point results are rounded. They also hold the flags of exceptions.
#[derive(Clone, Copy)]
pub(crate) struct FloatMode {
    mxcsr: u32,
    x87_control: u16,
    /// The low byte of the status word.
    x87_flags: u8,
}

impl FloatMode {
    /// The mode of a new process.
    const DEFAULT: Self = Self { mxcsr: 0x1f80, x87_control: 0x37f, x87_flags: 0 };

    /// The mode of the code that a signal interrupted.
    pub(crate) fn of(saved: &libc::_libc_fpstate) -> Self {
        Self { mxcsr: saved.mxcsr, x87_control: saved.cwd, x87_flags: saved.swd as u8 }
    }

    /// The mode that is in force.
    pub(crate) fn current() -> Self {
        let current = Self::DEFAULT.install();
        current.install();
        current
    }

    /// Puts this mode in force, and returns the one that it replaces.
    pub(crate) fn install(self) -> Self {
        let mut before = Self::DEFAULT;
        // SAFETY: the places are valid, and each mode is in force only for the code that chose it.
        unsafe {
            asm!("stmxcsr [{}]", "fnstcw [{}]", in(reg) &raw mut before.mxcsr, in(reg) &raw mut before.x87_control);
            let status: u16;
            asm!("fnstsw ax", out("ax") status);
            before.x87_flags = status as u8;
            if before.mxcsr != self.mxcsr {
                asm!("ldmxcsr [{}]", in(reg) &self.mxcsr);
            }
            if (before.x87_control, before.x87_flags) != (self.x87_control, self.x87_flags) {
                let mut environment = [0u32; 7];
                asm!("fnstenv [{}]", in(reg) &raw mut environment);
                environment[0] = self.x87_control.into();
                environment[1] = environment[1] & !0xff | u32::from(self.x87_flags);
                asm!("fldenv [{}]", in(reg) &environment);
            }
        }
        before
    }
}
