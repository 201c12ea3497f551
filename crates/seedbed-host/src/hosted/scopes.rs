//! Which threads belong to a `thread::scope`.
//!
//! The standard library only counts them. But the closure with which it starts one holds an `Arc` for the thread's result,
//! and that holds an `Arc` of the scope's count and of its owner's handle.

use crate::seal::memory::heap::block_at;
use crate::seal::traps::probe::read;

/// The capacity of the block that has that `Arc`: two counts of references, the handle, the count of threads and a flag.
const SCOPE_SIZE: u64 = 40;

/// The words of the block at this address, if there is one.
fn words(address: u64) -> impl Iterator<Item = u64> {
    block_at(address).into_iter().flat_map(|block| block.step_by(8)).map(read)
}

/// The scopes that a thread keeps open, if it is being started with this argument.
pub(super) fn kept_by(argument: u64) -> Vec<u64> {
    let is_scope = |&at: &u64| {
        block_at(at).is_some_and(|block| block.end - at == SCOPE_SIZE)
            && matches!(read::<[u64; 4]>(at), [strong @ (2..), 1, one, other] if [one, other].contains(&(strong - 1)))
    };
    let is_shared_with_handle = |&at: &u64| block_at(at).is_some() && read::<[u64; 2]>(at) == [2, 1];
    words(argument)
        .take(3)
        .flat_map(words)
        .filter(is_shared_with_handle)
        .flat_map(words)
        .filter(is_scope)
        .collect()
}

/// Whether the scope's owner is the thread that parks on this futex.
pub(super) fn wakes(scope: u64, futex: u64) -> bool {
    words(scope).filter_map(block_at).any(|handle| handle.contains(&futex))
}
