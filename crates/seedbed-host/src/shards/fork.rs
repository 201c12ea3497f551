//! Moving an attempt's nodes into shards.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::Relaxed;

use seedbed_machine::LocalNodes;
use seedbed_machine::boot::BootHost;
use seedbed_machine::nodes::Nodes;
use syscalls::{Sysno, syscall};

use super::link;
use super::remote_nodes::{RemoteNodes, Shard};
use super::shard::ShardProcess;
use crate::seal::board::{Surprise, board, miss};
use crate::seal::memory::heap::{self, Heap};
use crate::seal::memory::{layout, shared_statics};
use crate::seal::role::{ROLE, Role};
use crate::seal::state::unsealed;
use crate::seal::{stop, traps};
use crate::{notebook, sharing};

/// Forks `shards` processes, and divides the first `count` nodes among them. Later nodes stay with the world.
///
/// Each gets a range of them, since neighbours share huge pages.
pub(crate) fn fork(nodes: &mut Box<dyn Nodes>, count: u32, shards: u16, host: &mut dyn BootHost) {
    board().has_begun_to_fork.store(true, Relaxed);
    let pairs = Result::<Vec<_>, _>::from_iter((0..shards).map(|_| link::pair()));
    // A machine that has no memory to share only makes the attempt slower.
    let (Ok(pairs), Ok(()), Ok(())) = (pairs, notebook::watch_users(), sharing::between_shards::begin())
    else {
        return;
    };
    let mut local = std::mem::replace(nodes, Box::new(LocalNodes::default()));
    let summaries = Vec::from_iter((0..count).map(|node| local.summary(seedbed_format::NodeId(node))));
    board().note_counted(heap::most_counted());
    let (allowance, world) = (heap::mark_allowance(), unsealed(std::process::id));
    let bound = |number: u32| count * number / u32::from(shards);
    let mut forked = Vec::new();
    shared_statics::watch();
    ROLE.set(Role::World);
    for (number, (near, far)) in (0..).zip(pairs) {
        let (own, record) = (bound(number)..bound(number + 1), board().add_shard());
        // SAFETY: the process has one thread. The C library's `fork` would run the handlers that nodes have registered.
        match unsealed(|| unsafe { syscall!(Sysno::fork) }) {
            Ok(0) => {
                ROLE.set(Role::Shard);
                // One process could use them only once, so the sum of the memory would be too low.
                Heap::SIMULATOR.forget_free_blocks();
                unsealed(|| (stop::end_with(world), traps::set(true)));
                // SAFETY: it is asked only about its own nodes.
                unsafe { layout::discard_nodes(count, own.clone()) };
                let note_memory =
                    &|| record.memory.store((allowance - heap::least_allowance()) as u64, Relaxed);
                _ = catch_unwind(AssertUnwindSafe(|| {
                    ShardProcess::new(far, &mut *local, host, own, note_memory).serve()
                }));
                miss(Surprise::Ended)
            }
            Ok(pid) => {
                record.pid.store(pid as _, Relaxed);
                forked.push(Shard { link: near, pid: pid as _, nodes: own });
            }
            Err(_) => miss(Surprise::Ended),
        }
    }
    // SAFETY: `RemoteNodes` passes on whatever is meant for those nodes, and is never dropped.
    unsafe { layout::discard_nodes(count, 0..0) };
    *nodes = Box::new(RemoteNodes::new(local, forked, summaries));
}
