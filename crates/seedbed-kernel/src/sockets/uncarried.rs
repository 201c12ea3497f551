//! Traffic that the network does not carry. The simulator hears of each attempt, and asks the machines that it would have
//! reached whether anything there would have taken it.

use std::net::SocketAddr;

use seedbed_sim::Uncarried;
use syscalls::Errno;

use super::address::{Endpoint, Protocol};
use super::datagram::Traffic;
use crate::Kernel;
use crate::network::{Device, Ip, Route};

impl Kernel {
    /// Whether a socket would take this, if it arrived now.
    pub fn would_receive(&self, uncarried: Uncarried) -> bool {
        match uncarried {
            Uncarried::Dial(to) | Uncarried::LocalDial { to, .. } => {
                let Endpoint { ip, port } = (&to).into();
                let mut sockets = self.sockets_on(Protocol::Tcp, port);
                sockets.any(|(_, socket)| socket.options.listening && socket.covers(ip))
            }
            Uncarried::Datagram(to) => {
                let Endpoint { ip, port } = (&to).into();
                (self.network.is_broadcast(ip) || ip.is_multicast() && self.has_joined(ip, Device::Ethernet))
                    && self
                        .sockets_on(Protocol::Udp, port)
                        .any(|(_, socket)| socket.takes_for_group(ip, Device::Ethernet))
            }
        }
    }

    /// Finds a route, and reports traffic that has none only because IPv6 does not leave the machine.
    pub(super) fn route_or_report(
        &mut self,
        bound: Ip,
        to: Endpoint,
        device: Option<Device>,
        kind: fn(SocketAddr) -> Uncarried,
    ) -> Result<Route, Errno> {
        let route = self.network.route(bound, to.ip, device);
        if !to.ip.is_v4() && !bound.is_v4() && matches!(route, Err(Errno::ENETUNREACH)) {
            self.traffic.push_back(Traffic::Uncarried(kind(to.unmapped())));
        }
        route
    }
}
