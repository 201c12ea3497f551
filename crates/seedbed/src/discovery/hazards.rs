//! What forgeries, NAT and reused addresses excuse.
//!
//! The checks take a datagram to come from the node that sent it, and to be meant for the node that it reaches. This
//! keeps from them the datagrams for which that is not so.

use super::history::{Arrival, History, OfNode, OfPair};
use super::judge::Judge;
use super::observation::{Observation, canonical};
use rustc_hash::{FxHashMap, FxHashSet};
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Event, kind};
use seedbed_sim::{
    Datagram, EventId, Families, Happening, Impairment, Loss, MachineChange, NodeId, Seen, View,
};
use std::net::{IpAddr, SocketAddr};

#[derive(Default)]
pub(super) struct Hazards {
    /// The forged datagrams in flight, each with the third node that it involves.
    forged: FxHashMap<EventId, Option<NodeId>>,
    /// When each node last received one.
    deceived_at: FxHashMap<NodeId, VirtualTime>,
    /// When each node that may lag last received one from each address, on its unpaused clock.
    deceived_from: FxHashMap<(NodeId, SocketAddr), VirtualTime>,
    /// The nodes that have had each address, the latest last.
    owners: FxHashMap<IpAddr, Vec<NodeId>>,
    /// The nodes that have had an address in common with another, whichever had it first.
    sharers: FxHashSet<NodeId>,
    /// The sender and time of each datagram that may have been meant for an earlier owner of its destination.
    misaddressed: FxHashSet<(NodeId, VirtualTime)>,
    /// The nodes that have been behind a NAT or roamed, or have had an address that another node has had too.
    displaced: FxHashSet<NodeId>,
    /// The address from which each of those last reached each peer, by IPv4 and by IPv6.
    sources: FxHashMap<(NodeId, NodeId, bool), SocketAddr>,
}

impl Hazards {
    /// Looks at an event before the checks do, and says whether they should see it.
    #[inline]
    pub fn admit(&mut self, seen: &Seen<'_, Event>, judge: &mut Judge, view: View<'_>) -> bool {
        let node = seen.node;
        match seen.what {
            Happening::Forged(_, forgery) => _ = self.forged.insert(seen.id, forgery.node()),
            Happening::Lost(..) if self.forged.remove(&seen.id).is_some() => return false,
            // A reply goes to the source of its request, which leads nowhere once a NAT has gone.
            Happening::Lost(&Datagram { from, to: Some(to), destination, .. }, Loss::Unreachable)
                if self.sources.get(&(to, from, destination.is_ipv6())) == Some(&destination) =>
            {
                disturb(judge, to, from, OfPair::Rebound);
            }
            Happening::Delivered(datagram, _) => {
                let (&Datagram { from, source, .. }, is_false) =
                    (datagram, datagram.label.kind == kind::FalseHandshake);
                let kind = if is_false { kind::Handshake } else { datagram.label.kind };
                let forged = self.forged.remove(&seen.id).or(is_false.then_some(None));
                if judge.history.has_defences {
                    judge.history.count_arrival(Arrival {
                        from,
                        to: node,
                        source,
                        kind,
                        is_forged: forged.is_some(),
                    });
                }
                if let Some(third) = forged {
                    if kind == kind::Handshake {
                        judge.history.forged_handshake(node, datagram.from);
                    }
                    judge.history.handle_forgery(datagram.from, node, kind);
                    self.deceive(node, [Some(datagram.from), third], judge);
                    if let Some(member) = judge.history.member(node).filter(|member| member.may_lag) {
                        self.deceived_from.insert((node, canonical(source)), member.unpaused(seen.time));
                    }
                    if judge.history.member(from).and(judge.history.member(node)).is_some() {
                        if is_false {
                            judge.see(Observation::FalselyGreeted { node, peer: from });
                        } else if kind == kind::Nodes {
                            judge.see(Observation::ForgedPart {
                                node,
                                peer: from,
                                is_intact: third.is_some(),
                            });
                        }
                    }
                    return false;
                }
                // A session belongs to an address, so it breaks when a NAT gives its node another.
                if self.displaced.contains(&datagram.from)
                    && self.sources.insert((datagram.from, node, datagram.source.is_ipv6()), datagram.source)
                        != Some(datagram.source)
                {
                    disturb(judge, datagram.from, node, OfPair::Rebound);
                }
            }
            Happening::Sent(datagram, _) => {
                let sender = judge.history.member(node);
                let may_be_meant = |other| {
                    let tag = judge.history.member(other).and_then(|other| other.tag());
                    // A node that is not ours may have answered there under any number of ids.
                    !view.is_ours(other)
                        || sender.zip(tag).is_none_or(|(sender, tag)| sender.may_be_asking(tag, seen.time))
                };
                if self.other_owners(datagram, &judge.history).any(may_be_meant) {
                    self.misaddressed.insert((node, datagram.sent));
                }
            }
            Happening::Booted(address) | Happening::Machine(MachineChange::Roamed(address)) => {
                self.displaced.extend(matches!(seen.what, Happening::Machine(_)).then_some(node));
                for address in [address].into_iter().chain(second_address(node, view)) {
                    let owners = self.owners.entry(address.ip().to_canonical()).or_default();
                    owners.retain(|&owner| owner != node);
                    if !owners.is_empty() {
                        self.displaced.insert(node);
                        self.sharers.extend(owners.iter().chain([&node]));
                    }
                    owners.push(node);
                }
            }
            Happening::Machine(MachineChange::Impaired(Impairment::Nat(_))) => {
                self.displaced.insert(node);
                if judge.history.member(node).is_some() {
                    judge.history.disturbances.begin(node, OfNode::Moved);
                }
            }
            _ => {}
        }
        true
    }

    /// A forged datagram may make `node` doubt its sessions with the nodes that it seems to come from.
    fn deceive(&mut self, node: NodeId, senders: [Option<NodeId>; 2], judge: &mut Judge) {
        self.deceived_at.insert(node, judge.history.now);
        for from in senders.into_iter().flatten().filter(|&from| from != node) {
            disturb(judge, from, node, OfPair::Lost);
            judge.history.disturbances.note_pair(from, node, OfPair::Forged, judge.history.now);
        }
    }

    /// Whether a datagram that is arriving may be meant for another node, would be answered to another, or is not ours.
    pub fn is_astray(&self, datagram: &Datagram, history: &History, view: View<'_>) -> bool {
        let receiver = datagram.to.and_then(|to| history.member(to));
        let has_arrived_since = receiver.is_some_and(|receiver| receiver.booted_at >= datagram.sent);
        let sender = history.member(datagram.from);
        let is_at_source = sender.is_some_and(|sender| sender.has_address(datagram.source));
        sender.is_some_and(|sender| !sender.is_ours)
            || self.misaddressed.contains(&(datagram.from, datagram.sent))
            || (has_arrived_since && self.other_owners(datagram, history).next().is_some())
            || (!is_at_source
                && view.node_at_udp(datagram.source).is_some_and(|owner| owner != datagram.from))
    }

    /// The nodes other than its receiver that have had a datagram's destination.
    fn other_owners(&self, datagram: &Datagram, history: &History) -> impl Iterator<Item = NodeId> {
        let ip = datagram.destination.ip().to_canonical();
        let receiver = datagram.to.filter(|to| !self.sharers.contains(to)).and_then(|to| history.member(to));
        let is_it = |addr: Option<SocketAddr>| addr.is_some_and(|addr| addr.ip() == ip);
        let is_only_owner =
            receiver.is_some_and(|receiver| is_it(receiver.addr) || is_it(receiver.second_addr));
        let owners = if is_only_owner { None } else { self.owners.get(&ip) }.into_iter().flatten();
        owners.copied().filter(|&owner| Some(owner) != datagram.to)
    }

    /// Excuses the challenge that `node` has just sent if a forgery can have provoked it, since it may name an id that nobody has.
    pub fn after_challenge(&self, node: NodeId, destination: SocketAddr, judge: &mut Judge) {
        let (now, member) = (judge.history.now, &judge.history[node]);
        let is_late_response = || {
            let at = self.deceived_from.get(&(node, canonical(destination)));
            at.is_some_and(|&at| member.unpaused(now) <= at + member.profile.command_deadline)
                && judge.history.handled_by(node).is_none()
        };
        if self.deceived_at.get(&node) == Some(&now) || is_late_response() {
            judge.history.challenges.excuse(node, |challenge| challenge.issued_at == now);
        }
    }
}

/// The IPv6 address of a node that has both families.
pub(super) fn second_address(node: NodeId, view: View<'_>) -> Option<SocketAddr> {
    (view.families(node) == Families::Both).then(|| view.address_v6(node))
}

fn disturb(judge: &mut Judge, from: NodeId, to: NodeId, kind: OfPair) {
    if judge.history.member(from).and(judge.history.member(to)).is_some() {
        judge.see(Observation::Disturbed { from, to, kind });
    }
}
