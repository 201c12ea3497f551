//! Turns the ids in a stretch of the event log into links between its entries.

use seedbed_format::NodeId;
use seedbed_format::log::{Entry, What};
use std::collections::HashMap;

/// For each entry, the position in `entries` of the one that led to it, if that is among them.
///
/// What becomes of a datagram links to its send, and a copy to its original's. Anything else links
/// to the entry that activated its node. A link always points backwards, so chains end.
/// `concerned` are the nodes that the failure names, if the log ends in one.
pub(crate) fn link(entries: &[Entry], concerned: &[NodeId]) -> Vec<Option<usize>> {
    let (mut begun, mut handled) = (HashMap::new(), HashMap::new());
    let link_one = |(position, entry): (usize, &Entry)| {
        let link = match entry.what {
            What::Deliver(_) | What::Drop(..) | What::Delay(..) | What::Hold(_) | What::Heal => {
                begun.get(&entry.id)
            }
            What::Duplicate(_) => entry.cause.and_then(|cause| begun.get(&cause)),
            What::CheckFailed(_) if entry.cause.is_none() => {
                return judged(&entries[..position], entry, concerned);
            }
            _ => entry.cause.and_then(|cause| handled.get(&cause)),
        }
        .copied();
        match entry.what {
            What::Send(..) | What::Duplicate(_) | What::Partition { .. } => begun.insert(entry.id, position),
            What::Deliver(_) | What::Timer(..) | What::Synced | What::Command(_) | What::Boot(_) => {
                handled.insert(entry.id, position)
            }
            _ => None,
        };
        link
    };
    entries.iter().enumerate().map(link_one).collect()
}

/// What a failed check was judging. The log does not say, but a check runs straight after each activation:
/// so it is the last thing that a concerned node did at that instant, and an event for preference.
/// A missed deadline has none.
fn judged(earlier: &[Entry], failed: &Entry, concerned: &[NodeId]) -> Option<usize> {
    let instant = earlier.partition_point(|entry| entry.time < failed.time)..earlier.len();
    let theirs = instant
        .filter(|&at| earlier[at].node.is_some_and(|node| concerned.is_empty() || concerned.contains(&node)));
    theirs.max_by_key(|&at| (matches!(earlier[at].what, What::Event(_)), at))
}
