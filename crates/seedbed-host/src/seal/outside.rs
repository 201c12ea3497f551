//! Running code during a node's turn, or the scenario's, without their noticing.

use super::current::ENTROPY;
use super::heap::Heap;
use super::map_keys;

/// Runs `code` on the simulator's heap, and then puts back the entropy and the map keys of whoever was
/// running. They see the same addresses, random bytes and map orders whether or not it ran.
///
/// What `code` allocates outlives a crash. The caller's statics and thread-locals stay in place.
pub(crate) fn outside<R>(code: impl FnOnce() -> R) -> R {
    outside_on(Heap::SIMULATOR, code)
}

/// [`outside`], with another heap.
pub(super) fn outside_on<R>(heap: Heap, code: impl FnOnce() -> R) -> R {
    let (entropy, keys) = (ENTROPY.get(), map_keys::get());
    let result = heap.during(code);
    ENTROPY.set(entropy);
    map_keys::set(keys);
    result
}
