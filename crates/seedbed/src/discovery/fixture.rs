//! The fixture for the checks' tests: tells a [`Judge`] what four made-up nodes did, with no simulator.

pub(super) use super::checks::Check;
use super::checks::CheckSet;
use super::history::{Arrival, Member, OfPair};
use super::judge::Judge;
use super::observation::{MemberDatagram, Observation};
use super::rules::Rule;
pub(super) use seedbed_format::NodeId;
pub(super) use seedbed_node::discovery::*;
use seedbed_node::{Label, VirtualTime};
pub(super) use seedbed_node::{micros, millis, secs};
use std::net::SocketAddr;
use std::time::Duration;

pub(super) const ADA: NodeId = NodeId(0);
pub(super) const BOB: NodeId = NodeId(1);
pub(super) const CAL: NodeId = NodeId(2);
pub(super) const DEE: NodeId = NodeId(3);
pub(super) const ADAS_BOOTNODE: NodeId = DEE;

pub(super) const BOOT_DEADLINE: Duration = secs(2);
pub(super) const COMMAND_DEADLINE: Duration = millis(100);
pub(super) const REQUEST_DEADLINE: Duration = millis(1500);
pub(super) const REPLY_TIMEOUT: Duration = millis(500);
pub(super) const LOOKUP_DEADLINE: Duration = secs(20);
pub(super) const CHALLENGE_LIFETIME: Duration = secs(1);
pub(super) const SETTLING: Duration = secs(3);
pub(super) const REJOINS_WITHIN: Duration = secs(2);

pub(super) const PROFILE: Profile = Profile {
    boot_deadline: BOOT_DEADLINE,
    command_deadline: COMMAND_DEADLINE,
    request_deadline: REQUEST_DEADLINE,
    reply_timeout: REPLY_TIMEOUT,
    lookup_deadline: LOOKUP_DEADLINE,
    challenge_lifetime: CHALLENGE_LIFETIME,
    settling: SETTLING,
    survives_one_loss: true,
    survives_overtaken_handshake: true,
    parts_limit: None,
    rejoins_within: Some(REJOINS_WITHIN),
    refreshes_records: true,
    lookup_size: 2,
    own_lookup_size: None,
    bucket_size: 1,
    reports: Reports::ALL,
    ..Profile::DEFAULT
};

/// A node that makes every promise about its lookups and its table.
pub(super) const DILIGENT: Profile = Profile {
    lookup_parallelism: Some(2),
    lookup_returns_responders: true,
    upkeep: Upkeep {
        stores_session_peers: true,
        adopts_relayed_records: true,
        refreshes_when_pinged: true,
        withholds_after_failures: Some(2),
        evicts_after_failures: Some(3),
        ..Upkeep::NONE
    },
    ..PROFILE
};

pub(super) fn addr(node: NodeId) -> SocketAddr {
    ([127, 0, node.0 as u8, 1], 9000 + node.0 as u16).into()
}

pub(super) fn record(node: NodeId, seq: u64, content: &str) -> Record {
    let (id, content) = (PeerId([node.0 as u8; 32]), Digest::of(content.as_bytes()));
    Record { id, seq, addr: addr(node), content, bytes: Vec::new() }
}

pub(super) fn tag(node: NodeId) -> PeerTag {
    record(node, 1, "").id.tag()
}

pub(super) fn records_of(nodes: &[NodeId]) -> RecordTags {
    nodes.iter().map(|&node| RecordTag::new(tag(node), 1)).collect()
}

/// The records of nodes that take no part.
pub(super) fn records<const N: usize>(numbers: [u32; N]) -> RecordTags {
    records_of(&numbers.map(|number| NodeId(100 + number)))
}

pub(super) fn complete<const N: usize>(numbers: [u32; N]) -> Reply {
    Reply::Complete(records(numbers))
}

/// A datagram in flight.
pub(super) struct Packet {
    from: NodeId,
    to: NodeId,
    source: SocketAddr,
    destination: SocketAddr,
    label: Label,
    payload: Vec<u8>,
    sent_at: VirtualTime,
}

impl Packet {
    /// The same, from or to the first address of another node.
    pub fn with_source(self, of: NodeId) -> Packet {
        Packet { source: addr(of), ..self }
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.payload)
    }

    fn seen(&self) -> MemberDatagram<'_> {
        MemberDatagram {
            from: self.from,
            to: self.to,
            source: &self.source,
            destination: &self.destination,
            label: &self.label,
            payload: &self.payload,
            sent_at: self.sent_at,
        }
    }
}

/// A request, and the datagram that carries it.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    from: NodeId,
    to: NodeId,
    pub id: RequestId,
    at: VirtualTime,
}

impl Asked {
    pub fn wire_id(self) -> Digest {
        Digest::of(&self.id.0.to_be_bytes())
    }
}

/// A tag from a small set, whose members share prefixes of many lengths.
pub(super) fn any_tag() -> impl proptest::strategy::Strategy<Value = PeerTag> {
    proptest::strategy::Strategy::prop_map((0..4u8, 0..2u8, 0..4u8), |(high, middle, low)| {
        PeerTag([high << 6, 0, middle, 0, 0, low])
    })
}

pub(super) struct Fixture {
    judge: Judge,
    serial: u32,
}

impl Fixture {
    /// Four ready nodes, watched by one check.
    pub fn of(check: Check) -> Fixture {
        Fixture::with(check, PROFILE)
    }

    pub fn with(check: Check, profile: Profile) -> Fixture {
        Fixture::watched_by(CheckSet::only(check), profile)
    }

    pub fn watched_by(checks: CheckSet, profile: Profile) -> Fixture {
        let mut fixture = Fixture { judge: Judge::new(checks), serial: 0 };
        for (node, name) in [(ADA, "ada"), (BOB, "bob"), (CAL, "cal"), (DEE, "dee")] {
            fixture.add_node(node, name, profile.clone());
        }
        fixture
    }

    pub fn add_node(&mut self, node: NodeId, name: &str, profile: Profile) {
        let bootnodes = (node == ADA).then(|| record(ADAS_BOOTNODE, 1, "first"));
        let member = Member::new(name.into(), profile, bootnodes.into_iter().collect(), false);
        self.judge.history.add_member(node, member);
        self.boot(node).publish(node, 1, "first");
    }

    pub fn history(&self) -> &super::history::History {
        &self.judge.history
    }

    pub fn counting() -> Fixture {
        Fixture::of(Check::DatagramFits)
    }

    fn serial(&mut self) -> u32 {
        self.serial += 1;
        self.serial
    }

    fn see(&mut self, seen: Observation<'_>) -> &mut Fixture {
        self.judge.see(seen);
        self
    }

    pub fn emit(&mut self, node: NodeId, event: Event) -> &mut Fixture {
        self.judge.history.position += 1;
        self.judge.see_event(node, &event);
        self
    }

    pub fn command(&mut self, node: NodeId, command: Command) -> &mut Fixture {
        self.see(Observation::Commanded { node, command: &command })
    }

    /// Lets time pass, and wakes the check whenever it asked to be.
    pub fn wait(&mut self, time: Duration) -> &mut Fixture {
        let until = self.judge.history.now + time;
        self.judge.history.handling = None;
        loop {
            let findings = &mut self.judge.findings;
            let cancelled = std::mem::take(&mut findings.alarms_cancelled);
            findings.alarms_set.retain(|alarm| !cancelled.contains(alarm));
            findings.alarms_set.sort_by_key(|alarm| std::cmp::Reverse(alarm.at));
            let Some(alarm) = findings.alarms_set.pop_if(|alarm| alarm.at <= until) else { break };
            self.judge.history.now = alarm.at;
            self.judge.ring_alarm(alarm.check, alarm.node);
        }
        self.judge.history.now = until;
        self
    }

    /// Ends the faults and waits for the calm tail.
    pub fn calm(&mut self) -> &mut Fixture {
        self.judge.history.faults_end = self.judge.history.now + secs(1);
        self.wait(secs(1) + SETTLING)
    }

    /// Replaces a node by one that has never booted, and whose first record gives this address.
    pub fn redeclare(&mut self, node: NodeId, addr: SocketAddr) -> &mut Fixture {
        let history = &mut self.judge.history;
        let member = Member::new(
            history[node].name.clone(),
            Profile::clone(&history[node].profile),
            Vec::new(),
            false,
        );
        history.add_member(node, member);
        history.declare_address(node, addr);
        self
    }

    pub fn boot(&mut self, node: NodeId) -> &mut Fixture {
        self.boot_at(node, addr(node))
    }

    pub fn boot_at(&mut self, node: NodeId, addr: SocketAddr) -> &mut Fixture {
        self.see(Observation::Booted { node, addr })
    }

    pub fn crash(&mut self, node: NodeId, wiped: bool) -> &mut Fixture {
        self.see(Observation::Crashed { node });
        if wiped { self.see(Observation::Wiped { node }) } else { self }
    }

    pub fn restart(&mut self, node: NodeId) -> &mut Fixture {
        self.crash(node, false).boot(node).publish(node, 1, "first")
    }

    /// Restarts a node at an address that its peers do not know.
    pub fn relocate(&mut self, node: NodeId) -> &mut Fixture {
        self.take_address(node, NodeId(99))
    }

    /// Restarts a node at the first address of another.
    pub fn take_address(&mut self, node: NodeId, of: NodeId) -> &mut Fixture {
        self.crash(node, false).boot_at(node, addr(of)).publish(node, 2, "moved")
    }

    pub fn roam(&mut self, node: NodeId, to: SocketAddr) -> &mut Fixture {
        self.judge.history.roam(node, to, None);
        self
    }

    pub fn pause(&mut self, node: NodeId, time: Duration) -> &mut Fixture {
        self.see(Observation::Paused { node, is_stall: false }).wait(time).see(Observation::Resumed { node })
    }

    pub fn stall(&mut self, node: NodeId, time: Duration) -> &mut Fixture {
        self.see(Observation::Paused { node, is_stall: true }).wait(time).see(Observation::Resumed { node })
    }

    /// The node, or one of its threads, is at work on a slow processor, while these arrive.
    pub fn work(
        &mut self,
        node: NodeId,
        is_stall: bool,
        time: Duration,
        packets: &[&Packet],
    ) -> &mut Fixture {
        self.see(Observation::Busy { node, is_stall, time });
        packets.iter().for_each(|packet| _ = self.deliver(packet));
        self.wait(time).see(Observation::Resumed { node })
    }

    pub fn sleep(&mut self, node: NodeId, time: Duration) -> &mut Fixture {
        self.judge.history.begin_sleep(node);
        self.pause(node, time)
    }

    /// These arrive while the node is stalled.
    pub fn stall_over(&mut self, node: NodeId, packets: &[&Packet]) -> &mut Fixture {
        self.see(Observation::Paused { node, is_stall: true });
        packets.iter().for_each(|packet| _ = self.wait(millis(1)).deliver(packet));
        self.wait(millis(1)).see(Observation::Resumed { node })
    }

    /// The node reads what has waited for the end of its pause.
    pub fn batch(&mut self, node: NodeId) -> &mut Fixture {
        self.see(Observation::Batched { node })
    }

    pub fn synced(&mut self, node: NodeId) -> &mut Fixture {
        self.see(Observation::Synced { node })
    }

    /// The node is in a blocking call for this long, and then reads what has arrived.
    pub fn block(&mut self, node: NodeId, time: Duration) -> &mut Fixture {
        self.wait(time).read_late(node, time)
    }

    /// The node reads what has arrived in this much time.
    pub fn read_late(&mut self, node: NodeId, time: Duration) -> &mut Fixture {
        self.see(Observation::ReadLate { node, since: self.judge.history.now - time }).wake(node)
    }

    pub fn mute(&mut self, node: NodeId, is_mute: bool) -> &mut Fixture {
        self.see(Observation::Muted { node, is_mute })
    }

    /// A damaged datagram arrives.
    pub fn forge(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.forge_as(from, to, kind::Message)
    }

    pub fn greet_falsely(&mut self, peer: NodeId, node: NodeId) -> &mut Fixture {
        self.forge(peer, node).see(Observation::FalselyGreeted { node, peer })
    }

    pub fn forge_part(&mut self, peer: NodeId, node: NodeId) -> &mut Fixture {
        self.forge_as(peer, node, kind::Nodes).see(Observation::ForgedPart { node, peer, is_intact: false })
    }

    pub fn misdeliver_part(&mut self, peer: NodeId, node: NodeId) -> &mut Fixture {
        self.forge_as(peer, node, kind::Nodes).see(Observation::ForgedPart { node, peer, is_intact: true })
    }

    pub fn forge_as(&mut self, from: NodeId, to: NodeId, kind: seedbed_node::Kind) -> &mut Fixture {
        self.judge.history.disturbances.note_pair(from, to, OfPair::Forged, self.judge.history.now);
        self.judge.history.handle_forgery(from, to, kind);
        self.lose(from, to)
    }

    pub fn forge_handshake(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.judge.history.forged_handshake(to, from);
        self.forge_as(from, to, kind::Handshake)
    }

    pub fn publish(&mut self, node: NodeId, seq: u64, content: &str) -> &mut Fixture {
        self.emit(node, Event::Published(record(node, seq, content)))
    }

    pub fn disown(&mut self, node: NodeId) -> &mut Fixture {
        self.judge.history.disown(node);
        self
    }

    pub fn add_address(&mut self, node: NodeId, second: SocketAddr) -> &mut Fixture {
        self.judge.history[node].second_addr = Some(second);
        self
    }

    pub fn filter(&mut self, node: NodeId, admits: fn(&Record) -> bool) {
        self.judge.history[node].table_filter = Some(std::rc::Rc::new(admits));
    }

    pub fn set_profile(&mut self, node: NodeId, profile: Profile) -> &mut Fixture {
        self.judge.history[node].profile = profile.into();
        self
    }

    /// Gives a node a type of its own.
    pub fn set_apart(&mut self, node: NodeId) -> &mut Fixture {
        self.judge.history[node].release.node_type = 1;
        self
    }

    pub fn store(&mut self, node: NodeId, peer: NodeId, seq: u64) -> &mut Fixture {
        let content = record(peer, seq, &if seq == 1 { "first".into() } else { seq.to_string() }).content;
        self.emit(node, Event::Stored { peer: tag(peer), seq, content })
    }

    pub fn evict(&mut self, node: NodeId, peer: NodeId) -> &mut Fixture {
        self.emit(node, Event::Evicted { peer: tag(peer) })
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, label: impl Into<Label>, payload: Vec<u8>) -> Packet {
        let packet = Packet {
            from,
            to,
            source: addr(from),
            destination: addr(to),
            label: label.into(),
            payload,
            sent_at: self.judge.history.now,
        };
        self.see(Observation::Transmitted { node: from, to: &addr(to), bytes: packet.payload.len() })
            .see(Observation::Sent(packet.seen()));
        packet
    }

    pub fn deliver(&mut self, packet: &Packet) -> &mut Fixture {
        let &Packet { from, to, source, label, .. } = packet;
        self.judge.history.count_arrival(Arrival { from, to, source, kind: label.kind, is_forged: false });
        self.see(Observation::Delivered { datagram: packet.seen(), again: false, astray: false })
    }

    pub fn deliver_astray(&mut self, packet: &Packet) -> &mut Fixture {
        self.see(Observation::Delivered { datagram: packet.seen(), again: false, astray: true })
    }

    pub fn duplicate(&mut self, packet: &Packet) -> &mut Fixture {
        self.see(Observation::Delivered { datagram: packet.seen(), again: true, astray: false })
    }

    pub fn chat(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.send(from, to, kind::Message, Vec::new());
        self
    }

    pub fn lose(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.chat(from, to).see(Observation::Disturbed { from, to, kind: OfPair::Lost })
    }

    pub fn delay(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.chat(from, to).see(Observation::Disturbed { from, to, kind: OfPair::Slow })
    }

    pub fn hold(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.chat(from, to).see(Observation::Held { from, to })
    }

    pub fn release(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        self.see(Observation::Released { from, to })
    }

    /// `to` challenges `from`, whose answer is left in flight.
    pub fn handshake(&mut self, from: NodeId, to: NodeId) -> Packet {
        let bytes = self.serial().to_be_bytes();
        let challenge = self.send(to, from, kind::Challenge, bytes.to_vec());
        self.deliver(&challenge).send(from, to, kind::Handshake, bytes.repeat(2))
    }

    pub fn split_reply(&mut self, from: NodeId, to: NodeId) -> [Packet; 3] {
        let label = Label::new(kind::Nodes).request(self.serial());
        [1, 2, 3].map(|part| self.send(from, to, label.part(part, 3), vec![0; 300]))
    }

    pub fn start(&mut self, from: NodeId, to: NodeId, origin: Origin, query: Query) -> Asked {
        let asked = self.start_unsent(from, to, origin, query);
        self.chat(from, to);
        asked
    }

    pub fn start_unsent(&mut self, from: NodeId, to: NodeId, origin: Origin, query: Query) -> Asked {
        let id = RequestId(self.serial());
        self.start_as(id, from, to, origin, query)
    }

    fn start_as(&mut self, id: RequestId, from: NodeId, to: NodeId, origin: Origin, query: Query) -> Asked {
        let asked = Asked { from, to, id, at: self.judge.history.now };
        let (peer, wire_id) = (tag(to), Some(asked.wire_id()));
        self.emit(from, Event::RequestStarted { request: id, origin, peer, to: addr(to), query, wire_id });
        asked
    }

    pub fn ask(&mut self, from: NodeId, to: NodeId) -> Asked {
        self.start(from, to, Origin::Upkeep, Query::Ping)
    }

    pub fn ask_with(&mut self, ticket: Ticket, from: NodeId, to: NodeId) -> Asked {
        self.start(from, to, Origin::Command(ticket), Query::Ping)
    }

    /// A new request with the id of an old one.
    pub fn ask_again(&mut self, old: Asked) -> Asked {
        let asked = self.start_as(old.id, old.from, old.to, Origin::Upkeep, Query::Ping);
        self.chat(old.from, old.to);
        asked
    }

    pub fn ask_for(&mut self, lookup: LookupId, from: NodeId, to: NodeId) -> Asked {
        self.start(from, to, Origin::Lookup(lookup), Query::Ping)
    }

    /// A liveness ping that is answered.
    pub fn ping(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        let asked = self.start(from, to, Origin::Liveness, Query::Ping);
        self.end(asked, complete([]))
    }

    pub fn ping_in_vain(&mut self, from: NodeId, to: NodeId) -> &mut Fixture {
        let asked = self.start(from, to, Origin::Liveness, Query::Ping);
        self.end(asked, Reply::Missing)
    }

    pub fn find_nodes(&mut self, from: NodeId, to: NodeId, distances: &[u16]) -> Asked {
        self.start(from, to, Origin::Upkeep, Query::FindNodes(distances.into()))
    }

    pub fn wake(&mut self, node: NodeId) -> &mut Fixture {
        self.see(Observation::Woke { node })
    }

    pub fn sample(&mut self, node: NodeId, bytes: usize, timers: usize) -> &mut Fixture {
        self.see(Observation::Sampled { node, bytes, timers })
    }

    /// A copy of the request reaches its peer, which answers.
    pub fn answer<const N: usize>(&mut self, asked: Asked, numbers: [u32; N]) -> &mut Fixture {
        self.answer_with(asked, records(numbers))
    }

    pub fn answer_with(&mut self, asked: Asked, records: RecordTags) -> &mut Fixture {
        let Asked { from, to, at: sent_at, .. } = asked;
        self.deliver(&Packet {
            from,
            to,
            source: addr(from),
            destination: addr(to),
            label: kind::FindNodes.into(),
            payload: Vec::new(),
            sent_at,
        });
        self.emit(to, Event::Answered { peer: tag(from), wire_id: asked.wire_id(), records })
    }

    pub fn end(&mut self, asked: Asked, reply: Reply) -> &mut Fixture {
        self.emit(asked.from, Event::RequestEnded { request: asked.id, reply })
    }

    /// A tap sees a node send a request of its own.
    pub fn ask_on_wire(&mut self, from: NodeId, to: NodeId, query: Query) -> Asked {
        let asked = self.plan(from, to);
        self.send_on_wire(asked, query);
        asked
    }

    /// A request of which nothing has been seen yet.
    pub fn plan(&mut self, from: NodeId, to: NodeId) -> Asked {
        Asked { from, to, id: RequestId(self.serial()), at: self.judge.history.now }
    }

    /// A tap sees this request sent, for the first time or again.
    pub fn send_on_wire(&mut self, asked: Asked, query: Query) -> &mut Fixture {
        let sent = WireEvent::RequestSent {
            peer: tag(asked.to),
            to: addr(asked.to),
            query,
            wire_id: asked.wire_id(),
        };
        self.emit(asked.from, Event::Wire(sent))
    }

    /// A tap sees the whole reply arrive.
    pub fn reply_on_wire(&mut self, asked: Asked, named: &[NodeId]) -> &mut Fixture {
        let (peer, wire_id, records) = (tag(asked.to), asked.wire_id(), records_of(named));
        self.emit(asked.from, Event::Wire(WireEvent::ReplyArrived { peer, wire_id, records }))
    }

    pub fn look_up(&mut self, node: NodeId, target: NodeId) -> LookupId {
        let lookup = LookupId(self.serial());
        self.emit(node, Event::LookupStarted { lookup, ticket: None, target: tag(target) });
        lookup
    }

    pub fn text(&self, event: &Event) -> String {
        self.judge.history.event_text(event)
    }

    pub fn caveat(&self, nodes: &[NodeId]) -> String {
        self.judge.history.caveat(nodes)
    }

    pub fn reached(&mut self, race: &str) -> u64 {
        self.judge.races.counts().find(|&(name, _)| name == race).expect("a known race").1
    }

    #[track_caller]
    fn expect(&self, cause: Option<&str>) {
        let violation = self.judge.findings.violations.first();
        assert_eq!(violation.map(|violation| violation.cause), cause, "{violation:?}");
    }

    /// The position of the latest event.
    pub fn position(&self) -> u64 {
        self.judge.history.position
    }

    /// The position of the event that the violation is about.
    pub fn subject(&self) -> Option<u64> {
        self.judge.findings.violations.first().expect("a check has failed").subject
    }

    /// The check that has failed.
    pub fn failed_check(&self) -> Check {
        self.judge.findings.violations.first().expect("a check has failed").check
    }

    pub fn failed_checks(&self) -> Vec<Check> {
        self.judge.findings.violations.iter().map(|violation| violation.check).collect()
    }

    /// What led to the violation.
    pub fn circumstance(&self) -> &'static str {
        let violation = self.judge.findings.violations.first().expect("a check has failed");
        violation.circumstance.expect("the check says what led to it")
    }

    pub fn message(&self) -> &str {
        &self.judge.findings.violations.first().expect("a check has failed").message
    }

    pub fn unjudged_replies(&self) -> u64 {
        self.judge.unjudged_replies
    }

    pub fn is_blind(&self) -> bool {
        self.judge.findings.blind_spot.is_some()
    }

    fn exercised(&self) -> u64 {
        Rule::ALL.iter().map(|&rule| self.judge.findings.exercised(rule)).sum()
    }

    /// The check has judged something and found nothing wrong.
    #[track_caller]
    pub fn holds(&self) {
        self.expect(None);
        assert!(self.exercised() > 0, "the check had nothing to judge");
    }

    /// The check has had nothing to judge.
    #[track_caller]
    pub fn undecided(&self) {
        self.expect(None);
        assert_eq!(self.exercised(), 0, "the check passed judgement");
    }

    #[track_caller]
    pub fn fails(&mut self, cause: &str) {
        self.expect(Some(cause));
        self.judge.findings.violations.clear();
    }
}
