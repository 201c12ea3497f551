//! Which addresses are the machine's own, and how a packet gets to any other.

use syscalls::Errno;

use super::ip::{Ip, Subnet};
use crate::setup::Setup;

/// One of the machine's two interfaces.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Device {
    Loopback = 1,
    Ethernet = 2,
}

impl Device {
    pub fn with_index(index: i32) -> Option<Self> {
        [Self::Loopback, Self::Ethernet].into_iter().find(|device| device.index() == index)
    }

    pub fn index(self) -> i32 {
        self as i32
    }
}

/// How a packet is sent.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub source: Ip,
    /// What was asked for, unless that was a wildcard.
    pub destination: Ip,
    /// The interface that it leaves by. For an address of the machine's own, it is the one that has the address.
    pub device: Device,
}

/// The machine's place in the network. It is replaced when the machine roams.
#[derive(Clone, Copy)]
pub(crate) struct Network {
    pub loopback: Subnet,
    /// It has the node's IPv4 address.
    pub ethernet: Option<Subnet>,
    pub gateway: Option<Ip>,
    /// The node's IPv6 address, and its link-local one.
    pub own_v6: Option<[Ip; 2]>,
    own: Ip,
    /// Whether the node knows its address in the mapped form of IPv6.
    pub is_mapped: bool,
    pub hardware_address: [u8; 6],
    pub ethernet_mtu: u16,
}

impl Network {
    pub fn new(setup: &Setup) -> Self {
        let own = Ip::from(setup.address.ip());
        let ethernet = own.is_v4().then_some(Subnet { own, prefix: setup.prefix });
        // If the nodes lie in 127.0.0.0/8, only its first /16 stays inside each, and no router joins them.
        let is_in_loopback = own.unmapped().is_loopback();
        let [a, b, c, d] = setup.node.map_or(u32::MAX, |node| node.0).to_be_bytes();
        Self {
            loopback: Subnet { own: Ip::LOCALHOST_V4, prefix: if is_in_loopback { 16 } else { 8 } },
            ethernet,
            gateway: ethernet.and_then(Subnet::router).filter(|&router| !is_in_loopback && router != own),
            own_v6: setup.ipv6.map(|it| [it.routable, it.link_local].map(Ip::v6)),
            own,
            is_mapped: setup.address.is_ipv6() && own.is_v4(),
            hardware_address: [2, 0, a, b, c, d],
            ethernet_mtu: seedbed_machine::wire::USUAL_MTU,
        }
    }

    /// The node's address, which is of IPv4 unless it has none.
    pub fn own(&self) -> Ip {
        self.own
    }

    /// The interface's subnet of IPv4.
    pub fn subnet(&self, device: Device) -> Option<Subnet> {
        match device {
            Device::Loopback => Some(self.loopback),
            Device::Ethernet => self.ethernet,
        }
    }

    /// The subnets of IPv6 on `eth0`. The link-local one is last.
    pub fn subnets_v6(&self) -> impl Iterator<Item = Subnet> + use<> {
        self.own_v6.into_iter().flatten().map(|own| Subnet { own, prefix: 64 })
    }

    /// The router by which a packet for another machine leaves, unless that is a neighbour.
    pub fn gateway_for(&self, to: Ip) -> Option<Ip> {
        let gateway = if to.is_v4() { self.gateway } else { Some(Ip::ROUTER_V6) };
        gateway.filter(|_| !self.subnets_v6().chain(self.ethernet).any(|subnet| subnet.contains(to)))
    }

    /// Whether `eth0` has an address of this one's version.
    pub fn has_version_of(&self, ip: Ip) -> bool {
        if ip.is_v4() { self.ethernet.is_some() } else { self.own_v6.is_some() }
    }

    pub fn is_loopback(&self, ip: Ip) -> bool {
        self.loopback.contains(ip) || ip == Ip::LOCALHOST_V6
    }

    /// The interface that has this address.
    pub fn device_of(&self, ip: Ip) -> Option<Device> {
        match ip == self.own || self.own_v6.is_some_and(|own| own.contains(&ip)) {
            true => Some(Device::Ethernet),
            false => (self.is_loopback(ip) && !self.is_broadcast(ip)).then_some(Device::Loopback),
        }
    }

    /// Whether it is one of the machine's own.
    pub fn is_local(&self, ip: Ip) -> bool {
        self.device_of(ip).is_some()
    }

    pub fn is_broadcast(&self, ip: Ip) -> bool {
        [Some(Ip::BROADCAST), self.ethernet.and_then(Subnet::broadcast), self.loopback.broadcast()]
            .contains(&Some(ip))
    }

    /// Whether it names any number of receivers.
    pub fn is_group(&self, ip: Ip) -> bool {
        self.is_broadcast(ip) || ip.is_multicast()
    }

    /// Whether even a socket with `IPV6_V6ONLY` may use this address of a node, in its mapped form. That is so only if the
    /// machine knows its own in that form, or is among nodes on loopback, which can have no other of IPv6.
    pub fn can_stand_for_v6(&self, ip: Ip) -> bool {
        (self.is_mapped || self.own.unmapped().is_loopback())
            && ip.is_v4()
            && !ip.is_wildcard()
            && !self.is_loopback(ip)
            && !self.is_group(ip)
    }

    /// The address from which the machine would answer `sender`.
    pub fn answering_address(&self, sender: Ip) -> Ip {
        if self.is_local(sender) { sender } else { self.own() }
    }

    pub fn mtu_of(&self, device: Device) -> usize {
        match device {
            Device::Loopback => 65_536,
            Device::Ethernet => self.ethernet_mtu.into(),
        }
    }

    /// The longest packet that a route takes whole. What is for the machine itself passes through `lo`.
    pub fn mtu(&self, route: &Route) -> usize {
        let mtu = self.mtu_of(if self.is_local(route.destination) { Device::Loopback } else { route.device });
        if route.destination.is_v4() { mtu.min(u16::MAX.into()) } else { mtu }
    }

    /// How a socket that is bound to `bound` sends to `to`. It may have chosen the interface for what goes to a group,
    /// or to a link-local address.
    pub fn route(&self, bound: Ip, to: Ip, group_device: Option<Device>) -> Result<Route, Errno> {
        let source = Some(bound).filter(|&bound| !bound.is_wildcard());
        // A wildcard as the destination means this machine.
        let destination = match to {
            Ip::ANY_V4 => source.filter(|source| source.is_v4()).unwrap_or(Ip::LOCALHOST_V4),
            Ip::ANY_V6 => Ip::LOCALHOST_V6,
            _ => to,
        };
        match (source, destination.is_v4()) {
            (_, false) => return self.route_v6(bound, destination, group_device),
            (Some(source), true) if !source.is_v4() => Err(Errno::ENETUNREACH),
            (Some(source), true) if source.is_multicast() || source == Ip::BROADCAST => Err(Errno::EINVAL),
            (Some(source), true) if !self.is_local(source) => Err(Errno::ENETUNREACH),
            _ => Ok(()),
        }?;
        let (device, usual_source) = match destination {
            _ if destination.is_multicast() || destination == Ip::BROADCAST => {
                let device = group_device.or_else(|| self.device_of(source?));
                (device.unwrap_or(Device::Ethernet), self.own())
            }
            _ if self.is_loopback(destination) || to.is_wildcard() => (Device::Loopback, Ip::LOCALHOST_V4),
            _ => (Device::Ethernet, self.own()),
        };
        if device == Device::Ethernet && self.ethernet.is_none() {
            return Err(Errno::ENETUNREACH);
        }
        let source = source.unwrap_or(if usual_source.is_v4() { usual_source } else { Ip::ANY_V4 });
        if self.is_loopback(source) && device != Device::Loopback && !self.is_local(destination) {
            return Err(Errno::EINVAL);
        }
        Ok(Route { source, destination, device })
    }

    fn route_v6(&self, bound: Ip, destination: Ip, chosen: Option<Device>) -> Result<Route, Errno> {
        let (device, usual_source) = match self.own_v6.filter(|_| chosen != Some(Device::Loopback)) {
            _ if destination == Ip::LOCALHOST_V6 => (Device::Loopback, destination),
            Some([own, link_local]) => {
                (Device::Ethernet, if destination.needs_scope() { link_local } else { own })
            }
            None => return Err(Errno::ENETUNREACH),
        };
        if bound.is_v4() {
            return Err(Errno::EAFNOSUPPORT);
        }
        let source = if bound.is_wildcard() || bound.is_multicast() { usual_source } else { bound };
        Ok(Route { source, destination, device })
    }
}
