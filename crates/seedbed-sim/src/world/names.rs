//! The name server: the names that the scenario has defined, and the answers to queries for them.
//!
//! The server is a node, so that it can be slow, cut off or down as any other. But an answer depends on where nodes are
//! now, which only the world knows. So the world works it out when a query is delivered, and the node sends it back.

use super::name_table::{Meaning, key};
use super::network::unheard::Kind;
use super::state::World;
use seedbed_format::{Conclusion, NodeId};
use seedbed_machine::names::NameAnswer;
use seedbed_machine::place::Families;
use seedbed_node::{Context, Node};
use simple_dns::rdata::{OPT, RData, TXT};
use simple_dns::{CLASS, OPCODE, Packet, PacketFlag, RCODE, ResourceRecord};
use std::net::{IpAddr, SocketAddr};

/// For how many seconds an answer may be cached.
const LIFETIME: u32 = 60;
/// The longest answer, unless the query offers more room.
const ANSWER_MAX: u16 = 512;

/// The server's code. It is given each query's answer in place of the query.
pub(crate) struct NameServer;

impl Node for NameServer {
    type Config = ();
    type Command = ();
    type Event = ();

    fn boot((): &(), _: &mut Context<()>) -> Self {
        Self
    }

    fn on_datagram(&mut self, cx: &mut Context<()>, from: SocketAddr, answer: &[u8]) {
        if !answer.is_empty() {
            cx.send(from, answer, NameAnswer);
        }
    }
}

impl World {
    /// The address at which a node's machine reaches the name server, if there is one.
    #[inline]
    pub(super) fn name_server_for(&self, node: NodeId) -> Option<IpAddr> {
        Some(self.routes.address_like(self.names.server?, self.routes.address(node)).ip())
    }

    /// The answer to the query in `slot`. It is empty if that is no query.
    #[cold]
    pub(super) fn answer_query(&mut self, slot: u32) -> Vec<u8> {
        let flight = self.network.flight(slot);
        let (asker, bytes, is_copy) = (flight.datagram.from, flight.payload.clone(), flight.is_copy);
        let Some(query) = Packet::parse(&bytes).ok().filter(|it| !it.has_flags(PacketFlag::RESPONSE)) else {
            return Vec::new();
        };
        let mut answer = Packet::new_reply(query.id());
        answer.set_flags(PacketFlag::RECURSION_AVAILABLE);
        if query.has_flags(PacketFlag::RECURSION_DESIRED) {
            answer.set_flags(PacketFlag::RECURSION_DESIRED);
        }
        *answer.opt_mut() = query.opt().map(|it| OPT { opt_codes: Vec::new(), version: 0, flags: 0, ..*it });
        let ([question], OPCODE::StandardQuery) = (&query.questions[..], query.opcode()) else {
            *answer.rcode_mut() = RCODE::NotImplemented;
            return answer.build_bytes_vec().unwrap_or_default();
        };
        let name = key(&question.qname.to_string());
        answer.questions.push(question.clone());
        if let Some(meanings) = self.names.meanings.get(&name) {
            let data = meanings.iter().flat_map(|meaning| self.data_of(meaning));
            let records =
                data.map(|data| ResourceRecord::new(question.qname.clone(), CLASS::IN, LIFETIME, data));
            answer.answers.extend(records.filter(|record| record.match_qtype(question.qtype)));
        } else {
            *answer.rcode_mut() = RCODE::NameError;
            self.network.unheard.count(Kind::UnknownName, asker, &name);
        }
        let room = query.opt().map_or(ANSWER_MAX, |it| it.udp_packet_size.max(ANSWER_MAX));
        let whole = answer.build_bytes_vec_compressed().ok().filter(|answer| answer.len() <= room.into());
        // A copy may be damaged, so it says nothing of the room that its sender has offered.
        if whole.is_none() && is_copy {
            return Vec::new();
        }
        whole.unwrap_or_else(|| {
            self.conclusion.get_or_insert(Conclusion::Rejected(format!(
                "the answer for `{name}` exceeds the {room} bytes that its query allows, and the name server has no TCP; \
                 give that name fewer nodes or less text"
            )));
            Vec::new()
        })
    }

    fn data_of(&self, meaning: &Meaning) -> Vec<RData<'static>> {
        match *meaning {
            Meaning::Text(ref text) => {
                Vec::from_iter(TXT::try_from(text.as_str()).map(|it| RData::TXT(it.into_owned())))
            }
            Meaning::Node(node) => {
                let second =
                    (self.routes.families(node) == Families::Both).then(|| self.routes.address_v6(node));
                let data = |address: SocketAddr| match address.ip().to_canonical() {
                    IpAddr::V4(ip) => RData::A(ip.into()),
                    IpAddr::V6(ip) => RData::AAAA(ip.into()),
                };
                [self.routes.address(node)].into_iter().chain(second).map(data).collect()
            }
        }
    }
}
