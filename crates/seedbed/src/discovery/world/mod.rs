//! What has been observed so far: the state that several checks need, kept once.
//!
//! Taking in an observation costs constant time, apart from short scans of one node's open requests.

mod answers;
mod challenges;
mod links;
mod member;
mod requests;
mod sends;

pub(super) use challenges::Challenges;
pub(super) use member::{Member, PerNode};
pub(super) use requests::{Answer, Lookup, Request, Requests};

use super::observation::{Datagram, Observation};
use answers::Unfiled;
use links::Links;
use member::Entry;
use rustc_hash::FxHashMap;
use seedbed_format::NodeId;
use seedbed_node::VirtualTime;
use seedbed_node::discovery::{Digest, Event, PeerTag, Profile, Record, RequestId, kind};
use sends::Sends;
use smallvec::SmallVec;
use std::ops::{Index, IndexMut};
use std::rc::Rc;
use std::time::Duration;

/// Bounds the search when every node has its own.
const SHARED_PROFILES_MAX: usize = 16;

/// The datagram that a node is handling.
#[derive(Clone, Copy)]
pub(super) struct Handling {
    pub from: NodeId,
    pub to: NodeId,
    pub sent_at: VirtualTime,
    /// Its digest, if it is a challenge.
    challenge: Option<Digest>,
}

/// A handshake on its way.
struct Handshake {
    sent_at: VirtualTime,
    /// Whether a datagram that its sender sent after it has arrived.
    overtaken: bool,
}

/// The discovery nodes of a run and what has passed between them.
pub(super) struct World {
    pub now: VirtualTime,
    /// When the last fault is over. The calm tail begins once nodes have settled after it.
    pub faults_end: VirtualTime,
    /// The longest settling time of any member.
    pub settling: Duration,
    /// `None` while a node handles anything but a datagram.
    pub handling: Option<Handling>,
    pub challenges: Challenges,
    /// The owners of the records that the kit has made itself.
    pub foretold: FxHashMap<PeerTag, NodeId>,
    members: PerNode<Option<Box<Member>>>,
    /// Keyed by the tag's bits, which hash faster than its bytes.
    by_tag: FxHashMap<u64, NodeId>,
    /// The different profiles that members have, or the first few of them.
    profiles: Vec<Rc<Profile>>,
    links: Links,
    sends: Sends,
    /// The last handshake from one node to another, if either says that overtaking it can lose a request.
    handshakes: FxHashMap<(NodeId, NodeId), Handshake>,
    unfiled: Vec<Unfiled>,
}

impl World {
    pub fn new() -> World {
        World {
            now: VirtualTime::ZERO,
            faults_end: VirtualTime::NEVER,
            settling: Duration::ZERO,
            handling: None,
            challenges: Challenges::default(),
            members: PerNode::default(),
            foretold: FxHashMap::default(),
            by_tag: FxHashMap::default(),
            profiles: Vec::new(),
            links: Links::default(),
            sends: Sends::default(),
            handshakes: FxHashMap::default(),
            unfiled: Vec::new(),
        }
    }

    /// Adds a node that has not booted yet.
    pub fn enrol(&mut self, node: NodeId, name: String, profile: Profile, bootnodes: Vec<Record>) {
        if profile.settling > self.settling {
            // A longer memory does not bring back what was already too old.
            self.sends.forget_old(self.settling);
            self.settling = profile.settling;
        }
        let known = self.profiles.iter().find(|known| ***known == profile).cloned();
        let profile = known.unwrap_or_else(|| Rc::clone(self.profiles.push_mut(Rc::new(profile))));
        self.profiles.truncate(SHARED_PROFILES_MAX);
        *self.members.get_mut(node) = Some(Box::new(Member::new(name, profile, bootnodes)));
    }

    /// The node, if it is a discovery node that takes part in this run.
    #[inline]
    pub fn member(&self, node: NodeId) -> Option<&Member> {
        self.members.get(node)?.as_deref()
    }

    /// The discovery nodes that take part in this run.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.values().filter_map(Option::as_deref)
    }

    /// The node that has published a record with this id.
    pub fn node_of(&self, peer: PeerTag) -> Option<NodeId> {
        self.by_tag.get(&peer.bits()).copied()
    }

    /// The node that has this id, even if it has yet to boot or is left out of the run.
    pub fn owner(&self, peer: PeerTag) -> Option<NodeId> {
        self.node_of(peer).or_else(|| self.foretold.get(&peer).copied())
    }

    /// The peer's node, if it has been up and unpaused from `since` until now.
    pub fn live(&self, peer: PeerTag, since: VirtualTime) -> Option<NodeId> {
        self.node_of(peer).filter(|&node| self[node].is_steady_since(since))
    }

    /// When the calm tail begins.
    pub fn calm(&self) -> VirtualTime {
        self.faults_end + self.settling
    }

    /// The datagram that `node` is handling, if any.
    pub fn handled_by(&self, node: NodeId) -> Option<Handling> {
        self.handling.filter(|handling| handling.to == node)
    }

    /// Whether a request went to its peer's address, and nothing excuses a failure.
    pub fn has_no_excuse(&self, node: NodeId, request: &Request, peer: NodeId) -> bool {
        self[peer].addr == Some(request.to) && self.undisturbed(node, peer, request.started)
    }

    /// Whether nothing has disturbed two nodes, or their link, since shortly before `start`.
    pub fn undisturbed(&self, one: NodeId, other: NodeId, start: VirtualTime) -> bool {
        let ends = [&self[one], &self[other]];
        let window = start - ends[0].profile.settling.max(ends[1].profile.settling);
        let losses_survived = ends.iter().all(|end| end.profile.survives_one_loss).into();
        ends.iter().all(|end| end.is_steady_since(start) && end.resumed_at < Some(window))
            && !self.links.is_holding(one, other)
            && !self.links.faulted_since(one, other, window, losses_survived)
    }

    /// Whether a datagram between two nodes has been lost since shortly before `start`.
    pub fn lost_since(&self, one: NodeId, other: NodeId, start: VirtualTime) -> bool {
        self.links.faulted_since(one, other, start - self.settling, 0)
    }

    /// Closes a request, if it is open, and gives it with all of its answers.
    pub fn close_request(&mut self, node: NodeId, request: RequestId) -> Option<Box<Request>> {
        self.up_to_date(node).requests.close(request)
    }

    /// Takes in an observation that the checks have seen.
    #[inline(always)]
    pub fn take_in(&mut self, seen: Observation<'_>) {
        let now = self.now;
        match seen {
            Observation::Booted { node, addr } => self[node].boot(addr, now),
            Observation::Crashed { node } => self.crashed(node),
            Observation::Wiped { node } => self[node].wiped = true,
            Observation::Paused { node } => self[node].pause(now),
            Observation::Resumed { node } => self[node].resume(now),
            Observation::Sent(datagram) => self.sent(datagram),
            Observation::Delivered { datagram, .. } => self.delivered(datagram),
            Observation::Disturbed { from, to, lost } => self.links.disturb(from, to, lost, now),
            Observation::Held { from, to } => self.links.hold(from, to),
            Observation::Released { from, to } => self.links.release(from, to),
            Observation::Emitted { node, event } => self.emitted(node, event),
            Observation::RequestOver(ending) => self[ending.node].credit_lookup(ending.request, ending.reply),
            Observation::Transmitted { .. }
            | Observation::Commanded { .. }
            | Observation::LookupOver { .. }
            | Observation::Woken { .. } => {}
        }
    }

    /// A crash disturbs only the links that were busy. On a quiet one it leaves just a lost session, as a crash
    /// long ago would.
    fn crashed(&mut self, node: NodeId) {
        for peer in self.sends.take(node, self.now, self.settling) {
            self.links.disturb(node, peer, false, self.now);
        }
        self.up_to_date(node).crash();
        self.challenges.forget(node);
    }

    #[inline(always)]
    fn sent(&mut self, datagram: Datagram<'_>) {
        let Datagram { from, to, label, payload, .. } = datagram;
        if label.part > 1 {
            return; // The first part has said all that there is to say.
        }
        self.sends.note(from, to, self.now, self.settling);
        if self[to].profile.parts_limit.is_some_and(|limit| label.parts > limit)
            && let Some(sender) = self[from].tag()
        {
            self[to].requests.to(sender).for_each(|request| request.over_parts_limit = true);
        }
        if label.kind == kind::Handshake
            && [from, to].iter().any(|&end| !self[end].profile.survives_overtaken_handshake)
        {
            self.handshakes.insert((from, to), Handshake { sent_at: self.now, overtaken: false });
        }
        if label.kind == kind::Challenge {
            let challenger = self.members.get(from).and_then(Option::as_deref).expect("senders are members");
            self.challenges.issue(from, challenger, to, Digest::of(payload), self.now);
        } else if label.kind == kind::Handshake
            && let Some(Handling { from: challenger, challenge: Some(challenge), .. }) = self.handled_by(from)
            && challenger == to
        {
            self.challenges.answer(challenger, challenge, Digest::of(payload));
        }
    }

    #[inline(always)]
    fn delivered(&mut self, Datagram { from, to, label, payload, sent_at }: Datagram<'_>) {
        let challenge = (label.kind == kind::Challenge).then(|| Digest::of(payload));
        self.handling = Some(Handling { from, to, sent_at, challenge });
        if !self[to].is_ready() {
            self.links.disturb(from, to, false, self.now);
        }
        if label.kind == kind::Handshake {
            self.challenges.receive(to, Digest::of(payload));
            if self.handshakes.remove(&(from, to)).is_some_and(|handshake| handshake.overtaken) {
                self.links.disturb(from, to, false, self.now);
            }
        } else if let Some(handshake) = self.handshakes.get_mut(&(from, to)) {
            handshake.overtaken |= sent_at >= handshake.sent_at;
        }
    }

    #[inline(always)]
    fn emitted(&mut self, node: NodeId, event: &Event) {
        let (now, calm) = (self.now, self.calm());
        match *event {
            Event::Published(ref record) => {
                self.by_tag.insert(record.id.tag().bits(), node);
                self[node].publish(record, now);
            }
            Event::RequestStarted { request: id, origin, peer, to, wire_id, .. } => {
                let answers = SmallVec::new();
                let request =
                    Request { id, origin, peer, to, wire_id, started: now, answers, over_parts_limit: false };
                self.up_to_date(node).requests.open(request);
            }
            Event::LookupStarted { lookup: id, target, .. } => {
                let member = &mut self[node];
                let due = member.unpaused(now) + member.profile.lookup_deadline;
                member.lookups.push(Lookup::new(id, target, now, due, now >= calm));
            }
            Event::Answered { peer, wire_id, ref records } => self.answered(node, peer, wire_id, records),
            Event::HandshakeAccepted { peer } => {
                if let Some(peer) = self.node_of(peer) {
                    self.challenges.accept(node, peer);
                }
            }
            Event::Stored { peer, seq, content } => {
                let entry = self[node].table.entry(peer).or_insert(Entry { seq, content, since: now });
                (entry.seq, entry.content) = (seq, content);
            }
            Event::Evicted { peer } => {
                self[node].table.remove(&peer);
            }
            Event::RequestEnded { .. }
            | Event::LookupEnded { .. }
            | Event::Encrypted { .. }
            | Event::Bootstrapped => {}
        }
    }
}

impl Index<NodeId> for World {
    type Output = Member;

    #[inline]
    fn index(&self, node: NodeId) -> &Member {
        self.member(node).expect("only members are observed")
    }
}

impl IndexMut<NodeId> for World {
    #[inline]
    fn index_mut(&mut self, node: NodeId) -> &mut Member {
        self.members.get_mut(node).as_deref_mut().expect("only members are observed")
    }
}
