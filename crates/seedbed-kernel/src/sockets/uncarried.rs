//! Traffic that the network does not carry. The simulator hears of each attempt, and asks the machines that it would have
//! reached whether anything there would have taken it.

use seedbed_sim::Uncarried;
use syscalls::Errno;

use super::address::{Endpoint, Protocol};
use super::datagram::Traffic;
use super::multicast;
use crate::Kernel;
use crate::descriptors::ObjectId;
use crate::network::{Device, Ip, Route};

/// The scope of a group of IPv6 that does not leave its machine.
const INTERFACE_LOCAL: u16 = 1;

impl Kernel {
    /// Whether a socket would take this, if it arrived now.
    pub fn would_receive(&self, uncarried: Uncarried) -> bool {
        match uncarried {
            Uncarried::Datagram(to) | Uncarried::Ipv6Multicast { to, .. } => {
                self.is_in_group((&to).into(), Device::Ethernet)
            }
        }
    }

    /// Whether a socket would take a multicast that came by this interface.
    fn is_in_group(&self, Endpoint { ip, port }: Endpoint, device: Device) -> bool {
        self.has_joined(ip, device)
            && self.sockets_on(Protocol::Udp, port).any(|(_, socket)| socket.takes_for_group(ip, device))
    }

    /// Finds a socket's route, and reports traffic that has none only because IPv6 does not leave the machine.
    pub(super) fn route_or_report(
        &mut self,
        id: ObjectId,
        bound: Ip,
        to: Endpoint,
        device: Option<Device>,
    ) -> Result<Route, Errno> {
        let route = self.network.route(bound, to.ip, device);
        if !to.ip.is_v4() && !bound.is_v4() && matches!(route, Err(Errno::ENETUNREACH)) {
            self.traffic.push_back(Traffic::Uncarried(self.over_ipv6(id, to, device)));
        }
        route
    }

    /// What a socket would have sent to an address of IPv6.
    fn over_ipv6(&self, id: ObjectId, to: Endpoint, device: Option<Device>) -> Uncarried {
        let socket = self.inet(id);
        if to.ip.is_multicast() {
            let usual =
                || Device::with_index(socket.options.changed(libc::SOL_IPV6, libc::IPV6_MULTICAST_IF)?);
            let device = device.or_else(usual).unwrap_or(Device::Ethernet);
            let leaves = device == Device::Ethernet && to.ip.to_v6().segments()[0] & 0xf > INTERFACE_LOCAL;
            let has_own_receiver =
                (multicast::loops(&socket.options) || !leaves) && self.is_in_group(to, device);
            Uncarried::Ipv6Multicast { to: to.unmapped(), has_own_receiver, leaves }
        } else {
            Uncarried::Datagram(to.unmapped())
        }
    }
}
