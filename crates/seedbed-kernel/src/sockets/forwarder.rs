//! What answers at the address in `/etc/resolv.conf`. As in a container, the machine forwards the DNS queries that are sent
//! there, unless a socket of the node takes them. So the file never changes, and a resolver that has read it at boot also
//! finds a name server that starts later.

use std::net::IpAddr;

use seedbed_sim::{NameQuery, Port};

use super::address::{Endpoint, Protocol};
use super::datagram::Datagram;
use crate::kernel::Kernel;
use crate::network::{Device, Ip};

pub(super) const FORWARDER: Endpoint = Endpoint { ip: Ip::LOCALHOST_V4, port: 53 };

impl Kernel {
    /// Whether a socket of the node takes what is sent to the forwarder's address.
    pub fn serves_names(&self) -> bool {
        self.sockets_on(Protocol::Udp, FORWARDER.port).any(|(_, socket)| socket.covers(FORWARDER.ip))
    }

    /// Sends a datagram for the port of DNS on to the name server, and says whether it was one for that.
    #[cold]
    pub(super) fn forward_query(&mut self, query: &Datagram, port: &mut dyn Port) -> bool {
        if query.to != FORWARDER || self.serves_names() {
            self.forwarded.remove(&(query.from.port, query.to.ip.unmapped()));
            return false;
        }
        let conditions = port.conditions();
        let Some(server) = conditions.name_server else {
            port.report_unknown_name("a name at 127.0.0.1:53");
            return false;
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
