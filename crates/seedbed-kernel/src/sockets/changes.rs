//! Changes to `eth0` during a boot, and what they do to the sockets that are open.

use std::net::SocketAddr;

use seedbed_machine::place::Ipv6Addresses;

use super::netlink;
use crate::descriptors::Object;
use crate::kernel::Kernel;
use crate::network::{Ip, Network, requests};
use crate::setup::Setup;
use seedbed_machine::wire::USUAL_MTU;

impl Kernel {
    /// Gives the machine these addresses, if it has others. Its sockets keep those that they are bound to.
    pub fn roam(&mut self, address: SocketAddr, prefix: u8, ipv6: Option<Ipv6Addresses>) {
        if address != self.setup.address {
            self.setup = Setup { address, prefix, ipv6, ..self.setup };
            self.has_roamed = true;
            let mut network = Network::new(&self.setup);
            network.ethernet_mtu = self.network.ethernet_mtu;
            if let Some(stack) = &self.stack {
                let is_lost = |ip: Ip| self.network.is_local(ip) && !network.is_local(ip);
                stack.borrow_mut().lose_addresses(|ip| is_lost(ip.into()));
            }
            self.change_network(network);
        }
    }

    /// Gives its interface this MTU, or else the usual one.
    #[inline]
    pub fn set_mtu(&mut self, mtu: Option<u16>) {
        if mtu.unwrap_or(USUAL_MTU) != self.network.ethernet_mtu {
            let mut network = self.network;
            network.ethernet_mtu = mtu.unwrap_or(USUAL_MTU);
            self.change_network(network);
        }
    }

    #[cold]
    fn change_network(&mut self, new: Network) {
        let old = std::mem::replace(&mut self.network, new);
        let notices = requests::notices(&old, &new);
        for id in Vec::from_iter(self.descriptors.objects().map(|(id, _)| id)) {
            match &mut self.descriptors[id].object {
                Object::Netlink(_) => netlink::tell(self, id, &notices),
                Object::Inet(socket) if socket.path_mtu == Some(old.ethernet_mtu.into()) => {
                    socket.path_mtu = Some(new.ethernet_mtu.into())
                }
                _ => {}
            }
        }
    }
}
