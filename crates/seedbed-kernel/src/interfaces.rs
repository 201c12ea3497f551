//! The machine's network interfaces, as netlink and the older `ioctl` requests describe them.
//!
//! There are two, and they never change: `lo`, and `eth0`, which has the node's address and the default route.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use bytemuck::{Pod, Zeroable, bytes_of};
use syscalls::Errno;

use crate::calls::{Outcome, refuse};
use crate::{Memory, Setup};

struct Interface {
    index: u32,
    name: &'static str,
    flags: i32,
    hardware_type: u16,
    hardware_address: [u8; 6],
    mtu: u32,
    /// Each address, with the length of its network's prefix.
    addresses: Vec<(IpAddr, u8)>,
}

const ETHERNET_INDEX: u32 = 2;

fn interfaces(setup: &Setup) -> [Interface; 2] {
    const WORKING: i32 = libc::IFF_UP | libc::IFF_RUNNING | libc::IFF_LOWER_UP;
    let [a, b, c, d] = setup.node.map_or(u32::MAX, |node| node.0).to_be_bytes();
    [
        Interface {
            index: 1,
            name: "lo",
            flags: WORKING | libc::IFF_LOOPBACK,
            hardware_type: libc::ARPHRD_LOOPBACK,
            hardware_address: [0; 6],
            mtu: 65_536,
            addresses: vec![(Ipv4Addr::LOCALHOST.into(), 16), (Ipv6Addr::LOCALHOST.into(), 128)],
        },
        Interface {
            index: ETHERNET_INDEX,
            name: "eth0",
            flags: WORKING,
            hardware_type: libc::ARPHRD_ETHER,
            hardware_address: [2, 0, a, b, c, d],
            mtu: 1500,
            addresses: vec![(setup.address.ip(), 8)],
        },
    ]
}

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

/// The datagrams that answer a request on a `NETLINK_ROUTE` socket.
pub(crate) fn answer(setup: &Setup, request: &[u8], port_id: u32) -> Outcome<Vec<Vec<u8>>> {
    let Some((header, body)) = request.split_at_checked(size_of::<Header>()) else { return Ok(Vec::new()) };
    let header: Header = bytemuck::pod_read_unaligned(header);
    let message = |kind, flags: i32, body: &[u8]| {
        let length = (size_of::<Header>() + body.len()) as u32;
        [bytes_of(&Header { length, kind, flags: flags as u16, port_id, ..header }), body].concat()
    };
    let is_wanted = |family| body.first().is_none_or(|&wanted| wanted == 0 || wanted == family);
    let is_list = i32::from(header.flags) & libc::NLM_F_DUMP != 0;
    let (kind, bodies) = match header.kind {
        libc::RTM_GETLINK if is_list => (libc::RTM_NEWLINK, interfaces(setup).iter().map(link).collect()),
        libc::RTM_GETADDR if is_list => {
            let all = interfaces(setup).into_iter().flat_map(|interface| addresses(&interface));
            (libc::RTM_NEWADDR, all.filter(|body| is_wanted(body[0])).collect())
        }
        libc::RTM_GETROUTE if is_list => {
            (libc::RTM_NEWROUTE, Vec::from_iter(Some(default_route(setup)).filter(|body| is_wanted(body[0]))))
        }
        libc::RTM_GETNEIGH if is_list => (libc::RTM_NEWNEIGH, Vec::new()),
        _ => {
            let status = |errno: i32| {
                message(libc::NLMSG_ERROR as u16, 0, &[bytes_of(&-errno), bytes_of(&header)].concat())
            };
            let wants_receipt = i32::from(header.flags) & libc::NLM_F_ACK != 0;
            return Ok(match look_up(setup, header.kind, body)? {
                Ok((kind, body)) => {
                    [message(kind, 0, &body)].into_iter().chain(wants_receipt.then(|| status(0))).collect()
                }
                Err(errno) => vec![status(errno.into_raw())],
            });
        }
    };
    let list = Vec::from_iter(bodies.iter().flat_map(|body| message(kind, libc::NLM_F_MULTI, body)));
    let end = message(libc::NLMSG_DONE as u16, libc::NLM_F_MULTI, &[0; 4]);
    Ok([list, end].into_iter().filter(|datagram| !datagram.is_empty()).collect())
}

/// The kind and the body of the answer to a request that is not for a list, or its error.
fn look_up(setup: &Setup, kind: u16, body: &[u8]) -> Outcome<Result<(u16, Vec<u8>), Errno>> {
    /// The kinds come in fours: new, delete, get and set.
    const GET: u16 = 2;
    Ok(match kind {
        libc::RTM_GETROUTE => route_to(setup, body).map(|route| (libc::RTM_NEWROUTE, route)),
        libc::RTM_GETLINK => {
            let name = find_attribute(
                body.get(size_of::<libc::ifinfomsg>()..).unwrap_or_default(),
                libc::IFLA_IFNAME,
            );
            let is_meant = |interface: &Interface| match name {
                Some(name) => name.split(|&byte| byte == 0).next() == Some(interface.name.as_bytes()),
                None => body.get(4..8) == Some(bytes_of(&interface.index)),
            };
            interfaces(setup)
                .into_iter()
                .find(is_meant)
                .map(|it| (libc::RTM_NEWLINK, link(&it)))
                .ok_or(Errno::ENODEV)
        }
        _ if kind % 4 != GET => Err(Errno::EPERM),
        _ => {
            return Err(refuse(
                "asked a routing socket a question that is not simulated",
                format!("kind {kind}"),
            ));
        }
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

/// The route that a `struct rtmsg` asks for. Only IPv4 leaves the machine.
fn route_to(setup: &Setup, request: &[u8]) -> Result<Vec<u8>, Errno> {
    let destination = find_attribute(request.get(ROUTE_HEADER..).ok_or(Errno::EINVAL)?, libc::RTA_DST);
    let destination = destination.unwrap_or(&[0; 4]);
    let (kind, index, source) = match (i32::from(request[0]), destination) {
        (libc::AF_INET, [127, 0, _, _] | [0, 0, 0, 0]) => (libc::RTN_LOCAL, 1, Ipv4Addr::LOCALHOST.into()),
        (libc::AF_INET, _) => (libc::RTN_UNICAST, ETHERNET_INDEX, setup.address.ip().to_canonical()),
        _ if destination == Ipv6Addr::LOCALHOST.octets() => (libc::RTN_LOCAL, 1, Ipv6Addr::LOCALHOST.into()),
        _ => return Err(Errno::ENETUNREACH),
    };
    Ok(route(destination, [libc::RTPROT_UNSPEC, libc::RT_SCOPE_UNIVERSE, kind], index, source))
}

/// A `struct rtattr` and its value, padded to a multiple of four bytes.
fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut bytes = [bytes_of(&[4 + value.len() as u16, kind]), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn name_attribute(kind: u16, interface: &Interface) -> Vec<u8> {
    attribute(kind, &[interface.name.as_bytes(), b"\0"].concat())
}

fn family_and_octets(address: IpAddr) -> (u8, Vec<u8>) {
    match address {
        IpAddr::V4(address) => (libc::AF_INET as u8, address.octets().into()),
        IpAddr::V6(address) => (libc::AF_INET6 as u8, address.octets().into()),
    }
}

/// A `struct ifinfomsg` and its attributes.
fn link(interface: &Interface) -> Vec<u8> {
    [
        bytes_of(&[libc::AF_UNSPEC as u16, interface.hardware_type]),
        bytes_of(&[interface.index, interface.flags as u32, 0]),
        &name_attribute(libc::IFLA_IFNAME, interface),
        &attribute(libc::IFLA_MTU, bytes_of(&interface.mtu)),
        &attribute(libc::IFLA_OPERSTATE, &[libc::IF_OPER_UP as u8]),
        &attribute(libc::IFLA_ADDRESS, &interface.hardware_address),
    ]
    .concat()
}

/// A `struct ifaddrmsg` and its attributes for each address of the interface.
fn addresses(interface: &Interface) -> Vec<Vec<u8>> {
    let is_loopback = interface.flags & libc::IFF_LOOPBACK != 0;
    let scope = if is_loopback { libc::RT_SCOPE_HOST } else { libc::RT_SCOPE_UNIVERSE };
    let describe = |&(address, prefix): &(IpAddr, u8)| {
        let (family, octets) = family_and_octets(address);
        let mut body =
            [&[family, prefix, libc::IFA_F_PERMANENT as u8, scope], bytes_of(&interface.index)].concat();
        body.extend(attribute(libc::IFA_ADDRESS, &octets));
        if address.is_ipv4() {
            body.extend(attribute(libc::IFA_LOCAL, &octets));
            body.extend(name_attribute(libc::IFA_LABEL, interface));
        }
        body
    };
    interface.addresses.iter().map(describe).collect()
}

/// The size of a `struct rtmsg`.
const ROUTE_HEADER: usize = 12;

/// A `struct rtmsg` and its attributes. The route has no gateway, so no node tries to map ports on one.
fn route(destination: &[u8], [protocol, scope, kind]: [u8; 3], interface: u32, source: IpAddr) -> Vec<u8> {
    let ((family, source), prefix) = (family_and_octets(source), 8 * destination.len() as u8);
    let header: [u8; ROUTE_HEADER] =
        [family, prefix, 0, 0, libc::RT_TABLE_MAIN, protocol, scope, kind, 0, 0, 0, 0];
    let destination = if destination.is_empty() { Vec::new() } else { attribute(libc::RTA_DST, destination) };
    [
        &header[..],
        &destination,
        &attribute(libc::RTA_OIF, bytes_of(&interface)),
        &attribute(libc::RTA_PREFSRC, &source),
    ]
    .concat()
}

fn default_route(setup: &Setup) -> Vec<u8> {
    route(
        &[],
        [libc::RTPROT_BOOT, libc::RT_SCOPE_LINK, libc::RTN_UNICAST],
        ETHERNET_INDEX,
        setup.address.ip(),
    )
}

/// Answers an `ioctl` about an interface, whose `struct ifreq` is at `at`. Returns `None` for any other request.
pub(crate) fn control(setup: &Setup, request: u64, at: u64, memory: &mut dyn Memory) -> Option<Outcome> {
    /// Where the value follows the name.
    const VALUE: u64 = libc::IFNAMSIZ as u64;
    let describe: fn(&Interface) -> (u64, Vec<u8>) = match request {
        libc::SIOCGIFNAME => |interface| (0, [interface.name.as_bytes(), b"\0"].concat()),
        libc::SIOCGIFINDEX => |interface| (VALUE, bytes_of(&interface.index).into()),
        libc::SIOCGIFFLAGS => |interface| (VALUE, bytes_of(&(interface.flags as u16)).into()),
        libc::SIOCGIFMTU => |interface| (VALUE, bytes_of(&interface.mtu).into()),
        libc::SIOCGIFHWADDR => {
            |interface| (VALUE, [bytes_of(&interface.hardware_type), &interface.hardware_address].concat())
        }
        _ => return None,
    };
    let is_meant = |interface: &Interface| match request {
        libc::SIOCGIFNAME => memory.get(at + VALUE) == Ok(interface.index),
        _ => memory.c_string(at).is_ok_and(|name| name == interface.name.as_bytes()),
    };
    let found = interfaces(setup).into_iter().find(is_meant).ok_or(Errno::ENODEV);
    let stored = found
        .map(|interface| describe(&interface))
        .and_then(|(offset, bytes)| memory.write(at + offset, &bytes));
    Some(stored.map(|()| 0).map_err(Into::into))
}
