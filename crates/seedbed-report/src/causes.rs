//! Turns the ids in a stretch of the event log into links between its entries.

use seedbed_format::log::{Entry, What};
use std::collections::HashMap;

/// For each entry, the position in `entries` of the one that led to it, if that is among them.
///
/// What becomes of a datagram links to its send, and a copy to its original's. Anything else links
/// to the entry that activated its node. A link always points backwards, so chains end.
pub(crate) fn link(entries: &[Entry]) -> Vec<Option<usize>> {
    let (mut begun, mut handled) = (HashMap::new(), HashMap::new());
    let link_one = |(position, entry): (usize, &Entry)| {
        let link = match entry.what {
            What::Deliver(_) | What::Drop(..) | What::Delay(..) | What::Hold(_) | What::Heal => {
                begun.get(&entry.id)
            }
            What::Duplicate(_) => entry.cause.and_then(|cause| begun.get(&cause)),
            // The log gives a missed deadline the previous event as its cause, but that event did not cause it.
            What::CheckFailed(_) => entry
                .cause
                .and_then(|cause| handled.get(&cause))
                .filter(|&&at: &&usize| entries[at].time == entry.time),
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
