//! How discovery events and commands read in logs and failures: with nodes' names in place of their ids.

use super::findings::hex;
use super::history::History;
use super::shared::{DiscoveryNode, Shared};
use seedbed_node::discovery::{
    Command, Event, Origin, PeerTag, Query, Record, RecordTags, Reply, RequestId, WireEvent,
};
use seedbed_sim::{NodeId, Wording};

impl History {
    /// A peer's name, or its tag if it is no node of the run.
    pub fn name_of(&self, peer: PeerTag) -> String {
        match self.owner(peer) {
            Some(node) => {
                self.member(node).map_or_else(|| format!("n{}", node.0), |member| member.name.clone())
            }
            None => format!("{peer:?}"),
        }
    }

    /// What to add to a failure's message if it concerns two nodes whose datagrams a tap could not read.
    pub fn caveat(&self, nodes: &[NodeId]) -> String {
        let members = nodes.iter().filter_map(|&node| self.member(node));
        let mut unread =
            members.filter_map(|from| Some((from, nodes.iter().find(|to| from.unread.contains(to))?)));
        unread.next().map_or_else(String::new, |(from, &to)| {
            let (from, to) = (&from.name, &self[to].name);
            format!(". The tap could not read what {from} sent to {to}, so the fault may be the tap's: is {to} on its keyring?")
        })
    }

    /// Records as `ada seq 1, bob seq 4`. A `#` after a name is kept for the number of a boot.
    pub fn list(&self, records: &RecordTags) -> String {
        let names: Vec<_> =
            records.iter().map(|tag| format!("{} seq {}", self.name_of(tag.peer()), tag.seq())).collect();
        names.join(", ")
    }

    fn counted(&self, records: &RecordTags) -> String {
        match records.len() {
            0 => "no records".into(),
            1 => self.list(records),
            count => format!("{count} records: {}", self.list(records)),
        }
    }

    pub fn reply_text(&self, reply: &Reply) -> String {
        match reply {
            Reply::Complete(records) => format!("complete, with {}", self.counted(records)),
            Reply::Partial(records) => format!("partial, with {}", self.counted(records)),
            Reply::Missing => "unanswered".into(),
        }
    }

    /// Each text begins with the variant's name, so that a log can be searched for it.
    pub fn event_text(&self, event: &Event) -> String {
        let name = |peer: &PeerTag| self.name_of(*peer);
        match event {
            Event::Published(record) => format!("Published record seq {} at {}", record.seq, record.addr),
            Event::Invented(record) => format!("Invented {record:?}"),
            Event::Packed(records) => format!("Packed {records} records"),
            Event::Bootstrapped => "Bootstrapped".into(),
            Event::RequestStarted { request, origin, peer, query, .. } => {
                let reason = match origin {
                    Origin::Command(_) => String::new(),
                    Origin::Lookup(lookup) => format!(", for lookup {}", lookup.0),
                    Origin::Liveness => ", for liveness".into(),
                    Origin::Upkeep => ", for upkeep".into(),
                };
                format!("RequestStarted req={}: {} to {}{reason}", request.0, query_text(query), name(peer))
            }
            Event::RequestEnded { request, reply } => {
                format!("RequestEnded req={}: {}", request.0, self.reply_text(reply))
            }
            Event::Answered { peer, records, .. } => {
                format!("Answered {} with {}", name(peer), self.counted(records))
            }
            Event::HandshakeAccepted { peer } => format!("HandshakeAccepted from {}", name(peer)),
            Event::Encrypted { key, nonce, .. } => {
                format!("Encrypted with key {key:?}, nonce {}", hex(nonce))
            }
            Event::Stored { peer, seq, .. } => format!("Stored {} seq {seq}", name(peer)),
            Event::Evicted { peer } => format!("Evicted {}", name(peer)),
            Event::LookupStarted { lookup, target, .. } => {
                format!("LookupStarted {} for {}", lookup.0, name(target))
            }
            Event::LookupEnded { lookup, found } => {
                format!("LookupEnded {} with {}", lookup.0, self.counted(found))
            }
            Event::Wire(event) => self.wire_text(event),
            Event::Ponged { peer, seq, observed } => {
                format!("Ponged {} at {observed} with seq {seq}", name(peer))
            }
        }
    }

    fn wire_text(&self, event: &WireEvent) -> String {
        let number = |wire_id| RequestId::of_wire_id(wire_id).0;
        match *event {
            WireEvent::Accepting { handshake } => format!("Accepting handshake {handshake:?}"),
            WireEvent::RequestMade { wire_id } => format!("RequestMade req={}", number(wire_id)),
            WireEvent::ReplyRead { from } => format!("ReplyRead from {from}"),
            WireEvent::ReplyTaken { from } => format!("ReplyTaken from {from}"),
            WireEvent::OpenerSent { peer } => format!("OpenerSent to {}", self.name_of(peer)),
            WireEvent::ChallengeSent { peer } => format!("ChallengeSent to {}", self.name_of(peer)),
            WireEvent::RequestSent { peer, ref query, wire_id, .. } => {
                format!(
                    "RequestSent req={}: {} to {}",
                    number(wire_id),
                    query_text(query),
                    self.name_of(peer)
                )
            }
            WireEvent::ReplyArrived { peer, wire_id, ref records } => {
                format!(
                    "ReplyArrived req={} from {} with {}",
                    number(wire_id),
                    self.name_of(peer),
                    self.counted(records)
                )
            }
        }
    }

    pub fn command_text(&self, command: &Command) -> String {
        match command {
            Command::Request { to, query, .. } => {
                format!("{} to {}", query_text(query), self.name_of(to.id.tag()))
            }
            Command::Lookup { target, .. } => format!("Lookup {}", self.name_of(target.tag())),
            Command::Learn(records) => {
                format!("Learn {}", self.counted(&records.iter().map(Record::tag).collect()))
            }
            Command::UpdateRecord(payload) => format!("UpdateRecord to a {}-byte payload", payload.len()),
        }
    }
}

fn query_text(query: &Query) -> String {
    match query {
        Query::FindNodes(distances) => format!("FindNodes{distances:?}"),
        Query::Ping | Query::Talk => format!("{query:?}"),
    }
}

/// Words the log with the names of nodes in place of their ids.
pub(super) struct LogWording(pub Shared);

impl<L: DiscoveryNode> Wording<L> for LogWording {
    fn event_text(&self, event: &Event) -> String {
        self.0.borrow().judge.history.event_text(event)
    }

    fn command_text(&self, command: &Command) -> String {
        self.0.borrow().judge.history.command_text(command)
    }

    fn is_routine(&self, event: &Event) -> bool {
        match event {
            // The other events of a tap only repeat what the log says of a datagram.
            Event::Wire(event) => !matches!(event, WireEvent::ReplyArrived { .. }),
            _ => matches!(event, Event::Encrypted { .. } | Event::Ponged { .. }),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::discovery::fixture::*;

    #[test]
    fn peers_are_named_unless_they_are_strangers() {
        let event = Event::Answered {
            peer: tag(ADA),
            wire_id: Digest([0; 8]),
            records: records_of(&[BOB, NodeId(0xab)]),
        };
        assert_eq!(Fixture::counting().text(&event), "Answered ada with 2 records: bob seq 1, ababab seq 1");
    }

    #[test]
    fn a_failure_says_when_the_tap_could_not_read_the_two_nodes() {
        let mut fixture = Fixture::with(Check::DatagramFits, Profile { reports: Reports::TAPPED, ..PROFILE });
        assert!(fixture.chat(ADA, BOB).caveat(&[BOB, ADA]).contains("could not read what ada sent to bob"));
        assert_eq!(fixture.caveat(&[ADA, CAL]), "");
    }
}
