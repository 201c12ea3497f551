//! The latest records of each peer, and the addresses in them. A `Stored` event gives neither.

use super::Member;
use super::state::History;
use super::versions::Version;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::PeerTag;
use std::net::SocketAddr;

impl History {
    /// Whether what `node` sends to this address gets to `peer`.
    #[inline]
    pub fn reaches(&self, node: NodeId, peer: NodeId, addr: SocketAddr) -> bool {
        self[peer].listens_at(addr) && self[node].can_reach(addr)
    }

    /// [`may_decline`](Self::may_decline), at any time since this one. The subnet may have been full until a place came free.
    pub fn may_have_declined(&self, node: NodeId, peer: PeerTag, seq: u64, since: VirtualTime) -> bool {
        let Member { profile, vacated_at, .. } = &self[node];
        self.may_decline(node, peer, seq)
            || (profile.defences.subnet_limit.is_some() && *vacated_at >= Some(since))
    }

    /// Whether the id is that of a node which is not ours, or was made up by one.
    pub fn is_foreign(&self, peer: PeerTag) -> bool {
        self.has_foreigners
            && self.owner(peer).is_none_or(|node| self.member(node).is_some_and(|it| !it.is_ours))
    }
}

impl Version {
    /// Whether `from` reaches `to` by it, whichever address it picks among those that it can use.
    pub fn leads(&self, from: &Member, to: &Member) -> bool {
        let mut usable = self.addresses().filter(|&addr| from.can_reach(addr)).peekable();
        usable.peek().is_some() && usable.all(|addr| to.listens_at(addr))
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::checks::CheckSet;
    use crate::discovery::fixture::*;
    use std::net::{Ipv6Addr, SocketAddr};

    const FAILED: &str = "a request to a live peer failed";

    fn v6(node: NodeId) -> SocketAddr {
        (Ipv6Addr::LOCALHOST, addr(node).port()).into()
    }

    /// Ada and bob have both families, cal only IPv4 and dee only IPv6. A request to this address fails.
    fn asked_in_vain(dual_stack: bool, from: NodeId, peer: NodeId, to: SocketAddr) -> Fixture {
        let mut fixture = Fixture::with(Check::UndisturbedRequestSucceeds, Profile { dual_stack, ..PROFILE });
        fixture.add_address(ADA, v6(ADA)).add_address(BOB, v6(BOB));
        fixture.crash(DEE, false).boot_at(DEE, v6(DEE)).publish(DEE, 2, "moved").wait(secs(1));
        let (request, origin, peer) = (RequestId(1), Origin::Liveness, tag(peer));
        fixture.emit(
            from,
            Event::RequestStarted { request, origin, peer, to, query: Query::Ping, wire_id: None },
        );
        fixture.emit(from, Event::RequestEnded { request, reply: Reply::Missing });
        fixture
    }

    #[test]
    fn a_request_must_succeed_in_just_the_families_that_both_nodes_use() {
        asked_in_vain(true, ADA, BOB, v6(BOB)).fails(FAILED);
        asked_in_vain(true, DEE, BOB, v6(BOB)).fails(FAILED);
        asked_in_vain(true, ADA, DEE, v6(DEE)).fails(FAILED);
        asked_in_vain(false, CAL, BOB, addr(BOB)).fails(FAILED);
        asked_in_vain(false, ADA, BOB, v6(BOB)).undecided();
        asked_in_vain(true, CAL, DEE, v6(DEE)).undecided();
        asked_in_vain(true, DEE, CAL, addr(CAL)).undecided();
    }

    #[test]
    fn a_node_that_is_not_ours_is_not_judged_and_ours_must_still_end_its_requests() {
        let mut fixture = Fixture::watched_by(CheckSet::ALL, PROFILE);
        let asked = fixture.disown(BOB).wait(secs(1)).ask(ADA, BOB);
        fixture.publish(BOB, 0, "older").send(BOB, ADA, kind::Pong, vec![0; 2000]);
        fixture.end(asked, Reply::Missing).holds();
        fixture.ask(ADA, BOB);
        fixture.wait(2 * REQUEST_DEADLINE).fails("a request outlived its deadline");
    }
}
