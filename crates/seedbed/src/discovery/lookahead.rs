//! Takes the next few arrivals through the [stages](Stage) of prefetching.

use super::history::{Role, Stage, Upcoming};
use super::judge::Judge;
use seedbed_node::Label;
use seedbed_node::discovery::kind;
use seedbed_sim::View;

/// With fewer nodes, what is known of them stays in the processor's cache.
const NODES_MIN: usize = 32;

/// Takes each of the next arrivals one stage further. Where events are sparse, none is known ahead.
pub(super) fn prefetch_arrivals(judge: &Judge, view: View<'_>) {
    if view.declared() < NODES_MIN {
        return;
    }
    let mut arrivals = view.upcoming_arrivals();
    let mut sooner = None;
    let mut next = |stage| {
        let datagram = arrivals.next()?;
        let ends = (datagram.from, datagram.to);
        // A part that directly follows another needs nothing more, unless it is the last.
        if sooner.replace(ends) == Some(ends) && datagram.label.part < datagram.label.parts {
            return None;
        }
        Some(Upcoming { from: datagram.from, to: datagram.to?, role: role(&datagram.label), stage })
    };
    // Each stage has a call of its own, so that it gets code of its own.
    if let Some(upcoming) = next(Stage::Details) {
        judge.prefetch(upcoming);
    }
    if let Some(upcoming) = next(Stage::Items) {
        judge.prefetch(upcoming);
    }
    if let Some(upcoming) = next(Stage::Lists) {
        judge.prefetch(upcoming);
    }
    if let Some(upcoming) = next(Stage::Rows) {
        judge.prefetch(upcoming);
    }
}

fn role(label: &Label) -> Role {
    match label.kind {
        _ if label.part < label.parts => Role::Part,
        kind::Nodes | kind::Pong | kind::TalkReply => Role::Reply,
        kind::Opener => Role::Opener,
        kind::Challenge => Role::Challenge,
        kind::Handshake => Role::Handshake,
        _ => Role::Request,
    }
}
