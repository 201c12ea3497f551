//! The answers to requests on a `NETLINK_ROUTE` socket. They have only the attributes that the model has a value for.

use std::net::IpAddr;

use bytemuck::{Pod, Zeroable, bytes_of};
use libc::*;
use syscalls::Errno;

use super::interfaces::Interface;
use super::ip::Ip;
use super::routes::{Device, Network};
use crate::calls::{Outcome, refuse};

/// `struct nlmsghdr`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Header {
    length: u32,
    kind: u16,
    flags: u16,
    sequence: u32,
    port_id: u32,
}

/// The size of a `struct rtmsg`.
const ROUTE_HEADER: usize = 12;
/// The kinds of messages come in fours: new, delete, get and set.
const GET: u16 = 2;

/// The datagrams that answer a request.
pub(crate) fn answer(network: &Network, request: &[u8], port_id: u32) -> Outcome<Vec<Vec<u8>>> {
    let Some((header, body)) = request.split_at_checked(size_of::<Header>()) else { return Ok(Vec::new()) };
    let header: Header = bytemuck::pod_read_unaligned(header);
    let message = |kind, flags: i32, body: &[u8]| {
        let length = (size_of::<Header>() + body.len()) as u32;
        [bytes_of(&Header { length, kind, flags: flags as u16, port_id, ..header }), body].concat()
    };
    let status =
        |errno: i32| message(NLMSG_ERROR as u16, 0, &[bytes_of(&-errno), bytes_of(&header)].concat());
    if header.kind % 4 != GET {
        return Ok(vec![status(EPERM)]);
    }
    let kind = header.kind - GET;
    if i32::from(header.flags) & NLM_F_DUMP != 0 {
        let bodies = list(network, header.kind, body.first().copied().unwrap_or(0))?;
        let list = Vec::from_iter(bodies.iter().flat_map(|body| message(kind, NLM_F_MULTI, body)));
        let end = message(NLMSG_DONE as u16, NLM_F_MULTI, &[0; 4]);
        return Ok([list, end].into_iter().filter(|datagram| !datagram.is_empty()).collect());
    }
    let receipt = (i32::from(header.flags) & NLM_F_ACK != 0).then(|| status(0));
    Ok(match look_up(network, header.kind, body)? {
        Ok(body) => [message(kind, 0, &body)].into_iter().chain(receipt).collect(),
        Err(errno) => vec![status(errno.into_raw())],
    })
}

fn unknown(kind: u16) -> crate::calls::Stop {
    refuse("asked a routing socket a question that is not simulated", format!("kind {kind}"))
}

/// The bodies of the messages that list everything of one kind, for one family or for all.
fn list(network: &Network, kind: u16, family: u8) -> Outcome<Vec<Vec<u8>>> {
    let interfaces = Interface::all(network);
    let mut bodies = match kind {
        RTM_GETLINK => return Ok(interfaces.iter().map(link).collect()),
        RTM_GETADDR => addresses(network),
        RTM_GETROUTE => routes(network),
        RTM_GETNEIGH => Vec::new(),
        _ => return Err(unknown(kind)),
    };
    bodies.retain(|body| family == 0 || body[0] == family);
    Ok(bodies)
}

/// The body of the answer to a request that is not for a list, or its error.
fn look_up(network: &Network, kind: u16, body: &[u8]) -> Outcome<Result<Vec<u8>, Errno>> {
    Ok(match kind {
        RTM_GETROUTE => route_to(network, body),
        RTM_GETLINK => {
            let name = find_attribute(body.get(size_of::<ifinfomsg>()..).unwrap_or_default(), IFLA_IFNAME);
            let is_meant = |interface: &&Interface| match name {
                Some(name) => interface.is_named(name),
                None => body.get(4..8) == Some(bytes_of(&interface.device.index())),
            };
            Interface::all(network).iter().find(is_meant).map(link).ok_or(Errno::ENODEV)
        }
        _ => return Err(unknown(kind)),
    })
}

/// The value of the first `struct rtattr` of this kind.
fn find_attribute(mut attributes: &[u8], wanted: u16) -> Option<&[u8]> {
    loop {
        let [length, kind]: [u16; 2] = bytemuck::pod_read_unaligned(attributes.get(..4)?);
        let value = attributes.get(4..length.into())?;
        if kind == wanted {
            return Some(value);
        }
        attributes = attributes.get(usize::from(length).next_multiple_of(4)..)?;
    }
}

/// A `struct rtattr` and its value, padded to a multiple of four bytes.
fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [bytes_of(&[4 + value.len() as u16, kind]), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

/// An attribute with an address, or nothing.
fn address_attribute(kind: u16, address: Option<IpAddr>) -> Vec<u8> {
    match address {
        Some(IpAddr::V4(address)) => attribute(kind, &address.octets()),
        Some(IpAddr::V6(address)) => attribute(kind, &address.octets()),
        None => Vec::new(),
    }
}

fn family(address: IpAddr) -> u8 {
    (if address.is_ipv4() { AF_INET } else { AF_INET6 }) as u8
}

/// A `struct ifinfomsg` and its attributes.
fn link(interface: &Interface) -> Vec<u8> {
    let state = if interface.device == Device::Loopback { IF_OPER_UNKNOWN } else { IF_OPER_UP };
    [
        bytes_of(&[AF_UNSPEC as u16, interface.hardware_type]),
        bytes_of(&[interface.device.index(), interface.flags, 0]),
        &attribute(IFLA_IFNAME, interface.name),
        &attribute(IFLA_MTU, bytes_of(&(interface.device.mtu() as u32))),
        &attribute(IFLA_OPERSTATE, &[state as u8]),
        &attribute(IFLA_ADDRESS, &interface.hardware_address),
    ]
    .concat()
}

/// A `struct ifaddrmsg` and its attributes for each address, with those of IPv4 first.
fn addresses(network: &Network) -> Vec<Vec<u8>> {
    let describe = |interface: &Interface, address: IpAddr, prefix: u8| {
        let scope = if interface.device == Device::Loopback { RT_SCOPE_HOST } else { RT_SCOPE_UNIVERSE };
        let header = [family(address), prefix, IFA_F_PERMANENT as u8, scope];
        let mut body = [&header, bytes_of(&interface.device.index())].concat();
        body.extend(address_attribute(IFA_ADDRESS, Some(address)));
        if address.is_ipv4() {
            body.extend(address_attribute(IFA_LOCAL, Some(address)));
            body.extend(address_attribute(IFA_BROADCAST, interface.broadcast(network).map(Ip::unmapped)));
            body.extend(attribute(IFA_LABEL, interface.name));
        }
        body
    };
    let [loopback, ethernet] = &Interface::all(network);
    let (own, prefix) = (network.own(), network.ethernet.prefix);
    let mut bodies = vec![
        describe(loopback, Ip::LOCALHOST_V4.unmapped(), network.loopback.prefix),
        describe(loopback, Ip::LOCALHOST_V6.unmapped(), 128),
        match network.is_mapped {
            true => describe(ethernet, own.to_v6().into(), 96 + prefix),
            false => describe(ethernet, own.unmapped(), prefix),
        },
    ];
    bodies.sort_by_key(|body| body[0]);
    bodies
}

/// An entry of a routing table, or the answer to a question about one address.
#[derive(Clone, Copy)]
struct Entry {
    destination: Ip,
    prefix: u8,
    table: u8,
    protocol: u8,
    scope: u8,
    kind: u8,
    device: Device,
    source: Option<Ip>,
    gateway: Option<Ip>,
}

impl Entry {
    /// A `struct rtmsg` and its attributes.
    fn encode(self) -> Vec<u8> {
        let Self { prefix, table, protocol, scope, kind, .. } = self;
        let destination = self.destination.unmapped();
        let header: [u8; ROUTE_HEADER] =
            [family(destination), prefix, 0, 0, table, protocol, scope, kind, 0, 0, 0, 0];
        [
            &header[..],
            &attribute(RTA_TABLE, bytes_of(&u32::from(table))),
            &address_attribute(RTA_DST, (prefix > 0).then_some(destination)),
            &address_attribute(RTA_PREFSRC, self.source.map(Ip::unmapped)),
            &address_attribute(RTA_GATEWAY, self.gateway.map(Ip::unmapped)),
            &attribute(RTA_OIF, bytes_of(&self.device.index())),
        ]
        .concat()
    }
}

/// The main table: the default route, and the subnet's.
fn routes(network: &Network) -> Vec<Vec<u8>> {
    let subnet = Entry {
        destination: network.ethernet.first(),
        prefix: network.ethernet.prefix,
        table: RT_TABLE_MAIN,
        protocol: RTPROT_KERNEL,
        scope: RT_SCOPE_LINK,
        kind: RTN_UNICAST,
        device: Device::Ethernet,
        source: Some(network.own()),
        gateway: None,
    };
    let default = Entry {
        prefix: 0,
        protocol: RTPROT_BOOT,
        scope: if network.gateway.is_some() { RT_SCOPE_UNIVERSE } else { RT_SCOPE_LINK },
        gateway: network.gateway,
        ..subnet
    };
    [default, subnet].map(Entry::encode).into()
}

/// The route that a `struct rtmsg` asks for.
fn route_to(network: &Network, request: &[u8]) -> Result<Vec<u8>, Errno> {
    let asked = find_attribute(request.get(ROUTE_HEADER..).ok_or(Errno::EINVAL)?, RTA_DST);
    let asked = asked.unwrap_or(&[0; 16]);
    let asked = match i32::from(request[0]) {
        AF_INET => asked.first_chunk::<4>().map(|&octets| Ip::v4(octets.into())),
        _ => asked.first_chunk::<16>().map(|&octets| Ip::v6(octets.into())),
    };
    let route =
        network.route(Ip::ANY_V6, asked.filter(|&ip| ip != Ip::ANY_V6).ok_or(Errno::ENETUNREACH)?, None)?;
    let to = route.destination;
    let kind = match to {
        _ if network.is_local(to) => RTN_LOCAL,
        _ if network.is_broadcast(to) => RTN_BROADCAST,
        _ if to.is_multicast() => RTN_MULTICAST,
        _ => RTN_UNICAST,
    };
    let entry = Entry {
        destination: to,
        prefix: if to.is_v4() { 32 } else { 128 },
        table: if to.is_v4() { RT_TABLE_MAIN } else { RT_TABLE_LOCAL },
        protocol: if to.is_v4() { RTPROT_UNSPEC } else { RTPROT_KERNEL },
        scope: RT_SCOPE_UNIVERSE,
        kind,
        device: if kind == RTN_LOCAL { Device::Loopback } else { route.device },
        source: Some(route.source),
        gateway: network.gateway.filter(|_| kind == RTN_UNICAST && !network.ethernet.contains(to)),
    };
    Ok(entry.encode())
}
