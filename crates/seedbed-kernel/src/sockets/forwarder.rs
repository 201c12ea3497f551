//! What answers at the address in `/etc/resolv.conf`. As in a container, the machine forwards the DNS queries that are sent
//! there, unless a socket of the node takes them. So the file never changes, and a resolver that has read it at boot also
//! finds a name server that starts later.

use std::net::IpAddr;

use seedbed_machine::names::NameQuery;
use seedbed_machine::port::Port;
use simple_dns::{Packet, PacketFlag, RCODE};

use super::address::{Endpoint, Protocol};
use super::datagram::Datagram;
use crate::kernel::Kernel;
use crate::network::{Device, Ip};
use crate::state::object_id::ObjectId;

pub(super) const FORWARDER: Endpoint = Endpoint { ip: Ip::LOCALHOST_V4, port: 53 };

/// The name that a query asks for, and the answer that there is none.
fn denial(query: &[u8]) -> Option<(String, Vec<u8>)> {
    let query = Packet::parse(query).ok().filter(|it| !it.has_flags(PacketFlag::RESPONSE))?;
    let mut answer = Packet::new_reply(query.id());
    answer.set_flags(PacketFlag::RECURSION_DESIRED | PacketFlag::RECURSION_AVAILABLE);
    (*answer.rcode_mut(), answer.questions) = (RCODE::NameError, query.questions);
    Some((answer.questions.first()?.qname.to_string(), answer.build_bytes_vec().ok()?))
}

impl Kernel {
    /// Whether a socket of the node takes what is sent to the forwarder's address.
    pub fn serves_names(&self) -> bool {
        self.sockets_on(Protocol::Udp, FORWARDER.port).any(|(_, socket)| socket.covers(FORWARDER.ip))
    }

    /// Sends a datagram for the port of DNS on to the name server, and says whether it was one for that.
    #[cold]
    pub(super) fn forward_query(&mut self, asker: ObjectId, query: &Datagram, port: &mut dyn Port) -> bool {
        if query.to != FORWARDER || self.serves_names() {
            self.forwarded.remove(&(query.from.port, query.to.ip.unmapped()));
            return false;
        }
        let conditions = port.conditions();
        let Some(server) = conditions.name_server else {
            let Some((name, payload)) = denial(&query.payload) else { return false };
            port.report_unknown_name(&name);
            self.transmit(
                asker,
                Datagram { device: Device::Loopback, ..Datagram::new(FORWARDER, query.from, payload) },
            );
            return true;
        };
        self.forwarded.insert((query.from.port, server), query.from.ip);
        if conditions.send_error.is_none() {
            let source = Endpoint { ip: self.network.own(), ..query.from }.unmapped();
            port.send_from(
                source,
                (server, FORWARDER.port).into(),
                &query.payload,
                NameQuery.into(),
                Default::default(),
            );
        }
        true
    }

    /// Makes the answer to a forwarded query come from where the query was sent.
    #[cold]
    pub(super) fn restore_answer(&self, answer: &mut Datagram) {
        let server: IpAddr = answer.from.ip.unmapped();
        if let Some(&asker) = self.forwarded.get(&(answer.to.port, server)) {
            (answer.from, answer.to.ip, answer.device) = (FORWARDER, asker, Device::Loopback);
        }
    }
}
