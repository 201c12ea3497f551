//! What a process would have to itself: statics, thread-locals and a heap.

use seedbed_format::NodeId;

use super::heap::{self, Heap};
use super::layout::{NURSERY, Region};
use super::statics::{self, Image};
use super::{moment, startup, stop};

/// The memory of one boot of one node. Dropping it is a crash: nothing in it is dropped.
pub(crate) struct PrivateMemory {
    region: Region,
    heap: Heap,
    image: Image,
}

impl PrivateMemory {
    /// Fresh memory for the node being activated, whose last boot's must have been dropped.
    pub(crate) fn new() -> Self {
        let (NodeId(node), _) =
            moment::NODE.get().expect("private memory needs a `#[seedbed::test]` to run in");
        let region = Region::private(NodeId(node));
        if let Err(error) = region.map() {
            stop::die(&format!("cannot reserve memory for node {node}: {error}"));
        }
        // SAFETY: the last boot left the nursery zero, and the region stays mapped until `self` is dropped.
        let heap = unsafe { Heap::create(Region::nursery(NodeId(node)), region.heap()) };
        let mut memory = Self { region, heap, image: Image::default() };
        // SAFETY: what the constructors make stays in the node's memory.
        unsafe { memory.enter(startup::run) };
        memory
    }

    /// The address of the first [`NURSERY`] bytes of the heap. They are mapped for good.
    #[inline]
    pub(crate) fn nursery(&self) -> usize {
        self.heap.start()
    }

    /// Starts bringing into the cache what [`enter`](Self::enter) needs.
    #[inline]
    pub(crate) fn prefetch(&self) {
        self.image.prefetch();
    }

    /// Runs `code` with this memory's statics, thread-locals and heap.
    ///
    /// # Safety
    /// Nothing that `code` allocates or finds in a static may be used outside calls to this method
    /// on this memory, and `code` may use no reference into a static that was taken outside them.
    #[inline]
    pub(crate) unsafe fn enter<R>(&mut self, code: impl FnOnce() -> R) -> R {
        // SAFETY: activations do not nest, so the simulator's statics are live.
        unsafe { statics::enter(&self.image) };
        let result = self.heap.during(code);
        // SAFETY: the caller's promise.
        unsafe { statics::leave(&mut self.image) };
        result
    }
}

impl Drop for PrivateMemory {
    fn drop(&mut self) {
        heap::refund(self.heap.charged());
        // SAFETY: by the contract of `enter`, nothing outside refers to the heap.
        unsafe {
            (self.nursery() as *mut u8).write_bytes(0, NURSERY);
            self.region.unmap();
        }
    }
}
